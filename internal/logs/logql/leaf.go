package logql

import (
	"cmp"
	"context"
	"math"
	"slices"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql"

	"pail/internal/logs/logql/syntax"
	"pail/internal/sched"
)

// leaf is a part of an expression that one scan answers.
type leaf struct {
	expr        syntax.Expr // the range aggregation, or the vector aggregation pushed into it
	query       *syntax.LogQuery
	aggregation *syntax.RangeAggregation // nil if the whole expression is a log query
	grouping    syntax.Grouping
}

// commutes maps each range aggregation to the vector aggregation that gives the
// same result if it is applied to the rows, before they become series.
var commutes = map[string]string{
	"count_over_time": "sum", "rate": "sum", "bytes_over_time": "sum", "bytes_rate": "sum", "sum_over_time": "sum",
	"min_over_time": "min", "max_over_time": "max",
}

func leaves(e syntax.Expr) []leaf {
	switch e := e.(type) {
	case *syntax.LogQuery:
		return []leaf{{expr: e, query: e}}
	case *syntax.RangeAggregation:
		return []leaf{newLeaf(e, e, e.Grouping)}
	case *syntax.VectorAggregation:
		if a, ok := e.Arg.(*syntax.RangeAggregation); ok && commutes[a.Op] == e.Op && a.Grouping == nil {
			l := newLeaf(e, a, &e.Grouping)
			if u := a.Query.Unwrap(); u != nil && !l.grouping.Without {
				l.grouping.Names = slices.DeleteFunc(slices.Clone(l.grouping.Names), func(name string) bool { return name == u.Label })
			}
			return []leaf{l}
		}
		return leaves(e.Arg)
	case *syntax.Binary:
		return append(leaves(e.Left), leaves(e.Right)...)
	case *syntax.LabelReplace:
		return leaves(e.Arg)
	}
	return nil
}

// newLeaf leaves the unwrapped label out of the series, unless it is asked for by name.
func newLeaf(e syntax.Expr, a *syntax.RangeAggregation, grouping *syntax.Grouping) leaf {
	l := leaf{expr: e, query: a.Query, aggregation: a, grouping: everyLabel}
	if a.Op == "absent_over_time" {
		l.grouping = syntax.Grouping{}
	} else if grouping != nil {
		l.grouping = *grouping
	}
	if u := a.Query.Unwrap(); u != nil && l.grouping.Without {
		l.grouping.Names = append(slices.Clone(l.grouping.Names), u.Label)
		slices.Sort(l.grouping.Names)
	}
	return l
}

func (l leaf) fold() fold {
	switch l.aggregation.Op {
	case "count_over_time", "absent_over_time":
		return foldCount
	case "bytes_over_time", "bytes_rate":
		return foldBytes
	case "rate":
		if l.query.Unwrap() == nil {
			return foldCount
		}
		return foldSum
	case "sum_over_time", "avg_over_time":
		return foldSum
	case "min_over_time":
		return foldMin
	case "max_over_time":
		return foldMax
	case "first_over_time":
		return foldFirst
	case "last_over_time":
		return foldLast
	}
	return foldNone
}

const (
	// maxVisits bounds the work on samples that are in many windows each.
	maxVisits  = 200_000_000
	pointBytes = 16
)

