package traces

import (
	"context"
	"encoding/binary"
	"fmt"
	"math"
	"math/rand/v2"
	"os"
	"runtime"
	"runtime/debug"
	"runtime/metrics"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pail/internal/base/keys"
	"pail/internal/base/refusal"
	"pail/internal/signal"
	"pail/internal/signal/signaltest"
	"pail/internal/traces/block"
	"pail/internal/traces/proto"
	"pail/internal/traces/query"
	"pail/internal/traces/scan"
	"pail/internal/traces/span"
)

// extreme is valid writes of one odd kind. Span n, counted from 1, is of trace n unless it says otherwise.
type extreme struct {
	name string
	// At full size there are so many spans, in requests of batch.
	spans, batch int
	tenant       func(n int) string // or nil for the heavy one
	request      func(first, end int) []byte
}

const heavyTenant = "heavy"

// The quiet tenants sort just before and after the heavy one.
var quietTenants = []string{"heavx", "heavz"}

func numbered(trace, n int, more ...[]byte) []byte {
	return spanOf(trace, 1, nest(proto.SpanID, binary.BigEndian.AppendUint64(nil, uint64(n))), slices.Concat(more...))
}

func repeated(first, end int, one func(n int) []byte) (b []byte) {
	for n := first; n < end; n++ {
		b = append(b, one(n)...)
	}
	return b
}

// spansWith makes requests of one resource.
func spansWith(fields func(n int) []byte) func(first, end int) []byte {
	return func(first, end int) []byte {
		return requestOf(repeated(first, end, func(n int) []byte { return numbered(n, n, fields(n)) }))
	}
}

// noise returns text that hardly compresses.
func noise(seed, size int) string {
	b := make([]byte, size)
	_, _ = rand.NewChaCha8([32]byte{byte(seed), byte(seed >> 8), byte(seed >> 16)}).Read(b)
	for i := range b {
		b[i] &= 0x7f
	}
	return string(b)
}

func resourceOf(key, value string, scopes ...[]byte) []byte {
	return nest(proto.DataResources, nest(proto.HeadField, textPair(proto.ResourceAttributes, key, value)), slices.Concat(scopes...))
}

