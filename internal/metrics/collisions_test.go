package metrics

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"testing"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/stretchr/testify/require"
	"go.opentelemetry.io/collector/pdata/pmetric"

	"pail/internal/base/keys"
	"pail/internal/metrics/query"
	"pail/internal/metrics/series"
	"pail/internal/signal"
)

// counting returns the requests of a process that counts one job a second from its start, and reports between two times.
func (p process) counting(t *testing.T, start, first, last int64) (writes []signal.Write) {
	for at := first; at <= last; at += 10 * second {
		writes = append(writes, p.write(t, func(metrics pmetric.MetricSlice) {
			addSum(metrics, pmetric.AggregationTemporalityCumulative, start, at, (at-start)/second)
		}))
	}
	return writes
}

func (p process) gauging(t *testing.T, first, last int64) (writes []signal.Write) {
	for at := first; at <= last; at += 10 * second {
		writes = append(writes, p.write(t, func(metrics pmetric.MetricSlice) {
			m := metrics.AppendEmpty()
			m.SetName("heat")
			spanning(m.SetEmptyGauge().DataPoints().AppendEmpty(), at, at).SetIntValue(1)
		}))
	}
	return writes
}

func benchOf(t *testing.T, writes ...[]signal.Write) *bench {
	b := newBench(t, cutsWithin(3, "api"))
	b.deliver(rand.New(rand.NewPCG(1, 2)), slices.Concat(writes...))
	return b
}

const (
	long  = epoch - 1000*minute
	begin = epoch - 10*minute
)

func TestSendersThatRunSideBySideAreKeptApart(t *testing.T) {
	for name, c := range map[string]struct {
		other         process
		start, offset int64
		label         string
	}{
		"scopes":                 {process{"a", "grpc"}, long, 0, `otel_scope_name="grpc"`},
		"scopes by turns":        {process{"a", "grpc"}, long, 3 * second, `otel_scope_name="http"`},
		"pods":                   {process{"b", "http"}, begin - minute, 5 * second, "otel_sender_id="},
		"pods that began as one": {process{"b", "http"}, long, 0, "otel_sender_id="},
	} {
		t.Run(name, func(t *testing.T) {
			one := process{"a", "http"}
			b := benchOf(t, one.counting(t, long, begin, epoch), c.other.counting(t, c.start, begin-c.offset, epoch),
				one.gauging(t, begin, epoch), c.other.gauging(t, begin-c.offset, epoch))
			named := b
			if c.label == "otel_sender_id=" {
				b = b.warningOf(ofSharedInstance)
			}
			b.everywhere(func() {
				b.requireSteady("sum(rate(jobs_total[2m]))", 2, 1e-9, begin+3*minute, epoch, 7*second)
				require.Equal(t, []float64{2}, b.values("count(jobs_total)", begin), "with one point of each")
				b.requireSteady("sum(heat)", 2, 0, begin, epoch, 7*second)
				require.Equal(t, []float64{2}, b.values("sum(heat)", begin), "with one point of each")
				require.Equal(t, []float64{2}, b.values(`sum(count_over_time({__name__=~"heat|cold"}[10s]))`, epoch))
				require.Equal(t, []float64{1}, named.values(`count(heat{otel_scope_name="http", otel_sender_id!=""}) > bool 0`, epoch))
				require.Contains(t, b.listed("jobs_total"), c.label)
				require.NotContains(t, b.listed("jobs_total"), `job="api"}`)
			})
		})
	}
}

func TestOrdinarySendersGetNoWarningAndKeepTheirLabels(t *testing.T) {
	const middle = epoch - 5*minute
	one := process{"a", "http"}
	for name, next := range map[string]struct {
		process
		start int64
	}{
		"a restart":              {one, middle + 2*second},
		"a restart in a new pod": {process{"b", "http"}, middle + 2*second},
		"a new attribute":        {process{"b", "http"}, long},
		"a start that wavers":    {one, long - 1},
	} {
		t.Run(name, func(t *testing.T) {
			b := benchOf(t, one.counting(t, long, begin, middle), next.counting(t, next.start, middle+10*second, epoch),
				one.gauging(t, begin, middle), next.gauging(t, middle+10*second, epoch-2*minute), one.gauging(t, epoch-minute, epoch))
			b.everywhere(func() {
				b.requireSteady("rate(jobs_total[2m])", 1, 0.03, begin+3*minute, epoch, 7*second)
				b.requireSteady("sum(heat)", 1, 0, begin, epoch, 7*second)
				require.Equal(t, `[{__name__="heat", instance="0", job="api"} {__name__="jobs_total", instance="0", job="api"}]`, b.listed(`{__name__=~"heat|jobs_total"}`))
			})
		})
	}
}

