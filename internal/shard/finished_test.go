package shard

import (
	"context"
	"testing"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"pail/internal/base/keys"
	"pail/internal/sched"
	"pail/internal/signal"
)

// heldBytes returns all that a scheduler's accounts hold.
func heldBytes(t *testing.T, registry prometheus.Gatherer) (bytes int64) {
	families, err := registry.Gather()
	require.NoError(t, err)
	for _, family := range families {
		if family.GetName() == "pail_memory_held_bytes" {
			for _, metric := range family.GetMetric() {
				bytes += int64(metric.GetGauge().GetValue())
			}
		}
	}
	return bytes
}

// On one core, a flush of the longest rows holds 26 MiB, though their chunks take next to nothing.
func TestAFlushPaysForAllThatItHolds(t *testing.T) {
	for chunkBytes, want := range map[int64]int64{1 << 10: 26 << 20, 8 << 20: 74 << 20} {
		play(t, func(t *testing.T, g *rig) {
			g.config.TailBytes = 1 // so that the flush reads from the bucket, and expects the most chunks
			g.writeEpochs(2)
			g.start()
			registry := prometheus.NewRegistry()
			ctx := sched.New(sched.Config{Cores: 1, Memory: 512 << 20, Registerer: registry}).Context(t.Context())
			var held int64
			_, _, err := g.Finished(ctx, kind, keys.All, 0, chunkBytes, func(context.Context, []signal.Chunk) error {
				held = heldBytes(t, registry)
				return nil
			})
			require.NoError(t, err)
			assert.InDelta(t, want, held, 1<<20)
		})
	}
}

func TestAFlushDoesNotWaitForATailThatHasOnlyJustGotRoom(t *testing.T) {
	play(t, func(t *testing.T, g *rig) {
		g.start()
		g.memory.used[kind].Add(g.config.TailBytes)
		g.writeEpochs(2)
		g.refresh()
		g.memory.used[kind].Add(-g.config.TailBytes)
		to, parts, _ := g.finished(0, 1<<20)
		assert.Equal(t, uint64(2), to)
		assert.Equal(t, [][]int64{{1, 2}}, parts)
	})
}
