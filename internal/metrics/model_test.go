package metrics

import (
	"context"
	"fmt"
	"maps"
	"math"
	"regexp"
	"slices"
	"strings"
	"time"

	"github.com/prometheus/prometheus/model/histogram"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/model/value"
	"github.com/prometheus/prometheus/promql"
	"github.com/prometheus/prometheus/promql/parser"
	"github.com/prometheus/prometheus/storage"
	"github.com/prometheus/prometheus/tsdb/chunkenc"
	"github.com/prometheus/prometheus/tsdb/chunks"
	"github.com/prometheus/prometheus/util/annotations"
	"github.com/stretchr/testify/require"

	"pail/internal/base/keys"
	"pail/internal/metrics/chunk"
	"pail/internal/metrics/query"
	"pail/internal/signal"
)

// row is a sample. If histogram is set, it is a gauge histogram of that many observations.
type row struct {
	labels    labels.Labels
	t         int64
	f         float64
	histogram int
	whole     *histogram.FloatHistogram // unless it follows from histogram
}

func (r row) T() int64                { return r.t }
func (r row) ST() int64               { return 0 }
func (r row) F() float64              { return r.f }
func (r row) H() *histogram.Histogram { return nil }
func (r row) Copy() chunks.Sample     { return r }

func (r row) FH() *histogram.FloatHistogram {
	if r.whole != nil {
		return r.whole.Copy()
	}
	n := float64(r.histogram)
	return &histogram.FloatHistogram{
		CounterResetHint: histogram.GaugeType, Count: n, Sum: n,
		PositiveSpans: []histogram.Span{{Length: 1}}, PositiveBuckets: []float64{n},
	}
}

func (r row) Type() chunkenc.ValueType {
	if r.histogram > 0 {
		return chunkenc.ValFloatHistogram
	}
	return chunkenc.ValFloat
}

// beats is the documented rule for two samples at one timestamp.
func (r row) beats(o row) bool {
	switch {
	case r.histogram > 0 || o.histogram > 0:
		return r.histogram > o.histogram
	case value.IsStaleNaN(r.f) || value.IsStaleNaN(o.f):
		return value.IsStaleNaN(o.f)
	}
	return r.f > o.f || math.IsNaN(o.f)
}

func writeOf(t require.TestingT, tenant string, cuts keys.Cuts, rows ...row) signal.Write {
	b := chunk.NewBuilder(signal.Source{Tenant: tenant, Hasher: hasher, Cuts: cuts})
	for _, r := range rows {
		if b.Series(r.labels); r.histogram > 0 {
			b.Histogram(r.t, r.FH())
		} else {
			b.Float(r.t, r.f)
		}
	}
	w, err := b.Finish()
	require.NoError(t, err)
	require.Equal(t, len(rows), w.Rows, w.Reason)
	return w
}

// naive is a storage.Queryable that is a list of the rows written.
type naive []row

func (n naive) Querier(_, _ int64) (storage.Querier, error) {
	return &storage.MockQuerier{SelectMockFunction: func(_ bool, hints *storage.SelectHints, matchers ...*labels.Matcher) storage.SeriesSet {
		set := listSet{warnings: n.disputes(hints.Start, hints.End, matchers)}
		for _, rows := range n.matching(hints.Start, hints.End, matchers...) {
			samples := make([]chunks.Sample, len(rows))
			for i, r := range rows {
				samples[i] = r
			}
			set.list = append(set.list, storage.NewListSeries(rows[0].labels, samples))
		}
		set.SeriesSet = storage.EmptySeriesSet()
		return &set
	}}, nil
}

// What the warnings say.
const (
	twoValues  = "two different values were sent for one series and time"
	twoSenders = "two senders seem to write to one series"
)

// disputes has a warning for each metric and job in which a matching series has two values for one time.
func (n naive) disputes(minTime, maxTime int64, matchers []*labels.Matcher) (warnings annotations.Annotations) {
	type place struct {
		labels labels.Labels
		t      int64
	}
	type saying struct {
		bits      uint64
		histogram int
	}
	seen := map[place]saying{}
	for _, r := range n {
		if r.t < minTime || r.t > maxTime || !labels.Selector(matchers).Matches(r.labels) || r.histogram == 0 && value.IsStaleNaN(r.f) {
			continue
		}
		key, said := place{r.labels, r.t}, saying{bits: math.Float64bits(r.f)}
		if r.histogram > 0 {
			said = saying{histogram: r.histogram}
		}
		if earlier, repeated := seen[key]; repeated && earlier != said {
			warnings.Add(fmt.Errorf("In metric %q of job %q, %s", r.labels.Get("__name__"), r.labels.Get("job"), twoValues)) //nolint:staticcheck // it is a sentence
		}
		seen[key] = said
	}
	return warnings
}

// matching returns the samples of each matching series, in order.
func (n naive) matching(minTime, maxTime int64, matchers ...*labels.Matcher) (found [][]row) {
	bySeries := map[labels.Labels]map[int64]row{}
	for _, r := range n {
		if r.t < minTime || r.t > maxTime || !labels.Selector(matchers).Matches(r.labels) {
			continue
		}
		key := r.labels
		if bySeries[key] == nil {
			bySeries[key] = map[int64]row{}
		}
		if old, taken := bySeries[key][r.t]; !taken || r.beats(old) {
			bySeries[key][r.t] = r
		}
	}
	for _, byTime := range bySeries {
		var rows []row
		for _, t := range slices.Sorted(maps.Keys(byTime)) {
			rows = append(rows, byTime[t])
		}
		found = append(found, rows)
	}
	slices.SortFunc(found, func(a, b []row) int { return labels.Compare(a[0].labels, b[0].labels) })
	return found
}

