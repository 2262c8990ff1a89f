package traceql

import (
	"cmp"
	"slices"
)

const (
	rate              = "rate"
	countOverTime     = "count_over_time"
	sumOverTime       = "sum_over_time"
	minOverTime       = "min_over_time"
	maxOverTime       = "max_over_time"
	avgOverTime       = "avg_over_time"
	quantileOverTime  = "quantile_over_time"
	histogramOverTime = "histogram_over_time"
	compareSpans      = "compare"
)

var metricFunctions = []string{rate, countOverTime, sumOverTime, minOverTime, maxOverTime, avgOverTime, quantileOverTime, histogramOverTime, compareSpans}

// Metric is a metrics function, with what follows it.
type Metric struct {
	function  string
	of        expr // a constant, for those that only count
	folding   folding
	quantiles []float64
	by        []grouping
	then      []selection
	ranks     bool
	contrast  *contrast // for compare
}

// A selection returns those that stay of the points of one step. They come and go in the order of their series.
type selection func([]seriesValue) []seriesValue

type seriesValue struct {
	series int
	value  float64
}

func (p *parser) metric() *Metric {
	m := &Metric{function: p.accept(metricFunctions...), of: literal{IntOf(0)}}
	m.folding = foldings[m.function]
	p.expect("(")
	if m.function == compareSpans {
		p.contrast(m)
		return m
	}
	if m.function != rate && m.function != countOverTime {
		m.of = p.mustBeNumber(p.expression())
	}
	for m.function == quantileOverTime && (len(m.quantiles) == 0 || p.peek() == ",") {
		p.expect(",")
		q := p.constant()
		if !q.isMeasure() || q.Float() < 0 || q.Float() > 1 {
			p.fail("a quantile must be a number from 0 to 1")
		}
		m.quantiles = append(m.quantiles, q.Float())
	}
	slices.Sort(m.quantiles)
	m.quantiles = slices.Compact(m.quantiles)
	p.expect(")")
	if p.accept("by") != "" {
		p.list(func() { m.by = append(m.by, p.grouping("%s")) })
	}
	for {
		if op := p.accept(orderSigns...); op != "" {
			m.then = append(m.then, p.threshold(op))
		} else if p.accept("|") != "" {
			m.then = append(m.then, p.extremes())
			m.ranks = true
		} else {
			return m
		}
	}
}

func (p *parser) threshold(op string) selection {
	bound := p.constant()
	if !bound.isMeasure() {
		p.fail("a metric can only be compared with a number or a duration")
	}
	bound = FloatOf(bound.Float() / unitOf(bound.Type))
	return func(points []seriesValue) []seriesValue {
		return slices.DeleteFunc(points, func(p seriesValue) bool { return !holds(op, FloatOf(p.value), bound) })
	}
}

// extremes reads topk or bottomk. Of series that tie, the first stay.
func (p *parser) extremes() selection {
	sign := map[string]int{"topk": -1, "bottomk": 1}[p.accept("topk", "bottomk")]
	if sign == 0 {
		p.fail("%q is not supported after a metrics function: only topk and bottomk are", p.peek())
	}
	p.expect("(")
	k := p.positive()
	p.expect(")")
	return func(points []seriesValue) []seriesValue {
		slices.SortStableFunc(points, func(a, b seriesValue) int { return sign * cmp.Compare(a.value, b.value) })
		points = points[:min(uint64(len(points)), k)]
		slices.SortFunc(points, func(a, b seriesValue) int { return cmp.Compare(a.series, b.series) })
		return points
	}
}

// unitOf returns what to divide a value by. Metrics give durations in seconds.
func unitOf(t Type) float64 {
	if t == Duration {
		return 1e9
	}
	return 1
}

// Sample is what one span adds to a metric.
type Sample struct {
	group []Value
	value Value
	// For compare, the value is whether the span meets the condition, and the group has its intrinsics.
	pairs []Value
	cells []Cell // for Table.Add
}

// Sample sets s, whose memory it reuses, from the values of a span that the query has yielded.
func (ev *Evaluator) Sample(s *Sample, values []Value) error {
	m := ev.query.Metric
	s.group, _ = ev.Group(s.group, values) // ev keeps its error
	s.value = ev.value(m.of, subject{values: values})
	if m.contrast != nil {
		s.pairs = values[m.contrast.pairs].Items
	}
	return ev.err
}
