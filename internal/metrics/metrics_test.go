package metrics

import (
	"cmp"
	"context"
	"fmt"
	"runtime"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql"
	"github.com/stretchr/testify/require"

	"pail/internal/base/keys"
	"pail/internal/base/refusal"
	"pail/internal/metrics/query"
	"pail/internal/metrics/series"
	"pail/internal/sched"
	"pail/internal/signal"
	"pail/internal/signal/signaltest"
)

// scrape returns a sample for each of the series of m{job="api"} numbered from first up to end.
func scrape(at int64, first, end int) (rows []row) {
	for i := first; i < end; i++ {
		rows = append(rows, row{labels: labels.FromStrings("__name__", "m", "i", strconv.Itoa(i), "job", "api"), t: at, f: float64(i)})
	}
	return rows
}

// bench is a store with a clock, and the rows written to it.
type bench struct {
	*testing.T
	*signaltest.Store
	now  int64
	rows naive
	// memory, unless it is zero, is what a flush, a scan or warming may hold.
	memory int64
	// warning, unless it is empty, is part of each warning, of which values demands at least one.
	warning string
}

func (b *bench) Context() context.Context { return within(b.T.Context(), b.memory) }

func newBench(t *testing.T, cuts keys.Cuts) *bench {
	b := &bench{T: t, now: epoch}
	b.Store = signaltest.New(newAt(&b.now), cuts)
	return b
}

func (b *bench) write(rows []row) signal.Ref {
	ref, err := b.Commit(writeOf(b, tenant, nil, rows...))
	require.NoError(b, err)
	b.rows = append(b.rows, rows...)
	return ref
}

func (b *bench) compact() {
	require.NoError(b, b.Flush(b.Context()))
	b.Trim()
}

func (b *bench) check(text string) {
	requireSameAnswer(b, b.rows, clientOf(b.Store, tenant), query.Instant(text, time.UnixMilli(b.now)))
}

func (b *bench) blockReads() (reads, bytes int64) {
	for _, block := range b.Blocks() {
		reads += block.(*signaltest.Block).Reads.Swap(0)
		bytes += block.(*signaltest.Block).BytesRead.Swap(0)
	}
	return reads, bytes
}

func evaluate(ctx context.Context, scanner signal.Scanner, text string, at int64) (float64, error) {
	statement, err := query.Parse(query.Instant(text, time.UnixMilli(at)))
	if err != nil {
		return 0, err
	}
	result, err := query.Client{Scanner: scanner, Hasher: hasher, Tenant: tenant}.Evaluate(ctx, statement)
	if vector, _ := result.Value.(promql.Vector); len(vector) > 0 {
		return vector[0].F, nil
	}
	return 0, err
}

func (b *bench) count() int {
	n, err := evaluate(b.Context(), b.Scanner(tenant), "sum(count_over_time(m[1d]))", b.now)
	require.NoError(b, err)
	return int(n)
}

func TestHazard18AWriteWithOneKeyInABlockKeepsItsOtherRows(t *testing.T) {
	sig, cut := newAt(new(int64)), cutsWithin(2, "api")[1]
	w := writeOf(t, tenant, nil, scrape(epoch, 0, 40)...)
	var sink signaltest.Sink
	require.NoError(t, sig.Flush(t.Context(), keys.Range{Hi: cut - 1}, w.Chunks, &sink))
	require.Less(t, sink.Blocks[0].Contents().Rows, int64(40))
	tail := sig.NewTail(keys.All, sink.Blocks)
	require.NoError(t, tail.Add(0, w.Chunks))
	count, err := evaluate(t.Context(), onePiece{tail: tail, blocks: sink.Blocks}, "sum(count_over_time(m[1m]))", epoch)
	require.NoError(t, err)
	require.EqualValues(t, 40, count)
}

func TestHazard19ARetryThatArrivesFirstDoesNotHideItsOriginal(t *testing.T) {
	b := newBench(t, nil)
	b.Hide(b.write(scrape(epoch, 0, 5)))
	require.Zero(t, b.count())
	b.write(scrape(epoch, 0, 5))
	require.Equal(t, 5, b.count())
}

func TestHazard20ARetryAfterMergingAndRestartingCountsOnce(t *testing.T) {
	b := newBench(t, nil)
	for i := range int64(2) {
		b.write(scrape(epoch-i, 0, 5))
		b.compact()
	}
	require.NoError(t, b.Merge(t.Context(), forever))
	require.NoError(t, b.Restart(t.Context(), cutsWithin(2, "api"), false))
	b.write(scrape(epoch, 0, 5))
	require.Equal(t, 10, b.count())
	b.compact()
	require.Equal(t, 10, b.count())
	require.NoError(t, b.Merge(t.Context(), forever))
	require.EqualValues(t, 10, b.Blocks()[0].Contents().Rows)
}

