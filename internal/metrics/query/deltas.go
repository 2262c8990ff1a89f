package query

import (
	"fmt"
	"slices"
	"sync"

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
	codec   series.Codec
	timeline
	weighed promql.Series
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
func (t *term) noteDeltas(found []*selected) error {
	s := t.subqueries[t.counterOf]
	if s != nil && s.role == asWritten {
		s.note(found)
	}
	if t.counterOf == nil || !slices.ContainsFunc(found, (*selected).hasDeltas) {
		return nil
	}
	switch {
	case s != nil && s.role == ofTotals:
		return t.dropDeltas(found)
	case t.counterOf.Args[0] != t.window:
		t.misread = t.counterOf
		return nil
	case s != nil:
		if err := s.noteEnds(t, found); err != nil {
			return err
		}
	}
	d := &deltaSeries{byLabels: map[labels.Labels]*selected{}}
	for _, s := range found {
		if s.hasDeltas() {
			d.byLabels[s.labels] = s
		}
	}
	deltaCalls.Store(&t.counterOf.Args[0], d)
	return nil
}

// errMisread is for a call that has taken deltas for totals, and cannot be rewritten.
func errMisread(call *parser.Call) error {
	return executionError(call.Func.Name + " of this subquery needs a counter's totals, and its selector has delta points: apply the function to the selector")
}

func (t *term) warnOfSubquery(what string) {
	t.annotations.Add(fmt.Errorf("%w: %s of a subquery %s: apply it to the selector", annotations.PromQLWarning, t.counterOf.Func.Name, what))
}

var errLoneLong = fmt.Errorf("%w: a delta of over 30 minutes counts whole where it ends: if its sender exports so seldom, use a window that holds two of them",
	annotations.PromQLWarning)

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
		d.read(matrix[0], h.Ts-selector.VectorSelector.(*parser.VectorSelector).Offset.Milliseconds()-width, width)
		switch {
		case len(d.window) == 0:
			return function(vectors, matrix, args, h)
		case name == "resets":
			return append(h.Out, promql.Sample{}), nil
		}
		d.weighed = promql.Series{Metric: matrix[0].Metric, Floats: d.weighed.Floats[:0], Histograms: d.weighed.Histograms[:0]}
		d.link()
		if name == "irate" {
			d.weighLast()
		} else {
			d.weighAll()
		}
		d.addWeighed()
		if len(d.weighed.Floats)+len(d.weighed.Histograms) == 0 {
			return h.Out, nil
		}
		result, notes := sum(vectors, promql.Matrix{d.weighed}, args, h)
		if name == "rate" && len(result) > 0 {
			result[0] = divided(result[0], selector.Range.Seconds())
		}
		if d.hasLoneLong() {
			notes.Add(errLoneLong)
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
func (d *deltaSeries) read(s promql.Series, after, width int64) {
	of := d.byLabels[s.Metric]
	if of == nil {
		d.window = nil
		return
	}
	if of != d.current {
		d.current = of
		if err := d.decode(); err != nil {
			panic(storeError{err})
		}
	}
	d.moveTo(after, width)
	floats, histograms := s.Floats, s.Histograms
	for i := range d.window {
		one := &d.window[i]
		for len(floats) > 0 && floats[0].T < one.T {
			floats = floats[1:]
		}
		for len(histograms) > 0 && histograms[0].T < one.T {
			histograms = histograms[1:]
		}
		isFloat, isHistogram := len(floats) > 0 && floats[0].T == one.T, len(histograms) > 0 && histograms[0].T == one.T
		switch {
		case one.Part != nil:
			one.hidden = isHistogram != (one.h != nil)
		case isFloat:
			one.f, one.h, one.hidden = floats[0].F, nil, false
		case isHistogram:
			one.h, one.hidden = histograms[0].H, false
		default:
			one.hidden = true
		}
	}
}

func (d *deltaSeries) decode() error {
	all, err := d.codec.ReadDeltas(nil, d.current.deltas)
	if err != nil {
		return malformed(err)
	}
	d.begin(all)
	for i, one := range all {
		switch {
		case one.Part == nil || i+1 < len(all) && one.Shares(all[i+1]):
		case one.Part.Histogram == nil:
			d.all[i].f = one.Part.F
		default:
			if d.all[i].h, err = d.current.term.histogramOf(one.Part.Histogram); err != nil {
				return err
			}
		}
	}
	return nil
}

// addWeighed gives the deltas that share a value their mean weight. The last of them has that value.
func (d *deltaSeries) addWeighed() {
	var weights, count float64
	for i := range d.window {
		one := &d.window[i]
		weights += one.weight
		count++
		if i+1 < len(d.window) && one.Shares(d.window[i+1].Delta) {
			continue
		}
		switch weight := weights / count; {
		case one.hidden || weight <= 0:
		case one.h == nil:
			d.weighed.Floats = append(d.weighed.Floats, promql.FPoint{T: one.T, F: one.f * weight})
		case weight == 1:
			d.weighed.Histograms = append(d.weighed.Histograms, promql.HPoint{T: one.T, H: one.h})
		default:
			d.weighed.Histograms = append(d.weighed.Histograms, promql.HPoint{T: one.T, H: one.h.Copy().Mul(weight)})
		}
		weights, count = 0, 0
	}
}