func TestOrdinarySendersGetNoWarning(t *testing.T) {
	random := rand.New(rand.NewPCG(3, 4))
	var rows []row
	for i := range 200 {
		var count float64
		for k := range int64(200) {
			if count += float64(random.IntN(1 + i)); random.IntN(30) == 0 || i%10 == 0 && k%3 == 0 {
				count = 0
			}
			at := begin + k*interval + random.Int64N(50)
			if i%4 == 0 { // federated from a server that scrapes every 10 s
				at -= k * interval % (10 * second)
			}
			if random.IntN(40) > 0 {
				rows = append(rows, row{labels: labels.FromStrings("__name__", "jobs_total", "i", fmt.Sprint(i)), t: at, f: count},
					row{labels: labels.FromStrings("__name__", "threads_total", "i", fmt.Sprint(i)), t: at, f: 1000 + random.NormFloat64()})
			}
		}
	}
	b := newBench(t, nil)
	b.write(rows)
	b.write(rows[:1000])
	b.write([]row{{labels: rows[0].labels, t: rows[0].t, f: stale}})
	for _, text := range []string{"sum(rate(jobs_total[1m]))", "sum(jobs_total)", "max(threads_total)"} {
		require.NotEmpty(t, b.values(text, begin, begin+200*interval, minute))
	}
}

func TestWhatNothingTellsApartIsWarnedOfInEveryAnswer(t *testing.T) {
	one := process{"a", "http"}
	set := labels.FromStrings("__name__", "jobs_total", "job", "api")
	pair := func(offset, skew int64, higher float64) (writes []signal.Write) {
		for at := int64(begin); at <= epoch; at += interval {
			writes = append(writes, writeOf(t, tenant, nil, row{labels: set, t: at - offset, f: higher + float64(at-offset-long)/100}),
				writeOf(t, tenant, nil, row{labels: set, t: at, f: float64(at-skew-long) / 100}))
		}
		return writes
	}
	twice := func(a, b row) []signal.Write {
		a.labels, a.t, b.labels, b.t = set, epoch, set, epoch
		return []signal.Write{writeOf(t, tenant, nil, a, row{labels: set, t: epoch - second}), writeOf(t, tenant, nil, b)}
	}
	for name, c := range map[string]struct {
		writes  []signal.Write
		warning string
	}{
		"equal resources":           {append(one.counting(t, long, begin-5*second, epoch), one.counting(t, begin-minute, begin, epoch)...), twoSenders},
		"a point of each":           {append(one.counting(t, long, epoch-second, epoch), one.counting(t, begin, epoch, epoch)...), twoSenders},
		"a pair without labels":     {pair(500, second, 0), twoSenders},
		"a pair almost in step":     {pair(7*second, 0, 0), twoSenders},
		"two remote writers":        {pair(interval/2, 0, 1e6), twoSenders},
		"deltas of equal intervals": {[]signal.Write{one.deltas(t, begin, epoch, 2), one.deltas(t, begin, epoch, 4)}, twoSenders},
		"two floats":                {twice(row{f: 3}, row{f: 7}), twoValues},
		"two histograms":            {twice(row{histogram: 3}, row{histogram: 7}), twoValues},
		"one of each":               {twice(row{f: 3}, row{histogram: 7}), twoValues},
	} {
		t.Run(name, func(t *testing.T) {
			b := benchOf(t, c.writes)
			b.everywhere(func() {
				for _, text := range []string{"jobs_total", "sum(rate(jobs_total[2m]))", "topk(1, jobs_total > 0)", "count(jobs_total) + vector(1)", "jobs_total[5m]"} {
					require.Contains(t, fmt.Sprint(b.ask(text, epoch).Warnings), c.warning, text)
				}
			})
		})
	}
}

