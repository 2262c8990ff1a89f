package metrics

import (
	"cmp"
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"slices"
	"testing"
	"time"

	"github.com/prometheus/prometheus/model/histogram"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql"
	"github.com/stretchr/testify/require"

	"pail/internal/base/keys"
	"pail/internal/metrics/chunk"
	"pail/internal/metrics/query"
	"pail/internal/metrics/series"
	"pail/internal/signal"
)

const (
	second   = 1000
	interval = 15 * second
)

// ask evaluates at one time, or at a start, an end and a step.
func (b *bench) ask(text string, at ...int64) query.Result {
	q := query.Instant(text, time.UnixMilli(at[0]))
	if len(at) > 1 {
		q.End, q.Step = at[1], at[2]
	}
	statement, err := query.Parse(q)
	require.NoError(b, err)
	result, err := clientOf(b.Store, tenant).Evaluate(b.Context(), statement)
	require.NoError(b, err, text)
	return result
}

// These are parts of warnings.
const (
	ofSharedInstance = "are told apart by otel_sender_id"
	ofTwoWays        = "have sent different deltas"
	ofUnseenStep     = "neither saw both sides of that step"
)

// warningOf returns a bench on the same store, whose answers must have some warning and no other.
func (b *bench) warningOf(part string) *bench {
	warning := *b
	warning.warning = part
	return &warning
}

// values returns every float of an answer, which must have no warning but the bench's.
func (b *bench) values(text string, at ...int64) (all []float64) {
	result := b.ask(text, at...)
	require.Equal(b, b.warning != "", len(result.Warnings) > 0, "%s: %q", text, result.Warnings)
	for _, warning := range result.Warnings {
		require.Contains(b, warning, b.warning, text)
	}
	if vector, ok := result.Value.(promql.Vector); ok {
		for _, s := range vector {
			all = append(all, s.F)
		}
		return all
	}
	for _, s := range result.Value.(promql.Matrix) {
		for _, f := range s.Floats {
			all = append(all, f.F)
		}
	}
	return all
}

// requireSteady checks every step of a range.
func (b *bench) requireSteady(text string, want, within float64, start, end, step int64) {
	got := b.values(text, start, end, step)
	require.Len(b, got, int((end-start)/step)+1, text)
	for i, f := range got {
		require.InDelta(b, want, f, within, "%s at step %d", text, i)
	}
}

func (b *bench) listed(selector string) string {
	matchers, err := query.Parser.ParseMetricSelector(selector)
	require.NoError(b, err)
	sets, err := clientOf(b.Store, tenant).Series(b.Context(), query.Match{Selectors: [][]*labels.Matcher{matchers}, MaxTime: 2 * epoch})
	require.NoError(b, err)
	return fmt.Sprint(sets)
}

// deliver commits writes in any order, some twice, with flushes between.
func (b *bench) deliver(random *rand.Rand, writes []signal.Write) {
	writes = append(writes, writes[:len(writes)/4]...)
	random.Shuffle(len(writes), func(i, j int) { writes[i], writes[j] = writes[j], writes[i] })
	for _, w := range writes {
		_, err := b.Commit(w)
		require.NoError(b, err)
		if random.IntN(len(writes)/3+1) == 0 {
			b.compact()
		}
	}
}

// everywhere runs a check on the rows where they are, and then flushed, merged, and in other shards with and without a cache.
func (b *bench) everywhere(check func()) {
	check()
	b.compact()
	check()
	require.NoError(b, b.Merge(b.Context(), forever))
	for _, b2 := range b.Blocks() {
		found, err := newAt(&b.now).Verify(b.Context(), b2)
		require.NoError(b, err)
		require.Equal(b, b2.Contents(), found)
	}
	require.NoError(b, b.Restart(b.Context(), cutsWithin(5, "api"), false))
	check()
	require.NoError(b, b.Restart(b.Context(), nil, true))
	check()
}

const targets = 6

