package query

import (
	"cmp"
	"slices"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/promql"
	"github.com/prometheus/prometheus/promql/parser"
	"github.com/prometheus/prometheus/promql/parser/posrange"

	"pail/internal/base/wire"
	"pail/internal/metrics/direct"
	"pail/internal/metrics/series"
)

// The steps of a subquery repeat some deltas and skip others. So once deltas have been found below one, the query is evaluated
// again with rate(sum(m)[5m:1m]) as: sum(rate(m[5m])), at the steps whose window has a delta, or else the subquery without its deltas.

// subqueryCall is a call that reads a subquery as a counter, and that can be applied to the subquery's selectors instead.
type subqueryCall struct {
	at posrange.PositionRange
	// roughly says that it takes a max or a min, which would depend on totals that deltas do not give.
	roughly bool
	// countsQuiet says that a series without a delta in the window changes it, as in an average.
	countsQuiet bool
	// met says that deltas were found below it, and clashes that a selector found several metrics.
	met, clashes bool
	// Once it is rewritten, each of its copies has a role.
	role role
	// ends is the times of the deltas that its selectors have found, each plus its selector's offset.
	ends   []int64
	sorted bool
}

type role int

const (
	asWritten role = iota
	ofTotals       // the call on the subquery
	ofWindows      // a call on a selector
)

// selectorsOf adds the places of the selectors of an expression, and reports whether it is linear in them.
func (s *subqueryCall) selectorsOf(expr *parser.Expr, places *[]*parser.Expr) bool {
	switch n := (*expr).(type) {
	case *parser.VectorSelector:
		*places = append(*places, expr)
		return n.Timestamp == nil && !n.Anchored && !n.Smoothed
	case *parser.ParenExpr:
		return s.selectorsOf(&n.Expr, places)
	case *parser.AggregateExpr:
		ranks := n.Op == parser.MAX || n.Op == parser.MIN
		s.roughly, s.countsQuiet = s.roughly || ranks, s.countsQuiet || n.Op != parser.SUM
		return (ranks || n.Op == parser.SUM || n.Op == parser.AVG) && s.selectorsOf(&n.Expr, places)
	case *parser.Call:
		namesMetric := func(arg parser.Expr) bool { return textOf(arg) == model.MetricNameLabel } // which a rate drops
		relabels := n.Func.Name == "label_replace" || n.Func.Name == "label_join"
		return relabels && !slices.ContainsFunc(n.Args[1:], namesMetric) && s.selectorsOf(&n.Args[0], places)
	case *parser.BinaryExpr:
		switch {
		case n.VectorMatching != nil && slices.Contains(n.VectorMatching.MatchingLabels, model.MetricNameLabel):
		case n.Op == parser.ADD || n.Op == parser.SUB || n.Op == parser.LOR:
			s.countsQuiet = true
			return s.selectorsOf(&n.LHS, places) && s.selectorsOf(&n.RHS, places)
		case n.Op == parser.MUL && isConstant(n.LHS):
			return s.selectorsOf(&n.RHS, places)
		case n.Op == parser.MUL || n.Op == parser.DIV:
			return isConstant(n.RHS) && s.selectorsOf(&n.LHS, places)
		}
	}
	return false
}

// isConstant reports whether an expression has only numbers and operators.
func isConstant(expr parser.Expr) bool {
	constant := expr.Type() == parser.ValueTypeScalar
	parser.Inspect(expr, func(node parser.Node, _ []parser.Node) error {
		_, isCall := node.(*parser.Call)
		constant = constant && !isCall
		return nil
	})
	return constant
}

// subqueryCalls finds those of an expression.
func subqueryCalls(expr parser.Expr) map[*parser.Call]*subqueryCall {
	found := map[*parser.Call]*subqueryCall{}
	parser.Inspect(expr, func(node parser.Node, _ []parser.Node) error {
		if call, isCall := node.(*parser.Call); isCall && direct.ReadsCounter(call.Func.Name) {
			s := &subqueryCall{at: call.PosRange}
			if subquery, is := call.Args[0].(*parser.SubqueryExpr); is && s.selectorsOf(&subquery.Expr, new([]*parser.Expr)) {
				found[call] = s
			}
		}
		return nil
	})
	return found
}

// skipSubqueries rewrites the calls at some positions.
func (e *evaluation) skipSubqueries(positions []posrange.PositionRange) error {
	e.subqueries = subqueryCalls(e.statement.Expr)
	if len(positions) == 0 {
		return nil
	}
	second, err := prepare(e.query, nil) // for a copy of each
	if err != nil {
		return err
	}
	byPosition := map[posrange.PositionRange]*parser.Call{}
	for call, s := range e.subqueries {
		byPosition[s.at] = call
	}
	for copied, s := range subqueryCalls(second.statement.Expr) {
		if !slices.Contains(positions, s.at) {
			continue
		}
		call := byPosition[s.at]
		totals := new(*call)
		e.subqueries[totals] = &subqueryCall{role: ofTotals}
		windows := e.applyToSelectors(copied, s)
		*call = *callOf(observe, either(windows, totals))
		delete(e.subqueries, call)
	}
	return nil
}