func TestTheLastHourOfAMetricThatIsAskedForNeedsNoBlocks(t *testing.T) {
	t.Parallel()
	b := newBench(t, nil)
	for i := range 60 {
		b.now += 2 * minute
		b.write(scrape(b.now, 20*i, 20*i+600))
		if i == 0 {
			b.check("count(m)")
		}
		b.compact()
	}
	for _, restart := range []bool{false, true} {
		if restart {
			require.NoError(t, b.Restart(t.Context(), cutsWithin(2, "api"), true))
		}
		for _, block := range b.Blocks() {
			block.(*signaltest.Block).Forget()
		}
		b.blockReads()
		b.check("sum_over_time(m[65m])")
		reads, _ := b.blockReads()
		require.Zero(t, reads)
		b.check("sum_over_time(m[100m])")
		reads, _ = b.blockReads()
		require.NotZero(t, reads)
	}
}

func TestASmallBlockIsDecodedOnce(t *testing.T) {
	t.Parallel()
	b := newBench(t, nil)
	b.write(scrape(b.now, 0, 600))
	b.compact()
	require.NoError(t, b.Restart(t.Context(), cutsWithin(2, "api"), false))
	for _, first := range []bool{true, false} {
		b.check("sum_over_time(m[100m])")
		reads, _ := b.blockReads()
		require.Equal(t, first, reads > 0)
	}
}

func TestIdleSeriesLeaveMemoryAndSheddingLosesNothing(t *testing.T) {
	t.Parallel()
	now := int64(epoch)
	sig := newAt(&now)
	tail, sink := sig.NewTail(keys.All, nil), new(signaltest.Sink)
	advance := func(rows []row) {
		chunks := writeOf(t, tenant, nil, rows...).Chunks
		require.NoError(t, tail.Add(0, chunks))
		_, err := evaluate(t.Context(), onePiece{tail: tail}, "count(m)", now) // so that it keeps the hour
		require.NoError(t, err)
		require.NoError(t, sig.Flush(t.Context(), keys.All, chunks, sink))
		tail.Trim(t.Context(), func(signal.Ref) signal.Fate { return signal.Compacted })
		now += 10 * minute
	}
	var sizes []int64
	for i := range 60 {
		advance(scrape(now, 200*i, 200*i+400))
		sizes = append(sizes, tail.Bytes())
	}
	require.Less(t, slices.Max(sizes[40:]), slices.Max(sizes[:20])*5/4)
	for range 3 {
		before := tail.Bytes()
		tail.(signal.Warmer).Shed(t.Context())
		require.Less(t, tail.Bytes(), before)
		count, err := evaluate(t.Context(), onePiece{tail: tail, blocks: sink.Blocks}, "sum(count_over_time(m[61m]))", now)
		require.NoError(t, err)
		require.EqualValues(t, 6*400, count)
	}
	for range 10 {
		advance(nil)
	}
	require.Zero(t, tail.Bytes())
}

func TestASelectorReadsLittleOfALargeBlock(t *testing.T) {
	t.Parallel()
	b := newBench(t, nil)
	for name := range 40 {
		rows := scrape(epoch, 0, 2000)
		for i := range rows {
			rows[i].labels = labels.FromStrings("__name__", fmt.Sprint("m", name), "i", strconv.Itoa(i), "job", jobs[i%3]).WithoutEmpty()
			rows[i].f = float64(i * i * name)
		}
		b.write(rows)
	}
	b.compact()
	require.NoError(t, b.Restart(t.Context(), nil, false))
	for _, selector := range []string{`m7`, `m21{job="db",i=~"1.*"}`} {
		b.check(selector)
		_, bytes := b.blockReads()
		require.Less(t, bytes, b.Blocks()[0].Size()/3)
	}
}

func TestAScanStopsWhenItsMemoryIsRefused(t *testing.T) {
	sig, sink := newAt(new(int64)), new(signaltest.Sink)
	chunks := writeOf(t, tenant, nil, scrape(epoch, 0, 20_000)...).Chunks
	require.NoError(t, sig.Flush(t.Context(), keys.All, chunks, sink))
	recent := sig.NewTail(keys.All, nil)
	require.NoError(t, recent.Add(0, chunks))
	for _, piece := range []onePiece{{tail: recent}, {tail: sig.NewTail(keys.All, sink.Blocks), blocks: sink.Blocks}} {
		for _, text := range []string{"m", "sum by (i) (m)"} {
			piece.refuse = refusal.OverLimit.Errorf("no memory")
			_, err := evaluate(t.Context(), piece, text, epoch)
			require.Equal(t, piece.refuse, err)
		}
	}
}

