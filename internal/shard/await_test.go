package shard

import (
	"context"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"pail/internal/base/keys"
	"pail/internal/compact/compacttest"
	"pail/internal/sched"
	"pail/internal/signal"
	"pail/internal/store/catalog"
	"pail/internal/store/commit"
	"pail/internal/store/segment"
)

// other is a replica on another node, which flushes only when the test does.
type other struct {
	gone  atomic.Bool
	asked atomic.Int64
}

func (o *other) Served(signal.Kind, keys.Range) bool { return !o.gone.Load() }

func (o *other) AskToFlush(context.Context, signal.Kind, keys.Range, uint64) bool {
	o.asked.Add(1)
	return !o.gone.Load()
}

func (o *other) Askings(context.Context, signal.Kind, keys.Range) [][]byte {
	return [][]byte{[]byte("the other's")}
}

// startBeside starts a Server whose replica has missed so many commits, which another replica has.
func (g *rig) startBeside(missed int) *other {
	for range missed {
		g.write()
	}
	g.writer.Checkpoint()
	o := new(other)
	g.config.Others = o
	g.start()
	return o
}

const longTail = 2 * fetchesAtOnce

func TestANewReplicaTakesWhatItMissedFromTheNextFlush(t *testing.T) {
	bothTails(t, func(t *testing.T, g *rig) {
		o := g.startBeside(longTail)
		time.Sleep(5 * reviewEvery)
		require.Equal(t, []State{Loading}, g.states())
		require.False(t, g.CaughtUp())
		require.Positive(t, o.asked.Load())

		g.writer.Compact()
		id := g.write()
		<-g.Announced(id, source{g.bringing(id), silence})
		g.refresh()
		require.Equal(t, []State{Serving}, g.states())
		g.sees(upTo(longTail + 1)...)
		require.Zero(t, g.gets.records.Load())
	})
}

func TestAReplicaThatWaitsIsNotLoadedAlongWithAnother(t *testing.T) {
	play(t, func(t *testing.T, g *rig) {
		g.writer.Checkpoint(func(cp *catalog.Checkpoint) { cp.Split(kind, 1<<63) })
		g.startBeside(longTail)
		got, err := g.scanAt(g.snapshot(), "a", keys.One(1))
		require.NoError(t, err)
		require.Len(t, got, longTail)
		require.Equal(t, longTail, g.behind(2*longTail))
	})
}

func TestANewReplicaThatMissedLittleDoesNotWait(t *testing.T) {
	play(t, func(t *testing.T, g *rig) {
		o := g.startBeside(fetchesAtOnce - 1)
		require.Equal(t, []State{Serving}, g.states())
		require.Zero(t, o.asked.Load())
	})
}

func TestHazard42TheWaitForAFlushEnds(t *testing.T) {
	for name, end := range map[string]func(*rig, *other){
		"the other dies": func(_ *rig, o *other) {
			o.gone.Store(true)
			time.Sleep(reviewEvery)
		},
		"it never flushes": func(*rig, *other) { time.Sleep(awaitFlushFor) },
		"a scan comes": func(g *rig, _ *other) {
			began := time.Now()
			g.sees(upTo(longTail)...)
			require.Zero(g.t, time.Since(began))
		},
	} {
		t.Run(name, func(t *testing.T) {
			bothTails(t, func(t *testing.T, g *rig) {
				o := g.startBeside(longTail)
				require.Zero(t, g.gets.records.Load())
				end(g, o)
				synctest.Wait()
				require.Equal(t, []State{Serving}, g.states())
				g.sees(upTo(longTail)...)
				require.EqualValues(t, longTail, g.gets.records.Load())
			})
		})
	}
}

func TestANewReplicaWaitsForAllTheFlushesOfALongBacklog(t *testing.T) {
	bothTails(t, func(t *testing.T, g *rig) {
		for range 4 * fetchesAtOnce {
			g.writer.Write()
		}
		g.startBeside(0)
		last := g.Catalog.Current().Epoch
		for from := uint64(0); from < last; from += last / 4 {
			require.Equal(t, []State{Loading}, g.states())
			time.Sleep(awaitFlushFor / 2)
			require.NoError(t, g.writer.Proposer.Propose(g.life, kind, func(signal.BlockSink) (catalog.Proposal, error) {
				return catalog.Proposal{Keys: keys.All, From: from, To: from + last/4}, nil
			}))
			require.Empty(t, g.writer.Checkpoint())
			g.refresh()
		}
		require.Equal(t, []State{Serving}, g.states())
		require.Zero(t, g.gets.records.Load())
	})
}