var extremes = []extreme{
	{name: "services", spans: 1_000_000, batch: 10_000, request: func(first, end int) []byte {
		return repeated(first, end, func(n int) []byte {
			return resourceOf("service.name", fmt.Sprint("service ", n), nest(proto.ListField, numbered(n, n)))
		})
	}},
	{name: "span names", spans: 1_000_000, batch: 10_000, request: spansWith(func(n int) []byte {
		return nest(proto.SpanName, fmt.Append(nil, "GET /users/", n))
	})},
	{name: "attribute keys", spans: 1_000_000, batch: 10_000, request: func(first, end int) []byte {
		return requestOf(repeated(first, end, func(n int) []byte {
			return numbered(first, n, textPair(proto.SpanAttributes, fmt.Sprint("key ", n), "v"))
		}))
	}},
	{name: "tenants", spans: 1_000_000, batch: 1, request: spansWith(func(int) []byte { return nil }), tenant: func(n int) string {
		if n == 1 {
			return heavyTenant
		}
		return fmt.Sprintf("tenant %0*d", n%140, n)
	}},
	{name: "one trace", spans: 3_000_000, batch: 100_000, request: func(first, end int) []byte {
		return requestOf(repeated(first, end, func(n int) []byte { return numbered(1, n) }))
	}},
	{name: "traces", spans: 3_000_000, batch: 100_000, request: spansWith(func(int) []byte { return nil })},
	{name: "times", spans: 1_000_000, batch: 10_000, request: spansWith(func(n int) []byte {
		const earliest, latest = 1.26e15, 4e15 // these are recent times in microseconds, which a span may not have
		scattered := uint64(n) * 0x9e3779b97f4a7c15
		if earliest < scattered && scattered < latest {
			scattered += latest
		}
		return startAt([]uint64{0, math.MaxUint64, math.MaxInt64, scattered}[n%4])
	})},
	{name: "largest spans that compress", spans: 400, batch: 4, request: spansWith(func(n int) []byte {
		return textPair(proto.SpanAttributes, fmt.Sprint("key ", n%block.MaxAttributeColumns), fmt.Sprint(n, strings.Repeat("x", maxSpanBytes-200)))
	})},
	{name: "largest names that do not", spans: 100, batch: 4, request: spansWith(func(n int) []byte {
		return nest(proto.SpanName, []byte(noise(n, maxSpanBytes-200)))
	})},
	{name: "longest service", spans: 1_000_000, batch: 100_000, request: func(first, end int) []byte {
		return resourceOf("service.name", noise(first, maxServiceBytes),
			nest(proto.ListField, repeated(first, end, func(n int) []byte { return numbered(n, n) })))
	}},
	{name: "largest resources with many spans", spans: 500_000, batch: 100_000, request: func(first, end int) []byte {
		var b []byte
		for ; first < end; first += 250 {
			b = append(b, resourceOf("k", noise(first, maxOriginBytes-200), nest(proto.ListField, repeated(first, min(first+250, end), func(n int) []byte {
				return numbered(n, n, startAt(epoch+uint64(n%250)*uint64(time.Minute)))
			})))...)
		}
		return b
	}},
	{name: "largest resource with many scopes", spans: 1_000_000, batch: 100_000, request: func(first, end int) []byte {
		return resourceOf("k", noise(first, maxOriginBytes-200), repeated(first, end, func(n int) []byte {
			return nest(proto.ListField, nest(proto.HeadField, nest(proto.ScopeName, fmt.Append(nil, n))), numbered(n, n))
		}))
	}},
}

// diskSink keeps blocks off the heap, where they would hide what their writer holds.
type diskSink struct {
	*testing.T
	blocks []signal.Block
}

type diskWriter struct {
	*os.File
	sink *diskSink
}

func (s *diskSink) NewBlock(context.Context) signal.BlockWriter {
	file, err := os.CreateTemp(s.TempDir(), "")
	require.NoError(s, err)
	return diskWriter{file, s}
}

func (w diskWriter) Finish(c signal.Contents) error {
	info, err := w.Stat()
	require.NoError(w.sink, err)
	data, err := syscall.Mmap(int(w.Fd()), 0, int(info.Size()), syscall.PROT_READ, syscall.MAP_SHARED)
	require.NoError(w.sink, err)
	w.sink.Cleanup(func() { _ = syscall.Munmap(data) })
	w.sink.blocks = append(w.sink.blocks, &signaltest.Block{Data: data, Holds: c})
	return w.Close()
}

func liveHeap() int64 {
	sample := []metrics.Sample{{Name: "/gc/heap/live:bytes"}}
	metrics.Read(sample)
	return int64(sample[0].Value.Uint64())
}

// collect runs the collector twice, which also empties the pools.
func collect() {
	runtime.GC()
	runtime.GC()
}

// heapAtRest returns what is left after a sweep. liveHeap can count an object twice, if two threads mark it at once.
func heapAtRest() int64 {
	collect()
	var stats runtime.MemStats
	runtime.ReadMemStats(&stats)
	return int64(stats.HeapAlloc)
}

// heapOf returns the most live heap that work adds. It counts what is allocated during a collection too.
func heapOf(work func()) (peak int64) {
	defer debug.SetGCPercent(debug.SetGCPercent(20))
	collect()
	before := liveHeap()
	var over atomic.Bool
	var watcher sync.WaitGroup
	watcher.Go(func() {
		for ; !over.Load(); time.Sleep(2 * time.Millisecond) {
			peak = max(peak, liveHeap()-before)
		}
	})
	func() {
		defer over.Store(true)
		work()
	}()
	watcher.Wait()
	return peak
}

