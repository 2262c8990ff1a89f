package compact_test

import (
	"context"
	"errors"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"pail/internal/base/keys"
	"pail/internal/base/round"
	"pail/internal/compact"
	"pail/internal/compact/compacttest"
	"pail/internal/sched"
	"pail/internal/signal"
	"pail/internal/store/catalog"
	"pail/internal/store/commit"
	"pail/internal/store/segment"
)

const flushInterval = 30 * time.Second

// emptyTails has every epoch, without rows, and gives one to each proposal.
type emptyTails struct {
	rank           atomic.Int64
	short, failing atomic.Bool
	putOff         atomic.Bool
	fenced         atomic.Bool      // for one call
	calls          atomic.Int64     // for compacttest.Kind
	cores          atomic.Int64     // that the last call could use
	last           sync.Map         // when each range was last called for
	sched          *sched.Scheduler // may be nil
}

func (e *emptyTails) Short(signal.Kind) bool { return e.short.Load() }

func (e *emptyTails) Finished(ctx context.Context, kind signal.Kind, r keys.Range, from uint64, _ int64,
	_ func(context.Context, []signal.Chunk) error,
) (uint64, segment.Holes, error) {
	if kind != compacttest.Kind {
		<-ctx.Done()
		return from, nil, ctx.Err()
	}
	e.calls.Add(1)
	e.last.Store(r, time.Now())
	e.cores.Store(int64(sched.Cores(ctx)))
	if e.fenced.Swap(false) {
		return from, nil, commit.ErrLaneOver
	}
	if e.failing.Load() {
		return from, nil, errors.New("no block can be put")
	}
	return from + 1, nil, nil
}

// flushing runs a Flusher on a node, beside which the flushes of all other signals hang.
func flushing(t *testing.T, n *node, tails *emptyTails) *compact.Flusher {
	return flushingFrom(t, n, tails, tails)
}

func flushingFrom(t *testing.T, n *node, tails *emptyTails, source compact.Tails) *compact.Flusher {
	ctx, stop := context.WithCancel(tails.sched.Context(t.Context()))
	f := &compact.Flusher{
		Catalog: n.Catalog, Proposer: n.Proposer, Tails: source, Interval: flushInterval, Log: slog.New(slog.DiscardHandler),
		Rank:    func(signal.Kind, catalog.Shard) int { return int(tails.rank.Load()) },
		PutsOff: func(signal.Kind, keys.Range) bool { return tails.putOff.Load() },
	}
	var running sync.WaitGroup
	running.Go(func() { f.Run(ctx) })
	t.Cleanup(func() {
		stop()
		running.Wait()
	})
	return f
}

// untilFlushed writes checkpoints until all epochs are flushed, and returns how long that took.
func untilFlushed(t *testing.T, n *node) time.Duration {
	began := time.Now()
	for cp := n.Refresh(); cp.Shards[compacttest.Kind][0].Watermark < cp.Epoch; cp = n.Refresh() {
		require.Less(t, time.Since(began), time.Hour)
		round.Sleep(t.Context(), compact.CheckpointInterval)
		require.Empty(t, n.Checkpoint())
	}
	return time.Since(began)
}

func writeEpochs(n *node, epochs int) {
	for range epochs {
		n.Write(aged(1, 0))
		n.Checkpoint()
	}
}

func TestWhenAShardIsFlushed(t *testing.T) {
	const verdict = 2 * compact.CheckpointInterval
	for name, c := range map[string]struct {
		rank, epochs int
		short        bool
		least, most  time.Duration
	}{
		"at once if memory is short":  {0, 1, true, 0, verdict},
		"at once if it has a backlog": {0, 40, false, 0, verdict},
		"later by a standby":          {1, 40, false, flushInterval / 2, flushInterval},
	} {
		t.Run(name, func(t *testing.T) {
			twoNodes(t, func(t *testing.T, a, _ *node) {
				writeEpochs(a, c.epochs)
				tails := new(emptyTails)
				tails.rank.Store(int64(c.rank))
				tails.short.Store(c.short)
				flushing(t, a, tails)
				took := untilFlushed(t, a)
				require.GreaterOrEqual(t, took, c.least)
				require.LessOrEqual(t, took, c.most)
				require.EqualValues(t, c.epochs, tails.calls.Load())
			})
		})
	}
}

