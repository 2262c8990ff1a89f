package shard

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestAScrapeWithinAMinuteSeesTheFullnessAtWhichRowsWereDropped(t *testing.T) {
	play(t, func(t *testing.T, g *rig) {
		g.signal.caches = true
		g.config.TailBytes = 30 * rowBytes
		g.start()
		for before := int64(0); g.memory.total() >= before-5*rowBytes; {
			before = g.memory.total()
			g.flushOneRow()
		}
		time.Sleep(45 * time.Second)
		require.Less(t, g.memory.fullness(), 0.5)
		require.Greater(t, g.memory.recentFullness(), 0.75)
		time.Sleep(30 * time.Second)
		require.Less(t, g.memory.recentFullness(), 0.5)
	})
}