// scan returns the leaf's series, with the numbers of steps for times.
func (l leaf) scan(ctx context.Context, r Reader, steps Steps, memory *budget) (promql.Matrix, error) {
	a := l.aggregation
	// A window holds its end and not its start.
	w := windows{origin: steps.Start - int64(a.Offset+a.Range) + 1, width: int64(a.Range), step: steps.Step, count: steps.count()}
	if a.Offset+a.Range <= 0 && w.origin < steps.Start {
		return nil, errTimeRange
	}
	t, err := r.table(ctx, l.query, request{windows: w, fold: l.fold(), grouping: l.grouping}, memory)
	if err != nil {
		return nil, err
	}
	var matrix promql.Matrix
	points, visits, runs := 0, 0, slider{fold: t.fold}
	err = t.each(func(metric labels.Labels, cells []cell) error {
		series := promql.Series{Metric: metric}
		runs.reset()
		slide(cells, w.count, func(k, from, to int) {
			point := promql.FPoint{T: int64(k)}
			if t.fold != foldNone {
				point.F = fromPartial(a, t.fold, runs.merged(cells, from, to))
			} else if visits += to - from; visits <= maxVisits && ctx.Err() == nil {
				point.F = fromSamples(a, cells[from:to])
			}
			series.Floats = append(series.Floats, point)
		})
		matrix = append(matrix, series)
		if points += len(series.Floats); points > maxPoints {
			return overLimit(maxPoints, "points")
		} else if visits > maxVisits {
			return overLimit(maxVisits, "samples over all windows")
		}
		return cmp.Or(t.memory.Add(pointBytes*len(series.Floats)), sched.Yield(ctx))
	})
	if a.Op == "absent_over_time" {
		matrix = absent(l.query, matrix, w.count)
	}
	return matrix, err
}

func fromPartial(a *syntax.RangeAggregation, f fold, p partial) float64 {
	if f == foldCount {
		p.value = float64(p.count)
	}
	switch a.Op {
	case "rate", "bytes_rate":
		return p.value / a.Range.Seconds()
	case "avg_over_time":
		return p.value / float64(p.count)
	}
	return p.value
}

// fromSamples takes one cell for each sample, in order of time.
func fromSamples(a *syntax.RangeAggregation, samples []cell) float64 {
	switch a.Op {
	case "quantile_over_time":
		return quantile(a.Quantile, samples)
	case "rate_counter":
		return counterRate(samples, a.Range)
	case "stddev_over_time":
		return math.Sqrt(variance(samples))
	}
	return variance(samples)
}

// quantile interpolates between the two nearest samples.
func quantile(q float64, samples []cell) float64 {
	switch {
	case math.IsNaN(q):
		return q
	case q < 0 || q > 1:
		return math.Copysign(math.Inf(1), q)
	}
	values := make([]float64, len(samples))
	for i, s := range samples {
		values[i] = s.value
	}
	slices.Sort(values)
	rank, weight := math.Modf(q * float64(len(values)-1))
	if weight == 0 {
		return values[int(rank)]
	}
	return values[int(rank)]*(1-weight) + values[int(rank)+1]*weight
}

func variance(samples []cell) float64 {
	var mean, squares float64
	for i, s := range samples {
		distance := s.value - mean
		mean += distance / float64(i+1)
		squares += distance * (s.value - mean)
	}
	return squares / float64(len(samples))
}

// counterRate takes a fall for a restart from zero.
func counterRate(samples []cell, width time.Duration) float64 {
	increase := samples[len(samples)-1].value - samples[0].value
	for i := 1; i < len(samples); i++ {
		if samples[i].value < samples[i-1].value {
			increase += samples[i-1].value
		}
	}
	return increase / width.Seconds()
}

// absent returns 1 at each step where the one series of present, if any, has no point.
func absent(q *syntax.LogQuery, present promql.Matrix, steps int) promql.Matrix {
	metric, matchers := labels.NewBuilder(labels.EmptyLabels()), map[string]int{}
	for _, m := range q.Matchers {
		if matchers[m.Name]++; matchers[m.Name] == 1 && m.Type == labels.MatchEqual {
			metric.Set(m.Name, m.Value)
		} else {
			metric.Del(m.Name)
		}
	}
	var points, gaps []promql.FPoint
	if len(present) > 0 {
		points = present[0].Floats
	}
	for k := range int64(steps) {
		if len(points) > 0 && points[0].T == k {
			points = points[1:]
		} else {
			gaps = append(gaps, promql.FPoint{T: k, F: 1})
		}
	}
	if len(gaps) == 0 {
		return nil
	}
	return promql.Matrix{{Metric: metric.Labels(), Floats: gaps}}
}
