package shard

import (
	"context"
	"runtime"
	"slices"
	"testing"
	"testing/synctest"
	"time"
	"weak"

	"github.com/stretchr/testify/require"

	"pail/internal/base/keys"
	"pail/internal/base/round"
	"pail/internal/signal"
	"pail/internal/store/commit"
	"pail/internal/store/segment"
)

func TestAFlushTakesWholeEpochsWhileTheyFit(t *testing.T) {
	play(t, func(t *testing.T, g *rig) {
		g.writeEpochs(5)
		g.write() // in no epoch yet
		g.start()
		g.gets.records.Store(0)
		to, parts, _ := g.finished(0, 1<<20)
		require.EqualValues(t, 5, to)
		require.Equal(t, [][]int64{upTo(5)}, parts)

		to, parts, _ = g.finished(1, 2*overhead+50)
		require.EqualValues(t, 3, to)
		require.Equal(t, [][]int64{{2, 3}}, parts)
		require.Zero(t, g.gets.records.Load())
	})
}

func TestAFlushWaitsForATailThatHasRoom(t *testing.T) {
	play(t, func(t *testing.T, g *rig) {
		g.writeEpochs(2)
		defer g.reader.HoldGets(g.write().Key()).Release()
		g.writeEpochs(2)
		g.start()
		to, parts, _ := g.finished(0, 1<<20)
		require.EqualValues(t, 2, to)
		require.Equal(t, [][]int64{upTo(2)}, parts)
		to, _, _ = g.finished(2, 1<<20)
		require.EqualValues(t, 2, to)
	})
}

func TestAnEpochLargerThanMemoryIsFlushedInParts(t *testing.T) {
	play(t, func(t *testing.T, g *rig) {
		g.config.TailBytes = 5 * rowBytes
		for range 30 {
			g.write()
		}
		g.writer.Checkpoint()
		g.start()
		require.Equal(t, []State{Loading}, g.states())
		require.True(t, g.CaughtUp(), "it must not keep the node from serving other shards")
		_, err := g.scan()
		require.ErrorIs(t, err, errNoRoom)

		flushesIn := func(wanted int) {
			to, parts, _ := g.finished(0, 8*overhead)
			require.EqualValues(t, 1, to)
			require.Len(t, parts, wanted)
			require.ElementsMatch(t, upTo(30), slices.Concat(parts...))
		}
		flushesIn(5)
		besideAnother := false
		_, _, err = g.Finished(g.life, kind, keys.All, 0, 1<<20, func(context.Context, []signal.Chunk) error {
			flushesIn(10)
			besideAnother = true
			return nil
		})
		require.NoError(t, err)
		require.True(t, besideAnother)
	})
}

func TestABacklogLargerThanMemoryIsWorkedOff(t *testing.T) {
	bothTails(t, func(t *testing.T, g *rig) {
		g.config.TailBytes = 10 * rowBytes
		g.writeEpochs(60)
		g.start()
		for flushes := 0; g.writer.Catalog.Current().Shards[kind][0].Watermark < 60; flushes++ {
			require.Less(t, flushes, 13)
			require.LessOrEqual(t, g.memory.total(), g.config.TailBytes)
			g.flush(12 * overhead)
			require.Empty(t, g.writer.Checkpoint())
			g.refresh()
		}
		g.sees(upTo(60)...)
		require.Equal(t, []State{Serving}, g.states())
	})
}

func TestACacheGivesWayToCommits(t *testing.T) {
	play(t, func(t *testing.T, g *rig) {
		g.signal.caches = true
		g.config.TailBytes = 30 * rowBytes
		g.start()
		for range 60 {
			g.write()
			g.sees(upTo(g.rows)...)
			g.writer.Compact()
			g.refresh()
		}
		require.EqualValues(t, 1, g.signal.made.Load())
	})
}

func TestOneSignalCannotTakeAnothersMemory(t *testing.T) {
	const limit = 1 << 30
	for _, cached := range []int64{0, limit / 100, limit / 8, limit / 5} {
		m := &memory{limit: limit}
		m.used[signal.Metrics].Store(cached)
		m.used[signal.Logs].Add(m.free(signal.Logs))
		require.Zero(t, m.free(signal.Logs))
		require.InDelta(t, 1, m.fullness(), 0.001)
		require.False(t, m.mustShed(signal.Metrics), "%d bytes of metrics", cached)
		require.GreaterOrEqual(t, m.free(signal.Traces), int64(limit/16))
		require.GreaterOrEqual(t, m.free(signal.Metrics), min(cached, limit/3-cached))
	}
}

