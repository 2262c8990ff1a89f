package query

import (
	"math"
	"slices"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/histogram"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql"
	"github.com/prometheus/prometheus/promql/parser"
)

// When Prometheus adds a histogram to a coarser one with a wider zero bucket, it counts what falls in
// that zero bucket, and may count it again in the coarse bucket that holds the threshold. So Pail widens the
// zero buckets first. Outside a window that takes a pass over the operands, which only a query without shortcuts makes.

// zeros sums up the zero buckets and the schemas of some histograms.
type zeros struct {
	seen              bool
	narrowest, widest float64
	coarsest, finest  int32
	lowest            float64 // the least magnitude that a bucket may hold
}

func (z *zeros) add(h *histogram.FloatHistogram) {
	if h == nil || h.UsesCustomBuckets() {
		return
	}
	if !z.seen {
		*z = zeros{true, h.ZeroThreshold, h.ZeroThreshold, h.Schema, h.Schema, math.Inf(1)}
	}
	z.narrowest = min(z.narrowest, h.ZeroThreshold)
	z.widest = max(z.widest, h.ZeroThreshold)
	z.coarsest = min(z.coarsest, h.Schema)
	z.finest = max(z.finest, h.Schema)
	for _, spans := range [...][]histogram.Span{h.PositiveSpans, h.NegativeSpans} {
		if len(spans) > 0 {
			z.lowest = min(z.lowest, math.Exp2(math.Ldexp(float64(spans[0].Offset-1), -int(h.Schema))))
		}
	}
}

// overlap reports whether adding the histograms might count something twice.
func (z *zeros) overlap() bool {
	return z.narrowest < z.widest && z.coarsest < z.finest && z.lowest < z.widest
}

// countInnerAsZero moves the counts of buckets that lie wholly inside the zero bucket there.
// Prometheus accepts such buckets, and leaves them out when it adds.
func countInnerAsZero(h *histogram.FloatHistogram) {
	if h.UsesCustomBuckets() {
		return
	}
	moved := false
	move := func(buckets histogram.BucketIterator[float64], counts []float64) {
		for i := 0; buckets.Next(); i++ {
			if b := buckets.At(); max(b.Upper, -b.Lower) > h.ZeroThreshold {
				return
			}
			moved = moved || counts[i] != 0
			h.ZeroCount += counts[i]
			counts[i] = 0
		}
	}
	move(h.PositiveBucketIterator(), h.PositiveBuckets)
	move(h.NegativeBucketIterator(), h.NegativeBuckets)
	if moved {
		h.Compact(0)
	}
}

// widened returns h with a zero bucket at least so wide. It is wider if the threshold is in a bucket that is not empty.
func widened(h *histogram.FloatHistogram, threshold float64) *histogram.FloatHistogram {
	if h == nil || h.UsesCustomBuckets() || h.ZeroThreshold >= threshold {
		return h
	}
	wide, _, _, err := h.Copy().Add(&histogram.FloatHistogram{CounterResetHint: h.CounterResetHint, Schema: h.Schema, ZeroThreshold: threshold})
	if err != nil {
		return h // the engine will report it
	}
	return wide.Compact(0)
}

// align replaces some histograms with ones that have the same zero bucket, if adding them needs it.
func align(all []**histogram.FloatHistogram) {
	for first := true; ; first = false {
		var z zeros
		for _, h := range all {
			z.add(*h)
		}
		if first && !z.overlap() {
			return
		}
		changed := false
		for _, h := range all {
			wide := widened(*h, z.widest)
			changed = changed || wide != *h
			*h = wide
		}
		if !changed {
			return
		}
	}
}

// addsWindow lists the functions that add or subtract the histograms of a window, and whether they look for resets.
var addsWindow = map[string]bool{
	"avg_over_time": false, "delta": false, "idelta": false, "sum_over_time": false,
	"increase": true, "irate": true, "rate": true,
}