// The first is a series as format 2 stored it, without a source.
func TestASeriesGoesOnWhenItGetsASource(t *testing.T) {
	var old []row
	for at := int64(begin); at < epoch-5*minute; at += 10 * second {
		old = append(old, row{labels: labels.FromStrings("__name__", "jobs_total", "job", "api", "instance", "0"), t: at, f: float64(at-long) / second})
	}
	b := newBench(t, cutsWithin(3, "api"))
	b.write(old)
	b.compact()
	require.NoError(t, b.Restart(t.Context(), nil, false))
	_, err := b.Commit(process{"a", "http"}.counting(t, long, epoch-5*minute, epoch)...)
	require.NoError(t, err)
	b.everywhere(func() { b.requireSteady("rate(jobs_total[2m])", 1, 1e-9, begin+3*minute, epoch, 7*second) })
	_, err = b.Commit(process{"a", "grpc"}.counting(t, long, epoch-5*minute, epoch)...)
	require.NoError(t, err)
	require.Equal(t, []float64{2}, b.values("count(jobs_total)", epoch-4*minute))
}

func TestAShortWindowSeesWhetherTwoSendersTakeTurns(t *testing.T) {
	var turns, runs []signal.Write
	for at := int64(begin); at <= epoch; at += minute {
		turns = slices.Concat(turns, process{"a", "app"}.gauging(t, at, at), process{"b", "app"}.gauging(t, at-45*second, at-45*second))
		runs = append(runs, process{fmt.Sprint("run ", at), "app"}.gauging(t, at, at)...)
	}
	b := benchOf(t, turns).warningOf(ofSharedInstance)
	b.everywhere(func() { require.Equal(t, []float64{1, 1}, b.values("count_over_time(heat[1m])", epoch)) })
	b = benchOf(t, runs)
	b.everywhere(func() { require.Equal(t, []float64{2}, b.values("count_over_time(heat[2m])", epoch)) })
}

func TestACounterThatKeepsCrashingGetsNoWarning(t *testing.T) {
	random := rand.New(rand.NewPCG(5, 6))
	for _, c := range []struct {
		name          string
		crashes, down func(k int64) bool
	}{
		{"at random", func(int64) bool { return random.IntN(4) == 0 }, func(int64) bool { return false }},
		{"every other scrape", func(k int64) bool { return k%2 == 0 }, func(int64) bool { return false }},
		{"and backs off", func(k int64) bool { return k%14 == 0 }, func(k int64) bool { return k%14 > 1 }},
	} {
		t.Run(c.name, func(t *testing.T) {
			var rows []row
			for i := range 20 {
				var count float64
				for k := range int64(200) {
					if c.crashes(k) {
						count = 0
					}
					if count += float64(100 + random.IntN(100)); !c.down(k) {
						rows = append(rows, row{labels: labels.FromStrings("__name__", "jobs_total", "i", fmt.Sprint(i)), t: begin + k*interval, f: count})
					}
				}
			}
			b := newBench(t, nil)
			b.write(rows)
			require.NotEmpty(t, b.values("sum(rate(jobs_total[1m]))", begin, begin+200*interval, minute))
			for at := int64(begin + 5*minute); at < begin+200*interval; at += minute {
				require.NotEmpty(t, b.values("sum(rate(jobs_total[5m]))", at))
			}
		})
	}
}

func TestAProcessThatKeepsCrashingIsOneSeries(t *testing.T) {
	var twice, once []signal.Write
	for at := int64(begin); at < epoch; at += 40 * second {
		twice = append(twice, process{"a", "app"}.counting(t, at-10*second, at, at+10*second)...)
	}
	for at := int64(begin); at <= epoch; at += 12 * second {
		once = append(once, process{fmt.Sprint("life ", at), "app"}.gauging(t, at, at)...)
	}
	b := benchOf(t, twice, once)
	for _, text := range []string{"count(jobs_total)", "count(rate(jobs_total[2m]))", "sum(heat)"} {
		b.requireSteady(text, 1, 0, begin+2*minute, epoch, 7*second)
		require.Equal(t, []float64{1}, b.values(text, epoch), text)
	}
}

func TestAPodThatRestartsBesideAnotherCountsOnce(t *testing.T) {
	const stop = begin + 3*minute
	for name, c := range map[string]struct{ first, rightFrom int64 }{
		"after its interval": {stop + 12*second, stop},
		"at once":            {stop + 2*second, stop + 10*second},
		"after a while":      {stop + 92*second, stop + 92*second},
		"before it stops":    {stop - 38*second, stop + 35*second},
	} {
		t.Run(name, func(t *testing.T) {
			b := benchOf(t, process{"a", "app"}.gauging(t, begin-5*second, epoch), process{"b", "app"}.gauging(t, begin, stop),
				process{"b again", "app"}.gauging(t, c.first, epoch)).warningOf(ofSharedInstance)
			b.everywhere(func() {
				b.requireSteady("sum(heat)", 2, 0, c.rightFrom, epoch, 7*second)
				for at := c.rightFrom; at <= epoch; at += second {
					require.Equal(t, []float64{2}, b.values("sum(heat)", at), "%d s after the stop", (at-stop)/second)
				}
			})
		})
	}
}

