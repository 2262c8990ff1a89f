package direct

import (
	"bytes"
	"cmp"
	"context"
	"math"
	"slices"
	"time"

	"github.com/prometheus/prometheus/promql"
	"github.com/prometheus/prometheus/promql/parser"
	"github.com/prometheus/prometheus/util/annotations"

	"pail/internal/metrics/series"
)

const (
	// SubqueryStep is the step of a subquery that gives none.
	SubqueryStep = time.Minute
	// maxSubquerySteps keeps a line short enough to be made before it is paid for.
	maxSubquerySteps = 200_000
)

// overTime is a function of a range.
type overTime struct {
	*Plan
	name      string
	function  promql.FunctionCall
	args      parser.Expressions // as the engine gives them to the function
	constants []promql.Vector
	formula   formula
	width     time.Duration
	offset    int64
	stops     Grid // the ends of the windows
}

// overTime takes the place of the range among a call's arguments.
func (p *Plan) overTime(n *parser.Call, place int, g Grid) term {
	o := &overTime{Plan: p, name: n.Func.Name, function: promql.FunctionCalls[n.Func.Name], args: slices.Clone(n.Args), stops: g}
	var t term
	var scan scanOf
	var offset time.Duration
	switch arg := n.Args[place].(type) {
	case *parser.MatrixSelector:
		selector := arg.VectorSelector.(*parser.VectorSelector)
		o.width, offset = arg.Range, selector.OriginalOffset
		_, sparse := formulaOf(o.name, o.width)
		t, scan = p.selector(selector, g, arg.Range.Milliseconds(), ReadsCounter(o.name), sparse)
	case *parser.SubqueryExpr:
		o.width, offset = arg.Range, arg.OriginalOffset
		outer := p.counting
		p.counting = outer || ReadsCounter(o.name)
		t, scan = p.subquery(arg, g)
		p.counting = outer
	}
	var constant bool
	if o.constants, constant = constantsOf(n.Args, place); !constant || scan == nil || t.mixed && !o.keepsName() {
		return term{}
	}
	at := n.Args[place].PositionRange()
	o.args[place] = &parser.MatrixSelector{VectorSelector: &parser.VectorSelector{Offset: offset, PosRange: at}, Range: o.width, EndPos: at.End}
	o.formula, _ = formulaOf(o.name, o.width)
	if o.name == "quantile_over_time" && 0 <= o.constants[0][0].F && o.constants[0][0].F <= 1 {
		o.formula = quantiles(o.constants[0][0].F)
	}
	o.offset = offset.Milliseconds()
	o.stops.Start -= o.offset
	if !o.keepsName() {
		t.name = ""
	}
	t.aggregation = nil
	t.run = func(ctx context.Context, out sink) error {
		memory := p.account()
		defer memory.release()
		sweeps := newEach[sweep](p)
		defer sweeps.visit((*sweep).release)
		sweepOf := func(w *worker) *sweep {
			s := sweeps.of(w)
			if s.overTime == nil {
				*s = sweep{overTime: o, memory: memory, input: make(promql.Matrix, 1)}
				s.windows = newWindows(o.stops, o.width.Milliseconds())
				s.helper.LookbackDelta = time.Duration(p.lookback) * time.Millisecond
			}
			return s
		}
		return scan(ctx, func(w *worker, pairs []series.Pair, c *series.Columns) error {
			s := sweepOf(w)
			if err := s.compute(w, pairs, c); err != nil {
				return err
			}
			return w.pass(&s.line, out)
		}, func(w *worker, family []series.Pair, rows *series.Rows) error {
			return sweepOf(w).passRows(w, family, rows, t.rows, out)
		})
	}
	return t
}

func (o *overTime) keepsName() bool { return o.name == "last_over_time" || o.name == "first_over_time" }

