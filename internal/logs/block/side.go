package block

import (
	"cmp"
	"context"

	"pail/internal/columns"
	"pail/internal/logs/group"
	"pail/internal/sched"
)

// side is a run whose rows can be found by their times.
type side struct {
	*fetchedRun
	times []int64
	ids   []group.ID
	// slots is a table with open addressing of the first row of each time, counted from 1. next leads to the others.
	slots, next []int32
	// found has the rows that the present rival has a copy of, and whether in another write.
	found   map[int32]bool
	crowded map[int64]bool // the times of which all rows are found
}

func (c *comparison) sideOf(ctx context.Context, r *fetchedRun) (*side, error) {
	if s := c.sides[r.run]; s != nil {
		return s, nil
	}
	if c.own.pages == nil || c.own.pages.Group != r.rowGroup {
		if pagesOf(c.pages, r.rowGroup) == nil {
			if err := c.readAll(ctx); err != nil {
				return nil, err
			}
		}
		pages := c.pages
		if r.known {
			var err error
			if pages, err = c.file.file.Revisit(ctx, []int{r.rowGroup}, identity); err != nil {
				return nil, err
			}
		}
		c.own.begin(c.file, pagesOf(pages, r.rowGroup))
	}
	rows := r.end - r.first
	s := &side{fetchedRun: r, times: make([]int64, 0, rows), ids: make([]group.ID, 0, rows), slots: make([]int32, 2*rows+1), next: make([]int32, 0, rows)}
	s.found = map[int32]bool{}
	s.crowded = map[int64]bool{}
	c.sides[r.run] = s
	return s, cmp.Or(sched.Yield(ctx), c.own.eachIdentity(r.stream.Service, r.run, func(time int64, id group.ID) {
		slot := s.slotOf(time)
		s.times = append(s.times, time)
		s.ids = append(s.ids, id)
		s.next = append(s.next, *slot)
		*slot = int32(len(s.times))
	}))
}

func (s *side) slotOf(time int64) *int32 {
	for i := uint64(time) * golden >> 32 * uint64(len(s.slots)) >> 32; ; i++ {
		if i == uint64(len(s.slots)) {
			i = 0
		}
		if slot := &s.slots[i]; *slot == 0 || s.times[*slot-1] == time {
			return slot
		}
	}
}

// meet compares a rival's row with those of its time. Where a time has many rows, it doubts them all without comparing each pair.
// It reports whether the rival's row needs a print.
func (s *side) meet(time int64, id group.ID, inSameBlock bool) (needsPrint bool) {
	const mostCompared = 256
	if time < s.minTime || time > s.maxTime {
		return false
	}
	first := *s.slotOf(time)
	if first == 0 || s.crowded[time] {
		return first != 0 && id.IsShipped()
	}
	compared := 0
	for row := first; row != 0; row = s.next[row-1] {
		own := s.ids[row-1]
		isResent := own.MayShareLines(id) && !group.IsCoarse(time)
		// A block holds each id once, but a write that an earlier release stored has another key than its retry.
		if isResent || own.Serial == id.Serial && (!inSameBlock || own.Key != id.Key) {
			s.found[row-1] = s.found[row-1] || isResent
		}
		needsPrint = needsPrint || isResent
		compared++
	}
	if compared > mostCompared {
		s.crowded[time] = true
		for row := first; row != 0; row = s.next[row-1] {
			s.found[row-1] = s.ids[row-1].IsShipped() && !group.IsCoarse(time)
		}
	}
	return needsPrint
}

// findWholeGroups adds the other rows of the groups that have a row found, since copies are ranked by all their rows.
func (s *side) findWholeGroups() {
	if len(s.found) == 0 {
		return
	}
	groups := map[group.ID]bool{}
	for row := range s.found {
		groups[s.ids[row]] = true
	}
	for row, id := range s.ids {
		if groups[id] && !s.found[int32(row)] {
			s.found[int32(row)] = false
		}
	}
}

func (s *side) meetItself() {
	for row, earlier := range s.next {
		if earlier != 0 {
			s.meet(s.times[row], s.ids[row], true)
			s.meet(s.times[row], s.ids[earlier-1], true)
		}
	}
}

// twinFinder spares every scan the comparison of a row group with itself, where that would find nothing.
type twinFinder struct{ slots []twinSlot }

type twinSlot struct {
	hash  uint64
	group int32 // counted from 1
}

// any reports false only if no two groups have one serial, or one key and a fine time.
func (f *twinFinder) any(vectors []columns.Vector) bool {
	groups := &vectors[groupColumn]
	f.slots = resized(f.slots, 2*(len(groups.Index)+groups.Strings.Len()))
	clear(f.slots)
	for entry := range groups.Strings.Len() {
		if f.meets(readID(0, groups.Strings.At(entry)).Serial, int32(entry)) {
			return true
		}
	}
	for row, time := range vectors[timeColumn].Ints {
		if id := readID(0, groups.Bytes(row)); id.IsShipped() && !group.IsCoarse(time) && f.meets(id.Key*golden^uint64(time), groups.Index[row]) {
			return true
		}
	}
	return false
}

// meets reports whether another group has had the hash.
func (f *twinFinder) meets(hash uint64, entry int32) bool {
	for i := hash * golden >> 32 * uint64(len(f.slots)) >> 32; ; i = (i + 1) % uint64(len(f.slots)) {
		slot := &f.slots[i]
		if slot.group == 0 {
			*slot = twinSlot{hash, entry + 1}
		}
		if slot.hash == hash {
			return slot.group != entry+1
		}
	}
}
