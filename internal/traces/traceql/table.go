package traceql

import (
	"math"
	"slices"
	"sync"

	"pail/internal/base/refusal"
)

const (
	// MaxPoints is the most points that a series may have.
	MaxPoints = 11_000
	maxSeries = 50_000
	// groupBytes is the memory of a group, with its place in a map.
	groupBytes = 128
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

// startsOf returns the first and the last start of the spans that a point is of.
func (g Grid) startsOf(point int) (first, last uint64) {
	if point == 0 {
		return 0, g.First
	}
	first = g.First + uint64(point-1)*g.Step + 1
	return first, first + min(g.Step-1, math.MaxUint64-first)
}

// Table adds up the samples of a metric. Tables of different spans can be merged. Samples may be added concurrently.
type Table struct {
	// MaxSeries may be raised before any sample is added.
	MaxSeries int

	metric *Metric
	grid   Grid

	mu     sync.Mutex // which may be taken while a group's is held
	charge func(bytes int) error
	groups []*Group
	byKey  map[string]*Group
	key    []byte
	// keyRoom is the size of key that has been charged for.
	keyRoom int
}

// Group is the samples that share their values for by(...).
type Group struct {
	By    []Value
	mu    sync.Mutex
	Cells []Cell
	// folded is how many of the first cells are in order, and each the only one of its point and bucket.
	folded int
}

// Table returns an empty table, which charges as it grows.
func (m *Metric) Table(grid Grid, charge func(bytes int) error) *Table {
	return &Table{MaxSeries: maxSeries, metric: m, grid: grid, charge: charge, byKey: map[string]*Group{}}
}

// Add adds each number in the sample of a span. The span must not start after the last point.
func (t *Table) Add(start uint64, s *Sample) error {
	if t.metric.contrast != nil {
		return t.addToContrast(start, s)
	}
	s.cells = s.cells[:0]
	for item := range s.value.Each {
		if !item.isMeasure() {
			continue
		}
		v := item.Float()
		s.cells = append(s.cells, Cell{t.grid.pointOf(start), 1, v, v})
	}
	if len(s.cells) == 0 {
		return nil
	}
	return t.merge(s.group, s.cells...)
}

// AddCount adds so many spans to the first point of a group, for a function that counts.
func (t *Table) AddCount(by []Value, spans int) error {
	return t.merge(by, Cell{Count: float64(spans)})
}

// merge adds some cells of a group.
func (t *Table) merge(by []Value, cells ...Cell) error {
	g, err := t.groupOf(by)
	if err != nil {
		return err
	}
	return t.addCells(g, cells...)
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

func (t *Table) chargeLocking(bytes int) error {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.charge(bytes)
}

// groupOf returns the group that has some values for by(...), and adds it if it is new.
func (t *Table) groupOf(by []Value) (*Group, error) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.key = t.key[:0]
	size := groupBytes
	for _, v := range by {
		size += v.Size()
		if err := t.reserveKey(size); err != nil {
			return nil, err
		}
		t.key = v.AppendKey(t.key)
	}
	if g := t.byKey[string(t.key)]; g != nil {
		return g, nil
	}
	if len(t.groups) == t.MaxSeries && t.metric.contrast == nil {
		return nil, errTooManySeries
	}
	g := &Group{By: slices.Clone(by)}
	t.byKey[string(t.key)] = g
	t.groups = append(t.groups, g)
	return g, t.charge(size + 2*len(t.key))
}
