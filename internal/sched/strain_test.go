package sched

import (
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"pail/internal/base/round"
)

// waitingFor gives the bench a kernel that runs it a tenth of the time, and keeps it waiting so many times as long.
func (b *bench) waitingFor(times time.Duration) {
	began := time.Now()
	b.Scheduler = New(Config{Cores: 2, Memory: 1 << 30, ThreadTimes: func() (ran, waited time.Duration) {
		return time.Since(began) / 10, time.Since(began) / 10 * times
	}})
}

func TestSlowRequestsAreAStrainOnlyWhileTheProcessIsStarvedAndOnlyTheHeavyTenants(t *testing.T) {
	for times, starved := range map[time.Duration]bool{2: false, 20: true} {
		withBench(t, 2, func(b *bench) {
			b.waitingFor(times)
			var light *outcomes
			var both sync.WaitGroup
			both.Go(func() { light = b.offer("light", 2, 20*time.Second, 2*time.Second) })
			heavy := b.offer("heavy", 200, 20*time.Second, 2*time.Second)
			both.Wait()
			assert.Equal(t, starved, b.Starved())
			assert.Equal(t, starved, heavy.refused > 0)
			assert.Zero(t, light.refused)
		})
	}
}

// Its writes wait for a slow commit, and its threads wait because they all wake at once.
func TestAProcessWhoseCoresAreOftenIdleIsNotStarvedUnlessAQuotaStopsIt(t *testing.T) {
	for _, c := range []struct {
		idle, stopped float64
		starved       bool
	}{{0.5, 0, false}, {0.2, 0, false}, {0.05, 0, true}, {0.5, 0.9, true}} {
		withBench(t, 2, func(b *bench) {
			began := time.Now().Add(-time.Second)
			b.Scheduler = New(Config{
				Cores: 2, Memory: 1 << 30, Stopped: func() float64 { return c.stopped },
				ThreadTimes: func() (ran, waited time.Duration) { return time.Since(began) / 10, 2 * time.Since(began) },
				CoreTimes: func() (idle, all time.Duration) {
					return time.Duration(c.idle * float64(time.Since(began))), time.Since(began)
				},
			})
			o := b.offer("a", 200, time.Minute, time.Second)
			assert.Equal(t, c.starved, b.Starved(), c)
			assert.Equal(t, c.starved, o.refused > 0, c)
		})
	}
}

// The figures are those of an ingester among forty nodes on three cores, while those are full and while they are not.
func TestAProcessThatHardlyRunsKnowsWhenItsCoresAreFull(t *testing.T) {
	for times, starved := range map[time.Duration]bool{5: false, 10: true} {
		withBench(t, 2, func(b *bench) {
			began := time.Now()
			b.Scheduler = New(Config{Cores: 2, Memory: 1 << 30, ThreadTimes: func() (ran, waited time.Duration) {
				return time.Since(began) / 50, time.Since(began) / 50 * times
			}})
			o := b.offer("a", 2, time.Minute, 5*time.Second)
			assert.Equal(t, starved, b.Starved())
			assert.Equal(t, starved, o.refused > 0)
		})
	}
}

// The reads queue where no scheduler sees them, as they do for a kernel. Each node gets three a second, of six routes.
func TestManyStarvedNodesKeepTheQueueThatTheyShareShort(t *testing.T) {
	const nodes, routes, capacity, span = 40, 6, 50, time.Minute
	withBench(t, 2, func(b *bench) {
		var mu sync.Mutex
		var free time.Time
		var answered, waited time.Duration
		counted := time.Now().Add(span)
		queue := func() time.Duration {
			mu.Lock()
			defer mu.Unlock()
			wait := max(time.Until(free), 0) + time.Second/capacity
			free = time.Now().Add(wait)
			if free.After(counted) && free.Before(counted.Add(span)) {
				answered++
				waited += wait
			}
			return wait
		}
		doors := make([]*Scheduler, nodes)
		for i := range doors {
			b.waitingFor(20)
			doors[i] = b.Scheduler
		}
		var reads sync.WaitGroup
		random := rand.New(rand.NewPCG(1, 2))
		for time.Since(counted) < span {
			s, route := doors[random.IntN(nodes)], Route{Signal: uint8(random.IntN(routes))}
			reads.Go(func() {
				if ctx, task, err := s.Admit(b.ctx, ShortRead, "a", route); err == nil {
					task.Include(Usage{CPU: longAfter})
					round.Sleep(ctx, queue())
					task.End()
				}
			})
			time.Sleep(time.Second / (3 * nodes))
		}
		reads.Wait()
		assert.Greater(t, int(answered), capacity*60*8/10)
		assert.Less(t, waited/answered, 2*time.Second)
	})
}

func TestAStarvedNodeNeverRefusesATenantThatReadsOneAtATime(t *testing.T) {
	for _, flood := range []int{0, 600} {
		withBench(t, 2, func(b *bench) {
			b.waitingFor(20)
			read := func(tenant string, i int) error {
				ctx, task, err := b.Admit(b.ctx, ShortRead, tenant, Route{Signal: uint8(i % 3)})
				if err == nil {
					round.Sleep(ctx, 10*time.Second)
					task.End()
				}
				return err
			}
			var refused atomic.Int64
			var flooding sync.WaitGroup
			for i := range flood {
				flooding.Go(func() {
					time.Sleep(time.Duration(i) * time.Second / 5)
					if read("heavy", i) != nil {
						refused.Add(1)
					}
				})
			}
			for i := range 10 {
				assert.NoError(t, read("light", i))
			}
			flooding.Wait()
			assert.GreaterOrEqual(t, int(refused.Load()), flood/2)
		})
	}
}

func TestAStarvedProcessRefusesNothingWhileItsRequestsAreQuick(t *testing.T) {
	withBench(t, 2, func(b *bench) {
		b.waitingFor(20)
		o := b.offer("a", 200, 20*time.Second, starvedPatience/2)
		assert.Zero(t, o.refused)
		assert.Less(t, o.slowest, starvedPatience/2+10*time.Millisecond)
	})
}

func TestATaskThatRunsIsNotStrainedByItsOwnGoroutines(t *testing.T) {
	withBench(t, 2, func(b *bench) {
		task := b.hog(LongRead, "a", 64)
		time.Sleep(10 * time.Second)
		assert.Less(t, task.Usage().Strain, 0.01)
	})
}

func TestAStarvedProcessRefusesABacklogAfterThreeSeconds(t *testing.T) {
	for _, priority := range []Priority{Fresh, ShortRead} {
		withBench(t, 2, func(b *bench) {
			b.waitingFor(20)
			assert.Positive(t, b.scans(2000, 10*time.Millisecond, func(uint64) error {
				began := time.Now()
				_, task, err := b.Admit(b.ctx, priority, "a", Route{})
				if err != nil {
					assert.Equal(t, admitTimeout, time.Since(began), priority)
				}
				time.Sleep(2 * time.Second)
				task.End()
				return err
			}))
		})
	}
}

func TestAStarvedProcessKeepsNoWriteAtTheDoorForOverThreeSeconds(t *testing.T) {
	withBench(t, 2, func(b *bench) {
		b.waitingFor(20)
		var late atomic.Int64
		b.scans(2000, 10*time.Millisecond, func(uint64) error {
			began := time.Now()
			_, task, err := b.Admit(b.ctx, Fresh, "a", Route{})
			if time.Since(began) > admitTimeout {
				late.Add(1)
			}
			time.Sleep(2 * time.Second)
			task.End()
			return err
		})
		assert.Zero(t, late.Load())
	})
}
