package ingest

import (
	"context"
	"time"

	"pail/internal/base/round"
)

// emptyCues is how many cues in a row a sender may have nothing for before it wants no
// more. Asking again costs one call, as a cue does. So an idle ingester costs nothing.
const emptyCues = 2

// sender is the state of an ingester as one whose queue the flushers collect.
type sender struct {
	// cuesLeft is zero unless a scheduler has it on its list.
	cuesLeft int
	lastCue  time.Time
	left     round.Broadcast
}

// late is how far past its time a turn must be before a sender asks again.
func (w *Writer) late() time.Duration { return w.FlushInterval / 4 }

// askWhenNotCued asks for turns whenever writes are queued and no cue is coming: because this
// node has been idle, or because the scheduler has gone.
func (w *Writer) askWhenNotCued(ctx context.Context) {
	var asked time.Time
	for ctx.Err() == nil {
		w.mu.Lock()
		queued := w.queued.Next()
		left := w.sender.left.Next()
		waiting := len(w.queue) > 0
		var wait time.Duration
		if w.sender.cuesLeft > 0 {
			wait = w.FlushInterval + w.late() - min(time.Since(w.sender.lastCue), time.Since(asked))
		}
		w.mu.Unlock()
		switch {
		case wait > 0:
			round.Wait(ctx, left, wait)
		case !waiting:
			round.Wait(ctx, queued, time.Hour)
		default:
			asked = time.Now()
			w.askForTurns(ctx)
		}
	}
}

func (w *Writer) askForTurns(ctx context.Context) {
	w.mu.Lock()
	w.sender.cuesLeft = emptyCues
	w.mu.Unlock()
	for c := w.candidates(); c.next(); {
		if c.silent == maxSilent {
			w.flushAlone(ctx)
			return
		}
		asking, cancel := context.WithTimeout(ctx, c.timeout())
		sinceTurn, err := w.Zone.Ask(asking, c.peer)
		cancel()
		if err != nil {
			c.failed(err)
			continue
		}
		w.mu.Lock()
		defer w.mu.Unlock()
		// A turn has passed this node by though it had asked, so the flushers do not know it or cannot call it.
		missed := len(w.queue) > 0 && min(time.Since(w.queue[0].queuedAt), time.Since(w.sender.lastCue)) > sinceTurn+w.late()
		if missed && c.peer.Node != w.Self {
			w.handTo(c.peer, w.fullBatch()/2)
		}
		return
	}
}

// flushAlone commits this node's queue, since the others are silent. It
// cues nobody: if all are merely slow, many nodes are doing this.
func (w *Writer) flushAlone(ctx context.Context) {
	for deadline := time.Now().Add(silenceOfAll); time.Now().Before(deadline); {
		changed := w.lanes.changed.Next()
		var answer Answer
		w.Turn(Turn{Scheduler: w.Self, Insist: true}, func(a Answer) { answer = a })
		if answer.State != Opening || !round.Wait(ctx, changed, time.Until(deadline)) {
			return
		}
	}
}

// Cue hands this node's queue to a flusher.
func (w *Writer) Cue(cue Cue) Cued {
	if w.standsBy(cue.Flusher.Node) {
		w.lanes.want()
	}
	w.mu.Lock()
	defer w.mu.Unlock()
	leaving := w.cued()
	// Two that collect at once must not swap their rows.
	return Cued{Sending: w.collecting == nil && w.handTo(cue.Flusher, cue.MaxBytes), Leaving: leaving}
}

// cued notes that a turn has come, and reports whether this node wants no more. w.mu must be held.
func (w *Writer) cued() (leaving bool) {
	s := &w.sender
	s.lastCue = time.Now()
	switch {
	case s.cuesLeft == 0:
	case len(w.queue) > 0:
		s.cuesLeft = emptyCues
	case s.cuesLeft == 1:
		s.cuesLeft = 0
		s.left.Notify()
	default:
		s.cuesLeft--
	}
	return s.cuesLeft == 0
}
