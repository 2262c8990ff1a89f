package round_test

import (
	"context"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"

	"pail/internal/base/round"
)

func ticking(t *testing.T) (context.Context, *round.Tick) {
	tick := new(round.Tick)
	go tick.Run(t.Context())
	return tick.Context(t.Context()), tick
}

// runChores has chores of several periods run for a minute. It returns how often each did, and at how many moments any did.
func runChores(ctx context.Context) (runs map[time.Duration]int, wakes int) {
	ctx, cancel := context.WithTimeout(ctx, time.Minute)
	defer cancel()
	var mu sync.Mutex
	runs = map[time.Duration]int{}
	moments := map[time.Time]bool{}
	var all sync.WaitGroup
	for _, ms := range []time.Duration{100, 200, 500, 1000, 3000, 10000} {
		time.Sleep(7 * time.Millisecond) // so that timers of their own would fire apart
		all.Go(func() {
			for round.Rest(ctx, ms*time.Millisecond) {
				mu.Lock()
				runs[ms]++
				moments[time.Now()] = true
				mu.Unlock()
			}
		})
	}
	all.Wait()
	return runs, len(moments)
}

func TestAnIdleProcessWakesOnceASecondForAllItsChores(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, _ := ticking(t)
		runs, wakes := runChores(ctx)
		assert.InDelta(t, 60, wakes, 1)
		assert.InDeltaMapValues(t, map[time.Duration]int{100: 60, 200: 60, 500: 60, 1000: 60, 3000: 20, 10000: 6}, runs, 1)
	})
}

func TestChoresKeepTheirOwnPaceWhileThereIsWork(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, tick := ticking(t)
		go func() {
			for tick.Work(); round.Sleep(ctx, 730*time.Millisecond); {
				tick.Work()
			}
		}()
		runs, wakes := runChores(ctx)
		assert.InDelta(t, 600, wakes, 1)
		assert.InDeltaMapValues(t, map[time.Duration]int{100: 600, 200: 300, 500: 120, 1000: 60, 3000: 20, 10000: 6}, runs, 1)
	})
}

func TestWorkEndsAnIdleTimeAtOnceAndTheNextBeginsSoonAfterIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, tick := ticking(t)
		timed := func(wait func(context.Context, time.Duration) bool) time.Duration {
			began := time.Now()
			wait(ctx, 5*time.Millisecond)
			return time.Since(began)
		}
		for range 3 {
			time.Sleep(2 * round.IdleTick)
			timed(round.Rest)
			assert.Equal(t, round.IdleTick, timed(round.Rest))
			assert.Equal(t, round.IdleTick, timed(round.SleepOrIdle))

			time.AfterFunc(30*time.Millisecond, tick.Work)
			assert.Equal(t, 30*time.Millisecond, timed(round.SleepOrIdle))
			assert.Equal(t, round.BusyTick, timed(round.Rest))
			assert.Equal(t, 5*time.Millisecond, timed(round.SleepOrIdle))
		}
	})
}

func TestNewsEndsADozeBetweenTwoTicks(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, _ := ticking(t)
		var news round.Broadcast
		began := time.Now()
		time.AfterFunc(1234*time.Millisecond, news.Notify)
		assert.True(t, round.Doze(ctx, nil, news.Next(), time.Minute))
		assert.Equal(t, 1234*time.Millisecond, time.Since(began))
	})
}

func TestAChoreIsWokenByTheNearestTickThoughThatIsEarly(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, _ := ticking(t)
		round.Rest(ctx, 5*round.IdleTick)
		for asked, lasts := range map[time.Duration]time.Duration{1400 * time.Millisecond: time.Second, 1600 * time.Millisecond: 2 * time.Second} {
			began := time.Now()
			round.Rest(ctx, asked)
			assert.Equal(t, lasts, time.Since(began))
		}
	})
}

// It goes by the real clock, since only there is every timer a little late.
func TestANapSaysHowLateItsTickWas(t *testing.T) {
	began := time.Now()
	ctx, _ := ticking(t)
	late, live := round.Nap(ctx, round.BusyTick)
	assert.True(t, live)
	assert.Positive(t, late)
	assert.LessOrEqual(t, late, time.Since(began)-round.BusyTick)
}
