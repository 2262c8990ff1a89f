package query

import (
	"cmp"
	"context"
	"slices"

	"pail/internal/base/keys"
	"pail/internal/base/refusal"
	"pail/internal/base/wire"
	"pail/internal/sched"
	"pail/internal/sched/regex"
	"pail/internal/signal"
	"pail/internal/traces/protocol"
	"pail/internal/traces/scan"
	"pail/internal/traces/span"
	"pail/internal/traces/traceql"
)

// A tenant's whole trace lies in one piece, so each piece evaluates a TraceQL query by itself, and replies only with what it has found.

// askTraceQL has every piece answer, and calls use with each answer, which is a list. A query that goes span by span needs no traces.
func askTraceQL[T any](ctx context.Context, sc signal.Scanner, q asking, needsTraces bool, read func(*wire.Reader) T, use func([]T) error) (failure error) {
	take := func(r *wire.Reader) {
		if answer := wire.ReadList(r, read); failure == nil && r.Done() == nil {
			failure = cmp.Or(use(answer), sched.Yield(ctx))
		}
	}
	if needsTraces && isFederation(sc) {
		reply, err := scan.AnswerAcross(ctx, sc, protocol.Request(q))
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

// MatchTraces returns up to limit traces in which a query yields a span of the window: those whose newest such span is
// newest, in that order, with ties in order of id. The query sees each trace whole. So many spans of each spanset are shown.
func MatchTraces(ctx context.Context, sc signal.Scanner, q *traceql.Query, w span.Window, limit, spans int) ([]protocol.Match, error) {
	if q.Metric != nil {
		return nil, errMetricInSearch
	}
	request := asking{Verb: protocol.MatchVerb, Filter: span.Filter{Window: w}, Limit: limit, TraceQL: protocol.TraceQLRequest{Text: q.Text, Spans: spans}}
	return request.matches(ctx, sc)
}

// SearchSummaries is Search for summaries, which show no spans.
func SearchSummaries(ctx context.Context, sc signal.Scanner, f span.Filter, limit int) ([]protocol.Match, error) {
	ids, ranks, err := SearchIDs(ctx, sc, f, limit)
	if err != nil || len(ids) == 0 {
		return nil, err
	}
	request := asking{Verb: protocol.MatchVerb, IDs: ids, Filter: span.Filter{Window: span.AllTime}, Limit: limit, TraceQL: protocol.TraceQLRequest{Text: "{}"}}
	all, err := request.matches(ctx, sc)
	slices.SortStableFunc(all, func(a, b protocol.Match) int { return cmp.Compare(ranks[a.ID], ranks[b.ID]) })
	return all, err
}

func (q asking) matches(ctx context.Context, sc signal.Scanner) (best []protocol.Match, err error) {
	held := 0
	err = askTraceQL(ctx, sc, q, true, protocol.ReadMatch, func(matches []protocol.Match) error {
		best = append(best, matches...)
		slices.SortFunc(best, func(a, b protocol.Match) int {
			return protocol.CompareHits(protocol.Hit{ID: a.ID, Start: a.Newest}, protocol.Hit{ID: b.ID, Start: b.Newest})
		})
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
func Measure(ctx context.Context, sc signal.Scanner, q *traceql.Query, w span.Window, grid traceql.Grid) ([]traceql.Series, error) {
	if q.Metric == nil {
		return nil, refusal.Invalid.Errorf("the query has no metrics function: end it with one, such as | rate()")
	}
	return asking{Verb: protocol.MeasureVerb, Filter: span.Filter{Window: w}, TraceQL: protocol.TraceQLRequest{Text: q.Text, Grid: grid}}.measure(ctx, sc, q)
}

func (q asking) measure(ctx context.Context, sc signal.Scanner, parsed *traceql.Query) ([]traceql.Series, error) {
	tab := signal.Tab{Charge: sc.Charge}
	table := protocol.Request(q).TableOf(parsed, tab.Add)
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
func Values(ctx context.Context, sc signal.Scanner, q *traceql.Query, w span.Window, fields ...traceql.Field) ([][]traceql.Value, error) {
	found := protocol.NewValueSets(len(fields), sc.Charge)
	request := asking{Verb: protocol.ValuesVerb, Filter: span.Filter{Window: w}, TraceQL: protocol.TraceQLRequest{Text: q.Text, Fields: fields}}
	needsTraces := !q.SpanBySpan() || slices.ContainsFunc(fields, func(f traceql.Field) bool { return !f.Stored() })
	err := askTraceQL(ctx, sc, request, needsTraces, traceql.ReadValues, func(lists [][]traceql.Value) (err error) {
		for i := 0; i < len(lists) && err == nil; i++ {
			err = found.Add(i, slices.Values(lists[i]))
		}
		return err
	})
	for _, list := range found.Lists {
		slices.SortFunc(list, traceql.Order)
	}
	return found.Lists, err
}

// Dependency counts the spans of one service whose parents are in another.
type Dependency struct {
	Parent, Child string
	Calls         uint64
}

// Dependencies returns who calls whom, in order, by the spans that start in a window. Their parents may start at any time.
func Dependencies(ctx context.Context, sc signal.Scanner, w span.Window) ([]Dependency, error) {
	q, err := traceql.Parse(protocol.CallsQuery, new(regex.Budget))
	if err != nil {
		return nil, err
	}
	asked := protocol.TraceQLRequest{Text: q.Text, Grid: traceql.Grid{First: w.End, Step: 1, Points: 1}}
	series, err := asking{Verb: protocol.CallsVerb, Filter: span.Filter{Window: w}, TraceQL: asked}.measure(ctx, sc, q)
	all := make([]Dependency, len(series))
	for i, s := range series {
		all[i] = Dependency{s.Labels[0].Value.Text, s.Labels[1].Value.Text, uint64(s.Points[0].Value)}
	}
	return all, err
}
