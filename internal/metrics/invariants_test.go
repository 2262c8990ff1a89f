package metrics

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/prometheus/prometheus/model/histogram"
	"github.com/prometheus/prometheus/promql"
	"github.com/stretchr/testify/require"
	"go.opentelemetry.io/collector/pdata/pmetric"

	"pail/internal/metrics/query"
	"pail/internal/signal"
)

// These tests hold random histories to the five rules of docs/metric-senders.md. Each graph is checked by bench.graph for the last of them.

var (
	historySeeds = flag.Uint64("history.seeds", 30, "how many random histories each test of senders gets")
	historyFrom  = flag.Uint64("history.from", 0, "the seed of the first of those")
)

func eachHistory(t *testing.T, test func(*bench, *rand.Rand)) {
	t.Parallel()
	for seed := *historyFrom; seed < *historyFrom+*historySeeds; seed++ {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			test(newBench(t, cutsWithin(seed%3+1, "api")), rand.New(rand.NewPCG(33, seed)))
		})
	}
}

func anyOf[T any](random *rand.Rand, all ...T) T { return all[random.IntN(len(all))] }

// byTime returns the values of an answer that has one series at most.
func (b *bench) byTime(scanner signal.Scanner, q query.Query) map[int64]float64 {
	statement, err := query.Parse(q)
	require.NoError(b, err)
	result, err := query.Client{Scanner: scanner, Hasher: hasher, Tenant: tenant}.Evaluate(b.Context(), statement)
	require.NoError(b, err, q.Text)
	values := map[int64]float64{}
	switch found := result.Value.(type) {
	case promql.Vector:
		for _, s := range found {
			require.Empty(b, values, q.Text)
			values[s.T] = s.F
		}
	case promql.Matrix:
		for _, s := range found {
			require.Empty(b, values, q.Text)
			for _, f := range s.Floats {
				values[f.T] = f.F
			}
		}
	}
	return values
}

// graph returns a range query's values. They must be those of the instant queries, of the engine, and of a read across tenants.
func (b *bench) graph(text string, start, end, step int64) map[int64]float64 {
	one := b.Scanner(tenant)
	want := b.byTime(one, query.Query{Text: text, Start: start, End: end, Step: step})
	instants := map[int64]float64{}
	for at := start; at <= end; at += step {
		for _, f := range b.byTime(one, query.Query{Text: text, Start: at, End: at}) {
			instants[at] = f
		}
	}
	two := signal.Federate([]signal.Scope{{Tenant: tenant}, {Tenant: "empty"}}, b.Scanner)
	for way, got := range map[string]map[int64]float64{
		"instants": instants,
		"engine":   b.byTime(one, query.Query{Text: "(" + text + ") * scalar(vector(1))", Start: start, End: end, Step: step}),
		"tenants":  b.byTime(two, query.Query{Text: text, Start: start, End: end, Step: step}),
	} {
		for at := start; at <= end; at += step {
			_, wanted := want[at]
			_, has := got[at]
			require.Equal(b, wanted, has, "%s by %s at %d", text, way, at-epoch)
			require.InDelta(b, want[at], got[at], 1e-6, "%s by %s at %d", text, way, at-epoch)
		}
	}
	return want
}

func (b *bench) deliverRows(random *rand.Rand, rows []row) {
	var writes []signal.Write
	for some := range slices.Chunk(rows, 1+random.IntN(40)) {
		writes = append(writes, writeOf(b, tenant, nil, some...))
	}
	b.deliver(random, writes)
}

// spells returns whether each of so many moments lies in one. They last up to on moments, and come after at least two and up to off more.
func spells(random *rand.Rand, count, on, off int) (within []bool) {
	for len(within) < count {
		within = slices.Concat(within, make([]bool, 2+random.IntN(off)), slices.Repeat([]bool{true}, 1+random.IntN(on)))
	}
	return within
}

