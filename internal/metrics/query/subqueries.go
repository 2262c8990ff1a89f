package query

import (
	"slices"

	"github.com/prometheus/prometheus/promql/parser"
	"github.com/prometheus/prometheus/promql/parser/posrange"
)

// The steps of a subquery repeat some deltas and skip others. So once all the series below one are known to have
// deltas, the query is evaluated again without it: rate(sum(m)[5m:1m]) as sum(rate(m[5m])).

// summed returns the place of the selector whose series an expression adds up, or leaves as they are. Otherwise it returns nil.
func summed(expr *parser.Expr) *parser.Expr {
	switch n := (*expr).(type) {
	case *parser.VectorSelector:
		if n.Timestamp == nil && !n.Anchored && !n.Smoothed {
			return expr
		}
	case *parser.ParenExpr:
		return summed(&n.Expr)
	case *parser.AggregateExpr:
		if n.Op == parser.SUM {
			return summed(&n.Expr)
		}
	}
	return nil
}

// skipSubqueries rewrites the calls at some positions. It returns the other calls for which that could be done.
func skipSubqueries(expr parser.Expr, calls []posrange.PositionRange) map[*parser.Call]bool {
	able := map[*parser.Call]bool{}
	parser.Inspect(expr, func(node parser.Node, _ []parser.Node) error {
		if call, isCall := node.(*parser.Call); isCall && len(call.Args) == 1 {
			if subquery, is := call.Args[0].(*parser.SubqueryExpr); is && summed(&subquery.Expr) != nil {
				able[call] = true
			}
		}
		return nil
	})
	for call := range able {
		if !slices.Contains(calls, call.PosRange) {
			continue
		}
		delete(able, call)
		subquery := call.Args[0].(*parser.SubqueryExpr)
		place := summed(&subquery.Expr)
		selector := (*place).(*parser.VectorSelector)
		selector.OriginalOffset += subquery.OriginalOffset
		selector.Timestamp = subquery.Timestamp
		window := &parser.MatrixSelector{VectorSelector: selector, Range: subquery.Range, EndPos: subquery.EndPos}
		*place = &parser.Call{Func: call.Func, Args: parser.Expressions{window}, PosRange: call.PosRange}
		*call = *callOf(observe, subquery.Expr)
	}
	return able
}
