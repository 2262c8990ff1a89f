package rules

import (
	"fmt"

	"github.com/prometheus/prometheus/promql/parser"

	"pail/internal/metrics/query"
)

// A replay adds series up in another order than the evaluation did, so two sums that are equal may differ
// in their last bits in one and not in the other. In a replay, a difference as small as that is none.

const (
	// roundingShare is about 50 times the last bit of a value, and less than 1 in any count below 10^13.
	roundingShare = 1e-14
	// Each comparison that is rewritten repeats its sides.
	maxRewritten = 4
)

// beyondRounding returns a rule's expression with each strict comparison of two series made false for a difference in their last bits.
func (g *Group) beyondRounding(r *Rule) string {
	if r.logs != nil || len(g.sources[r]) == 0 && !addsUp.MatchString(r.Expr) {
		return r.Expr
	}
	expr, err := query.Parser.ParseExpr(r.Expr)
	if err != nil {
		return r.Expr
	}
	left := maxRewritten
	text := rewrite(expr, &left)
	if left == maxRewritten {
		return r.Expr
	}
	return text
}

// rewrite changes at most so many comparisons, of those that give an expression its series.
func rewrite(expr parser.Expr, left *int) string {
	b, ok := bare(expr).(*parser.BinaryExpr)
	switch {
	case !ok || *left == 0:
	case b.Op == parser.LUNLESS:
		return combine(b, b.Op, rewrite(b.LHS, left), b.RHS.String())
	case b.Op.IsSetOperator():
		return combine(b, b.Op, rewrite(b.LHS, left), rewrite(b.RHS, left))
	case !b.ReturnBool && (b.Op == parser.GTR || b.Op == parser.LSS || b.Op == parser.NEQ):
		if ratio, compares := ratioOf(b); compares {
			*left--
			return fmt.Sprintf("(%s) unless (abs((%s) - 1) < %g)", b, ratio, roundingShare)
		}
	}
	return expr.String()
}

// ratioOf returns the ratio of the two series that a comparison sets against each other, as in a > b, a - b > 0 or a / b > 1.
func ratioOf(b *parser.BinaryExpr) (ratio string, compares bool) {
	if number, ok := bare(b.RHS).(*parser.NumberLiteral); ok {
		side := bare(b.LHS)
		if call, ok := side.(*parser.Call); ok && call.Func.Name == "abs" {
			side = bare(call.Args[0])
		}
		b, ok = side.(*parser.BinaryExpr)
		if !ok || !(b.Op == parser.SUB && number.Val == 0 || b.Op == parser.DIV && number.Val == 1) {
			return "", false
		}
	}
	if b.LHS.Type() != parser.ValueTypeVector || b.RHS.Type() != parser.ValueTypeVector {
		return "", false
	}
	return combine(b, parser.DIV, b.LHS.String(), b.RHS.String()), true
}

// combine returns an operation on two texts that matches their series as another does.
func combine(like *parser.BinaryExpr, op parser.ItemType, left, right string) string {
	return (&parser.BinaryExpr{Op: op, LHS: verbatim{like.LHS, left}, RHS: verbatim{like.RHS, right}, VectorMatching: like.VectorMatching}).String()
}

// verbatim is an expression that prints as some text.
type verbatim struct {
	parser.Expr
	text string
}

func (v verbatim) String() string { return "(" + v.text + ")" }

func bare(expr parser.Expr) parser.Expr {
	for {
		inner, ok := expr.(*parser.ParenExpr)
		if !ok {
			return expr
		}
		expr = inner.Expr
	}
}
