package logs

import (
	"context"
	"fmt"
	"math"
	"sync/atomic"
	"testing"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/stretchr/testify/require"

	"pail/internal/base/keys"
	"pail/internal/logs/logql"
	"pail/internal/signal"
	"pail/internal/signal/signaltest"
	"pail/lab/fleet"
)

func newFleet(scale float64) *fleet.Fleet {
	return fleet.New(fleet.Config{Scale: scale, Seed: 1, Start: time.Unix(0, epoch)})
}

// fleetBodies returns the requests of some seconds.
func fleetBodies(f *fleet.Fleet, first, end int) (bodies [][]byte) {
	for second := first; second < end; second++ {
		for host := range f.Hosts() {
			body, _ := f.Append(nil, fleet.Write{Signal: fleet.Logs, Host: host, Second: second})
			bodies = append(bodies, body)
		}
	}
	return bodies
}

// The benchmarks use a sixteenth of the fleet at scale 0.1: one shard's load.
const (
	shardScale   = 0.1 / 16
	flushSeconds = 45
)

func decodeAll(b testing.TB, bodies [][]byte) (all signal.Write) {
	for _, body := range bodies {
		w, err := DecodeOTLP(sourceOf("t", "", nil), body)
		require.NoError(b, err)
		all.Chunks, all.Rows = append(all.Chunks, w.Chunks...), all.Rows+w.Rows
	}
	return all
}

// report is told the CPU time that the process had taken before b's loop.
func report(b *testing.B, before time.Duration, rows int, bytes int64) {
	b.ReportMetric(float64(signaltest.CPUTime()-before)/float64(b.N*rows), "cpu-ns/line")
	b.ReportMetric(float64(bytes)/float64(rows), "B/line")
}

func sizeOf(blocks []signal.Block) (bytes int64) {
	for _, b := range blocks {
		bytes += b.Size()
	}
	return bytes
}

func BenchmarkFlush(b *testing.B) {
	w := decodeAll(b, fleetBodies(newFleet(shardScale), 0, flushSeconds))
	var sink *signaltest.Sink
	before := signaltest.CPUTime()
	for b.Loop() {
		sink = new(signaltest.Sink)
		require.NoError(b, New().Flush(b.Context(), keys.All, w.Chunks, sink))
	}
	report(b, before, w.Rows, sizeOf(sink.Blocks))
}

// fleetStore returns a store of some flushes, the last of which is still in the tail.
func fleetStore(b testing.TB, flushes int) *store {
	s, f := newStore(b, nil), newFleet(shardScale)
	for i := range flushes {
		s.flush()
		s.commit(decodeAll(b, fleetBodies(f, i*flushSeconds, (i+1)*flushSeconds)), nil)
	}
	return s
}

func BenchmarkMerge(b *testing.B) {
	inputs := fleetStore(b, 9).Blocks()
	var sink *signaltest.Sink
	before := signaltest.CPUTime()
	for b.Loop() {
		sink = new(signaltest.Sink)
		require.NoError(b, New().Merge(b.Context(), inputs, func(string) int64 { return math.MinInt64 }, sink))
	}
	report(b, before, int(sink.Blocks[0].Contents().Rows), sizeOf(sink.Blocks))
}

// BenchmarkScan reads six minutes of the busiest service from a block, and the next 45 s from the tail.
func BenchmarkScan(b *testing.B) {
	s, name := fleetStore(b, 9), newFleet(shardScale).ServiceName(0)
	s.merge()
	block, flushed := s.Blocks()[0].(*signaltest.Block), epoch+8*flushSeconds*int64(time.Second)
	for place, window := range [][2]int64{{0, flushed - 80e9}, {flushed, math.MaxInt64}} {
		for _, sel := range []*logql.Selection{
			{},
			{Metadata: []string{"severity_text"}, Equals: []labels.Label{{Name: "severity_text", Value: "ERROR"}}},
			{Lines: true, Contains: []string{"failed"}},
			{Lines: true, AllMetadata: true, Contains: []string{"deadlock"}},
			{Lines: true, AllMetadata: true, Contains: []string{"4bf92f3577b34da6"}},
			{Lines: true, AllMetadata: true},
		} {
			sel.Window.Set(window[0], window[1])
			b.Run(fmt.Sprint([]string{"block", "tail"}[place], sel.Contains, sel.Metadata, sel.AllMetadata), func(b *testing.B) {
				var rows atomic.Int64
				block.BytesRead.Store(0)
				block.Reads.Store(0)
				for b.Loop() {
					s.scan("t", signaltest.Hasher.Service("t", name), func(ctx context.Context, src *source) error {
						return src.Scan(ctx, sel, counter(&rows))
					})
				}
				b.ReportMetric(float64(rows.Load())/float64(b.N), "rows")
				b.ReportMetric(float64(block.BytesRead.Load())/float64(b.N), "B-read")
				b.ReportMetric(float64(block.Reads.Load())/float64(b.N), "reads")
			})
		}
	}
}

func BenchmarkTinyFlushAndMerge(b *testing.B) {
	w, err := DecodeLokiJSON(sourceOf("t", "", nil), pushJSON(b, lineOf("cart", epoch, "x")))
	require.NoError(b, err)
	for b.Loop() {
		var sink signaltest.Sink
		require.NoError(b, New().Flush(b.Context(), keys.All, w.Chunks, &sink))
		require.NoError(b, New().Merge(b.Context(), sink.Blocks, func(string) int64 { return 0 }, new(signaltest.Sink)))
	}
}

func TestTheFleetsChunksTakeUnder120BytesALine(t *testing.T) {
	var rows, bytes int
	for _, body := range fleetBodies(newFleet(0.01), 0, 1) {
		w, err := DecodeOTLP(sourceOf("t", "", nil), body)
		require.NoError(t, err)
		rows += w.Rows
		for _, c := range w.Chunks {
			bytes += len(c.Data)
		}
	}
	require.Less(t, bytes, 120*rows)
}
