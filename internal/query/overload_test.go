package query

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"pail/internal/admit"
	"pail/internal/catalog"
	"pail/internal/refusal"
	"pail/internal/shard"
	"pail/internal/signal"
)

// starvedShards take a second for each scan, and say that they are short of CPU.
type starvedShards struct{ scans, crowded atomic.Int64 }

func (s *starvedShards) Scan(_ context.Context, req shard.Request) ([]byte, error) {
	if s.scans.Add(1); req.Crowded {
		s.crowded.Add(1)
	}
	if req.Starved != nil {
		req.Starved()
	}
	time.Sleep(time.Second)
	return nil, nil
}

// flood makes 100 reads a second, for 20 s. The shards see only those that are answered.
func flood(t *testing.T, class admit.Class) (refused, crowded int64) {
	synctest.Test(t, func(t *testing.T) {
		var shards starvedShards
		var refusals atomic.Int64
		var reads sync.WaitGroup
		r := newReader(t, catalog.Snapshot{}, &shards)
		for range 2000 {
			reads.Go(func() {
				if err := scanAll(t.Context(), r, signal.Query{Class: class, Consistency: signal.Any}); err != nil {
					assert.Equal(t, refusal.Busy, refusal.Of(err))
					refusals.Add(1)
				}
			})
			time.Sleep(10 * time.Millisecond)
		}
		reads.Wait()
		refused, crowded = refusals.Load(), shards.crowded.Load()
		require.Equal(t, 2000-refused, shards.scans.Load())
	})
	return refused, crowded
}

func TestStarvedShardsSlowTheReadsAtTheDoor(t *testing.T) {
	refused, crowded := flood(t, admit.Client)
	require.Greater(t, refused, int64(1000))
	require.NotZero(t, crowded)
}

func TestRulesAreNotShed(t *testing.T) {
	refused, crowded := flood(t, admit.Rule)
	require.Zero(t, refused+crowded)
}
