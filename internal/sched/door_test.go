package sched

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"pail/internal/base/round"
)

// outcomes are those of one tenant's requests.
type outcomes struct {
	mu                sync.Mutex
	answered, refused int
	slowest           time.Duration
}

// offer sends requests at a rate for some time. Each takes 5 ms of CPU, and then waits for the bucket.
// Its client tries again at once when it is refused, until the time is over.
func (b *bench) offer(tenant string, perSecond int, span, bucket time.Duration) *outcomes {
	o := new(outcomes)
	end := time.Now().Add(span)
	request := func() {
		began := time.Now()
		for time.Now().Before(end) {
			ctx, task, err := b.Admit(b.ctx, Fresh, tenant, Route{})
			if err == nil {
				_ = compute(ctx, 5*time.Millisecond)
				round.Sleep(ctx, bucket)
				task.End()
			}
			o.mu.Lock()
			if err != nil {
				o.refused++
				o.mu.Unlock()
				continue
			}
			if time.Now().Before(end) {
				o.answered++
			}
			o.slowest = max(o.slowest, time.Since(began))
			o.mu.Unlock()
			return
		}
	}
	var requests sync.WaitGroup
	for time.Now().Before(end) {
		requests.Go(request)
		time.Sleep(time.Second / time.Duration(perSecond))
	}
	requests.Wait()
	return o
}

func TestAnOverloadIsServedAtCapacityAndOnlyItsTenantIsRefused(t *testing.T) {
	const capacity, bucket = 400, 200 * time.Millisecond
	withBench(t, 2, func(b *bench) {
		var light *outcomes
		var both sync.WaitGroup
		both.Go(func() { light = b.offer("light", 20, 20*time.Second, bucket) })
		heavy := b.offer("heavy", 2*capacity, 20*time.Second, bucket)
		both.Wait()
		assert.Greater(t, heavy.answered+light.answered, 20*capacity*95/100)
		assert.Positive(t, heavy.refused)
		assert.Zero(t, light.refused)
		assert.Less(t, light.slowest, bucket+10*time.Millisecond)

		after := b.offer("heavy", capacity/2, 5*time.Second, bucket)
		assert.Zero(t, after.refused)
		assert.Less(t, after.slowest, bucket+10*time.Millisecond)
		assert.Empty(t, b.groups)
	})
}

func TestClientsThatComeBackAreRefusedLessOftenAsTheyPileUp(t *testing.T) {
	const capacity, seconds = 400, 20
	withBench(t, 2, func(b *bench) {
		o := b.offer("a", 2*capacity, seconds*time.Second, 200*time.Millisecond)
		const meanSurplus = capacity * seconds / 2
		assert.Less(t, o.refused, meanSurplus*seconds/2, "each was refused about once a second")
	})
}

func TestASlowBucketIsNoOverload(t *testing.T) {
	withBench(t, 2, func(b *bench) {
		o := b.offer("a", 300, 20*time.Second, 5*time.Second)
		assert.Zero(t, o.refused)
		assert.Less(t, o.slowest, 5*time.Second+10*time.Millisecond)
	})
}

func TestWritesThatTheQueryNodesCannotIndexAreSlowed(t *testing.T) {
	withBench(t, 2, func(b *bench) {
		b.jobs.Go(func() {
			round.Sleep(b.ctx, time.Second)
			b.SlowWrites("a", time.Hour)
		})
		assert.Less(t, b.offer("a", 100, 20*time.Second, 200*time.Millisecond).answered, 500)
	})
}

func TestOnlyTheTenantWhoseWritesWaitIsHeld(t *testing.T) {
	withBench(t, 2, func(b *bench) {
		var offering sync.WaitGroup
		offering.Go(func() { b.offer("a", 1200, 5*time.Second, 0) })
		offering.Go(func() { b.offer("b", 5, 5*time.Second, 0) })
		time.Sleep(4 * time.Second)
		assert.True(t, b.HoldsWrites("a"))
		assert.False(t, b.HoldsWrites("b"))
		offering.Wait()
		assert.False(t, b.HoldsWrites("a"))
	})
}

func TestAReadThatComesBackAfterTheTimeForARefusalGoesOn(t *testing.T) {
	withBench(t, 2, func(b *bench) {
		var offering sync.WaitGroup
		defer offering.Wait()
		offering.Go(func() { b.offer("a", 1200, 6*time.Second, 0) })
		time.Sleep(5 * time.Second)
		require.True(t, b.HoldsWrites("a"), "the door must be full")
		_, task, err := b.Admit(CameAt(b.ctx, time.Now().Add(-admitTimeout)), Fresh, "a", Route{})
		require.NoError(t, err)
		task.End()
	})
}