func TestPodsThatJoinOrAreSlowOrAreAllCutOffStayCounted(t *testing.T) {
	var slow []signal.Write
	for at := int64(begin + minute); at <= epoch; at += minute {
		slow = append(slow, process{"slow", "app"}.gauging(t, at, at)...)
	}
	const joins = begin + 3*minute + 2*second
	b := benchOf(t, slow, process{"a", "app"}.gauging(t, begin-5*second, epoch), process{"new", "app"}.gauging(t, joins, epoch)).warningOf(ofSharedInstance)
	for at := int64(begin + 70*second); at <= epoch+4*minute; at += 3 * second {
		want := 2.0
		if at >= joins {
			want++
		}
		require.Equal(t, []float64{want}, b.values("sum(heat)", at), "at %d s", (at-begin)/second)
	}
}

func TestASeriesThatIsReadAgainIsNotMistakenForOneWithMoreLabels(t *testing.T) {
	other := process{"a", "app"}.write(t, func(metrics pmetric.MetricSlice) {
		m := metrics.AppendEmpty()
		m.SetName("heat")
		point := spanning(m.SetEmptyGauge().DataPoints().AppendEmpty(), epoch-second, epoch-second)
		point.SetIntValue(1)
		point.Attributes().PutStr("room", "cellar")
	})
	b := benchOf(t, process{"a", "app"}.gauging(t, begin, epoch-30*second), process{"b", "app"}.gauging(t, epoch-20*second, epoch), []signal.Write{other})
	b.everywhere(func() {
		require.Equal(t, []float64{7}, b.values("sum by (instance) (count_over_time(heat[1m]))", epoch))
	})
}

// sourceless returns what a build before format 3 stored of process.counting.
func sourceless(start, first, last int64, more ...string) (rows []row) {
	for at := first; at <= last; at += 10 * second {
		set := labels.FromStrings(append([]string{"__name__", "jobs_total", "job", "api", "instance", "0"}, more...)...)
		rows = append(rows, row{labels: set, t: at, f: float64((at - start) / second)})
	}
	return rows
}

func TestCollidingSendersThatRetryAcrossTheUpgradeCountOnce(t *testing.T) {
	for _, offset := range []int64{0, 3 * second} {
		old := writeOf(t, tenant, nil, append(sourceless(long, begin, epoch), sourceless(begin-minute, begin-offset, epoch)...)...)
		b := benchOf(t, []signal.Write{old}, process{"a", "app"}.counting(t, long, begin, epoch), process{"b", "app"}.counting(t, begin-minute, begin-offset, epoch)).warningOf(ofSharedInstance)
		b.everywhere(func() {
			b.requireSteady("sum(rate(jobs_total[2m]))", 2, 1e-9, begin+3*minute, epoch, 7*second)
			require.Equal(t, []float64{122}, b.values("sum(count_over_time(jobs_total[1h]))", epoch))
		})
	}
}

func TestASeriesGoesOnWhenItsScopeMovesFromALabelToOTLP(t *testing.T) {
	const middle = epoch - 2*minute
	old := writeOf(t, tenant, nil, sourceless(long, begin, middle, "otel_scope_name", "http")...)
	b := benchOf(t, []signal.Write{old}, process{"a", "http"}.counting(t, long, middle+10*second, epoch), process{"a", "grpc"}.counting(t, long, middle, epoch))
	b.everywhere(func() {
		b.requireSteady(`count(jobs_total{otel_scope_name="http"})`, 1, 0, begin, epoch, 7*second)
		require.Equal(t, []float64{61}, b.values(`count_over_time(jobs_total{otel_scope_name="http"}[1h])`, epoch))
		require.Equal(t, []float64{13, 61}, b.values(`count_over_time(jobs_total[1h])`, epoch))
	})
}