// subquery is like Plan.selector.
func (p *Plan) subquery(n *parser.SubqueryExpr, outer Grid) (term, scanOf) {
	g := Grid{Step: SubqueryStep.Milliseconds()}
	if n.Step != 0 {
		g.Step = n.Step.Milliseconds()
	}
	if n.Timestamp != nil || g.Step <= 0 {
		return term{}, nil
	}
	after := outer.Start - n.OriginalOffset.Milliseconds() - n.Range.Milliseconds()
	if g.Start = after / g.Step * g.Step; g.Start <= after {
		g.Start += g.Step
	}
	length := outer.at(outer.Steps-1) - n.OriginalOffset.Milliseconds() - g.Start
	if length < 0 || length/g.Step >= maxSubquerySteps {
		return term{}, nil
	}
	g.Steps = int(length/g.Step) + 1
	g.Before = outer.Before + g.Start - after
	g.After = outer.After + length%g.Step
	t := p.distinct(p.compile(n.Expr, g))
	if t.run == nil {
		return term{}, nil
	}
	t.rows = nil
	return t, func(ctx context.Context, out samples, _ rowSink) error {
		memory := p.account()
		defer memory.release()
		buffers, columns := newEach[[]series.Float](p), newEach[ownColumns](p)
		return t.run(ctx, func(w *worker, l *line) error {
			buffer := buffers.of(w)
			if err := resize(buffer, len(l.values), series.FloatBytes, memory); err != nil {
				return err
			}
			if err := columns.of(w).set(l.appendPoints((*buffer)[:0], g), memory); err != nil {
				return err
			}
			return out(w, l.pairs, &columns.of(w).Columns)
		})
	}
}

// sweep is one worker's part of an overTime.
type sweep struct {
	*overTime
	windowed
	memory *account
	// floats is the series as the engine takes it, once that has been asked.
	floats   []series.Float
	unmarked ownColumns
	helper   promql.EvalNodeHelper
	input    promql.Matrix
	judged   bool // whether the metric's name is that of a counter
}

func (s *sweep) compute(w *worker, pairs []series.Pair, c *series.Columns) error {
	const together = 32_000 // samples
	c, err := s.withoutMarkers(c)
	if err != nil {
		return err
	}
	samples := len(c.Times)
	if c.Ended() {
		samples--
	}
	s.floats = s.floats[:0]
	l := &s.line
	err = s.reach(pairs, c, samples, s.memory)
	for from := 0; from < len(l.values) && err == nil; {
		count := len(l.values) - from
		if count*s.windows.longest > together {
			count = max(together/s.windows.longest, 1)
		}
		err = cmp.Or(s.computeSome(c, from, l.values[from:from+count]), w.did(count*s.windows.longest))
		from += count
	}
	s.finish(l)
	return err
}

// finish deals with the name of a line that has its values.
func (s *sweep) finish(l *line) {
	if !s.judged && (s.name == "rate" || s.name == "increase") && l.named() && l.count() > 0 {
		s.judgeName(l)
	}
	if !s.keepsName() {
		l.dropName()
	}
}

// computeSome asks the engine about the windows that the formula declines.
func (s *sweep) computeSome(c *series.Columns, from int, results []float64) (err error) {
	if s.formula != nil {
		if s.formula(c, s.windows, from, results); c.Traits&series.Modest != 0 {
			return nil
		}
	} else {
		s.windows.each(from, results, func(_, _ int32) float64 { return math.NaN() })
	}
	for i, result := range results {
		if Finite(result) || !present(result) {
			continue
		}
		if len(s.floats) == 0 {
			if err := s.unpack(c); err != nil {
				return err
			}
		}
		results[i], err = s.callEngine(s.floats[s.windows.firsts[from+i]:s.windows.lasts[from+i]+1], s.windows.stop(from+i)+s.offset)
		if err != nil {
			return err
		}
	}
	return nil
}

func (s *sweep) unpack(c *series.Columns) error {
	err := resize(&s.floats, len(c.Times), series.FloatBytes, s.memory)
	s.floats = c.AppendFloats(s.floats[:0])
	return err
}

func (s *sweep) callEngine(floats []series.Float, t int64) (_ float64, err error) {
	defer func() {
		if recover() != nil { // which is how the engine's functions report errors
			err = ErrIrregular
		}
	}()
	s.input[0].Floats, s.helper.Ts = floats, t
	out, notes := s.function(s.constants, s.input, s.args, &s.helper)
	s.note(notes)
	return onlyValue(out, &s.helper), nil
}

// withoutMarkers may leave one at the end.
func (s *sweep) withoutMarkers(c *series.Columns) (*series.Columns, error) {
	if c.Traits&series.Unmarked != 0 {
		return c, nil
	}
	if err := s.unpack(c); err != nil {
		return nil, err
	}
	return &s.unmarked.Columns, s.unmarked.set(slices.DeleteFunc(s.floats, func(f series.Float) bool { return !present(f.F) }), s.memory)
}

func (s *sweep) judgeName(l *line) {
	s.judged = true
	_, name := l.pairs[0].Split()
	if !slices.ContainsFunc([]string{"_total", "_sum", "_count", "_bucket"}, func(suffix string) bool { return bytes.HasSuffix(name, []byte(suffix)) }) {
		s.note(annotations.New().Add(annotations.NewPossibleNonCounterInfo(string(name), s.args[0].PositionRange())))
	}
}
