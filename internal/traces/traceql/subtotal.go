package traceql

import (
	"slices"

	"pail/internal/columns"
)

// Subtotal adds up many samples for a Table, in one goroutine and with no lock. Its zero value is ready for Reset.
type Subtotal struct {
	table   *Table
	folding folding
	groups  []subgroup
	cells   []Cell
	owners  []int32           // the group of each cell
	places  columns.Numbering // of the cells
	sorted  []Cell
	room    int
	err     error // of a flush
	// The last sample's point has the starts from first to last, and so has the next one's as a rule.
	point       int
	first, last uint64
}

type subgroup struct {
	*Group
	cells int32 // how many it has
	// Its last sample had this key and cell.
	key  uint64
	cell int32
}

// Reset empties s. It will hold so many cells at most, and flush them when it has no room for more.
func (s *Subtotal) Reset(t *Table, cells int) {
	s.room, s.err = max(cells, 1), nil
	s.places.Reset(s.room)
	s.table, s.folding = t, t.metric.folding
	s.groups, s.cells, s.owners = s.groups[:0], s.cells[:0], s.owners[:0]
	s.first, s.last = 1, 0
}

// AddGroup gives the next number, from zero, to the group that has some values for by(...).
func (s *Subtotal) AddGroup(by []Value) error {
	g, err := s.table.groupOf(by)
	s.groups = append(s.groups, subgroup{Group: g})
	return err
}

// Add adds a sample to the group that has a number. Its span must not start after the last point.
func (s *Subtotal) Add(group int32, start uint64, v float64) {
	if start < s.first || start > s.last {
		s.point = s.table.grid.pointOf(start)
		s.first, s.last = s.table.grid.startsOf(s.point)
	}
	const pointBits = 14
	const _ = uint(1<<pointBits - MaxPoints)
	key := (uint64(group)<<pointBits|uint64(s.point))<<bucketBits | s.folding.bucketOf(v)
	g := &s.groups[group]
	if g.key != key || g.cells == 0 {
		g.key, g.cell = key, s.places.Add(key, int32(len(s.cells)))
	}
	if c := (Cell{s.point, 1, v, v}); int(g.cell) < len(s.cells) {
		s.folding.join(&s.cells[g.cell], c)
	} else {
		s.cells, s.owners = append(s.cells, c), append(s.owners, group)
		g.cells++
		if len(s.cells) == s.room {
			s.makeRoom()
		}
	}
}

func (s *Subtotal) makeRoom() {
	s.err = s.Flush()
	for i := range s.groups {
		s.groups[i].cells = 0
	}
	s.cells, s.owners = s.cells[:0], s.owners[:0]
	s.places.Reset(s.room)
}

// Flush adds the samples to the table, a group at a time. s must be Reset before it takes more.
func (s *Subtotal) Flush() error {
	err := s.err
	next := int32(0)
	for i := range s.groups {
		s.groups[i].cell, next = next, next+s.groups[i].cells
	}
	s.sorted = slices.Grow(s.sorted[:0], len(s.cells))[:len(s.cells)]
	for i, owner := range s.owners {
		s.sorted[s.groups[owner].cell] = s.cells[i]
		s.groups[owner].cell++
	}
	for i := 0; i < len(s.groups) && err == nil; i++ {
		if g := &s.groups[i]; g.cells > 0 {
			err = s.table.addCells(g.Group, s.sorted[g.cell-g.cells:g.cell]...)
		}
	}
	return err
}

// Release lets go of the table, so that s may be kept for another.
func (s *Subtotal) Release() {
	clear(s.groups)
	s.table = nil
}
