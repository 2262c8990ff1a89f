package bench

import (
	"sync/atomic"
	"time"

	"pail/lab/fleet"
)

// visibleWithin is how soon after its acknowledgement a write must show without a token.
const visibleWithin = 10 * time.Second

// ledger records when each write was first sent and first acknowledged.
type ledger struct {
	// frozen, unless it is nil, is when the backup was made that is now being read.
	frozen      *period
	start       time.Time
	seconds     int
	hosts       int
	part, parts int
	entries     []entry
	// first is each signal's first second. It is not 0 if only others have a past.
	first [len(fleet.Signals)]int
}

// entry holds stamps. Zero means not yet.
type entry struct{ sent, acked atomic.Int32 }

func newLedger(r *run) *ledger {
	l := &ledger{start: r.start, part: r.Part, parts: r.Parts, seconds: int(r.closes.Sub(r.start)/time.Second) + 1}
	l.hosts = (r.fleet.Hosts() + r.Parts - 1) / r.Parts
	l.entries = make([]entry, len(fleet.Signals)*l.hosts*l.seconds)
	l.enter(r.past)
	return l
}

// stamp counts milliseconds, so that the start is 1.
func (l *ledger) stamp(t time.Time) int32 { return int32(t.Sub(l.start).Milliseconds()) + 1 }

func (l *ledger) entry(w fleet.Write) *entry {
	return &l.entries[(int(w.Signal)*l.hosts+w.Host/l.parts)*l.seconds+w.Second]
}

func (l *ledger) noteSent(w fleet.Write)  { l.entry(w).sent.CompareAndSwap(0, l.stamp(time.Now())) }
func (l *ledger) noteAcked(w fleet.Write) { l.entry(w).acked.CompareAndSwap(0, l.stamp(time.Now())) }

// demand is what a read asks to see, besides what is owed to every read.
type demand struct {
	strong bool
	token  string
	write  *fleet.Write
}

// owedBefore returns the stamp before which an acknowledged write must show in a read.
func (l *ledger) owedBefore(d demand, sent time.Time) int32 {
	if d.strong {
		return l.stamp(sent)
	}
	return l.stamp(sent.Add(-visibleWithin))
}

// history returns what a read that was sent and answered at these times must
// and may see. Events in the same millisecond count in the answer's favour.
func (l *ledger) history(d demand, sent, answered time.Time) fleet.History {
	if l.frozen != nil {
		sent, answered = l.frozen.began, l.frozen.ended
	}
	owedBefore, last := l.owedBefore(d, sent), l.stamp(answered)
	return func(w fleet.Write) fleet.Presence {
		if w.Second < l.first[w.Signal] || w.Second >= l.seconds || w.Second > int(last)/1000+1 {
			return fleet.Absent
		} else if w.Host%l.parts != l.part {
			return fleet.Possible // another generator's
		}
		e := l.entry(w)
		if acked := e.acked.Load(); acked != 0 && acked < owedBefore || d.write != nil && w == *d.write {
			return fleet.Certain
		} else if sent := e.sent.Load(); sent != 0 && sent <= last {
			return fleet.Possible
		}
		return fleet.Absent
	}
}
