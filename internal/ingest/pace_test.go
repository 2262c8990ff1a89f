package ingest

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestAPaceNeedsManyFlushesLeavesOutAStallAndOutlastsThem(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var p paces
		flush := func(n int, took, gap time.Duration) {
			for range n {
				time.Sleep(gap)
				p.observe(took, 1000)
			}
		}
		flush(100, time.Second, DefaultSmallInterval)
		require.Zero(t, p.current(), "a trickle has none")
		time.Sleep(2 * paceWindow)
		flush(1, 5*time.Second, DefaultInterval)
		flush(leastPaced-1, 150*time.Millisecond, DefaultInterval)
		want := Pace{150 * time.Millisecond, 1000}
		require.Equal(t, want, p.current())
		time.Sleep(paceLife)
		require.Equal(t, want, p.current())
		time.Sleep(time.Second)
		require.Zero(t, p.current())
	})
}
