package shard

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/require"

	"pail/internal/sched"
	"pail/internal/signal"
	"pail/internal/store/catalog"
)

// flushInBatches flushes some shards from their watermarks, and returns the rows of each and how many batches that took.
func (g *rig) flushInBatches(ctx context.Context, shards []catalog.Shard, maxBytes int64) (rows [][]int64, batches int) {
	cp := g.reader.Refresh()
	backlog := NewBacklog(ctx, g.reader.Client, g.reader.Catalog, g.config.Log, nil)
	shards = slices.Clone(shards)
	rows = make([][]int64, len(shards))
	for slices.ContainsFunc(shards, func(s catalog.Shard) bool { return s.Watermark < cp.Epoch }) {
		var all [signal.Kinds][]catalog.Shard
		all[kind] = shards
		batch, err := backlog.Read(ctx, cp, all, maxBytes)
		require.NoError(g.t, err)
		require.Less(g.t, batch.bytes, sched.From(ctx).TaskBytes()+1000, "a batch may pass a task's memory by one commit")
		batches++
		for i := range shards {
			for s, from := &shards[i], cp.Epoch+1; s.Watermark != from; {
				from = s.Watermark
				s.Watermark, _, err = batch.Finished(ctx, kind, s.Keys, from, maxBytes, func(_ context.Context, chunks []signal.Chunk) error {
					rows[i] = append(rows[i], timesOf(chunks)...)
					return nil
				})
				require.NoError(g.t, err)
			}
		}
		batch.Release()
	}
	return rows, batches
}

func TestBatchesOfAnySizeGiveEachShardExactlyItsRowsAfterItsWatermark(t *testing.T) {
	for seed := range uint64(40) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			play(t, func(t *testing.T, g *rig) {
				c := rand.New(rand.NewPCG(seed, 0))
				const epochs = 8
				cuts := catalog.First(1)
				for range c.IntN(5) {
					cuts.Split(kind, c.Uint64())
				}
				shards := cuts.Shards[kind]
				for i := range shards {
					shards[i].Watermark = c.Uint64N(epochs)
				}
				want := make([][]int64, len(shards))
				for epoch := range uint64(epochs) {
					for range 1 + c.IntN(20) {
						key := c.Uint64()
						g.writeAs("a", key)
						if i := cuts.Cuts(kind).Piece(key); epoch >= shards[i].Watermark {
							want[i] = append(want[i], g.rows)
						}
					}
					g.writer.Checkpoint()
				}

				registry := prometheus.NewRegistry()
				ctx := sched.New(sched.Config{Cores: 1, Memory: 4 << 10 << c.IntN(9), Registerer: registry}).Context(t.Context())
				got, _ := g.flushInBatches(ctx, shards, 100<<c.IntN(8))
				for _, rows := range got {
					slices.Sort(rows)
				}
				require.Equal(t, want, got)
				require.Zero(t, heldBytes(t, registry))
			})
		})
	}
}

func TestABatchReadsEachCommitOnceForAllItsShards(t *testing.T) {
	play(t, func(t *testing.T, g *rig) {
		const shards, commits = 16, 20
		g.writer.Checkpoint(func(cp *catalog.Checkpoint) {
			for i := range uint64(shards) {
				cp.Split(kind, i<<60)
			}
		})
		for i := range uint64(commits) {
			g.writeAs("a", i<<60)
			g.writer.Checkpoint()
		}
		all := g.reader.Refresh().Shards[kind]
		g.gets.records.Store(0)
		ctx := sched.New(sched.Config{Cores: 1, Memory: 1 << 30}).Context(t.Context())
		rows, batches := g.flushInBatches(ctx, all, 1<<20)
		require.ElementsMatch(t, upTo(commits), slices.Concat(rows...))
		require.Equal(t, 1, batches)
		require.EqualValues(t, commits, g.gets.records.Load())
	})
}
