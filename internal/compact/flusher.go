package compact

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"slices"
	"sync"
	"time"

	"pail/internal/base/keys"
	"pail/internal/base/round"
	"pail/internal/signal"
	"pail/internal/store/bucket"
	"pail/internal/store/catalog"
	"pail/internal/store/commit"
	"pail/internal/store/segment"
)

const (
	flushesAtOnce = 2
	// verdictWait is the least time that a flush is left alone once proposed, or after it has failed.
	verdictWait = 5 * CheckpointInterval
)

// Tails is where a Flusher finds the rows that are not yet in blocks.
type Tails interface {
	Finished(ctx context.Context, kind signal.Kind, r keys.Range, from uint64, maxBytes int64, write func([]signal.Chunk) error) (to uint64, holes segment.Holes, err error)
	Short() bool
}

// Flusher writes finished epochs out of the tails, and proposes to move the watermarks.
type Flusher struct {
	Catalog  *catalog.Catalog
	Proposer *Proposer
	Tails    Tails
	// Rank is 0 for the shards that this node should flush, more for those that
	// it should flush if others don't, and negative for the rest.
	Rank     func(signal.Kind, catalog.Shard) int
	Interval time.Duration
	// MaxBytes bounds the chunks that are made into blocks at once.
	MaxBytes int64
	Random   func() uint64
	Log      *slog.Logger
}

// flush names the shard that is to be flushed.
type flush struct {
	kind signal.Kind
	keys keys.Range
}

type flushState struct {
	since time.Time // when the shard was first seen with something to flush
	hold  time.Time // before which it is not tried again
	busy  bool
	// The flush starts at from, and what it has proposed ends at to, which only it may touch while busy.
	from, to uint64
	failed   bool
	// proposed is the lane's position after the flush. Until that is judged, another would only make garbage.
	proposed commit.Position
}

// Run flushes shards as they fall due, until ctx ends.
func (f *Flusher) Run(ctx context.Context) {
	var wg sync.WaitGroup
	defer wg.Wait()
	states, running := map[flush]*flushState{}, 0
	done := make(chan *flushState, flushesAtOnce)
	for round.Sleep(ctx, min(f.Interval/4, 250*time.Millisecond)) {
		for ; len(done) > 0; running-- {
			state := <-done
			state.busy, state.hold = false, time.Now()
			if state.failed || state.to > state.from { // or else the tail was not ready, and soon may be
				state.hold = state.hold.Add(verdictWait)
			}
		}
		var due []flush
		due, states = f.due(states)
		for _, next := range due[:min(len(due), flushesAtOnce-running)] {
			state := states[next]
			state.busy = true
			running++
			wg.Go(func() {
				var err error
				state.to, err = f.flush(ctx, next, state.from)
				if state.to > state.from {
					state.proposed = f.Proposer.position()
				}
				state.failed = err != nil
				if state.failed && ctx.Err() == nil {
					f.Log.Warn("cannot flush", "signal", next.kind, "keys", next.keys, "err", err)
				}
				done <- state
			})
		}
	}
}

// due returns the flushes to start, and the state of every pending one. Those that
// have been tried come last, so they hold up no other; else the furthest behind come first.
func (f *Flusher) due(was map[flush]*flushState) (due []flush, states map[flush]*flushState) {
	cp, now := f.Catalog.Current(), time.Now()
	states = map[flush]*flushState{}
	for kind := range signal.Kinds {
		for _, s := range cp.Shards[kind] {
			rank, next := f.Rank(kind, s), flush{kind, s.Keys}
			if rank < 0 || s.Watermark == cp.Epoch {
				continue
			}
			state := was[next]
			if state == nil || !state.busy && s.Watermark > state.from && s.Watermark >= state.to {
				// The time that the pending epochs took counts, and chance keeps shards out of step.
				passed := time.Duration(cp.Epoch-s.Watermark)*CheckpointInterval + time.Duration(f.Random()%uint64(f.Interval/4+1))
				state = &flushState{since: now.Add(-min(passed, f.Interval)), from: s.Watermark}
			}
			states[next] = state
			wait := f.Interval + time.Duration(rank)*(f.Interval/2+verdictWait)
			if f.Tails.Short() {
				wait -= f.Interval
			}
			if state.busy || !judged(cp, state.proposed) || now.Before(state.hold) || now.Sub(state.since) < wait {
				continue
			}
			due, state.from = append(due, next), s.Watermark
		}
	}
	slices.SortStableFunc(due, func(a, b flush) int {
		return cmp.Or(states[a].hold.Compare(states[b].hold), cmp.Compare(states[a].from, states[b].from))
	})
	return due, states
}

// flush proposes the finished epochs after from, and returns the last. If they
// are too large for one proposal it makes several, and does not wait for their
// verdicts: at one part per checkpoint, a backlog could grow faster than it shrinks.
func (f *Flusher) flush(ctx context.Context, next flush, from uint64) (uint64, error) {
	ctx = bucket.WithLimit(ctx, bucket.JobLimit)
	for goal := f.Catalog.Current().Epoch; from < goal; {
		to, err := f.propose(ctx, next, from)
		if errors.Is(err, errNotReady) {
			break
		}
		if err != nil {
			return from, err
		}
		from = to
	}
	return from, nil
}

var errNotReady = errors.New("the tail has no finished epoch")

// propose makes one proposal, and returns its last epoch.
func (f *Flusher) propose(ctx context.Context, next flush, from uint64) (uint64, error) {
	p := catalog.Proposal{Keys: next.keys, From: from}
	err := f.Proposer.Propose(ctx, next.kind, func(out signal.BlockSink) (_ catalog.Proposal, err error) {
		p.To, p.Holes, err = f.Tails.Finished(ctx, next.kind, next.keys, from, f.MaxBytes, func(chunks []signal.Chunk) error {
			return f.Proposer.flush(ctx, next.kind, next.keys, chunks, out)
		})
		if err == nil && p.To == from {
			err = errNotReady
		}
		return p, err
	})
	return p.To, err
}