func TestASecondReplicaThatIsPutOffIsBegunWhenItsTurnComesOrTheFirstIsGone(t *testing.T) {
	for _, turn := range []bool{true, false} {
		play(t, func(t *testing.T, g *rig) {
			var itsTurn atomic.Bool
			g.config.PutsOff = func(signal.Kind, keys.Range) bool { return !itsTurn.Load() }
			o := g.startBeside(3)
			time.Sleep(time.Minute)
			require.Empty(t, g.states())
			require.True(t, g.CaughtUp(), "the node can answer without it")

			itsTurn.Store(turn)
			o.gone.Store(!turn)
			g.refresh()
			require.Equal(t, []State{Serving}, g.states())
			g.sees(1, 2, 3)
		})
	}
}

func TestASecondReplicaThatCachesLoadsNothingWhileOneOtherServes(t *testing.T) {
	play(t, func(t *testing.T, g *rig) {
		g.signal.caches = true
		g.reader.Enrol(func(r *catalog.Roster) {
			r.Shards[kind] = []catalog.Replicas{{Keys: keys.All, Serving: []commit.NodeID{7}}}
		})
		g.startBeside(longTail)
		time.Sleep(5 * reviewEvery)
		g.writer.Compact()
		g.refresh()
		require.Equal(t, []State{Serving}, g.states())
		g.sees(upTo(longTail)...)
		require.Zero(t, g.gets.records.Load())
	})
}

func TestAReplicaThatIsTakenAwayBeforeItHasLoadedSoonStops(t *testing.T) {
	play(t, func(t *testing.T, g *rig) {
		g.startBeside(longTail)
		_, _, _, err := g.all()[0].pin(g.snapshot(), "a") // as a scan does
		require.NoError(t, err)
		g.unowned.Store(true)
		time.Sleep(3 * reviewEvery)
		require.Empty(t, g.states())
	})
}

// startSwamped starts a Server whose replica counts as swamped until its watermark moves.
func (g *rig) startSwamped() {
	g.config.Swamped = func(_ *catalog.Checkpoint, watermark uint64) bool { return watermark == 0 }
	for range longTail {
		g.write()
	}
	g.writer.Checkpoint()
	g.start()
}

func TestASwampedReplicaLoadsNothingEvenForAScanAndServesOnceItsBacklogIsFlushed(t *testing.T) {
	play(t, func(t *testing.T, g *rig) {
		g.startSwamped()
		_, err := g.scan()
		require.ErrorIs(t, err, errSwamped)
		require.True(t, g.CaughtUp(), "it must not keep the node from serving other shards")
		time.Sleep(awaitDrainFor / 2)

		g.writer.Compact()
		id := g.write()
		<-g.Announced(id, source{g.bringing(id), silence})
		g.refresh()
		require.Equal(t, []State{Serving}, g.states())
		g.sees(upTo(longTail + 1)...)
		require.Zero(t, g.gets.records.Load())
	})
}

func TestMetricsLoadALongBacklogAtOnceAndRefuseScansMeanwhile(t *testing.T) {
	play(t, func(t *testing.T, g *rig) {
		adding := make(chan struct{})
		g.signal.meet = func(string) error {
			<-adding
			return nil
		}
		g.config.Owns = func(k signal.Kind, _ catalog.Shard) bool { return k == signal.Metrics }
		g.config.Fetch = func(context.Context, commit.ID, segment.Ranges, bool) (segment.Slice, error) {
			return segment.Slice{signal.Metrics: compacttest.SliceOf(row{Tenant: "a"})[kind]}, nil
		}
		g.startSwamped()
		_, err := g.Scan(g.life, Request{Tenant: "a", Kind: signal.Metrics, Keys: keys.All, Snapshot: g.snapshot(), Timeout: time.Minute})
		close(adding)
		require.ErrorIs(t, err, errSwamped)
		synctest.Wait()
		require.Equal(t, []State{Serving}, g.states())
	})
}

func TestASwampedReplicaLoadsItsBacklogIfNobodyFlushesIt(t *testing.T) {
	play(t, func(t *testing.T, g *rig) {
		g.startSwamped()
		time.Sleep(awaitDrainFor - time.Second)
		require.Equal(t, []State{Loading}, g.states())
		time.Sleep(2 * time.Second)
		require.Equal(t, []State{Serving}, g.states())
		g.sees(upTo(longTail)...)
	})
}

func TestNobodyWaitsForTheFlushOfAReplicaThatIsRefusingScans(t *testing.T) {
	play(t, func(t *testing.T, g *rig) {
		g.start()
		require.True(t, g.FlushesCheaply(kind, keys.All))
		g.count(Request{Kind: kind, Keys: keys.All}, sched.ErrFull)
		require.False(t, g.FlushesCheaply(kind, keys.All))
		time.Sleep(reviewEvery)
		g.Reports()
		require.True(t, g.FlushesCheaply(kind, keys.All))
	})
}
