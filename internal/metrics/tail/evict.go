package tail

import (
	"slices"

	"pail/internal/metrics/series"
)

// evict rebuilds a group without its series that have no points, if they are
// many or its symbols are old. The service is locked.
func (w *sweeper) evict(s *service, f *family, index int) {
	g := f.groups[index]
	live := g.liveSlots()
	dead := len(g.ids)
	for _, isLive := range live {
		if isLive {
			dead--
		}
	}
	if g.symbols == s.symbols && dead <= len(g.ids)/8 {
		return
	}
	next := group{symbols: s.symbols, ids: make([]uint64, 0, len(g.ids)-dead)}
	var moved [groupSize]uint16
	var pairs []series.Pair
	labels := g.labels
	for slot := range g.ids {
		id := g.idOf(slot)
		var numbers []byte
		f.unlist(id)
		if numbers, labels = nextBytes(labels); !live[slot] {
			continue
		}
		moved[slot] = uint16(len(next.ids))
		pairs = g.symbols.appendPairs(pairs[:0], numbers)
		next.append(id, next.symbols.numbersOf(pairs))
		if slot < len(g.last) {
			next.last = append(next.last, g.last[slot])
		}
	}
	for i := range g.runs {
		next.runs = w.renumber(next.runs, &g.runs[i], &moved)
	}
	for _, log := range g.fullLogs {
		next.fullLogs = append(next.fullLogs, renumberLog(log, &moved))
	}
	next.log = renumberLog(g.log, &moved)
	next.settled, next.settledTrims = renumberLog(g.settled, &moved), g.settledTrims
	g.sheet.drop()
	*g, f.open, s.evicted = next, min(f.open, index), s.evicted+dead
	for slot, id := range g.ids {
		f.list(id, placeOf(index, slot))
	}
	f.fitPlaces()
}

func (g *group) liveSlots() (live [groupSize]bool) {
	var c runCursor
	for i := range g.runs {
		for c.reset(&g.runs[i]); c.slot < groupSize; c.next() {
			live[c.slot] = true
		}
	}
	for slot, t := range g.last {
		live[slot] = live[slot] || t != noTime
	}
	mark := func(slot []byte) { live[le.Uint16(slot)] = true }
	eachSlot(g.settled, mark)
	for part := range len(g.fullLogs) + 1 {
		eachSlot(g.logPart(part), mark)
	}
	return live
}

// renumberLog returns a copy of a log with other slots.
func renumberLog(log []byte, moved *[groupSize]uint16) []byte {
	log = slices.Clone(log)
	eachSlot(log, func(slot []byte) { le.PutUint16(slot, moved[le.Uint16(slot)]) })
	return log
}

// renumber appends to dst a copy of r with other slots, which keep their order.
func (w *sweeper) renumber(dst []run, r *run, moved *[groupSize]uint16) []run {
	w.writer.reset()
	w.writer.minTime, w.writer.maxTime = r.minTime, r.maxTime
	var c runCursor
	for c.reset(r); c.slot < groupSize; c.next() {
		w.writer.addEncoded(int(moved[c.slot]), c.Encoded)
	}
	return w.writer.finish(dst, r.born, r.level)
}