func TestASignalKeepsSomeRoomWhenAnotherHasGonePastItsRoom(t *testing.T) {
	m := &memory{limit: 1 << 30}
	m.used[signal.Logs].Store(m.limit)
	other := &replica{memory: m}
	require.NotEqual(t, signal.Logs, other.kind)
	require.True(t, other.hasRoom())
	m.used[other.kind].Store(m.limit / 16)
	require.False(t, other.hasRoom())
}

func TestAReplicaThatCannotBeFlushedLeavesRoomForOthers(t *testing.T) {
	m := &memory{limit: 1 << 20}
	stuck, other := &replica{memory: m}, &replica{memory: m}
	for stuck.hasRoom() {
		stuck.bytes.Add(1000)
		m.used[stuck.kind].Add(1000)
	}
	other.bytes.Store(50_000)
	m.used[other.kind].Add(50_000)
	require.True(t, other.hasRoom())
}

func TestTheTenantThatOutrunsCompactionIsNamedWhileThereIsRoom(t *testing.T) {
	play(t, func(t *testing.T, g *rig) {
		// A tenant's name is in each of its rows, so this one's chunks are large.
		flood := string(make([]byte, 20*rowBytes))
		g.config.TailBytes = 1000 * rowBytes
		g.start()
		write := func(times int) {
			for range times {
				g.write()
				g.writeAs(flood, 1)
			}
			g.Learn(g.snapshot())
			g.refresh()
		}
		write(5)
		require.False(t, g.Short(kind))
		write(10)
		require.True(t, g.Short(kind))
		require.False(t, g.Short(signal.Metrics))
		write(10)
		require.Empty(t, g.Outrunning(), "without a checkpoint nothing can be flushed")

		g.writer.Checkpoint()
		g.refresh()
		require.Equal(t, []string{flood}, g.Outrunning())
		require.Equal(t, []State{Serving}, g.states())

		g.writer.Compact()
		g.refresh()
		require.Empty(t, g.Outrunning())
	})
}

// poisoned flushes all epochs with a writer that panics at some rows, and returns the rows that it has written.
func (g *rig) poisoned(panics func(time int64) bool) (written []int64, hidden int, err error) {
	_, holes, err := g.Finished(g.life, kind, keys.All, 0, 1<<20, func(_ context.Context, chunks []signal.Chunk) error {
		return round.Try(func() error {
			slices.Reverse(chunks)
			if slices.ContainsFunc(timesOf(chunks), panics) {
				panic("a bug in a flush")
			}
			written = append(written, timesOf(chunks)...)
			return nil
		})
	})
	for _, hole := range holes {
		require.True(g.t, panics(int64(hole.Commit.Seq)+1))
		require.Equal(g.t, keys.One(1), hole.Keys)
	}
	return written, len(holes), err
}

func TestAChunkThatMakesAFlushPanicBecomesAHole(t *testing.T) {
	play(t, func(t *testing.T, g *rig) {
		g.writeEpochs(40)
		g.start()
		panics := func(time int64) bool { return time == 7 || time == 30 }
		written, holes, err := g.poisoned(panics)
		require.NoError(t, err)
		require.Equal(t, 2, holes)
		require.ElementsMatch(t, slices.DeleteFunc(upTo(40), panics), written)

		for _, spared := range []int64{0, 1, 20, 40} {
			panics := func(time int64) bool { return time != spared }
			written, holes, err := g.poisoned(panics)
			require.NoError(t, err)
			require.ElementsMatch(t, slices.DeleteFunc(upTo(40), panics), written)
			require.Equal(t, 40-len(written), holes)
		}
	})
}

// A reply has the chunks of every replica that wanted them, and those of the others may be flushed long before.
func TestAReplicaDoesNotKeepAliveTheReplyThatBroughtItsChunks(t *testing.T) {
	play(t, func(t *testing.T, g *rig) {
		g.start()
		id := g.write()
		var reply weak.Pointer[byte]
		<-g.Announced(id, source{fetch: func(ctx context.Context, want segment.Ranges) (segment.Slice, error) {
			rows, err := g.read(ctx, id, want)
			buffer := make([]byte, 0, 1<<20)
			rows[kind][0].Data = append(buffer, rows[kind][0].Data...)
			reply = weak.Make(&rows[kind][0].Data[0])
			return rows, err
		}})
		synctest.Wait()
		runtime.GC()
		require.Nil(t, reply.Value())
		require.False(t, g.all()[0].lacks(id))
	})
}

