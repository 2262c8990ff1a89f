package rules

import (
	"math"
	"slices"
	"time"

	"github.com/zeebo/xxh3"
)

// A row time is the time of the rows that an evaluation reads and writes: its own time less query_offset. Cursors are row times,
// and each belongs to one text of its group. So raising the offset pauses a group, and lowering it leaves no time out.

// tickAfter spreads groups over their interval in whole seconds, so that those of one second share a proof.
func (g *Group) tickAfter(t int64, every time.Duration) int64 {
	interval := every.Milliseconds()
	phase := int64(xxh3.Hash(g.id[:])%uint64(every/time.Second)) * 1000
	if g.aligned {
		phase = 0
	}
	return t + interval - ((t-phase)%interval+interval)%interval
}

// after returns the text's first evaluation time after t. Neither is a row time.
func (g *Group) after(t int64) int64 {
	if t < g.changed && g.before != 0 {
		if next := g.tickAfter(t, g.before); next <= g.changed {
			return next
		}
	}
	return g.tickAfter(max(t, g.changed), g.Interval)
}

func (g *Group) offset() int64 { return g.QueryOffset.Milliseconds() }

// lastRow returns the row time up to which a text was in force.
func (g *Group) lastRow() int64 {
	if g.until == 0 {
		return math.MaxInt64
	}
	return max(g.until-g.offset(), g.overran)
}

// oldest returns the group's oldest text that is kept.
func (g *Group) oldest() *Group {
	if len(g.past) > 0 {
		return g.past[0]
	}
	return g
}

// keptAfter returns the row time after which the group's texts are kept.
func (g *Group) keptAfter() int64 { return g.oldest().began() - g.oldest().offset() }

// next returns the row time that follows a cursor, which is 0 if there has been no evaluation.
func (g *Group) next(at int64) int64 {
	if i, _ := g.seamFrom(at + 1); i < len(g.seams) {
		return min(g.seams[i].row, g.nextTick(at))
	}
	return g.nextTick(at)
}

// nextOf is next for one rule.
func (g *Group) nextOf(key string, at int64) int64 {
	if g.hadPassed(key, at+1) {
		g = g.seenBy(key)
	}
	at = g.next(at)
	for g.sitsOut(key, at) {
		at = g.next(at)
	}
	return at
}

// nextTick is next without the seams.
func (g *Group) nextTick(at int64) int64 {
	if at == 0 {
		at = g.created - g.oldest().offset()
	}
	for _, text := range g.past {
		if at >= text.lastRow() {
			continue
		}
		next := text.after(at + text.offset())
		ended := text.deleted && next > text.after(text.edited) // one evaluation ends all that it had
		if next-text.offset() <= text.lastRow() && !ended {
			return next - text.offset()
		}
		at = text.lastRow()
	}
	return g.after(at+g.offset()) - g.offset()
}

// timeOf returns the time of the evaluation for a row time.
func (g *Group) timeOf(at int64) int64 { return at + g.textAt(at).offset() }

// dueBy returns the row time up to which evaluations are due at some time.
func (g *Group) dueBy(now int64) int64 {
	due := now - g.offset()
	for _, text := range g.past {
		due = max(due, min(now, text.until)-text.offset())
	}
	return due
}

// textsSince returns the group's texts from the one of a row time on. The last is g.
func (g *Group) textsSince(at int64) []*Group {
	return append(slices.Clip(g.past[g.placeOf(at):]), g)
}

// textAt returns the text for a row time, or the oldest that is kept.
func (g *Group) textAt(at int64) *Group {
	if i := g.placeOf(at); i < len(g.past) {
		return g.past[i]
	}
	return g
}

func (g *Group) placeOf(at int64) (i int) {
	for i < len(g.past) && g.past[i].lastRow() < at {
		i++
	}
	return i
}

// withSkipped returns the earlier texts of g, and one for the rows that each lowering of the offset would skip.
func withSkipped(past []*Group, g *Group) (texts []*Group) {
	for i, text := range past {
		texts = append(texts, text)
		next := g
		if i+1 < len(past) {
			next = past[i+1]
		}
		if next.QueryOffset < text.QueryOffset && !text.deleted {
			texts = append(texts, text.skippedBy(next.QueryOffset))
		}
	}
	return texts
}

// skippedBy returns a copy of an earlier text for the row times between its offset and a lower one. They are all due at the edit.
func (g *Group) skippedBy(offset time.Duration) *Group {
	skipped := *g
	skipped.QueryOffset = offset
	skipped.skipped = true
	skipped.changed = 0
	skipped.before = 0
	return &skipped
}

// delay is how long after its time an evaluation is made. A line or a span counts only in the
// windows that hold it, where a sample stands for minutes, so it must not be missed by a moment.
func (g *Group) delay() time.Duration {
	if !g.readsEvents {
		return 0
	}
	return max(min(g.Interval/2, maxLogsDelay)-g.QueryOffset, 0)
}

// began returns the time after which a text was in force.
func (g *Group) began() int64 { return max(g.created, g.edited) }
