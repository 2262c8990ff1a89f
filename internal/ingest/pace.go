package ingest

import (
	"cmp"
	"slices"
	"time"
)

const (
	// A pace is that of the flushes of the last paceWindow, if there were leastPaced. With fewer, the store's luck would decide it.
	paceWindow = 10 * time.Second
	leastPaced = 32
	// One flush in stalledOneIn is left out, the slowest first, so that one stall does not make a slow flusher.
	stalledOneIn = 16
	// paceLife is how long a node that flushes no more is judged by its last pace.
	paceLife = 5 * time.Minute
)

// Pace is how a node's flushes have lately gone, on average. The zero value means that it is not known.
type Pace struct {
	// Took is the time to build a segment and commit it, whatever slows that: the node's cores, its neighbours or its link.
	Took  time.Duration
	Bytes int64
}

// paces measures a Pace.
type paces struct {
	recent   []pacedFlush // the oldest first
	last     Pace
	measured time.Time
}

type pacedFlush struct {
	Pace
	ended time.Time
}

func (p *paces) observe(took time.Duration, bytes int64) {
	p.forget()
	p.recent = append(p.recent, pacedFlush{Pace{took, bytes}, time.Now()})
}

func (p *paces) forget() {
	for len(p.recent) > 0 && time.Since(p.recent[0].ended) > paceWindow {
		p.recent = p.recent[1:]
	}
}

func (p *paces) current() Pace {
	p.forget()
	// The last few flushes of a node that has been relieved say less than all of them did.
	if n := len(p.recent); n >= leastPaced && p.recent[n-1].ended.After(p.measured) {
		quickest := slices.SortedFunc(slices.Values(p.recent), func(a, b pacedFlush) int { return cmp.Compare(a.Took, b.Took) })[:n-n/stalledOneIn]
		var sum Pace
		for _, f := range quickest {
			sum.Took += f.Took
			sum.Bytes += f.Bytes
		}
		p.last = Pace{sum.Took / time.Duration(len(quickest)), sum.Bytes / int64(len(quickest))}
		p.measured = time.Now()
	}
	if time.Since(p.measured) > paceLife {
		return Pace{}
	}
	return p.last
}

// Pace returns how this node's flushes have gone. The leader chooses the crew by that.
func (w *Writer) Pace() Pace {
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.paces.current()
}
