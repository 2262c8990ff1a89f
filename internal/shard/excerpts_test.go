package shard

import (
	"context"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pail/internal/base/keys"
	"pail/internal/base/round"
	"pail/internal/signal"
)

// Each commit has a row of a modest tenant, and 20 of a flood. Some are announced, and the others are gaps.
func TestAFullTailAnswersTheTenantsThatWriteLittle(t *testing.T) {
	bothTails(t, func(t *testing.T, g *rig) {
		g.config.TailBytes = 1000 * rowBytes
		flood := string(make([]byte, rowBytes))
		g.start()
		var modest, flooded []int64
		sees := func(tenant string, want []int64) {
			t.Helper()
			got, err := g.scanAt(g.snapshot(), tenant, keys.All)
			require.NoError(t, err)
			require.Equal(t, want, got)
		}
		for i := range 60 {
			before := g.snapshot()
			g.rows++
			modest = append(modest, g.rows)
			rows := []row{{Tenant: "a", Key: 1, Time: g.rows}}
			for range 20 {
				g.rows++
				flooded = append(flooded, g.rows)
				rows = append(rows, row{Tenant: flood, Key: 1, Time: g.rows})
			}
			id := g.writer.Write(rows...)
			if i%2 == 0 {
				<-g.Announced(id, source{g.bringing(id), silence})
			}
			sees("a", modest)
			sees("silent", nil)
			earlier, err := g.scanAt(before, "a", keys.All)
			require.NoError(t, err)
			require.Len(t, earlier, i, "an excerpt is outside an older snapshot")
			if i%5 == 4 {
				g.writer.Checkpoint()
			}
		}
		_, err := g.scanAt(g.snapshot(), flood, keys.All)
		require.ErrorContains(t, err, errNoRoom.Error())
		require.LessOrEqual(t, g.memory.total(), g.config.TailBytes)

		// Flushes make room, so that commits of which there are excerpts are taken whole, and then flushed from the tail.
		g.refresh()
		for watermark := uint64(0); watermark < 12; {
			to, parts, _ := g.finished(watermark, 1)
			require.Equal(t, watermark+1, to)
			require.Len(t, slices.Concat(parts...), 5*21)
			g.flush(1)
			require.Empty(t, g.writer.Checkpoint())
			g.refresh()
			watermark = to
			sees("a", modest)
		}
		sees(flood, flooded)
		require.Zero(t, g.memory.excerpted.Load())
	})
}

// overfill gives the tails one commit that would take twice their memory.
func (g *rig) overfill() {
	const room = 1000
	g.config.TailBytes = room * rowBytes
	g.start()
	var rows []row
	for range 2 * room {
		g.rows++
		rows = append(rows, row{Tenant: "flood", Key: 1, Time: g.rows})
	}
	id := g.writer.Write(rows...)
	<-g.Announced(id, source{g.bringing(id), silence})
}

func TestOneCommitThatOverfillsTheTailsShutsOutNoOtherTenant(t *testing.T) {
	bothTails(t, func(t *testing.T, g *rig) {
		g.overfill()
		g.write()
		g.sees(g.rows)
	})
}

func TestOneCommitDoesNotOverfillTheTails(t *testing.T) {
	play(t, func(t *testing.T, g *rig) {
		g.overfill()
		require.LessOrEqual(t, g.memory.total(), g.config.TailBytes)
	})
}

func TestACommitThatFilledTheTailIsFinishedOnceThereIsRoom(t *testing.T) {
	play(t, func(t *testing.T, g *rig) {
		g.config.TailBytes = 1000 * rowBytes
		g.start()
		var flooded []int64
		for range 2 {
			var rows []row
			for range 600 {
				g.rows++
				flooded = append(flooded, g.rows)
				rows = append(rows, row{Tenant: "flood", Key: 1, Time: g.rows})
			}
			id := g.writer.Write(append(rows, row{Tenant: "modest", Key: 2, Time: g.rows})...)
			<-g.Announced(id, source{g.bringing(id), silence})
			require.Empty(t, g.writer.Checkpoint())
		}
		got, err := g.scanAt(g.snapshot(), "modest", keys.All)
		require.NoError(t, err)
		require.Equal(t, []int64{600, 1200}, got)
		_, err = g.scanAt(g.snapshot(), "flood", keys.All)
		require.ErrorContains(t, err, errNoRoom.Error())

		g.refresh()
		g.flush(1)
		require.Empty(t, g.writer.Checkpoint())
		g.refresh()
		time.Sleep(2 * reviewEvery)
		got, err = g.scanAt(g.snapshot(), "flood", keys.All)
		require.NoError(t, err)
		require.Equal(t, flooded, got)
		require.Less(t, g.memory.total(), int64(700*rowBytes), "the tail has each row once")
		_, parts, _ := g.finished(1, 1)
		require.Len(t, slices.Concat(parts...), 601)
	})
}

// growingTail has as much memory as it is told.
type growingTail struct {
	signal.Tail
	bytes atomic.Int64
}

func (t *growingTail) Bytes() int64 { return t.bytes.Load() }

func TestTheLoadingOfACacheEndsWhenTheMemoryIsGone(t *testing.T) {
	play(t, func(t *testing.T, g *rig) {
		g.config.TailBytes = 1000 * rowBytes
		g.start()
		r := g.newReplica(g.Catalog.Current(), kind, keys.All)
		defer r.drop()
		tail := new(growingTail)
		r.tail = tail
		err := r.whileMemoryLasts(t.Context(), func(ctx context.Context) error {
			for tail.Bytes() < 2*g.config.TailBytes && round.Sleep(ctx, time.Millisecond) {
				tail.bytes.Add(rowBytes)
			}
			return ctx.Err()
		})
		require.ErrorIs(t, err, errNoRoom)
		require.LessOrEqual(t, tail.Bytes(), g.config.TailBytes)
	})
}
