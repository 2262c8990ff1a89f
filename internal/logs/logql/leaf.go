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
	// above, unless it is nil, is the aggregation that takes the series, and takesMany.
	above *syntax.VectorAggregation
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
		below := leaves(e.Arg)
		if len(below) == 1 && below[0].expr == e.Arg && below[0].above == nil && below[0].aggregation.Op != "absent_over_time" && takesMany(e) {
			below[0].above = e
			if e.Op == "count" { // topk is applied again to what it will choose, but a count is finished
				below[0].expr = e
			}
		}
		return below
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
	case "quantile_over_time", "stddev_over_time", "stdvar_over_time":
		return foldValues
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
	t, err := r.table(ctx, l.query, request{windows: w, fold: l.fold(), grouping: l.grouping, anySeries: l.above != nil}, memory)
	if err != nil {
		return nil, err
	}
	result := l.newGatherer(w.count, &t.memory)
	var points []promql.FPoint
	var values []float64
	series, visits, runs := 0, 0, slider{fold: t.fold}
	err = t.each(func(key []byte, cells []cell) (err error) {
		points = points[:0]
		runs.reset()
		slide(cells, w.count, func(k, from, to int) {
			point := promql.FPoint{T: int64(k)}
			switch {
			case err != nil:
			case t.fold == foldValues:
				values = values[:0]
				for _, c := range cells[from:to] {
					values = append(values, t.values[c.time]...)
				}
				visits += len(values)
				point.F = fromValues(a, values)
				err = sched.Yield(ctx)
			case t.fold == foldNone:
				visits += to - from
				point.F = counterRate(cells[from:to], a.Range)
				err = sched.Yield(ctx)
			default:
				point.F = fromPartial(a, t.fold, runs.merged(cells, from, to))
			}
			if visits > maxVisits && err == nil {
				err = overLimit(maxVisits, "samples over all windows")
			}
			points = append(points, point)
		})
		series++
		return cmp.Or(err, result.add(key, points), yieldSometimes(ctx, series))
	})
	if err != nil {
		return nil, err
	}
	matrix, err := result.matrix()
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

// fromValues reorders them.
func fromValues(a *syntax.RangeAggregation, values []float64) float64 {
	if a.Op == "quantile_over_time" {
		return quantile(a.Quantile, values)
	}
	slices.Sort(values) // which makes rounding independent of how they came
	if a.Op == "stddev_over_time" {
		return math.Sqrt(variance(values))
	}
	return variance(values)
}

func variance(values []float64) float64 {
	var mean, squares float64
	for i, value := range values {
		distance := value - mean
		mean += distance / float64(i+1)
		squares += distance * (value - mean)
	}
	return squares / float64(len(values))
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