// scrapeAs returns what a server of a pair stamps with one time, and has read at another. Each counter rises by 10 a second.
func scrapeAs(t *testing.T, label, replica string, stamped, read int64) signal.Write {
	b := chunk.NewBuilder(signal.Source{Tenant: tenant, Hasher: hasher})
	count := float64(100_000 + (read-epoch)/100)
	for i := range targets {
		set := func(name string) labels.Labels {
			return labels.FromStrings("__name__", name, "job", "api", "i", fmt.Sprint(i), label, replica)
		}
		b.Series(set("up"))
		b.Float(stamped, 1)
		b.Series(set("jobs_total"))
		b.Float(stamped, count)
		b.Series(set("wait"))
		b.Histogram(stamped, &histogram.FloatHistogram{Count: count, Sum: count, PositiveSpans: []histogram.Span{{Length: 1}}, PositiveBuckets: []float64{count}})
	}
	w, err := b.Finish()
	require.NoError(t, err)
	return w
}

var pairSeeds = flag.Uint64("pair.seeds", 24, "how many seeds the test of hazard 37 runs")

func TestHazard37APairCountsOnceThroughFailoversAndBackfills(t *testing.T) {
	t.Parallel()
	checkFailovers(t, 0, *pairSeeds)
}

func checkFailovers(t *testing.T, firstSeed, seeds uint64) {
	const scrapes = 80
	const late = 2 // milliseconds, at most, so that a server's spacings differ by twice that
	const start, end = epoch - (scrapes-10)*interval, epoch - interval
	for seed := firstSeed; seed < firstSeed+seeds; seed++ {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			random := rand.New(rand.NewPCG(37, seed))
			label := []string{"__replica__", "prometheus_replica"}[seed%2]
			offsets := []int64{0, []int64{0, 2, interval / 2, interval - 2, random.Int64N(interval), random.Int64N(interval)}[seed%6]}
			// A third of the second servers have a clock that is wrong by up to a scrape.
			skews := []int64{0, int64(seed/6%3/2) * (random.Int64N(2*interval) - interval)}
			var writes []signal.Write
			var sent []int64
			down, left := -1, 0
			for k := range int64(scrapes) {
				if left--; left < 0 && down >= 0 {
					down, left = -1, 1+random.IntN(6)
				} else if left < 0 {
					down, left = random.IntN(2), random.IntN(25)
				}
				for r := range 2 {
					if at := epoch - (scrapes-k)*interval + offsets[r] + random.Int64N(late+1); r != down {
						writes = append(writes, scrapeAs(t, label, fmt.Sprint("prom-", r), at, at-skews[r]))
						sent = append(sent, at)
					}
				}
			}
			b := newBench(t, cutsWithin(seed%4+1, "api"))
			b.deliver(random, writes)
			var first []promql.FPoint
			b.everywhere(func() {
				got := b.ask(`jobs_total{i="0"}[1h]`, epoch).Value.(promql.Matrix)
				require.Len(t, got, 1)
				if first == nil {
					first = got[0].Floats
				}
				require.Equal(t, first, got[0].Floats)
				require.InDelta(t, scrapes, len(first), 5, "one sample for each scrape")
				for i, f := range first[1:] {
					require.Contains(t, sent, f.T)
					require.GreaterOrEqual(t, f.F, first[i].F)
					between := slices.ContainsFunc(sent, func(at int64) bool { return first[i].T < at && at < f.T })
					require.False(t, between && f.T-first[i].T > interval*3/2+2*late, "a gap before %d", f.T)
				}
				const step = 7 * second
				within := 0.1 + float64(max(skews[1], -skews[1]))/(8*second)
				b.requireSteady("count(up)", targets, 0, start, end, step)
				b.requireSteady("count(last_over_time(up[25s]))", targets, 0, start, end, step)
				b.requireSteady("sum(resets(jobs_total[2m])) + sum(resets(wait[2m]))", 0, 0, start, end, step)
				b.requireSteady("sum(rate(jobs_total[2m])) / 6", 10, within, start, end, step)
				b.requireSteady("histogram_count(sum(rate(wait[2m]))) / 6", 10, within, start, end, step)
				for at := int64(start); at < end; at += 47 * second {
					require.Equal(t, []float64{0}, b.values("sum(resets(jobs_total[1m]))", at), at)
					require.InDelta(t, 10, b.values("max(rate(jobs_total[1m]))", at)[0], 2*within+0.5, at)
					require.InDelta(t, 8, b.values("max(count_over_time(up[2m]))", at)[0], 1)
				}
				require.Equal(t, `[{__name__="up", i="0", job="api"}]`, b.listed(`up{i="0"}`))
			})
		})
	}
}