// smallNode takes spans through all their stages, with the shares of its memory that a node gives them.
type smallNode struct {
	*testing.T
	signal.Signal
	memory     int64
	chunks     []signal.Chunk
	blocks     []signal.Block
	sent, rows int64
}

func newSmallNode(t *testing.T, memory int64) *smallNode {
	return &smallNode{T: t, Signal: sized(scan.DefaultRecentBytes, memory/16), memory: memory}
}

func (n *smallNode) write(tenant string, body []byte) {
	charged := int64(0)
	w, err := decodeAnyTime(signal.Source{Tenant: tenant, Hasher: signaltest.Hasher, Cuts: keys.Cuts{1 << 63}, Memory: func(bytes int64) error {
		charged += bytes
		return nil
	}}, body)
	if err != nil || w.Rejected > 0 {
		n.Fatal(err, w.Reason)
	}
	for _, c := range w.Chunks {
		count, err := n.Count(c)
		charged -= int64(len(c.Data))
		if err != nil || charged < 0 {
			n.Fatalf("a chunk cannot be read, or was not charged for: %v", err)
		}
		n.rows += int64(count)
	}
	n.chunks = append(n.chunks, w.Chunks...)
	n.sent += int64(len(body) + len(tenant))
}

func (n *smallNode) flush() {
	tail := n.NewTail(keys.All, nil)
	before := heapAtRest()
	require.NoError(n, tail.Add(0, n.chunks))
	require.Less(n, heapAtRest()-before, tail.Bytes()+1<<20)
	runtime.KeepAlive(tail)
	sink := diskSink{T: n.T}
	held := heapOf(func() { require.NoError(n, n.Flush(n.Context(), keys.All, n.chunks, &sink)) })
	n.Logf("a flush wrote %d blocks in %d MiB", len(sink.blocks), held>>20)
	require.Less(n, held, n.memory/3)
	n.blocks = append(n.blocks, sink.blocks...)
	n.chunks = nil
}

// merge takes as many blocks at once as their weights allow, and offers each merge the blocks already made for its digest.
func (n *smallNode) merge() {
	sink := diskSink{T: n.T}
	for rest := n.blocks; len(rest) > 0; {
		count, weight := 0, int64(0)
		for ; count < len(rest); count++ {
			w, err := n.Weigh(n.Context(), rest[count])
			require.NoError(n, err)
			if count >= 2 && weight+w.Memory > n.memory/8 {
				break
			}
			weight += w.Memory
		}
		held := heapOf(func() {
			require.NoError(n, n.Signal.(signal.Digester).MergeBeside(n.Context(), sink.blocks, rest[:count], keepAll, &sink))
		})
		n.Logf("a merge of %d blocks that weigh %d MiB took %d", count, weight>>20, held>>20)
		require.Less(n, held, weight+n.memory/3)
		rest = rest[count:]
	}
	n.blocks = sink.blocks
}

// scanner refuses a query that holds more than limit.
func (n *smallNode) scanner(tenant string, limit int64) signal.Scanner {
	var used atomic.Int64
	blocks := slices.SortedFunc(slices.Values(n.blocks), func(a, b signal.Block) int { return int(b.Contents().MaxTime - a.Contents().MaxTime) })
	for _, b := range blocks {
		b.(*signaltest.Block).Forget()
	}
	v := signal.View{Tenant: tenant, Keys: keys.All, Blocks: func(_, _ int64) []signal.Block { return blocks }, Charge: func(bytes int64) error {
		if used.Add(bytes) > limit && bytes > 0 {
			return refusal.OverLimit.Errorf("the query holds over %d MiB", limit>>20)
		}
		return nil
	}}
	v.Borrow = v.Charge
	return scanning{newStore().Scanner(tenant), func(request []byte) ([][]byte, error) {
		reply, err := n.NewTail(keys.All, nil).Scan(n.Context(), v, request)
		return [][]byte{reply}, err
	}}
}

