package shard

import (
	"errors"
	"log/slog"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"pail/internal/base/keys"
	"pail/internal/base/refusal"
	"pail/internal/compact"
	"pail/internal/signal"
	"pail/internal/store/catalog"
	"pail/internal/store/segment"
)

// panicOnce makes the next call of one method of a tail panic.
func (g *rig) panicOnce(in string) {
	var done atomic.Bool
	g.signal.meet = func(method string) error {
		if method == in && !done.Swap(true) {
			panic("a bug in " + method)
		}
		return nil
	}
}

func (g *rig) fails(class refusal.Class) {
	g.t.Helper()
	_, err := g.scan()
	require.Equal(g.t, class, refusal.Of(err), "%v", err)
}

func TestATailThatPanicsInAddIsNotReadButIsFlushedAndThenReplaced(t *testing.T) {
	bothTails(t, func(t *testing.T, g *rig) {
		g.panicOnce("Add")
		g.writeEpochs(2)
		g.start()
		g.fails(refusal.Bug)

		g.flush(1 << 20)
		require.Empty(t, g.writer.Checkpoint())
		g.refresh()
		g.sees(1, 2)
		require.EqualValues(t, 2, g.signal.made.Load())
	})
}

func TestATailThatPanicsInTrimIsNotRead(t *testing.T) {
	play(t, func(t *testing.T, g *rig) {
		g.panicOnce("Trim")
		g.write()
		g.start()
		g.sees(1)
		g.writer.Compact()
		g.refresh()
		g.fails(refusal.Bug)
	})
}

func TestATailThatPanicsInWarmDoesWithoutItsCache(t *testing.T) {
	play(t, func(t *testing.T, g *rig) {
		g.signal.caches = true
		g.panicOnce("Warm")
		g.write()
		g.writer.Compact()
		g.start()
		g.refresh()
		require.Equal(t, []State{Serving}, g.states())
		g.sees(1)
	})
}

func TestAHoleFailsOnlyTheScansThatNeedItUntilItIsMended(t *testing.T) {
	bothTails(t, func(t *testing.T, g *rig) {
		before := g.snapshot()
		g.write()
		key := g.writer.Keys(segment.Folder)[0]
		intact := g.writer.Object(key)
		g.writer.Plant(key, intact[:len(intact)-1])
		g.writeAs("b", 1)
		g.writeAs("a", 2)
		g.writer.Checkpoint()
		g.start()
		contained := func() {
			g.fails(refusal.Damaged)
			got, err := g.scanAt(g.snapshot(), "b", keys.All)
			require.NoError(t, err)
			require.Equal(t, []int64{2}, got)
			got, err = g.scanAt(g.snapshot(), "a", keys.One(2))
			require.NoError(t, err)
			require.Equal(t, []int64{3}, got)
		}
		contained()
		_, err := g.scanAt(before, "a", keys.All)
		require.NoError(t, err)

		g.flush(1 << 20)
		require.Empty(t, g.writer.Checkpoint())
		require.Len(t, g.writer.Refresh().Holes, 1)
		g.refresh()
		contained()

		g.writer.Plant(key, intact)
		mender := compact.Mender{Proposer: g.writer.Proposer, Mine: func(signal.Kind, catalog.Shard) bool { return true }, Log: slog.New(slog.DiscardHandler)}
		require.Equal(t, 1, mender.Pass(t.Context()))
		require.Empty(t, g.writer.Checkpoint())
		g.sees(1, 3)
	})
}

func TestChunksThatTheTailRefusesBecomeAHole(t *testing.T) {
	play(t, func(t *testing.T, g *rig) {
		g.signal.meet = func(method string) error {
			if method == "Add" {
				return errors.New("an unknown format")
			}
			return nil
		}
		g.writeEpochs(1)
		g.start()
		require.Equal(t, []State{Serving}, g.states())
		g.fails(refusal.Damaged)
		_, parts, holes := g.finished(0, 1<<20)
		require.Empty(t, parts)
		require.Len(t, holes, 1)
	})
}

func TestAMissingRecordFailsEveryScanUntilItIsBack(t *testing.T) {
	play(t, func(t *testing.T, g *rig) {
		id := g.write()
		g.writer.Checkpoint()
		record := g.writer.Object(id.Key())
		require.NoError(t, g.store.Delete(t.Context(), []string{id.Key()}))
		g.start()
		g.fails(refusal.Damaged)
		require.Equal(t, []State{Loading}, g.states())

		g.writer.Plant(id.Key(), record)
		g.refresh()
		require.Equal(t, []State{Serving}, g.states())
		g.sees(1)
	})
}

func TestEveryTailStartsAgainFromARebuiltCatalog(t *testing.T) {
	bothTails(t, func(t *testing.T, g *rig) {
		g.write()
		g.start()
		g.writer.Checkpoint(func(cp *catalog.Checkpoint) { cp.Rebuilt = cp.Generation })
		g.refresh()
		require.EqualValues(t, 2, g.signal.made.Load())
		g.sees(1)
	})
}