func TestAScanPaysForWhatItPinsOfTheTail(t *testing.T) {
	const points = 20_000
	recent := newAt(new(int64)).NewTail(keys.All, nil).(*shard)
	for i := range points {
		point := row{labels: labels.FromStrings("__name__", "m"), t: epoch - int64(i)}
		require.NoError(t, recent.Add(signal.Ref(i), writeOf(t, tenant, nil, point).Chunks))
	}
	for _, room := range []int64{1 << 30, 200 << 10} {
		var held, most int64
		view := signal.View{Tenant: tenant, Keys: keys.All, Visible: func(signal.Ref) bool { return true }, Blocks: func(_, _ int64) []signal.Block { return nil }}
		view.Charge = func(int64) error { return nil }
		view.Borrow = func(bytes int64) error {
			if held+bytes > room {
				return sched.ErrNoMemory
			}
			held += bytes
			most = max(most, held)
			return nil
		}
		var all series.Filter
		all.MaxTime = epoch
		err := recent.scan(t.Context(), view, &all, func(_ context.Context, _ int, batch series.Batch) error {
			return batch(func(*series.Series) error { return nil })
		})
		if room > points*24 {
			require.NoError(t, err)
			require.Greater(t, most, int64(points*20))
		} else {
			require.ErrorIs(t, err, sched.ErrNoMemory)
		}
		require.Zero(t, held)
	}
}

func TestLongSeriesMergeInPartsAndRetentionIsByTenant(t *testing.T) {
	b := newBench(t, nil)
	for stride := int64(2); stride <= 3; stride++ {
		var rows []row
		for i := range int64(10_000) {
			rows = append(rows, row{labels: labels.FromStrings("__name__", "m"), t: epoch - i*stride, f: float64(i), histogram: int(i % 7 / 6)})
		}
		b.write(rows)
		_, err := b.Commit(writeOf(t, "other", nil, rows...))
		require.NoError(t, err)
		b.compact()
	}
	require.NoError(t, b.Merge(t.Context(), func(name string) int64 { return map[string]int64{"other": epoch - 6}[name] }))
	require.NoError(t, b.Restart(t.Context(), nil, false))
	b.check("m[1h]")
	found, err := New(hasher).Verify(t.Context(), b.Blocks()[0])
	require.NoError(t, err)
	require.EqualValues(t, b.count()+5, found.Rows)
}

// racing is a scanner of one tail, which sees the commits that were added before a scan began.
type racing struct {
	*testing.T
	tail           signal.Tail
	added, trimmed atomic.Int64
	limit          int64
}

func (*racing) Charge(int64) error { return nil }

func (*racing) Pieces(r keys.Range) []keys.Range { return []keys.Range{r} }

func (s *racing) Scan(ctx context.Context, r keys.Range, request []byte) ([][]byte, error) {
	reply, err := s.tail.Scan(ctx, signal.View{
		Tenant: tenant, Keys: r,
		Visible: func(ref signal.Ref) bool {
			if int64(ref) < s.trimmed.Load() {
				s.Errorf("asked about commit %d after it was trimmed", ref)
			}
			return int64(ref) < s.limit
		},
		Blocks: func(_, _ int64) []signal.Block { return nil },
		Charge: func(int64) error { return nil },
		Borrow: func(int64) error { return nil },
	}, request)
	return [][]byte{reply}, err
}

func TestScansRaceWithAddAndTrim(t *testing.T) {
	t.Parallel()
	const commits, width = 150, 700
	var clock, scanned atomic.Int64
	clock.Store(epoch)
	s := &racing{T: t, tail: newMetrics(hasher, clock.Load).NewTail(keys.All, nil)}
	var work sync.WaitGroup
	work.Go(func() {
		for i := range commits {
			require.NoError(t, s.tail.Add(signal.Ref(i), writeOf(t, tenant, nil, scrape(epoch+int64(i)*minute, 50*i, 50*i+width)...).Chunks))
			s.added.Add(1)
		}
	})
	work.Go(func() {
		for done := int64(0); done < commits; runtime.Gosched() {
			done = scanned.Load() // what is trimmed must be inside every running snapshot
			clock.Store(epoch + done*minute)
			s.tail.Trim(t.Context(), signaltest.CompactedBelow(signal.Ref(done)))
			s.trimmed.Store(done)
		}
	})
	for s.limit < commits {
		s.limit = min(s.limit+1, s.added.Load())
		scanned.Store(s.limit)
		count, err := evaluate(t.Context(), s, "sum(count_over_time(m[1h] offset -50m))", epoch+s.limit*minute-1)
		require.NoError(t, err)
		require.EqualValues(t, min(s.limit, 10)*width, count)
	}
	work.Wait()
}

