package logql

import (
	"cmp"
	"context"
	"hash/maphash"
	"slices"
	"sync"
	"sync/atomic"

	"pail/internal/base/round"
	"pail/internal/sched"
)

// A topk or a count may meet millions of series. If each goroutine kept its own, most would be held several times, and one
// goroutine would have to merge them all in the end. So each moves its series, whenever it has many, to tables that all share.
const (
	stripeCount = 16
	// manySeries fit the processor's cache.
	manySeries = 8 << 10
)

// stripes is those tables. A series has its place in only one, so they need no merging.
type stripes struct {
	used   atomic.Bool
	tables [stripeCount]struct {
		sync.Mutex
		*table
	}
}

var stripeSeed = maphash.MakeSeed()

func newStripes(q *request, charge func(int64) error) *stripes {
	s := new(stripes)
	for i := range s.tables {
		s.tables[i].table = newTable(q, charge)
	}
	return s
}

// take adds all that a table has, and empties that. It is safe for concurrent use.
func (s *stripes) take(from *table) error {
	s.used.Store(true)
	var cells [stripeCount][]int32
	for i, c := range from.cells {
		stripe := maphash.Bytes(stripeSeed, from.keys.At(int(c.series))) % stripeCount
		cells[stripe] = append(cells[stripe], int32(i))
	}
	// Goroutines that began at the same stripe would wait for each other at every one.
	first := int(maphash.Comparable(stripeSeed, from) % stripeCount)
	for i := range stripeCount {
		stripe := (first + i) % stripeCount
		if err := s.takeCells(stripe, from, cells[stripe]); err != nil {
			return err
		}
	}
	from.reset()
	return nil
}

func (s *stripes) takeCells(stripe int, from *table, cells []int32) error {
	to := &s.tables[stripe]
	to.Lock()
	defer to.Unlock()
	for _, i := range cells {
		c := from.cell(i)
		series, err := to.series(from.keys.At(int(c.series)))
		if err == nil {
			err = to.put(series, c.slice, c.partial)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// drain takes the last tables, and encodes each stripe after the other.
func (s *stripes) drain(ctx context.Context, last []*table) ([]byte, error) {
	err := round.Each(ctx, last, sched.Cores(ctx), func(ctx context.Context, t *table) error { return cmp.Or(sched.Yield(ctx), s.take(t)) })
	if err != nil {
		return nil, err
	}
	var parts [][]byte
	for i := range s.tables {
		if err := sched.Yield(ctx); err != nil {
			return nil, err
		}
		parts = append(parts, s.tables[i].drain())
	}
	return slices.Concat(parts...), nil
}
