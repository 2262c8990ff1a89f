package sched

import (
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"pail/internal/base/round"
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

func TestWorkIsAnyShortTaskAndMoreThanALittleOfAnyOther(t *testing.T) {
	for p, pieces := range map[Priority]int{Fresh: 0, ShortRead: 0, KeepUp: 50, LongRead: 50, Merge: 50} {
		synctest.Test(t, func(t *testing.T) {
			worked := false
			s := New(Config{Cores: 1, Memory: 1 << 30, Work: func() { worked = true }})
			run := func(p Priority, pieces int, each time.Duration) {
				ctx, task := s.Start(t.Context(), p, "")
				defer task.End()
				for range pieces {
					require.NoError(t, Yield(ctx))
					time.Sleep(each)
				}
			}
			for range 30 {
				run(KeepUp, 3, quantum/10)
				time.Sleep(2 * time.Second)
			}
			require.False(t, worked, "while it only follows the checkpoints")
			run(p, pieces, quantum)
			require.True(t, worked, p)
		})
	}
}

func TestLatenessGoesByTheTickWhichIsFasterUnderLoad(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		tick := new(round.Tick)
		go tick.Run(t.Context())
		var stolen atomic.Bool
		lateness, _ := WatchTimers(tick.Context(t.Context()), func() float64 {
			if stolen.Load() {
				return 0.5
			}
			return 0
		})
		time.Sleep(time.Minute)
		stolen.Store(true)
		for range 20 {
			tick.Work()
			time.Sleep(round.BusyTick)
		}
		require.Greater(t, lateness(), 5*time.Millisecond, "two seconds after the load and the theft began")
	})
}