func (n *smallNode) read() {
	ctx := n.Context()
	for _, tenant := range quietTenants {
		found, err := query.Search(ctx, n.scanner(tenant, n.memory/16), span.Filter{Window: span.AllTime}, 10)
		require.NoError(n, err)
		require.Len(n, found, 2)
		services, err := query.Services(ctx, n.scanner(tenant, n.memory/16), span.AllTime)
		require.NoError(n, err)
		require.Equal(n, []string{"unknown_service"}, services)
	}
	found, err := query.Find(ctx, n.scanner(heavyTenant, n.memory/16), keys.All, []span.ID{idOf(1)}, span.AllTime)
	if err != nil && n.tooLargeToAnswer() {
		require.Equal(n, refusal.OverLimit, refusal.Of(err))
		return
	}
	require.NoError(n, err)
	require.Len(n, found, 1)
	require.EqualValues(n, 1, found[0].Spans[0].ID)
}

func (n *smallNode) tooLargeToAnswer() bool { return strings.HasSuffix(n.Name(), "one_trace") }

// checkExtreme writes one in so many of an extreme's spans, in two flushes, and merges them twice.
func checkExtreme(t *testing.T, e extreme, oneIn int) {
	n := newSmallNode(t, 512<<20)
	spans := max(e.spans/oneIn, 8)
	for half := range 2 {
		end := 1 + (half+1)*spans/2
		for first := 1 + half*spans/2; first < end; first += e.batch {
			tenant := heavyTenant
			if e.tenant != nil {
				tenant = e.tenant(first)
			}
			n.write(tenant, e.request(first, min(first+e.batch, end)))
		}
		for _, tenant := range quietTenants {
			n.write(tenant, requestOf(spanOf(1+half, 1)))
		}
		n.flush()
	}
	require.EqualValues(t, spans+2*len(quietTenants), n.rows)
	n.read()
	for range 2 {
		n.merge()
	}
	n.read()
	var rows, size int64
	for _, b := range n.blocks {
		found, err := n.Verify(t.Context(), b)
		require.NoError(t, err)
		require.Equal(t, b.Contents(), found)
		require.Less(t, len(found.Note), 64)
		rows += found.Rows
		size += b.Size()
	}
	t.Logf("%d KiB of requests became %d KiB in %d blocks", n.sent>>10, size>>10, len(n.blocks))
	require.Equal(t, n.rows, rows)
	require.Less(t, size, 3*n.sent)
}

func TestHazard24ExtremeSpansAreCompactedAndRead(t *testing.T) {
	for _, e := range extremes {
		t.Run(e.name, func(t *testing.T) { checkExtreme(t, e, 50) })
	}
}

func TestAWriteThatGrowsWithTheShardsIsChargedAndBounded(t *testing.T) {
	src := source
	for i := range uint64(999) {
		src.Cuts = append(src.Cuts, (i+1)*(math.MaxUint64/1000))
	}
	resource := func(n int) []byte {
		return resourceOf("k", noise(n, maxOriginBytes-200), nest(proto.ListField, repeated(1, 1000, func(n int) []byte { return numbered(n, n) })))
	}
	charged := 0
	src.Memory = func(bytes int64) error {
		charged += int(bytes)
		return nil
	}
	w, err := DecodeOTLP(src, resource(1))
	require.NoError(t, err)
	require.Greater(t, charged, sizeOf(w.Chunks))
	require.Greater(t, sizeOf(w.Chunks), len(w.Chunks)*(maxOriginBytes-200)*7/8, "noise has seven bits a byte")
	_, err = DecodeOTLP(src, repeated(0, 5, resource))
	require.Equal(t, refusal.TooLarge, refusal.Of(err))
}

