package ingest

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"pail/internal/base/round"
	"pail/internal/health"
	"pail/internal/store/commit"
	"pail/internal/store/segment"
)

const (
	// longestUpload bounds a segment, by the time that its bytes take to go up.
	longestUpload = 200 * time.Millisecond
	// firstBatch is the bound until the link's speed is known, and leastBatch is enough to go on measuring it.
	firstBatch = 1 << 20
	leastBatch = 128 << 10
	// maxFlights is how many segments one ingester may have on their way. A large write may make it one more.
	maxFlights = 4
	// lookAgain is how often writes that no flusher would take are offered again.
	lookAgain = health.SuspectAfter / 3
	// turnGap is about how long a sender that is told of room takes to use it.
	turnGap = 2 * time.Millisecond
)

// errDeclined ends a write that another ingester should now send elsewhere.
var errDeclined = errors.New("this node cannot flush now")

// flusher is the state of an ingester as one that commits writes.
type flusher struct {
	boarded     queue     // for its next flush
	flights     int       // segments on their way to being committed
	uploading   int64     // the bytes of those that are still being uploaded
	largeUpload bool      // one of those is a large write
	linkFree    time.Time // when their bytes should have gone up
	progressed  time.Time // when a flight last ended, or the first began
	eased       round.Broadcast
	paces       paces
	// turn is held by the first sender that waits for room. It has the time at which the last one left.
	turn chan time.Time
}

// Take is Write for the writes of another ingester. It calls received if it takes longer than the terms say.
// The rows go no further: they are committed here, or else their sender finds another flusher.
func (w *Writer) Take(ctx context.Context, rows segment.Slice, terms Terms, received Receipt) (Outcome, error) {
	wr := newWrite(rows)
	wr.handed = true
	wr.filled = w.isFilled(wr)
	w.lanes.want()
	w.mu.Lock()
	outcome := w.judge()
	outcome.Declined = outcome.Declined || w.draining
	if terms.Aimed && !outcome.Declined {
		outcome.Held = w.missedFlush()
		outcome.Declined = outcome.Held > 0
	}
	if !outcome.Declined {
		w.add(wr)
		w.board(wr)
	}
	w.mu.Unlock()
	if outcome.Declined {
		return outcome, nil
	}
	if round.Wait(ctx, wr.done, terms.ReceiptAfter) && !wr.finished() {
		received(w.heldFor(wr))
	}
	id, err := w.await(ctx, wr)
	if errors.Is(err, errDeclined) {
		return Outcome{Declined: true}, nil
	}
	return Outcome{ID: id, Held: w.heldFor(wr)}, err
}

// heldFor returns how long a write has waited for its flush, or will have.
func (w *Writer) heldFor(wr *write) time.Duration {
	w.mu.Lock()
	defer w.mu.Unlock()
	if wr.in != nil {
		return w.due().Sub(wr.arrived)
	}
	return max(wr.flushed.Sub(wr.arrived), 0)
}

// AwaitRoom returns once this node would take another's writes, or has been unable to and is now merely busy.
//
// Those who wait are let go one at a time, the first first. Together they would send far more than there is room for, and
// to receive and decline that takes the CPU and the link with which this node makes room. See journal/surges.md.
func (w *Writer) AwaitRoom(ctx context.Context) error {
	w.mu.Lock()
	wasUnable := w.judge().Unable > 0
	w.mu.Unlock()
	select {
	case lastLeft := <-w.turn:
		defer func() { w.turn <- time.Now() }()
		round.Sleep(ctx, time.Until(lastLeft.Add(turnGap)))
	case <-ctx.Done():
		return context.Cause(ctx)
	}
	for {
		w.mu.Lock()
		eased := w.eased.Next()
		outcome := w.judge()
		declines := outcome.Declined || w.draining
		wait := stuckAfter
		if left := w.overbookedFor(); left > 0 { // that ends with time alone, and no other sender looks meanwhile
			wait = min(max(left, turnGap), wait)
		}
		w.mu.Unlock()
		if !declines || wasUnable && outcome.Unable == 0 || !round.Wait(ctx, eased, wait) {
			return context.Cause(ctx)
		}
		wasUnable = outcome.Unable > 0
	}
}

// judge says whether this node declines more writes for its flushes. It does if they would be sooner committed elsewhere. w.mu must be held.
func (w *Writer) judge() Outcome {
	if laneless := w.lanes.lacking(); laneless > 0 && !w.draining {
		return Outcome{Declined: true, Unable: laneless}
	}
	if stuck := w.stuckFor(); stuck > 0 {
		return Outcome{Declined: true, Unable: stuck}
	}
	full := w.boarded.size+w.uploading > w.fullBatch()*3/2 || w.used > w.BufferBytes
	return Outcome{Declined: full || w.overbookedFor() > 0 || w.grounded()}
}

// overbookedFor returns, if it is positive, for how much longer this node's link is busy and has over
// an interval's worth to upload, while the next of the crew is only a beat away. w.mu must be held.
func (w *Writer) overbookedFor() time.Duration {
	busy := w.linkBusy()
	if busy == 0 || w.Zone.Crew().Size <= 1 {
		return 0
	}
	return min(busy, busy+w.uploadTime(w.boarded.size)-max(w.FlushInterval, DefaultInterval))
}

// linkIsFull reports whether one more segment would only slow those of small writes that this member of a crew is uploading. w.mu must be held.
func (w *Writer) linkIsFull() bool {
	return w.uploading > w.fullBatch() && !w.largeUpload && !w.draining && w.Zone.Crew().Size > 1
}

