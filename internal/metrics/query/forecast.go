package query

import (
	"math"
	"strings"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql/parser"

	"pail/internal/metrics/series"
	"pail/internal/sched/regex"
	"pail/internal/signal"
)

const (
	floatBytes = 16
	// numberBytes is the longest that count_values spells a float.
	numberBytes = 330
)

// forecast charges for the engine's memory before the engine takes it. The engine
// has no hook for that, and a short query can make any amount from nothing, with
// a subquery's steps or with labels that are joined to themselves.
//
// An expression is evaluated only after its selectors have been read. So whenever
// one is, the forecast is made again from all that is known, and the rise is paid.
// It counts the largest result and those that wait beside it, and so is within a
// small factor of the truth. It belongs to the engine's goroutine.
type forecast struct {
	memory    signal.Tab
	paid      float64
	root      *term
	selectors map[*labels.Matcher]*term // by their first matcher
	// madeUp stands for the selectors that info makes up as it runs.
	madeUp *term
}

// term mirrors an expression, since the engine rewrites those as it goes.
type term struct {
	*forecast
	expr   parser.Expr
	steps  float64
	inputs []*term
	found  extent // of a selector
	// raw marks a selector whose samples are themselves the answer.
	raw bool
	// counted marks the selector of a count_values, and changes is how often its series take a new value.
	counted bool
	changes float64
}

// extent bounds a result. Floats, unlike integers, cannot overflow.
type extent struct {
	series  float64
	point   float64 // bytes of one point
	longest float64 // bytes of one label's value
	added   float64 // bytes of labels that the query has added to each series
}

func (x extent) join(o extent) extent {
	return extent{max(x.series, o.series), max(x.point, o.point), max(x.longest, o.longest), max(x.added, o.added)}
}

func (x extent) withLabel(name string, value float64) extent {
	x.longest, x.added = max(x.longest, value), x.added+float64(len(name))+value
	return x
}

func newForecast(expr parser.Expr, q Query, charge func(int64) error) *forecast {
	f := &forecast{memory: signal.Tab{Charge: charge}, selectors: map[*labels.Matcher]*term{}}
	f.madeUp = &term{forecast: f}
	f.root = f.mirror(expr, float64(q.End-q.Start), float64(q.steps()))
	if expr.Type() == parser.ValueTypeMatrix {
		for _, t := range f.selectors {
			t.raw = t.steps == 0
		}
	}
	return f
}

// mirror takes the milliseconds that the expression's steps span, and their number.
func (f *forecast) mirror(expr parser.Expr, span, steps float64) *term {
	t := &term{forecast: f, expr: expr, steps: steps}
	switch n := expr.(type) {
	case *parser.VectorSelector:
		if len(n.LabelMatchers) > 0 {
			f.selectors[n.LabelMatchers[0]] = t
		}
		for _, m := range n.LabelMatchers {
			if m.Type == labels.MatchEqual { // absent makes labels of these
				t.found.longest = max(t.found.longest, float64(len(m.Value)))
			}
		}
	case *parser.MatrixSelector: // read one series at a time
		t.steps, steps = 0, 0
	case *parser.StepInvariantExpr:
		span, steps = 0, 1
	case *parser.SubqueryExpr:
		step := n.Step
		if step == 0 {
			step = subqueryStep
		}
		span += float64(n.Range.Milliseconds())
		steps = span/float64(max(step, time.Millisecond).Milliseconds()) + 1
		t.steps = steps
	}
	for child := range parser.ChildrenIter(expr) {
		t.inputs = append(t.inputs, f.mirror(child.(parser.Expr), span, steps))
	}
	if n, ok := expr.(*parser.AggregateExpr); ok && n.Op == parser.COUNT_VALUES && steps > 1 {
		_, t.inputs[0].counted = n.Expr.(*parser.VectorSelector)
	}
	return t
}

// pay charges for what the forecast has risen by.
func (f *forecast) pay() error {
	const beyondAnyLimit = 1 << 60
	_, peak := f.root.measure()
	if !(peak < beyondAnyLimit) { // or NaN
		peak = beyondAnyLimit
	}
	rise := max(peak-f.paid, 0)
	f.paid += rise
	return f.memory.Add(int(rise))
}

func (t *term) bytes(x extent) float64 { return x.series * (t.steps*x.point + x.added) }

