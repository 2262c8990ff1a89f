package sched

import (
	"context"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
)

// machine has some cores, which the goroutines that compute share equally with the threads of other processes.
type machine struct {
	cores           int64
	others, working atomic.Int64
	used            atomic.Int64
}

func (b *bench) onMachine(cores, others int64) *machine {
	m := &machine{cores: cores}
	m.others.Store(others)
	b.Scheduler = New(Config{Cores: int(cores), Memory: 1 << 30, CPUTime: func() time.Duration { return time.Duration(m.used.Load()) }})
	return m
}

func (m *machine) compute(ctx context.Context, cpu time.Duration) {
	for ; cpu > 0 && Yield(ctx) == nil; cpu -= time.Millisecond {
		threads := m.working.Add(1) + m.others.Load()
		time.Sleep(time.Millisecond * time.Duration(max(threads, m.cores)) / time.Duration(m.cores))
		m.working.Add(-1)
		m.used.Add(int64(time.Millisecond))
	}
}

func (b *bench) hogMachine(m *machine, tasks int) {
	for range tasks {
		ctx, task := b.Start(b.ctx, LongRead, "a")
		b.jobs.Go(func() {
			defer task.End()
			m.compute(ctx, time.Hour)
		})
	}
}

// meanWorking returns how many goroutines compute at once over a few seconds.
func (m *machine) meanWorking() (mean float64) {
	for range 300 {
		time.Sleep(10*time.Millisecond + time.Microsecond)
		mean += float64(m.working.Load()) / 300
	}
	return mean
}

// The kernel shares cores by threads, so a node that ran fewer would lose its part to a neighbour that does not give way.
func TestEveryCoreIsHandedOutWhateverOtherProcessesTake(t *testing.T) {
	withBench(t, 4, func(b *bench) {
		m := b.onMachine(4, 0)
		b.hogMachine(m, 16)
		for _, others := range []int64{0, 2, 20, 0} {
			m.others.Store(others)
			time.Sleep(2 * time.Second)
			assert.InDelta(t, 4, m.meanWorking(), 0.1, "beside %d other threads", others)
		}
	})
}

func TestAReadIsNotLongForTheTimeThatOtherProcessesHadItsCore(t *testing.T) {
	withBench(t, 2, func(b *bench) {
		m := b.onMachine(2, 10)
		b.hogMachine(m, 2)
		time.Sleep(2 * time.Second)
		for cpu, want := range map[time.Duration]Priority{longAfter / 2: ShortRead, 2 * longAfter: LongRead} {
			ctx, task := b.Start(b.ctx, ShortRead, "b")
			m.compute(ctx, cpu)
			assert.Equal(t, want, task.Priority(), cpu)
			task.End()
		}
	})
}

func TestANodeLearnsWhatItGetsWhileItIsFullAndForgetsThatSlowly(t *testing.T) {
	withBench(t, 4, func(b *bench) {
		m := b.onMachine(4, 8)
		work := func(tasks int, span time.Duration) {
			for range tasks {
				ctx, task := b.Start(b.ctx, LongRead, "a")
				ctx, cancel := context.WithTimeout(ctx, span)
				b.jobs.Go(func() {
					defer task.End()
					defer cancel()
					m.compute(ctx, time.Hour)
				})
			}
			b.jobs.Wait()
		}
		work(1, 10*time.Second)
		assert.InDelta(t, 4, b.Capacity(), 0.01, "it has not wanted more")
		work(16, 10*time.Second)
		assert.InDelta(t, 4./3, b.Capacity(), 0.1)
		work(1, time.Minute)
		assert.InDelta(t, 4./3, b.Capacity(), 0.2)
		m.others.Store(0)
		work(16, 10*time.Second)
		assert.InDelta(t, 4, b.Capacity(), 0.1)
	})
}

func TestANodeThatIsMostlyStoppedKnowsItsCapacityThoughItIsNotFull(t *testing.T) {
	for lateOfFour, want := range map[int]float64{1: 4, 3: 1} {
		withBench(t, 4, func(b *bench) {
			var timers timers
			for i := range latenessSamples {
				timers.noteMiss(i%4 < lateOfFour)
			}
			m := b.onMachine(4, 0)
			b.supply.stopped = timers.stopped
			b.hogMachine(m, 1)
			time.Sleep(10 * time.Second)
			assert.InDelta(t, want, b.Capacity(), 0.1)
		})
	}
}

func TestANodeThatIsMostlyStoppedBelievesItsTimersOnlyWhileItIsNearlyIdle(t *testing.T) {
	for cores, want := range map[int]float64{4: 1, 16: 6} {
		withBench(t, cores, func(b *bench) {
			m := b.onMachine(int64(cores), 0)
			b.supply.stopped = func() float64 { return 5. / 8 }
			b.hogMachine(m, 1)
			time.Sleep(20 * time.Second)
			assert.InDelta(t, want, b.Capacity(), 0.1)
		})
	}
}
