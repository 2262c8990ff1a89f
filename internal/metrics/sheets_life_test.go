package metrics

import (
	"context"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql"
	"github.com/stretchr/testify/require"

	"pail/internal/base/keys"
	"pail/internal/metrics/query"
	"pail/internal/metrics/series"
	"pail/internal/signal"
	"pail/internal/signal/signaltest"
)

// seriesRead returns the counter of each path.
func seriesRead(t testing.TB, sig signal.Signal) map[string]float64 {
	registry := prometheus.NewRegistry()
	SheetsOf(sig).Register(registry)
	families, err := registry.Gather()
	require.NoError(t, err)
	read := map[string]float64{}
	for _, family := range families {
		for _, m := range family.Metric {
			if family.GetName() == "pail_tail_series_read_total" {
				read[m.Label[0].GetValue()] = m.Counter.GetValue()
			}
		}
	}
	return read
}

// askedBench has series of m that are scraped in rounds.
type askedBench struct {
	*bench
	sig    signal.Signal
	series int
}

func newAskedBench(t *testing.T, series int) *askedBench {
	b := &askedBench{bench: &bench{T: t, now: epoch}, series: series}
	b.sig = newAt(&b.now)
	b.Store = signaltest.New(b.sig, nil)
	return b
}

func (b *askedBench) valueNow(text string) float64 {
	f, err := evaluate(b.Context(), b.Scanner(tenant), text, b.now)
	require.NoError(b, err)
	return f
}

func (b *askedBench) rounds(count, askings int) {
	for range count {
		b.now += interval
		b.write(scrape(b.now, 0, b.series))
		for range askings {
			b.valueNow("sum(m)")
		}
		b.compact()
	}
}

// paths returns how many series something has read at once, one by one, and without a sheet.
func (b *askedBench) paths(do func()) [3]float64 {
	before := seriesRead(b.T, b.sig)
	do()
	after := seriesRead(b.T, b.sig)
	return [3]float64{after["sheet"] - before["sheet"], after["sheet_singly"] - before["sheet_singly"], after["plain"] - before["plain"]}
}

func (b *askedBench) checked(text string) [3]float64 { return b.paths(func() { b.check(text) }) }

func TestAMetricHasSheetsWhileItIsAskedForMoreOftenThanItIsScraped(t *testing.T) {
	t.Parallel()
	b := newAskedBench(t, 600)
	b.rounds(30, 1)
	require.Zero(t, SheetsOf(b.sig).Bytes())
	for range 20 {
		b.valueNow(`sum(m{i="1"})`)
		b.valueNow(`sum(count_over_time(m[10m]))`)
	}
	require.Zero(t, SheetsOf(b.sig).Bytes(), "neither a few series nor a long window earn sheets")

	b.rounds(30, 2)
	require.Equal(t, [3]float64{600, 0, 0}, b.checked("sum(avg_over_time(m[5m]))"))
	require.Less(t, SheetsOf(b.sig).Bytes(), int64(600*400))
	b.rounds(4, 0)
	require.NotZero(t, SheetsOf(b.sig).Bytes())
	b.rounds(6, 0)
	require.Zero(t, SheetsOf(b.sig).Bytes())
}

func TestSheetsStayWithinTheirBudget(t *testing.T) {
	t.Parallel()
	b := newAskedBench(t, 2048)
	b.rounds(30, 2)
	sheets := SheetsOf(b.sig)
	budget := sheets.Bytes() * 5 / 8
	sheets.Resize(budget)
	for range 4 {
		require.LessOrEqual(t, sheets.Bytes(), budget)
		require.Equal(t, [3]float64{1024, 0, 1024}, b.checked("sum(m)"))
		b.rounds(1, 8)
	}
	sheets.Resize(0)
	require.Zero(t, sheets.Bytes())
}

func TestOneTenantLeavesAnotherRoomForSheets(t *testing.T) {
	t.Parallel()
	const other, few = "other", 20
	b := newAskedBench(t, 4096)
	b.rounds(30, 2)
	askOther := func() [3]float64 {
		return b.paths(func() {
			statement, err := query.Parse(query.Query{Text: "sum(m)", Start: b.now, End: b.now})
			require.NoError(t, err)
			_, err = query.Client{Scanner: b.Scanner(other), Hasher: hasher, Tenant: other}.Evaluate(t.Context(), statement)
			require.NoError(t, err)
		})
	}
	sheets := SheetsOf(b.sig)
	sheets.Resize(sheets.Bytes() * 11 / 10)
	_, err := b.Commit(writeOf(t, other, nil, scrape(b.now, 0, few)...))
	require.NoError(t, err)
	for range 5 {
		askOther()
	}
	require.Equal(t, [3]float64{few, 0, 0}, askOther(), "the large tenant came first")

	b.now += second
	b.valueNow("sum(m)")
	budget := sheets.Bytes() / 2
	sheets.Resize(budget)
	require.LessOrEqual(t, sheets.Bytes(), budget)
	require.Equal(t, [3]float64{few, 0, 0}, askOther(), "the large tenant asked last")
}