// linkBusy returns for how much longer the uploads should take this node's link. w.mu must be held.
func (w *Writer) linkBusy() time.Duration {
	return min(max(time.Until(w.linkFree), 0), w.uploadTime(w.uploading))
}

// stuckFor returns by how much the end of any flight is overdue, if that is positive. w.mu must be held.
func (w *Writer) stuckFor() time.Duration {
	if w.flights == 0 {
		return 0
	}
	return time.Since(w.progressed) - w.lateAfter() - w.uploadTime(w.uploading)
}

// grounded reports whether this node may not flush at all. w.mu must be held.
func (w *Writer) grounded() bool { return w.rescuing() || w.lanes.choose(nil) == nil }

// ease wakes those that wait for this node to be able to flush more.
func (w *Writer) ease() {
	w.eased.Notify()
	w.queued.Notify()
}

// board queues a write for this node's next flush. w.mu must be held.
func (w *Writer) board(wr *write) {
	w.boarded.push(wr)
	w.queued.Notify()
}

// flushWhenDue is the flusher's loop.
func (w *Writer) flushWhenDue(ctx context.Context) {
	for ctx.Err() == nil {
		w.mu.Lock()
		queued := w.queued.Next()
		gathering := w.untilNextHandOver()
		wait := w.step()
		if !w.unsent.empty() || !w.withheld.empty() {
			wait = min(wait, lookAgain)
			if gathering > 0 {
				wait = min(wait, gathering)
			}
		}
		w.mu.Unlock()
		round.Wait(ctx, queued, wait)
	}
}

// step flushes if that is due, and returns the time until it should be called again. w.mu must be held.
func (w *Writer) step() time.Duration {
	w.heedLifts()
	grounded, full := w.grounded(), w.flights >= maxFlights
	if grounded || full && w.stuckFor() > 0 {
		w.unboard()
	}
	queues := []*queue{&w.boarded}
	if w.offer() && !w.linkIsFull() {
		queues = append(queues, &w.unsent)
	}
	switch {
	case grounded || !slices.ContainsFunc(queues, func(q *queue) bool { return !q.empty() }):
		return time.Hour
	case full: // so a slow store gets larger segments, and not more flushers
		return lookAgain
	}
	if wait := time.Until(w.due()); wait > 0 {
		return wait
	}
	w.flush(queues)
	return 0
}

// unboard lets the writes that wait for this node's flush go elsewhere. w.mu must be held.
func (w *Writer) unboard() {
	for _, wr := range w.boarded.remove(func(*write) bool { return true }) {
		if wr.handed {
			w.finish(wr, commit.ID{}, errDeclined)
		} else {
			w.unsent.push(wr)
		}
	}
}

// flush commits the first writes of some queues. w.mu must be held.
func (w *Writer) flush(queues []*queue) {
	var small, large batch
	for _, q := range queues {
		small.fill(q, 2*w.fullBatch(), func(wr *write) bool { return !wr.large })
		large.fill(q, 0, func(wr *write) bool { return wr.large && !w.largeUpload }) // two on one link would both be late
	}
	w.noteFlush(small, large)
	w.fly(small)
	w.fly(large)
}

// uploadTime returns how long some bytes take on this node's link.
func (w *Writer) uploadTime(bytes int64) time.Duration {
	speed, _ := w.Client.UploadSpeed()
	return time.Duration(float64(bytes) / speed * float64(time.Second))
}

// fullBatch returns the size at which a segment is full.
func (w *Writer) fullBatch() int64 {
	speed, measured := w.Client.UploadSpeed()
	full := max(int64(speed*longestUpload.Seconds()), leastBatch)
	if !measured {
		return min(full, firstBatch)
	}
	return full
}

// isLarge reports whether a write is more than a segment should hold.
func (w *Writer) isLarge(bytes int64) bool { return bytes > 2*max(w.fullBatch(), firstBatch) }

// fly commits a batch on this node's lanes, unless it is empty. w.mu must be held.
func (w *Writer) fly(b batch) {
	if b.empty() {
		return
	}
	now := time.Now()
	for _, wr := range b.writes {
		wr.flushed = now
		w.meter.held.Observe(now.Sub(wr.queuedAt).Seconds())
	}
	if w.flights == 0 {
		w.progressed = now
	}
	w.flights++
	w.linkFree = now.Add(w.linkBusy() + w.uploadTime(b.size))
	w.uploading += b.size
	w.largeUpload = w.largeUpload || b.large
	w.meter.flushes.Inc()
	uploaded := sync.OnceFunc(func() {
		w.mu.Lock()
		defer w.mu.Unlock()
		w.uploading -= b.size
		w.largeUpload = w.largeUpload && !b.large
		w.ease()
	})
	yields := w.owedBytes > 0 || !w.draining // to a rescue, since one may yet come
	w.carry(b, commit.Writer{Node: w.Self}, func(ctx context.Context, rows segment.Slice, received Receipt) (Outcome, error) {
		received(0)
		ctx, cancel := context.WithCancel(ctx)
		defer cancel()
		if yields {
			defer context.AfterFunc(w.aside, cancel)()
		}
		id, err := w.store(ctx, rows, uploaded)
		if err != nil && errors.Is(ctx.Err(), context.DeadlineExceeded) {
			w.Log.Warn("cannot commit a segment", "err", err)
			w.lanes.doubt()
		}
		uploaded()
		w.mu.Lock()
		defer w.mu.Unlock()
		if err == nil && !b.large {
			w.paces.observe(time.Since(now), b.size)
		}
		w.flights--
		w.progressed = time.Now()
		w.ease()
		return Outcome{ID: id}, err
	})
}
