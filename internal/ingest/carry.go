package ingest

import (
	"context"
	"errors"
	"slices"
	"sync/atomic"
	"time"

	"pail/internal/base/round"
	"pail/internal/health"
	"pail/internal/store/commit"
)

const (
	// ReceiptAfter is how long a flusher holds a hand-over before it says that it has it. Most are committed by then.
	ReceiptAfter = stuckAfter * 2 / 3
	// maxLost is how many hand-overs in a row may fail to arrive before a sender flushes by itself.
	maxLost = 3
	// slowLink is the speed, in bytes a second, below which a large write is late. A sender does not know its flusher's.
	slowLink = 2e6
)

// carrier commits a batch. If that takes long, it calls received once the flusher has the rows.
type carrier func(ctx context.Context, received func()) (commit.ID, error)

// handTo sends the queue to another ingester, and reports whether there was anything in it. Large writes go
// beside the others and one by one, and the first goes whatever its size. w.mu must be held.
func (w *Writer) handTo(to commit.Writer, maxBytes int64) (sending bool) {
	sending = len(w.queue) > 0
	w.hand(to, w.dequeue(maxBytes))
	for maxBytes >= 0 {
		large := w.dequeueLarge()
		if large.empty() {
			break
		}
		w.hand(to, large)
		maxBytes -= large.size
	}
	return sending
}

// hand has another ingester commit a batch, unless it is empty. w.mu must be held.
func (w *Writer) hand(to commit.Writer, b batch) {
	if b.empty() {
		return
	}
	w.carry(b, to, func(ctx context.Context, received func()) (commit.ID, error) {
		return w.Zone.Hand(ctx, to, b.rows, received)
	})
}

// trip is one batch on its way to being committed by one flusher.
type trip struct {
	batch
	flusher  commit.Writer
	began    time.Time
	received atomic.Bool
	ended    chan struct{}
}

// mayBeUploading reports whether a trip's size explains why it has not ended.
func (t *trip) mayBeUploading() bool {
	return t.large && time.Since(t.began).Seconds() < float64(t.size)/slowLink
}

// carry has a flusher commit a batch. If that fails, the writes are queued again. So are
// this node's own if it is late, and then the first commit counts. w.mu must be held.
func (w *Writer) carry(b batch, flusher commit.Writer, store carrier) {
	t := &trip{batch: b, flusher: flusher, began: time.Now(), ended: make(chan struct{})}
	w.tasks.Go(func() { w.resendIfLate(t) })
	w.tasks.Go(func() {
		ctx, cancel := context.WithTimeout(w.life, Timeout+w.FlushInterval) // so that its writes time out first
		defer cancel()
		id, err := store(ctx, func() { t.received.Store(true) })
		close(t.ended)
		if err != nil {
			w.commits.Count(health.Failed)
		} else if !b.large {
			w.commits.Latency.Observe(time.Since(t.began))
		}
		w.mu.Lock()
		defer w.mu.Unlock()
		if ctx.Err() == nil {
			w.noteHandOver(t, !errors.Is(err, health.ErrUnreachable))
		}
		for _, wr := range b.writes {
			if err == nil {
				w.finish(wr, id, nil)
			}
			w.enqueue(wr)
			w.release(wr)
		}
	})
}

// resendIfLate waits until a batch has ended or is queued again. One is late only at well over the
// median, since it is many puts' bytes, and each of those has been hedged already.
func (w *Writer) resendIfLate(t *trip) {
	w.trips.Add(1)
	defer w.trips.Add(-1)
	wait := max(stuckAfter, w.commits.Latency.Median()*5/2)
	for round.Wait(w.life, t.ended, wait) && !closed(t.ended) {
		if w.resend(t) {
			return
		}
		wait = stuckAfter
	}
}

// resend queues the writes of a late batch again, and reports whether that is done with. While its
// flusher is alive there is a budget, because when all are slow, resends would take what first attempts need.
// So a resend costs as many attempts as there are batches under way. One that the flusher has not
// got yet is no exception, since on a full link it is still on its way.
func (w *Writer) resend(t *trip) bool {
	alone := len(w.Zone.Ranking()) == 1
	cost := float64(w.trips.Load())
	w.mu.Lock()
	defer w.mu.Unlock()
	own := slices.DeleteFunc(slices.Clone(t.writes), func(wr *write) bool { return wr.handed || wr.finished() })
	switch {
	case len(own) == 0:
		return true
	case w.Health.State(t.flusher.Node) != health.Alive:
		w.commits.Count(health.Suspected)
	case w.draining && t.flusher.Node != w.Self: // there will be no later chance
		w.commits.Count(health.Late)
	case t.mayBeUploading():
		return false
	case w.sender.lost >= maxLost && !t.received.Load(): // none arrives, so this node flushes it by itself
		w.commits.Count(health.Late)
	case alone && t.received.Load():
		return false
	case w.resends.Spend(cost):
		w.commits.Count(health.Late)
		w.tasks.Go(func() { w.refundIfLost(t, own[0], cost) })
	default:
		w.commits.Count(health.Denied)
		w.noteHandOver(t, false)
		return false
	}
	w.noteHandOver(t, false)
	for _, wr := range own {
		w.enqueue(wr)
		w.meter.resentWrites.Inc()
	}
	return true
}

// refundIfLost gives back the cost of a resend if a write is committed and its first flusher has still not got it.
func (w *Writer) refundIfLost(t *trip, wr *write, cost float64) {
	select {
	case <-t.ended:
	case <-wr.done:
		if wr.err == nil && !t.received.Load() {
			w.resends.Add(cost)
		}
	}
}

// noteHandOver learns whether this node's rows reach the flushers, which cues and pings do not show. If they do
// not, it flushes by itself for a while, and then tries one hand-over again. w.mu must be held.
func (w *Writer) noteHandOver(t *trip, answered bool) {
	s := &w.sender
	switch {
	case t.flusher.Node == w.Self:
	case answered || t.received.Load():
		s.lost = 0
	case t.began.After(s.lastLost): // those that were lost together, as when flushers die, count once
		s.lost++
		s.lastLost = time.Now()
		if s.lost >= maxLost {
			s.goAlone()
		}
	}
}

func closed(done <-chan struct{}) bool {
	select {
	case <-done:
		return true
	default:
		return false
	}
}