// meeting is a scanner whose scans wait for each other, and can fail.
type meeting struct {
	signal.Scanner
	arrived sync.WaitGroup
	err     error
	bytes   atomic.Int64
}

func (m *meeting) Scan(ctx context.Context, r keys.Range, request []byte) ([][]byte, error) {
	m.arrived.Done()
	m.arrived.Wait()
	replies, err := m.Scanner.Scan(ctx, r, request)
	m.bytes.Add(int64(len(slices.Concat(replies...))))
	return replies, cmp.Or(m.err, err)
}

// It runs in two bubbles, as the core's simulation does.
func TestScansStartTogetherAndAggregateAtThePieces(t *testing.T) {
	for _, failure := range []error{nil, refusal.Busy.Errorf("no memory")} {
		synctest.Test(t, func(t *testing.T) {
			b := newBench(t, cutsWithin(3, "api"))
			b.write(scrape(epoch, 0, 1000))
			b.compact()
			require.NoError(t, b.Merge(t.Context(), forever))
			scanner := &meeting{Scanner: b.Scanner(tenant), err: failure}
			scanner.arrived.Add(4)
			got, err := evaluate(t.Context(), scanner, `avg(m * 2) + count(count_over_time(m[1m])) + sum(topk(1, m)) + scalar(m{i="1"})`, epoch)
			if require.Equal(t, failure, err); err == nil {
				require.EqualValues(t, 999+1000+999+1, got)
				require.Less(t, scanner.bytes.Load(), int64(500))
			}
		})
	}
}

func TestSumsInPartsLoseNothingToRounding(t *testing.T) {
	b := newBench(t, cutsWithin(4, "api"))
	rows := scrape(epoch, 0, 30)
	for i := range rows {
		rows[i].f = []float64{0x1p330, 1, -0x1p330}[i%3]
	}
	b.write(rows)
	b.check("sum(m)")
	b.check("avg(m)")
	b.check("avg(abs(m) * 1e208)")
}

func FuzzScanAndBlocks(f *testing.F) {
	sig, sink := newAt(new(int64)), new(signaltest.Sink)
	rows := append(scrape(1000, 0, 3), row{labels: labels.FromStrings("a", "b"), histogram: 2})
	require.NoError(f, sig.Flush(f.Context(), keys.All, writeOf(f, tenant, nil, rows...).Chunks, sink))
	block := sink.Blocks[0].(*signaltest.Block)
	seeds := recording{onePiece{tail: sig.NewTail(keys.All, sink.Blocks), blocks: sink.Blocks}, func(request []byte) { f.Add(request, block.Data) }}
	for _, text := range []string{`sum(rate(m[1m]))`, `{a=~"b"}`, `m{job="api"}`} {
		_, err := evaluate(f.Context(), seeds, text, 1000)
		require.NoError(f, err)
	}
	f.Fuzz(func(t *testing.T, request, data []byte) {
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		blocks := []signal.Block{&signaltest.Block{Data: data, Holds: block.Holds}}
		_, _ = onePiece{tail: sig.NewTail(keys.All, blocks), blocks: blocks}.Scan(ctx, keys.All, request)
		_, _ = sig.Verify(ctx, blocks[0])
		_ = sig.Merge(ctx, append(blocks, block), forever, new(signaltest.Sink))
	})
}

// recording is a scanner that shows its requests, and claims two pieces unless it is asked about one job.
type recording struct {
	onePiece
	record func(request []byte)
}

func (recording) Pieces(r keys.Range) []keys.Range {
	if r == keys.All {
		return []keys.Range{r, r}
	}
	return []keys.Range{r}
}

func (s recording) Scan(ctx context.Context, r keys.Range, request []byte) ([][]byte, error) {
	s.record(request)
	return s.onePiece.Scan(ctx, r, request)
}

func TestAFunctionThatRefusesItsParameterSaysWhy(t *testing.T) {
	b := newBench(t, nil)
	b.write(append(scrape(epoch-second, 0, 1), scrape(epoch, 0, 1)...))
	_, err := evaluate(t.Context(), b.Scanner(tenant), "double_exponential_smoothing(m[5m], 1, 0.5)", epoch)
	require.ErrorContains(t, err, "invalid smoothing factor")
	require.Equal(t, refusal.Invalid, refusal.Of(err))
}
