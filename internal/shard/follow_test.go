package shard

import (
	"context"
	"errors"
	"math"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"pail/internal/base/keys"
	"pail/internal/sched"
	"pail/internal/signal"
	"pail/internal/store/block"
	"pail/internal/store/catalog"
	"pail/internal/store/commit"
	"pail/internal/store/segment"
)

func TestAReplicaLoadsServesDrainsAndGoes(t *testing.T) {
	play(t, func(t *testing.T, g *rig) {
		g.signal.caches = true
		g.write()
		g.writer.Compact()
		g.write()
		blocks := g.reader.HoldGets(block.Folder)
		g.startUnproven()
		require.Equal(t, []State{Loading}, g.states())
		require.False(t, g.CaughtUp(), "nothing shows yet that it has all that was acknowledged")
		require.True(t, g.Loading())

		g.Proven(g.snapshot())
		synctest.Wait()
		require.True(t, g.CaughtUp())
		require.False(t, g.Loading())
		require.Equal(t, []State{Loading}, g.states(), "its cache is cold")

		blocks.Release()
		synctest.Wait()
		require.Equal(t, []State{Serving}, g.states())

		g.unowned.Store(true)
		for range 3 {
			g.sees(1, 2)
			time.Sleep(drainFor / 2)
			require.Equal(t, []State{Draining}, g.states())
		}
		time.Sleep(drainFor)
		require.Empty(t, g.states())
		require.Zero(t, g.memory.total())
		require.Zero(t, g.memory.accounts[kind].Held())
		require.EqualValues(t, 1, g.signal.made.Load())
	})
}

func TestAStandInWarmsNoCacheUntilItOwnsTheShard(t *testing.T) {
	play(t, func(t *testing.T, g *rig) {
		var warmed atomic.Bool
		g.signal.caches = true
		g.signal.meet = func(method string) error {
			warmed.CompareAndSwap(false, method == "Warm")
			return nil
		}
		g.unowned.Store(true)
		g.write()
		g.writer.Compact()
		g.start()
		g.sees(1)
		g.refresh()
		require.Equal(t, []State{Draining}, g.states())
		require.False(t, warmed.Load())

		g.unowned.Store(false)
		g.refresh()
		require.Equal(t, []State{Serving}, g.states())
		require.True(t, warmed.Load())
		require.EqualValues(t, 1, g.signal.made.Load())
	})
}

func TestACacheWarmsWhileItsTailIsFetched(t *testing.T) {
	play(t, func(t *testing.T, g *rig) {
		g.signal.caches = true
		g.write()
		g.writer.Compact()
		g.write()
		hold := g.reader.HoldGets(segment.Folder)
		g.start()
		require.True(t, isClosed(g.all()[0].warmed))
		require.Equal(t, []State{Loading}, g.states())
		hold.Release()
		g.sees(1, 2)
	})
}

func TestWarmingIsTriedAgain(t *testing.T) {
	play(t, func(t *testing.T, g *rig) {
		var tries atomic.Int64
		g.signal.caches = true
		g.signal.meet = func(method string) error {
			if method == "Warm" && tries.Add(1) < 3 {
				return errors.New("the store is slow")
			}
			return nil
		}
		g.start()
		require.Equal(t, []State{Loading}, g.states())
		time.Sleep(3 * reviewEvery)
		require.Equal(t, []State{Serving}, g.states())
		require.EqualValues(t, 3, tries.Load())
	})
}

func TestAMissedCommitIsFetchedAsSoonAsItIsHeardOf(t *testing.T) {
	play(t, func(t *testing.T, g *rig) {
		g.start()
		g.write()
		hold := g.reader.HoldGets(segment.Folder)
		g.Learn(g.snapshot())
		synctest.Wait()
		require.Equal(t, 1, g.behind(10))
		hold.Release()
		synctest.Wait()
		require.Zero(t, g.behind(10))
	})
}

