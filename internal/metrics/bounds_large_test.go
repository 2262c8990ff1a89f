//go:build large

package metrics

import (
	"context"
	"crypto/rand"
	"encoding/binary"
	"fmt"
	"runtime"
	"runtime/debug"
	runtimemetrics "runtime/metrics"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/prometheus/prometheus/model/exemplar"
	"github.com/prometheus/prometheus/model/histogram"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/model/metadata"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"pail/internal/base/keys"
	"pail/internal/metrics/chunk"
	"pail/internal/signal"
	"pail/internal/signal/signaltest"
)

// peakOf returns the most live heap that do added, less what it still holds at its end.
func peakOf(do func()) int64 {
	before := heap()
	ctx, stop := context.WithCancel(context.Background())
	var peak int64
	var watcher sync.WaitGroup
	watcher.Go(func() {
		live := []runtimemetrics.Sample{{Name: "/gc/heap/live:bytes"}}
		for ctx.Err() == nil {
			runtime.GC()
			runtimemetrics.Read(live)
			peak = max(peak, int64(live[0].Value.Uint64()))
			time.Sleep(20 * time.Millisecond)
		}
	})
	defer stop()
	do()
	stop()
	watcher.Wait()
	return peak - max(before, heap())
}

// extreme is a number of requests, each at a documented limit.
type extreme struct {
	requests int
	fill     func(b *chunk.Builder, request int)
	// query, at the epoch, must give want.
	query string
	want  int
}

// eachSeries adds a sample to so many series, which are told apart by the label i.
func eachSeries(count int, others func(i int) []string) func(*chunk.Builder, int) {
	return func(b *chunk.Builder, request int) {
		for i := request * count; i < (request+1)*count; i++ {
			b.Series(labels.FromStrings(append(others(i), "i", strconv.Itoa(i))...))
			b.Float(epoch, 1)
		}
	}
}

const countSome = `sum(count_over_time({i=~".*7"}[2h]))`

func TestHazard24ExtremeLabelsAreStoredAndReadWithinTheMemory(t *testing.T) {
	long := strings.Repeat("a", 32_000)
	many := []string{"__name__", "m"}
	for i := range 126 {
		many = append(many, fmt.Sprint("label_", i), "value")
	}
	many = slices.Clip(many)
	storeAndRead(t, map[string]extreme{
		"a long name":             {8, eachSeries(4000, func(int) []string { return []string{"__name__", long} }), countSome, 3200},
		"a long job":              {8, eachSeries(4000, func(int) []string { return []string{"__name__", "m", "job", long} }), countSome, 3200},
		"a long value":            {8, eachSeries(4000, func(int) []string { return []string{"__name__", "m", "a", long} }), countSome, 3200},
		"a long label name":       {8, eachSeries(4000, func(int) []string { return []string{"__name__", "m", "z" + long, "a"} }), countSome, 3200},
		"values that are noise":   {4, eachSeries(1000, func(int) []string { return []string{"__name__", "m", "a", noise(16_000)} }), countSome, 400},
		"the most labels":         {2, eachSeries(50_000, func(int) []string { return many }), countSome, 10_000},
		"a million series":        {10, eachSeries(100_000, func(int) []string { return []string{"__name__", "m"} }), countSome, 100_000},
		"very many names":         {3, eachSeries(100_000, func(i int) []string { return []string{"__name__", fmt.Sprint("m", i)} }), countSome, 30_000},
		"a hundred thousand jobs": {4, eachSeries(25_000, func(i int) []string { return []string{"__name__", "m", "job", strconv.Itoa(i)} }), countSome, 10_000},
	})
}

func TestHazard24ExtremePointsAreStoredAndReadWithinTheMemory(t *testing.T) {
	long := strings.Repeat("a", 32_000)
	storeAndRead(t, map[string]extreme{
		"millions of samples": {4, func(b *chunk.Builder, request int) {
			b.Series(labels.FromStrings("__name__", "m", "i", "7"))
			for i := range 1_500_000 {
				b.Float(epoch-int64(4*i+request), 1)
			}
		}, countSome, 6_000_000},
		"timestamps of every size": {4, func(b *chunk.Builder, request int) {
			b.Series(labels.FromStrings("__name__", "m", "i", "7"))
			b.Float(epoch-int64(request), 1)
			for bit := range 64 {
				b.Float(-1<<bit+int64(request)<<(bit/2+3), 1)
				b.Float(1<<bit-1-int64(request)<<(bit/2+3), 1)
			}
		}, countSome, 4},
		"the largest histograms": {4, func(b *chunk.Builder, request int) {
			const buckets = 250_000
			h := histogram.FloatHistogram{Schema: 8, Count: buckets, PositiveSpans: []histogram.Span{{Length: buckets}}, PositiveBuckets: slices.Repeat([]float64{1}, buckets)}
			b.Series(labels.FromStrings("__name__", "m", "i", "7"))
			for i := range 100 {
				b.Histogram(epoch-int64(4*i+request), &h)
			}
		}, "sum(count_over_time(m[10ms]))", 10},
		"exemplars of one moment": {8, func(b *chunk.Builder, _ int) {
			b.Series(labels.FromStrings("__name__", "m", "i", "7"))
			b.Float(epoch, 1)
			for range 200_000 {
				b.Exemplar(exemplar.Exemplar{Labels: labels.FromStrings("trace_id", rand.Text()), Ts: epoch})
			}
		}, countSome, 1},
		"long metadata": {4, func(b *chunk.Builder, request int) {
			for i := range 3000 {
				b.Series(labels.EmptyLabels())
				b.Metadata(fmt.Sprint("m", request, "_", i), metadata.Metadata{Type: "gauge", Help: long})
			}
		}, countSome, 0},
	})
}

