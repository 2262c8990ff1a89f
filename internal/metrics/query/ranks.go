package query

import (
	"errors"
	"slices"

	"github.com/prometheus/prometheus/promql/parser"

	"pail/internal/sched/regex"
)

// The order of series decides which of them limitk takes, and the ties of topk and bottomk. The
// engine's label_replace keeps that order. Pail's own, like any function that is called for each step,
// loses it if the steps are several. So there the engine's is used, as long as it is right and quick.

// maxEngineSteps bounds the matches that the engine makes for one query's label_replace, which nothing can stop.
const maxEngineSteps = 1 << 26

// errSlowReplacement means that the query must start again, with every label_replace as Pail's own.
var errSlowReplacement = errors.New("the engine's label_replace would take too long")

// rankedReplacements returns the calls of label_replace that are left to the engine.
func rankedReplacements(expr parser.Expr, q Query) (calls []*parser.Call) {
	parser.Inspect(expr, func(node parser.Node, path []parser.Node) error {
		call, ok := node.(*parser.Call)
		if !ok || call.Func.Name != "label_replace" || !slices.ContainsFunc(path, picksInOrder) {
			return nil
		}
		hasSteps := q.steps() > 1 || slices.ContainsFunc(path, isSubquery)
		if hasSteps && regex.EngineSteps(textOf(call.Args[4])) > 0 {
			calls = append(calls, call)
		}
		return nil
	})
	return calls
}

func picksInOrder(node parser.Node) bool {
	n, ok := node.(*parser.AggregateExpr)
	return ok && (n.Op == parser.TOPK || n.Op == parser.BOTTOMK || n.Op == parser.LIMITK)
}

func isSubquery(node parser.Node) bool {
	_, ok := node.(*parser.SubqueryExpr)
	return ok
}