func TestACommitIsReadOnceForAllReplicas(t *testing.T) {
	play(t, func(t *testing.T, g *rig) {
		for range 600 {
			g.write()
		}
		g.writer.Checkpoint(func(cp *catalog.Checkpoint) { cp.Split(kind, 1<<63) })
		hold := g.reader.HoldGets(segment.Folder)
		g.start()
		require.LessOrEqual(t, g.gets.records.Load(), int64(fetchesAtOnce))
		hold.Release()
		synctest.Wait()
		require.Equal(t, []State{Serving, Serving}, g.states())
		require.EqualValues(t, 600, g.gets.records.Load())
	})
}

func TestLoadingDoesNotGoFarPastACommitThatHasNotCome(t *testing.T) {
	play(t, func(t *testing.T, g *rig) {
		first := g.write()
		for range 1000 {
			g.write()
		}
		hold := g.reader.HoldGets(first.Key())
		g.start()
		require.Less(t, g.signal.added.Load(), int64(2*fetchesAtOnce))
		hold.Release()
		g.sees(upTo(1001)...)
	})
}

func TestLargeCommitsAreFetchedFewAtATime(t *testing.T) {
	play(t, func(t *testing.T, g *rig) {
		var running, most atomic.Int64
		padding := make([]byte, 4<<20)
		g.config.TailBytes = 128 << 20
		g.config.Fetch = func(ctx context.Context, id commit.ID, want segment.Ranges, _ bool) (segment.Slice, error) {
			defer running.Add(-1)
			if n := running.Add(1); id.Seq > 500 {
				most.Store(max(most.Load(), n))
			}
			time.Sleep(time.Millisecond)
			rows, err := g.read(ctx, id, want)
			rows[kind+1] = append(rows[kind+1], rows[kind][0])
			rows[kind+1][0].Data = padding
			return rows, err
		}
		for range 600 {
			g.write()
		}
		g.start()
		time.Sleep(time.Second)
		require.Equal(t, []State{Serving}, g.states())
		require.LessOrEqual(t, most.Load()*int64(len(padding)), g.fetcher.window.most)
	})
}

func TestANodeThatIsFarBehindTakesNoMoreAnnouncements(t *testing.T) {
	play(t, func(t *testing.T, g *rig) {
		g.start()
		for seq := range uint64(fetchesAtOnce) {
			require.NotNil(t, g.Announced(commit.ID{Lane: 1, Seq: seq}, source{silence, silence}))
		}
		require.NotNil(t, g.Announced(commit.ID{Lane: 1}, source{silence, silence}), "it is on its way already")
		require.Nil(t, g.Announced(commit.ID{Lane: 2}, source{silence, silence}))
		time.Sleep(2 * announcedTimeout)
		require.NotNil(t, g.Announced(commit.ID{Lane: 2}, source{silence, silence}))
	})
}

func TestANewCommitDoesNotQueueBehindALoad(t *testing.T) {
	play(t, func(t *testing.T, g *rig) {
		const cost = 10 * time.Millisecond
		g.signal.meet = func(string) error {
			time.Sleep(cost)
			return nil
		}
		for range 200 {
			g.write()
		}
		g.start()
		time.Sleep(5 * cost)
		id := g.write()
		began := time.Now()
		<-g.Announced(id, source{g.bringing(id), silence})
		require.LessOrEqual(t, time.Since(began), 2*cost)
		time.Sleep(300 * cost)
	})
}

func TestASplitReadsNothingFromTheBucket(t *testing.T) {
	bothTails(t, func(t *testing.T, g *rig) {
		g.writeAs("a", 1)
		g.writeAs("a", math.MaxUint64)
		g.start()
		g.writer.Checkpoint(func(cp *catalog.Checkpoint) { cp.Split(kind, 1<<63) })
		g.gets.records.Store(0)
		g.reader.Refresh()
		time.Sleep(2 * drainFor)
		require.Equal(t, []State{Serving, Serving}, g.states())
		got, err := g.scanAt(g.snapshot(), "a", keys.Range{Lo: 1 << 63, Hi: math.MaxUint64})
		require.NoError(t, err)
		require.Equal(t, []int64{2}, got)
		require.Zero(t, g.gets.records.Load())
	})
}