func replicaRow(name, replica string, t int64, f float64) row {
	return row{labels: labels.FromStrings("__name__", name, "job", "api", "prometheus_replica", replica), t: t, f: f}
}

func TestAQueryThatNamesTheReplicaLabelSeesEachServer(t *testing.T) {
	b := newBench(t, cutsWithin(3, "api"))
	_, err := b.Commit(scrapeAs(t, "prometheus_replica", "a", epoch-second, epoch), scrapeAs(t, "prometheus_replica", "b", epoch, epoch))
	require.NoError(t, err)
	b.everywhere(func() {
		for text, want := range map[string][]float64{
			`sum(up)`: {targets},
			`sum without (prometheus_replica, i) (up)`:                                         {targets},
			`sum(up{prometheus_replica="b"})`:                                                  {targets},
			`sum(up{prometheus_replica=~".+"})`:                                                {2 * targets},
			`sum(up{prometheus_replica=""})`:                                                   nil,
			`sum by (prometheus_replica) (up)`:                                                 {targets, targets},
			`sum by (prometheus_replica) (max without (i) (up))`:                               {1, 1},
			`count(count by (r) (label_replace(up, "r", "$1", "prometheus_replica", "(.*)")))`: {2},
		} {
			require.Equal(t, want, b.values(text, epoch), text)
		}
		require.Equal(t, `[{__name__="up", i="0", job="api", prometheus_replica="a"}]`, b.listed(`up{i="0", prometheus_replica!="b"}`))
		all := query.Match{MaxTime: epoch}
		found, err := clientOf(b.Store, tenant).LabelValues(t.Context(), all, "prometheus_replica")
		require.NoError(t, err)
		require.Equal(t, []string{"a", "b"}, found)
		found, err = clientOf(b.Store, tenant).LabelNames(t.Context(), all)
		require.NoError(t, err)
		require.Equal(t, []string{"__name__", "i", "job"}, found)
	})
}

func TestASeriesOfAPairIsStaleUnlessTheOtherServerGoesOnWithIt(t *testing.T) {
	b := newBench(t, nil)
	for k := range int64(12) {
		at := epoch + k*interval
		add := func(name, replica string, t, staleFrom int64) {
			if k < staleFrom {
				b.write([]row{replicaRow(name, replica, t, 1)})
			} else if k == staleFrom {
				b.write([]row{replicaRow(name, replica, t, stale)})
			}
		}
		add("cut_off", "a", at, 4)
		add("cut_off", "b", at+7*second, 99)
		add("gone", "a", at, 4)
		add("gone", "b", at+7*second, 4)
		add("gone_unseen", "a", at, 4)
		if k < 4 {
			add("gone_unseen", "b", at+7*second, 99)
		}
	}
	b.everywhere(func() {
		for at := int64(0); at < 12*interval; at += second {
			require.Len(t, b.values("cut_off", epoch+at), 1, at)
			require.Equal(t, at < 4*interval, b.values("gone", epoch+at) != nil, at)
			require.Equal(t, at < 5*interval+7*second, b.values("gone_unseen", epoch+at) != nil, at)
		}
	})
}

