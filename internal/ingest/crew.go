package ingest

import (
	"iter"
	"maps"
	"slices"
	"time"

	"pail/internal/store/commit"
)

const (
	// maxSpeedUp bounds how many flushes a zone has in an interval. Uploads are slow for want of CPU too, and flushes take that.
	maxSpeedUp = 5
	// leeway is how much sooner than is usually needed a write is sent to be in a flush.
	leeway = 5 * time.Millisecond
	// mostCorrection is how far one reply moves an aim, so that a late hand-over or flush hardly does.
	mostCorrection = time.Millisecond
)

// Crew says which of a zone's ingesters flush, and when.
type Crew struct {
	// Ranking is all of them, in an order on which those with the same roster agree. It holds this node, and must not be changed.
	Ranking []commit.Writer
	// Size is how many of the first flush, and at least one. The rest are spares.
	Size int
}

func (c Crew) rank(node commit.NodeID) int {
	return slices.IndexFunc(c.Ranking, func(p commit.Writer) bool { return p.Node == node })
}

// beat is the time from one member's flush to the next's. Beats are counted on the wall clock, so nobody has to call them.
func (c Crew) beat(interval time.Duration) int64 {
	return max(int64(interval)/int64(min(c.Size, maxSpeedUp)), 1)
}

// period is the time from one member's flush to its next.
func (c Crew) period(interval time.Duration) int64 { return c.beat(interval) * int64(c.Size) }

// nextFlush returns when the member of a rank first flushes after some moment.
func (c Crew) nextFlush(rank int, interval time.Duration, after time.Time) time.Time {
	beat, period := c.beat(interval), c.period(interval)
	return after.Add(time.Duration(period - (after.UnixNano()+period-int64(rank)*beat)%period))
}

// inOrder yields the members in the order in which they would flush a write that is sent now, and then the spares.
func (c Crew) inOrder(interval time.Duration, now time.Time, aims aims) iter.Seq[commit.Writer] {
	var next int
	var soonest time.Time
	for rank, member := range c.Ranking[:min(c.Size, len(c.Ranking))] {
		aim := aims[member.Node]
		if flush := c.nextFlush(rank, interval, now.Add(aim+leeway)).Add(-aim); rank == 0 || flush.Before(soonest) {
			next, soonest = rank, flush
		}
	}
	return func(yield func(commit.Writer) bool) {
		for i := range c.Ranking {
			if i < c.Size {
				i = (next + i) % c.Size
			}
			if !yield(c.Ranking[i]) {
				return
			}
		}
	}
}

// aims has, for members of the crew, by how much the time on their clocks when a write arrives is
// ahead of that on this node's when it was sent. A write that just misses a flush waits a whole period.
type aims map[commit.NodeID]time.Duration

// learn takes in that a write, which was sent to a node at some time, was held there so long.
// Its arrival was that long before one of the node's beats. It does not matter which.
func (a aims) learn(c Crew, interval time.Duration, node commit.NodeID, sent time.Time, held time.Duration) {
	rank := c.rank(node)
	if c.Size < 2 || rank < 0 || rank >= c.Size {
		return
	}
	if len(a) > c.Size {
		maps.DeleteFunc(a, func(member commit.NodeID, _ time.Duration) bool {
			return c.rank(member) < 0 || c.rank(member) >= c.Size
		})
	}
	flushed := sent.Add(a[node] + held)
	nearest := c.nextFlush(rank, interval, flushed.Add(-time.Duration(c.period(interval)/2)))
	a[node] += min(max(nearest.Sub(flushed)/4, -mostCorrection), mostCorrection)
}
