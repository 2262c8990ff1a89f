package metrics

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/stretchr/testify/require"
	"go.opentelemetry.io/collector/pdata/pmetric"

	"pail/internal/metrics/query"
	"pail/internal/metrics/series"
	"pail/internal/signal"
	"pail/lab/known"
)

// value returns the only value of an answer at the epoch, which may have warnings.
func (b *bench) value(text string) float64 {
	f, err := evaluate(b.Context(), b.Scanner(tenant), text, epoch)
	require.NoError(b, err)
	return f
}

func TestBugEqualDeltasOfTwoProcessesWithEqualResourcesBothCount(t *testing.T) {
	if known.Bug(t, "K12", `expected: int\(4\) actual : float64\(2\)`) {
		return
	}
	b := newBench(t, nil)
	_, err := b.Commit(process{}.deltas(t, epoch-minute, epoch, 2), process{}.deltas(t, epoch-minute, epoch, 2))
	require.NoError(t, err)
	require.EqualValues(t, 4, b.value("increase(jobs_total[5m])"))
}

func TestBugGaugesOfTwoProcessesWithEqualResourcesBothCount(t *testing.T) {
	if known.Bug(t, "MET-4", `expected: int\(2\) actual : float64\(1\)`) {
		return
	}
	b := benchOf(t, process{}.gauging(t, begin, epoch), process{}.gauging(t, begin-3*second, epoch))
	require.EqualValues(t, 2, b.value("sum(heat)"))
}

func TestBugTwoRemoteWritersThatAreEvenlySpacedAreNoticed(t *testing.T) {
	if known.Bug(t, "K13", `Should NOT be empty, but was \[\]`) {
		return
	}
	b := newBench(t, nil)
	b.write(scrapes("", begin, epoch, interval, 0))
	b.write(scrapes("", begin+interval/2, epoch, interval, 0))
	require.NotEmpty(t, b.ask("count_over_time(jobs_total[5m])", epoch).Warnings)
}

func TestBugARateHoldsAtAFailoverToASlowerServer(t *testing.T) {
	if known.Bug(t, "K14", `between 10 and 9\.5`) {
		return
	}
	b := newBench(t, nil)
	b.write(append(scrapes("a", begin-10*minute, begin, interval, 0), scrapes("b", begin-10*minute+7*second, epoch, minute, 0)...))
	b.requireSteady("rate(jobs_total[5m])", 10, 0.1, begin, epoch-minute, 7*second)
}

func TestBugSamplesAtRandomTimesGetNoWarning(t *testing.T) {
	if known.Bug(t, "K15", `two senders seem to write to one series`) {
		return
	}
	random := rand.New(rand.NewPCG(1, 5))
	var rows []row
	for i := range 60_000 {
		rows = append(rows, scrape(epoch-random.Int64N(minute), i/4, i/4+1)...)
	}
	b := newBench(t, nil)
	b.write(rows)
	require.Empty(t, b.ask("sum(m)", epoch).Warnings)
}

func TestBugDeltasThatWereStoredAsPlainSamplesHaveTheirRate(t *testing.T) {
	if known.Bug(t, "K18", `Max difference between 10 and 0 allowed is 0\.1, but difference was 10`) {
		return
	}
	b := newBench(t, nil)
	for at := int64(begin); at <= epoch; at += 10 * second {
		b.write([]row{{labels: labels.FromStrings("__name__", "jobs_total"), t: at, f: 100}})
	}
	require.InDelta(t, 10, b.value("rate(jobs_total[5m])"), 0.1)
}

func TestBugASumThatCancelsIsTheSameInAnyShards(t *testing.T) {
	if known.Bug(t, "ALE-22", `"map\[0:true 1:true\]" should have 1 item\(s\), but has 2`) {
		return
	}
	rows := scrape(epoch, 0, 50)
	for i := range rows {
		rows[i].f = []float64{math.Ldexp(1, 200), math.Ldexp(1, 100), 1, -math.Ldexp(1, 200), -math.Ldexp(1, 100)}[i%5]
	}
	sums := map[float64]bool{}
	for shards := range uint64(8) {
		b := newBench(t, cutsWithin(shards+1, "api"))
		b.write(rows)
		sums[b.value("sum(m)")] = true
	}
	require.Len(t, sums, 1)
}