func TestAShardIsFlushedOnceInEachInterval(t *testing.T) {
	for start := time.Duration(0); start < flushInterval; start += flushInterval / 7 {
		twoNodes(t, func(t *testing.T, a, _ *node) {
			time.Sleep(start)
			tails := new(emptyTails)
			flushing(t, a, tails)
			flushes := []time.Time{time.Now()}
			for range 6 * flushInterval / compact.CheckpointInterval {
				time.Sleep(compact.CheckpointInterval)
				writeEpochs(a, 1)
				at, ok := tails.last.Load(a.Refresh().Shards[compacttest.Kind][0].Keys)
				if ok && at.(time.Time).Sub(flushes[len(flushes)-1]) > compact.CheckpointInterval {
					flushes = append(flushes, at.(time.Time))
				}
			}
			require.GreaterOrEqual(t, len(flushes), 5)
			assert.InDelta(t, flushInterval, flushes[1].Sub(flushes[0]), float64(flushInterval/2))
			for i := 2; i < len(flushes); i++ {
				assert.InDelta(t, flushInterval, flushes[i].Sub(flushes[i-1]), float64(compact.CheckpointInterval/2))
			}
		})
	}
}

func TestShardsThatWereWrittenTogetherAreFlushedEvenlyApart(t *testing.T) {
	const shards = 6
	twoNodes(t, func(t *testing.T, a, _ *node) {
		a.Checkpoint(func(cp *catalog.Checkpoint) {
			for key := range uint64(shards - 1) {
				cp.Split(compacttest.Kind, key+1) // as narrow as the parts of a hot service
			}
		})
		writeEpochs(a, 1)
		tails := new(emptyTails)
		flushing(t, a, tails)
		began := time.Now()
		time.Sleep(2 * flushInterval)
		var moments []time.Duration
		for _, at := range tails.last.Range {
			moments = append(moments, at.(time.Time).Sub(began))
		}
		slices.Sort(moments)
		require.Len(t, moments, shards)
		assert.Greater(t, moments[0], flushInterval/3)
		for i := 1; i < shards; i++ {
			assert.InDelta(t, flushInterval/shards, moments[i]-moments[i-1], float64(time.Millisecond))
		}
	})
}

func TestAFlushTakesOneCoreUnlessItIsBehind(t *testing.T) {
	for name, c := range map[string]struct {
		epochs int
		short  bool
		cores  int
	}{
		"on time":         {16, false, 1},
		"a backlog":       {40, false, 8},
		"memory is short": {1, true, 8},
	} {
		t.Run(name, func(t *testing.T) {
			twoNodes(t, func(t *testing.T, a, _ *node) {
				writeEpochs(a, c.epochs)
				tails := &emptyTails{sched: sched.New(sched.Config{Cores: 8, Memory: 1 << 30})}
				tails.short.Store(c.short)
				tails.failing.Store(true) // so that it stays as far behind
				flushing(t, a, tails)
				time.Sleep(flushInterval)
				assert.EqualValues(t, c.cores, tails.cores.Load())
			})
		})
	}
}

func TestAStandbyFlushesAsSoonAsItIsFirst(t *testing.T) {
	twoNodes(t, func(t *testing.T, a, _ *node) {
		writeEpochs(a, 20)
		tails := new(emptyTails)
		tails.rank.Store(1)
		flushing(t, a, tails)
		time.Sleep(time.Second)
		require.Zero(t, tails.calls.Load())
		tails.rank.Store(0)
		require.LessOrEqual(t, untilFlushed(t, a), 2*compact.CheckpointInterval)
	})
}

func TestAStandbyWhoseOwnWorkIsQueuedDoesNotRepeatALateFlush(t *testing.T) {
	twoNodes(t, func(t *testing.T, a, _ *node) {
		writeEpochs(a, 20)
		tails := &emptyTails{sched: sched.New(sched.Config{Cores: 1, Memory: 1 << 30})}
		tails.rank.Store(1)
		busy, idle := context.WithCancel(t.Context())
		for range 3 {
			go func() {
				ctx, task := tails.sched.Start(busy, sched.KeepUp, "")
				defer task.End()
				for sched.Yield(ctx) == nil {
					time.Sleep(10 * time.Millisecond)
				}
			}()
		}
		flushing(t, a, tails)
		time.Sleep(2 * flushInterval)
		assert.Zero(t, tails.calls.Load())
		idle()
		require.LessOrEqual(t, untilFlushed(t, a), 3*compact.CheckpointInterval)
	})
}

