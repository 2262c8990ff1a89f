package sched

import (
	"context"
	"fmt"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"pail/internal/base/refusal"
	"pail/internal/base/round"
)

// pool is the query node of a bench, behind many nodes that clients call.
type pool struct {
	*bench
	fronts []*Scheduler
	random *rand.Rand
	mu     sync.Mutex
}

// withPools runs a test with one such node, and with thirty.
func withPools(t *testing.T, cores int, test func(*testing.T, *pool)) {
	for _, fronts := range []int{1, 30} {
		t.Run(fmt.Sprint(fronts, " doors"), func(t *testing.T) { withPool(t, cores, fronts, test) })
	}
}

func withPool(t *testing.T, cores, fronts int, test func(*testing.T, *pool)) {
	withBench(t, cores, func(b *bench) {
		p := &pool{bench: b, random: rand.New(rand.NewPCG(1, 1))}
		for range fronts {
			p.fronts = append(p.fronts, New(Config{Cores: 2, Memory: 1 << 30}))
		}
		time.Sleep(time.Minute)
		test(b.t, p)
	})
}

// read goes through any door, and then does some work on each of some nodes, which report on it every second.
func (p *pool) read(ctx context.Context, tenant string, route Route, nodes []*Scheduler, work func(context.Context) error) error {
	p.mu.Lock()
	front := p.fronts[p.random.IntN(len(p.fronts))]
	p.mu.Unlock()
	ctx, query, err := front.Admit(ctx, ShortRead, tenant, route)
	if err != nil {
		return err
	}
	defer query.End()
	return round.Each(ctx, nodes, len(nodes), func(ctx context.Context, node *Scheduler) error {
		ctx, scan := node.Start(ctx, ShortRead, tenant)
		defer scan.End()
		ended := make(chan error)
		go func() { ended <- work(ctx) }()
		var reported time.Duration
		report := func() {
			usage := scan.Usage()
			query.Include(Usage{CPU: usage.CPU - reported, Strain: usage.Strain})
			reported = usage.CPU
		}
		for {
			select {
			case <-time.After(time.Second):
				report()
			case err := <-ended:
				report()
				return err
			}
		}
	})
}

// scan is a read that computes for a while, and then waits for the bucket.
func (p *pool) scan(tenant string, cpu, bucket time.Duration) error {
	return p.scanBy(Route{}, tenant, cpu, bucket)
}

func (p *pool) scanBy(route Route, tenant string, cpu, bucket time.Duration) error {
	return p.read(p.ctx, tenant, route, []*Scheduler{p.Scheduler}, func(ctx context.Context) error {
		for range cpu / quantum {
			if err := Yield(ctx); err != nil {
				return err
			}
			time.Sleep(quantum)
		}
		Pause(ctx)
		time.Sleep(bucket)
		return nil
	})
}

// scans starts so many, some time apart, and returns how many were refused.
func (b *bench) scans(count int, apart time.Duration, scan func(i uint64) error) int64 {
	var all sync.WaitGroup
	var refused atomic.Int64
	for i := range uint64(count) {
		all.Go(func() {
			if err := scan(i + 1); err != nil && refusal.Of(err) == refusal.Busy {
				refused.Add(1)
			}
		})
		time.Sleep(apart)
	}
	all.Wait()
	return refused.Load()
}

func TestLongReadsBeyondWhatANodeCanDoAreRefusedButNotAnotherTenants(t *testing.T) {
	withPools(t, 2, func(t *testing.T, b *pool) {
		var modest atomic.Int64
		refused := b.scans(3000, 20*time.Millisecond, func(i uint64) error {
			if i%50 != 0 {
				return b.scan("flood", 200*time.Millisecond, 0)
			}
			if b.scan("modest", 200*time.Millisecond, 0) != nil {
				modest.Add(1)
			}
			return nil
		})
		assert.InDelta(t, 2300, refused, 150, "of 3,000, where the cores can do 600")
		assert.Zero(t, modest.Load())
		assert.Empty(t, b.groups)
	})
}

func TestLongReadsThatAreNoLastingOverloadAreNotRefused(t *testing.T) {
	withPools(t, 2, func(t *testing.T, b *pool) {
		assert.Zero(t, b.scans(100, 0, func(uint64) error { return b.scan("a", time.Second, 0) }), "of a burst")
		time.Sleep(time.Hour)
		assert.Zero(t, b.scans(100, 100*time.Millisecond, func(uint64) error { return b.scan("a", 2*longAfter, time.Minute) }), "for a slow bucket")
	})
}

func TestATenantsShortReadsGoOnBesideItsFloodOfGraphs(t *testing.T) {
	shortReadsBesideAFlood(t, Route{OverRange: true})
}

func TestBugATenantsShortReadsGoOnBesideItsFloodOfLongOnes(t *testing.T) {
	shortReadsBesideAFlood(t, Route{})
}

