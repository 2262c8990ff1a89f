package group

import (
	"cmp"
	"slices"
	"time"
)

// sortRows orders them by origin and time, and sets their places.
func (b *Builder) sortRows() {
	slices.SortFunc(b.rows, func(x, y row) int { return compareRows(x, y, b.streamOf(x), b.streamOf(y)) })
	b.numberTies()
	if !b.src.Arrival.IsZero() {
		b.markShared()
	}
	if len(b.byStream) < len(b.origins) {
		slices.SortFunc(b.rows, func(x, y row) int { return compareRows(x, y, x.origin, y.origin) })
	}
}

func (b *Builder) streamOf(r row) uint32 { return b.origins[r.origin].first }

// compareRows orders by the rows' origins or streams, then by time, and then as they were sent.
func compareRows(x, y row, ofX, ofY uint32) int {
	if ofX != ofY {
		return cmp.Compare(ofX, ofY)
	}
	return cmp.Or(cmp.Compare(x.time, y.time), cmp.Compare(x.line.start, y.line.start))
}

// numberTies sets the places of rows that are sorted by stream. Blocks reorder rows, so nothing else could keep the order of a stack trace's lines.
func (b *Builder) numberTies() {
	for i := 1; i < len(b.rows); i++ {
		if before, r := &b.rows[i-1], &b.rows[i]; r.time == before.time && b.streamOf(*r) == b.streamOf(*before) && r.time != 0 {
			before.place = max(before.place, 1)
			r.place = before.place + 1
		}
	}
}

// markShared finds, among rows that are sorted by stream, those that need the write's arrival to be ordered by: all whose time another
// write may well have. That is a coarse time, one that several lines have, and a stream's first and last, since a sender cuts its batches anywhere.
func (b *Builder) markShared() {
	for rest := b.rows; len(rest) > 0; {
		n := 1
		for n < len(rest) && b.streamOf(rest[n]) == b.streamOf(rest[0]) && (rest[n].time == 0) == (rest[0].time == 0) {
			n++
		}
		for i := range rest[:n] {
			r := &rest[i]
			r.isEnclosed = r.time != rest[0].time && r.time != rest[n-1].time
			r.mayShareTime = r.time != 0 && (!r.isEnclosed || r.place != 0 || IsCoarse(r.time))
		}
		rest = rest[n:]
	}
}

// stamps returns what gives a time to each of the sorted rows without one. Those are successive nanoseconds, in the order
// in which the rows came. But if the write may be a retry they follow its groups, as they must to agree with the copy of an earlier release.
func (b *Builder) stamps(now int64) func(row) int64 {
	if b.needsStamp() {
		inAnnex := now + int64(len(b.rows))
		return func(r row) int64 {
			next := &now
			if b.origins[r.origin].inAnnex {
				next = &inAnnex
			}
			*next++
			return *next - 1
		}
	}
	var starts []uint32
	for _, r := range b.rows {
		if r.time == 0 {
			starts = append(starts, r.line.start)
		}
	}
	slices.Sort(starts)
	return func(r row) int64 {
		n, _ := slices.BinarySearch(starts, r.line.start)
		return now + int64(n)
	}
}

// IsCoarse reports whether a time is a whole millisecond, which separate events may well share.
func IsCoarse(nanos int64) bool { return nanos%int64(time.Millisecond) == 0 }
