package metrics

import (
	"context"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.opentelemetry.io/collector/pdata/pcommon"
	"go.opentelemetry.io/collector/pdata/pmetric"

	"pail/internal/base/keys"
	"pail/internal/metrics/chunk"
	"pail/internal/metrics/query"
	"pail/internal/signal"
)

// process is an OTLP sender with the instance id 0.
type process struct{ pod, scope string }

func (p process) write(t testing.TB, fill func(pmetric.MetricSlice)) signal.Write {
	request := pmetric.NewMetrics()
	resource := request.ResourceMetrics().AppendEmpty()
	require.NoError(t, resource.Resource().Attributes().FromRaw(map[string]any{"service.name": "api", "service.instance.id": "0", "k8s.pod.name": p.pod}))
	scope := resource.ScopeMetrics().AppendEmpty()
	scope.Scope().SetName(p.scope)
	fill(scope.Metrics())
	body, err := new(pmetric.ProtoMarshaler).MarshalMetrics(request)
	require.NoError(t, err)
	w, err := DecodeOTLP(signal.Source{Tenant: tenant, Hasher: hasher}, body)
	require.NoError(t, err)
	require.Zero(t, w.Rejected, w.Reason)
	return w
}

func spanning[P interface {
	SetStartTimestamp(pcommon.Timestamp)
	SetTimestamp(pcommon.Timestamp)
}](p P, start, end int64) P {
	p.SetStartTimestamp(pcommon.NewTimestampFromTime(time.UnixMilli(start)))
	p.SetTimestamp(pcommon.NewTimestampFromTime(time.UnixMilli(end)))
	return p
}

func addSum(metrics pmetric.MetricSlice, temporality pmetric.AggregationTemporality, start, end, count int64) {
	m := metrics.AppendEmpty()
	m.SetName("jobs")
	m.SetEmptySum().SetAggregationTemporality(temporality)
	m.Sum().SetIsMonotonic(true)
	spanning(m.Sum().DataPoints().AppendEmpty(), start, end).SetIntValue(count)
}

// deltas reports so many jobs, as a sum and as two histograms in which half of them took over a second.
func (p process) deltas(t *testing.T, start, end, count int64) signal.Write {
	const delta = pmetric.AggregationTemporalityDelta
	half := uint64(count / 2)
	return p.write(t, func(metrics pmetric.MetricSlice) {
		addSum(metrics, delta, start, end, count)
		m := metrics.AppendEmpty()
		m.SetName("classic")
		m.SetEmptyHistogram().SetAggregationTemporality(delta)
		classic := spanning(m.Histogram().DataPoints().AppendEmpty(), start, end)
		classic.SetCount(2 * half)
		classic.ExplicitBounds().Append(1, 2)
		classic.BucketCounts().Append(half, half, 0)
		m = metrics.AppendEmpty()
		m.SetName("native")
		m.SetEmptyExponentialHistogram().SetAggregationTemporality(delta)
		native := spanning(m.ExponentialHistogram().DataPoints().AppendEmpty(), start, end)
		native.SetCount(2 * half)
		native.Positive().SetOffset(-1)
		native.Positive().BucketCounts().Append(half, half)
	})
}