func shortReadsBesideAFlood(t *testing.T, flood Route) {
	withPools(t, 2, func(t *testing.T, b *pool) {
		refused := b.scans(1500, 20*time.Millisecond, func(i uint64) error {
			if i%2 == 0 {
				return b.scan("a", quantum, 0)
			}
			_ = b.scanBy(flood, "a", 200*time.Millisecond, 0)
			return nil
		})
		assert.Zero(t, refused)
	})
}

func TestScansThatHaveBecomeShortAreNoLongerHeldBack(t *testing.T) { scansBecomeShort(t, 1) }

func TestBugScansThatHaveBecomeShortAreNoLongerHeldBackAtManyDoors(t *testing.T) {
	scansBecomeShort(t, 30)
}

// Scans are long while a cache is cold. Those that have places then get little CPU, so none ends and makes room.
func scansBecomeShort(t *testing.T, doors int) {
	withPool(t, 2, doors, func(t *testing.T, b *pool) {
		var cold sync.WaitGroup
		defer cold.Wait()
		cold.Go(func() {
			b.scans(250, 20*time.Millisecond, func(i uint64) error { return b.scan("a", time.Second, 0) })
		})
		time.Sleep(5 * time.Second)
		refused := b.scans(500, 20*time.Millisecond, func(i uint64) error { return b.scan("a", quantum, 0) })
		assert.Less(t, refused, int64(15))
	})
}

func TestShortReadsBeyondWhatANodeCanDoAreRefusedAtOnceButNotAnotherTenants(t *testing.T) {
	withPools(t, 2, func(t *testing.T, b *pool) {
		var late, modest atomic.Int64
		refused := b.scans(12_000, 2500*time.Microsecond, func(i uint64) error {
			tenant := "flood"
			if i%50 == 0 {
				tenant = "modest"
			}
			began := time.Now()
			err := b.scan(tenant, 5*quantum, 0)
			if time.Since(began) > 4*time.Second {
				late.Add(1)
			}
			if err != nil && tenant == "modest" {
				modest.Add(1)
			}
			return err
		})
		assert.InDelta(t, 5700, refused, 300, "of 12,000, where the cores can do 6,000")
		assert.Zero(t, late.Load())
		assert.Zero(t, modest.Load())
	})
}

func TestABurstOfShortReadsIsLetInWhole(t *testing.T) {
	withPools(t, 2, func(t *testing.T, b *pool) {
		assert.Zero(t, b.scans(2000, 0, func(i uint64) error { return b.scan("a", 5*quantum, 0) }))
	})
}

func TestReadsThatAreBarelyLongAreFinishedInABacklogOfShortOnes(t *testing.T) {
	withPools(t, 2, func(t *testing.T, b *pool) {
		var answered [2]atomic.Int64
		b.scans(6000, 5*time.Millisecond, func(i uint64) error {
			kind := rand.New(rand.NewPCG(i, 1)).IntN(2) // by turns, the newest would be of the kind that has just ended
			cpu := [2]time.Duration{5 * quantum, 3 * longAfter}[kind]
			if b.scan("a", cpu, 0) == nil && i > 2000 {
				answered[kind].Add(1)
			}
			return nil
		})
		assert.Greater(t, answered[1].Load(), answered[0].Load()/2, "as many of each were sent")
	})
}

func TestLongReadsAreFinishedBesideAFloodOfShortOnes(t *testing.T) {
	withPools(t, 2, func(t *testing.T, b *pool) {
		var answered atomic.Int64
		b.scans(16_000, 2500*time.Microsecond, func(i uint64) error {
			if i%200 != 0 {
				return b.scan("flood", 5*quantum, 0)
			}
			began := time.Now()
			if b.scan("modest", 400*time.Millisecond, 0) == nil && time.Since(began) < 10*time.Second {
				answered.Add(1)
			}
			return nil
		})
		assert.Greater(t, answered.Load(), int64(75), "of 80, within 10 s")
	})
}

func TestLongReadsEndInTimeOnCoresThatOtherProcessesWantToo(t *testing.T) {
	withPools(t, 6, func(t *testing.T, b *pool) {
		m := b.onMachine(6, 54)
		var answered atomic.Int64
		b.scans(480, time.Second/4, func(i uint64) error {
			waiting, cancel := context.WithTimeout(b.ctx, 20*time.Second)
			defer cancel()
			err := b.read(waiting, "a", Route{}, []*Scheduler{b.Scheduler}, func(ctx context.Context) error {
				m.compute(ctx, 400*time.Millisecond)
				return ctx.Err()
			})
			if err == nil && i > 120 {
				answered.Add(1)
			}
			return nil
		})
		assert.Greater(t, answered.Load(), int64(100), "in 90 s, where the node gets CPU for 135")
	})
}