func TestABlockEndsWhenItsIndexIsFull(t *testing.T) {
	const traceCount = 100_000
	s := newStore()
	commitSpans(t, s, repeated(1, traceCount+1, func(n int) []byte { return numbered(n, n) }))
	require.NoError(t, s.Flush(t.Context()))
	require.Len(t, s.Blocks(), 1)

	n := newSmallNode(t, 8<<20)
	sink := diskSink{T: t}
	require.NoError(t, n.Merge(t.Context(), s.Blocks(), keepAll, &sink))
	require.Greater(t, len(sink.blocks), 1)
	n.blocks = sink.blocks
	var ids []span.ID
	for trace := 1; trace <= traceCount; trace += 100 {
		ids = append(ids, idOf(trace))
	}
	found, err := query.Find(t.Context(), n.scanner(source.Tenant, math.MaxInt64), keys.All, ids, span.AllTime)
	require.NoError(t, err)
	require.Len(t, found, len(ids))
}

func TestAQuietTenantDecodesNoneOfAHeavyOnesRows(t *testing.T) {
	n := newSmallNode(t, 4<<30)
	n.write(heavyTenant, spansWith(func(n int) []byte { return nest(proto.SpanName, []byte(noise(n, 3<<20))) })(1, 9))
	for _, tenant := range quietTenants {
		n.write(tenant, requestOf(spanOf(1, 1)))
	}
	n.flush()
	for _, tenant := range quietTenants {
		found, err := query.Search(t.Context(), n.scanner(tenant, 1<<20), span.Filter{Window: span.AllTime}, 10)
		require.NoError(t, err)
		require.Len(t, found, 1)
		operations, err := query.Operations(t.Context(), n.scanner(tenant, 1<<20), "unknown_service", span.AllTime)
		require.NoError(t, err)
		require.Len(t, operations, 1)
	}
}

// slowBlock makes reads overlap, as the bucket does.
type slowBlock struct {
	signal.Block
	delay time.Duration
}

func (b slowBlock) Read(ctx context.Context, spans ...signal.Span) ([][]byte, error) {
	time.Sleep(b.delay)
	return b.Block.Read(ctx, spans...)
}

func TestALargeTraceThatFitsAQueryIsAnsweredHoweverOftenItIsStored(t *testing.T) {
	const limit = 32 << 20
	const spans = 200
	n := newSmallNode(t, 16*limit)
	for i := 0; i < spans; i += 5 {
		n.write(heavyTenant, requestOf(repeated(i+1, i+6, func(n int) []byte { return numbered(1, n, nest(proto.SpanName, []byte(noise(n, limit*3/4/spans)))) })))
		var sink signaltest.Sink
		require.NoError(t, n.Flush(t.Context(), keys.All, n.chunks, &sink))
		slow := slowBlock{sink.Blocks[0], time.Millisecond}
		n.blocks = append(n.blocks, slow, slow) // and its retry
		n.chunks = nil
	}
	var held atomic.Int64
	v := signal.View{Tenant: heavyTenant, Keys: keys.All, Blocks: func(_, _ int64) []signal.Block { return n.blocks }, Charge: func(bytes int64) error {
		if held.Add(bytes) > limit && bytes > 0 {
			return refusal.OverLimit.Errorf("the query holds too much")
		}
		return nil
	}}
	var cost scanCost
	v.Borrow = func(bytes int64) error {
		cost.add(0, bytes)
		return nil
	}
	sc := scanning{newStore().Scanner(heavyTenant), func(request []byte) ([][]byte, error) {
		reply, err := n.NewTail(keys.All, nil).Scan(t.Context(), v, request)
		return [][]byte{reply}, err
	}}
	found, err := query.Find(t.Context(), sc, keys.All, []span.ID{idOf(1)}, span.AllTime)
	require.NoError(t, err)
	require.Len(t, found[0].Spans, spans)
	require.Positive(t, cost.mostBorrowed)
	require.LessOrEqual(t, cost.mostBorrowed, int64(limit/2))
	require.Zero(t, cost.borrowed)
}
