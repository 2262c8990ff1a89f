package ingest

import (
	"context"
	"fmt"
	"slices"
	"time"

	"pail/internal/base/round"
	"pail/internal/health"
	"pail/internal/store/commit"
	"pail/internal/store/segment"
)

// entrustEvery is how long a draining node waits for its buffered writes before it gives them to one more peer.
const entrustEvery = 3 * time.Second

// Drain refuses new writes, and returns when the others are committed or have failed. It counts on no
// peer, since they may have forgotten this node already. It fails only if it leaves an acknowledged write.
func (w *Writer) Drain(ctx context.Context) error {
	began := time.Now()
	entrusted := 0
	for ctx.Err() == nil {
		w.mu.Lock()
		w.draining = true
		freed := w.freed.Next()
		drained := len(w.pending) == 0
		waiting := len(w.queue) > 0
		w.mu.Unlock()
		if drained {
			return nil
		}
		if waiting {
			w.takeOwnTurn()
		}
		if int(time.Since(began)/entrustEvery) > entrusted {
			w.entrust(entrusted)
			entrusted++
		}
		round.Wait(ctx, freed, longestCollection)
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

// putOwedFirst moves the acknowledged writes to the front of the queue, since the others' senders can try again. w.mu must be held.
func (w *Writer) putOwedFirst() {
	var owed, others []*write
	for _, wr := range w.queue {
		if wr.acknowledged {
			owed = append(owed, wr)
		} else {
			others = append(others, wr)
		}
	}
	w.queue = append(owed, others...)
}

// entrust hands a copy of what this node owes to its nth live peer. It may be this node that has lost the bucket, and has yet
// to find out. If the peer refuses, nothing is queued again: more uploads of the same writes would crowd a link that is only slow.
func (w *Writer) entrust(n int) {
	peers := slices.DeleteFunc(slices.Clone(w.Zone.Ranking()), func(p commit.Writer) bool {
		return p.Node == w.Self || w.Health.State(p.Node) != health.Alive
	})
	w.mu.Lock()
	defer w.mu.Unlock()
	owed := w.owed()
	if len(peers) == 0 || len(owed) == 0 {
		return
	}
	var rows segment.Slice
	for _, wr := range owed {
		wr.holders++
		rows.Append(wr.rows, segment.Everything)
	}
	w.tasks.Go(func() {
		ctx, cancel := context.WithTimeout(w.life, Timeout+w.FlushInterval)
		defer cancel()
		id, err := w.Zone.Hand(ctx, peers[n%len(peers)], rows, func() {})
		w.mu.Lock()
		defer w.mu.Unlock()
		for _, wr := range owed {
			if err == nil {
				w.finish(wr, id, nil)
			}
			w.release(wr)
		}
	})
}
