package tail

import (
	"slices"

	"pail/internal/metrics/series"
	"pail/internal/signal"
)

// sheetView is a sheet as one scan sees it. The rows are the scan's own copy.
type sheetView struct {
	from    int64
	rows    []sheetRow
	times   []int32
	values  []float64
	strands []strand
	// hidden has, in order, the places of the points outside the snapshot that are still within their rows.
	hidden  []uint64
	lacking bool // some row is
}

// oddities are what keeps a scan from taking a row together with the others.
type oddities uint8

const (
	// lackingRow must be read from the group.
	lackingRow oddities = 1 << iota
	// holedRow has some of the view's hidden points.
	holedRow
	// strandedRow may be only a part of a series.
	strandedRow
)

// has reports whether a row is not odd, and has some traits.
func (r *sheetRow) has(traits series.Traits) bool { return r.odd == 0 && r.traits&traits == traits }

// pinSheet gives a group a view of its sheet, if that reaches back far enough.
func (p *Pinned) pinSheet(g *pinnedGroup, visible func(signal.Ref) bool) {
	s := g.sheet
	s.mu.Lock()
	defer s.mu.Unlock()
	if !s.catchUp(p.now) || s.from > p.filter.MinTime {
		return
	}
	s.asked.Store(p.now)
	if g.strands == series.Keyed {
		s.describeStrands(g)
	}
	// The sheet may know of later slots than g does, whose commits are outside the snapshot, and lack those without a point.
	first := len(p.sheetRows)
	p.sheetRows = append(p.sheetRows, s.rows[:min(len(s.rows), len(g.ids))]...)
	p.sheetRows = append(p.sheetRows, make([]sheetRow, first+len(g.ids)-len(p.sheetRows))...)
	v := sheetView{from: s.from, rows: p.sheetRows[first:], times: s.times, values: s.values, strands: s.strands}
	v.hide(s.live, visible)
	for slot := range s.lacks {
		if int(slot) < len(v.rows) {
			v.rows[slot] = sheetRow{odd: lackingRow}
			v.lacking = true
		}
	}
	if !s.dropped.Load() { // the strands may have passed the budget
		p.views = append(p.views, v)
		g.view = len(p.views)
	}
}

// hide takes out the points that only commits outside the snapshot have brought. Most are the last of their rows.
func (v *sheetView) hide(live []livePoint, visible func(signal.Ref) bool) {
	var repeated []uint64 // the places of the later points that repeat another, and are visible
	seen := false
	for i := len(live) - 1; i >= 0; i-- {
		point := &live[i]
		if i == len(live)-1 || point.commit != live[i+1].commit {
			seen = visible(point.commit)
		}
		switch {
		case seen && point.repeat:
			repeated = append(repeated, point.place())
		case seen || point.repeat || int(point.slot) >= len(v.rows):
		default:
			v.hidden = append(v.hidden, point.place())
		}
	}
	if len(v.hidden) == 0 {
		return
	}
	slices.Sort(repeated)
	v.hidden = slices.DeleteFunc(v.hidden, func(place uint64) bool {
		if _, found := slices.BinarySearch(repeated, place); found {
			return true
		}
		row := &v.rows[place>>32]
		if v.times[row.end()-1] == int32(place) {
			row.count--
			row.traits &^= series.Ended // if the one before is a marker, the row is not Unmarked
			return true
		}
		row.odd |= holedRow
		return false
	})
	slices.Sort(v.hidden)
}

// appendFloats appends the points that a row has in a selector's span.
func (v *sheetView) appendFloats(dst []series.Float, slot int, s *series.Selector) []series.Float {
	row := v.rows[slot]
	for i := row.first; i < row.end(); i++ {
		t := v.from + int64(v.times[i])
		if t < s.MinTime || t > s.MaxTime {
			continue
		}
		if row.odd&holedRow != 0 {
			if _, hidden := slices.BinarySearch(v.hidden, livePoint{slot: uint16(slot), at: v.times[i]}.place()); hidden {
				continue
			}
		}
		dst = append(dst, series.Float{T: t, F: v.values[i]})
	}
	return dst
}
