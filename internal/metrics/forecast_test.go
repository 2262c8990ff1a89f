package metrics

import (
	"context"
	"math"
	"runtime"
	runtimemetrics "runtime/metrics"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/prometheus/prometheus/model/histogram"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/model/value"
	"github.com/stretchr/testify/require"

	"pail/internal/base/refusal"
	"pail/internal/metrics/chunk"
	"pail/internal/metrics/query"
	"pail/internal/signal"
)

// queryLimit is what one query may keep on a node of 256 MiB.
const queryLimit = 16 << 20

// frontEnd charges as query.session does.
type frontEnd struct {
	signal.Scanner
	used atomic.Int64
}

func (s *frontEnd) Charge(bytes int64) error {
	if s.used.Add(bytes) > queryLimit {
		return refusal.OverLimit.Errorf("the query passes the memory limit")
	}
	return nil
}

// requireBounded requires that a query is refused, or keeps less than the whole node.
func requireBounded(t *testing.T, fill func(*chunk.Builder), q query.Query) {
	b := newBench(t, cutsWithin(2, "api"))
	_, err := b.Commit(build(t, fill))
	require.NoError(t, err)

	live := func() int64 {
		sample := []runtimemetrics.Sample{{Name: "/gc/heap/live:bytes"}}
		runtime.GC()
		runtimemetrics.Read(sample)
		return int64(sample[0].Value.Uint64())
	}
	before := live()
	ctx, stop := context.WithCancel(t.Context())
	var peak int64
	var watcher sync.WaitGroup
	watcher.Go(func() {
		for ctx.Err() == nil {
			if peak = max(peak, live()-before); peak > 24*queryLimit {
				stop()
			}
			time.Sleep(10 * time.Millisecond)
		}
	})
	front := &frontEnd{Scanner: b.Scanner(tenant)}
	err = b.run(ctx, front, q)
	stop()
	watcher.Wait()
	if peak >= 16*queryLimit {
		t.Fatalf("the query held %d MiB and was charged %d MiB, where its limit is %d MiB (it ended with %v)", peak>>20, front.used.Load()>>20, queryLimit>>20, err)
	}
	require.True(t, err == nil || refusal.Of(err) == refusal.OverLimit, err)
}

// Each series takes the labels of every info metric.
func TestInfoStaysWithinAQuerysMemory(t *testing.T) {
	requireBounded(t, func(b *chunk.Builder) {
		for i := range 200 {
			n := strconv.Itoa(i)
			b.Series(labels.FromStrings("__name__", "n"+n+"_info", "job", "api", "instance", "a", "label"+n, strings.Repeat("x", 2000)))
			b.Float(epoch, 1)
		}
		for i := range 1500 {
			b.Series(labels.FromStrings("__name__", "m", "job", "api", "instance", "a", "i", strconv.Itoa(i)))
			b.Float(epoch, 1)
		}
	}, query.Query{Text: `count(info(m, {__name__=~".+_info"}))`, Start: epoch, End: epoch})
}

// A label that group_left copies changes over time, so the result has the product of the sides' series.
func TestGroupLeftStaysWithinAQuerysMemory(t *testing.T) {
	const steps, pods, versions = 1000, 400, 100
	requireBounded(t, func(b *chunk.Builder) {
		for pod := range pods {
			b.Series(labels.FromStrings("__name__", "m", "job", "api", "pod", strconv.Itoa(pod)))
			for step := int64(0); step < steps; step += 4 {
				b.Float(epoch+step*minute, 1)
			}
		}
		for version := range versions {
			b.Series(labels.FromStrings("__name__", "build_info", "job", "api", "version", strconv.Itoa(version)))
			b.Float(epoch+int64(version*steps/versions)*minute, 1)
		}
	}, query.Query{Text: `count(m * on (job) group_left (version) build_info)`, Start: epoch, End: epoch + steps*minute, Step: minute})
}

// The sum of histograms has the buckets of all of them.
func TestSumOfHistogramsStaysWithinAQuerysMemory(t *testing.T) {
	const histograms, buckets = 40, 150
	requireBounded(t, func(b *chunk.Builder) {
		b.Series(labels.FromStrings("__name__", "h", "job", "api"))
		for i := range histograms {
			b.Histogram(epoch-int64(i), &histogram.FloatHistogram{
				Schema: 8, Count: buckets, PositiveBuckets: slices.Repeat([]float64{1}, buckets),
				PositiveSpans: []histogram.Span{{Offset: int32(i * buckets), Length: buckets}},
			})
		}
	}, query.Query{Text: `histogram_quantile(0.5, sum_over_time(h[1h]))`, Start: epoch, End: epoch + 800_000, Step: 100})
}

// fillJoins writes series of many pods that last, and of versions that each have ten steps.
func fillJoins(b *chunk.Builder) {
	for pod := range 2000 {
		b.Series(labels.FromStrings("__name__", "m", "job", "api", "instance", "a", "pod", strconv.Itoa(pod)))
		b.Float(epoch, 1)
	}
	for version := range 20 {
		b.Series(labels.FromStrings("__name__", "target_info", "job", "api", "instance", "a", "version", strconv.Itoa(version), "notes", strings.Repeat("x", 10_000)))
		b.Float(epoch+int64(version)*10, 1)
		b.Float(epoch+int64(version+1)*10, math.Float64frombits(value.StaleNaN))
	}
	for i := range 100 {
		b.Series(labels.FromStrings("__name__", "h", "job", "api", "i", strconv.Itoa(i)))
		b.Histogram(epoch, &histogram.FloatHistogram{
			Schema: 8, Count: 20, PositiveBuckets: slices.Repeat([]float64{1}, 20), PositiveSpans: []histogram.Span{{Offset: int32(i * 20), Length: 20}},
		})
	}
	for i := range 100 {
		b.Series(labels.FromStrings("__name__", "long", "job", "api", "i", strconv.Itoa(i), "notes", strings.Repeat("x", 30_000)))
		b.Float(epoch, 1)
	}
}