// alignedWindow returns the window of a function in addsWindow, or a copy that is aligned.
func alignedWindow(function string, window []promql.HPoint) []promql.HPoint {
	if function == "idelta" || function == "irate" {
		window = window[max(len(window)-2, 0):]
	}
	if !slices.ContainsFunc(window, func(p promql.HPoint) bool { return p.H.ZeroThreshold != window[0].H.ZeroThreshold }) {
		return window
	}
	var z zeros
	for _, p := range window {
		z.add(p.H)
	}
	if !z.overlap() {
		return window
	}
	aligned := slices.Clone(window)
	var all []**histogram.FloatHistogram
	for i := range aligned {
		h := aligned[i].H.Copy()
		// A change of the zero bucket can be a reset, which must be noted before it is gone.
		if i > 0 && addsWindow[function] && h.CounterResetHint != histogram.GaugeType && h.DetectReset(window[i-1].H) {
			h.CounterResetHint = histogram.CounterReset
		}
		aligned[i].H = h
		all = append(all, &aligned[i].H)
	}
	align(all)
	return aligned
}

// alignGroups has the histograms of each group of a sum or an average aligned, and summed ahead if a step could be long.
func (f *forecast) alignGroups(n *parser.AggregateExpr) {
	op := n.Op
	signature := signatureOf(!n.Without, n.Grouping)
	n.Expr = f.observed(n.Expr, func(_ int64, samples promql.Vector, _ int) error {
		byGroup := map[string][]**histogram.FloatHistogram{}
		for i := range samples {
			if s := &samples[i]; s.H != nil {
				key := signature(s.Metric)
				byGroup[key] = append(byGroup[key], &s.H)
			}
		}
		for _, group := range byGroup {
			align(group)
			if !f.longSteps() {
				continue
			}
			if err := f.sumAhead(op, group); err != nil {
				return err
			}
		}
		return nil
	})
}

// leftSide sums up the histograms on the left of a + or - that have one signature at one step.
type leftSide struct{ widest, buckets float64 }

// alignSides has each histogram on the right of a + or - widened to those that it may meet on the left.
// It refuses a step whose pairs are too long to add.
func (f *forecast) alignSides(n *parser.BinaryExpr) {
	signature := signatureOf(n.VectorMatching.On, n.VectorMatching.MatchingLabels)
	lefts := map[string]map[int64]leftSide{} // by signature and step
	n.LHS = f.observed(n.LHS, func(t int64, samples promql.Vector, _ int) error {
		for _, s := range samples {
			if s.H == nil {
				continue
			}
			key := signature(s.Metric)
			if lefts[key] == nil {
				lefts[key] = map[int64]leftSide{}
			}
			left := lefts[key][t]
			lefts[key][t] = leftSide{max(left.widest, s.H.ZeroThreshold), left.buckets + float64(bucketsOf(s.H))}
		}
		return nil
	})
	n.RHS = f.observed(n.RHS, func(t int64, samples promql.Vector, _ int) error {
		work := 0.0
		for i, s := range samples {
			if s.H != nil {
				left := lefts[signature(s.Metric)][t]
				samples[i].H = widened(s.H, left.widest)
				work += left.buckets * float64(bucketsOf(s.H))
			}
		}
		if work > maxStepWork/2 { // every one of these may be moved
			return errLongStep
		}
		return nil
	})
}

// signatureOf returns a function that gives equal strings for the series which agree on some labels, or on all but those.
func signatureOf(on bool, names []string) func(labels.Labels) string {
	names = slices.Clone(names)
	if on {
		slices.Sort(names)
		return func(set labels.Labels) string { return string(set.BytesWithLabels(nil, names...)) }
	}
	names = append(names, model.MetricNameLabel, model.MetricTypeLabel, model.MetricUnitLabel)
	slices.Sort(names)
	return func(set labels.Labels) string { return string(set.BytesWithoutLabels(nil, names...)) }
}
