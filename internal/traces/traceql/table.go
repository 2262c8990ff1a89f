package traceql

import (
	"math"
	"slices"

	"pail/internal/base/refusal"
)

const (
	// MaxPoints is the most points that a series may have.
	MaxPoints = 11_000
	maxSeries = 50_000
	// The memory of a group and of a cell, with their places in maps.
	groupBytes = 128
	cellBytes  = 160
)

var errTooManySeries = refusal.OverLimit.Errorf("the query passes the limit of %d series: group by less", maxSeries)

// Grid is the times of a metric's points, in Unix nanoseconds. A point is of the
// spans that start after the point before it, and no later than itself.
type Grid struct {
	First, Step uint64
	Points      int
}

func (g Grid) pointOf(start uint64) int {
	if start <= g.First {
		return 0
	}
	return int((start-g.First-1)/g.Step) + 1
}

// Table adds up the samples of a metric. Tables of different spans can be merged.
type Table struct {
	// Groups is all that another table needs of this one.
	Groups []Group

	metric *Metric
	grid   Grid
	charge func(bytes int) error
	groups map[string]int
	cells  map[cellKey]int
	added  []Cell
	key    []byte
	// keyRoom is the size of key that has been charged for.
	keyRoom int
}

// Group is the samples that share their values for by(...).
type Group struct {
	By    []Value
	Cells []Cell
}

// Cell is the samples of a group at one point and in one bucket.
type Cell struct {
	Point                        int
	Bucket, Count, Sum, Min, Max float64
}

type cellKey struct {
	group, point int
	bucket       float64
}

// Table returns an empty table, which charges as it grows.
func (m *Metric) Table(grid Grid, charge func(bytes int) error) *Table {
	return &Table{metric: m, grid: grid, charge: charge, groups: map[string]int{}, cells: map[cellKey]int{}}
}

// Add adds each number in the sample of a span. The span must not start after the last point.
func (t *Table) Add(start uint64, s *Sample) error {
	if t.metric.contrast != nil {
		return t.addToContrast(start, s)
	}
	t.added = t.added[:0]
	for item := range s.value.Each {
		if !item.isMeasure() {
			continue
		}
		v := item.Float()
		t.added = append(t.added, Cell{t.grid.pointOf(start), t.metric.bucketOf(v), 1, v, v, v})
	}
	if len(t.added) == 0 {
		return nil
	}
	return t.Merge(s.group, t.added...)
}

// Merge adds some cells of a group.
func (t *Table) Merge(by []Value, cells ...Cell) error {
	place, err := t.placeOf(by)
	if err != nil {
		return err
	}
	g := &t.Groups[place]
	for _, c := range cells {
		key := cellKey{place, c.Point, c.Bucket}
		if i, known := t.cells[key]; known {
			old := g.Cells[i]
			g.Cells[i] = Cell{c.Point, c.Bucket, old.Count + c.Count, old.Sum + c.Sum, math.Min(old.Min, c.Min), math.Max(old.Max, c.Max)}
			continue
		}
		if err := t.charge(cellBytes); err != nil {
			return err
		}
		t.cells[key] = len(g.Cells)
		g.Cells = append(g.Cells, c)
	}
	return nil
}

// reserveKey charges before a key is built, since by(...) may name one large value many times.
func (t *Table) reserveKey(size int) error {
	if size <= t.keyRoom {
		return nil
	}
	if err := t.charge(size - t.keyRoom); err != nil {
		return err
	}
	t.keyRoom = size
	return nil
}

func (t *Table) placeOf(by []Value) (int, error) {
	t.key = t.key[:0]
	size := groupBytes
	for _, v := range by {
		size += v.Size()
		if err := t.reserveKey(size); err != nil {
			return 0, err
		}
		t.key = v.AppendKey(t.key)
	}
	if place, known := t.groups[string(t.key)]; known {
		return place, nil
	}
	if len(t.Groups) == maxSeries && t.metric.contrast == nil {
		return 0, errTooManySeries
	}
	t.groups[string(t.key)] = len(t.Groups)
	t.Groups = append(t.Groups, Group{By: slices.Clone(by)})
	return len(t.Groups) - 1, t.charge(size + 2*len(t.key))
}
