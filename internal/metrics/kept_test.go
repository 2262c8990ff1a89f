package metrics

import (
	"cmp"
	"context"
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"sort"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/stretchr/testify/require"

	"pail/internal/base/keys"
	"pail/internal/metrics/direct"
	"pail/internal/metrics/query"
	"pail/internal/metrics/series"
	"pail/internal/metrics/tail"
	"pail/internal/signal"
	"pail/internal/signal/signaltest"
)

var keptSeeds = flag.Uint64("kept.seeds", 8, "how many dashboards TestARefreshedGraphIsTheOneThatIsComputedAnew draws")

// dashboard is a store whose graphs are asked for again and again.
type dashboard struct {
	*drawnStore
	// unflushed has the rows of each commit since the last flush, of which the first has the number flushed.
	unflushed [][]row
	flushed   int
	covered   []func(row) bool
	// sourced says that some senders are a pair or use OTLP, which the engine's list of rows knows nothing of.
	sourced bool
	held    direct.Held
}

// snapshot is how a query sees a dashboard's store.
type snapshot struct {
	uncached bool
	lacks    []signal.Ref
}

type snapshotKey struct{}

type dashboardSignal struct{ signal.Signal }

func (s dashboardSignal) NewTail(r keys.Range, blocks []signal.Block) signal.Tail {
	return dashboardTail{s.Signal.NewTail(r, blocks).(drawnTail)}
}

type dashboardTail struct{ drawnTail }

func (t dashboardTail) Scan(ctx context.Context, v signal.View, request []byte) ([]byte, error) {
	seen := ctx.Value(snapshotKey{}).(snapshot)
	v.Deleted, v.Uncached = t.of.deleted, seen.uncached
	v.Visible = func(commit signal.Ref) bool { return !slices.Contains(seen.lacks, commit) }
	return t.shard.Scan(ctx, v, request)
}

// snapshotScanner scans at one snapshot.
type snapshotScanner struct {
	signal.Scanner
	snapshot
	memory int64
}

func (s snapshotScanner) Scan(ctx context.Context, r keys.Range, request []byte) ([][]byte, error) {
	return s.Scanner.Scan(context.WithValue(within(ctx, s.memory), snapshotKey{}, s.snapshot), r, request)
}

// target draws one series from some time to another. It may be reset, miss scrapes and end with a marker.
func (d dice) target(set labels.Labels, from, to, every int64) (rows []row) {
	count, jitter := float64(d.IntN(3)*1000), oneOf[int64](d, 1, 1, 1, 40)
	for at := from + d.Int64N(every); at < to; at += every {
		count += float64(d.IntN(40)) / 4
		switch d.IntN(150) {
		case 0:
			count = 0
		case 1:
			continue
		}
		rows = append(rows, row{labels: set, t: at + d.Int64N(jitter), f: count})
	}
	if d.IntN(2) == 0 {
		rows = append(rows, row{labels: set, t: to + every, f: stale})
	}
	return rows
}

// intruder draws what something else writes to a series for a while, which may be too short for a warning.
func (d dice) intruder(own []row, every int64) (rows []row) {
	first := len(own) - 1 - d.IntN(len(own)*2/3+1)
	own = own[first:min(first+1+d.IntN(16), len(own)-1)]
	after := oneOf(d, 0, 300, every/4, every/2, every/2, every/2)
	change := oneOf(d,
		func(f float64) float64 { return f },
		func(f float64) float64 { return f - 1 },
		func(f float64) float64 { return f / 2 },
		func(f float64) float64 { return f + 5000 },
	)
	for _, r := range own {
		rows = append(rows, row{labels: r.labels, t: r.t + after, f: change(r.f)})
	}
	return rows
}

func (s *dashboard) drawRows(from, to int64) (rows []row) {
	d := s.dice
	for _, name := range []string{"a_total", "b", "c_total"} {
		every := oneOf[int64](d, 5, 15, 15, 30, 60, 60, 100, 150) * second
		intruded := d.IntN(10)
		for i := range 8 {
			set := labels.NewBuilder(labels.FromStrings("__name__", name, "job", oneOf(d, "api", "api", "db"), "i", strconv.Itoa(i%3), "z", strconv.Itoa(i)))
			begins, ends := oneOf(d, from, from, from+d.Int64N(to-from)/2), oneOf(d, to, to, to-d.Int64N(to-from)/3)
			if s.sourced && name == "c_total" && i < 2 {
				label := oneOf(d, "__replica__", series.SentLabels[series.Sender])
				rows = append(rows, d.target(set.Set(label, "b").Labels(), to-d.Int64N(to-from), ends, every)...)
				set.Set(label, "a")
			}
			own := d.target(set.Labels(), begins, ends, every)
			if rows = append(rows, own...); i == intruded && len(own) > 0 {
				rows = append(rows, d.intruder(own, every)...)
			}
		}
	}
	return rows
}

