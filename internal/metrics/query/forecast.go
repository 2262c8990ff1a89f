package query

import (
	"cmp"
	"context"
	"math"
	"slices"
	"strings"
	"time"

	"github.com/prometheus/prometheus/model/histogram"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql/parser"
	"github.com/prometheus/prometheus/util/annotations"

	"pail/internal/metrics/direct"
	"pail/internal/metrics/series"
	"pail/internal/sched/regex"
	"pail/internal/signal"
)

const (
	floatBytes  = 16
	bucketBytes = 8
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
// small factor of the truth. What selectors do not tell, it learns from hooks. It belongs to the engine's goroutine.
type forecast struct {
	memory    signal.Tab
	paid      float64
	root      *term
	selectors map[*labels.Matcher]*term // by their first matcher
	// madeUp stands for the selectors that info makes up as it runs.
	madeUp *term
	info   infoExtent

	additions additions
	allRead   spread
	// aligns says that histograms are aligned before they are added. Otherwise, if the query
	// adds series, zeros is of all that it has read, and the query gives up when they need aligning.
	aligns bool
	zeros  *zeros

	ctx     context.Context
	pace    direct.Pace
	watched []*parser.Call
	// annotations are those of what Pail computes in the engine's place.
	annotations annotations.Annotations
	subqueries  map[*parser.Call]*subqueryCall
	// misread is a call, if any, that has taken deltas for a counter's totals.
	misread *parser.Call
}

// term mirrors an expression, since the engine rewrites those as it goes.
type term struct {
	*forecast
	expr   parser.Expr
	steps  float64
	inputs []*term
	found  extent  // of a selector, or a function over time
	spread *spread // of a selector's histograms
	pairs  float64 // of a group_left or group_right
	// added marks a term whose histograms may be added or subtracted.
	added bool
	// copies marks an aggregation that holds its input twice.
	copies bool
	// raw marks a selector whose samples are themselves the answer.
	raw bool
	// counted marks the selector of a count_values, and changes is how often its series take a new value.
	counted bool
	changes float64
	// joinsInfo marks a selector whose series get labels from a call of info.
	joinsInfo bool
	// counterOf is the call, if any, that takes a selector's series, or a subquery of them, for counters.
	counterOf *parser.Call
	// window is the range that a selector is part of, if any.
	window parser.Expr
	// windows are the times that a selector's steps read.
	windows series.Windows
}

// extent bounds a result. Floats, unlike integers, cannot overflow.
type extent struct {
	series  float64
	longest float64 // bytes of one label's value, or of a stored series' labels
	added   float64 // bytes of labels that the query has added to each series

	// These are zero for floats.
	histogram  float64 // bytes of one
	histograms float64 // bytes of all at one step
	allBuckets float64 // bytes of the buckets that any of them has
}

func (x extent) join(o extent) extent {
	return extent{
		max(x.series, o.series), max(x.longest, o.longest), max(x.added, o.added),
		max(x.histogram, o.histogram), max(x.histograms, o.histograms), max(x.allBuckets, o.allBuckets),
	}
}

func (x extent) asFloats() extent {
	return extent{series: x.series, longest: x.longest, added: x.added}
}

func (x extent) withLabel(name string, value float64) extent {
	x.longest, x.added = max(x.longest, value), x.added+float64(len(name))+value
	return x
}

// newForecast takes the context of the engine's goroutine. Call unwatch once the engine has returned.
func newForecast(ctx context.Context, expr parser.Expr, q Query, aligns bool, charge func(int64) error) *forecast {
	f := &forecast{ctx: ctx, aligns: aligns, memory: signal.Tab{Charge: charge}, selectors: map[*labels.Matcher]*term{}}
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
			step = direct.SubqueryStep
		}
		span += float64(n.Range.Milliseconds())
		steps = span/float64(max(step, time.Millisecond).Milliseconds()) + 1
		t.steps = steps
	}
	for child := range parser.ChildrenIter(expr) {
		t.inputs = append(t.inputs, f.mirror(child.(parser.Expr), span, steps))
	}
	t.look()
	return t
}

