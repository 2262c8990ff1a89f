package shard

import (
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"pail/internal/base/keys"
	"pail/internal/sched"
)

func TestASlowScanGivesWayOnlyWhenTheTailNeedsItsRoom(t *testing.T) {
	bothTails(t, func(t *testing.T, g *rig) {
		g.config.TailBytes = 30 * rowBytes
		g.start()
		ended := make(chan error, 1)
		snapshot := g.snapshot()
		go func() {
			_, err := g.scanAt(snapshot, slowTenant, keys.All)
			ended <- err
		}()
		synctest.Wait()
		for flushes := range 60 {
			g.write()
			g.sees(upTo(g.rows)...)
			g.writer.Compact()
			g.refresh()
			if flushes < 10 {
				require.Empty(t, ended)
			}
		}
		require.Len(t, ended, 1)
		err := <-ended
		require.ErrorIs(t, err, ErrOvertaken)
		require.ErrorContains(t, err, "limit of memory")
	})
}

// scanSlowly starts a scan that ends only if it is overtaken.
func (g *rig) scanSlowly() <-chan error {
	ended := make(chan error, 1)
	snapshot := g.snapshot()
	go func() {
		_, err := g.scanAt(snapshot, slowTenant, keys.All)
		ended <- err
	}()
	synctest.Wait()
	return ended
}

func (g *rig) flushOneRow() {
	g.write()
	g.sees(upTo(g.rows)...)
	g.writer.Compact()
	g.refresh()
}

func TestAScanIsNotOvertakenWhileAThirdOfTheTailIsFree(t *testing.T) {
	bothTails(t, func(t *testing.T, g *rig) {
		g.config.TailBytes = 30 * rowBytes
		g.start()
		ended := g.scanSlowly()
		for g.memory.fullness() < 2.0/3 {
			require.Empty(t, ended)
			g.flushOneRow()
		}
	})
}

func TestAScanThatKeepsLittleIsNotOvertakenWithOneThatKeepsMuch(t *testing.T) {
	bothTails(t, func(t *testing.T, g *rig) {
		g.config.TailBytes = 30 * rowBytes
		g.start()
		old := g.scanSlowly()
		var young []<-chan error
		for len(old) == 0 {
			young = append(young, g.scanSlowly())
			g.flushOneRow()
		}
		for _, ended := range young[len(young)-3:] {
			require.Empty(t, ended)
		}
	})
}

// Otherwise a query whose scans wait for longer than a flush takes would be overtaken at every start.
func TestAScanKeepsItsSnapshotWhileItWaitsForMemory(t *testing.T) {
	bothTails(t, func(t *testing.T, g *rig) {
		g.start()
		g.writeAs(hungryTenant, 1)
		snapshot := g.snapshot()
		scheduler := sched.From(g.life)
		scheduler.Account("other").Add(720 << 20)
		ctx, ahead := scheduler.Start(t.Context(), sched.LongRead, "ahead")
		require.NoError(t, ahead.Retry(ctx, func() error { return ahead.Charge(hungryBytes) }))

		var found []int64
		ended := make(chan error, 1)
		go func() {
			times, err := g.scanAt(snapshot, hungryTenant, keys.All)
			found = times
			ended <- err
		}()
		synctest.Wait()
		for range 3 {
			g.writeAs(hungryTenant, 1)
			g.writer.Compact()
			g.refresh()
		}
		require.Empty(t, ended)
		ahead.End()
		require.NoError(t, <-ended)
		require.Equal(t, []int64{1}, found)
	})
}
