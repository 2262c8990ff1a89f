package bench

import (
	"math"
	"sync/atomic"
	"time"

	"pail/lab/fleet"
)

const (
	// visibleWithin is how soon after its acknowledgement a write must show without a token.
	visibleWithin = 10 * time.Second
	// settleSeconds after its second a write has been sent again and given up, unless the generator is late.
	settleSeconds = 155
)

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
	memos atomic.Pointer[memos]
}

// memos hold the bounds that follow from settled writes: by what this part presumes, and by what it knows.
type memos struct {
	presumed, known fleet.Memo
	// since is the stamp of the last change to a write that should have been settled.
	since int32
}

// settled returns the second before which all reads that use these memos are owed the same writes.
func (m *memos) settled(owedBefore int32) int {
	if owedBefore <= m.since {
		return math.MinInt
	}
	return int(owedBefore)/1000 - settleSeconds - 1
}

// entry holds stamps. Zero means not yet.
type entry struct{ sent, acked atomic.Int32 }

func newLedger(r *run) *ledger {
	l := &ledger{start: r.start, part: r.Part, parts: r.Parts, seconds: int(r.closes.Sub(r.start)/time.Second) + 1}
	l.hosts = (r.fleet.Hosts() + r.Parts - 1) / r.Parts
	l.entries = make([]entry, len(fleet.Signals)*l.hosts*l.seconds)
	l.enter(r.past)
	l.memos.Store(&memos{since: l.stamp(r.begins)})
	return l
}

// stamp counts milliseconds, so that the start is 1.
func (l *ledger) stamp(t time.Time) int32 { return int32(t.Sub(l.start).Milliseconds()) + 1 }

func (l *ledger) entry(w fleet.Write) *entry {
	return &l.entries[(int(w.Signal)*l.hosts+w.Host/l.parts)*l.seconds+w.Second]
}

func (l *ledger) noteSent(w fleet.Write)  { l.note(w, &l.entry(w).sent) }
func (l *ledger) noteAcked(w fleet.Write) { l.note(w, &l.entry(w).acked) }

func (l *ledger) note(w fleet.Write, event *atomic.Int32) {
	now := l.stamp(time.Now())
	if event.CompareAndSwap(0, now) && int(now)/1000 >= w.Second+settleSeconds {
		l.memos.Store(&memos{since: now})
	}
}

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