func TestBugASeriesOfAHealthyPairEndsBeforeTheSecondServerHasScraped(t *testing.T) {
	if known.Bug(t, "senders-1", `expected: int\(1\) actual : float64\(2\)`) {
		return
	}
	b := newBench(t, nil)
	b.write(append(scrapes("a", begin, epoch-interval, interval, 0), scrapes("b", begin+7*second, epoch, interval, 0)...))
	b.write([]row{replicaRow("jobs_total", "a", epoch, stale), replicaRow("successor_total", "a", epoch, 1)})
	require.EqualValues(t, 1, b.value(`count({job="api"})`))
}

func TestBugAProcessThatGoesThroughTwoCollectorsByTurnsCountsOnce(t *testing.T) {
	if known.Bug(t, "senders-5", `expected: int\(1\) actual : float64\(2\)`) {
		return
	}
	b := benchOf(t, relayed(t, func(export int64) string { return fmt.Sprint(export % 2) }))
	require.EqualValues(t, 1, b.value("sum(heat)"))
}

func TestBugAPairsCounterDoesNotGoBackWhenAVeryLateSampleArrives(t *testing.T) {
	if known.Bug(t, "senders-8", `"599900" is not greater than or equal to "600000"`) {
		return
	}
	b := newBench(t, nil)
	b.write(append(scrapes("a", begin-10*second, epoch-interval, interval, 0), scrapes("b", begin, epoch, interval, 0)...))
	before := b.value("jobs_total")
	b.write(scrapes("a", epoch-10*second, epoch, interval, 0))
	require.GreaterOrEqual(t, b.value("jobs_total"), before)
}

func TestBugRemoteReadForARateGivesTheStoredSamples(t *testing.T) {
	if known.Bug(t, "MET-14", `actual : .*\{T:1799999880000, F:0`) {
		return
	}
	b := benchOf(t, []signal.Write{process{}.deltas(t, epoch-2*minute, epoch-minute, 2), process{}.deltas(t, epoch-minute, epoch, 2)})
	jobs := [][]*labels.Matcher{{labels.MustNewMatcher(labels.MatchEqual, "__name__", "jobs_total")}}
	matrix, err := clientOf(b.Store, tenant).Samples(t.Context(), query.Match{Selectors: jobs, MinTime: begin, MaxTime: epoch, Function: "rate"})
	require.NoError(t, err)
	require.Equal(t, []series.Float{{T: epoch - minute, F: 2}, {T: epoch, F: 2}}, matrix[0].Floats)
}

func TestBugUnrelatedCountersOfServersThatNeverRanTogetherDoNotLeap(t *testing.T) {
	if known.Bug(t, "K14", `between 10 and 5695`) {
		return
	}
	for _, total := range []float64{0, 2e6} {
		b := newBench(t, nil)
		b.write(append(scrapes("a", begin, begin+5*minute, interval, 1e6), scrapes("b", begin+5*minute+interval, epoch, interval, total)...))
		b.warningOf(ofUnseenStep).requireSteady("rate(jobs_total[2m])", 10, 1e-6, begin+2*minute, epoch, 7*second)
	}
}

func TestBugAPairHasNoHoleOnceEitherServerHasScrapedAgain(t *testing.T) {
	if known.Bug(t, "MET-16", `"\[\]" should have 1 item\(s\), but has 0`) {
		return
	}
	b := newBench(t, nil)
	for replica, failed := range map[string]int64{"a": epoch, "b": epoch - interval + second} {
		b.write(append(scrapes(replica, failed-10*minute, failed-interval, interval, 0), replicaRow("jobs_total", replica, failed, stale)))
		b.write(scrapes(replica, failed+interval, failed+minute, interval, 0))
	}
	require.Len(t, b.values("jobs_total", epoch+2*second), 1)
}

