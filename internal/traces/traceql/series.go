package traceql

import (
	"cmp"
	"context"
	"iter"
	"math"
	"slices"

	"pail/internal/sched"
)

// pointBytes is the memory of a point, among those of its step and then of its series.
const pointBytes = 48

// Series is one series of a metric.
type Series struct {
	Labels []Label
	Points []Point
}

// Point is a value at a time in Unix nanoseconds.
type Point struct {
	Time  uint64
	Value float64
}

// plot is the series that are being made of a table.
type plot struct {
	*Table
	series []Series
	steps  [][]seriesValue
}

// Series returns the metric's answer, in the order of its labels. The table cannot be used afterwards.
func (t *Table) Series(ctx context.Context) ([]Series, error) {
	if m := t.metric; len(m.by) == 0 && len(t.groups) == 0 && (m.function == rate || m.function == countOverTime) {
		t.groups = []*Group{{}}
	}
	if err := t.foldAll(ctx); err != nil {
		return nil, err
	}
	slices.SortFunc(t.groups, func(a, b *Group) int { return slices.CompareFunc(a.By, b.By, Order) })
	p := plot{Table: t, steps: make([][]seriesValue, t.grid.Points)}
	if t.metric.contrast != nil {
		t.groups = t.metric.contrast.commonest(t.groups)
	}
	for _, g := range t.groups {
		if err := cmp.Or(p.addGroup(g), sched.Yield(ctx)); err != nil {
			return nil, err
		}
	}
	for step, points := range p.steps {
		for _, choose := range t.metric.then {
			if err := sched.Yield(ctx); err != nil {
				return nil, err
			}
			points = choose(points)
		}
		for _, point := range points {
			s := &p.series[point.series]
			s.Points = append(s.Points, Point{t.grid.First + uint64(step)*t.grid.Step, point.value})
		}
	}
	return slices.DeleteFunc(p.series, func(s Series) bool { return len(s.Points) == 0 }), nil
}

func (p *plot) addGroup(g *Group) error {
	switch p.metric.function {
	case histogramOverTime:
		byBucket := func(a, b Cell) int { return cmp.Compare(upperBound(a.Low), upperBound(b.Low)) }
		slices.SortStableFunc(g.Cells, byBucket)
		for cells := range runs(g.Cells, byBucket) {
			if err := p.addSeries(g.By, cells, p.valueOf, Label{"__bucket", FloatOf(upperBound(cells[0].Low) / p.unit())}); err != nil {
				return err
			}
		}
	case quantileOverTime:
		for _, q := range p.metric.quantiles {
			value := func(cells []Cell) float64 { return quantile(q, cells) / p.unit() }
			if err := p.addSeries(g.By, g.Cells, value, Label{"p", FloatOf(q)}); err != nil {
				return err
			}
		}
	case compareSpans:
		return p.addSeries(nil, g.Cells, p.valueOf, contrastLabels(g)...)
	default:
		return p.addSeries(g.By, g.Cells, p.valueOf)
	}
	return nil
}

// runs yields each run of items that an order does not tell apart.
func runs[T any](items []T, order func(a, b T) int) iter.Seq[[]T] {
	return func(yield func([]T) bool) {
		for first, end := 0, 1; first < len(items); end++ {
			if end < len(items) && order(items[first], items[end]) == 0 {
				continue
			}
			if !yield(items[first:end]) {
				return
			}
			first = end
		}
	}
}

// addSeries takes cells in the order of their points. Where there is none, a function that counts gives zero, and the others no point.
func (p *plot) addSeries(by []Value, cells []Cell, value func([]Cell) float64, more ...Label) error {
	if len(p.series) == p.MaxSeries {
		return errTooManySeries
	}
	counts := p.metric.Counts()
	labels := p.labelsOf(by, more)
	size := groupBytes + sizeOf(labels)
	for step := range p.steps {
		n := 0
		for n < len(cells) && cells[n].Point == step {
			n++
		}
		point := seriesValue{series: len(p.series)}
		if n > 0 {
			point.value = value(cells[:n])
		}
		if n > 0 || counts {
			p.steps[step] = append(p.steps[step], point)
			size += pointBytes
		}
		cells = cells[n:]
	}
	p.series = append(p.series, Series{Labels: labels})
	return p.charge(size)
}

func (p *plot) labelsOf(by []Value, more []Label) (labels []Label) {
	if len(by)+len(more) == 0 {
		return []Label{{"__name__", StringOf(p.metric.function)}}
	}
	for i, v := range by {
		labels = append(labels, Label{p.metric.by[i].label, v})
	}
	return append(labels, more...)
}

func (p *plot) unit() float64 { return unitOf(p.metric.of.yields()) }

// valueOf is for the functions that have one cell for each point.
func (p *plot) valueOf(cells []Cell) float64 {
	switch c := cells[0]; p.metric.function {
	case rate:
		return c.Count / (float64(p.grid.Step) / unitOf(Duration))
	case sumOverTime:
		return c.Low / p.unit()
	case minOverTime:
		return c.Low / p.unit()
	case maxOverTime:
		return c.High / p.unit()
	case avgOverTime:
		return c.Low / c.Count / p.unit()
	default:
		return c.Count
	}
}

func countOf(cells []Cell) (count float64) {
	for _, c := range cells {
		count += c.Count
	}
	return count
}

// quantile returns the greatest value in the bucket that has the sample of the nearest rank.
func quantile(q float64, cells []Cell) float64 {
	rank := math.Ceil(q * countOf(cells))
	for rank > cells[0].Count {
		rank -= cells[0].Count
		cells = cells[1:]
	}
	if rank <= 1 {
		return cells[0].Low // which is that very sample
	}
	return cells[0].High
}