func TestHazard45DeltasHaveOneRateHoweverTheyArrive(t *testing.T) {
	t.Parallel()
	const span = 10 * minute
	for seed := range uint64(12) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			random := rand.New(rand.NewPCG(45, seed))
			// The second process has an equal resource or another pod, and a third of the time the first's timestamps.
			processes := []process{{"a", "app"}, {[]string{"a", "b"}[seed%2], "app"}}
			every := []int64{10 * second, []int64{5 * second, 12 * second, minute}[seed%3]}
			offsets := []int64{0, int64(min(seed%3, 1)) * (1 + random.Int64N(second))}
			var writes []signal.Write
			var total, lastMinutes float64
			for i, p := range processes {
				for end := epoch - span + every[i] - offsets[i]; end <= epoch; end += every[i] {
					count := every[i] / 100
					writes = append(writes, p.deltas(t, end-every[i], end, count))
					if total += float64(count); end > epoch-2*minute {
						lastMinutes += float64(count)
					}
				}
			}
			b := newBench(t, cutsWithin(seed%4+1, "api"))
			b.deliver(random, writes)
			if processes[0] != processes[1] {
				b = b.warningOf(ofSharedInstance)
			}
			b.everywhere(func() {
				const start, step = epoch - 6*minute, 7 * second
				for _, window := range []string{"[1m]", "[95s]", "[3m]", "[2m] offset 1m"} {
					within := 1e-6
					if seed%6 == 0 { // the two share milliseconds, in which they are one point
						within = 1.1
					}
					b.requireSteady("sum(rate(jobs_total"+window+"))", 20, within, start, epoch, step)
					b.requireSteady("sum(rate(classic_count"+window+"))", 20, within, start, epoch, step)
					b.requireSteady("histogram_count(sum(rate(native"+window+")))", 20, within, start, epoch, step)
					b.requireSteady("histogram_quantile(0.75, sum by (le) (rate(classic_bucket"+window+")))", 1.5, 1e-6, start, epoch, step)
					b.requireSteady("histogram_quantile(0.5, sum(increase(native"+window+")))", 1, 1e-6, start, epoch, step)
				}
				if seed%6 != 0 {
					b.requireSteady("sum(irate(jobs_total[2m]))", 20, 1e-6, start, epoch, step)
				}
				b.requireSteady("sum(resets(jobs_total[2m]))", 0, 0, start, epoch, step)
				require.Equal(t, []float64{total}, b.values("sum(increase(jobs_total[1h]))", epoch+3*second))
				require.Equal(t, []float64{total}, b.values("histogram_count(sum(sum_over_time(native[1h])))", epoch))
				require.Equal(t, []float64{lastMinutes}, b.values("sum(sum_over_time(jobs_total[2m]))", epoch))
				require.InDelta(t, lastMinutes, b.values(fmt.Sprintf("sum(increase(jobs_total[2m] @ %d))", epoch/1000), epoch-minute)[0], 1e-6)
			})
		})
	}
}

func TestTheIncreaseOfSparseAndUnevenDeltasIsTheirSum(t *testing.T) {
	random := rand.New(rand.NewPCG(45, 100))
	b := newBench(t, nil)
	counts := map[int64]float64{}
	for end := int64(epoch - 20*minute); end <= epoch; end += 10 * second {
		if count := random.Int64N(1000); random.IntN(3) == 0 {
			counts[end] = float64(count)
			_, err := b.Commit(process{}.deltas(t, end-10*second, end, count))
			require.NoError(t, err)
		}
	}
	for at := int64(epoch - 15*minute); at <= epoch; at += 10 * second {
		var want []float64
		for end, count := range counts {
			if at-minute < end && end <= at {
				want = append(want, 0)[:1]
				want[0] += count
			}
		}
		require.Equal(t, want, b.values("increase(jobs_total[1m])", at), at)
	}
	require.Contains(t, fmt.Sprint(b.ask("rate(max(jobs_total)[5m:10s])", epoch).Warnings), "delta points")
}

func TestDeltasOfOneMillisecondAreMergedInParts(t *testing.T) {
	const count = 3 * 4096
	b := newBench(t, nil)
	for first := range int64(3) {
		_, err := b.Commit(process{}.write(t, func(metrics pmetric.MetricSlice) {
			for i := first; i < count; i += 2 {
				addSum(metrics, pmetric.AggregationTemporalityDelta, epoch-1-i, epoch, 1)
			}
		}))
		require.NoError(t, err)
		b.compact()
	}
	b.everywhere(func() { require.Equal(t, []float64{count}, b.values("jobs_total", epoch)) })
}