func TestReadsOfManyNodesAreServedAtCapacity(t *testing.T) {
	withPools(t, 1, func(t *testing.T, b *pool) {
		var nodes []*Scheduler
		for range 6 {
			nodes = append(nodes, New(Config{Cores: 1, Memory: 1 << 30}))
		}
		var answered atomic.Int64
		b.scans(1000, 40*time.Millisecond, func(i uint64) error {
			random := rand.New(rand.NewPCG(i, 1))
			work := map[*Scheduler]time.Duration{}
			for _, node := range nodes {
				work[node] = time.Duration(100+random.IntN(200)) * time.Millisecond
			}
			err := b.read(b.ctx, "a", Route{}, nodes, func(ctx context.Context) error { return compute(ctx, work[From(ctx)]) })
			if err == nil && i > 500 {
				answered.Add(1)
			}
			return err
		})
		assert.Greater(t, answered.Load(), int64(70), "in 20 s, where the cores can do 100")
	})
}

func TestABurstOfLongReadsIsOnlyDelayedSoonAfterAnOverload(t *testing.T) {
	withPools(t, 2, func(t *testing.T, b *pool) {
		flood := func(count int) int64 {
			return b.scans(count, 10*time.Millisecond, func(i uint64) error {
				return b.scan("a", 2*longAfter, 0)
			})
		}
		assert.Positive(t, flood(2000))
		time.Sleep(3 * time.Second)
		assert.Zero(t, flood(250))
	})
}

func TestAnOverloadOfLongReadsDoesNotQueueForMemoryInstead(t *testing.T) {
	withPools(t, 2, func(t *testing.T, b *pool) {
		var late, answered atomic.Int64
		b.scans(2000, 20*time.Millisecond, func(i uint64) error {
			if i%2 == 0 {
				return b.scan("a", 100*time.Millisecond, 0)
			}
			waiting, cancel := context.WithTimeout(b.ctx, 15*time.Second)
			defer cancel()
			err := b.read(waiting, "a", Route{Signal: 1}, []*Scheduler{b.Scheduler}, func(ctx context.Context) error {
				return TaskOf(ctx).Retry(ctx, func() error {
					if err := TaskOf(ctx).Borrow(b.TaskBytes() / 2); err != nil {
						return err
					}
					return compute(ctx, 100*time.Millisecond)
				})
			})
			switch {
			case i < 1000:
			case err == nil:
				answered.Add(1)
			case waiting.Err() != nil:
				late.Add(1)
			}
			return err
		})
		assert.Zero(t, late.Load(), "were neither answered nor refused in 15 s")
		assert.Positive(t, answered.Load())
	})
}

// Each burst that is refused in part must not be the reason to refuse the next, when the node is idle in between.
func TestBurstsAreLetInWholeAgainAfterAnOverload(t *testing.T) {
	for _, every := range []time.Duration{4 * time.Second, 4900 * time.Millisecond} {
		withPools(t, 2, func(t *testing.T, b *pool) {
			panel := func(uint64) error { return b.scan("a", 150*time.Millisecond, 0) }
			assert.Positive(t, b.scans(500, 20*time.Millisecond, panel))
			for refresh := range 10 {
				next := time.After(every)
				refused := b.scans(40, 0, panel)
				assert.False(t, refused > 0 && refresh > 2, "%d of refresh %d, with one each %v", refused, refresh, every)
				<-next
			}
		})
	}
}

func TestReadsThatWaitBehindTheWarmingOfACacheStartNoLimit(t *testing.T) {
	withPools(t, 2, func(t *testing.T, b *pool) {
		warming := b.hog(KeepUp, "", 2)
		warming.Urge()
		time.AfterFunc(20*time.Second, warming.End)
		refused := b.scans(600, 50*time.Millisecond, func(i uint64) error {
			if i < 200 {
				return b.scan("a", 100*time.Millisecond, 0)
			}
			return b.scan("a", quantum, 0)
		})
		assert.Zero(t, refused)
	})
}

func TestQuickReadsDoNotLetAFloodOfLongOnesThroughTheirDoor(t *testing.T) {
	withPools(t, 2, func(t *testing.T, b *pool) {
		var late atomic.Int64
		b.scans(6000, 10*time.Millisecond, func(i uint64) error {
			cpu := [2]time.Duration{quantum, 200 * time.Millisecond}[rand.New(rand.NewPCG(i, 1)).IntN(2)]
			began := time.Now()
			err := b.scan("a", cpu, 0)
			if i > 3000 && time.Since(began) > 15*time.Second {
				late.Add(1)
			}
			return err
		})
		assert.Zero(t, late.Load())
	})
}

func TestLongAndShortReadsThatComeByTurnsAreBothAnswered(t *testing.T) {
	withPools(t, 2, func(t *testing.T, b *pool) {
		var answered [2]atomic.Int64
		b.scans(6000, 5*time.Millisecond, func(i uint64) error {
			cpu := [2]time.Duration{5 * quantum, 3 * longAfter}[i%2]
			if b.scan("a", cpu, 0) == nil && i > 2000 {
				answered[i%2].Add(1)
			}
			return nil
		})
		assert.Greater(t, answered[1].Load(), answered[0].Load()/2, "as many of each were sent")
	})
}
