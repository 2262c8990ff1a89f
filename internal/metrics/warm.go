package metrics

import (
	"cmp"
	"context"
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"pail/internal/base/round"
	"pail/internal/metrics/block"
	"pail/internal/metrics/series"
	"pail/internal/metrics/tail"
	"pail/internal/sched"
	"pail/internal/signal"
)

// never is the time from which a cache is complete that lacks a point at the end of time.
const never = math.MaxInt64

// warmth says how much a tail has loaded of the recent points of the blocks that were there before it.
// The families are divided into ranges, and those that most scans wait for are loaded first.
type warmth struct {
	// cold is the time from which those blocks have no points.
	cold   int64
	ranges atomic.Pointer[[]*warmRange]
	// stalled means that the last Warm or Extend has failed, so that nothing is about to be loaded.
	stalled   atomic.Bool
	progress  round.Broadcast
	coldScans *coldScans
}

type warmRange struct {
	block.Range
	loaded atomic.Bool
	// wanted counts how often scans have waited for it.
	wanted atomic.Int64
}

// after returns the time that follows t, or never.
func after(t int64) int64 { return min(t, never-1) + 1 }

// from returns the time from which all is loaded that a filter may match, as far as the tail itself cannot tell.
func (w *warmth) from(tenant string, f *series.Filter) int64 {
	ranges := w.ranges.Load()
	if ranges == nil || slices.ContainsFunc(*ranges, func(r *warmRange) bool { return r.lacks(tenant, f) }) {
		return w.cold
	}
	return math.MinInt64
}

func (r *warmRange) lacks(tenant string, f *series.Filter) bool {
	return !r.loaded.Load() && r.MayHold(tenant, f)
}

// finish notes that the tail alone knows from now on what it lacks.
func (w *warmth) finish() { w.ranges.Store(new([]*warmRange)) }

// done reports whether Warm has succeeded, or has nothing to load.
func (w *warmth) done() bool {
	ranges := w.ranges.Load()
	return ranges != nil && len(*ranges) == 0
}

// loads reports whether what a scan would read from blocks is about to be loaded.
func (w *warmth) loads(tenant string, f *series.Filter, awaited []*tail.Asking) bool {
	return !w.stalled.Load() && (f.MinTime < w.from(tenant, f) || slices.ContainsFunc(awaited, (*tail.Asking).Pending))
}

// await returns when that is no longer so, or when the scan may read the blocks itself. Few
// may at a time. They do what the loading is about to do for all, so many would keep that from ending.
func (w *warmth) await(ctx context.Context, tenant string, f *series.Filter, awaited []*tail.Asking) (done func(), err error) {
	for {
		progress := w.progress.Next()
		if !w.loads(tenant, f, awaited) {
			return func() {}, sched.Yield(ctx)
		}
		w.want(tenant, f)
		sched.Pause(ctx)
		began := time.Now()
		if f.LabelsOnly && f.Name.Only == nil { // it would read all that is being loaded, and take more time and memory for that
			select {
			case <-progress:
			case <-ctx.Done():
			}
		} else if leave := w.coldScans.enter(ctx, tenant, progress); leave != nil {
			return leave, nil
		}
		if ctx.Err() != nil {
			return nil, context.Cause(ctx)
		}
		sched.From(ctx).Waited("warming", time.Since(began))
	}
}

func (w *warmth) want(tenant string, f *series.Filter) {
	if ranges := w.ranges.Load(); ranges != nil {
		for _, r := range *ranges {
			if r.lacks(tenant, f) {
				r.wanted.Add(1)
			}
		}
	}
}

// try runs some loading, and lets the scans go that wait for it if it fails or panics.
func (w *warmth) try(load func() error) error {
	failed := true
	w.stalled.Store(false)
	defer func() {
		w.stalled.Store(failed)
		w.progress.Notify()
	}()
	err := load()
	failed = err != nil
	return err
}

// Warm implements signal.Warmer. It loads the last few minutes, which are all that most rules need. After a failure it goes on where it was.
func (s *shard) Warm(ctx context.Context, blocks []signal.Block) error {
	return s.warmth.try(func() error {
		from := s.DropUnasked()
		if blocks = between(blocks, from, math.MaxInt64); from < s.warmth.cold && len(blocks) > 0 {
			if err := s.warmRanges(ctx, blocks, from); err != nil {
				return err
			}
		}
		s.Warmed(from)
		s.warmth.finish()
		return nil
	})
}

// between returns the blocks that may have points between two times.
func between(blocks []signal.Block, minTime, maxTime int64) []signal.Block {
	return slices.DeleteFunc(slices.Clone(blocks), func(b signal.Block) bool {
		return b.Contents().MaxTime < minTime || maxTime < b.Contents().MinTime
	})
}

func (s *shard) warmRanges(ctx context.Context, blocks []signal.Block, from int64) error {
	replay, err := block.NewReplay(ctx, s.hasher, blocks, memoryOf(ctx))
	if err != nil {
		return err
	}
	left, err := s.warmth.unloaded(ctx, replay)
	if err != nil {
		return err
	}
	atOnce, err := reserveFor(ctx, replay, len(left))
	if err != nil {
		return err
	}
	var choosing sync.Mutex
	return round.Each(ctx, make([]struct{}, len(left)), atOnce, func(ctx context.Context, _ struct{}) error {
		if err := sched.Yield(ctx); err != nil {
			return err
		}
		choosing.Lock()
		r := slices.MaxFunc(left, func(a, b *warmRange) int { return cmp.Compare(a.wanted.Load(), b.wanted.Load()) })
		left = slices.DeleteFunc(left, func(other *warmRange) bool { return other == r })
		choosing.Unlock()
		if err := load(ctx, replay, []block.Range{r.Range}, s.RecentLoader(from)); err != nil {
			return err
		}
		r.loaded.Store(true)
		s.warmth.progress.Notify()
		return nil
	})
}

// reserveFor returns how many of some loads may run at once. One more than there are cores keeps those busy while it fetches.
func reserveFor(ctx context.Context, replay *block.Replay, loads int) (atOnce int, err error) {
	each := replay.Memory + tail.LoaderBytes
	atOnce = max(1, min(loads, sched.Cores(ctx)+1, int(memoryOf(ctx)/each)))
	return atOnce, sched.TaskOf(ctx).Reserve(ctx, int64(atOnce)*each)
}

func load(ctx context.Context, replay *block.Replay, ranges []block.Range, loader *tail.Loader) error {
	err := replay.Read(ctx, ranges, loader.From, loader.Last, loader)
	if err == nil {
		loader.Finish()
	}
	return err
}

// unloaded returns the ranges that are yet to be loaded. The first call makes them.
func (w *warmth) unloaded(ctx context.Context, replay *block.Replay) ([]*warmRange, error) {
	if w.ranges.Load() == nil {
		parts, err := replay.Divide(ctx)
		if err != nil {
			return nil, err
		}
		ranges := make([]*warmRange, len(parts))
		for i, part := range parts {
			ranges[i] = &warmRange{Range: part}
		}
		w.ranges.Store(&ranges)
		w.progress.Notify() // so that the scans say what they wait for
	}
	return slices.DeleteFunc(slices.Clone(*w.ranges.Load()), func(r *warmRange) bool { return r.loaded.Load() }), nil
}