// Commits are announced faster than the tail can index them. It must stop growing at about its limit.
func TestAnnouncedCommitsKeepToTheRoomOfTheTails(t *testing.T) {
	play(t, func(t *testing.T, g *rig) {
		g.config.TailBytes = 10 * rowBytes
		g.signal.meet = func(method string) error {
			if method == "Add" {
				time.Sleep(10 * time.Millisecond)
			}
			return nil
		}
		g.start()
		var ids []commit.ID
		for range 100 {
			ids = append(ids, g.write())
		}
		for _, id := range ids {
			g.Announced(id, source{g.bringing(id), silence})
		}
		time.Sleep(10 * time.Second)
		require.LessOrEqual(t, g.memory.total(), g.config.TailBytes+2*rowBytes, "the limit is %d bytes, and a commit takes about %d", g.config.TailBytes, rowBytes)
	})
}

// One commit can be a large part of a small node's tails.
func TestASignalIsServedHoweverFarAnotherHasGonePastItsRoom(t *testing.T) {
	for _, percent := range []int64{100, 111, 150, 300} {
		play(t, func(t *testing.T, g *rig) {
			g.config.TailBytes = 1000 * rowBytes
			g.start()
			g.memory.used[(kind+1)%signal.Kinds].Add(g.config.TailBytes * percent / 100)
			for range 10 {
				g.write()
				g.sees(upTo(g.rows)...)
			}
		})
	}
}

func TestNoTenantIsNamedForABacklogThatATailIsStillLoading(t *testing.T) {
	play(t, func(t *testing.T, g *rig) {
		flood := string(make([]byte, 20*rowBytes))
		write := func(times int) {
			for range times {
				g.writeAs(flood, 1)
			}
			g.writer.Checkpoint()
		}
		g.config.TailBytes = 1000 * rowBytes
		write(100)
		g.start()
		g.refresh()
		require.Equal(t, []State{Loading}, g.states())
		require.True(t, g.Short(kind))
		require.Empty(t, g.Outrunning())

		g.writer.Compact()
		g.refresh()
		require.Equal(t, []State{Serving}, g.states())
		write(25)
		g.Learn(g.snapshot())
		g.refresh()
		require.Equal(t, []string{flood}, g.Outrunning(), "what it writes from now on counts")
	})
}

func TestNoTenantIsNamedForABacklogFromBeforeItsTailThatHasLoaded(t *testing.T) {
	play(t, func(t *testing.T, g *rig) {
		g.config.TailBytes = 1000 * rowBytes
		for range 25 {
			g.writeAs(string(make([]byte, 20*rowBytes)), 1)
		}
		g.writer.Checkpoint()
		g.start()
		g.refresh()
		require.Equal(t, []State{Serving}, g.states())
		require.Zero(t, len(g.Outrunning()))
	})
}

func TestNoTenantIsNamedForWhatItWroteWhileATailWaitedForItsBacklog(t *testing.T) {
	play(t, func(t *testing.T, g *rig) {
		g.config.TailBytes = 1000 * rowBytes
		g.startSwamped()
		g.writer.Refresh()
		g.writer.Flush()
		for range 25 {
			g.writeAs(string(make([]byte, 20*rowBytes)), 1)
		}
		g.writer.Checkpoint()
		g.refresh()
		g.refresh()
		require.Equal(t, []State{Serving}, g.states())
		require.True(t, g.Short(kind))
		require.Zero(t, len(g.Outrunning()))
	})
}

func TestAFloodThatKeepsATailFromLoadingIsRefusedInTheEndInBoundedMemory(t *testing.T) {
	play(t, func(t *testing.T, g *rig) {
		flood := string(make([]byte, 20*rowBytes))
		g.config.TailBytes = 1000 * rowBytes
		epochs := func(count int) {
			for range count {
				g.writeAs(flood, 1)
				g.writeAs("a", 1)
				g.writer.Checkpoint()
			}
		}
		epochs(100)
		g.start()
		epochs(lostGround - 1)
		g.refresh()
		require.Equal(t, []State{Loading}, g.states())
		require.Zero(t, len(g.Outrunning()), "a backlog may grow for a while before its turn comes")

		epochs(2)
		g.refresh()
		require.True(t, slices.Equal([]string{flood}, g.Outrunning()))
		require.LessOrEqual(t, g.memory.total(), g.config.TailBytes)

		g.writer.Compact()
		g.refresh()
		require.Equal(t, []State{Serving}, g.states())
		require.Zero(t, len(g.Outrunning()))
	})
}