func TestDeltasWithoutATrueStartHaveTheirRate(t *testing.T) {
	for name, start := range map[string]func(end int64) int64{
		"none": func(int64) int64 { return 0 }, "their end": func(end int64) int64 { return end }, "the process's": func(int64) int64 { return long },
	} {
		t.Run(name, func(t *testing.T) {
			b := newBench(t, nil)
			for end := int64(begin); end <= epoch; end += 10 * second {
				_, err := b.Commit(process{}.deltas(t, start(end), end, 100))
				require.NoError(t, err)
			}
			b.requireSteady("rate(jobs_total[1m])", 10, 1e-9, begin+minute, epoch, 7*second)
			b.requireSteady("irate(jobs_total[1m])", 10, 1e-9, begin+minute, epoch, 7*second)
		})
	}
}

func TestAHistogramThatIsRetriedWithAnotherNaNCountsOnce(t *testing.T) {
	for _, temporality := range []pmetric.AggregationTemporality{pmetric.AggregationTemporalityDelta, pmetric.AggregationTemporalityCumulative} {
		var writes []signal.Write
		for _, sum := range []float64{math.NaN(), math.Float64frombits(0x7ff8 << 48)} {
			writes = append(writes, process{}.write(t, func(metrics pmetric.MetricSlice) {
				m := metrics.AppendEmpty()
				m.SetName("native")
				m.SetEmptyExponentialHistogram().SetAggregationTemporality(temporality)
				point := spanning(m.ExponentialHistogram().DataPoints().AppendEmpty(), epoch-minute, epoch)
				point.SetCount(5)
				point.SetSum(sum)
				point.Positive().BucketCounts().Append(5)
			}))
		}
		b := benchOf(t, writes)
		b.everywhere(func() { require.Equal(t, []float64{5}, b.values("histogram_count(native)", epoch)) })
	}
}

func TestSamplesForAnotherProgramsRateAreThoseOfOneCounter(t *testing.T) {
	b := newBench(t, nil)
	for at := int64(begin); at <= epoch; at += 10 * second {
		_, err := b.Commit(process{}.deltas(t, at-10*second, at, 100))
		require.NoError(t, err)
		b.write([]row{replicaRow("own_total", "b", at-second, float64(at-second-begin)/100+1e3)})
		if at < epoch-2*minute {
			b.write([]row{replicaRow("own_total", "a", at, float64(at-begin)/100+1e6)})
		}
	}
	matrix, err := clientOf(b.Store, tenant).Samples(t.Context(), query.Match{MinTime: epoch - 5*minute, MaxTime: epoch, Function: "rate"})
	require.NoError(t, err)
	reader := newBench(t, nil)
	for _, s := range matrix {
		for _, p := range s.Floats {
			reader.write([]row{{labels: s.Metric, t: p.T, f: p.F}})
		}
		for _, p := range s.Histograms {
			reader.write([]row{{labels: s.Metric, t: p.T, histogram: 1, whole: p.H}})
		}
	}
	for _, text := range []string{"rate(own_total[5m])", "rate(jobs_total[5m])", "histogram_count(rate(native[5m]))"} {
		require.InDeltaSlice(t, []float64{10}, reader.values(text, epoch), 1e-6, text)
	}
}

func TestEqualPartsOfDifferentDeltaHistogramsBothCount(t *testing.T) {
	var writes []signal.Write
	for _, counts := range [][]uint64{{3, 0}, {0, 3}} {
		writes = append(writes, process{}.write(t, func(metrics pmetric.MetricSlice) {
			addClassic(metrics, pmetric.AggregationTemporalityDelta, []float64{1}, counts...)
		}))
	}
	require.EqualValues(t, 6, benchOf(t, writes).value("increase(wait_count[5m])"))
}

func TestEachDistinctDeltaHistogramCountsOnceInAnyBatches(t *testing.T) {
	eachHistory(t, func(b *bench, random *rand.Rand) {
		sent := map[[2]uint64]bool{}
		var writes []signal.Write
		for range 1 + random.IntN(6) {
			order := random.Perm(9)[:1+random.IntN(3)]
			w := process{}.write(b, func(metrics pmetric.MetricSlice) {
				for _, n := range order {
					counts := [2]uint64{uint64(n / 3), uint64(n % 3)}
					sent[counts] = true
					addClassic(metrics, pmetric.AggregationTemporalityDelta, []float64{1}, counts[:]...)
				}
			})
			require.Equal(b, 3*len(order)+2, w.Rows, "with target_info and its metadata")
			copied, _, err := chunk.Without(signal.Source{Tenant: tenant, Hasher: hasher}, w, nil)
			require.NoError(b, err)
			require.Equal(b, w.Rows, copied.Rows)
			writes = append(writes, anyOf(random, w, copied))
		}
		var quick, all float64
		for counts := range sent {
			quick += float64(counts[0])
			all += float64(counts[0] + counts[1])
		}
		b.deliver(random, writes)
		b.everywhere(func() {
			require.Equal(b, all, b.value("increase(wait_count[5m])"))
			require.Equal(b, quick, b.value(`sum_over_time(wait_bucket{le!="+Inf"}[5m])`))
		})
	})
}