func (d dice) panel() query.Query {
	selector := oneOf(d, "a_total", "a_total", "b", "c_total") + oneOf(d, "", "", `{job="api"}`, `{i!="1"}`)
	offset := oneOf(d, "", "", "", "", " offset 2m", " offset -45s")
	input := oneOf(d, selector+offset, "rate("+selector+"[1m]"+offset+")", "increase("+selector+"[5m])", d.overTime(selector+oneOf(d, "[20s]", "[1m]", "[2m]")+offset),
		"max_over_time(irate("+selector+"[1m])[2m:20s])")
	grouping := oneOf(d, "", "by (i)", "by (job, z)", "without (z)")
	return query.Query{Text: fmt.Sprintf("%s %s (%s)", oneOf(d, "count", "group", "sum", "sum", "avg"), grouping, "abs("+input+")"), Step: oneOf[int64](d, 15, 15, 20, 60) * second}
}

func (s *dashboard) commit(rows []row) {
	_, err := s.Commit(writeOf(s, tenant, nil, rows...))
	require.NoError(s, err)
	s.unflushed = append(s.unflushed, rows)
}

// upkeep may flush, trim, merge, delete, and split or join the shards.
func (s *dashboard) upkeep() {
	d := s.dice
	if d.IntN(5) == 0 {
		require.NoError(s, s.Flush(s.Context()))
		s.rows = append(s.rows, slices.Concat(s.unflushed...)...)
		s.flushed += len(s.unflushed)
		s.unflushed = nil
	}
	if d.IntN(3) == 0 {
		s.Trim()
	}
	if d.IntN(30) == 0 {
		require.NoError(s, s.Merge(s.Context(), forever))
	}
	if d.IntN(40) == 0 {
		require.NoError(s, s.Restart(s.Context(), s.cuts(), d.IntN(3) > 0))
	}
	if d.IntN(300) == 0 {
		s.covered = append(s.covered, s.delete(`{i="1"}`))
	}
}

// drawSnapshot may leave out some commits, and returns the rows of the others.
func (s *dashboard) drawSnapshot() (lacks []signal.Ref, rows naive) {
	rows = slices.Clone(s.rows)
	older := s.dice.IntN(4) == 0
	for i, committed := range s.unflushed {
		if older && s.dice.IntN(2) == 0 {
			lacks = append(lacks, signal.Ref(s.flushed+i))
		} else {
			rows = append(rows, committed...)
		}
	}
	for _, covers := range s.covered {
		rows = slices.DeleteFunc(rows, covers)
	}
	return lacks, rows
}

func (s *dashboard) client(seen snapshot, memory int64) query.Client {
	c := query.Client{Scanner: snapshotScanner{s.Scanner(tenant), seen, memory}, Hasher: hasher, Tenant: tenant}
	if !seen.uncached {
		c.Held = &s.held
	}
	return c
}

// requireTheSameWithNothingKept returns the answer.
func requireTheSameWithNothingKept(t *testing.T, keeping, anew query.Client, q query.Query) query.Result {
	var results [2]query.Result
	for i, c := range []query.Client{anew, keeping} {
		statement, err := query.Parse(q)
		require.NoError(t, err)
		results[i], err = c.Evaluate(t.Context(), statement)
		require.NoError(t, err, q)
	}
	require.Equal(t, results[0].Notes, results[1].Notes, q)
	requireSamePoints(t, results[0].Value, results[1].Value, q)
	return results[1]
}

// refresh asks for all the graphs at the same time, and returns how many warn of two senders.
func (s *dashboard) refresh(graphs []query.Query, memory int64) int64 {
	var asking sync.WaitGroup
	var warned atomic.Int64
	for _, q := range graphs {
		q.End = (s.now - oneOf[int64](s.dice, 0, 0, 0, 0, 0, 15*second, 3*minute)) / q.Step * q.Step
		q.Start = q.End - 20*minute
		q.End += oneOf(s.dice, 0, 0, 0, q.Step/2)
		lacks, rows := s.drawSnapshot()
		byEngine := s.dice.IntN(8) == 0 && (!s.sourced || !strings.Contains(q.Text, "c_total"))
		asking.Go(func() {
			keeping := s.client(snapshot{lacks: lacks}, memory)
			result := requireTheSameWithNothingKept(s.T, keeping, s.client(snapshot{uncached: true, lacks: lacks}, 0), q)
			if strings.Contains(fmt.Sprint(result.Warnings), twoSenders) {
				warned.Add(1)
			}
			if byEngine {
				requireSameAnswer(s, rows, keeping, q)
			}
		})
	}
	asking.Wait()
	return warned.Load()
}

