package metrics

import (
	"context"
	"fmt"
	"math"
	"slices"
	"sort"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/prometheus/prometheus/model/histogram"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql"
	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"pail/internal/base/keys"
	"pail/internal/metrics/query"
)

// overSteps returns the answer to a query of three steps that end at the epoch.
func (b *bench) overSteps(text string) promql.Matrix {
	statement, err := query.Parse(query.Query{Text: text, Start: epoch - 2, End: epoch, Step: 1})
	require.NoError(b, err)
	result, err := query.Client{Scanner: b.Scanner(tenant), Hasher: hasher, Tenant: tenant}.Evaluate(b.Context(), statement)
	require.NoError(b, err)
	return result.Value.(promql.Matrix)
}

// equalSeries returns series that differ only in a number after a prefix.
func equalSeries(count int, prefix string) (rows []row) {
	for i := range count {
		rows = append(rows, row{labels: labels.FromStrings("__name__", "m", "job", "api", "at", prefix+strconv.Itoa(i)), t: epoch - 10, f: 1})
	}
	return rows
}

// Otherwise a panel shows other series each time that it is drawn.
func TestLabelReplaceLeavesRanksAsTheyWere(t *testing.T) {
	b := newBench(t, nil)
	b.write(equalSeries(100, "host:"))
	replace := func(of string) string { return `label_replace(` + of + `, "port", "$1", "at", "[^:]+:(\\d+)")` }
	for _, rank := range []string{"topk(3, %s)", "bottomk(3, %s)", "limitk(3, %s)", "topk(3, max without () (%s))", "last_over_time(topk(3, %s)[5ms:1ms])"} {
		want := b.overSteps(replace(fmt.Sprintf(rank, "m")))
		require.Len(t, want, 3)
		require.Equal(t, want.String(), b.overSteps(fmt.Sprintf(rank, replace("m"))).String(), rank)
	}
}

func TestLabelReplaceUnderARankIsNeitherWrongNorRefused(t *testing.T) {
	b := newBench(t, nil)
	b.write(equalSeries(2, "e"))
	for _, expr := range []string{`E[a-z]|[Ee]0`, `(?:E|[Ee])0`, `x?(?:aE|a[Ee]|[Ee])0`} {
		found := b.overSteps(`topk(5, label_replace(m, "at", "", "at", "` + expr + `")) unless m`)
		require.Len(t, found, 1, expr)
	}

	b.write(equalSeries(1000, strings.Repeat("a", 1000)))
	require.Len(t, b.overSteps(`topk(3, label_replace(m, "a", "b", "at", "b{200}"))`), 3)
}

func TestLabelReplaceUnderARankStopsAtItsTimeout(t *testing.T) {
	b := newBench(t, nil)
	b.write(equalSeries(1000, strings.Repeat("a", 1000)))
	long := `label_replace(m, "long", "` + strings.Repeat("$1", 20) + `", "at", "(.*)")`
	text := `topk(3, label_replace(` + long + `, "a", "b", "long", "(?:[a-y]*[b-z]?){40}[A-Z]"))`
	ctx, cancel := context.WithTimeout(t.Context(), 500*time.Millisecond)
	defer cancel()
	began := time.Now()
	err := b.run(ctx, b.Scanner(tenant), query.Query{Text: text, Start: epoch - 2, End: epoch, Step: 1})
	require.ErrorIs(t, err, context.DeadlineExceeded)
	require.Less(t, time.Since(began), 10*time.Second)
}

func (b *bench) requireSteadyAnswer(text string) {
	first := b.overSteps(text).String()
	for range 10 {
		require.Equal(b, first, b.overSteps(text).String())
	}
}

func TestLimitkPicksTheSameSumsOfAlignedHistograms(t *testing.T) {
	b := newBench(t, nil)
	b.writeHistograms(100, func(i int) *histogram.FloatHistogram {
		return &histogram.FloatHistogram{
			Schema: int32(-i % 2), ZeroThreshold: float64(i % 2 * 2), Count: 1,
			PositiveSpans: []histogram.Span{{Offset: 1, Length: 1}}, PositiveBuckets: []float64{1},
		}
	})
	b.requireSteadyAnswer("limitk(3, sum by (i) (h))")
}

func TestLimitkPicksTheSameSeriesAboveALargeLabelReplace(t *testing.T) {
	b := newBench(t, nil)
	b.write(equalSeries(100, "host:"))
	b.requireSteadyAnswer(`limitk(3, label_replace(m, "a", "b", "at", "` + strings.Repeat("b", 300) + `"))`)
}