func TestASubqueryOfDeltasHasTheRateOfItsSelector(t *testing.T) {
	var writes []signal.Write
	for end := int64(begin); end <= epoch; end += 10 * second {
		writes = append(writes, process{"a", "app"}.deltas(t, end-10*second, end, end%997), process{"b", "app"}.deltas(t, end-13*second, end-3*second, end%89))
	}
	b := benchOf(t, writes).warningOf(ofSharedInstance)
	b.everywhere(func() {
		for text, plain := range map[string]string{
			"sum(increase(jobs_total[2m:7s]))":                                               "sum(increase(jobs_total[2m]))",
			"rate(sum(jobs_total)[2m:1m])":                                                   "sum(rate(jobs_total[2m]))",
			"irate(((sum by (job) ((jobs_total offset 7s)))[2m:] offset 1m))":                "sum(irate(jobs_total[2m] offset 67s))",
			"histogram_count(increase(sum(native)[90s:1s]))":                                 "histogram_count(sum(increase(native[90s])))",
			"rate(sum(jobs_total offset 1m)[2m:1m] @ 1800000000)":                            "sum(rate(jobs_total[2m] @ 1800000000 offset 1m))",
			"max_over_time(rate(sum(jobs_total)[1m:5s])[3m:1m])":                             "max_over_time(sum(rate(jobs_total[1m]))[3m:1m])",
			"rate((2 * avg(jobs_total) * 8 / (1 + 2))[2m:7s])":                               "avg(rate(jobs_total[2m])) * 16 / 3",
			"increase((sum(jobs_total) - sum(classic_count offset 7s) or sum(none))[2m:7s])": "sum(increase(jobs_total[2m])) - sum(increase(classic_count[2m] offset 7s))",
			`rate(sum by (a) (label_replace(jobs_total, "a", "$1", "job", "(.*)"))[2m:])`:    "sum(rate(jobs_total[2m]))",
			"rate(sum(jobs_total)[1m:5s]) / rate(sum(classic_count)[2m:5s])":                 "sum(rate(jobs_total[1m])) / sum(rate(classic_count[2m]))",
		} {
			require.InDeltaMapValues(t, b.graph(plain, epoch-minute, epoch, 17*second), b.graph(text, epoch-minute, epoch, 17*second), 1e-9, text)
			require.Len(t, b.values(text, epoch), 1, text)
		}
	})
}

func TestNegativeDeltasAreNotGivenToAnotherProgramAsACounter(t *testing.T) {
	b := benchOf(t, []signal.Write{process{}.write(t, func(metrics pmetric.MetricSlice) {
		addSum(metrics, pmetric.AggregationTemporalityDelta, begin, epoch-minute, 1000)
		addSum(metrics, pmetric.AggregationTemporalityDelta, epoch-minute, epoch, -1)
	})})
	_, err := clientOf(b.Store, tenant).Samples(t.Context(), query.Match{MaxTime: epoch, Function: "increase"})
	require.ErrorContains(t, err, "negative deltas")
	_, err = clientOf(b.Store, tenant).Samples(t.Context(), query.Match{MaxTime: epoch, Function: "sum_over_time"})
	require.NoError(t, err)
}

func TestTheRatesOfWorkersWithEqualResourcesHaveEachOnce(t *testing.T) {
	checkWorkers(t, 0)
}