// look arranges to see those samples of a term's expression on which its forecast depends.
func (t *term) look() {
	switch n := t.expr.(type) {
	case *parser.MatrixSelector:
		t.inputs[0].window = n
	case *parser.AggregateExpr:
		delegated := isDelegated(n)
		if n.Op == parser.COUNT_VALUES && t.steps > 1 {
			_, t.inputs[0].counted = n.Expr.(*parser.VectorSelector)
		}
		if n.Op == parser.SUM || n.Op == parser.AVG {
			t.addsSeries(func() { t.alignGroups(n) })
		}
		if n.Op == parser.AVG && !delegated {
			t.average(n)
		}
		if n.Op == parser.STDDEV || n.Op == parser.STDVAR {
			t.deviation(n)
		}
		if chooses(n.Op) {
			t.choose(n)
		}
	case *parser.BinaryExpr:
		if groups(n.VectorMatching) && t.steps > 1 {
			t.countPairs(n)
		}
		if n.Op == parser.LOR && sorted(n) {
			n.LHS = t.settle(n.LHS)
			n.RHS = t.settle(n.RHS)
		}
		if adds(n) {
			t.addsSeries(func() { t.alignSides(n) })
		}
	case *parser.Call:
		if takesWindow(n.Func) {
			t.watch(n, t.afterWindow)
		}
		if direct.ReadsCounter(n.Func.Name) {
			t.inputs[0].countedBy(n)
		}
		if _, adds := addsWindow[n.Func.Name]; adds {
			t.markAdded()
		}
		if sorts(n) {
			n.Args[0] = t.settle(n.Args[0])
			t.watch(n, t.whileSorting)
		}
		if n.Func.Name == "info" {
			t.inputs[0].joinedWithInfo()
			if t.steps > 1 {
				t.countTargets(n)
			}
		}
	}
}

func (t *term) addsSeries(align func()) {
	t.markAdded()
	if t.aligns {
		align()
	} else {
		t.zeros = new(zeros)
	}
}

// markAdded stops at a function that makes numbers of histograms, since only those are then added.
func (t *term) markAdded() {
	call, isCall := t.expr.(*parser.Call)
	if t.added || isCall && strings.HasPrefix(call.Func.Name, "histogram_") {
		return
	}
	t.added = true
	for _, input := range t.inputs {
		input.markAdded()
	}
}

// pay charges for what the forecast has risen by.
func (f *forecast) pay() error {
	const beyondAnyLimit = 1 << 60
	_, peak := f.root.measure()
	if err := f.checkAdditions(); err != nil {
		return err
	}
	if !(peak < beyondAnyLimit) { // or NaN
		peak = beyondAnyLimit
	}
	rise := max(peak-f.paid, 0)
	f.paid += rise
	return f.memory.Add(int(rise))
}

func (t *term) bytes(x extent) float64 {
	return x.series*(t.steps*floatBytes+x.added) + t.steps*min(x.histograms, x.series*x.histogram)
}

// measure returns the extent of a term's result, and the most memory on the way to it.
func (t *term) measure() (x extent, peak float64) {
	x = t.found
	var waiting, besides float64
	var pair [2]extent
	for i, input := range t.inputs {
		in, inPeak := input.measure()
		x, peak, waiting = x.join(in), max(peak, waiting+inPeak), waiting+input.bytes(in)
		pair[min(i, 1)] = in
	}
	x.histograms = max(x.histograms, x.series*t.found.histogram)
	switch n := t.expr.(type) {
	case *parser.StringLiteral:
		return extent{longest: float64(len(n.Val))}, 0
	case *parser.VectorSelector, *parser.MatrixSelector:
	case *parser.SubqueryExpr:
		peak += 2 * floatBytes * t.steps // for its statistics, and one series' window
	case *parser.AggregateExpr:
		x = t.aggregated(n, pair[0])
		if t.copies {
			besides = 2 * waiting
		}
	case *parser.BinaryExpr:
		if n.VectorMatching != nil {
			x, besides = t.matched(n, pair[0], pair[1])
		}
	case *parser.Call:
		x = t.called(n.Func.Name, x, pair[0].longest)
		// A function over time has told of each histogram that it has returned.
		if takesWindow(n.Func) && t.found.histogram == 0 || slices.Contains(pointwise, n.Func.Name) {
			x = x.asFloats()
		}
	}
	if t.expr.Type() == parser.ValueTypeScalar {
		x = extent{series: 1}
	}
	return x, max(peak, t.bytes(x)+besides)
}