func TestStuckRequestsDoNotKeepTheirPlaces(t *testing.T) {
	const capacity = 400
	withBench(t, 2, func(b *bench) {
		var others sync.WaitGroup
		defer others.Wait()
		others.Go(func() { b.offer("a", 3*capacity, 3*time.Second, 0) })
		time.Sleep(2 * time.Second)
		others.Go(func() { b.offer("a", 500, time.Second, time.Minute) })
		time.Sleep(3 * time.Second)
		assert.Zero(t, b.offer("a", 5, 5*time.Second, 0).refused)
	})
}

func TestADoorRestsAfterAStrainedRequestAndThenForgetsIt(t *testing.T) {
	withBench(t, 2, func(b *bench) {
		read := func(tenant string, strain float64) (waited time.Duration) {
			began := time.Now()
			_, task, err := b.Admit(b.ctx, ShortRead, tenant, Route{})
			assert.NoError(t, err)
			waited = time.Since(began)
			time.Sleep(5 * time.Second)
			task.Include(Usage{Strain: strain})
			task.End()
			return waited
		}
		assert.Zero(t, read("a", gain))
		assert.Greater(t, read("a", 0), 2*time.Second, "though none was under way")
		time.Sleep(2 * forgetAfter)
		assert.Zero(t, read("b", 0))
		assert.Len(t, b.doors[doorKey{priority: ShortRead}].callers, 1)
	})
}

func TestClientsThatGiveUpBeforeTheyAreRefusedAreStillServedAtCapacity(t *testing.T) {
	withBench(t, 2, func(b *bench) {
		var answered atomic.Int64
		b.scans(16_000, 1250*time.Microsecond, func(i uint64) error {
			waiting, cancel := context.WithTimeout(b.ctx, time.Second)
			defer cancel()
			ctx, task, err := b.Admit(waiting, ShortRead, "a", Route{})
			defer task.End()
			if err == nil && compute(ctx, 10*time.Millisecond) == nil && i > 8000 {
				answered.Add(1)
			}
			return err
		})
		assert.Greater(t, answered.Load(), int64(1800), "in 10 s, where the cores can do 2,000")
	})
}

func TestUnderOverloadTheNewestRequestGoesFirstAndNoneWhoseClientHasGone(t *testing.T) {
	withBench(t, 2, func(b *bench) {
		var quick, answered atomic.Int64
		b.scans(8000, 2500*time.Microsecond, func(i uint64) error {
			began := time.Now()
			gone := func() bool { return i%4 == 0 && time.Since(began) > 0 }
			ctx, task, err := b.Admit(WithClient(b.ctx, gone), Fresh, "a", Route{})
			if err != nil {
				return err
			}
			defer task.End()
			assert.False(t, gone())
			_ = compute(ctx, 10*time.Millisecond)
			if i > 3000 && i < 7000 {
				answered.Add(1)
				if time.Since(began) < time.Second/2 {
					quick.Add(1)
				}
			}
			return nil
		})
		assert.Greater(t, quick.Load(), answered.Load()*95/100)
		assert.Greater(t, answered.Load(), int64(1600), "of 4,000, where the cores can do 2,000")

		_, _, err := b.Admit(WithClient(b.ctx, func() bool { return true }), Fresh, "b", Route{})
		assert.ErrorIs(t, err, context.Canceled)
	})
}

// The last reads of an overload took long. That says nothing about a dashboard that is opened once the node is idle.
func TestADashboardIsLetInWholeSoonAfterAnOverload(t *testing.T) {
	withBench(t, 2, func(b *bench) {
		read := func(took time.Duration, outcome func(*Task)) error {
			_, task, err := b.Admit(b.ctx, ShortRead, "a", Route{})
			if err == nil {
				time.Sleep(took)
				outcome(task)
				task.End()
			}
			return err
		}
		b.scans(20, 0, func(uint64) error { return read(30*time.Second, func(t *Task) { t.Include(Usage{Strain: maxStrain}) }) })
		time.Sleep(5 * time.Second)
		assert.Zero(t, b.scans(30, 0, func(uint64) error { return read(time.Second, func(*Task) {}) }), "of 30 panels were refused")
	})
}

// Each read keeps many shards' cores busy, and then waits in silence for one shard that is behind.
func TestALimitDoesNotLapseWhileStrainedReadsAreUnderWay(t *testing.T) {
	withBench(t, 2, func(b *bench) {
		var begun atomic.Int64
		b.scans(600, 200*time.Millisecond, func(i uint64) error {
			_, task, err := b.Admit(b.ctx, ShortRead, "a", Route{})
			if err != nil {
				return err
			}
			defer task.End()
			if i > 300 {
				begun.Add(1)
			}
			time.Sleep(1500 * time.Millisecond)
			task.Include(Usage{Strain: 4})
			time.Sleep(4500 * time.Millisecond)
			return nil
		})
		assert.Positive(t, begun.Load())
		assert.Less(t, begun.Load(), int64(60), "of the last 300")
	})
}
