package traces

import (
	"cmp"
	"context"
	"iter"
	"math"
	"slices"

	"pail/internal/base/keys"
	"pail/internal/base/refusal"
	"pail/internal/base/wire"
	"pail/internal/columns"
	"pail/internal/sched"
	"pail/internal/sched/regex"
	"pail/internal/signal"
	"pail/internal/traces/traceql"
)

// A tenant's whole trace lies in one piece, so each piece evaluates a TraceQL query by itself, and replies only with what it has found.

type traceQLRequest struct {
	Text string
	// Spans is how many of each spanset a search shows.
	Spans  int
	Grid   traceql.Grid
	Fields []traceql.Field
}

// askTraceQL has every piece answer, and calls use with each answer, which is a list. A query that goes span by span needs no traces.
func askTraceQL[T any](ctx context.Context, sc signal.Scanner, q scanRequest, needsTraces bool, read func(*wire.Reader) T, use func([]T) error) (failure error) {
	take := func(r *wire.Reader) {
		if answer := wire.ReadList(r, read); failure == nil && r.Done() == nil {
			failure = cmp.Or(use(answer), sched.Yield(ctx))
		}
	}
	if needsTraces && isFederation(sc) {
		reply, err := answerAcross(ctx, sc, q)
		if err != nil {
			return err
		}
		take(wire.NewReader(reply))
		return failure
	}
	err := q.ask(ctx, sc, keys.All, take)
	return cmp.Or(err, failure)
}

var errMetricInSearch = refusal.Invalid.Errorf("a metrics function is not supported in a search: ask /tempo/api/metrics/query_range")

// Match is a trace that a TraceQL search has found.
type Match struct {
	ID ID
	// Newest is the latest start in the window among the spans that the query yields.
	Newest uint64
	traceql.Summary
}

// MatchTraces returns up to limit traces in which a query yields a span of the window: those whose newest such span is
// newest, in that order, with ties in order of id. The query sees each trace whole. So many spans of each spanset are shown.
func MatchTraces(ctx context.Context, sc signal.Scanner, q *traceql.Query, w Window, limit, spans int) ([]Match, error) {
	if q.Metric != nil {
		return nil, errMetricInSearch
	}
	request := scanRequest{Verb: matchVerb, Filter: Filter{Window: w}, Limit: limit, TraceQL: traceQLRequest{Text: q.Text, Spans: spans}}
	return request.matches(ctx, sc)
}

// SearchSummaries is Search for summaries, which show no spans.
func SearchSummaries(ctx context.Context, sc signal.Scanner, f Filter, limit int) ([]Match, error) {
	ids, ranks, err := searchIDs(ctx, sc, f, limit)
	if err != nil || len(ids) == 0 {
		return nil, err
	}
	request := scanRequest{Verb: matchVerb, IDs: ids, Filter: Filter{Window: AllTime}, Limit: limit, TraceQL: traceQLRequest{Text: "{}"}}
	all, err := request.matches(ctx, sc)
	slices.SortStableFunc(all, func(a, b Match) int { return cmp.Compare(ranks[a.ID], ranks[b.ID]) })
	return all, err
}

func (q scanRequest) matches(ctx context.Context, sc signal.Scanner) (best []Match, err error) {
	held := 0
	err = askTraceQL(ctx, sc, q, true, readMatch, func(matches []Match) error {
		best = append(best, matches...)
		slices.SortFunc(best, func(a, b Match) int { return compareHits(hit{a.ID, a.Newest}, hit{b.ID, b.Newest}) })
		best = slices.Delete(best, min(len(best), q.Limit), len(best))
		before := held
		held = 0
		for i := range best {
			held += best[i].Size()
		}
		return sc.Charge(int64(held - before))
	})
	return best, err
}

// Measure evaluates a query's metrics function on the spans that it yields in a window, which must not end after the grid's last point.
func Measure(ctx context.Context, sc signal.Scanner, q *traceql.Query, w Window, grid traceql.Grid) ([]traceql.Series, error) {
	if q.Metric == nil {
		return nil, refusal.Invalid.Errorf("the query has no metrics function: end it with one, such as | rate()")
	}
	return scanRequest{Verb: measureVerb, Filter: Filter{Window: w}, TraceQL: traceQLRequest{Text: q.Text, Grid: grid}}.measure(ctx, sc, q)
}