func TestAPairThatMissedNothingAnswersAsOneOfItsServers(t *testing.T) {
	eachHistory(t, func(b *bench, random *rand.Rand) {
		const scrapes = 60
		every := anyOf[int64](random, second, interval, minute, 5*minute)
		start := epoch - scrapes*every
		exists, marks := spells(random, scrapes, anyOf(random, 1, 3, 20), 12), random.IntN(4) > 0
		if !marks { // the interval must show in the samples
			exists = spells(random, scrapes/4, 3, 3)
		}
		var rows []row
		for _, replica := range []string{"a", "b"} {
			phase, had := random.Int64N(every), false
			for k := range int64(scrapes) {
				at, has := start+k*every+phase, marks && exists[k] && k < scrapes-1 || !marks && exists[k/4]
				if has {
					rows = append(rows, replicaRow("m", replica, at, float64(at%997)))
				} else if had && marks {
					rows = append(rows, replicaRow("m", replica, at, stale))
				}
				had = has
			}
		}
		b.deliverRows(random, rows)
		step := every * 13 / 10
		for _, text := range []string{"sum(m%s)", "sum(count_over_time(m%s[1d]))", fmt.Sprintf("sum(sum_over_time(m%%s[%dms]))", every)} {
			want := b.byTime(b.Scanner(tenant), query.Query{Text: fmt.Sprintf(text, `{prometheus_replica="a"}`), Start: start, End: epoch, Step: step})
			require.Equal(b, want, b.graph(fmt.Sprintf(text, ""), start, epoch, step), text)
		}
	})
}

// failingPair calls scrape for each time that either of two servers is up in 80 intervals before the epoch. One always is.
func failingPair(random *rand.Rand, every int64, scrape func(server int, replica string, at int64)) {
	const scrapes = 80
	phases := []int64{random.Int64N(every), random.Int64N(every)}
	down := 0
	for k, out := range spells(random, scrapes, anyOf(random, 1, 4, 30), 10)[:scrapes] {
		if !out {
			down = random.IntN(2)
		}
		for server, replica := range []string{"a", "b"} {
			if !out || server != down {
				scrape(server, replica, epoch-int64(scrapes-k)*every+phases[server])
			}
		}
	}
}

func TestAPairShowsOnlyWhatAServerHasJustWritten(t *testing.T) {
	eachHistory(t, func(b *bench, random *rand.Rand) {
		var rows []row
		failingPair(random, interval, func(_ int, replica string, at int64) {
			rows = append(rows, replicaRow("open_total", replica, at, float64(100+random.IntN(3)/2*random.IntN(1000))))
		})
		b.deliverRows(random, rows)
		values := b.graph("open_total", epoch-78*interval, epoch, 13*second)
		require.Len(b, values, 91)
		for at, f := range values {
			require.True(b, slices.ContainsFunc(rows, func(r row) bool { return r.f == f && at-4*interval < r.t && r.t <= at }), "%v at %d", f, at-epoch)
		}
	})
}

func counterRows(replica string, at int64, count float64) []row {
	native := replicaRow("wait", replica, at, 0)
	native.histogram = 1
	native.whole = &histogram.FloatHistogram{Count: count, Sum: count, PositiveSpans: []histogram.Span{{Length: 1}}, PositiveBuckets: []float64{count}}
	return []row{replicaRow("jobs_total", replica, at, count), native}
}

func TestUnrelatedCountersOfAPairGainNothingAtAFailover(t *testing.T) {
	eachHistory(t, func(b *bench, random *rand.Rand) {
		every, rate := anyOf[int64](random, interval, minute), anyOf(random, 0.0, 10)
		near := 11 * float64(every) / second // two that are less than a scrape apart could be one
		totals := []float64{1e6, 1e6 + anyOf(random, -9e5, -near, near, 9e5)}
		var rows []row
		failingPair(random, every, func(server int, replica string, at int64) {
			rows = append(rows, counterRows(replica, at, totals[server]+rate*float64(at-epoch)/second)...)
		})
		b.deliverRows(random, rows)
		for text, within := range map[string]float64{"rate(jobs_total[%dms])": 1e-6, "histogram_count(rate(wait[%dms]))": 1e-6, "rate(sum(jobs_total)[%dms:5s])": rate / 5} {
			values := b.graph(fmt.Sprintf(text, 8*every), epoch-70*every, epoch-2*every, every*17/10)
			require.Len(b, values, 41)
			for at, f := range values {
				require.InDelta(b, rate, f, within, "%s at %d", text, at-epoch)
			}
		}
	})
}