func TestASenderHasTheSameLabelsOnBothSidesOfAnOperator(t *testing.T) {
	for _, other := range []process{{"b", "http"}, {"a", "grpc"}} {
		b := benchOf(t, process{"a", "http"}.counting(t, long, begin, epoch), other.counting(t, long, begin-second, epoch), other.gauging(t, begin-second, epoch))
		b.everywhere(func() {
			for _, text := range []string{"heat / rate(jobs_total[2m])", "sum without (instance) (heat) / sum without (instance) (rate(jobs_total[2m]))", "count(jobs_total unless heat)"} {
				values := b.graph("sum("+text+")", epoch-minute, epoch, minute)
				require.InDeltaMapValues(t, map[int64]float64{epoch - minute: 1, epoch: 1}, values, 1e-9, text)
			}
		})
	}
}

func TestTheBucketsOfAScopeStayTogether(t *testing.T) {
	var writes []signal.Write
	for scope, bound := range map[string]float64{"grpc": 5, "http": 9} {
		writes = append(writes, process{"a", scope}.write(t, func(metrics pmetric.MetricSlice) {
			addClassic(metrics, pmetric.AggregationTemporalityCumulative, []float64{1, bound}, 0, 10, 0)
		}))
	}
	for _, text := range []string{"%s", "%s * on (job, instance) group_left target_info", "info(%s)", "%s and on (job) target_info"} {
		require.Equal(t, []float64{3, 5}, benchOf(t, writes).values(fmt.Sprintf(text, "histogram_quantile(0.5, wait_bucket)"), epoch), text)
	}
}

func addClassic(metrics pmetric.MetricSlice, temporality pmetric.AggregationTemporality, bounds []float64, counts ...uint64) {
	m := metrics.AppendEmpty()
	m.SetName("wait")
	m.SetEmptyHistogram().SetAggregationTemporality(temporality)
	point := spanning(m.Histogram().DataPoints().AppendEmpty(), epoch-minute, epoch)
	point.ExplicitBounds().FromRaw(bounds)
	point.BucketCounts().FromRaw(counts)
}

// relayed returns the exports of one process, each with the attributes that a collector gave it.
func relayed(t *testing.T, podOf func(export int64) string) (writes []signal.Write) {
	for k := range int64(61) {
		p, at := process{podOf(k), "app"}, begin+k*10*second
		writes = slices.Concat(writes, p.gauging(t, at, at), p.counting(t, long, at, at))
	}
	return writes
}

func TestAProcessCountsOnceThoughSomeOfItsExportsLackAnAttribute(t *testing.T) {
	for _, lacking := range [][]int64{{40}, {20, 45}, {30, 31, 50}} {
		b := benchOf(t, relayed(t, func(export int64) string { return fmt.Sprint(slices.Contains(lacking, export)) }))
		for _, text := range []string{"sum(heat)", `sum(heat{otel_sender_id!=""})`, "sum(rate(jobs_total[2m]))"} {
			b.requireSteady(text, 1, 1e-9, begin+2*minute, epoch, 7*second)
			b.graph(text, begin+2*minute, epoch, 7*second)
		}
	}
}

func TestARatioOutlastsAnOverlapOfProcessesWithEqualResources(t *testing.T) {
	var one process
	b := benchOf(t, one.counting(t, long, begin, begin+3*minute), one.counting(t, begin+minute, begin+2*minute-3*second, epoch), one.gauging(t, begin, epoch))
	require.InDelta(t, 1, b.graph("sum(rate(jobs_total[1m]) / heat)", begin+minute, epoch, 9*minute)[epoch], 1e-9)
}

func TestOneCounterWithTwoStartsCountsOnce(t *testing.T) {
	b := benchOf(t, []signal.Write{process{}.write(t, func(metrics pmetric.MetricSlice) {
		for k := range int64(61) {
			addSum(metrics, pmetric.AggregationTemporalityCumulative, long, begin+k*10*second-200, 1001+10*k)
			addSum(metrics, pmetric.AggregationTemporalityCumulative, long+minute, begin+k*10*second, 1000+10*k)
		}
	})})
	require.EqualValues(t, 1600, b.value("sum(jobs_total)"))
}

func TestACollisionPartsNoSeriesFromItsPartnerOfAnotherScope(t *testing.T) {
	gauge := func(scope, name, room string) signal.Write {
		return process{"a", scope}.write(t, func(metrics pmetric.MetricSlice) {
			m := metrics.AppendEmpty()
			m.SetName(name)
			point := spanning(m.SetEmptyGauge().DataPoints().AppendEmpty(), epoch, epoch)
			point.SetIntValue(1)
			point.Attributes().PutStr("room", room)
		})
	}
	b := benchOf(t, []signal.Write{gauge("pool", "used", "1"), gauge("settings", "most", "1"), gauge("pool", "used", "2"), gauge("plugin", "used", "2")})
	require.Equal(t, map[int64]float64{epoch: 1}, b.graph("used / most", epoch, epoch, minute))
}

