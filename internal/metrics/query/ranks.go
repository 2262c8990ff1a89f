package query

import (
	"cmp"
	"slices"
	"strings"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql"
	"github.com/prometheus/prometheus/promql/parser"

	"pail/internal/sched/regex"
)

// The engine's limitk takes the series that come first, and its topk and bottomk break ties by their order
// too. But many of its functions return series in the order of a map. So Pail chooses at each step, by labels,
// and gives the engine only what it is to keep. The choice is then the same in every request, and in any pieces.

// choose has the series of a topk, a bottomk or a limitk chosen before the engine sees them.
func (t *term) choose(n *parser.AggregateExpr) {
	if t.steps == 1 && sorted(n.Expr) {
		return
	}
	c := newChooser(n)
	kAt := map[int64]float64{} // the engine evaluates all steps of the parameter first
	n.Param = t.observed(n.Param, func(at int64, k promql.Vector, _ int) error {
		kAt[at] = k[0].F
		return nil
	})
	n.Expr = t.filtered(n.Expr, func(at int64, samples, out promql.Vector) promql.Vector {
		if !(kAt[at] >= 1) {
			return out
		}
		return c.choose(int(min(kAt[at], float64(len(samples)))), samples, out)
	})
}

func chooses(op parser.ItemType) bool {
	return op == parser.TOPK || op == parser.BOTTOMK || op == parser.LIMITK
}

func sorts(call *parser.Call) bool { return strings.HasPrefix(call.Func.Name, "sort") }

// settle returns an expression whose series, at a single step, are in the order that
// the query has asked for, or else in that of their labels. So they fall the same way each time.
func (t *term) settle(expr parser.Expr) parser.Expr {
	if t.steps > 1 || sorted(expr) {
		return expr
	}
	return t.filtered(expr, func(_ int64, samples, out promql.Vector) promql.Vector {
		out = append(out, samples...)
		sortVector(out)
		return out
	})
}

// sorted reports whether, at a single step, an expression's series are in an order that the query has asked for.
func sorted(expr parser.Expr) bool {
	switch n := expr.(type) {
	case *parser.ParenExpr:
		return sorted(n.Expr)
	case *parser.UnaryExpr:
		return sorted(n.Expr)
	case *parser.StepInvariantExpr:
		return sorted(n.Expr)
	case *parser.AggregateExpr:
		return n.Op == parser.TOPK || n.Op == parser.BOTTOMK
	case *parser.Call:
		return sorts(n) || keepsOrder(n) && sorted(n.Args[0])
	case *parser.BinaryExpr:
		switch {
		case n.VectorMatching == nil || n.Op == parser.LOR:
			return sorted(n.LHS) || sorted(n.RHS)
		case n.VectorMatching.FillValues.LHS != nil || n.VectorMatching.FillValues.RHS != nil:
			return false
		case n.VectorMatching.Card == parser.CardOneToMany:
			return sorted(n.RHS)
		}
		return sorted(n.LHS)
	}
	return false
}

func keepsOrder(call *parser.Call) bool {
	switch call.Func.Name {
	case regex.LabelReplace, "label_join", observe:
		return true
	}
	return len(call.Args) > 0 && slices.Contains(pointwise, call.Func.Name)
}

// chooser finds the best samples of each group, step after step.
type chooser struct {
	op        parser.ItemType
	grouped   bool
	signature func(labels.Labels) string

	groups      []shortlist
	bySignature map[string]int
	bySeries    map[labels.Labels]int
}

func newChooser(n *parser.AggregateExpr) *chooser {
	return &chooser{
		op: n.Op, grouped: n.Without || len(n.Grouping) > 0, signature: signatureOf(!n.Without, n.Grouping),
		bySignature: map[string]int{}, bySeries: map[labels.Labels]int{},
	}
}

// shortlist has the samples of a group that may still be among its best k.
type shortlist struct {
	samples []*promql.Sample
	worst   *promql.Sample // of the best k, when they were last sorted out
}

func (c *chooser) choose(k int, samples, out promql.Vector) promql.Vector {
	var present []int
	for i := range samples {
		s := &samples[i]
		if s.H != nil && c.op != parser.LIMITK {
			out = append(out, *s) // for the engine's note that it leaves histograms out
			continue
		}
		group := c.groupOf(s.Metric)
		if len(c.groups[group].samples) == 0 {
			present = append(present, group)
		}
		c.offer(&c.groups[group], k, s)
	}
	for _, group := range present {
		list := &c.groups[group]
		c.trim(list, k)
		for _, s := range list.samples {
			out = append(out, *s)
		}
		*list = shortlist{samples: list.samples[:0]}
	}
	sortVector(out)
	return out
}

func (c *chooser) groupOf(set labels.Labels) int {
	if c.groups != nil && !c.grouped {
		return 0
	}
	if group, known := c.bySeries[set]; known {
		return group
	}
	signature := c.signature(set)
	group, known := c.bySignature[signature]
	if !known {
		group = len(c.groups)
		c.groups = append(c.groups, shortlist{})
		c.bySignature[signature] = group
	}
	c.bySeries[set] = group
	return group
}

func (c *chooser) offer(list *shortlist, k int, s *promql.Sample) {
	if list.worst != nil && c.compare(s, list.worst) > 0 {
		return
	}
	list.samples = append(list.samples, s)
	if len(list.samples) >= 2*k {
		c.trim(list, k)
	}
}

func (c *chooser) trim(list *shortlist, k int) {
	if len(list.samples) > k {
		slices.SortFunc(list.samples, c.compare)
		list.samples = list.samples[:k]
		list.worst = list.samples[k-1]
	}
}

// compare puts the better sample first. NaN is the worst value at both ends.
func (c *chooser) compare(a, b *promql.Sample) int {
	order := 0
	switch c.op {
	case parser.TOPK:
		order = cmp.Compare(b.F, a.F)
	case parser.BOTTOMK:
		order = cmp.Compare(-b.F, -a.F)
	}
	if order != 0 {
		return order
	}
	return labels.Compare(a.Metric, b.Metric)
}
