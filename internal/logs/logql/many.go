package logql

import (
	"bytes"
	"cmp"
	"math"
	"slices"

	"github.com/prometheus/prometheus/promql"

	"pail/internal/base/wire"
	"pail/internal/logs/logql/syntax"
	"pail/internal/signal"
)

// gatherer makes a leaf's result from one series after another. Some keep little of them, and so take any number.
type gatherer interface {
	// add is given labels as Row.AppendSeries writes them, which it may keep, and points, which it may not.
	add(key []byte, points []promql.FPoint) error
	matrix() (promql.Matrix, error)
}

// takesMany reports whether an aggregation has a gatherer of its own.
func takesMany(e *syntax.VectorAggregation) bool {
	return !e.Grouping.Without && len(e.Grouping.Names) == 0 && (e.Op == "count" || e.Op == "topk" || e.Op == "bottomk")
}

func (l leaf) newGatherer(steps int, memory *signal.Tab) gatherer {
	switch {
	case l.above == nil:
		return &allSeries{memory: memory}
	case l.above.Op == "count":
		return make(seriesCounts, steps)
	}
	return newBestSeries(l.above, steps, memory)
}

func newBestSeries(e *syntax.VectorAggregation, steps int, memory *signal.Tab) *bestSeries {
	return &bestSeries{k: int(min(e.K, maxPoints)), least: e.Op == "bottomk", bySteps: make([]contest, steps), memory: memory}
}

type allSeries struct {
	memory *signal.Tab
	series promql.Matrix
	points int
}

func (a *allSeries) add(key []byte, points []promql.FPoint) error {
	if a.points += len(points); a.points > maxPoints {
		return overLimit(maxPoints, "points")
	}
	if len(a.series) == MaxSeries {
		return overLimit(MaxSeries, "series")
	}
	metric, err := readLabels(key)
	a.series = append(a.series, promql.Series{Metric: metric, Floats: slices.Clone(points)})
	return cmp.Or(err, a.memory.Add(pointBytes*len(points)))
}

func (a *allSeries) matrix() (promql.Matrix, error) { return a.series, nil }

// seriesCounts has the number of series at each step.
type seriesCounts []float64

func (c seriesCounts) add(_ []byte, points []promql.FPoint) error {
	for _, p := range points {
		c[p.T]++
	}
	return nil
}

func (c seriesCounts) matrix() (promql.Matrix, error) {
	var points []promql.FPoint
	for step, count := range c {
		if count > 0 {
			points = append(points, promql.FPoint{T: int64(step), F: count})
		}
	}
	if len(points) == 0 {
		return nil, nil
	}
	return promql.Matrix{{Floats: points}}, nil
}

// bestSeries keeps the k points of each step that topk or bottomk will choose.
type bestSeries struct {
	k       int
	least   bool
	bySteps []contest
	memory  *signal.Tab
}

// contest has up to 2k entrants. Once it has been cut, the first k are in order, and nothing worse than the last of those is taken.
type contest struct {
	entrants []entrant
	isCut    bool
}

type entrant struct {
	key   []byte
	value float64
}

// compare puts the better first, and NaN last.
func (b *bestSeries) compare(x, y entrant) int {
	order := cmp.Compare(y.value, x.value)
	if b.least && !math.IsNaN(x.value) && !math.IsNaN(y.value) {
		order = -order
	}
	for r, s := (wire.Reader{B: x.key}), (wire.Reader{B: y.key}); order == 0; {
		if len(r.B) == 0 || len(s.B) == 0 {
			return len(r.B) - len(s.B)
		}
		order = bytes.Compare(r.Bytes(), s.Bytes())
	}
	return order
}

func (b *bestSeries) cut(c *contest) {
	slices.SortFunc(c.entrants, b.compare)
	c.entrants = c.entrants[:min(len(c.entrants), b.k)]
	c.isCut = true
}

func (b *bestSeries) add(key []byte, points []promql.FPoint) error {
	const entrantBytes = 64
	added := 0
	for _, p := range points {
		c, e := &b.bySteps[p.T], entrant{key, p.F}
		if !c.isCut {
			added++
		} else if b.compare(e, c.entrants[b.k-1]) > 0 {
			continue
		}
		if c.entrants = append(c.entrants, e); len(c.entrants) == 2*b.k {
			b.cut(c)
		}
	}
	return b.memory.Add(entrantBytes * added)
}

func (b *bestSeries) matrix() (promql.Matrix, error) {
	points := map[string][]promql.FPoint{}
	for step := range b.bySteps {
		b.cut(&b.bySteps[step])
		for _, e := range b.bySteps[step].entrants {
			points[string(e.key)] = append(points[string(e.key)], promql.FPoint{T: int64(step), F: e.value})
			if len(points) > MaxSeries {
				return nil, overLimit(MaxSeries, "series")
			}
		}
	}
	all := allSeries{memory: b.memory}
	for key, own := range points {
		if err := all.add([]byte(key), own); err != nil {
			return nil, err
		}
	}
	return all.matrix()
}
