package metrics

import (
	"context"
	"fmt"
	"math"
	"slices"
	"testing"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/model/value"
	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"pail/internal/base/keys"
	"pail/internal/metrics/query"
	"pail/internal/signal"
	"pail/internal/signal/signaltest"
)

const (
	minute = 60_000
	epoch  = 1_800_000_000_000
)

var (
	jobs    = []string{"", "api", "db"}
	tenants = []string{tenant, "other"}
	stale   = math.Float64frombits(value.StaleNaN)
)

func pick[T any](t *rapid.T, label string, from ...T) T {
	return rapid.SampledFrom(from).Draw(t, label)
}

func drawCuts(t *rapid.T) keys.Cuts {
	if parts := rapid.Uint64Range(0, 3).Draw(t, "parts"); parts > 0 {
		return cutsWithin(parts, jobs...)
	}
	return nil
}

// drawRows draws short stretches of a few series around a time. They often collide.
func drawRows(t *rapid.T, around int64, histograms bool) (rows []row) {
	for range rapid.IntRange(1, 8).Draw(t, "series") {
		set := labels.FromStrings("__name__", pick(t, "name", "a_total", "b"), "job", pick(t, "job", jobs...),
			"A", pick(t, "A", "", "q\"\\\n"), "i", pick(t, "i", "1", "2", "3"), "z", pick(t, "z", "", "x", "y")).WithoutEmpty()
		at := around + pick[int64](t, "lateness", 0, 0, 0, -minute, -5*minute, -80*minute, -500*minute, 30*minute, 71*minute, 100*minute)
		for i := range rapid.Int64Range(1, 5).Draw(t, "samples") {
			r := row{labels: set, t: at - i*minute/2, f: pick(t, "value", 0, 1, 2, 7, 40, -3, 0.25, 1e9, 0.375, math.NaN(), math.Inf(1), stale)}
			if histograms {
				r.histogram = pick(t, "histogram", 0, 0, 0, 1, 2)
			}
			rows = append(rows, r)
		}
	}
	return rows
}

func drawSelector(t *rapid.T) string {
	return "{" + pick(t, "name", `__name__="a_total"`, `__name__="b"`, `__name__=~"a_total|b"`, `__name__=~".+"`) +
		pick(t, "job", "", "", `,job="api"`, `,job=~"api|db"`, `,job!="db"`, `,job=""`) +
		pick(t, "other", "", "", `,i="1"`, `,z=""`, `,z=~"x|",i!="2"`, `,A=~"q.+"`, `,i=~"[12]",i!="1"`) + "}"
}

func drawAggregation(t *rapid.T) string {
	input := fmt.Sprintf(pick(t, "input", "%s", "%s offset 1m", "rate(%s[2m])", "increase(%s[5m] offset -30s)", "count_over_time(%s[2h])",
		"last_over_time(%s[1m])", "sum_over_time(%s[90s])", "irate(%s[3m])", "resets(%s[9h])", "delta(%s[2m])", "(%s > 1)", "-%s * time()", "abs(%s)",
		"max_over_time(%s[3m:1m])", "quantile_over_time(2, %s[2m])", "%s @ end()", "absent_over_time(%s[1m])", "timestamp(%s)"), drawSelector(t))
	grouping := pick(t, "grouping", "", "by (job)", "by (i, z)", "by (__name__, A)", "without (i)", "without (job, z)")
	op := pick(t, "op", "sum", "count", "min", "max", "avg", "group", "stddev", "topk", "bottomk")
	if op == "topk" || op == "bottomk" {
		// Which of several equal series is ranked first is unspecified, so only values are compared.
		return fmt.Sprintf("sum %s (%s %s (2, %s))", grouping, op, grouping, input)
	}
	return fmt.Sprintf("%s %s (%s)", op, grouping, input)
}

func drawQuery(t *rapid.T, around int64) query.Query {
	q := query.Query{Text: drawAggregation(t), Start: around - pick[int64](t, "ago", 0, minute, 4*minute, 79*minute)}
	if q.End = q.Start; rapid.Bool().Draw(t, "range") {
		q.Step = pick[int64](t, "step", minute/2, minute, 7*minute)
		q.Start -= 6 * q.Step
	}
	switch pick(t, "shape", "alone", "alone", "ratio", "beside", "subquery") {
	case "ratio":
		q.Text += " / " + drawAggregation(t)
	case "beside":
		q.Text += " or " + drawSelector(t)
	case "subquery":
		q.Text = "max_over_time(" + q.Text + "[3m:1m])"
	}
	return q
}

// machine drives a store and the naive model alike.
type machine struct {
	ctx        context.Context
	now        int64
	histograms bool
	sig        signal.Signal
	store      *signaltest.Store
	visible    map[string]naive
	hidden     map[string]naive
}