func TestARefreshedGraphIsTheOneThatIsComputedAnew(t *testing.T) {
	t.Parallel()
	var warned int64
	for seed := range *keptSeeds {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			d := dice{rand.New(rand.NewPCG(seed, 60))}
			s := &dashboard{drawnStore: &drawnStore{bench: &bench{T: t, now: epoch - 35*minute}, dice: d}, sourced: seed%4 == 3}
			s.Store = signaltest.New(dashboardSignal{drawnSignal{newAt(&s.now), s.drawnStore}}, s.cuts())
			// The least of these has no room to keep anything, and the next drops one graph for another.
			memory := oneOf[int64](d, 0, 0, 0, 1<<20, 8<<20, 64<<20)
			graphs := []query.Query{d.panel(), d.panel(), d.panel(), d.panel(), d.panel()}
			graphs = append(graphs, graphs[0])
			for unsent := s.drawRows(epoch-50*minute, epoch); s.now <= epoch && !t.Failed(); s.now += oneOf[int64](d, 1, 7, 15, 15, 30, 100) * second {
				var due []row
				unsent = slices.DeleteFunc(unsent, func(r row) bool {
					sent := r.t <= s.now && (r.t > s.now-100*second && d.IntN(30) > 0 || d.IntN(10) == 0 || s.flushed == 0 && d.IntN(50) > 0)
					if sent {
						due = append(due, r)
					}
					return sent
				})
				s.commit(due)
				if d.IntN(10) == 0 {
					s.commit(oneOf(d, s.unflushed...))
				}
				s.upkeep()
				warned += s.refresh(graphs, memory)
			}
		})
	}
	require.Positive(t, warned)
}

// warnsAsANewGraphWould sends each row when it is due, and asks for the last hour in between. It reports whether any answer has a warning.
func warnsAsANewGraphWould(t *testing.T, text string, rows []row, every, until int64) (warned bool) {
	s := &dashboard{drawnStore: &drawnStore{bench: &bench{T: t, now: epoch}}}
	s.Store = signaltest.New(dashboardSignal{drawnSignal{newAt(&s.now), s.drawnStore}}, nil)
	slices.SortStableFunc(rows, func(a, b row) int { return cmp.Compare(a.t, b.t) })
	for ; s.now < until; s.now += every {
		due := sort.Search(len(rows), func(i int) bool { return rows[i].t > s.now })
		s.commit(rows[:due])
		rows = rows[due:]
		q := query.Query{Text: text, Start: s.now - 60*minute, End: s.now, Step: 15 * second}
		result := requireTheSameWithNothingKept(t, s.client(snapshot{}, 0), s.client(snapshot{uncached: true}, 0), q)
		warned = warned || len(result.Warnings) > 0
	}
	return warned
}

// risingBetween returns the scrapes of a counter that stands at some value at the epoch.
func risingBetween(from, to, every int64, value float64) (rows []row) {
	for at := from; at < to; at += every {
		rows = append(rows, row{labels: labels.FromStrings("__name__", "a_total"), t: at, f: value + float64((at-epoch)/second)})
	}
	return rows
}

func TestAKeptGraphWarnsOfSlowSendersThatTakeTurns(t *testing.T) {
	const end = epoch + 70*minute
	for _, text := range []string{"sum(rate(a_total[5m]))", "sum(a_total)"} {
		for _, every := range []int64{30 * second, 2 * minute, 5 * minute} {
			rows := slices.Concat(risingBetween(epoch-60*minute, end, every, 100_000), risingBetween(epoch+7*every/2, end, every, 10_000))
			require.True(t, warnsAsANewGraphWould(t, text, rows, every, end))
		}
	}
}

func TestAKeptGraphWarnsOfTheLastSamplesOfASeriesThatLeavesIt(t *testing.T) {
	const last = epoch - 54*minute
	rows := slices.Concat(risingBetween(last-2*minute, last+1, 15*second, 5000), risingBetween(last-14_700, last+301, 15*second, 5001))
	require.True(t, warnsAsANewGraphWould(t, "sum(count_over_time(a_total[1m]))", rows, 15*second, epoch+8*minute))
}