func (t *term) aggregated(n *parser.AggregateExpr, in extent) extent {
	grouped := len(n.Grouping) > 0 || n.Without
	switch n.Op {
	case parser.TOPK, parser.BOTTOMK, parser.LIMITK, parser.LIMIT_RATIO:
		return in
	case parser.COUNT_VALUES: // each value makes a series
		if t.inputs[0].counted {
			in.series = t.inputs[0].changes
		} else {
			in.series *= t.steps
		}
		if grouped {
			in.added += in.longest
		}
		return in.asFloats().withLabel(t.text(1), max(numberBytes, 8*in.histogram))
	case parser.SUM, parser.AVG: // a sum has the buckets of all its histograms
		in.histogram = min(in.histograms, in.histogram+in.allBuckets)
		t.summing(n.Op, grouped, in)
	default:
		in = in.asFloats()
	}
	if !grouped {
		in.series = min(in.series, 1)
	}
	return in
}

func (t *term) called(function string, x extent, longest float64) extent {
	if _, adds := addsWindow[function]; adds {
		t.adding(x.allBuckets, x.allBuckets)
	}
	switch function {
	case regex.LabelReplace, "label_replace":
		return x.withLabel(t.text(1), float64(len(t.text(2)))+float64(strings.Count(t.text(2), "$"))*longest)
	case "label_join":
		return x.withLabel(t.text(1), float64(len(t.inputs)-3)*(float64(len(t.text(2)))+longest))
	case "histogram_quantiles":
		x.series *= float64(len(t.inputs) - 2)
		x.added += x.longest
		return x.asFloats().withLabel(t.text(1), numberBytes)
	case "info":
		return t.withInfo(x)
	case "histogram_fraction", "histogram_quantile":
		x = x.asFloats()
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
	} else {
		f.info.note(found)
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
	if err := cmp.Or(t.checkInfo(found), t.noteDeltas(found)); err != nil {
		return err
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

// readFloats takes note of some floats that the engine is about to read.
func (t *term) readFloats(count int) error {
	if t.raw {
		return t.memory.Add(count * floatBytes)
	}
	return nil
}

// readHistogram takes note of a histogram that the engine is about to read.
func (t *term) readHistogram(h *histogram.FloatHistogram) error {
	if t.raw {
		return t.memory.Add(h.Size())
	}
	if t.spread == nil {
		t.spread = new(spread)
	}
	if t.zeros != nil {
		t.zeros.add(h)
		if t.zeros.overlap() {
			return errUnaligned
		}
	}
	if err := t.memory.Add(t.spread.add(h) + t.allRead.add(h)); err != nil {
		return err
	}
	if err := t.raise(&t.found.allBuckets, bucketBytes*t.spread.buckets); err != nil {
		return err
	}
	return t.grow(h.Size())
}

// grow takes note that the term's result has a histogram of some size.
func (t *term) grow(size int) error { return t.raise(&t.found.histogram, size) }

func (t *term) raise(bound *float64, bytes int) error {
	if float64(bytes) <= *bound {
		return nil
	}
	*bound = float64(bytes + bytes/8) // so that slow growth does not mean many forecasts
	return t.pay()
}