func TestTheRatesOfWorkersWithFineClocksHaveEachOnce(t *testing.T) {
	checkWorkers(t, time.Nanosecond)
}

// checkWorkers takes what each worker's clock adds to the one before.
func checkWorkers(t *testing.T, apart time.Duration) {
	eachHistory(t, func(b *bench, random *rand.Rand) {
		workers, spread, jitter := 2+random.Int64N(5), anyOf[int64](random, 3, 50, 10*second), anyOf[int64](random, 3, 10, 300)
		var writes []signal.Write
		for worker := range workers {
			start := begin + random.Int64N(spread)
			writes = append(writes, process{}.write(b, func(metrics pmetric.MetricSlice) {
				for due := start + 10*second; due <= epoch; due += 10 * second {
					end := due + random.Int64N(jitter)
					addSum(metrics, pmetric.AggregationTemporalityDelta, start, end, 1000*(end-start)+worker) // equal ones would be a retry
					point := metrics.At(metrics.Len() - 1).Sum().DataPoints().At(0)
					later := pcommon.Timestamp(worker * apart.Nanoseconds())
					point.SetStartTimestamp(point.StartTimestamp() + later)
					point.SetTimestamp(point.Timestamp() + later)
					start = end
				}
			}))
		}
		b.deliver(random, writes)
		for text, step := range map[string]int64{"irate(jobs_total[1m])": 23, "rate(jobs_total[95s])": 10 * second} {
			values := b.byTime(b.Scanner(tenant), query.Query{Text: text, Start: epoch - 116*second, End: epoch - 56*second, Step: step})
			require.Len(b, values, int(minute/step)+1, text)
			for at, f := range values {
				require.InDelta(b, workers, f/1e6, 0.05, "%s at %d", text, at-epoch)
			}
		}
	})
}

func TestASecondDeltaOfOneMillisecondIsNoSecondSteadyWorker(t *testing.T) {
	for _, length := range []int64{minute, 5 * second} {
		const burst = begin + 5*minute
		writes := []signal.Write{process{}.deltas(t, burst-length, burst, 1200)}
		for end := int64(begin); end <= epoch; end += minute {
			writes = append(writes, process{}.deltas(t, end-minute, end, 6))
		}
		b := benchOf(t, writes)
		require.InDelta(t, 1212, b.value("increase(jobs_total[2m] offset 235s)"), 1, length)
		require.InDelta(t, 0.1, b.value("irate(jobs_total[5m] offset 239s)"), 1e-9, length)
	}
}

func TestASeriesOfTotalsFarAwayChangesNoSubqueryOfDeltas(t *testing.T) {
	writes := []signal.Write{writeOf(t, tenant, nil, sourceless(long, epoch-60*minute, epoch-50*minute, "old", "yes")...)}
	for end := int64(begin); end <= epoch; end += minute {
		writes = append(writes, process{}.deltas(t, end-minute, end, 600))
	}
	b := benchOf(t, writes)
	const text = "rate(sum(jobs_total)[5m:1m])"
	require.EqualValues(t, 10, b.graph(text, epoch-70*minute, epoch, 70*minute)[epoch])
	require.Contains(t, fmt.Sprint(b.ask(text, epoch-70*minute, epoch, 70*minute).Warnings), "delta points")
}

func TestDeltaHistogramsThatDifferOnlyInTheirExtremesBothCount(t *testing.T) {
	var writes []signal.Write
	for _, most := range []float64{0.5, 0.9} {
		writes = append(writes, process{}.write(t, func(metrics pmetric.MetricSlice) {
			addClassic(metrics, pmetric.AggregationTemporalityDelta, []float64{1}, 3, 0)
			metrics.At(0).Histogram().DataPoints().At(0).SetMax(most)
		}))
	}
	require.EqualValues(t, 6, benchOf(t, writes).value("increase(wait_count[5m])"))
}

func TestDeltasFarAwayChangeNoSubqueryOfTotals(t *testing.T) {
	b := benchOf(t, []signal.Write{
		writeOf(t, tenant, nil, sourceless(long, epoch-60*minute, epoch-50*minute, "old", "yes")...),
		process{}.deltas(t, epoch-11*minute, epoch-10*minute, 600),
	})
	const at = epoch - 55*minute
	require.Contains(t, b.graph("rate(sum(jobs_total)[10s:1s])", at, epoch, 55*minute), int64(at))
}