func TestAKeptGraphWarnsOfAnySecondSenderWhenANewOneDoes(t *testing.T) {
	t.Parallel()
	warned := 0
	for seed := range 10 * *keptSeeds {
		d := dice{rand.New(rand.NewPCG(seed, 61))}
		every := oneOf[int64](d, 15, 30, 60, 60, 120, 300) * second
		joins := epoch + 3*every + oneOf(d, 300, every/10, every/3, every/2, every/2)
		leaves := joins + every*(1+d.Int64N(12))
		ends := oneOf(d, leaves, leaves+every, leaves+4*every)
		rows := slices.Concat(risingBetween(epoch-60*minute, ends, every, 100_000), risingBetween(joins, leaves, oneOf(d, every, every, 2*every), oneOf[float64](d, 10_000, 99_000, 100_000, 200_000)))
		text := oneOf(d, "sum(rate(a_total[1m]))", "sum(rate(a_total[10m]))", "sum(a_total)")
		if warnsAsANewGraphWould(t, text, rows, oneOf(d, every, 2*every), ends+oneOf[int64](d, 2*every, 2*every, 62*minute)) {
			warned++
		}
	}
	require.Greater(t, warned, int(*keptSeeds))
}

func TestARefreshAfterLateRowsReadsNoFurtherBackThanASheetGoes(t *testing.T) {
	now := int64(epoch)
	sig, sink := newAt(&now), new(signaltest.Sink)
	var rows naive
	for at := now - 61*minute; at <= now; at += 15 * second {
		rows = append(rows, scrape(at, 1, 4)...)
	}
	require.NoError(t, sig.Flush(t.Context(), keys.All, writeOf(t, tenant, nil, rows...).Chunks, sink))
	cold := sig.NewTail(keys.All, sink.Blocks)
	reach := func() (back int64) {
		watched := viewed{cold, func(v *signal.View) {
			v.Blocks = func(minTime, _ int64) []signal.Block { back = now - minTime; return sink.Blocks }
		}}
		c := query.Client{Scanner: onePiece{tail: watched}, Hasher: hasher, Tenant: tenant}
		requireSameAnswer(t, rows, c, query.Query{Text: "sum(rate(m[1m]))", Start: now - 60*minute, End: now, Step: 15 * second})
		return back
	}
	reach()
	require.Greater(t, reach(), int64(60*minute))
	for commit, lateness := range []int64{0, 75 * second, 135 * second} {
		now += 15 * second
		added := slices.Concat(scrape(now, 1, 4), scrape(now-lateness, 4+commit, 5+commit))
		require.NoError(t, cold.Add(signal.Ref(commit), writeOf(t, tenant, nil, added...).Chunks))
		rows = append(rows, added...)
		require.LessOrEqual(t, reach(), tail.RecentSpan-15*second)
	}
	for scrapes := range 6 { // nor does a counter that begins near zero cost more
		now += 15 * second
		added := append(scrape(now, 1, 4), row{labels: labels.FromStrings("__name__", "m", "i", "new"), t: now, f: float64(30 + 10*scrapes)})
		require.NoError(t, cold.Add(signal.Ref(3+scrapes), writeOf(t, tenant, nil, added...).Chunks))
		rows = append(rows, added...)
		require.LessOrEqual(t, reach(), tail.RecentSpan-15*second)
	}
}

// steady is a series that is scraped throughout, so that a graph is kept whatever the others do.
func steady(until int64) (rows []row) {
	for at := int64(epoch - 60*minute); at < until; at += 15 * second {
		rows = append(rows, row{labels: labels.FromStrings("__name__", "a_total", "i", "steady"), t: at, f: float64(at - epoch + 60*minute)})
	}
	return rows
}

func TestAKeptGraphWarnsOfADipThatSpansASilence(t *testing.T) {
	t.Parallel()
	for _, silence := range []int64{4 * minute, 5 * minute, 9 * minute, 25 * minute} {
		for _, lowFirst := range []bool{false, true} {
			t.Run(fmt.Sprint(silence/minute, lowFirst), func(t *testing.T) {
				const stops = epoch + 2*minute
				end := stops + silence + 3*minute
				before, after := risingBetween(epoch-60*minute, stops, 15*second, 100_000), risingBetween(stops+silence, end, 15*second, 100_000)
				if last := len(before) - 1; lowFirst {
					before[last].f = before[last-1].f - 10
				} else {
					after[0].f = before[last].f - 10
				}
				require.True(t, warnsAsANewGraphWould(t, "sum(rate(a_total[1m]))", slices.Concat(steady(end), before, after), 15*second, end))
			})
		}
	}
}

func TestAKeptGraphWarnsOfSlowSendersThatBothBeginLater(t *testing.T) {
	t.Parallel()
	for _, every := range []int64{150 * second, 3 * minute, 4 * minute, 10 * minute} {
		t.Run(fmt.Sprint(every/second), func(t *testing.T) {
			const begins = epoch + 2*minute
			end := begins + 5*every
			rows := slices.Concat(steady(end), risingBetween(begins, end, every, 1000), risingBetween(begins+300, end, every, 1000))
			require.True(t, warnsAsANewGraphWould(t, "sum(rate(a_total[1m]))", rows, 30*second, end))
		})
	}
}
