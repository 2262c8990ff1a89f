package sched

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestOnePauseIsNoLatenessButSteadyDelaysAreAndMayStarve(t *testing.T) {
	var timers timers
	s := New(Config{Memory: 1 << 30, Lateness: timers.lateness})
	timers.note(time.Minute)
	require.Zero(t, s.Lateness())
	for _, late := range []time.Duration{20 * time.Millisecond, 2 * patience, 0} {
		for range latenessSamples {
			timers.note(late)
		}
		require.Equal(t, late, s.Lateness())
		require.Equal(t, late > patience, s.Starved())
	}
}

func TestStolenTimeIsLatenessThoughTimersArePrompt(t *testing.T) {
	for share, want := range map[float64]time.Duration{0: 0, 0.5: stolenFrom, 1: 3 * stolenFrom} {
		synctest.Test(t, func(t *testing.T) {
			lateness, stopped := WatchTimers(t.Context(), func() float64 { return share })
			time.Sleep(5 * time.Second)
			require.Equal(t, want, lateness())
			require.Zero(t, stopped())
		})
	}
}
