package sched

import (
	"context"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"pail/internal/base/refusal"
	"pail/internal/base/round"
)

// scan computes for a while, and then waits for the bucket.
func (b *bench) scan(r Read, cpu, bucket time.Duration) error {
	ctx, _, end := b.StartScan(b.ctx, r, 0)
	defer end()
	for range cpu / quantum {
		if err := Yield(ctx); err != nil {
			return err
		}
		time.Sleep(quantum)
	}
	Pause(ctx)
	time.Sleep(bucket)
	return context.Cause(ctx)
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
	withBench(t, 2, func(b *bench) {
		var modest atomic.Int64
		refused := b.scans(3000, 20*time.Millisecond, func(i uint64) error {
			if i%50 != 0 {
				return b.scan(Read{Payer: "flood", ID: i}, 200*time.Millisecond, 0)
			}
			if b.scan(Read{Payer: "modest", ID: i}, 200*time.Millisecond, 0) != nil {
				modest.Add(1)
			}
			return nil
		})
		assert.InDelta(t, 2300, refused, 150, "of 3,000, where the cores can do 600")
		assert.Zero(t, modest.Load())
		assert.Empty(t, b.reads.byID)
		assert.Empty(t, b.reads.placed)
	})
}

func TestLongReadsThatAreNoLastingOverloadAreNotRefused(t *testing.T) {
	for name, c := range map[string]struct {
		read               func(i uint64) Read
		apart, cpu, bucket time.Duration
	}{
		"a burst":                {func(i uint64) Read { return Read{Payer: "a", ID: i} }, 0, time.Second, 0},
		"the shards of one read": {func(uint64) Read { return Read{Payer: "a", ID: 1} }, 100 * time.Millisecond, time.Second, 0},
		"reads that have begun":  {func(i uint64) Read { return Read{Payer: "a", ID: i, Long: true} }, 100 * time.Millisecond, time.Second, 0},
		"rules":                  {func(i uint64) Read { return Read{Payer: RulesOf("a"), ID: i} }, 100 * time.Millisecond, time.Second, 0},
		"a slow bucket":          {func(i uint64) Read { return Read{Payer: "a", ID: i} }, 100 * time.Millisecond, 2 * longAfter, time.Minute},
	} {
		withBench(t, 2, func(b *bench) {
			time.Sleep(time.Hour)
			refused := b.scans(100, c.apart, func(i uint64) error { return b.scan(c.read(i), c.cpu, c.bucket) })
			assert.Zero(t, refused, name)
		})
	}
}

func TestATenantsShortReadsGoOnBesideItsFloodOfLongOnes(t *testing.T) {
	withBench(t, 2, func(b *bench) {
		refused := b.scans(1500, 20*time.Millisecond, func(i uint64) error {
			if i%2 == 0 {
				return b.scan(Read{Payer: "a", ID: i}, quantum, 0)
			}
			_ = b.scan(Read{Payer: "a", ID: i}, 200*time.Millisecond, 0)
			return nil
		})
		assert.Zero(t, refused)
	})
}

// Scans are long while a cache is cold. Those that have places then get little CPU, so none ends and makes room.
func TestScansThatHaveBecomeShortAreNoLongerHeldBack(t *testing.T) {
	withBench(t, 2, func(b *bench) {
		var cold sync.WaitGroup
		defer cold.Wait()
		cold.Go(func() {
			b.scans(250, 20*time.Millisecond, func(i uint64) error { return b.scan(Read{Payer: "a", ID: i}, time.Second, 0) })
		})
		time.Sleep(5 * time.Second)
		refused := b.scans(500, 20*time.Millisecond, func(i uint64) error { return b.scan(Read{Payer: "a", ID: 1000 + i}, quantum, 0) })
		assert.Less(t, refused, int64(15))
	})
}