func TestBugAnOverlapOfTwoSendersChangesNoStepFarFromIt(t *testing.T) {
	if known.Bug(t, "shippers-5", `by instants at -900000`) {
		return
	}
	b := benchOf(t, process{"a", "app"}.gauging(t, epoch-60*minute, epoch-20*minute), process{"b", "app"}.gauging(t, epoch-20*minute-second, epoch))
	b.graph("sum(heat / heat offset 30m)", epoch-30*minute, epoch, minute)
}

func TestBugAnUnrelatedCounterThatIsNearAddsNothingAsItsServerReturns(t *testing.T) {
	if known.Bug(t, "K14", `between 10 and 24\.`) {
		return
	}
	b := newBench(t, nil)
	b.write(slices.Concat(scrapes("a", begin, begin+minute, interval, 200), scrapes("a", epoch, epoch, interval, 200), scrapes("b", begin+5*second, epoch, interval, 0)))
	require.InDelta(t, 10, b.value("irate(jobs_total[1m])"), 0.1)
}

func TestBugALastStepThatRepeatsItsIntervalCounts(t *testing.T) {
	if known.Bug(t, "connect-2", `expected: int\(2\) actual : float64\(1\)`) {
		return
	}
	b := newBench(t, nil)
	for _, others := range []int64{50, 13} {
		_, err := b.Commit(process{}.write(t, func(metrics pmetric.MetricSlice) {
			addSum(metrics, pmetric.AggregationTemporalityDelta, epoch-minute, epoch, others)
			metrics.At(0).SetName("requests")
			addSum(metrics, pmetric.AggregationTemporalityDelta, epoch-minute, epoch, 1)
		}))
		require.NoError(t, err)
	}
	require.EqualValues(t, 2, b.value("increase(jobs_total[5m])"))
}

func TestBugEachServerOfAPairBringsAnotherWorkersDelta(t *testing.T) {
	if known.Bug(t, "sides-1", `expected: int\(6\) actual : float64\(4\)`) {
		return
	}
	writes := []signal.Write{through(t, "a", epoch-minute, epoch, 1), through(t, "b", epoch-minute, epoch, 2)}
	for _, replica := range []string{"a", "b"} {
		writes = append(writes, through(t, replica, epoch-2*minute, epoch-minute, 1), through(t, replica, epoch-2*minute, epoch-minute, 2))
	}
	require.EqualValues(t, 6, benchOf(t, writes).value("increase(jobs_total[1h])"))
}

func TestBugAPairWhoseOwnDeltasAreShortCountsOnce(t *testing.T) {
	if known.Bug(t, "sides-3", `expected: int\(600\) actual : float64\(1200\)`) {
		return
	}
	var writes []signal.Write
	for end := int64(begin); end < epoch; end += 10 * second {
		writes = append(writes, through(t, "a", end-2*second, end, 10), through(t, "b", end+2*second, end+4*second, 10))
	}
	require.EqualValues(t, 600, benchOf(t, writes).value("increase(jobs_total[1h])"))
}

func TestBugAPairShowsTheNewestScrapeOfAFirstServerThatHasMissedOne(t *testing.T) {
	if known.Bug(t, "senders-13", `expected: 0 actual : 8`) {
		return
	}
	b := newBench(t, nil)
	b.write(scrapes("a", epoch-2*interval, epoch, 2*interval, 0))
	b.write(scrapes("b", epoch-2*interval+7*second, epoch-interval+7*second, interval, 0))
	require.Equal(t, 0.0, b.value(`time() - timestamp(jobs_total{prometheus_replica="a"})`))
	require.Equal(t, 0.0, b.value("time() - timestamp(jobs_total)"))
}