func TestAFailoverKeepsATrueResetAndHidesUnrelatedTotals(t *testing.T) {
	b := newBench(t, nil)
	for k := range int64(20) {
		for r, replica := range []string{"a", "b"} {
			at := k*interval + int64(r)*7*second
			if r == 0 && k >= 10 {
				continue
			}
			restarted := at % (9*interval + 3*second)
			b.write([]row{
				replicaRow("restarted_total", replica, epoch+at, float64(restarted/100)),
				replicaRow("lower_total", replica, epoch+at, float64(int64(1-r)*1e6+1000+at/100)),
				replicaRow("higher_total", replica, epoch+at, float64(int64(r)*1e6+1000+at/100)),
			})
		}
	}
	require.Equal(t, []float64{1}, b.values("resets(restarted_total[2m])", epoch+13*interval))
	b.requireSteady("rate(lower_total[1m])", 10, 0.01, epoch+5*interval, epoch+19*interval, second)
	b.requireSteady("rate(higher_total[1m])", 10, 0.01, epoch+5*interval, epoch+19*interval, second)
}

// The chunk is of format 2: two minutes of 12 counters from two servers, whose label was part of each series' key.
func TestAPairThatWasStoredInFormat2CountsOnce(t *testing.T) {
	data, err := os.ReadFile("testdata/pair-of-format-2.chunk")
	require.NoError(t, err)
	b := newBench(t, cutsWithin(4, "api"))
	_, err = b.Commit(signal.Write{Chunks: []signal.Chunk{{Tenant: tenant, Keys: keys.Range{Lo: 0x8d84a9c0676e190, Hi: 0x8d84a9ceb2a909f}, Data: data}}})
	require.NoError(t, err)
	for k := range int64(8) {
		for i := range 12 {
			set := labels.FromStrings("__name__", "jobs_total", "job", "api", "i", fmt.Sprint(i), "prometheus_replica", "prom-0")
			b.write([]row{{labels: set, t: epoch + k*interval, f: float64(10_000 + k*interval/100)}})
		}
	}
	b.everywhere(func() {
		b.requireSteady("count(jobs_total)", 12, 0, epoch-minute, epoch+minute, 5*second)
		b.requireSteady("sum(rate(jobs_total[1m]))", 120, 1e-9, epoch-minute, epoch+minute, 5*second)
		require.Equal(t, []float64{12, 12}, b.values("count by (prometheus_replica) (jobs_total)", epoch+minute))
		require.Equal(t, `[{__name__="jobs_total", i="0", job="api"}]`, b.listed(`{i="0"}`))
		counts, err := clientOf(b.Store, tenant).Count(t.Context(), query.Match{MaxTime: 2 * epoch})
		require.NoError(t, err)
		require.EqualValues(t, 12, *counts[labels.Label{}])
	})
}

func TestAPairIsOneSeriesForTheLimit(t *testing.T) {
	identities := func(w signal.Write) []uint64 {
		found, err := chunk.Identities(w.Chunks)
		require.NoError(t, err)
		return found
	}
	one, other := scrapeAs(t, "__replica__", "a", epoch, epoch), scrapeAs(t, "__replica__", "b", epoch+second, epoch)
	require.Equal(t, identities(one), identities(other))
	kept, _, err := chunk.Without(signal.Source{Tenant: tenant, Hasher: hasher}, other, identities(one)[:1])
	require.NoError(t, err)
	b := newBench(t, nil)
	_, err = b.Commit(kept)
	require.NoError(t, err)
	require.Equal(t, []float64{targets - 1}, b.values(`count(up{__replica__="b"})`, epoch+second))
}

func TestAHealthyPairNeverShowsASeriesBesideItsSuccessor(t *testing.T) {
	b := newBench(t, nil)
	for replica, phase := range map[string]int64{"a": second, "b": 9 * second} {
		for k := range int64(20) {
			at := begin + k*interval + phase
			b.write([]row{replicaRow(fmt.Sprint("version", k/10), replica, at, 1)})
			if k == 10 {
				b.write([]row{replicaRow("version0", replica, at, stale)})
			}
		}
	}
	b.requireSteady(`count({job="api"})`, 1, 0, begin+second, begin+20*interval, second)
}

