package compact

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pail/internal/signal"
	"pail/internal/store/catalog"
)

func TestFlushesOfFiveMillionSeriesMerge(t *testing.T) {
	mergesOf := func(kind signal.Kind, rows int64) [][]*catalog.Block {
		var flushes []*catalog.Block
		for i := range int64(32) {
			b := new(catalog.Block)
			b.Kind, b.Size, b.Rows = kind, 420<<20, rows
			b.MinTime, b.MaxTime = i*30_000, i*30_000+15_000
			if !DefaultTiers.full(b) {
				flushes = append(flushes, b)
			}
		}
		return DefaultTiers.merges(flushes, moment{now: time.Unix(3600, 0), retention: 720 * time.Hour})
	}
	merges := mergesOf(signal.Metrics, 10_000_000)
	require.Len(t, merges, 2)
	require.Len(t, merges[0], 19)
	require.Empty(t, mergesOf(signal.Metrics, 300_000_000))
	require.Empty(t, mergesOf(signal.Logs, 10_000_000))
}

func TestAFewLargeFlushesMergeOnlyIfTheyAreOfMetrics(t *testing.T) {
	merges := func(kind signal.Kind, blocks, size int64) int {
		var flushes []*catalog.Block
		for i := range blocks {
			b := new(catalog.Block)
			b.Kind, b.Size, b.Rows = kind, size, 2_000_000
			b.MinTime, b.MaxTime, b.Arrived = i*30_000, i*30_000+15_000, i*30+30
			flushes = append(flushes, b)
		}
		return len(DefaultTiers.merges(flushes, moment{now: time.Unix(blocks*30, 0), retention: 720 * time.Hour}))
	}
	require.Equal(t, 1, merges(signal.Metrics, 4, 8<<20))
	require.Zero(t, merges(signal.Metrics, 3, 8<<20))
	require.Zero(t, merges(signal.Logs, 12, 8<<20))
	require.Zero(t, merges(signal.Metrics, 7, 1<<20))
	require.Equal(t, 1, merges(signal.Metrics, 8, 1<<20))
}