func TestEachDeltaOfAMillisecondHasItsOwnInterval(t *testing.T) {
	var writes []signal.Write
	for every, count := range map[int64]int64{minute: 600, 10 * second: 10} {
		for end := int64(begin); end <= epoch; end += every {
			writes = append(writes, process{}.deltas(t, end-every, end, count))
		}
	}
	b := benchOf(t, writes)
	b.everywhere(func() {
		for _, text := range []string{"irate(jobs_total[5m])", "rate(jobs_total[95s])", "histogram_count(irate(native[5m]))", "histogram_count(rate(native[95s]))"} {
			b.requireSteady(text, 11, 1e-9, begin+2*minute, epoch, 7*second)
		}
	})
}

func TestAShortFirstDeltaTakesNoOtherWorkersPlace(t *testing.T) {
	const joins = begin + 5*minute
	writes := []signal.Write{process{}.deltas(t, joins-second, joins, 1)}
	for end := int64(begin); end < epoch; end += minute {
		writes = append(writes, process{}.deltas(t, end+5, end+minute+5, 600), process{}.deltas(t, end+10, end+minute+10, 1200))
	}
	benchOf(t, writes).requireSteady("rate(jobs_total[2m])", 30, 0.01, joins-minute, joins+3*minute, 7*second)
}

func TestAnExponentialDeltaCountsOnceForEachOfItsExtremes(t *testing.T) {
	var writes []signal.Write
	for _, most := range []float64{0.75, 0.875, 0.75} {
		writes = append(writes, process{}.write(t, func(metrics pmetric.MetricSlice) {
			m := metrics.AppendEmpty()
			m.SetName("native")
			m.SetEmptyExponentialHistogram().SetAggregationTemporality(pmetric.AggregationTemporalityDelta)
			point := spanning(m.ExponentialHistogram().DataPoints().AppendEmpty(), epoch-minute, epoch)
			point.SetCount(2)
			point.SetMax(most)
			point.Positive().BucketCounts().Append(2)
		}))
	}
	b := benchOf(t, writes)
	b.everywhere(func() { require.EqualValues(t, 4, b.value("histogram_count(increase(native[5m]))")) })
}

func TestASubqueryHasItsRateWhileASenderChangesToDeltasAndBack(t *testing.T) {
	one := process{"a", "app"}
	writes := slices.Concat(one.counting(t, long, epoch-60*minute, epoch-40*minute), one.counting(t, epoch-20*minute, epoch-20*minute, epoch))
	for end := int64(epoch - 39*minute); end < epoch-20*minute; end += minute {
		writes = append(writes, one.deltas(t, end-minute, end, 60))
	}
	b := benchOf(t, writes)
	for _, text := range []string{"rate(sum(jobs_total)[3m:10s])", "rate(jobs_total[3m:10s])", "rate((sum(jobs_total) + sum(jobs_total offset 4m))[3m:10s]) / 2"} {
		values := b.graph(text, epoch-50*minute, epoch, 37*second)
		for _, step := range []int64{0, 35, 80} {
			require.InDelta(t, 1, values[epoch-50*minute+step*37*second], 1e-6, "%s at step %d", text, step)
		}
	}
}

func TestTheRateOfDeltasIsRightOnASubqueryOfTheMaxOfOneSeries(t *testing.T) {
	var writes []signal.Write
	for end := int64(begin); end <= epoch; end += 10 * second {
		writes = append(writes, process{}.deltas(t, end-10*second, end, 100))
	}
	require.InDelta(t, 10, benchOf(t, writes).value("rate(max(jobs_total)[5m:10s])"), 0.1)
}