func TestTheSheetsOfATailThatHasEndedAreFreed(t *testing.T) {
	b := newAskedBench(t, 10)
	b.rounds(2, 4)
	require.NotZero(t, SheetsOf(b.sig).Bytes())
	require.NoError(t, b.Restart(t.Context(), nil, true))
	b.rounds(26, 0)
	require.Zero(t, SheetsOf(b.sig).Bytes())
}

func TestAnOddRowLeavesTheOthersOnTheirSheet(t *testing.T) {
	b := newAskedBench(t, 100)
	b.rounds(8, 4)
	odd := scrape(b.now-interval, 0, 3)
	odd[0].f = 7                        // a second value
	odd[1].t, odd[1].f = b.now-1, stale // a marker between samples
	odd[2].t, odd[2].f = b.now+1, stale // an end
	b.write(odd)
	b.now += second
	require.Equal(t, [3]float64{98, 1, 1}, b.checked("sum(count_over_time(m[5m]))"))
	b.rounds(26, 2)
	require.Equal(t, [3]float64{100, 0, 0}, b.checked("sum(count_over_time(m[5m]))"))
}

func TestAMarkerOutsideTheSnapshotEndsNoRow(t *testing.T) {
	b := newAskedBench(t, 3)
	b.rounds(8, 4)
	markers := scrape(b.now+interval, 0, 1)
	markers[0].f = stale
	b.Hide(b.write(markers))
	require.Equal(t, [3]float64{3, 0, 0}, b.paths(func() { require.EqualValues(t, 3*8, b.valueNow("sum(count_over_time(m[5m]))")) }))
}

func TestASheetThatWasMadeBeforeTheWarmingGivesWayToItsPoints(t *testing.T) {
	sig, sink := atEpoch(), new(signaltest.Sink)
	require.NoError(t, sig.Flush(t.Context(), keys.All, writeOf(t, tenant, nil, scrape(epoch-2*minute, 0, 5)...).Chunks, sink))
	piece := onePiece{tail: sig.NewTail(keys.All, sink.Blocks), blocks: sink.Blocks}
	require.NoError(t, piece.tail.Add(0, writeOf(t, tenant, nil, scrape(epoch, 0, 5)...).Chunks))
	for range 5 {
		_, err := evaluate(t.Context(), piece, "sum(count_over_time(m[1m]))", epoch)
		require.NoError(t, err)
	}
	require.NotZero(t, seriesRead(t, sig)["sheet"])
	require.NoError(t, warm(t.Context(), piece.tail, sink.Blocks))
	count, err := evaluate(t.Context(), piece, "sum(count_over_time(m[5m]))", epoch)
	require.NoError(t, err)
	require.EqualValues(t, 10, count)
}

func TestAFloodOfPointsInReverseIsLeftToThePlainPath(t *testing.T) {
	t.Parallel()
	b := newAskedBench(t, 100)
	b.write(scrape(b.now, 0, b.series))
	var flood []row
	for ago := range int64(700) {
		flood = append(flood, scrape(b.now-1-ago, 0, b.series)...)
	}
	for some := range slices.Chunk(flood, b.series) {
		b.write(some)
	}
	var last [3]float64
	for range 6 {
		last = b.paths(func() { require.EqualValues(t, 100*701, b.valueNow("sum(count_over_time(m[5m]))")) })
	}
	require.NotZero(t, SheetsOf(b.sig).Bytes())
	require.Equal(t, [3]float64{0, 0, 100}, last)
}

func TestOTLPAndPairsAreTakenFromSheetsAtOnce(t *testing.T) {
	sender, start := series.SentLabels[series.Sender], series.SentLabels[len(series.HiddenLabels)]
	for _, senders := range [][][]string{{{sender, "a", start, "1"}}, {{"__replica__", "a"}}, {{"__replica__", "b"}, {"__replica__", "a"}}} {
		b := newAskedBench(t, 50)
		for range 50 {
			for _, source := range senders {
				b.now += interval / int64(len(senders))
				rows := scrape(b.now, 0, b.series)
				for i := range rows {
					set := labels.NewBuilder(rows[i].labels)
					labels.FromStrings(source...).Range(func(l labels.Label) { set.Set(l.Name, l.Value) })
					rows[i].labels = set.Labels()
				}
				b.write(rows)
			}
			b.valueNow("sum(m) + sum(m) + sum(m)")
			b.compact()
		}
		require.Equal(t, [3]float64{50, 0, 0}, b.paths(func() { require.EqualValues(t, 50*20, b.valueNow("sum(count_over_time(m[5m]))")) }))
	}
}

