package ingest

import (
	"math"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"pail/internal/base/hedge"
	"pail/internal/sched"
)

const (
	// DefaultInterval and DefaultSmallInterval are Config.FlushInterval and Config.SmallInterval, unless an operator sets an interval.
	DefaultInterval      = 100 * time.Millisecond
	DefaultSmallInterval = 650 * time.Millisecond
	// worthAFlush is the size from which a segment is not small.
	worthAFlush = 128 << 10
	// filledBatch is the lines or spans from which a write is not small, whatever its size. An SDK sends so many only because
	// its batch of 512 is filling. It sends no more until it is answered, and drops what it cannot queue meanwhile.
	filledBatch = 256
	// smallBurst is how many small flushes a quiet ingester saves up, which then wait for nothing but the interval.
	smallBurst = 30
	// After mostVainWaits in a row it saves them up at once, since its senders are probably all waiting for their replies.
	mostVainWaits = 3
	// soonerPerByte, of a segment that is not small, brings a lone flusher to the rate of a crew of two as its bytes near those of one.
	soonerPerByte = 12 * time.Nanosecond
)

// clock is what decides when an ingester flushes.
type clock struct {
	last time.Time
	// repaid is when the small flushes so far would have been made, one in each SmallInterval.
	repaid time.Time
	// vainWaits counts the long waits in a row whose second half brought no write.
	vainWaits int
	// gap is the time from the last flush but one until the bytes of the last were worth it.
	gap atomic.Int64
	// hurries is the budget of hurried flushes.
	hurries *rate.Limiter
	// skew is added to the wall clock. Only tests set it.
	skew atomic.Int64
}

func (w *Writer) wallClock(t time.Time) time.Time { return t.Add(time.Duration(w.clock.skew.Load())) }

// due returns when this node should flush what it has. w.mu must be held.
//
// The members of a crew keep their beats. Any other ingester flushes at once after a quiet time, and then an interval after its
// last flush. A write waits for that, and then for its bytes to go up. So the more bytes there are, the sooner the flush.
// A steady trickle waits longer, since its requests would cost as much as a flood's.
func (w *Writer) due() time.Time {
	soonest := w.clock.last.Add(min(w.FlushInterval, longestUpload) / maxSpeedUp)
	if w.draining || w.boarded.size >= w.fullBatch() {
		return soonest
	}
	crew := w.Zone.Crew()
	if rank := crew.rank(w.Self); crew.Size > 1 && rank < crew.Size && !w.boarded.empty() {
		since := w.boarded.writes[0].queuedAt
		wall := w.wallClock(since)
		return later(soonest, since.Add(crew.nextFlush(rank, w.FlushInterval, wall).Sub(wall)))
	}
	if !slices.ContainsFunc(w.boarded.writes, func(wr *write) bool { return wr.filled }) {
		soonest = later(soonest, w.affordable(w.boarded.size+w.unsent.size))
	}
	sooner := w.uploadTime(w.boarded.size) + time.Duration(max(w.boarded.size-2*worthAFlush, 0))*soonerPerByte
	return later(soonest, w.clock.last.Add(w.interval()-sooner))
}

// missedFlush returns how long a write that comes now would wait here, if that is most
// of a period, so that another of the crew flushes much sooner. Otherwise it returns zero. w.mu must be held.
func (w *Writer) missedFlush() time.Duration {
	crew, now := w.Zone.Crew(), w.wallClock(time.Now())
	rank := crew.rank(w.Self)
	if crew.Size < 2 || rank >= crew.Size {
		return 0
	}
	wait := crew.nextFlush(rank, w.FlushInterval, now).Sub(now)
	if !w.boarded.empty() { // its timer may be late
		wait = min(wait, time.Until(w.due()))
	}
	if wait <= time.Duration(crew.beat(w.FlushInterval)+crew.period(w.FlushInterval))/2 {
		return 0
	}
	return wait
}

// price returns how much of SmallInterval a flush of some bytes uses up. A hurried one has a budget of its own.
func (w *Writer) price(bytes int64) time.Duration {
	if w.hurried() {
		return 0
	}
	return w.SmallInterval * time.Duration(max(worthAFlush-bytes, 0)) / worthAFlush
}

// affordable returns from when on some bytes are worth a flush. w.mu must be held.
func (w *Writer) affordable(bytes int64) time.Time {
	return w.clock.repaid.Add(w.price(bytes) - smallBurst*w.SmallInterval)
}

// isFilled reports whether a write of few bytes has a filledBatch of rows.
func (w *Writer) isFilled(wr *write) bool {
	return wr.size < worthAFlush && w.Events != nil && w.Events(wr.rows) >= filledBatch
}

// noteFlush is called as a flush begins. w.mu must be held.
func (w *Writer) noteFlush(small, large batch) {
	c, now := &w.clock, time.Now()
	bytes := small.size + large.size
	c.gap.Store(int64(w.affordable(bytes).Sub(c.last)))
	c.last = now
	c.repaid = now.Add(min(max(c.repaid.Sub(now), 0)+w.price(bytes), smallBurst*w.SmallInterval))
	switch waited := func(wr *write) bool { return now.Sub(wr.queuedAt) > w.SmallInterval/2 }; {
	case small.empty():
	case waited(small.writes[len(small.writes)-1]):
		if c.vainWaits++; c.vainWaits >= mostVainWaits {
			c.repaid = now
		}
	case waited(small.writes[0]):
		c.vainWaits = 0
	}
	if w.hurried() {
		c.hurries.Allow()
	}
}

func later(a, b time.Time) time.Time {
	if a.After(b) {
		return a
	}
	return b
}

// copies returns how many attempts of each put start at once. A second cuts
// the store's tail by more than twice the flushes would cut the wait for one, until
// the interval is long beside a put. So the shorter the interval and the slower the store, the more there are.
// Where a put takes little longer than the soonest hedge waits, a hedge does nearly as well.
// A starved node copies only a segment whose rows have cost far more CPU than its puts will.
func (w *Writer) copies(segmentBytes int64) int {
	oneAt := min(10*max(w.Client.Delays().Put-hedge.Soonest, 0), 400*time.Millisecond)
	if segmentBytes < worthAFlush && sched.From(w.life).Starved() {
		return 1
	}
	interval := max(w.interval(), time.Duration(w.clock.gap.Load()))
	return min(max(int(math.Round(math.Sqrt(float64(oneAt)/float64(interval)))), 1), 4)
}

// segmentCopies returns how many of some copies this node's link has room for. A crew of
// several is sized so that each member fills nearly half of its link, unless that is wide.
func (w *Writer) segmentCopies(wanted int) int {
	if w.Client.LinkIsNarrow() && w.Zone.Crew().Size > 1 {
		return 1
	}
	return wanted
}

// recordCopies adds to the copies of a record whose segment was slow, since only such commits are in the tail. For 4% more
// puts that takes about 10 ms off the p99. A larger crew has spent those puts on more flushes, and a long interval is there to save them.
func (w *Writer) recordCopies(usual int, segmentBytes int64, took time.Duration) int {
	switch slowness := w.Client.Slowness(segmentBytes, took); {
	case usual == 1 || w.Zone.Crew().Size > 1 || slowness < 1.2:
		return usual
	case slowness < 1.6:
		return usual + 1
	}
	return usual + 2
}