func (m *machine) commit(t *rapid.T, tenant string, rows []row) {
	ref, err := m.store.Commit(writeOf(t, tenant, drawCuts(t), rows...))
	require.NoError(t, err)
	if fate := rapid.IntRange(0, 5).Draw(t, "hidden or void"); fate == 5 {
		m.store.Void(ref)
	} else if fate == 4 {
		m.store.Hide(ref)
		m.hidden[tenant] = append(m.hidden[tenant], rows...)
	} else {
		m.visible[tenant] = append(m.visible[tenant], rows...)
	}
}

func (m *machine) write(t *rapid.T) {
	m.commit(t, pick(t, "tenant", tenant, tenant, "other"), drawRows(t, m.now, m.histograms))
}

func (m *machine) retry(t *rapid.T) {
	rows := slices.Concat(m.visible[tenant], m.hidden[tenant])
	from := rapid.IntRange(0, len(rows)).Draw(t, "from")
	m.commit(t, tenant, rows[from:min(from+20, len(rows))])
}

func (m *machine) flush(t *rapid.T) {
	require.NoError(t, m.store.Flush(m.ctx))
	for _, tenant := range tenants {
		m.visible[tenant], m.hidden[tenant] = append(m.visible[tenant], m.hidden[tenant]...), nil
	}
	m.now += pick[int64](t, "passed", 0, minute, minute, 16*minute, 60*minute)
	if rapid.IntRange(0, 3).Draw(t, "trim") < 3 {
		m.store.Trim()
	}
}

func (m *machine) merge(t *rapid.T) {
	require.NoError(t, m.store.Merge(context.Background(), forever))
	for _, b := range m.store.Blocks() {
		found, err := m.sig.Verify(context.Background(), b)
		require.NoError(t, err)
		require.Equal(t, b.Contents(), found)
	}
}

func (m *machine) restart(t *rapid.T) {
	require.NoError(t, m.store.Restart(m.ctx, drawCuts(t), rapid.Bool().Draw(t, "warm")))
}

func (m *machine) check(t *rapid.T) {
	for _, tenant := range tenants {
		span := pick(t, "span", "2m", "75m", "1y")
		requireSameAnswer(t, m.visible[tenant], clientOf(m.store, tenant), query.Query{Text: `{i=~".+"}[` + span + "] offset -1m", Start: m.now, End: m.now})
	}
	for range 3 {
		requireSameAnswer(t, m.visible[tenant], clientOf(m.store, tenant), drawQuery(t, m.now))
	}
	m.checkListings(t)
}

func (m *machine) checkListings(t *rapid.T) {
	matchers, err := query.Parser.ParseMetricSelector(drawSelector(t))
	require.NoError(t, err)
	match := query.Match{Selectors: [][]*labels.Matcher{matchers}, MaxTime: m.now - pick[int64](t, "ago", 0, minute/4, 80*minute)}
	match.MinTime = match.MaxTime - pick[int64](t, "span", minute/8, minute, 600*minute)
	requireSameListings(t, m.visible[tenant], clientOf(m.store, tenant), match, pick(t, "label", "__name__", "job", "z", "A"))
}

// requireSameListings takes a match that has one selector at most.
func requireSameListings(t require.TestingT, want naive, c query.Client, match query.Match, label string) {
	var sets []labels.Labels
	var names, values []string
	for _, rows := range want.matching(match.MinTime, match.MaxTime, slices.Concat(match.Selectors...)...) {
		sets = append(sets, rows[0].labels)
		rows[0].labels.Range(func(l labels.Label) {
			if names = append(names, l.Name); l.Name == label {
				values = append(values, l.Value)
			}
		})
	}
	distinct := func(s []string) []string { return slices.Compact(slices.Sorted(slices.Values(s))) }
	ctx := context.Background()
	gotSets, err := c.Series(ctx, match)
	require.NoError(t, err)
	require.Equal(t, fmt.Sprint(sets), fmt.Sprint(gotSets))
	got, err := c.LabelNames(ctx, match)
	require.NoError(t, err)
	require.Equal(t, distinct(names), got)
	got, err = c.LabelValues(ctx, match, label)
	require.NoError(t, err)
	require.Equal(t, distinct(values), got)
}

// TestSameAnswersAsOneNaiveNode covers tail, cache, blocks, merges, restarts,
// retries, hidden commits, and the aggregations that run at the pieces.
func TestSameAnswersAsOneNaiveNode(t *testing.T) {
	t.Parallel()
	rapid.Check(t, func(t *rapid.T) {
		m := &machine{now: epoch, histograms: rapid.Bool().Draw(t, "histograms"), visible: map[string]naive{}, hidden: map[string]naive{}}
		m.ctx = within(t.Context(), pick[int64](t, "memory", 0, 0, 1000))
		m.sig = newMetrics(hasher, func() int64 { return m.now })
		m.store = signaltest.New(m.sig, drawCuts(t))
		t.Repeat(map[string]func(*rapid.T){
			"write": m.write, "write again": m.write, "retry": m.retry, "flush": m.flush, "merge": m.merge, "restart": m.restart, "check": m.check,
			"write and flush": func(t *rapid.T) { m.write(t); m.flush(t) },
		})
		m.check(t)
	})
}
