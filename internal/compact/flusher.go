package compact

import (
	"context"
	"errors"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"pail/internal/base/keys"
	"pail/internal/base/round"
	"pail/internal/sched"
	"pail/internal/signal"
	"pail/internal/store/bucket"
	"pail/internal/store/catalog"
	"pail/internal/store/commit"
	"pail/internal/store/segment"
)

// verdictWait is ample time for a proposal to be judged. It is also the rest after one that came to nothing.
const verdictWait = 5 * CheckpointInterval

// Epochs is where a flush finds the rows that are not yet in blocks. See shard.Server.Finished.
type Epochs interface {
	Finished(ctx context.Context, kind signal.Kind, r keys.Range, from uint64, maxBytes int64,
		write func(context.Context, []signal.Chunk) error) (to uint64, holes segment.Holes, err error)
}

// Tails is the Epochs of a node that has replicas. It is implemented by shard.Server.
type Tails interface {
	Epochs
	Short(signal.Kind) bool
}

// Flusher writes finished epochs out of the tails, and proposes to move the watermarks. Each shard has a
// goroutine of its own, so none holds up another. The scheduler decides how many flush at once.
type Flusher struct {
	Catalog  *catalog.Catalog
	Proposer *Proposer
	Tails    Tails
	// Rank is 0 for the shards that this node should flush, more for those that
	// it should flush if others don't, and negative for the rest.
	Rank func(signal.Kind, catalog.Shard) int
	// HurryFirst, which may be nil, calls Hurry on the node of rank 0.
	HurryFirst func(ctx context.Context, kind signal.Kind, r keys.Range, watermark uint64)
	// PutsOff, which may be nil, reports whether a shard should be flushed later, unless memory or a new replica waits for that.
	PutsOff  func(signal.Kind, keys.Range) bool
	Interval time.Duration
	// MaxBytes bounds the chunks that are made into blocks at once.
	MaxBytes int64
	Log      *slog.Logger

	tended sync.Map // a *tended for each shardID
}

// tended is a shard that a goroutine looks after.
type tended struct {
	// awaited is one more than the watermark from which a new replica waits for a flush.
	awaited atomic.Uint64
}

// Hurry has a shard flushed after the next checkpoint, unless its watermark has moved by then.
func (f *Flusher) Hurry(kind signal.Kind, r keys.Range, watermark uint64) {
	if t, ok := f.tended.Load(shardID{kind, r}); ok {
		t.(*tended).awaited.Store(watermark + 1)
	}
}

type shardID struct {
	kind signal.Kind
	keys keys.Range
}

// Run flushes shards as they fall due, until ctx ends.
func (f *Flusher) Run(ctx context.Context) {
	ctx = bucket.WithLimit(ctx, bucket.JobLimit)
	var wg sync.WaitGroup
	defer wg.Wait()
	for ctx.Err() == nil {
		changed := f.Catalog.Changed()
		cp := f.Catalog.Current()
		for kind := range signal.Kinds {
			for _, s := range cp.Shards[kind] {
				if f.Rank(kind, s) < 0 {
					continue
				}
				id := shardID{kind, s.Keys}
				if t, already := f.tended.LoadOrStore(id, new(tended)); !already {
					wg.Go(func() {
						defer f.tended.Delete(id)
						f.tend(ctx, id, t.(*tended))
					})
				}
			}
		}
		round.Doze(ctx, changed, nil, CheckpointInterval)
	}
}

// tend flushes one shard for as long as it is this node's.
func (f *Flusher) tend(ctx context.Context, id shardID, t *tended) {
	var from uint64
	var seen, due time.Time // of the epochs after from; zero while there are none
	for ctx.Err() == nil {
		changed := f.Catalog.Changed()
		cp := f.Catalog.Current()
		s := cp.ShardsIn(id.kind, id.keys)[0]
		rank := f.Rank(id.kind, s)
		if s.Keys != id.keys || rank < 0 {
			return
		}
		if s.Watermark != from || due.IsZero() {
			from = s.Watermark
			seen = time.Now()
			due = f.due(cp.Epoch-from, phase(cp, id))
		}
		awaited := t.awaited.Load() == from+1
		if soon := time.Now().Add(CheckpointInterval); awaited && soon.Before(due) {
			due = soon
		}
		wait := time.Until(due)
		if f.Tails.Short(id.kind) {
			wait = time.Until(seen)
			if rank > 0 && !due.IsZero() && f.HurryFirst != nil { // that one may have more memory, or fewer shards
				f.HurryFirst(ctx, id.kind, id.keys, from)
			}
		}
		wait += time.Duration(rank) * standbyDelay(f.Interval)
		switch {
		case due.IsZero(), !awaited && f.putsOff(id, seen):
			round.Doze(ctx, changed, nil, CheckpointInterval)
		case wait > 0:
			round.Wait(ctx, changed, min(wait, CheckpointInterval))
		case rank > 0 && sched.From(ctx).Queued(sched.KeepUp):
			// The first replica is probably late for the same reason, and two flushes of one shard would double the work.
			round.Sleep(ctx, CheckpointInterval)
		default:
			f.flush(ctx, id, from)
		}
	}
}

