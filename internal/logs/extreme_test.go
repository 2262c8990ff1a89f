package logs

import (
	"context"
	"encoding/hex"
	"fmt"
	"math"
	"math/rand/v2"
	"runtime"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/stretchr/testify/require"
	"github.com/zeebo/xxh3"

	"pail/internal/base/keys"
	"pail/internal/logs/group"
	"pail/internal/logs/logql"
	"pail/internal/sched/regex"
	"pail/internal/signal"
	"pail/internal/signal/signaltest"
)

// extremeRow is a row as pairs of names and values, which are in order.
type extremeRow struct {
	stream, shared, metadata []string
	text                     string
}

// extreme is valid rows that strain one part of a tail or a block.
type extreme struct {
	name string
	// A test sends so many rows, and a test on large data so many.
	rows, largeRows int
	row             func(i int) extremeRow
}

const nearlyMaxRow = group.MaxRowBytes - 200

var manyStreams = []extreme{
	{"an id as a label", 15_000, 1_000_000, func(i int) extremeRow { return labelled("id", noise(i, 32)) }},
	{"an id as the pod", 45_000, 1_000_000, func(i int) extremeRow { return labelled("k8s_pod_name", noise(i, 32)) }},
	{"an id as the service", 15_000, 300_000, func(i int) extremeRow { return extremeRow{stream: []string{"service_name", noise(i, 32)}} }},
}

var longLabels = []extreme{
	{"long random labels", 6000, 100_000, func(i int) extremeRow { return labelled("id", noise(i, 1000)) }},
	{"the longest labels, alike", 25, 200, func(i int) extremeRow { return labelled("id", fmt.Sprint(repeated("a"), i)) }},
	{"the longest labels, random", 9, 100, func(i int) extremeRow { return labelled("id", noise(i, nearlyMaxRow)) }},
	{"the longest pods, escaped", 3, 40, func(i int) extremeRow { return labelled("k8s_pod_name", fmt.Sprint(repeated("\x01"), i)) }},
	{"the most labels", 3, 24, func(i int) extremeRow {
		return extremeRow{stream: append(manyPairs(100_000), "service_name", fmt.Sprint(i))}
	}},
}

var longRows = []extreme{
	{"the longest lines, alike", 12, 200, func(int) extremeRow { return extremeRow{stream: oneStream, text: repeated("a")} }},
	{"the longest lines, random", 6, 100, func(i int) extremeRow { return extremeRow{stream: oneStream, text: noise(i, nearlyMaxRow)} }},
	{"a new name in each row", 5000, 1_000_000, func(i int) extremeRow {
		return extremeRow{stream: oneStream, metadata: []string{"n" + noise(i, 198), "v"}}
	}},
	{"the most pairs in a row", 3, 60, func(int) extremeRow { return extremeRow{stream: oneStream, metadata: manyPairs(100_000)} }},
	{"the most shared pairs", 3, 60, func(i int) extremeRow {
		return extremeRow{stream: oneStream, shared: append(manyPairs(100_000), "z", fmt.Sprint(i))}
	}},
	{"each column the largest in turn", 12, 300, func(i int) extremeRow {
		return extremeRow{stream: oneStream, metadata: []string{fmt.Sprint("name", i/5), noise(i, nearlyMaxRow)}}
	}},
}

var oneStream = []string{"service_name", "s"}

func labelled(name, value string) extremeRow {
	return extremeRow{stream: []string{name, value, "service_name", "s"}, text: "x"}
}

func repeated(s string) string { return strings.Repeat(s, nearlyMaxRow) }

func noise(seed, length int) string {
	random := make([]byte, length/2)
	_, _ = rand.NewChaCha8([32]byte{byte(seed), byte(seed >> 8), byte(seed >> 16)}).Read(random)
	return hex.EncodeToString(random)
}

func manyPairs(n int) (pairs []string) {
	for i := range n {
		pairs = append(pairs, fmt.Sprintf("a%05d", i), "v")
	}
	return pairs
}

