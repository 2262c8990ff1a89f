package query

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"sync"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/histogram"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql"
	"github.com/prometheus/prometheus/promql/parser"
	"github.com/prometheus/prometheus/util/annotations"

	"pail/internal/metrics/direct"
	"pail/internal/metrics/series"
)

// An OTLP delta is the change over its interval, and that is the sample that a query sees. The
// functions that expect a counter's total are given other forms for such a series, which add the deltas up.

// deltaCalls holds the *deltaSeries of each call that has met any, as hooks holds its hook.
var deltaCalls sync.Map

// deltaSeries is the series of a selector that have deltas. It belongs to the engine's goroutine.
type deltaSeries struct {
	byLabels map[labels.Labels]*selected

	// The engine goes through all the windows of one series, and then those of the next.
	current *selected
	lengths series.Points // also of the deltas just before the selector's span
	apart   []float64     // for each of those
	codec   series.Codec
	window  []delta
	chains  []chain
	weighed promql.Series
}

// delta is a point of a window. Its start and end are in milliseconds after the window's start.
// Those that end in one millisecond each have the sum of them all.
type delta struct {
	t          int64
	f          float64
	h          *histogram.FloatHistogram
	start, end float64
	// apart is how far its start is from the nearest end of an earlier one, in the window or before it.
	apart  float64
	chain  int
	weight float64
}

// chain is some deltas that follow each other, as one process sends them.
type chain struct {
	first, last *delta
	// broken says that it has a gap, as when a sender leaves out the intervals in which nothing happened.
	broken bool
}

// runsThrough reports whether a chain had begun when a window began, went on without a gap, and had no delta due when that ended.
// A little lateness is excused, since a point takes time to arrive.
func (c *chain) runsThrough(width float64) bool {
	overdue := width - c.last.end - c.last.length()
	return !c.broken && c.first.start <= leeway*c.first.length() && overdue != 0 && overdue < leeway*c.last.length()
}

// countedBy tells the selectors below a term that a call takes them for counters, unless one further down does.
func (t *term) countedBy(call *parser.Call) {
	if _, isSelector := t.expr.(*parser.VectorSelector); isSelector {
		t.counterOf = call
	}
	if inner, isCall := t.expr.(*parser.Call); isCall && direct.ReadsCounter(inner.Func.Name) {
		return
	}
	for _, input := range t.inputs {
		input.countedBy(call)
	}
}

// noteDeltas takes note of what a selector has found.
func (t *term) noteDeltas(found []*selected) {
	if t.counterOf == nil || !slices.ContainsFunc(found, func(s *selected) bool { return len(s.lengths) > 0 }) {
		return
	}
	name := found[0].labels.Get(model.MetricNameLabel) // series that differ only in it would become equal
	if t.maySkip[t.counterOf] && !slices.ContainsFunc(found, func(s *selected) bool { return len(s.lengths) == 0 || s.labels.Get(model.MetricNameLabel) != name }) {
		t.ofDeltas = append(t.ofDeltas, t.counterOf.PosRange)
	}
	if t.counterOf.Args[0] != t.window {
		t.annotations.Add(fmt.Errorf("%w: %s of a subquery takes delta points for a counter's totals: apply it to the selector", annotations.PromQLWarning, t.counterOf.Func.Name))
		return
	}
	d := &deltaSeries{byLabels: map[labels.Labels]*selected{}}
	for _, s := range found {
		if len(s.lengths) > 0 {
			d.byLabels[s.labels] = s
		}
	}
	deltaCalls.Store(&t.counterOf.Args[0], d)
}

// withDeltas returns a function over time that is right for deltas too, given sum_over_time.
func withDeltas(name string, function, sum promql.FunctionCall) promql.FunctionCall {
	if !direct.ReadsCounter(name) {
		return function
	}
	return func(vectors []promql.Vector, matrix promql.Matrix, args parser.Expressions, h *promql.EvalNodeHelper) (promql.Vector, annotations.Annotations) {
		found, met := deltaCalls.Load(&args[0])
		if !met {
			return function(vectors, matrix, args, h)
		}
		d := found.(*deltaSeries)
		selector := args[0].(*parser.MatrixSelector)
		width := selector.Range.Milliseconds()
		d.read(matrix[0], h.Ts-selector.VectorSelector.(*parser.VectorSelector).Offset.Milliseconds()-width)
		switch {
		case len(d.window) == 0:
			return function(vectors, matrix, args, h)
		case name == "resets":
			return append(h.Out, promql.Sample{}), nil
		}
		d.weighed = promql.Series{Metric: matrix[0].Metric, Floats: d.weighed.Floats[:0], Histograms: d.weighed.Histograms[:0]}
		d.link()
		if name == "irate" {
			d.weighLast(float64(width))
		} else {
			d.weighAll(float64(width))
		}
		d.addWeighed()
		if len(d.weighed.Floats)+len(d.weighed.Histograms) == 0 {
			return h.Out, nil
		}
		result, notes := sum(vectors, promql.Matrix{d.weighed}, args, h)
		if name == "rate" && len(result) > 0 {
			result[0] = divided(result[0], selector.Range.Seconds())
		}
		return result, notes
	}
}

// divided changes a sample's histogram.
func divided(s promql.Sample, by float64) promql.Sample {
	if s.F /= by; s.H != nil {
		s.H.Div(by)
	}
	return s
}