// putsOff reports whether a flush can wait for its turn. It waits for three intervals at most, or a shard that cannot load would stop all flushes.
func (f *Flusher) putsOff(id shardID, seen time.Time) bool {
	return f.PutsOff != nil && time.Since(seen) < 3*f.Interval && !f.Tails.Short(id.kind) && f.PutsOff(id.kind, id.keys)
}

// phase returns how far into each interval a shard is flushed, from 0 to 1. The store's shards are
// evenly apart and the signals take turns, so nodes that share cores or a link have an even load.
func phase(cp *catalog.Checkpoint, id shardID) float64 {
	shards := cp.Shards[id.kind]
	place := float64(cp.Cuts(id.kind).Piece(id.keys.Lo)) + float64(id.kind)/float64(signal.Kinds)
	return place / float64(len(shards))
}

// due returns when so many epochs should be flushed: at the shard's first moment after the
// oldest is half an interval old. A wrong clock only shifts that moment.
func (f *Flusher) due(epochs uint64, phase float64) time.Time {
	if epochs == 0 {
		return time.Time{}
	}
	now := time.Now()
	earliest := now.Add(f.Interval/2 - time.Duration(epochs)*CheckpointInterval)
	return now.Add(max(nextMoment(earliest, f.Interval, phase).Sub(now), 0))
}

// nextMoment returns the first time after some other that lies at a phase of an interval, by the wall clock.
func nextMoment(after time.Time, interval time.Duration, phase float64) time.Time {
	offset := time.Duration(phase * float64(interval))
	moment := after.Add(-offset).Truncate(interval).Add(offset + interval)
	return after.Add(moment.Sub(after))
}

// standbyDelay is how much longer each of a shard's flushers waits than the one before it.
func standbyDelay(interval time.Duration) time.Duration { return interval/2 + verdictWait }

// Late reports whether so many unflushed epochs are more than a shard has while its flushes keep up.
func Late(epochs uint64, interval time.Duration) bool {
	return time.Duration(epochs)*CheckpointInterval > interval*3/2+verdictWait
}

// behind reports whether a flush of the epochs after from has reason to take more than one core.
// Being late is none on a node that is starved, whose reads would wait for the threads of its own flushes.
func (f *Flusher) behind(ctx context.Context, kind signal.Kind, from uint64) bool {
	return f.Tails.Short(kind) || Late(f.Catalog.Current().Epoch-from, f.Interval) && !sched.From(ctx).Starved()
}

// flush proposes the finished epochs after from, and returns when it is worth looking at the shard again.
//
// If they are too large for one proposal it makes several, and does not wait for verdicts
// in between: at one part for each checkpoint, a backlog could grow faster than it shrinks.
// But once another's flush has moved the watermark to where none of its parts begins, all the rest would be rejected.
func (f *Flusher) flush(ctx context.Context, id shardID, from uint64) {
	goal := f.Catalog.Current().Epoch
	to := from
	var err error
	for starts := []uint64{from}; to < goal && err == nil && slices.Contains(starts, f.watermark(id)); starts = append(starts, to) {
		to, err = f.propose(ctx, id, to)
	}
	if to == from && (errors.Is(err, errNotReady) || errors.Is(err, commit.ErrLaneOver)) {
		round.Sleep(ctx, CheckpointInterval/8) // a commit is on its way to the tail, or another lane is needed
		return
	}
	if err != nil && !errors.Is(err, errNotReady) && ctx.Err() == nil {
		f.Log.Warn("cannot flush", "signal", id.kind, "keys", id.keys, "err", err)
	}
	// Until the verdict, another flush would only make garbage.
	proposed := f.Proposer.position()
	for ctx.Err() == nil && to > from {
		changed := f.Catalog.Changed()
		if judged(f.Catalog.Current(), proposed) {
			break
		}
		round.Wait(ctx, changed, verdictWait)
	}
	if f.watermark(id) == from {
		round.Sleep(ctx, verdictWait)
	}
}

func (f *Flusher) watermark(id shardID) uint64 {
	low, _ := f.Catalog.Current().Watermarks(id.kind, id.keys)
	return low
}

var errNotReady = errors.New("the tail has no finished epoch")

// propose makes one proposal, and returns its last epoch, or from if it fails.
func (f *Flusher) propose(ctx context.Context, id shardID, from uint64) (uint64, error) {
	if !f.behind(ctx, id.kind, from) {
		ctx = sched.Unhurried(ctx)
	}
	return f.Proposer.proposeFlush(ctx, f.Tails, id, from, f.MaxBytes)
}

// proposeFlush proposes some of a shard's epochs after from, and returns the last of them, or from if it fails.
func (p *Proposer) proposeFlush(ctx context.Context, epochs Epochs, id shardID, from uint64, maxBytes int64) (uint64, error) {
	flush := catalog.Proposal{Keys: id.keys, From: from}
	err := p.Propose(ctx, id.kind, func(out signal.BlockSink) (_ catalog.Proposal, err error) {
		flush.To, flush.Holes, err = epochs.Finished(ctx, id.kind, id.keys, from, maxBytes, func(ctx context.Context, chunks []signal.Chunk) error {
			return p.flush(ctx, id.kind, id.keys, chunks, out)
		})
		if err == nil && flush.To == from {
			err = errNotReady
		}
		return flush, err
	})
	if err != nil {
		return from, err
	}
	return flush.To, nil
}