func encodePairs(pairs []string) (encoded []byte) {
	for i := 0; i < len(pairs); i += 2 {
		encoded = group.AppendPair(encoded, []byte(pairs[i]), []byte(pairs[i+1]))
	}
	return encoded
}

// digest stands for a set of rows, whatever their order and that of their pairs.
type digest struct{ rows, sum uint64 }

func (d *digest) add(time int64, text []byte, stream labels.Labels, metadata ...[]logql.Pair) {
	hash := xxh3.HashSeed(text, uint64(time)^stream.Hash())
	d.rows++
	d.sum += hash
	for _, pairs := range metadata {
		for _, p := range pairs {
			d.sum += xxh3.HashSeed(p.Value, xxh3.HashSeed(p.Name, hash))
		}
	}
}

// write returns every third row from first on, in writes of some megabytes, and adds them to sent.
func (e extreme) write(t *testing.T, tenant string, first, end int, sent *digest) (all signal.Write) {
	for i := first; i < end; {
		w, err := group.Build(sourceOf(tenant, "", nil), func(b *group.Builder) error {
			for size := 0; i < end && size < 16<<20; i += 3 {
				r := e.row(i)
				stream, shared, own := encodePairs(r.stream), encodePairs(r.shared), encodePairs(r.metadata)
				size += 200 + len(stream) + len(shared) + len(own) + len(r.text)
				sent.add(epoch+int64(i), []byte(r.text), group.Labels(stream), group.ReadPairs(nil, shared), group.ReadPairs(nil, own))
				if err := b.Begin(stream, shared); err != nil {
					return err
				}
				if err := b.Add(&group.Row{Time: uint64(epoch) + uint64(i), Line: []byte(r.text), Pairs: own}); err != nil {
					return err
				}
			}
			return nil
		})
		require.NoError(t, err)
		require.Zero(t, w.Rejected, w.Reason)
		all.Chunks = append(all.Chunks, w.Chunks...)
		all.Rows += w.Rows
	}
	return all
}

func liveHeap() int64 {
	runtime.GC()
	runtime.GC() // the first only moves what is in pools
	var stats runtime.MemStats
	runtime.ReadMemStats(&stats)
	return int64(stats.HeapAlloc)
}

// gauge is a sink that keeps nothing, and notes how much the heap has grown as it is written to.
type gauge struct {
	before, peak int64
	writes, next int
}

func (g *gauge) NewBlock(context.Context) signal.BlockWriter { return g }

func (g *gauge) Write(p []byte) (int, error) {
	g.writes++
	if g.writes > g.next {
		g.next = 3*g.writes + 10
		g.measure()
	}
	return len(p), nil
}

func (g *gauge) Finish(signal.Contents) error { g.measure(); return nil }

func (g *gauge) measure() { g.peak = max(g.peak, liveHeap()-g.before) }

// writerBytes is the most that writing one row group may hold.
const writerBytes = 64 << 20

func keepAll(string) int64 { return math.MinInt64 }

// readAll scans a tenant's rows, and also returns the most that the scan charged at one time.
func readAll(t *testing.T, tail *tail, blocks []signal.Block, tenant string) (found digest, peak int64) {
	var mu sync.Mutex
	var charged int64
	src := source{tail: tail, view: signal.View{
		Tenant: tenant, Keys: keys.All,
		Visible: func(signal.Ref) bool { return true },
		Blocks:  func(int64, int64) []signal.Block { return blocks },
		Charge: func(bytes int64) error {
			mu.Lock()
			defer mu.Unlock()
			charged += bytes
			peak = max(peak, charged)
			return nil
		},
	}}
	src.view.Borrow = src.view.Charge
	consume := func(_ context.Context, b *logql.Batch) error {
		mu.Lock()
		defer mu.Unlock()
		for i, time := range b.Times {
			found.add(time, b.Lines[i], b.Stream, b.Shared, b.Metadata(i))
		}
		return nil
	}
	require.NoError(t, src.Scan(t.Context(), always(), func() logql.Consumer { return consume }))
	require.Zero(t, charged, "a scan gives back what it charged")
	return found, peak
}