// scanCounter counts a query's scans.
type scanCounter struct {
	signal.Scanner
	scans atomic.Int64
}

func (c *scanCounter) Scan(ctx context.Context, r keys.Range, request []byte) ([][]byte, error) {
	c.scans.Add(1)
	return c.Scanner.Scan(ctx, r, request)
}

func TestARatioIsEvaluatedOnceThoughASeriesWasWrittenWithAScope(t *testing.T) {
	b := newBench(t, cutsWithin(3, "api"))
	b.write(append(sourceless(long, epoch, epoch), sourceless(long, epoch, epoch, "otel_scope_name", "http")...))
	for _, text := range []string{"sum(jobs_total / jobs_total)", "sum(jobs_total / jobs_total) * scalar(vector(1))"} {
		counter := &scanCounter{Scanner: b.Scanner(tenant)}
		got, err := evaluate(t.Context(), counter, text, epoch)
		require.NoError(t, err)
		require.EqualValues(t, 2, got)
		require.EqualValues(t, 2, counter.scans.Load(), text)
	}
}

func TestTheFirstPointOfARestartedWorkerHidesNoOther(t *testing.T) {
	for _, away := range []int64{15 * second, 3 * minute} {
		b := benchOf(t, process{"a", "app"}.gauging(t, begin-2*second, epoch), process{"b", "app"}.gauging(t, begin-5*second, epoch-away), process{"c", "app"}.gauging(t, epoch, epoch))
		require.Equal(t, []float64{2}, b.warningOf(ofSharedInstance).values("sum(heat)", epoch+second), away)
	}
}

func TestEachScopeHasATurnAfterAnOutage(t *testing.T) {
	one := process{"a", "http"}
	b := benchOf(t, one.gauging(t, begin, epoch-minute), one.gauging(t, epoch, epoch), process{"a", "grpc"}.gauging(t, begin+4*second, epoch-minute))
	require.Equal(t, []float64{2}, b.values("sum(heat)", epoch+second))
}

func TestBothWorkersCountOnceEachIsBackFromAnOutage(t *testing.T) {
	one, other := process{"a", "app"}, process{"b", "app"}
	for _, outage := range []int64{minute, 7 * minute} {
		b := benchOf(t, one.gauging(t, begin+3*second, epoch-outage), other.gauging(t, begin, epoch-outage), one.gauging(t, epoch-7*second, epoch), other.gauging(t, epoch, epoch))
		require.Equal(t, []float64{2}, b.warningOf(ofSharedInstance).values("sum(heat)", epoch+second), outage)
	}
}

func TestRatiosOfDifferentSendersAreBothInTheirUnion(t *testing.T) {
	var writes []signal.Write
	for pod, failure := range map[string]string{"a": "errors", "b": "timeouts", "c": "retries"} {
		writes = append(writes, process{pod, "app"}.write(t, func(metrics pmetric.MetricSlice) {
			for _, name := range []string{"requests", failure} {
				m := metrics.AppendEmpty()
				m.SetName(name)
				point := spanning(m.SetEmptyGauge().DataPoints().AppendEmpty(), epoch, epoch)
				point.SetIntValue(1)
				if name == "timeouts" {
					point.Attributes().PutStr("peer", "db")
				}
			}
		}))
	}
	const text = "count(errors / requests or timeouts / ignoring (peer) requests)"
	require.Equal(t, map[int64]float64{epoch: 2}, benchOf(t, writes).graph(text, epoch, epoch, minute))
}

func TestACounterWhoseStartsAlternateHasItsRate(t *testing.T) {
	b := benchOf(t, []signal.Write{process{}.write(t, func(metrics pmetric.MetricSlice) {
		for k := range int64(61) {
			addSum(metrics, pmetric.AggregationTemporalityCumulative, long+k%2*minute, begin+k*10*second, 1000+10*k)
		}
	})})
	require.InDelta(t, 1, b.graph("sum(rate(jobs_total[2m]))", epoch, epoch, minute)[epoch], 1e-9)
}