func TestEachBurstOfACounterThatAPairSharesCountsOnce(t *testing.T) {
	eachHistory(t, func(b *bench, random *rand.Rand) {
		bursts := make([]int64, 12)
		for i := range bursts {
			bursts[i] = epoch - 5*interval - random.Int64N(70*interval)
		}
		slices.Sort(bursts)
		skew := anyOf(random, 0, random.Int64N(2*interval)-interval)
		var rows []row
		failingPair(random, interval, func(server int, replica string, at int64) {
			seen, _ := slices.BinarySearch(bursts, at-int64(server)*skew)
			rows = append(rows, counterRows(replica, at, float64(500*seen))...)
		})
		b.deliverRows(random, rows)
		for _, text := range []string{"increase(jobs_total[1h])", "histogram_count(increase(wait[1h]))"} {
			require.InEpsilon(b, 500*len(bursts), b.values(text, epoch)[0], 0.02, text)
		}
		b.graph("irate(jobs_total[1m])", epoch-78*interval, epoch, 19*second)
	})
}

func TestTheIncreaseOfDeltasHasAllThatLieInItsWindow(t *testing.T) {
	eachHistory(t, func(b *bench, random *rand.Rand) {
		type delta struct{ start, end, count int64 }
		var sent []delta
		var writes []signal.Write
		every, steady := anyOf[int64](random, 10*second, minute), random.IntN(3) == 0
		var rate float64
		for worker := range 1 + random.Int64N(4) {
			first, count := epoch-150*minute+worker*anyOf(random, every/30, every/7), 1+random.Int64N(1000)
			rate += float64(count) / float64(every)
			fixed := !steady && random.IntN(4) == 0
			writes = append(writes, process{anyOf(random, "a", "a", "b"), "app"}.write(b, func(metrics pmetric.MetricSlice) {
				for d := (delta{first, first + every, count}); d.end <= epoch; d.start, d.end = d.end, d.end+every {
					if !steady && random.IntN(40) == 0 { // it is frozen
						d.end += random.Int64N(30 * minute)
					}
					if !steady && random.IntN(20) == 0 {
						continue
					}
					sent = append(sent, d)
					if fixed {
						d.start = first
					}
					addSum(metrics, pmetric.AggregationTemporalityDelta, d.start, d.end, d.count)
				}
			}))
		}
		b.deliver(random, writes)
		for _, width := range []int64{minute, 95 * second, 5 * minute} {
			for at, got := range b.graph(fmt.Sprintf("sum(increase(jobs_total[%dms]))", width), epoch-40*minute, epoch, 61*second) {
				var inside, ending float64
				for _, d := range sent {
					if at-width < d.end && d.end <= at {
						ending += float64(d.count)
					}
					if at-width <= d.start && d.end <= at {
						inside += float64(d.count)
					}
				}
				require.GreaterOrEqual(b, got+1e-6, inside, "%d ms at %d", width, at-epoch)
				require.LessOrEqual(b, got, ending+1.2*rate*float64(every), "%d ms at %d", width, at-epoch)
				if steady {
					require.InEpsilon(b, rate*float64(width), got, 1e-9, "%d ms at %d", width, at-epoch)
				}
			}
		}
	})
}

func TestTheOnlyDeltaOfAJobIsNotScaledUp(t *testing.T) {
	b := benchOf(t, []signal.Write{process{}.deltas(t, begin, begin+3*minute, 100)})
	b.requireSteady("increase(jobs_total[5m])", 100, 0, begin+3*minute, begin+8*minute-1, 7*second)
}