func newTail() *tail { return New().NewTail(keys.All, nil).(*tail) }

func forget(blocks []signal.Block) {
	for _, b := range blocks {
		b.(*signaltest.Block).Forget()
		b.(*signaltest.Block).BytesRead.Store(0)
	}
}

// flushWithin checks a write in a tail, and returns its blocks.
func flushWithin(t *testing.T, w signal.Write, tenant string, sent digest) []signal.Block {
	counted := 0
	for _, c := range w.Chunks {
		rows, err := New().Count(c)
		require.NoError(t, err)
		counted += rows
	}
	require.Equal(t, w.Rows, counted)

	before, tail := liveHeap(), newTail()
	require.NoError(t, tail.Add(0, w.Chunks))
	indexed := liveHeap() - before
	require.InDelta(t, indexed, tail.Bytes(), float64(indexed/4+64<<10), "the tail's size")
	found, _ := readAll(t, tail, nil, tenant)
	require.Equal(t, sent, found)
	tail.Trim(t.Context(), func(signal.Ref) signal.Fate { return signal.Compacted })
	require.Zero(t, tail.Bytes())

	g := &gauge{before: liveHeap()}
	require.NoError(t, New().Flush(t.Context(), keys.All, w.Chunks, g))
	require.Less(t, g.peak, indexed+writerBytes, "the memory of a flush")
	var sink signaltest.Sink
	require.NoError(t, New().Flush(t.Context(), keys.All, w.Chunks, &sink))
	return sink.Blocks
}

// mergeWithin merges blocks, and requires that it holds little more than they weigh.
func mergeWithin(t *testing.T, inputs []signal.Block) []signal.Block {
	var weighed int64
	for _, b := range inputs {
		weight, err := New().Weigh(t.Context(), b)
		require.NoError(t, err)
		require.Less(t, weight.Memory, int64(64<<20))
		weighed += weight.Memory
	}
	forget(inputs)
	g := &gauge{before: liveHeap()}
	require.NoError(t, New().Merge(t.Context(), inputs, keepAll, g))
	require.Less(t, g.peak, weighed+writerBytes, "the memory of a merge")
	var sink signaltest.Sink
	require.NoError(t, New().Merge(t.Context(), inputs, keepAll, &sink))
	return sink.Blocks
}

// run flushes rows in three parts, between those of two quiet tenants, merges them twice and reads them back.
func (e extreme) run(t *testing.T, rows int) {
	quiet := extreme{row: func(int) extremeRow { return extremeRow{stream: oneStream, metadata: []string{"user", "u"}, text: "x"} }}
	sent := map[string]digest{}
	var blocks []signal.Block
	for part := range 3 {
		var heavy digest
		w := e.write(t, "heavy", part, rows, &heavy)
		sent["heavy"] = digest{sent["heavy"].rows + heavy.rows, sent["heavy"].sum + heavy.sum}
		for _, tenant := range []string{"a", "z"} {
			d := sent[tenant]
			other := quiet.write(t, tenant, part, 6, &d)
			sent[tenant] = d
			w.Chunks = append(w.Chunks, other.Chunks...)
			w.Rows += other.Rows
		}
		blocks = append(blocks, flushWithin(t, w, "heavy", heavy)...)
		if part > 0 {
			blocks = mergeWithin(t, blocks)
		}
	}
	for _, b := range blocks {
		found, err := New().Verify(t.Context(), b)
		require.NoError(t, err)
		require.Equal(t, b.Contents(), found)
	}
	for tenant, want := range sent {
		forget(blocks)
		before := liveHeap()
		found, charged := readAll(t, newTail(), blocks, tenant)
		require.Equal(t, want, found, tenant)
		if tenant == "heavy" {
			continue
		}
		var read int64
		for _, b := range blocks {
			read += b.(*signaltest.Block).BytesRead.Load()
		}
		require.Less(t, read, int64(4<<20), "what a quiet tenant reads")
		require.Less(t, charged, int64(3<<20), "what it is charged")
		require.Less(t, liveHeap()-before, int64(8<<20), "what it leaves in the cache")
	}
}

