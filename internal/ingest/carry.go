package ingest

import (
	"context"
	"slices"
	"sync/atomic"
	"time"

	"pail/internal/health"
	"pail/internal/store/commit"
	"pail/internal/store/segment"
)

const (
	// ReceiptAfter is the least time that a flusher holds a hand-over before it says that it has it.
	ReceiptAfter = stuckAfter * 2 / 3
	// maxLost is how many hand-overs in a row may fail to arrive before a sender flushes by itself.
	maxLost = 3
	// slowLink is the speed, in bytes a second, below which a large write is late. A sender does not know its flusher's.
	slowLink = 2e6
)

// carrier commits some rows. If that takes long, it calls received once the flusher has them.
type carrier func(ctx context.Context, rows segment.Slice, received Receipt) (Outcome, error)

// trip is one batch on its way to being committed by one flusher.
type trip struct {
	batch
	flusher  commit.Writer
	convoy   *convoy
	began    time.Time
	received atomic.Bool
	held     atomic.Int64 // as its receipt says
	ended    chan struct{}
	alarm    *time.Timer // nil once it has ended, or its writes are sent again
}

func (t *trip) receive(held time.Duration) {
	t.held.Store(int64(held))
	t.received.Store(true)
}

// hung reports whether a trip has ended, and took as long as a peer may be silent.
func (t *trip) hung() bool { return closed(t.ended) && time.Since(t.began) >= health.DeadAfter }

// mayBeUploading reports whether a trip's size explains why it has not ended.
func (t *trip) mayBeUploading() bool {
	return t.large && time.Since(t.began).Seconds() < float64(t.size)/slowLink
}

// convoy is the trips that went to one flusher in one interval, and are neither over nor sent
// again. They are late together, so they pay for going again together, however many they are.
type convoy struct {
	id    convoyID
	trips int
	paid  bool
}

type convoyID struct {
	flusher  commit.NodeID
	interval time.Time
}

// join adds a trip that begins now to its convoy.
func (s *sender) join(flusher commit.NodeID, interval time.Duration) *convoy {
	id := convoyID{flusher, time.Now().Truncate(interval)}
	if s.convoys[id] == nil {
		s.convoys[id] = &convoy{id: id}
	}
	s.convoys[id].trips++
	return s.convoys[id]
}

// leave takes a trip out of its convoy, unless that has been done.
func (s *sender) leave(t *trip) {
	if t.alarm == nil {
		return
	}
	t.alarm.Stop()
	t.alarm = nil
	t.convoy.trips--
	if t.convoy.trips == 0 {
		delete(s.convoys, t.convoy.id)
	}
}

// carry has a flusher commit a batch. If that fails or is late, this node's
// own writes go to another, and the first commit counts. w.mu must be held.
func (w *Writer) carry(b batch, flusher commit.Writer, store carrier) {
	t := &trip{batch: b, flusher: flusher, convoy: w.sender.join(flusher.Node, w.FlushInterval), began: time.Now(), ended: make(chan struct{})}
	rows := hold(b.writes)
	for _, wr := range b.writes {
		wr.flushers = append(wr.flushers, flusher.Node)
	}
	t.alarm = time.AfterFunc(w.lateAfter(), func() { w.resendIfLate(t) })
	w.tasks.Go(func() {
		ctx, cancel := context.WithTimeout(w.life, Timeout+w.FlushInterval) // so that its writes time out first
		defer cancel()
		outcome, err := store(ctx, rows, t.receive)
		close(t.ended)
		w.arrive(t, outcome, err)
	})
}

// arrive settles the writes of a trip that has ended, or sends them again.
func (w *Writer) arrive(t *trip, outcome Outcome, err error) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.sender.leave(t)
	switch {
	case err != nil:
		w.commits.Count(health.Failed)
		w.shun(t.flusher, shun{failed: true}, forAWhile)
		if t.hung() && w.starved() {
			w.noteLate(t)
		}
	case outcome.missed():
		w.meter.missed.Inc()
	case outcome.Declined:
		w.meter.declined.Inc()
		w.shun(t.flusher, shun{unableSince: ago(outcome.Unable)}, w.untilRoom)
	case !t.large:
		w.commits.Latency.Observe(time.Since(t.began) - outcome.Held)
	}
	if err == nil && t.flusher.Node != w.Self {
		w.sender.lost = 0
		if !outcome.Declined || outcome.missed() {
			w.sender.aims.learn(w.Zone.Crew(), w.FlushInterval, t.flusher.Node, w.wallClock(t.began), outcome.Held)
		}
	}
	for _, wr := range t.writes {
		i := slices.Index(wr.flushers, t.flusher.Node)
		wr.flushers = slices.Delete(wr.flushers, i, i+1)
		switch {
		case err == nil && !outcome.Declined:
			w.finish(wr, outcome.ID, nil)
		case wr.handed:
			w.finish(wr, commit.ID{}, errSlow)
		default:
			wr.missed = wr.missed || outcome.missed()
			w.unsent.push(wr)
		}
		w.release(wr)
	}
	w.send()
}

