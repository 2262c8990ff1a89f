package ingest

import (
	"slices"
	"time"

	"pail/internal/store/segment"
)

// queue is some writes that wait, the oldest first. A write is in one queue at most.
type queue struct {
	writes []*write
	size   int64
}

func (q *queue) empty() bool { return len(q.writes) == 0 }

// push adds a write, unless it is queued or finished.
func (q *queue) push(wr *write) {
	if wr.finished() || wr.in != nil {
		return
	}
	wr.in = q
	wr.queuedAt = time.Now()
	q.writes = append(q.writes, wr)
	q.size += wr.size
}

// remove takes out the writes that pass a test.
func (q *queue) remove(test func(*write) bool) (removed []*write) {
	q.writes = slices.DeleteFunc(q.writes, func(wr *write) bool {
		if !test(wr) {
			return false
		}
		wr.in = nil
		q.size -= wr.size
		removed = append(removed, wr)
		return true
	})
	return removed
}

// moveTo moves the writes that pass a test to the end of another queue.
func (q *queue) moveTo(other *queue, test func(*write) bool) {
	for _, wr := range q.remove(test) {
		other.push(wr)
	}
}

// batch is some writes that travel together.
type batch struct {
	writes []*write
	size   int64
	large  bool // it is one large write
}

func (b *batch) empty() bool { return len(b.writes) == 0 }

// fill moves the writes that pass a test from a queue, until the batch has maxBytes. A large one travels alone.
func (b *batch) fill(from *queue, maxBytes int64, test func(*write) bool) {
	from.remove(func(wr *write) bool {
		if b.large || b.size > maxBytes || wr.large && !b.empty() || !test(wr) {
			return false
		}
		b.writes = append(b.writes, wr)
		b.size += wr.size
		b.large = wr.large
		return true
	})
}

// hold returns the rows of some writes, which stay in memory until each write is released.
func hold(writes []*write) (rows segment.Slice) {
	for _, wr := range writes {
		wr.holders++
		rows.Append(wr.rows, segment.Everything)
	}
	return rows
}
