package shard

import (
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"pail/internal/base/keys"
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
		require.ErrorIs(t, <-ended, ErrOvertaken)
	})
}
