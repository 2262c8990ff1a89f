package ingest

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"pail/internal/base/round"
	"pail/internal/health"
	"pail/internal/store/commit"
	"pail/internal/store/segment"
)

const (
	// mostOwed bounds the bytes that are acknowledged and not committed, which a node must commit if it has to shut
	// down. It does not go by the link or the store, since either may turn slow just after an acknowledgement.
	mostOwed = 512 << 10
	// rescueAfter is how long a draining node waits for what it owes, before it sets all other uploads aside.
	rescueAfter = time.Second
	// entrustEvery is how long it waits before it gives what it owes to one more peer.
	entrustEvery = 3 * time.Second
)

// Drain refuses new writes, and returns when the others are committed or have failed. It counts on no
// peer, since they may have forgotten this node already. It fails only if it leaves an acknowledged write.
func (w *Writer) Drain(ctx context.Context) error {
	var rescuer sync.WaitGroup
	defer rescuer.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	rescuer.Go(func() { w.rescue(ctx) })

	began := time.Now()
	entrusted := 0
	for ctx.Err() == nil {
		w.mu.Lock()
		w.draining = true
		freed := w.freed.Next()
		drained := len(w.pending) == 0
		w.mu.Unlock()
		if drained {
			return nil
		}
		w.queued.Notify()
		if int(time.Since(began)/entrustEvery) > entrusted {
			w.lanes.doubtStuck() // a rescue has no timeout that would
			w.entrust(entrusted)
			entrusted++
		}
		round.Wait(ctx, freed, lookAgain)
	}
	w.mu.Lock()
	defer w.mu.Unlock()
	if left := len(w.owed()); left > 0 {
		return fmt.Errorf("%d buffered writes were acknowledged and may be lost, since the bucket did not take them: %w", left, context.Cause(ctx))
	}
	return nil
}

// owed returns the writes that are acknowledged and not committed. w.mu must be held.
func (w *Writer) owed() []*write {
	return slices.DeleteFunc(slices.Clone(w.pending), func(wr *write) bool { return !wr.acknowledged || wr.finished() })
}

// rescue commits what this node still owes after a while, wherever else that is on its way. It goes as one
// segment that has the link to itself, and all the time that is left. The senders of other writes can try again.
func (w *Writer) rescue(ctx context.Context) {
	if !round.Sleep(ctx, rescueAfter) {
		return
	}
	var hasty sync.WaitGroup
	defer hasty.Wait()
	if w.lanes.choose(nil) == nil { // there may be no time to wait for one, and then to upload
		hasty.Go(func() {
			w.commitOwed(func(rows segment.Slice) (commit.ID, error) { return w.storeOnNewLane(ctx, rows) })
		})
	}
	w.commitOwed(func(rows segment.Slice) (commit.ID, error) {
		w.setUploadsAside()
		w.lanes.want()
		return w.store(ctx, rows, func() {})
	})
}

// rescuing reports whether other uploads must wait. w.mu must be held.
func (w *Writer) rescuing() bool { return w.owedBytes > 0 && w.aside.Err() != nil }

// entrust hands a copy of what this node owes to its nth live peer. It may be this node that has lost the bucket, and has yet to find out.
func (w *Writer) entrust(n int) {
	peers := w.others(health.Alive)
	if len(peers) == 0 {
		return
	}
	w.tasks.Go(func() {
		w.commitOwed(func(rows segment.Slice) (commit.ID, error) {
			ctx, cancel := context.WithTimeout(w.life, Timeout+w.FlushInterval)
			defer cancel()
			return w.insist(ctx, peers[n%len(peers)], rows)
		})
	})
}

// insist hands rows to one peer until it takes them.
func (w *Writer) insist(ctx context.Context, to commit.Writer, rows segment.Slice) (commit.ID, error) {
	for ctx.Err() == nil {
		outcome, err := w.Zone.Hand(ctx, to, rows, Terms{ReceiptAfter: ReceiptAfter}, func(time.Duration) {})
		if err != nil || !outcome.Declined {
			return outcome.ID, err
		}
		w.untilRoom(ctx, to)
	}
	return commit.ID{}, context.Cause(ctx)
}

// commitOwed stores a copy of what this node owes, if that is anything. After a
// failure nothing is queued again, since the writes are still wherever they were.
func (w *Writer) commitOwed(store func(segment.Slice) (commit.ID, error)) {
	w.mu.Lock()
	owed := w.owed()
	rows := hold(owed)
	w.mu.Unlock()
	if len(owed) == 0 {
		return
	}
	id, err := store(rows)
	w.mu.Lock()
	defer w.mu.Unlock()
	for _, wr := range owed {
		if err == nil {
			w.finish(wr, id, nil)
		}
		w.release(wr)
	}
}