func TestShortReadsBeyondWhatANodeCanDoAreRefusedAtOnceButNotAnotherTenants(t *testing.T) {
	withBench(t, 2, func(b *bench) {
		var late, modest atomic.Int64
		refused := b.scans(12_000, 2500*time.Microsecond, func(i uint64) error {
			r := Read{Payer: "flood", ID: i}
			if i%50 == 0 {
				r.Payer = "modest"
			}
			began := time.Now()
			err := b.scan(r, 5*quantum, 0)
			if time.Since(began) > 4*time.Second {
				late.Add(1)
			}
			if err != nil && r.Payer == "modest" {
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
	withBench(t, 2, func(b *bench) {
		assert.Zero(t, b.scans(2000, time.Millisecond, func(i uint64) error { return b.scan(Read{Payer: "a", ID: i}, 5*quantum, 0) }))
	})
}

func TestTheLaterScansOfAReadAreNotRefusedForABacklog(t *testing.T) {
	withBench(t, 2, func(b *bench) {
		refused := b.scans(4000, 2500*time.Microsecond, func(i uint64) error {
			err := b.scan(Read{Payer: "a", ID: i, Begun: i%10 == 0}, 5*quantum, 0)
			assert.False(t, err != nil && i%10 == 0)
			return err
		})
		assert.Greater(t, refused, int64(1000))
	})
}

func TestReadsThatAreBarelyLongAreFinishedInABacklogOfShortOnes(t *testing.T) {
	withBench(t, 2, func(b *bench) {
		var answered [2]atomic.Int64
		b.scans(6000, 5*time.Millisecond, func(i uint64) error {
			cpu := [2]time.Duration{5 * quantum, 3 * longAfter}[i%2]
			if b.scan(Read{Payer: "a", ID: i}, cpu, 0) == nil && i > 2000 {
				answered[i%2].Add(1)
			}
			return nil
		})
		assert.Greater(t, answered[1].Load(), answered[0].Load()/2, "as many of each were sent")
	})
}

func TestLongReadsAreFinishedBesideAFloodOfShortOnes(t *testing.T) {
	withBench(t, 2, func(b *bench) {
		var answered atomic.Int64
		b.scans(16_000, 2500*time.Microsecond, func(i uint64) error {
			if i%200 != 0 {
				return b.scan(Read{Payer: "flood", ID: i}, 5*quantum, 0)
			}
			began := time.Now()
			if b.scan(Read{Payer: "modest", ID: i}, 400*time.Millisecond, 0) == nil && time.Since(began) < 10*time.Second {
				answered.Add(1)
			}
			return nil
		})
		assert.Greater(t, answered.Load(), int64(75), "of 80, within 10 s")
	})
}

func TestLongReadsEndInTimeOnCoresThatOtherProcessesWantToo(t *testing.T) {
	withBench(t, 6, func(b *bench) {
		m := b.onMachine(6, 54)
		var answered atomic.Int64
		b.scans(480, time.Second/4, func(i uint64) error {
			patience, cancel := context.WithTimeout(b.ctx, 20*time.Second)
			defer cancel()
			ctx, _, end := b.StartScan(patience, Read{Payer: "a", ID: i}, 0)
			defer end()
			m.compute(ctx, 400*time.Millisecond)
			if ctx.Err() == nil && i > 120 {
				answered.Add(1)
			}
			return nil
		})
		assert.Greater(t, answered.Load(), int64(100), "in 90 s, where the node gets CPU for 135")
	})
}

func TestTheNodesOfAnOverloadedPoolChooseTheSameLongReads(t *testing.T) {
	withBench(t, 1, func(b *bench) {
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
			err := round.Each(b.ctx, nodes, len(nodes), func(ctx context.Context, node *Scheduler) error {
				ctx, _, end := node.StartScan(ctx, Read{Payer: "a", ID: i}, 0)
				defer end()
				return compute(ctx, work[node])
			})
			if err == nil && i > 500 {
				answered.Add(1)
			}
			return err
		})
		assert.Greater(t, answered.Load(), int64(70), "in 20 s, where the cores can do 100")
	})
}

func TestAReadThatHasBegunGetsAPlaceBeforeNewOnes(t *testing.T) {
	withBench(t, 2, func(b *bench) {
		b.scans(2000, 20*time.Millisecond, func(i uint64) error {
			begun := i%20 == 0
			err := b.scan(Read{Payer: "a", ID: i, Begun: begun}, 200*time.Millisecond, 0)
			assert.False(t, err != nil && begun && i > 1000, "once the first burst is done")
			return err
		})
	})
}

func TestALullInAnOverloadOfLongReadsStartsNoBurst(t *testing.T) {
	withBench(t, 2, func(b *bench) {
		flood := func(first uint64, count int) int64 {
			return b.scans(count, 10*time.Millisecond, func(i uint64) error {
				return b.scan(Read{Payer: "a", ID: first + i}, 2*longAfter, 0)
			})
		}
		assert.Positive(t, flood(0, 2000))
		assert.Positive(t, flood(2000, 250), "right after the queue has run dry")
		time.Sleep(burstTime)
		assert.Zero(t, flood(3000, 250))
	})
}

func TestAnOverloadOfLongReadsDoesNotQueueForMemoryInstead(t *testing.T) {
	withBench(t, 2, func(b *bench) {
		var late, answered atomic.Int64
		b.scans(2000, 20*time.Millisecond, func(i uint64) error {
			if i%2 == 0 {
				return b.scan(Read{Payer: "a", ID: i}, 100*time.Millisecond, 0)
			}
			patience, cancel := context.WithTimeout(b.ctx, 15*time.Second)
			defer cancel()
			ctx, task, end := b.StartScan(patience, Read{Payer: "a", ID: i}, 1)
			defer end()
			err := task.Retry(ctx, func() error {
				if err := task.Borrow(b.TaskBytes() / 2); err != nil {
					return err
				}
				return compute(ctx, 100*time.Millisecond)
			})
			switch {
			case i < 1000:
			case err == nil:
				answered.Add(1)
			case patience.Err() != nil:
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
		withBench(t, 2, func(b *bench) {
			var ids atomic.Uint64
			panel := func(uint64) error { return b.scan(Read{Payer: "a", ID: ids.Add(1)}, 150*time.Millisecond, 0) }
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
