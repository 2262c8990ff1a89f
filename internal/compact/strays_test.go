package compact

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"pail/internal/store/catalog"
)

// mergeUntilRest carries out the merges of an idle shard.
func mergeUntilRest(blocks []*catalog.Block, now time.Time) []*catalog.Block {
	for {
		due := DefaultTiers.merges(slices.Clone(blocks), moment{now: now, caughtUp: true, retention: 30 * 24 * time.Hour})
		if len(due) == 0 {
			return blocks
		}
		for _, inputs := range due {
			output := *inputs[0]
			output.Size = size(inputs)
			output.Arrived = lastArrival(inputs)
			for _, b := range inputs {
				output.MinTime = min(output.MinTime, b.MinTime)
				output.MaxTime = max(output.MaxTime, b.MaxTime)
			}
			blocks = append(slices.DeleteFunc(blocks, func(b *catalog.Block) bool { return slices.Contains(inputs, b) }), &output)
		}
	}
}

// Each round flushes one large block, beside small ones of rows that are on time or 11 to 110 minutes late.
func TestStrayLateBlocksKeepNoLargeNeighboursApart(t *testing.T) {
	const large = 16 << 20
	var apart []uint64
	for seed := range uint64(5000) {
		random, now := rand.New(rand.NewPCG(seed, 0)), time.Date(2026, 1, 2, 12, 0, 0, 0, time.UTC)
		var blocks []*catalog.Block
		flush := func(bytes int64, ages ...time.Duration) {
			b := new(catalog.Block)
			b.Size, b.Arrived = bytes, now.Unix()
			b.MinTime, b.MaxTime = now.Add(-slices.Max(ages)).UnixMilli(), now.Add(-slices.Min(ages)).UnixMilli()
			blocks = append(blocks, b)
		}
		for range 3 {
			flush(large, 0, time.Minute)
			for range 3 {
				ages := make([]time.Duration, 1+random.IntN(8))
				for i := range ages {
					ages[i] = 11*time.Minute + time.Duration(random.IntN(6000))*time.Second
				}
				flush(3000, ages...)
				flush(3000, 0, time.Minute)
				now = now.Add(2 * time.Second)
			}
			now = now.Add(20 * time.Second)
			blocks = mergeUntilRest(blocks, now)
		}
		if !slices.ContainsFunc(blocks, func(b *catalog.Block) bool { return b.Size >= 3*large }) {
			apart = append(apart, seed)
		}
	}
	assert.Empty(t, apart, "the %d seeds in which the large blocks did not merge", len(apart))
}