func TestAFlushIsNotRepeatedBeforeItsVerdict(t *testing.T) {
	twoNodes(t, func(t *testing.T, a, _ *node) {
		writeEpochs(a, 1)
		tails := new(emptyTails)
		flushing(t, a, tails)
		time.Sleep(time.Hour)
		require.EqualValues(t, 1, tails.calls.Load())
	})
}

func TestAFlushWhoseLaneWasFencedDoesNotRest(t *testing.T) {
	twoNodes(t, func(t *testing.T, a, _ *node) {
		writeEpochs(a, 20)
		tails := new(emptyTails)
		tails.fenced.Store(true)
		flushing(t, a, tails)
		require.Less(t, untilFlushed(t, a), 2*compact.CheckpointInterval)
	})
}

func TestAFlushThatFailsRestsAndIsTriedAgain(t *testing.T) {
	twoNodes(t, func(t *testing.T, a, _ *node) {
		writeEpochs(a, 20)
		tails := new(emptyTails)
		tails.failing.Store(true)
		flushing(t, a, tails)
		time.Sleep(time.Minute)
		require.InDelta(t, 6, tails.calls.Load(), 1)
		tails.failing.Store(false)
		require.Less(t, untilFlushed(t, a), flushInterval/2)
	})
}

func TestAShardIsFlushedEarlyOnceForAReplicaThatWaits(t *testing.T) {
	twoNodes(t, func(t *testing.T, a, _ *node) {
		writeEpochs(a, 1)
		tails := new(emptyTails)
		f := flushing(t, a, tails)
		hurry := func() {
			for range 2 * compact.CheckpointInterval / time.Second {
				time.Sleep(time.Second)
				f.Hurry(compacttest.Kind, a.Refresh().Shards[compacttest.Kind][0].Keys, 0)
			}
		}
		hurry()
		require.LessOrEqual(t, untilFlushed(t, a), 2*compact.CheckpointInterval)
		writeEpochs(a, 1)
		hurry()
		hurry()
		require.EqualValues(t, 1, tails.calls.Load())
	})
}

// slowTails gives three epochs to each proposal, and takes its time.
type slowTails struct{ emptyTails }

func (s *slowTails) Finished(ctx context.Context, kind signal.Kind, r keys.Range, from uint64, most int64,
	write func(context.Context, []signal.Chunk) error,
) (uint64, segment.Holes, error) {
	_, _, err := s.emptyTails.Finished(ctx, kind, r, from, most, write)
	round.Sleep(ctx, 3*compact.CheckpointInterval/4)
	return from + 3, nil, err
}

func TestAFlushOfManyPartsStartsAgainWhenAnothersHasWon(t *testing.T) {
	twoNodes(t, func(t *testing.T, a, b *node) {
		const epochs = 61
		writeEpochs(a, epochs)
		b.Refresh()
		require.NoError(t, b.Proposer.Propose(t.Context(), compacttest.Kind, func(signal.BlockSink) (catalog.Proposal, error) {
			return catalog.Proposal{Keys: keys.All, To: 1}, nil
		}))
		tails := new(slowTails)
		flushingFrom(t, a, &tails.emptyTails, tails)
		time.Sleep(compact.CheckpointInterval / 2)
		rejected := 0
		for a.Refresh().Shards[compacttest.Kind][0].Watermark < epochs {
			rejected += len(a.Checkpoint())
			time.Sleep(compact.CheckpointInterval)
		}
		require.Equal(t, 1, rejected)
	})
}

func TestAFlushThatIsPutOffIsMadeOnceItIsNeeded(t *testing.T) {
	for name, need := range map[string]func(*compact.Flusher, *emptyTails){
		"it is far behind": func(*compact.Flusher, *emptyTails) { time.Sleep(flushInterval) },
		"its turn comes":   func(_ *compact.Flusher, tails *emptyTails) { tails.putOff.Store(false) },
		"memory is short":  func(_ *compact.Flusher, tails *emptyTails) { tails.short.Store(true) },
		"a replica waits":  func(f *compact.Flusher, _ *emptyTails) { f.Hurry(compacttest.Kind, keys.All, 0) },
	} {
		t.Run(name, func(t *testing.T) {
			twoNodes(t, func(t *testing.T, a, _ *node) {
				writeEpochs(a, 20)
				tails := new(emptyTails)
				tails.putOff.Store(true)
				f := flushing(t, a, tails)
				time.Sleep(2 * flushInterval)
				require.Zero(t, tails.calls.Load())
				need(f, tails)
				require.LessOrEqual(t, untilFlushed(t, a), 3*compact.CheckpointInterval)
			})
		})
	}
}