func TestHazard24ExtremeLogsAreFlushedMergedTwiceAndReadBack(t *testing.T) {
	for _, e := range slices.Concat(manyStreams, longLabels, longRows) {
		t.Run(e.name, func(t *testing.T) { e.run(t, e.rows) })
	}
}

func TestAScanIsChargedForMetadataThatItOnlyLooksThrough(t *testing.T) {
	e := extreme{row: func(int) extremeRow { return extremeRow{stream: oneStream, metadata: manyPairs(100_000)} }}
	tail := newTail()
	require.NoError(t, tail.Add(0, e.write(t, "t", 0, 1, new(digest)).Chunks))
	var most int64
	src := source{tail: tail, view: signal.View{
		Tenant: "t", Keys: keys.All,
		Visible: func(signal.Ref) bool { return true },
		Blocks:  func(int64, int64) []signal.Block { return nil },
		Charge: func(bytes int64) error {
			most = max(most, bytes)
			return nil
		},
	}}
	sel := &logql.Selection{Metadata: []string{"user"}, Equals: []labels.Label{{Name: "user", Value: "nobody"}}}
	sel.Window.Set(0, math.MaxInt64)
	require.NoError(t, src.Scan(t.Context(), sel, counter(new(atomic.Int64))))
	require.Greater(t, most, int64(100_000*group.PairBytes))
}

func TestATailThatShrinksStillKnowsItsSize(t *testing.T) {
	for _, e := range manyStreams {
		many, one := e.write(t, "t", 0, 150_000, new(digest)), e.write(t, "t", 1, 2, new(digest))
		before, tail := liveHeap(), newTail()
		require.NoError(t, tail.Add(0, many.Chunks))
		require.NoError(t, tail.Add(1, one.Chunks))
		tail.Trim(t.Context(), signaltest.CompactedBelow(1))
		require.InDelta(t, liveHeap()-before, tail.Bytes(), 256<<10, e.name)
		runtime.KeepAlive(many)
		runtime.KeepAlive(tail)
	}
}

func TestSelectorsFindTheirStreamsInEverySection(t *testing.T) {
	for _, name := range []string{"id", "k8s_pod_name"} {
		s := newStore(t, nil)
		var lines []line
		for i := range 4000 {
			stream := map[string]string{"service_name": fmt.Sprint(i % 3), name: noise(i/2, 2000)}
			lines = append(lines, line{stream: stream, time: epoch + int64(i), text: "x"})
		}
		s.push("", lines...)
		sel := always()
		sel.Matchers = []*regex.Matcher{matcher(labels.MatchRegexp, name, "0.*")}
		expected := s.read("t", sel)
		require.Len(t, expected, len(wanted(lines, sel)))
		s.requireEverywhere(sel, expected...)

		b := s.Blocks()[0].(*signaltest.Block)
		forget(s.Blocks())
		streams := map[uint64]bool{}
		s.scan("t", signaltest.Hasher.Service("t", "1"), func(ctx context.Context, src *source) error {
			return src.Streams(ctx, always(), func(l labels.Labels) error { streams[l.Hash()] = true; return nil })
		})
		require.Len(t, streams, 1333)
		require.Less(t, b.BytesRead.Load(), b.Size()/3, "a service's query reads its own sections")

		var rows atomic.Int64
		s.scan("t", keys.All, func(ctx context.Context, src *source) error {
			return src.Scan(ctx, between(epoch+3999, epoch+3999), counter(&rows))
		})
		require.Equal(t, int64(1), rows.Load())
	}
}