// tableOf returns an empty one. Only a query's memory limits how many services may call each other.
func (q *scanRequest) tableOf(parsed *traceql.Query, charge func(bytes int) error) *traceql.Table {
	table := parsed.Metric.Table(q.TraceQL.Grid, charge)
	if q.Verb == callsVerb {
		table.MaxSeries = math.MaxInt
	}
	return table
}

func (q scanRequest) measure(ctx context.Context, sc signal.Scanner, parsed *traceql.Query) ([]traceql.Series, error) {
	tab := signal.Tab{Charge: sc.Charge}
	table := q.tableOf(parsed, tab.Add)
	var failure error
	merge := func(r *wire.Reader) (nothing struct{}) { // as it is read, since cells take far more memory than their reply
		if failure = cmp.Or(failure, table.ReadGroup(r), sched.Yield(ctx)); failure != nil {
			r.Fail()
		}
		return nothing
	}
	err := askTraceQL(ctx, sc, q, !parsed.SpanBySpan(), merge, func([]struct{}) error { return nil })
	err = cmp.Or(failure, err)
	if err != nil {
		return nil, err
	}
	return table.Series(ctx)
}

// Values returns, for each of a few fields, the distinct values that it has in the spans which a query yields in a window, sorted.
// An array gives its items. A metrics function at the query's end changes nothing.
func Values(ctx context.Context, sc signal.Scanner, q *traceql.Query, w Window, fields ...traceql.Field) ([][]traceql.Value, error) {
	found := newValueSets(len(fields), sc.Charge)
	request := scanRequest{Verb: valuesVerb, Filter: Filter{Window: w}, TraceQL: traceQLRequest{Text: q.Text, Fields: fields}}
	needsTraces := !q.SpanBySpan() || slices.ContainsFunc(fields, func(f traceql.Field) bool { return !f.Stored() })
	err := askTraceQL(ctx, sc, request, needsTraces, traceql.ReadValues, func(lists [][]traceql.Value) (err error) {
		for i := 0; i < len(lists) && err == nil; i++ {
			err = found.add(i, slices.Values(lists[i]))
		}
		return err
	})
	for _, list := range found.lists {
		slices.SortFunc(list, traceql.Order)
	}
	return found.lists, err
}

// valueSets is a few lists of distinct values.
type valueSets struct {
	lists [][]traceql.Value
	known columns.Interner
	key   []byte
	tab   signal.Tab
}

func newValueSets(lists int, charge func(int64) error) *valueSets {
	return &valueSets{lists: make([][]traceql.Value, lists), tab: signal.Tab{Charge: charge}}
}

func (s *valueSets) add(list int, values iter.Seq[traceql.Value]) error {
	for v := range values {
		s.key = v.AppendKey(append(s.key[:0], byte(list)))
		if before := s.known.Len(); int(s.known.Add(s.key)) < before {
			continue
		}
		if s.known.Len() > maxNames {
			return errTooManyNames
		}
		s.lists[list] = append(s.lists[list], v)
		if err := s.tab.Add(v.Size() + 3*len(s.key) + itemOverhead); err != nil {
			return err
		}
	}
	return nil
}

// Dependency counts the spans of one service whose parents are in another.
type Dependency struct {
	Parent, Child string
	Calls         uint64
}

// Dependencies returns who calls whom, in order, by the spans that start in a window. Their parents may start at any time.
func Dependencies(ctx context.Context, sc signal.Scanner, w Window) ([]Dependency, error) {
	q, err := traceql.Parse(callsQuery, new(regex.Budget))
	if err != nil {
		return nil, err
	}
	asked := traceQLRequest{Text: q.Text, Grid: traceql.Grid{First: w.End, Step: 1, Points: 1}}
	series, err := scanRequest{Verb: callsVerb, Filter: Filter{Window: w}, TraceQL: asked}.measure(ctx, sc, q)
	all := make([]Dependency, len(series))
	for i, s := range series {
		all[i] = Dependency{s.Labels[0].Value.Text, s.Labels[1].Value.Text, uint64(s.Points[0].Value)}
	}
	return all, err
}