// note takes the series of one of the call's selectors. Those that differ only in their names would become equal in a rate.
func (s *subqueryCall) note(found []*selected) {
	for _, one := range found {
		s.met = s.met || one.hasDeltas()
		s.clashes = s.clashes || one.labels.Get(model.MetricNameLabel) != found[0].labels.Get(model.MetricNameLabel)
	}
}

// either returns a or b.
func either(a, b parser.Expr) parser.Expr {
	return &parser.BinaryExpr{Op: parser.LOR, LHS: a, RHS: b, VectorMatching: &parser.VectorMatching{Card: parser.CardManyToMany}}
}

// zeroed returns a selector times zero.
func zeroed(selector parser.VectorSelector) parser.Expr {
	selector.LabelMatchers = slices.Clone(selector.LabelMatchers)
	selector.LabelMatchers[0] = new(*selector.LabelMatchers[0]) // by which the forecast knows it
	return &parser.BinaryExpr{Op: parser.MUL, LHS: &selector, RHS: new(parser.NumberLiteral)}
}

// toSkip returns the positions of the calls that must be rewritten.
func (e *evaluation) toSkip() (positions []posrange.PositionRange) {
	for _, s := range e.subqueries {
		if s.met && !s.clashes {
			positions = append(positions, s.at)
		}
	}
	return positions
}

// applyToSelectors returns a call's subquery with the function on each selector, at the steps whose window has a delta.
func (e *evaluation) applyToSelectors(call *parser.Call, s *subqueryCall) parser.Expr {
	subquery := call.Args[0].(*parser.SubqueryExpr)
	var places []*parser.Expr
	s.selectorsOf(&subquery.Expr, &places)
	s.role = ofWindows
	for _, place := range places {
		selector := (*place).(*parser.VectorSelector)
		selector.OriginalOffset += subquery.OriginalOffset
		selector.Timestamp = subquery.Timestamp
		window := &parser.MatrixSelector{VectorSelector: selector, Range: subquery.Range, EndPos: subquery.EndPos}
		own := &parser.Call{Func: call.Func, Args: parser.Expressions{window}, PosRange: call.PosRange}
		if *place, e.subqueries[own] = own, s; s.countsQuiet {
			*place = either(own, zeroed(*selector))
		}
	}
	gate := callOf(sift, subquery.Expr)
	if e.filters == nil {
		e.filters = map[*parser.Call]filter{}
	}
	e.filters[gate] = func(t int64, samples, out promql.Vector) promql.Vector {
		if s.hasDelta(*cmp.Or(subquery.Timestamp, &t), subquery.Range.Milliseconds()) {
			return append(out, samples...)
		}
		return out
	}
	return gate
}

// hasDelta takes the end and the width of a window.
func (s *subqueryCall) hasDelta(end, width int64) bool {
	if !s.sorted {
		slices.Sort(s.ends)
		s.sorted = true
	}
	first, _ := slices.BinarySearch(s.ends, end-width+1)
	return first < len(s.ends) && s.ends[first] <= end
}

// noteEnds is note for a call that has been applied to its selectors.
func (s *subqueryCall) noteEnds(t *term, found []*selected) (err error) {
	const endBytes = 8
	if s.roughly {
		t.warnOfSubquery("takes the max or min of the rates of delta points")
	}
	if slices.ContainsFunc(found, func(one *selected) bool { return !one.hasDeltas() }) {
		t.warnOfSubquery("goes by the samples of all series, and not by its steps, wherever it has delta points")
	}
	offset := t.expr.(*parser.VectorSelector).OriginalOffset.Milliseconds()
	var codec series.Codec
	var deltas []series.Delta
	for i := 0; i < len(found) && err == nil; i++ {
		deltas, err = codec.ReadDeltas(deltas[:0], found[i].deltas)
		for _, d := range deltas {
			s.ends = append(s.ends, d.T+offset)
		}
		err = cmp.Or(malformed(err), t.memory.Add(endBytes*len(deltas)), t.pace.After(t.ctx, len(deltas)))
	}
	s.sorted = false
	return err
}

// dropDeltas leaves the other points of some series.
func (t *term) dropDeltas(found []*selected) error {
	var codec series.Codec
	for _, s := range found {
		if !s.hasDeltas() {
			continue
		}
		points, err := s.decode(&codec)
		deltas, other := codec.ReadDeltas(nil, s.deltas)
		if err := cmp.Or(malformed(cmp.Or(err, other)), t.pace.After(t.ctx, len(deltas))); err != nil {
			return err
		}
		isDelta := func(at int64) bool { return series.FirstDelta(deltas, at) < series.FirstDelta(deltas, at+1) }
		points.Floats = slices.DeleteFunc(points.Floats, func(f series.Float) bool { return isDelta(f.T) })
		points.Blobs = slices.DeleteFunc(points.Blobs, func(b series.Blob) bool { return isDelta(b.T) })
		var w wire.Writer
		codec.Write(&w, points)
		s.points, s.deltas = w.B, nil
	}
	return nil
}
