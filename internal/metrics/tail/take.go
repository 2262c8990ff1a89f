package tail

import (
	"slices"
	"unsafe"

	"pail/internal/metrics/series"
	"pail/internal/signal"
)

// taken is the records that a sweep takes out of one group's log.
type taken struct {
	records []record // those that belong in a run, unless they are too many
	span    gap      // of those
	bytes   int      // and their memory
	count   int
	// lost says that others were dropped, which may leave series without points.
	lost bool
}

func (t *taken) reset() { *t = taken{records: t.records[:0], span: noGap} }

func (t *taken) add(r record) {
	t.span = t.span.join(gap{r.time(), r.time()})
	t.bytes += int(unsafe.Sizeof(r)) + len(r)
	t.count++
	if !t.plainlyTooMany() {
		t.records = append(t.records, r)
	}
}

// plainlyTooMany takes each record for one point.
func (t *taken) plainlyTooMany() bool { return t.bytes+t.count*series.PiledBytes > maxRunBytes }

// tooMany reports whether making a run of the records would take too much memory.
func (t *taken) tooMany() bool {
	return t.plainlyTooMany() || t.bytes+pileBytes(t.records) > maxRunBytes
}

// sortLog takes the records that are no longer live out of a part of a log, and
// returns the rest. If that is all of them, it returns the part itself.
func (w *sweeper) sortLog(log []byte) (kept []byte) {
	shorter := false
	for rest := log; len(rest) > 0; {
		passed := len(log) - len(rest)
		var r record
		r, rest = nextRecord(rest)
		fate := w.fate(r.commit())
		if fate != signal.Live && !shorter {
			shorter = true
			kept = append(make([]byte, 0, min(len(log), 2*fullLog)), log[:passed]...)
		}
		switch {
		case fate == signal.Compacted:
			w.take(r)
		case fate == signal.Void:
			w.taken.lost = true
		case shorter:
			kept = append(kept, r...)
		}
	}
	if !shorter {
		return log
	}
	return kept
}

// take takes a compacted record.
func (w *sweeper) take(r record) {
	switch at := r.time(); {
	case at < w.horizon:
		w.taken.lost = true
	case at < w.from:
		eachSlot(r, func(slot []byte) { w.last.note(int(le.Uint16(slot)), at) })
	case at > w.latest:
		w.left = w.left.join(gap{at, at})
	default:
		w.taken.add(r)
	}
}

// settleFew returns the taken records of a group as they are, and forgets them, if they are too few for a run.
// A trim finds two points for each series, which take as long to encode and to decode as eight do.
func (w *sweeper) settleFew(g *group) (settled []byte, trims int) {
	const seriesBytes = 3 * 2 * (recordHeader + slotBytes + series.MaxFloatLen)
	size := w.taken.bytes - w.taken.count*int(unsafe.Sizeof(record{}))
	few := 0 < size && size <= seriesBytes*len(g.ids) && g.settledTrims < fanIn-1
	if shedding := w.slack == 0; !few || shedding || w.taken.span.first < w.now-RecentSpan {
		return nil, 0
	}
	settled = slices.Concat(w.taken.records...)
	w.taken.records = w.taken.records[:0]
	return settled, g.settledTrims + 1
}

// replaceLog puts what a sweep kept in place of the log that g had before, and
// leaves what has been added since. The service is locked.
func (g *group) replaceLog(before *group, fullLogs [][]byte, log []byte) {
	since := g.fullLogs[len(before.fullLogs):]
	last := g.logPart(len(before.fullLogs)) // which was before.log
	if len(log) < len(before.log) {
		last = append(log, last[len(before.log):]...)
	} else if len(last) == 0 {
		last = nil
	}
	if len(since) == 0 {
		g.log = last
	} else {
		fullLogs = append(append(fullLogs, last), since[1:]...)
	}
	g.fullLogs = fullLogs
}