// Pail's own rules ask through an overlay, which has what their group has just recorded.
func TestARuleAfterARecordingRuleReadsSheets(t *testing.T) {
	b := newAskedBench(t, 100)
	b.rounds(8, 4)
	var overlay query.Overlay
	overlay.Add(promql.Sample{Metric: labels.FromStrings("__name__", "recorded"), T: b.now, F: 2})
	statement, err := query.Parse(query.Query{Text: "sum(count_over_time(m[5m])) / sum(recorded)", Start: b.now, End: b.now})
	require.NoError(t, err)
	require.Equal(t, [3]float64{100, 0, 0}, b.paths(func() {
		result, err := overlay.Evaluate(t.Context(), clientOf(b.Store, tenant), statement)
		require.NoError(t, err)
		require.EqualValues(t, 400, result.Value.(promql.Vector)[0].F)
	}))
}

// stalled is a scanner whose view calls something when it is first asked about a commit.
type stalled struct {
	twoPieces
	meanwhile func()
}

func (s stalled) Scan(ctx context.Context, r keys.Range, request []byte) ([][]byte, error) {
	once := sync.OnceFunc(s.meanwhile)
	s.tail = viewed{s.tail, func(v *signal.View) { v.Visible = func(commit signal.Ref) bool { once(); return commit == 0 } }}
	return s.twoPieces.Scan(ctx, r, request)
}

func TestAddDoesNotWaitForAScanThatHoldsASheet(t *testing.T) {
	sig := atEpoch()
	tail := sig.NewTail(keys.All, nil)
	require.NoError(t, tail.Add(0, writeOf(t, tenant, nil, scrape(epoch-interval, 0, 10)...).Chunks))
	for commit := range signal.Ref(10) {
		add := func() {}
		if SheetsOf(sig).Bytes() > 0 {
			add = func() {
				require.NoError(t, tail.Add(1+commit, writeOf(t, tenant, nil, scrape(epoch-int64(commit), 0, 5)...).Chunks))
			}
		}
		count, err := evaluate(t.Context(), stalled{twoPieces{onePiece{tail: tail}}, add}, "sum(count_over_time(m[5m]))", epoch)
		require.NoError(t, err)
		require.EqualValues(t, 10, count)
	}
	require.NotZero(t, seriesRead(t, sig)["sheet"])
}

func TestScansOfSheetsRaceWithAddTrimAndResize(t *testing.T) {
	t.Parallel()
	const commits, width, scanners, window = 120, 700, 3, 20
	var clock, added atomic.Int64
	var scanned [scanners]atomic.Int64
	clock.Store(epoch)
	sig := newMetrics(hasher, clock.Load)
	tail := sig.NewTail(keys.All, nil)
	slowest := func() int64 { return min(scanned[0].Load(), scanned[1].Load(), scanned[2].Load()) }
	var all [scanners]racing
	var work sync.WaitGroup
	work.Go(func() {
		for i := range int64(commits) {
			for i > slowest()+3 {
				runtime.Gosched()
			}
			at := i ^ 1 // so that every other scrape is late
			rows := append(scrape(epoch+at*interval, 20*int(at), 20*int(at)+width), scrape(epoch, 0, width)[:i%2*9]...)
			require.NoError(t, tail.Add(signal.Ref(i), writeOf(t, tenant, nil, rows...).Chunks))
			added.Add(1)
		}
	})
	work.Go(func() {
		for done := int64(0); done < commits; {
			for done == slowest() {
				runtime.Gosched()
			}
			done = slowest() // what is trimmed must be inside every running snapshot
			clock.Store(epoch + done*interval)
			tail.Trim(t.Context(), signaltest.CompactedBelow(signal.Ref(done)))
			for i := range all {
				all[i].trimmed.Store(done)
			}
			sig.sheets.Resize([]int64{1 << 30, 1 << 30, 1 << 30, 200_000}[done%4])
		}
	})
	for i := range all {
		s := &all[i]
		s.T, s.tail = t, tail
		work.Go(func() {
			defer scanned[i].Store(commits)
			for s.limit < commits {
				for added.Load() < s.limit+2 {
					runtime.Gosched()
				}
				s.limit += 2
				scanned[i].Store(s.limit)
				for _, by := range []string{"", "by (i)", "by (job)"} {
					count, err := evaluate(t.Context(), s, "sum(sum "+by+" (count_over_time(m[5m])))", epoch+(s.limit-1)*interval)
					require.NoError(t, err)
					require.EqualValues(t, min(s.limit, window)*width, count)
				}
			}
		})
	}
	work.Wait()
	require.NotZero(t, seriesRead(t, sig)["sheet"])
}