func TestThePartsThatMoveAwayAreServedByTheWholeAndNeverLoaded(t *testing.T) {
	bothTails(t, func(t *testing.T, g *rig) {
		g.config.Keeps = func(signal.Kind, catalog.Shard) bool { return false }
		g.writeAs("a", 1)
		g.writeAs("a", math.MaxUint64)
		g.start()
		g.writer.Checkpoint(func(cp *catalog.Checkpoint) { cp.Split(kind, 1<<63) })
		g.reader.Refresh()
		time.Sleep(2 * drainFor)
		got, err := g.scanAt(g.snapshot(), "a", keys.Range{Lo: 1 << 63, Hi: math.MaxUint64})
		require.NoError(t, err)
		require.Equal(t, []int64{2}, got)
		require.EqualValues(t, 1, g.signal.made.Load())

		g.unowned.Store(true)
		time.Sleep(3 * reviewEvery)
		require.Empty(t, g.states())
	})
}

func TestAReplicaThatIsBehindReportsTheLoadThatItHasSeen(t *testing.T) {
	play(t, func(t *testing.T, g *rig) {
		g.config.Fetch = func(ctx context.Context, _ commit.ID, want segment.Ranges, _ bool) (segment.Slice, error) {
			return silence(ctx, want)
		}
		g.start()
		g.write()
		id := g.write()
		<-g.Announced(id, source{g.bringing(id), silence})
		g.writer.Checkpoint()
		g.writeEpochs(2)
		g.refresh()
		require.NotEmpty(t, g.all()[0].missing(g.snapshot().Frontier, 1))
		require.Positive(t, g.Reports()[0].Load)
	})
}

func TestTheCommitsThatAReplicaHasStandForThoseThatItIsBehindWith(t *testing.T) {
	reportWith := func(oneIn int) (report Report) {
		play(t, func(t *testing.T, g *rig) {
			g.config.Fetch = func(ctx context.Context, _ commit.ID, want segment.Ranges, _ bool) (segment.Slice, error) {
				<-ctx.Done()
				return segment.Slice{}, ctx.Err()
			}
			g.start()
			var ids []commit.ID
			for range 30 {
				ids = append(ids, g.write())
			}
			for i := 0; i < len(ids); i += oneIn {
				<-g.Announced(ids[i], source{g.bringing(ids[i]), silence})
			}
			g.writer.Checkpoint()
			g.refresh()
			g.Learn(g.snapshot())
			time.Sleep(2 * behindAfter)
			report = g.Reports()[0]
		})
		return report
	}
	whole, third := reportWith(1), reportWith(3)
	require.InEpsilon(t, whole.Load, third.Load, 0.1)
	require.EqualValues(t, 1, whole.Progress)
	require.InDelta(t, 2./3, third.Progress, 0.05)
}

func TestAPlainTailSkipsTheCommitsThatReachTheBlocksFirst(t *testing.T) {
	play(t, func(t *testing.T, g *rig) {
		g.start()
		g.write()
		g.writer.Compact()
		id := g.write()
		<-g.Announced(id, source{g.bringing(id), silence})
		g.refresh()
		g.sees(1, 2)
		require.Zero(t, g.gets.records.Load())
		require.EqualValues(t, 1, g.signal.made.Load())
	})
}

func TestACacheThatIsJustBehindCompactionIsKept(t *testing.T) {
	play(t, func(t *testing.T, g *rig) {
		g.signal.caches = true
		g.start()
		g.write()
		g.writer.Compact()
		hold := g.reader.HoldGets(segment.Folder)
		g.refresh()
		require.Zero(t, g.all()[0].newest().low, "its cache would lack the commit")
		waiting := g.meanwhile(g.snapshot())
		hold.Release()
		got, err := waiting()
		require.NoError(t, err)
		require.Equal(t, upTo(1), got)

		g.refresh()
		require.EqualValues(t, 1, g.all()[0].newest().low)
		require.EqualValues(t, 1, g.signal.made.Load())
	})
}

func TestACacheStartsAgainIfWhatItLacksIsSwept(t *testing.T) {
	for name, swept := range map[string]string{"record": commit.CommitsFolder, "segment": segment.Folder} {
		t.Run(name, func(t *testing.T) {
			play(t, func(t *testing.T, g *rig) {
				g.signal.caches = true
				g.start()
				g.write()
				gone := g.writer.Keys(swept)
				g.writer.Compact()
				require.NoError(t, g.store.Delete(t.Context(), gone))
				g.sees(1)
				require.EqualValues(t, 2, g.signal.made.Load())
			})
		})
	}
}