func TestProcessesThatShareTheirLabelsCountJustWhileTheyRun(t *testing.T) {
	eachHistory(t, func(b *bench, random *rand.Rand) {
		type life struct {
			first, last int64
			scope       string
		}
		var lives []life
		var writes []signal.Write
		every := anyOf[int64](random, interval, minute, 4*minute, 5*minute)
		start := epoch - 100*every
		for range 1 + random.IntN(2) {
			scope := "app"
			for first := start + random.Int64N(every); first < epoch; {
				last := first + (8+random.Int64N(30))*every
				if random.IntN(5) == 0 {
					scope += "2"
				}
				l := life{first, last, scope}
				writes = append(writes, process{fmt.Sprint(len(lives)), scope}.write(b, func(metrics pmetric.MetricSlice) {
					m := metrics.AppendEmpty()
					m.SetName("heat")
					m.SetEmptyGauge()
					for at := l.first; at <= l.last; at += every {
						spanning(m.Gauge().DataPoints().AppendEmpty(), at, at).SetIntValue(1 << len(lives))
					}
				}))
				lives = append(lives, l)
				first = l.last + 1 + anyOf(random, -2*every, 0, 0, 0, 3*every) + random.Int64N(every)
			}
		}
		b.deliver(random, writes)
		b.Logf("every %d ms, up to %d: %v", every, int64(epoch), lives)
		end, step := epoch-4*every, every*11/10
		values := b.graph("sum(heat)", start, end, step)
		require.Equal(b, values, b.graph(`sum(heat{otel_scope_name!=""})`, start, end, step))
		require.Equal(b, values, b.graph(`sum(heat{otel_sender_id!=""})`, start, end, step))
		for at := start; at <= end; at += step {
			for i, l := range lives {
				counts := int(values[at])&(1<<i) != 0
				outlived := slices.ContainsFunc(lives, func(o life) bool { return o.first <= at && l.last+3*every <= o.last })
				require.False(b, !counts && l.first <= at && at <= l.last, "process %d is missing at %d", i, at-epoch)
				require.False(b, counts && (at < l.first || outlived && at > l.last+5*every/2), "process %d counts at %d", i, at-epoch)
			}
		}
	})
}

func TestABurstThatBothServersSawCountsOnceBesideAResetAndAFailover(t *testing.T) {
	eachHistory(t, func(b *bench, random *rand.Rand) {
		const cycle = 8 * interval
		// The counter has each value for a scrape at least, so either server would see it.
		phase, high := random.Int64N(cycle), anyOf[int64](random, interval, cycle-interval)
		valueAt := func(at int64) float64 { return float64(500 * min(1, (at+phase)%cycle/(cycle-high))) }
		var rows []row
		failingPair(random, interval, func(_ int, replica string, at int64) {
			rows = append(rows, counterRows(replica, at, valueAt(min(max(at, epoch-76*interval), epoch-4*interval)))...)
		})
		b.deliverRows(random, rows)
		for _, text := range []string{"increase(jobs_total[1h])", "histogram_count(increase(wait[1h]))"} {
			require.InEpsilon(b, 500*9, b.value(text), 0.03, text)
		}
	})
}

func TestRareHistoriesKeepToTheRules(t *testing.T) {
	from, seeds := *historyFrom, *historySeeds
	defer func() { *historyFrom, *historySeeds = from, seeds }()
	only := func(seed uint64, test func(*testing.T)) {
		*historyFrom, *historySeeds = seed, 1
		t.Run("alone", func(t *testing.T) { t.Run("test", test) }) // the outer one waits for the parallel one
	}
	only(857, TestTheIncreaseOfDeltasHasAllThatLieInItsWindow)
	for _, seed := range []uint64{862, 1662, 2030, 201256} {
		only(seed, TestEachBurstOfACounterThatAPairSharesCountsOnce)
	}
	only(100616, TestAResetThatOnlyOneServerSawChangesARiseByNoMoreThanThat)
	only(101286, TestTheRatesOfWorkersWithEqualResourcesHaveEachOnce)
	only(1445, TestAPairCountsATargetThatSetsItsOwnTimestampsOnce)
}