func TestRanksPickTheSameSeriesAboveAnyExpression(t *testing.T) {
	b := newBench(t, cutsWithin(3, "api"))
	rows := equalSeries(40, "host:")
	for i, r := range equalSeries(40, "host:") {
		r.labels = labels.NewBuilder(r.labels).Set("__name__", "b").Set("le", "+Inf").Labels()
		r.f = float64(i)
		rows = append(rows, r)
	}
	b.write(rows)
	inputs := []string{
		"abs(m)", "m * m", "m or b", "topk(20, m)", "limit_ratio(0.9, m)", `count_values("v", b)`,
		`sort(count_values("v", b))`, "histogram_fraction(0, 1, b)", "last_over_time(abs(m)[3ms:1ms])",
		`topk(1, m) or count_values("v", b)`, `count_values("v", b) or sort(m)`, `count_values("v", b) * on () group_left topk(1, m)`,
		`topk(1, m) + fill (0) count_values("v", b)`,
	}
	for _, input := range inputs {
		for _, op := range []string{"limitk", "topk", "bottomk by (job)"} {
			text := op + " (3, " + input + ")"
			b.requireSteadyAnswer(text)
			first := b.atEpoch(text).String()
			for range 10 {
				require.Equal(t, first, b.atEpoch(text).String(), text)
			}
		}
	}
}

func (b *bench) atEpoch(text string) promql.Vector {
	statement, err := query.Parse(query.Instant(text, time.UnixMilli(epoch)))
	require.NoError(b, err)
	result, err := clientOf(b.Store, tenant).Evaluate(b.Context(), statement)
	require.NoError(b, err)
	return result.Value.(promql.Vector)
}

func TestAnInstantLimitkKeepsTheOrderOfASort(t *testing.T) {
	b := newBench(t, nil)
	rows := equalSeries(9, "")
	for i := range rows {
		rows[i].f = float64(i)
	}
	b.write(rows)
	for _, text := range []string{
		"limitk(1, sort_desc(m))", "limitk(1, (topk(4, m)))", "limitk(1, abs(sort_desc(m) * 2) and m)", `topk(1, sort_by_label_desc(m * 0, "at"))`,
		`limitk(1, label_replace(sort_desc(m), "a", "b", "", ""))`,
		"limitk(1, sort_desc(m) or vector(1))", "limitk(1, m > 100 or sort_desc(m))", "limitk(1, sort_desc(m) + m)",
		"limitk(1, sort_desc(m) * on (job) group_left sum by (job) (m))", "limitk(1, sum by (job) (m) * on (job) group_right sort_desc(m))",
	} {
		require.Equal(t, "8", b.atEpoch(text)[0].Metric.Get("at"), text)
	}
}

// plainRank returns the best k of each group at one time, where ties go to the series whose labels come first.
func plainRank(rows []row, op string, k int, grouped bool) (kept []string) {
	slices.SortStableFunc(rows, func(a, b row) int { return labels.Compare(a.labels, b.labels) })
	sort.SliceStable(rows, func(i, j int) bool {
		a, b := rows[i].f, rows[j].f
		return op == "topk" && a > b || op == "bottomk" && a < b || op != "limitk" && math.IsNaN(b) && !math.IsNaN(a)
	})
	taken := map[string]int{}
	for _, r := range rows {
		group := ""
		if grouped {
			group = r.labels.Get("group")
		}
		taken[group]++
		if taken[group] <= k {
			kept = append(kept, fmt.Sprint(r.t, r.labels.Get("at")))
		}
	}
	return kept
}

func TestRanksAreThoseOfAPlainModelInAnyPieces(t *testing.T) {
	rapid.Check(t, func(r *rapid.T) {
		op := rapid.SampledFrom([]string{"topk", "bottomk", "limitk"}).Draw(r, "op")
		grouping := rapid.SampledFrom([]string{"", "by (group)", "without (at)"}).Draw(r, "grouping")
		k := rapid.IntRange(0, 6).Draw(r, "k")
		rise := rapid.IntRange(0, 1).Draw(r, "rise of k")
		var all []row
		var want []string
		for step := range 3 {
			var rows []row
			for i := range rapid.IntRange(1, 30).Draw(r, "series") {
				set := labels.FromStrings("__name__", "m", "job", "api", "at", strconv.Itoa(i), "group", strconv.Itoa(i%3))
				f := rapid.SampledFrom([]float64{0, 1, 2, math.NaN(), math.Inf(1), math.Inf(-1)}).Draw(r, "value")
				rows = append(rows, row{labels: set, t: epoch - 2 + int64(step), f: f})
			}
			all = append(all, rows...)
			want = append(want, plainRank(rows, op, k+rise*step, grouping != "")...)
		}
		b := newBench(t, rapid.SampledFrom([]keys.Cuts{nil, cutsWithin(3, "api")}).Draw(r, "cuts"))
		b.write(all)
		parameter := fmt.Sprintf("%d + %d * round(vector(time() * 1000 - %d))", k, rise, epoch-2)
		input := rapid.SampledFrom([]string{"last_over_time(m[1ms])", "last_over_time(m[1ms]) * 1"}).Draw(r, "input")
		var got []string
		for _, s := range b.overSteps(fmt.Sprintf("%s %s (scalar(%s), %s)", op, grouping, parameter, input)) {
			for _, p := range s.Floats {
				got = append(got, fmt.Sprint(p.T, s.Metric.Get("at")))
			}
		}
		require.ElementsMatch(r, want, got)
	})
}
