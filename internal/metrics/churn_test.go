package metrics

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"strconv"
	"sync"
	"testing"
	"time"

	"github.com/prometheus/prometheus/model/histogram"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/stretchr/testify/require"

	"pail/internal/base/keys"
	"pail/internal/metrics/query"
	"pail/internal/signal"
	"pail/internal/signal/signaltest"
)

var churnSeeds = flag.Uint64("churn.seeds", 2, "how many histories TestSeriesKeepTheirLabelsAndPointsWhileTheyComeAndGo draws")

// churningScrape has the pods numbered from first up to end. Their first metric takes several groups, and the others several batches.
func churningScrape(d dice, at int64, first, end int) (rows []row) {
	for pod := first; pod < end; pod++ {
		names := []string{"m", fmt.Sprint("n", pod%110)}
		for _, name := range names[:1+pod%3/2] {
			set := labels.FromStrings("__name__", name, "job", "api", "pod", strconv.Itoa(pod), fmt.Sprint("l", pod/40%70), strconv.Itoa(pod%7))
			rows = append(rows, row{labels: set, t: at, f: float64(d.IntN(100))})
		}
	}
	if d.IntN(2) == 0 {
		d.Shuffle(len(rows), func(i, j int) { rows[i], rows[j] = rows[j], rows[i] })
	}
	return rows
}

func wideHistogram(buckets int) *histogram.FloatHistogram {
	return &histogram.FloatHistogram{
		CounterResetHint: histogram.GaugeType, Count: float64(buckets), Sum: float64(buckets),
		PositiveSpans: []histogram.Span{{Length: uint32(buckets)}}, PositiveBuckets: slices.Repeat([]float64{1}, buckets),
	}
}

// flood has earlier points of some rows' series: floats, or histograms that may be more than a sheet's inbox takes.
func flood(d dice, of []row) (rows []row) {
	buckets, step := oneOf(d, 0, 0, 10, 12_000), oneOf[int64](d, 7, 20*second+1)
	whole := wideHistogram(buckets)
	for _, r := range of[:min(len(of), 12)] {
		for range 1 + d.IntN(40) {
			if r.t -= step; buckets > 0 {
				r.histogram, r.whole = buckets, whole
			}
			rows = append(rows, r)
		}
	}
	return rows
}

// Series are created while a trim evicts others, and between a service's new symbols and its groups' move to them.
func TestSeriesKeepTheirLabelsAndPointsWhileTheyComeAndGo(t *testing.T) {
	t.Parallel()
	for seed := range *churnSeeds {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			d, now := dice{rand.New(rand.NewPCG(seed, 61))}, int64(epoch)
			sig := newAt(&now)
			piece := onePiece{tail: sig.NewTail(keys.All, nil)}
			var all naive
			var unflushed []signal.Chunk
			var next signal.Ref
			add := func(rows []row) {
				chunks := writeOf(t, tenant, oneOf(d, nil, cutsWithin(3, "api")), rows...).Chunks
				for range oneOf(d, 1, 1, 2) { // with a retry
					require.NoError(t, piece.tail.Add(next, chunks))
					next++
				}
				all, unflushed = append(all, rows...), append(unflushed, chunks...)
			}
			first := 0
			for range 16 {
				now += oneOf[int64](d, interval, interval, 40*minute, 80*minute)
				all = slices.DeleteFunc(all, func(r row) bool { return r.t < now-5*minute })
				var sink signaltest.Sink
				require.NoError(t, sig.Flush(t.Context(), keys.All, unflushed, &sink))
				piece.blocks, unflushed = append(piece.blocks, sink.Blocks...), nil
				flushed := signaltest.CompactedBelow(next)

				first = max(0, first+oneOf(d, 0, 30, 700, 2000, -900))
				rows := churningScrape(d, now, first, first+oneOf(d, 40, 600, 1700))
				early := d.IntN(len(rows))
				add(rows[:early])
				var trimming sync.WaitGroup
				trimming.Go(func() { piece.tail.Trim(t.Context(), flushed) })
				if d.IntN(2) == 0 {
					trimming.Wait()
				}
				for some := range slices.Chunk(rows[early:], 1+d.IntN(400)) {
					add(some)
				}
				trimming.Wait()

				for range 6 { // which earns sheets
					_, err := evaluate(t.Context(), piece, "sum(count_over_time(m[5m]))", now)
					require.NoError(t, err)
				}
				add(flood(d, rows))
				add(churningScrape(d, now, first+1700, first+1720))
				label := fmt.Sprint("l", first/40%70)
				for _, text := range []string{`{job="api"}`, "sum by (pod) (count_over_time(m[5m]))", "count by (" + label + ") (m)", "count(m{" + label + `="3"})`} {
					requireSameAnswer(t, all, query.Client{Scanner: piece, Hasher: hasher, Tenant: tenant}, query.Instant(text, time.UnixMilli(now)))
				}
			}
			require.NotZero(t, seriesRead(t, sig)["sheet"])
		})
	}
}

func TestHistogramsThatOverflowAnInboxAreReadAllTheSame(t *testing.T) {
	const buckets = 12_000
	b := newAskedBench(t, 100)
	b.rounds(8, 4)
	require.Equal(t, [3]float64{100, 0, 0}, b.checked("sum(count_over_time(m[5m]))"))
	large := scrape(b.now-1, 0, b.series)
	for i := range large {
		large[i].histogram, large[i].whole = buckets, wideHistogram(buckets)
	}
	b.write(large)
	b.check("sum(count_over_time(m[5m]))")
}