func TestACommitThatIsCompactedWhileItIsBeingAddedLeavesTheTailLater(t *testing.T) {
	play(t, func(t *testing.T, g *rig) {
		resume := make(chan struct{})
		g.signal.meet = func(method string) error {
			if method == "Add" {
				<-resume
			}
			return nil
		}
		g.write()
		g.start()
		g.writer.Compact()
		g.refresh()
		close(resume)
		g.sees(1)

		g.write()
		g.writer.Compact()
		g.refresh()
		require.Zero(t, g.memory.total())
	})
}

func TestACheckpointThatChangesNoBlockOfAReplicaCostsItNoWalk(t *testing.T) {
	play(t, func(t *testing.T, g *rig) {
		g.write()
		g.writer.Compact()
		g.start()
		blocks := g.all()[0].newest().blocks
		g.writeEpochs(1)
		g.refresh()
		require.Same(t, &blocks[0], &g.all()[0].newest().blocks[0])
		g.writer.Compact()
		g.refresh()
		require.Len(t, g.all()[0].newest().blocks, 2)
	})
}

func TestAReportSaysWhatAReplicaCosts(t *testing.T) {
	play(t, func(t *testing.T, g *rig) {
		g.signal.meet = func(method string) error {
			if method == "Scan" {
				time.Sleep(10 * time.Millisecond)
			}
			return nil
		}
		for i := range uint64(2 * loadEpochs) {
			g.writeAs("a", i<<60)
			g.writer.Checkpoint()
		}
		g.start()
		for range 600 {
			g.sees(upTo(2 * loadEpochs)...)
			ctx, merge := sched.Start(g.life, sched.Merge, "")
			g.Meter(ctx, kind, keys.All)
			require.NoError(t, sched.Yield(ctx))
			time.Sleep(30 * time.Millisecond)
			merge.End()
			time.Sleep(60 * time.Millisecond)
			g.Reports()
		}
		report := g.Reports()[0]
		require.InDelta(t, 0.1, report.CPU, 0.01)
		require.InDelta(t, 0.3, report.ChoreCPU, 0.01)
		require.InEpsilon(t, g.memory.total(), report.Memory, 0.01)
		require.Len(t, report.Quantiles, quantiles)
		require.Equal(t, uint64(loadEpochs)<<60, report.Quantiles[0], "only the newest epochs count")

		part := report.Part(keys.Range{Lo: 9 << 60, Hi: math.MaxUint64})
		require.InEpsilon(t, report.Load/loadEpochs, part.Load, 0.2)
		require.InEpsilon(t, report.CPU/loadEpochs, part.CPU, 0.2)

		time.Sleep(5 * reportWindow)
		require.Less(t, g.Reports()[0].CPU, 0.01)
	})
}

func TestAReplicaThatServesDoesNotFallBehindWithOneThatLoadsBesideIt(t *testing.T) {
	play(t, func(t *testing.T, g *rig) {
		const half = 1 << 63
		g.writer.Checkpoint(func(cp *catalog.Checkpoint) { cp.Split(kind, half) })
		g.writeAs("a", 1)
		g.writeAs("a", half)
		var stuck atomic.Bool
		released := make(chan struct{})
		defer close(released)
		g.signal.meet = func(method string) error {
			if method == "Add" && stuck.CompareAndSwap(false, true) { // that of the first shard
				<-released
			}
			return nil
		}
		var ownsFirst atomic.Bool
		stuck.Store(true)
		g.config.Owns = func(k signal.Kind, s catalog.Shard) bool { return k == kind && (s.Keys.Lo == half || ownsFirst.Load()) }
		g.start()
		stuck.Store(false)
		ownsFirst.Store(true)
		g.refresh()
		require.Equal(t, []State{Serving, Loading}, g.states())

		g.writeAs("a", half)
		g.Learn(g.snapshot())
		time.Sleep(2 * behindAfter)
		require.Equal(t, []State{Serving, Loading}, g.states())
	})
}
