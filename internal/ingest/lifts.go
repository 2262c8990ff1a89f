package ingest

import (
	"time"

	"pail/internal/base/refusal"
	"pail/internal/signal"
	"pail/internal/store/commit"
)

// Lifts has, for each signal, the version of the deletions in which one was last lifted.
type Lifts [signal.Kinds]uint64

// outlivesLift is the least time that a lift takes. A write that is younger cannot be from before a lift that has ended.
const outlivesLift = 7 * time.Second

var errLifted = refusal.Unavailable.Errorf("a deletion was lifted while the write was held up")

// heedLifts drops the buffered writes that a lift may have overlooked.
//
// A lift must show no write that its deletion covered, so it waits for the ingesters' earlier buffered writes. But it cannot
// wait for a node that was taken for dead. Such a node withholds its old writes until it has read the checkpoint, and all
// other writes go on meanwhile. A lifted deletion leaves no selector, so all of a signal's go. A node that is shutting down
// withholds nothing. w.mu must be held.
func (w *Writer) heedLifts() {
	var old []*write
	for _, wr := range w.pending {
		if time.Since(wr.arrived) < outlivesLift {
			break
		}
		if wr.acknowledged && wr.in != nil {
			old = append(old, wr)
		}
	}
	if len(old) == 0 {
		return
	}
	lifts, current := w.lifts()
	dropped := 0
	for _, wr := range old {
		if wr.precedes(lifts) {
			w.finish(wr, commit.ID{}, errLifted)
			dropped++
		}
	}
	if dropped > 0 {
		w.meter.lifted.Add(float64(dropped))
		w.Log.Warn("dropped buffered writes that were held up while a deletion was lifted, since it may have covered them", "writes", dropped)
	}
	isOld := func(wr *write) bool { return wr.acknowledged && !wr.arrived.After(old[len(old)-1].arrived) }
	if current || w.draining {
		w.withheld.moveTo(&w.unsent, isOld)
	} else {
		w.boarded.moveTo(&w.withheld, isOld)
		w.unsent.moveTo(&w.withheld, isOld)
	}
}

func (w *Writer) lifts() (_ Lifts, current bool) {
	if w.Lifted == nil {
		return Lifts{}, true
	}
	return w.Lifted()
}

// precedes reports whether a deletion of one of a write's signals has been lifted since it arrived.
func (wr *write) precedes(lifts Lifts) bool {
	for kind, chunks := range wr.rows {
		if len(chunks) > 0 && lifts[kind] > wr.lifts[kind] {
			return true
		}
	}
	return false
}