// measure returns the extent of a term's result, and the most memory on the way to it.
func (t *term) measure() (x extent, peak float64) {
	x = t.found.join(extent{point: floatBytes})
	var waiting float64
	var pair [2]extent
	for i, input := range t.inputs {
		in, inPeak := input.measure()
		x, peak, waiting = x.join(in), max(peak, waiting+inPeak), waiting+input.bytes(in)
		pair[min(i, 1)] = in
	}
	switch n := t.expr.(type) {
	case *parser.StringLiteral:
		return extent{longest: float64(len(n.Val))}, 0
	case *parser.VectorSelector, *parser.MatrixSelector:
	case *parser.SubqueryExpr:
		peak += 2 * floatBytes * t.steps // for its statistics, and one series' window
	case *parser.AggregateExpr:
		x = t.aggregated(n, pair[0])
	case *parser.BinaryExpr:
		if m := n.VectorMatching; m != nil {
			if n.Op == parser.LOR || m.FillValues.LHS != nil || m.FillValues.RHS != nil {
				x.series = pair[0].series + pair[1].series
			}
			x.added += float64(len(m.Include)) * x.longest
		}
	case *parser.Call:
		x = t.called(n.Func.Name, x, pair[0].longest)
	}
	if t.expr.Type() == parser.ValueTypeScalar {
		x = extent{series: 1, point: floatBytes}
	}
	return x, max(peak, t.bytes(x))
}

func (t *term) aggregated(n *parser.AggregateExpr, in extent) extent {
	switch n.Op {
	case parser.TOPK, parser.BOTTOMK, parser.LIMITK, parser.LIMIT_RATIO:
	case parser.COUNT_VALUES: // each value makes a series
		if t.inputs[0].counted {
			in.series = t.inputs[0].changes
		} else {
			in.series *= t.steps
		}
		return in.withLabel(t.text(1), max(numberBytes, 8*in.point))
	default:
		if len(n.Grouping) == 0 && !n.Without {
			in.series = min(in.series, 1)
		}
	}
	return in
}

func (t *term) called(function string, x extent, longest float64) extent {
	switch function {
	case regex.LabelReplace:
		return x.withLabel(t.text(1), float64(len(t.text(2)))+float64(strings.Count(t.text(2), "$"))*longest)
	case "label_join":
		return x.withLabel(t.text(1), float64(len(t.inputs)-3)*(float64(len(t.text(2)))+longest))
	case "histogram_quantiles":
		x.series *= float64(len(t.inputs) - 2)
		return x.withLabel(t.text(1), numberBytes)
	case "info":
		x.series += t.madeUp.found.series
		return x.withLabel("", t.madeUp.found.longest)
	}
	x.series = max(x.series, 1)
	return x
}

func (t *term) text(input int) string { return textOf(t.inputs[input].expr) }

// textOf returns the value of an expression whose type is string.
func textOf(expr parser.Expr) (text string) {
	parser.Inspect(expr, func(node parser.Node, _ []parser.Node) error {
		if s, ok := node.(*parser.StringLiteral); ok {
			text = s.Val
		}
		return nil
	})
	return text
}

// selected takes note of the series that a selector has found, before the engine sees them.
func (f *forecast) selected(matchers []*labels.Matcher, found []*selected) error {
	t := f.madeUp
	if len(matchers) > 0 && f.selectors[matchers[0]] != nil {
		t = f.selectors[matchers[0]]
	}
	t.found.series += float64(len(found))
	var codec series.Codec
	for _, s := range found {
		s.term, t.found.longest = t, max(t.found.longest, float64(s.labels.ByteSize()))
		if t.counted {
			points, err := s.decode(&codec)
			if err != nil {
				return malformed(err)
			}
			t.changes += min(float64(changes(points)), t.steps)
		}
	}
	return f.pay()
}

func changes(p series.Points) int {
	n := len(p.Blobs)
	for i, f := range p.Floats {
		if i == 0 || math.Float64bits(f.F) != math.Float64bits(p.Floats[i-1].F) {
			n++
		}
	}
	return n
}

// read takes note of some points of one size that the engine is about to read.
func (t *term) read(points, size int) error {
	switch {
	case t.raw:
		return t.memory.Add(points * size)
	case size > floatBytes && float64(size) > t.found.point:
		t.found.point = float64(size + size/8) // so that slow growth does not mean many forecasts
		return t.pay()
	}
	return nil
}