type listSet struct {
	storage.SeriesSet
	list     []storage.Series
	at       int
	warnings annotations.Annotations
}

func (s *listSet) Warnings() annotations.Annotations { return s.warnings }

func (s *listSet) Next() bool         { s.at++; return s.at <= len(s.list) }
func (s *listSet) At() storage.Series { return s.list[s.at-1] }

var reference = promql.NewEngine(promql.EngineOpts{
	Parser: query.Parser, Timeout: time.Minute, MaxSamples: 1e8, EnableAtModifier: true, EnableNegativeOffset: true,
	NoStepSubqueryIntervalFn: func(int64) int64 { return 60_000 },
})

// requireSameAnswer compares Pail's answer with that of Prometheus's engine on the naive store.
func requireSameAnswer(t require.TestingT, want naive, c query.Client, q query.Query) {
	ctx := context.Background()
	options := promql.NewPrometheusQueryOpts(false, time.Duration(q.Lookback)*time.Millisecond, nil)
	prepared, err := reference.NewInstantQuery(ctx, want, options, q.Text, time.UnixMilli(q.Start))
	if q.Step > 0 {
		prepared, err = reference.NewRangeQuery(ctx, want, options, q.Text, time.UnixMilli(q.Start), time.UnixMilli(q.End), time.Duration(q.Step)*time.Millisecond)
	}
	require.NoError(t, err)
	centreDeviations(prepared.Statement().(*parser.EvalStmt).Expr)
	expected := prepared.Exec(ctx)
	statement, err := query.Parse(q)
	require.NoError(t, err)
	got, err := c.Evaluate(ctx, statement)
	if expected.Err != nil {
		require.ErrorAs(t, err, new(query.ExecutionError), "%+v: expected %v", q, expected.Err)
		return
	}
	require.NoError(t, err, q)
	requireSamePoints(t, expected.Value, got.Value, q)
	warnings, infos := expected.Warnings.AsStrings(q.Text, 0, 0)
	full := len(got.Warnings) >= 10 // the most that an answer has
	// Random rows may well look like two senders'. TestOrdinarySendersGetNoWarning is about that.
	got.Warnings = slices.DeleteFunc(got.Warnings, func(w string) bool { return strings.Contains(w, twoSenders) })
	if full {
		got.Warnings = slices.DeleteFunc(got.Warnings, func(w string) bool { return strings.HasSuffix(w, "annotations omitted") })
		require.Subset(t, unplaced(warnings), unplaced(got.Warnings), q)
	} else {
		require.ElementsMatch(t, unplaced(warnings), unplaced(got.Warnings), q)
	}
	require.ElementsMatch(t, unplaced(infos), unplaced(got.Infos), q)
}

// sampleCount is a part of a note that the engine doubles at every step, so that 13 samples become 12,286.
var sampleCount = regexp.MustCompile(`over \d+ samples`)

// unplaced drops the positions of notes: of several places for one note, the engine keeps any.
func unplaced(notes []string) (texts []string) {
	for _, note := range notes {
		if about, _, disputed := strings.Cut(note, twoValues); disputed {
			texts = append(texts, about)
		} else {
			texts = append(texts, sampleCount.ReplaceAllString(note[:strings.LastIndex(note, " (")], ""))
		}
	}
	return texts
}

// requireSamePoints compares values by their distance, and not by their leading digits. The engine's last bits
// depend on the order of a map, and so the digits of 499999999.5 do.
func requireSamePoints(t require.TestingT, expected, got parser.Value, q query.Query) {
	const tolerance = 1e-13
	want, have := pointsOf(expected), pointsOf(got)
	for i := range min(len(want), len(have)) {
		if a, b := want[i].f, have[i].f; math.Abs(a-b) < tolerance*min(math.Abs(a), math.Abs(b)) {
			have[i].f = a
		}
	}
	require.Equal(t, fmt.Sprint(want), fmt.Sprint(have), q)
}

// answered is a point of an answer.
type answered struct {
	place string
	f     float64
}

func (a answered) String() string { return fmt.Sprintln(a.place, a.f) }

// pointsOf lists the points of a value, in order.
func pointsOf(v parser.Value) (all []answered) {
	add := func(set labels.Labels, t int64, f float64, h *histogram.FloatHistogram) {
		if h != nil {
			f = h.Count
		}
		all = append(all, answered{fmt.Sprintf("%s @%d %t", set, t, h != nil), f + 0})
	}
	switch v := v.(type) {
	case promql.Vector:
		for _, s := range v {
			add(s.Metric, s.T, s.F, s.H)
		}
	case promql.Matrix:
		for _, s := range v {
			for _, p := range s.Floats {
				add(s.Metric, p.T, p.F, nil)
			}
			for _, p := range s.Histograms {
				add(s.Metric, p.T, 0, p.H)
			}
		}
	default:
		return []answered{{place: v.String()}}
	}
	slices.SortFunc(all, func(a, b answered) int { return strings.Compare(a.place, b.place) })
	return all
}
