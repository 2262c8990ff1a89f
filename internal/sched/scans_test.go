package sched

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"pail/internal/base/refusal"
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