func TestAPairCountsATargetThatSetsItsOwnTimestampsOnce(t *testing.T) {
	eachHistory(t, func(b *bench, random *rand.Rand) {
		readings := []int64{epoch - 61*minute}
		for last := readings[0]; last < epoch; readings = append(readings, last) {
			last += 10*second + random.Int64N(10*second)
		}
		var rows []row
		for _, replica := range []string{"a", "b"} {
			for at := epoch - 60*minute + random.Int64N(30*second); at < epoch; at += 30 * second {
				next, _ := slices.BinarySearch(readings, at)
				rows = append(rows, replicaRow("memory", replica, readings[next-1], 1))
			}
		}
		b.write(rows)
		require.InDelta(b, 120, b.values("count_over_time(memory[2h])", epoch)[0], 3)
	})
}

func TestAPairsCounterDoesNotGoBackWhenALateSampleArrives(t *testing.T) {
	b := newBench(t, nil)
	var shown []float64
	for k := range int64(10) {
		for _, at := range []int64{k*interval + 4*second, k * interval} {
			b.write([]row{replicaRow("jobs_total", string(rune('a'+min(at%interval, 1))), begin+at, float64(at))})
			if k > 1 {
				shown = append(shown, b.values("jobs_total", begin+k*interval+10*second)...)
			}
		}
	}
	require.IsNonDecreasing(t, shown)
}

// scrapes returns a server's samples of a counter that rises by 10 a second.
func scrapes(replica string, first, last, every int64, total float64) (rows []row) {
	for at := first; at <= last; at += every {
		rows = append(rows, replicaRow("jobs_total", replica, at, total+float64(at-long)/100))
	}
	return rows
}

func TestABurstBetweenAServerAndItsSuccessorCounts(t *testing.T) {
	b := newBench(t, nil)
	b.write(append(scrapes("a", begin, epoch-3*minute, interval, 0), scrapes("b", epoch-2*minute, epoch, interval, 1e5)...))
	require.Greater(t, b.warningOf(ofUnseenStep).values("increase(jobs_total[5m])", epoch)[0], 1e5)
}

func TestARiseJustBeforeAFailbackAndAResetCounts(t *testing.T) {
	rows := append(scrapes("a", begin+424*second, epoch, minute, 0), scrapes("b", begin+38*second, epoch, minute, 0)...)
	for i, r := range rows {
		if rows[i].f = 0; begin+360*second < r.t && r.t < begin+440*second {
			rows[i].f = 500
		}
	}
	b := newBench(t, nil)
	b.write(rows)
	require.InDelta(t, 530, b.values("increase(jobs_total[10m])", epoch)[0], 30)
}

func TestRareFailoversKeepToTheBoundsOfHazard37(t *testing.T) {
	for _, seed := range []uint64{428, 463, 860} {
		checkFailovers(t, seed, 1)
	}
}

func TestRemoteReadForARateGivesOnlyStoredSamplesOfASharedCounter(t *testing.T) {
	eachHistory(t, func(b *bench, random *rand.Rand) {
		var rows []row
		var stored []promql.FPoint
		failingPair(random, interval, func(_ int, replica string, at int64) {
			rows = append(rows, scrapes(replica, at, at, interval, 0)...)
			stored = append(stored, promql.FPoint{T: at, F: rows[len(rows)-1].f})
		})
		b.deliverRows(random, rows)
		matrix, err := clientOf(b.Store, tenant).Samples(b.Context(), query.Match{MaxTime: epoch, Function: "rate"})
		require.NoError(b, err)
		require.Subset(b, stored, matrix[0].Floats)
	})
}

func TestAResetBetweenTheServersOfAFailoverNeitherDoublesNorErasesARise(t *testing.T) {
	for _, values := range [][3]float64{{0, 500, 0}, {100, 0, 500}} {
		const failover = begin + 5*minute
		rows := append(scrapes("a", begin, failover, interval, 0), scrapes("b", begin+2*second, epoch, interval, 0)...)
		for i, r := range rows {
			changes, _ := slices.BinarySearch([]int64{failover - 5*second, failover + 10*second}, r.t)
			rows[i].f = values[changes]
		}
		b := newBench(t, nil)
		b.write(rows)
		require.InDelta(t, 500, b.value("increase(jobs_total[10m])"), 30, values)
	}
}

