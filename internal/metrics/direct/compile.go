package direct

import (
	"context"
	"slices"

	"pail/internal/metrics/series"

	"github.com/prometheus/prometheus/promql/parser"
)

// sink takes lines, from several workers at once.
type sink func(*worker, *line) error

// term is a compiled expression whose value is a vector. The zero term is one that was declined.
type term struct {
	run func(context.Context, sink) error
	// aggregation is set if it is a sum or its like.
	aggregation *aggregation
	// selector is set as long as each line comes from one of its series.
	selector *series.Selector
	sameness *sameness
	// rows is set as long as the lines are those of a selector, or of a function of its ranges.
	rows *rowTarget
	// All lines have this name, unless they are mixed. Those might become equal if the name were dropped.
	name  string
	mixed bool
	// split says that a series may come as several lines, which have no step in common.
	split bool
}

func (p *Plan) compile(expr parser.Expr, g Grid) term {
	switch n := unwrapped(expr).(type) {
	case *parser.VectorSelector:
		return p.latest(n, g)
	case *parser.UnaryExpr:
		if n.Op == parser.ADD {
			return p.compile(n.Expr, g)
		}
		return p.compile(n.Expr, g).mapped(func(f float64) float64 { return -f })
	case *parser.BinaryExpr:
		return p.binary(n, g)
	case *parser.AggregateExpr:
		return p.aggregate(n, g)
	case *parser.Call:
		return p.call(n, g)
	}
	return term{}
}

// unwrapped may drop a StepInvariantExpr, since all that has an @ is declined.
func unwrapped(expr parser.Expr) parser.Expr {
	switch n := expr.(type) {
	case *parser.ParenExpr:
		return unwrapped(n.Expr)
	case *parser.StepInvariantExpr:
		return unwrapped(n.Expr)
	}
	return expr
}

func (p *Plan) call(n *parser.Call, g Grid) term {
	switch name := n.Func.Name; name {
	case "vector":
		return p.vector(scalarOf(n.Args[0]), g)
	case "histogram_quantile":
		return p.quantile(n, g)
	case "label_replace":
		return p.relabel(n, g)
	case "clamp", "clamp_min", "clamp_max", "round", "sgn":
		return p.pointwise(n, g)
	case "absent_over_time":
		return term{}
	default:
		if f := arithmetic[name]; f != nil {
			return p.compile(n.Args[0], g).mapped(f)
		}
	}
	if place := slices.Index(n.Func.ArgTypes, parser.ValueTypeMatrix); place >= 0 {
		return p.overTime(n, place, g)
	}
	return term{}
}

func (p *Plan) binary(n *parser.BinaryExpr, g Grid) term {
	switch {
	case n.Op.IsSetOperator():
		return p.setOperation(n, g)
	case operators[n.Op] == nil:
		return term{}
	case n.LHS.Type() == parser.ValueTypeScalar:
		return p.compile(n.RHS, g).withScalar(operationOf(n, true), scalarOf(n.LHS), g)
	case n.RHS.Type() == parser.ValueTypeScalar:
		return p.compile(n.LHS, g).withScalar(operationOf(n, false), scalarOf(n.RHS), g)
	}
	return p.join(n, g)
}

// through returns the term whose lines are those of t, after a change that may drop their names.
func (t term) through(dropsName bool, change sink) term {
	if t.run == nil || dropsName && t.mixed {
		return term{}
	}
	input := t.run
	t.aggregation, t.rows = nil, nil
	t.run = func(ctx context.Context, out sink) error {
		return input(ctx, func(w *worker, l *line) error {
			if err := change(w, l); err != nil {
				return err
			}
			if dropsName {
				l.dropName()
			}
			return w.pass(l, out)
		})
	}
	if dropsName {
		t.name = ""
	}
	return t
}

// pass gives a line to the next operator, unless it has no steps.
func (w *worker) pass(l *line, out sink) error {
	if err := w.did(len(l.values)); err != nil || len(l.values) == 0 {
		return err
	}
	return out(w, l)
}