func TestWhatIsMadeByJoiningStaysWithinAQuerysMemory(t *testing.T) {
	for _, text := range []string{
		`count(info(m))`,
		`count(m * on (job) group_left target_info)`,
		`count(target_info * ignoring (version, notes, pod) group_right m)`,
		`count(m{pod=~"1.."} * on () group_left sum(h))`,
		`count(count_values without () ("v", long * time()))`,
	} {
		t.Run(text, func(t *testing.T) {
			requireBounded(t, fillJoins, query.Query{Text: text, Start: epoch, End: epoch + 199, Step: 1})
		})
	}
}

func TestOrdinaryJoinsAndSumsAreChargedForWhatTheyMake(t *testing.T) {
	const pods, steps = 500, 200
	b := newBench(t, cutsWithin(2, "api"))
	_, err := b.Commit(build(t, func(b *chunk.Builder) {
		for pod := range pods {
			// Ten pods of one version run at a time.
			at := epoch + int64(pod/10)*6*minute
			for _, name := range []string{"m", "target_info"} {
				b.Series(labels.FromStrings("__name__", name, "job", "api", "instance", strconv.Itoa(pod), name, "x"))
				b.Float(at, 1)
			}
			b.Series(labels.FromStrings("__name__", "build_info", "job", "api", "version", strconv.Itoa(pod/10)))
			b.Float(at, 1)
			b.Series(labels.FromStrings("__name__", "h", "job", "api", "instance", strconv.Itoa(pod/10)))
			b.Histogram(at+int64(pod), &histogram.FloatHistogram{
				Schema: 3, Count: 20, PositiveBuckets: slices.Repeat([]float64{1}, 20), PositiveSpans: []histogram.Span{{Offset: int32(pod % 10), Length: 20}},
			})
		}
	}))
	require.NoError(t, err)
	for _, text := range []string{
		`m * on (job, instance) group_left (target_info) target_info`,
		`m * on (job) group_left (version) build_info`,
		`build_info * on (job) group_right (version) m`,
		`m / on () group_left sum(m)`,
		`info(m)`,
		`histogram_quantile(0.9, sum by (job) (sum_over_time(h[5m])))`,
		`m * on (job) group_left histogram_quantile(0.9, sum by (job) (h))`,
	} {
		q := query.Query{Text: text, Start: epoch, End: epoch + steps*minute, Step: minute}
		require.NoError(t, b.run(t.Context(), &frontEnd{Scanner: b.Scanner(tenant)}, q), text)
	}
}

func TestInfoMayLookUpMoreInstancesThanAQueryMayName(t *testing.T) {
	b := newBench(t, cutsWithin(2, "api"))
	var rows []row
	for i := range 500 {
		instance := strconv.Itoa(i) + strings.Repeat("x", 1000)
		rows = append(rows, row{labels: labels.FromStrings("__name__", "m", "job", "api", "instance", instance), t: epoch, f: 1})
	}
	b.write(rows)
	b.check("count(info(m))")
}

func TestOneTargetThatKeepsRestartingDoesNotMakeInfoCostly(t *testing.T) {
	const steps = 60
	b := newBench(t, cutsWithin(2, "api"))
	_, err := b.Commit(build(t, func(b *chunk.Builder) {
		for pod := range 2000 {
			b.Series(labels.FromStrings("__name__", "m", "job", "api", "instance", strconv.Itoa(pod)))
			b.Float(epoch, 1)
			b.Series(labels.FromStrings("__name__", "target_info", "job", "api", "instance", strconv.Itoa(pod), "pid", "0"))
			b.Float(epoch, 1)
		}
		for pid := range 30 {
			b.Series(labels.FromStrings("__name__", "target_info", "job", "api", "instance", "0", "pid", strconv.Itoa(pid+1)))
			b.Float(epoch+int64(pid+1)*2000, 1)
		}
	}))
	require.NoError(t, err)
	q := query.Query{Text: "sum by (pid) (info(m))", Start: epoch, End: epoch + steps*1000, Step: 1000}
	require.NoError(t, b.run(t.Context(), &frontEnd{Scanner: b.Scanner(tenant)}, q))
}

func TestAQueryThatStartsAgainPaysOnceForItsResults(t *testing.T) {
	b := newBench(t, cutsWithin(2, "api"))
	_, err := b.Commit(build(t, func(b *chunk.Builder) {
		for i := range int32(100) {
			h := histogram.FloatHistogram{
				Schema: 3, Count: 20, PositiveBuckets: slices.Repeat([]float64{1}, 20), PositiveSpans: []histogram.Span{{Offset: 2, Length: 20}},
			}
			if i == 99 { // the last that is read must be aligned with the others
				h.Schema = 0
				h.ZeroThreshold = 2
			}
			b.Series(labels.FromStrings("__name__", "h", "job", "api", "i", strconv.Itoa(int(i))))
			b.Histogram(epoch, &h)
		}
	}))
	require.NoError(t, err)
	front := &frontEnd{Scanner: b.Scanner(tenant)}
	require.NoError(t, b.run(t.Context(), front, query.Query{Text: "sum(h)", Start: epoch, End: epoch + 300, Step: 1}))
	require.Greater(t, front.used.Load(), int64(queryLimit/2))
}