func TestAnotherProgramsInstantRateHoldsAtEachFailover(t *testing.T) {
	eachHistory(t, func(b *bench, random *rand.Rand) {
		every := anyOf[int64](random, interval, minute)
		near := 11 * float64(every) / second
		totals := []float64{1e6, 1e6 + anyOf(random, -9e5, -near, 0, near, 9e5)}
		var rows []row
		failingPair(random, every, func(server int, replica string, at int64) {
			rows = append(rows, scrapes(replica, at, at, every, totals[server])...)
		})
		b.deliverRows(random, rows)
		matrix, err := clientOf(b.Store, tenant).Samples(b.Context(), query.Match{MaxTime: epoch, Function: "irate"})
		require.NoError(b, err)
		all := matrix[0].Floats
		for i, f := range all[1 : len(all)-1] { // the last may have no sample of the other server after it, which is K14
			require.InDelta(b, 10, (f.F-all[i].F)*second/float64(f.T-all[i].T), 1e-3, "at %d", f.T-epoch)
		}
	})
}

func TestAResetThatOnlyOneServerSawChangesARiseByNoMoreThanThat(t *testing.T) {
	eachHistory(t, func(b *bench, random *rand.Rand) {
		// The counter stands at 100, is reset, and counts 500 within a scrape.
		reset := epoch - 10*interval - random.Int64N(60*interval)
		rise := reset + random.Int64N(interval)
		var rows []row
		failingPair(random, interval, func(_ int, replica string, at int64) {
			changes, _ := slices.BinarySearch([]int64{reset, rise}, at)
			rows = append(rows, counterRows(replica, at, []float64{100, 0, 500}[changes])...)
		})
		b.deliverRows(random, rows)
		for _, text := range []string{"increase(jobs_total[1h])", "histogram_count(increase(wait[1h]))"} {
			require.InDelta(b, 455, b.value(text), 56, text)
		}
		b.graph("irate(jobs_total[1m])", reset-2*minute, reset+2*minute, 7*second)
	})
}

func TestAResetThatOnlyTheReturningServerSawAddsNothing(t *testing.T) {
	const back = begin + 5*minute + 10*second
	rows := append(scrapes("a", back, epoch, interval, 0), scrapes("b", begin, epoch, interval, 0)...)
	for i, r := range rows {
		rows[i].f = []float64{100, 0, 500}[1+cmp.Compare(r.t, back)]
	}
	b := newBench(t, nil)
	b.write(rows)
	require.Less(t, b.value("increase(jobs_total[10m])"), 550.0)
}

func TestSeriesWithEqualIDsStayApart(t *testing.T) {
	seen := map[uint64]string{}
	for i := 0; ; i++ {
		var source series.Source
		name := fmt.Sprint(i)
		source.Labels[series.OperatorReplica] = name
		id := series.ID(series.AppendSet(nil, []series.Pair{source.Pair()}), hasher.Seed(tenant))
		if other, collides := seen[id]; collides {
			b := newBench(t, nil)
			b.write([]row{replicaRow("up", other, epoch-second, 1)})
			b.write([]row{replicaRow("up", name, epoch, 1)})
			b.everywhere(func() { require.EqualValues(t, 2, b.value(`count(up{prometheus_replica!=""})`)) })
			return
		}
		seen[id] = name
	}
}

func TestSeriesWhoseLabelsHaveOneHashStayApart(t *testing.T) {
	b := newBench(t, nil)
	ids := map[uint64]bool{}
	for i, value := range []string{"ebohbbonddhapdoi", "mgjfadkfejmnlhbj"} {
		ids[series.ID(fmt.Appendf(nil, `{"i":%q}`, value), hasher.Seed(tenant))] = true
		b.write([]row{{labels: labels.FromStrings("__name__", "up", "job", "api", "i", value), t: epoch - int64(i), f: 1}})
	}
	require.Len(t, ids, 1)
	b.everywhere(func() { require.EqualValues(t, 2, b.value("count(up)")) })
}
