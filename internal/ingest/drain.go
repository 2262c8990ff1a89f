package ingest

import (
	"context"
	"fmt"
	"slices"
	"time"

	"pail/internal/base/round"
	"pail/internal/health"
	"pail/internal/store/commit"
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

// entrust hands what this node owes to its nth live peer, wherever else it is
// on its way. It may be this node that has lost the bucket, and has yet to find out.
func (w *Writer) entrust(n int) {
	peers := slices.DeleteFunc(slices.Clone(w.Zone.Ranking()), func(p commit.Writer) bool {
		return p.Node == w.Self || w.Health.State(p.Node) != health.Alive
	})
	if len(peers) == 0 {
		return
	}
	w.mu.Lock()
	defer w.mu.Unlock()
	var b batch
	for _, wr := range w.owed() {
		b.add(wr)
	}
	w.queue = slices.DeleteFunc(w.queue, func(wr *write) bool { return wr.acknowledged })
	w.hand(peers[n%len(peers)], b)
}
