package metrics

import (
	"context"

	"pail/internal/metrics/block"
	"pail/internal/metrics/series"
	"pail/internal/metrics/tail"
	"pail/internal/signal"
)

// scan deals out the series of the tail and the blocks as one. It reads blocks only
// for the time before the tail's cache is complete.
func (s *shard) scan(ctx context.Context, v signal.View, f *series.Filter, work series.Work) error {
	pinned, from, err := s.pin(ctx, v, f)
	if err != nil {
		return err
	}
	awaited := s.Ask(v.Tenant, pinned)
	if len(awaited) > 0 {
		s.extension.ring()
	}
	if v.Warming && s.warmth.loads(v.Tenant, f, awaited) {
		pinned.Release()
		done, err := s.warmth.await(ctx, v.Tenant, f, awaited)
		if err != nil {
			return err
		}
		defer done()
		if s.warmth.loads(v.Tenant, f, awaited) {
			v.Blocks = readOnce(v.Blocks, s.Horizon())
		}
		if pinned, from, err = s.pin(ctx, v, f); err != nil {
			return err
		}
	}
	defer pinned.Release()
	older := *f
	if from != never {
		if f.MinTime >= from {
			return pinned.Spread(ctx, work)
		}
		older.MaxTime = min(f.MaxTime, from-1)
	}
	if !f.LabelsOnly {
		if err := s.scanBlocks(ctx, v, &older, f.MaxTime, pinned, work); err != nil {
			return err
		}
		return pinned.Spread(ctx, work)
	}
	listBlocks := func() error {
		return work(ctx, 0, func(visit series.Visit) error {
			return block.List(ctx, s.hasher, memoryOf(ctx)/2, v, &older, f.MaxTime, visit)
		})
	}
	first, second := listBlocks, func() error { return pinned.Spread(ctx, work) }
	if f.Tally != nil { // a job's series share one list of pairs in the tail, so that is where they are counted most cheaply
		first, second = second, first
	}
	if err := first(); err != nil {
		return err
	}
	return second()
}

// pin also returns the time from which the tail alone is enough.
func (s *shard) pin(ctx context.Context, v signal.View, f *series.Filter) (pinned *tail.Pinned, from int64, err error) {
	loaded := s.warmth.from(v.Tenant, f) // first, since it falls after the points are in the tail
	if pinned, err = s.PinWithSheets(ctx, v, f, loaded); err != nil {
		return nil, 0, err
	}
	return pinned, max(loaded, pinned.From), nil
}

// scanBlocks deals out the families that blocks have, with their points in the tail up to some later time. It takes those out of pinned.
func (s *shard) scanBlocks(ctx context.Context, v signal.View, older *series.Filter, maxTime int64, pinned *tail.Pinned, work series.Work) error {
	found, err := block.Find(ctx, s.hasher, memoryOf(ctx)/2, v, older)
	if err != nil {
		return err
	}
	defer found.Release()
	held, err := pinned.Hold(ctx, found, after(older.MaxTime), found.Charge)
	if err != nil {
		return err
	}
	return found.Spread(ctx, maxTime, held, work)
}