func TestWorkersWhoseDeltasBeginTogetherHaveNoFixedStart(t *testing.T) {
	var writes []signal.Write
	for end := int64(begin); end <= epoch; end += 10 * second {
		for worker := range int64(2) { // each begins at its first event
			writes = append(writes, process{}.deltas(t, end-9900, end+2*worker, 99))
		}
	}
	// Each counts 99 in every 10 s.
	benchOf(t, writes).requireSteady("irate(jobs_total[1m])", 19.8, 0.01, begin+minute, epoch, 7*second)
}

func TestASubqueryCountsASeriesOfDeltasThatWasQuietInItsWindow(t *testing.T) {
	var writes []signal.Write
	for end := int64(begin); end <= epoch; end += 10 * second {
		writes = append(writes, process{}.write(t, func(metrics pmetric.MetricSlice) {
			addSum(metrics, pmetric.AggregationTemporalityDelta, end-10*second, end, 100)
			if end == epoch-4*minute {
				addSum(metrics, pmetric.AggregationTemporalityDelta, end-10*second, end, 1)
				metrics.At(1).Sum().DataPoints().At(0).Attributes().PutStr("failed", "yes")
			}
		}))
	}
	b := benchOf(t, writes)
	for text, want := range map[string]float64{
		`rate((sum(jobs_total{failed=""}) + sum(jobs_total{failed="yes"}))[2m:10s])`: 10,
		"rate(avg(jobs_total)[2m:10s])":                                              5,
		"rate(avg(jobs_total)[2m:10s] offset 20s)":                                   5,
		"rate(avg(jobs_total)[2m:10s] @ 1800000000)":                                 5,
	} {
		b.graph(text, epoch-5*minute, epoch, 30*second)
		b.requireSteady(text, want, 1e-9, epoch-minute, epoch, 7*second)
	}
}

func TestTheDeltasOfWorkersOnOneClockAreSentAsTheirSum(t *testing.T) {
	var writes []signal.Write
	for worker := range int64(40) {
		writes = append(writes, process{}.deltas(t, epoch-minute, epoch, 2+2*worker))
	}
	b := benchOf(t, writes)
	replied := 0
	b.byTime(measuring{b.Scanner(tenant), &replied}, query.Query{Text: `rate({__name__="native"}[5m])`, Start: epoch, End: epoch})
	require.Less(t, replied, 400)
}

// measuring counts the bytes of replies, and has the query's own node evaluate.
type measuring struct {
	signal.Scanner
	replied *int
}

func (m measuring) Pieces(keys.Range) []keys.Range { return nil }

func (m measuring) Scan(ctx context.Context, r keys.Range, request []byte) ([][]byte, error) {
	replies, err := m.Scanner.Scan(ctx, r, request)
	*m.replied += len(slices.Concat(replies...))
	return replies, err
}

func TestThreeWorkersThatBeginTogetherHaveNoFixedStart(t *testing.T) {
	for _, intervals := range [][]int64{{minute, minute, 2 * minute}, {minute, 2 * minute, 2 * minute}, {minute, 90 * second, 2 * minute}} {
		var writes []signal.Write
		for worker, every := range intervals {
			for start := int64(begin); start < epoch; start += every {
				writes = append(writes, process{}.deltas(t, start, start+every, int64(worker+1)*every/second))
			}
		}
		b := benchOf(t, writes)
		rates := b.graph("irate(jobs_total[5m])", begin+minute, epoch, 10*second)
		require.Contains(t, rates, int64(begin+70*second), intervals)
		for at := int64(begin + 2*minute); at <= epoch; at += 10 * second {
			require.InDelta(t, 6, rates[at], 1e-9, "%v at %d", intervals, at-begin)
		}
	}
}

func TestASenderWhoseStartIsFixedIsNoticedBesideAWorkerOnItsClock(t *testing.T) {
	var writes []signal.Write
	for end := int64(begin); end <= epoch; end += 10 * second {
		writes = append(writes, process{}.deltas(t, long, end, 100), process{}.deltas(t, end-10*second, end, 50))
	}
	benchOf(t, writes).requireSteady("irate(jobs_total[1m])", 15, 1e-9, begin+minute, epoch, 7*second)
}