func TestAWorkerThatComesBackCountsForAWholeLookback(t *testing.T) {
	const lost = begin + 2*minute
	one := process{"a", "app"}
	b := benchOf(t, one.gauging(t, begin, lost), one.gauging(t, lost+6*minute, epoch), process{"b", "app"}.gauging(t, begin-3*second, epoch),
		process{"c", "app"}.gauging(t, begin-5*second, lost), process{"c again", "app"}.gauging(t, lost+5*second, epoch))
	for at, f := range b.graph("sum(heat)", begin, lost+5*minute-1, 7*second) {
		require.EqualValues(t, 3, f, at-lost)
	}
}

func TestACopyOfWhatWasSentHasTheSameAnswers(t *testing.T) {
	eachHistory(t, func(b *bench, random *rand.Rand) {
		var writes []signal.Write
		for i := range 2 + random.IntN(5) {
			p := process{fmt.Sprint(i), anyOf(random, "app", "app", "other")}
			first := epoch - random.Int64N(30*minute)
			last := first + random.Int64N(10*minute)
			writes = slices.Concat(writes, p.gauging(t, first, last), p.counting(t, first-anyOf[int64](random, 0, 5*second, 9*minute), first, last))
		}
		b.deliver(random, writes)
		b.write(sourceless(long, begin, epoch, "otel_sender_id", "recorded"))
		_, err := b.Commit(process{"0", "app"}.write(b, func(metrics pmetric.MetricSlice) {
			for i, scope := range []string{"x", "y"} {
				addSum(metrics, pmetric.AggregationTemporalityCumulative, long, begin, 1)
				metrics.At(i).Sum().DataPoints().At(0).Attributes().PutStr("otel_scope_name", scope)
			}
		}))
		require.NoError(b, err)
		b.write(slices.Concat(scrapes("a", begin, epoch-minute, interval, 0), scrapes("b", begin+second, epoch, interval, 0)))
		copied := newBench(t, nil)
		window := anyOf[int64](random, 3*minute, 60*minute)
		for from := int64(epoch - 40*minute); from < epoch+10*minute; from += window {
			selector := []*labels.Matcher{labels.MustNewMatcher(labels.MatchEqual, "job", "api"), series.AsSent}
			matrix, err := clientOf(b.Store, tenant).Samples(b.Context(), query.Match{Selectors: [][]*labels.Matcher{selector}, MinTime: from, MaxTime: from + window - 1})
			require.NoError(b, err)
			var rows []row
			for _, s := range matrix {
				for _, p := range s.Floats {
					rows = append(rows, row{labels: labels.NewBuilder(s.Metric).Del(series.AsSent.Name).Labels(), t: p.T, f: p.F})
				}
			}
			copied.write(rows)
		}
		for _, text := range []string{"heat", "jobs_total", "increase(jobs_total[5m])", "jobs_total / heat", `heat{otel_scope_name="app"}`, `jobs_total{prometheus_replica="b"}`} {
			require.Equal(b, fmt.Sprint(b.ask(text, epoch-30*minute, epoch, 47*second)), fmt.Sprint(copied.ask(text, epoch-30*minute, epoch, 47*second)), text)
		}
	})
}

func TestNoMatcherOfPromQLGetsSendersAsTheyAreStored(t *testing.T) {
	b := benchOf(t, process{"a", "app"}.counting(t, long, begin, epoch))
	for _, matcher := range []string{`__as_sent__!="\xff"`, `__as_sent__=~".*"`} {
		require.Equal(t, b.ask("jobs_total", epoch), b.ask("jobs_total{"+matcher+"}", epoch), matcher)
	}
}

func TestInfoRefusesSendersThatShareAnInstance(t *testing.T) {
	b := benchOf(t, process{"a", "app"}.gauging(t, begin, epoch), process{"b", "app"}.gauging(t, begin-3*second, epoch))
	b.everywhere(func() {
		for _, text := range []string{"info(heat)", "sum by (k8s_pod_name) (info(heat))", "info(sum by (job, instance) (max_over_time(heat[1m])))"} {
			_, err := evaluate(b.Context(), b.Scanner(tenant), text, epoch)
			require.ErrorContains(t, err, "give each process its own service.instance.id", text)
		}
	})
	alone := benchOf(t, process{"a", "app"}.gauging(t, begin, epoch))
	require.Equal(t, []float64{1}, alone.values(`count(info(heat, {k8s_pod_name="a"}))`, epoch))
}