func noise(bytes int) string {
	var text strings.Builder
	for text.Len() < bytes {
		text.WriteString(rand.Text())
	}
	return text.String()
}

// mergeWithin merges blocks in steps, as the planner has it done, until one is left.
func mergeWithin(t *testing.T, sig signal.Signal, memory int64, blocks []signal.Block) signal.Block {
	for len(blocks) > 1 {
		n := 0
		for held := int64(0); n < min(len(blocks), 32); n++ {
			weight, err := sig.Weigh(t.Context(), blocks[n])
			require.NoError(t, err)
			held += weight.Memory
			if n >= 2 && held > memory {
				break
			}
		}
		sink := signaltest.Sink{Reserve: sizeOf(blocks[:n]) * 11 / 10}
		require.NoError(t, sig.Merge(t.Context(), blocks[:n], forever, &sink))
		blocks = append(blocks[n:], sink.Blocks...)
	}
	return blocks[0]
}

// storeAndRead flushes, trims, warms and merges each case, and reads it after each step.
// The memory is that of a node of 512 MiB. Each step may take a quarter of the node.
func storeAndRead(t *testing.T, cases map[string]extreme) {
	const memory, most = 32 << 20, int64(128 << 20)
	defer debug.SetGCPercent(debug.SetGCPercent(50))
	for name, c := range cases {
		t.Run(name, func(t *testing.T) {
			sig := atEpoch()
			ctx := within(t.Context(), memory)
			step := func(what string, do func()) {
				began := time.Now()
				peak := peakOf(do)
				t.Logf("%s: %d MiB, %.1f s", what, peak>>20, time.Since(began).Seconds())
				assert.Less(t, peak, most, what)
			}
			ask := func(tail signal.Tail, blocks []signal.Block) {
				got, err := evaluate(ctx, onePiece{tail: tail, blocks: blocks}, c.query, epoch)
				require.NoError(t, err)
				assert.EqualValues(t, c.want, got)
			}
			var chunks []signal.Chunk
			for request := range c.requests {
				w := build(t, func(b *chunk.Builder) { c.fill(b, request) })
				counts, err := chunk.Count(w.Chunks...)
				require.NoError(t, err)
				require.Equal(t, w.Rows, counts.Rows())
				chunks = append(chunks, w.Chunks...)
			}

			var flushed signaltest.Sink
			step("flush", func() { require.NoError(t, sig.Flush(ctx, keys.All, chunks, &flushed)) })
			t.Logf("%d blocks of %d bytes", len(flushed.Blocks), sizeOf(flushed.Blocks))
			before := heap()
			tail := sig.NewTail(keys.All, nil)
			require.NoError(t, tail.Add(0, chunks))
			assert.Less(t, heap()-before, tail.Bytes()*3/2+1<<20, "the tail counts what it holds")
			ask(tail, nil)
			step("trim", func() { tail.Trim(ctx, signaltest.CompactedBelow(1)) })
			ask(tail, flushed.Blocks)
			runtime.KeepAlive(chunks)

			tail = sig.NewTail(keys.All, flushed.Blocks)
			step("warm", func() { require.NoError(t, tail.(signal.Warmer).Warm(ctx, flushed.Blocks)) })
			ask(tail, flushed.Blocks)
			step("extend", func() { require.NoError(t, extend(ctx, tail, flushed.Blocks)) })
			ask(tail, flushed.Blocks)

			var merged []signal.Block
			step("merge", func() { merged = append(merged, mergeWithin(t, sig, 2*memory, slices.Clone(flushed.Blocks))) })
			require.Positive(t, verifiedRows(t, sig, merged))
			ask(sig.NewTail(keys.All, merged), merged)
		})
	}
}

func TestLargeFootersEndTheirBlocks(t *testing.T) {
	const requests, each = 60, 2000
	long := strings.Repeat("a", 32_000)
	fill := eachSeries(each, func(int) []string { return []string{"__name__", long[:250], "job", long, "z", long} })
	var chunks []signal.Chunk
	for request := range requests {
		chunks = append(chunks, build(t, func(b *chunk.Builder) { fill(b, request) }).Chunks...)
	}
	sig := atEpoch()
	var flushed, merged signaltest.Sink
	require.NoError(t, sig.Flush(within(t.Context(), 256<<20), keys.All, chunks, &flushed))
	require.NoError(t, sig.Merge(t.Context(), flushed.Blocks, forever, &merged))
	require.Greater(t, len(merged.Blocks), 1)
	for _, b := range merged.Blocks {
		data := b.(*signaltest.Block).Data
		assert.Less(t, int(binary.LittleEndian.Uint32(data[len(data)-8:])), signal.MaxFooterBytes)
	}
	assert.Equal(t, requests*each, verifiedRows(t, sig, merged.Blocks))
}