// lateAfter is the time from a flush until it is late. That is well over
// the median, since it is many puts' bytes, and each of those has been hedged already.
func (w *Writer) lateAfter() time.Duration { return max(stuckAfter, w.commits.Latency.Median()*5/2) }

// receiptAfter is when a sender wants to hear that a flusher has its rows: just in time, so that nearly all are committed by then.
func (w *Writer) receiptAfter() time.Duration {
	late := w.lateAfter()
	return late - max(stuckAfter-ReceiptAfter, late/4)
}

func (w *Writer) untilLate(t *trip) time.Duration {
	return time.Duration(t.held.Load()) + w.lateAfter() - time.Since(t.began)
}

// mayLackCPU reports whether a trip is probably late only because all are, which the median has yet
// to show: this node is starved, and the flusher still answers. A second flusher would take more of that CPU.
func (w *Writer) mayLackCPU(t *trip) bool {
	answers := t.received.Load() || time.Since(w.Health.Answered(t.flusher.Node)) < w.lateAfter()
	return answers && time.Since(t.began) < health.DeadAfter/2 && w.starved()
}

// resendIfLate is a trip's alarm.
func (w *Writer) resendIfLate(t *trip) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if t.alarm == nil || closed(t.ended) || w.life.Err() != nil || w.resend(t) {
		w.sender.leave(t)
		return
	}
	wait := w.untilLate(t)
	if wait <= 0 || wait > stuckAfter {
		wait = stuckAfter
	}
	t.alarm.Reset(wait)
}

// resend sends the writes of a late trip to another flusher too, and reports whether that is done with. While the
// first is alive there is a budget, because when all are slow, resends would take what first attempts need.
// So a resend costs as many attempts as there are convoys under way. One that the flusher has not
// got yet is no exception, since on a full link it is still on its way. Nor is a silent one while this node is
// starved, since every flusher is silent then. w.mu must be held.
func (w *Writer) resend(t *trip) bool {
	cost := float64(len(w.sender.convoys))
	own := slices.DeleteFunc(slices.Clone(t.writes), func(wr *write) bool { return wr.handed || wr.finished() })
	switch {
	case len(own) == 0:
		return true
	case w.silent(t.flusher.Node) && (!w.starved() || w.Health.State(t.flusher.Node) == health.Dead):
		w.commits.Count(health.Suspected)
	case w.draining && slices.ContainsFunc(own, newTo(w.Self)): // there will be no later chance
		w.commits.Count(health.Late)
	case w.untilLate(t) > 0 || t.mayBeUploading() || w.mayLackCPU(t):
		return false
	case w.sender.lost >= maxLost && !t.received.Load(): // none arrives, so this node flushes it by itself
		w.commits.Count(health.Late)
	case t.received.Load() && len(w.others(health.Suspect)) == 0:
		return false
	case t.convoy.paid:
	case w.resends.Spend(cost):
		t.convoy.paid = true
		w.commits.Count(health.Late)
		w.tasks.Go(func() { w.refundIfLost(t, own[0], cost) })
	default:
		w.commits.Count(health.Denied)
		w.noteLate(t)
		return false
	}
	w.noteLate(t)
	for _, wr := range own {
		w.unsent.push(wr)
		w.meter.resentWrites.Inc()
	}
	w.send()
	return true
}

// others returns the zone's other ingesters that are in no worse a state than worst.
func (w *Writer) others(worst health.State) []commit.Writer {
	return slices.DeleteFunc(slices.Clone(w.Zone.Crew().Ranking), func(p commit.Writer) bool {
		return p.Node == w.Self || w.Health.State(p.Node) > worst
	})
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

func closed(done <-chan struct{}) bool {
	select {
	case <-done:
		return true
	default:
		return false
	}
}
