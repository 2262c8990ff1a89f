package tail

import (
	"math"
	"slices"

	"pail/internal/metrics/series"
)

// lastTimes has, by slot, the time of the newest sample that a series has left to the blocks because nobody asked for it.
// Each is before Tail.recent. The later slots may be missing, and a list that a group has is never changed.
type lastTimes []int64

const noTime = math.MinInt64

func (l lastTimes) of(slot int) int64 {
	if slot < len(l) {
		return l[slot]
	}
	return noTime
}

// within reports whether a series' last time is in a span.
func (l lastTimes) within(slot int, minTime, maxTime int64) bool {
	t := l.of(slot)
	return t != noTime && minTime <= t && t <= maxTime
}

// lastWriter makes the next lastTimes of a group. It copies them when they first change.
type lastWriter struct {
	lastTimes
	slots    int
	copied   bool
	timeline series.Timeline
}

func (w *lastWriter) reset(g *group) {
	w.lastTimes, w.slots, w.copied = g.last, len(g.ids), false
}

func (w *lastWriter) set(slot int, t int64) {
	if !w.copied {
		next := slices.Repeat(lastTimes{noTime}, w.slots)
		copy(next, w.lastTimes)
		w.lastTimes, w.copied = next, true
	}
	w.lastTimes[slot] = t
}

func (w *lastWriter) note(slot int, t int64) {
	if t > w.of(slot) {
		w.set(slot, t)
	}
}

// noteRun notes the points of a run, and reports whether their times could be read.
func (w *lastWriter) noteRun(r *run) bool {
	var c runCursor
	for c.reset(r); c.slot < groupSize; c.next() {
		times, err := w.timeline.Decode(c.Times)
		if err != nil {
			return false
		}
		w.note(c.slot, times[len(times)-1])
	}
	return true
}

// expire forgets the times before the horizon, and reports whether there were any.
func (w *lastWriter) expire(horizon int64) (changed bool) {
	left := false
	for slot, t := range w.lastTimes {
		if t != noTime && t < horizon {
			w.set(slot, noTime)
			changed = true
		}
		left = left || t >= horizon
	}
	if !left {
		w.lastTimes = nil
	}
	return changed
}