func TestAPairThatRelaysDeltasAnswersAsTheServerInUse(t *testing.T) {
	eachHistory(t, func(b *bench, random *rand.Rand) {
		var writes []signal.Write
		for _, replica := range []string{"a", "b"} {
			for worker := range 1 + random.Int64N(3) {
				every := int64(10*second) << (worker * random.Int64N(2))
				writes = append(writes, process{}.write(b, func(metrics pmetric.MetricSlice) {
					for end := int64(begin); end <= epoch; end += every {
						addSum(metrics, pmetric.AggregationTemporalityDelta, end-every, end, 100+worker)
						metrics.At(metrics.Len()-1).Sum().DataPoints().At(0).Attributes().PutStr("prometheus_replica", replica)
					}
				}))
			}
		}
		b.deliver(random, writes)
		for _, text := range []string{"sum(irate(jobs_total%s[1m]))", "sum(increase(jobs_total%s[45s]))"} {
			want := b.graph(fmt.Sprintf(text, `{prometheus_replica="a"}`), begin+minute, epoch, 37*second)
			require.Equal(b, want, b.graph(fmt.Sprintf(text, ""), begin+minute, epoch, 37*second), text)
		}
	})
}

func TestAPairThatRelaysTheSameDeltasLosesNoneAtAFailover(t *testing.T) {
	eachHistory(t, func(b *bench, random *rand.Rand) {
		const exports = 60
		down, sparse := spells(random, exports, anyOf(random, 1, 4, 20), 10), random.IntN(2) == 0
		var writes []signal.Write
		var total float64
		for worker := range 1 + random.Int64N(3) {
			phase := random.Int64N(10 * second)
			for k := range int64(exports) {
				if sparse && random.IntN(3) > 0 {
					continue
				}
				total += float64(100 + worker)
				end := begin + k*10*second - phase
				writes = append(writes, process{}.write(b, func(metrics pmetric.MetricSlice) {
					for i, replica := range []string{"b", "a"} {
						if replica == "b" || !down[k] {
							addSum(metrics, pmetric.AggregationTemporalityDelta, end-10*second, end, 100+worker)
							metrics.At(i).Sum().DataPoints().At(0).Attributes().PutStr("prometheus_replica", replica)
						}
					}
				}))
			}
		}
		b.deliver(random, writes)
		require.InDelta(b, total, b.value("increase(jobs_total[1h])"), 1e-6)
		b.graph("increase(jobs_total[45s])", begin, epoch, 47*second)
	})
}

func TestADeltaDoesNotFollowThatOfASenderWhichIsQuietInItsWindow(t *testing.T) {
	var writes []signal.Write
	for end := int64(begin); end <= epoch; end += minute {
		if end != epoch-4*minute {
			writes = append(writes, process{"a", "app"}.deltas(t, end-minute, end, 60))
		}
		if end != epoch-3*minute {
			writes = append(writes, process{"b", "app"}.deltas(t, end-minute-2*second, end-2*second, 600))
		}
	}
	const at = epoch - 140*second
	require.EqualValues(t, 60, benchOf(t, writes).graph("sum(increase(jobs_total[95s]))", at-3*minute, at, minute)[at])
}

// through returns a delta that one server of a pair has sent.
func through(t testing.TB, replica string, start, end, count int64) signal.Write {
	return process{}.write(t, func(metrics pmetric.MetricSlice) {
		addSum(metrics, pmetric.AggregationTemporalityDelta, start, end, count)
		metrics.At(0).Sum().DataPoints().At(0).Attributes().PutStr("prometheus_replica", replica)
	})
}

func TestSparseDeltasOutlastARollingRestartOfThePairThatRelaysThem(t *testing.T) {
	var writes []signal.Write
	for _, at := range []int64{0, 30, 60, 90, 120, 150, 160, 170, 180, 190, 200, 210, 220, 250, 280, 310, 340} {
		for replica, up := range map[string]bool{"a": at < 155 || at > 215, "b": at != 220} {
			if up {
				writes = append(writes, through(t, replica, begin+(at-10)*second, begin+at*second, 1))
			}
		}
	}
	require.EqualValues(t, 17, benchOf(t, writes).value("increase(jobs_total[1h])"))
}