// read finds the deltas of a window that begins after some time.
func (d *deltaSeries) read(s promql.Series, after int64) {
	d.window = d.window[:0]
	if of := d.byLabels[s.Metric]; of == nil {
		return
	} else if of != d.current {
		d.current = of
		d.lengths.Reset()
		if err := d.codec.Read(of.lengths, &d.lengths); err != nil {
			panic(storeError{malformed(err)})
		}
		d.measureGaps()
	}
	// The window and the lengths are both in order of time.
	lengths, at := d.lengths.Floats, 0
	from := func(t int64) { at, _ = slices.BinarySearchFunc(lengths, t, byTime) }
	add := func(t int64, f float64, h *histogram.FloatHistogram) {
		for at < len(lengths) && lengths[at].T < t {
			at++
		}
		for end := float64(t - after); at < len(lengths) && lengths[at].T == t; at++ {
			d.window = append(d.window, delta{t: t, f: f, h: h, start: end - lengths[at].F, end: end, apart: d.apart[at]})
		}
	}
	from(after)
	for _, p := range s.Floats {
		add(p.T, p.F, nil)
	}
	from(after)
	for _, p := range s.Histograms {
		add(p.T, 0, p.H)
	}
}

func byTime(f series.Float, t int64) int { return cmp.Compare(f.T, t) }

func (d *deltaSeries) measureGaps() {
	lengths := d.lengths.Floats
	d.apart = d.apart[:0]
	for i, one := range lengths {
		apart := math.Inf(1)
		at, _ := slices.BinarySearchFunc(lengths[:i], one.T-int64(one.F), byTime)
		for _, earlier := range lengths[max(at-1, 0):min(at+1, i)] {
			apart = min(apart, math.Abs(float64(one.T-earlier.T)-one.F))
		}
		d.apart = append(d.apart, apart)
	}
}

// leeway is the part of an interval by which the next may be early or late, as in PromQL's rate.
const leeway = 0.1

func (d *delta) length() float64 { return d.end - d.start }

// link puts each delta in the chain that ended nearest to its start, and not much after that.
// One that begins just where another ended belongs to no other process.
func (d *deltaSeries) link() {
	const mostChains = 64 // with more, each is a small part of the sum
	d.chains = d.chains[:0]
	for i := range d.window {
		next := &d.window[i]
		next.chain = -1
		nearest, forced := 0.0, false
		for j, c := range d.chains {
			gap := next.start - c.last.end
			fits := gap >= -leeway*next.length() && (next.apart >= 1 || math.Abs(gap) < 1)
			if gap = math.Abs(gap); (fits || len(d.chains) == mostChains) && (next.chain < 0 || gap < nearest) {
				next.chain, nearest, forced = j, gap, !fits
			}
		}
		if next.chain < 0 {
			next.chain = len(d.chains)
			d.chains = append(d.chains, chain{first: next})
		}
		c := &d.chains[next.chain]
		c.last, c.broken = next, c.broken || forced || nearest > leeway*next.length()
	}
}

// weighAll counts each delta once. But a chain that runs through both edges of the window has seldom covered just the window's time.
// What it has covered too much is taken from its first delta, which began before the window. If it has covered
// too little, it is scaled up, provided that its process had been reporting before.
func (d *deltaSeries) weighAll(width float64) {
	for i := range d.window {
		one := &d.window[i]
		c := &d.chains[one.chain]
		weight := 1.0
		switch covered := c.last.end - c.first.start; {
		case !c.runsThrough(width):
		case covered > width && one == c.first:
			weight = (one.length() - (covered - width)) / one.length()
		case covered < width && c.first.apart <= leeway*c.first.length():
			weight = width / covered
		}
		one.weight = weight
	}
}

// weighLast counts, for each second, the last delta of each chain that has not been followed by another.
// One that is a little late counts too.
func (d *deltaSeries) weighLast(width float64) {
	latest := &d.window[len(d.window)-1]
	if first := slices.IndexFunc(d.window, func(o delta) bool { return o.t == latest.t }); first > 0 {
		for i := first; i < len(d.window) && d.window[i].length() == 0; i++ {
			d.window[i].start = d.window[first-1].end
			d.window[i].weight = 1000 / d.window[i].length()
		}
	}
	for _, c := range d.chains {
		length := c.last.length()
		due := c.last.end + length
		if length > 0 && (latest.end < due || width-due < leeway*length) {
			c.last.weight = 1000 / length
		}
	}
}

// addWeighed gives the sum of each millisecond the mean weight of its deltas.
func (d *deltaSeries) addWeighed() {
	var weights, count float64
	for i, one := range d.window {
		weights += one.weight
		count++
		if i+1 < len(d.window) && d.window[i+1].t == one.t {
			continue
		}
		if weights > 0 {
			d.weigh(one, weights/count)
		}
		weights, count = 0, 0
	}
}

func (d *deltaSeries) weigh(one delta, weight float64) {
	switch {
	case one.h == nil:
		d.weighed.Floats = append(d.weighed.Floats, promql.FPoint{T: one.t, F: one.f * weight})
	case weight == 1:
		d.weighed.Histograms = append(d.weighed.Histograms, promql.HPoint{T: one.t, H: one.h})
	default:
		d.weighed.Histograms = append(d.weighed.Histograms, promql.HPoint{T: one.t, H: one.h.Copy().Mul(weight)})
	}
}
