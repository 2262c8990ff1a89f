package ingest

import (
	"context"
	"slices"
	"time"

	"pail/internal/base/round"
	"pail/internal/health"
	"pail/internal/store/commit"
)

// emptyCues is how many cues in a row a sender may have nothing for before it wants no
// more. Asking again costs one call, as a cue does. So an idle ingester costs nothing.
const emptyCues = 2

// askedAtOnce is how many ingesters must be silent before a sender flushes by itself.
const askedAtOnce = 6

// doubtAfter is how far past its time a turn must be before a sender looks whether its dispatcher is at fault.
const doubtAfter = time.Second

// sender is the state of an ingester as one whose queue the flushers collect.
type sender struct {
	// cuesLeft is zero unless a dispatcher has it on its list.
	cuesLeft int
	lastCue  time.Time
	left     round.Broadcast
	// lost is how many hand-overs in a row have not arrived. Until aloneUntil, there are no more.
	lost       int
	lastLost   time.Time
	aloneUntil time.Time
}

// goAlone has this node flush its own writes for a while.
func (s *sender) goAlone() {
	s.aloneUntil = time.Now().Add(health.DeadAfter)
	s.cuesLeft = 0
	s.left.Notify()
}

func (s *sender) alone() bool { return time.Now().Before(s.aloneUntil) }

// late is how far past its time a turn must be before a sender asks again.
func (w *Writer) late() time.Duration { return w.FlushInterval / 4 }

// askWhenNotCued asks for turns whenever writes are queued and no cue is coming: because this
// node has been idle, or because the dispatcher has gone.
func (w *Writer) askWhenNotCued(ctx context.Context) {
	var asked, doubted time.Time
	for ctx.Err() == nil {
		w.mu.Lock()
		queued := w.queued.Next()
		left := w.sender.left.Next()
		waiting := len(w.queue) > 0
		alone := w.sender.alone()
		uncued := w.uncued()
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
		case alone:
			w.flushAlone(ctx)
		case min(uncued, time.Since(doubted)) > w.FlushInterval+doubtAfter:
			w.doubtDispatcher(ctx, uncued)
			doubted = time.Now()
		default:
			asked = time.Now()
			w.askForTurns(ctx)
		}
	}
}

// uncued returns how long writes have been queued without a cue. w.mu must be held.
func (w *Writer) uncued() time.Duration {
	if len(w.queue) == 0 {
		return 0
	}
	return min(time.Since(w.queue[0].queuedAt), time.Since(w.sender.lastCue))
}

// doubtDispatcher offers a turn in which nobody is cued. If no ingester can take it, all are waiting for
// the store, and one more flusher would not help. If one does and still no cue comes, this node goes alone.
func (w *Writer) doubtDispatcher(ctx context.Context, uncued time.Duration) {
	since := time.Now().Add(-uncued)
	if _, taken := w.offerTurn(ctx, Turn{Dispatcher: w.Self}, &since); !taken {
		return
	}
	round.Sleep(ctx, 2*longestCollection)
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.uncued() > uncued {
		w.sender.goAlone()
	}
}

func (w *Writer) askForTurns(ctx context.Context) {
	w.mu.Lock()
	w.sender.cuesLeft = emptyCues
	draining := w.draining
	w.mu.Unlock()
	type dispatcher struct {
		commit.Writer
		sinceTurn time.Duration
	}
	began := time.Now()
	s, err := health.Ask(ctx, w.asks, w.dispatchers(draining), func(ctx context.Context, to commit.Writer) (dispatcher, error) {
		sinceTurn, err := w.Zone.Ask(ctx, to)
		return dispatcher{to, sinceTurn}, err
	})
	w.mu.Lock()
	defer w.mu.Unlock()
	if err != nil {
		if time.Since(began) >= health.SuspectAfter { // they were silent and did not just refuse, so the rest would be as slow to try
			w.sender.goAlone()
		}
		return
	}
	// A turn has passed this node by though it had asked, so the flushers do not know it or cannot call it.
	missed := w.uncued() > s.sinceTurn+w.late()
	if missed && s.Node != w.Self {
		w.handTo(s.Writer, w.fullBatch()/2)
	}
}

// dispatchers returns the first few ingesters that are alive, up to this one, which always answers.
// One that is draining comes last, so that it has somebody to hand its writes to if it has lost the bucket.
func (w *Writer) dispatchers(draining bool) (alive []commit.Writer) {
	ranking := w.Zone.Ranking()
	if draining {
		self := rankOf(ranking, w.Self)
		ranking = slices.Concat(ranking[:self], ranking[self+1:], ranking[self:self+1])
	}
	for _, p := range ranking {
		if w.Health.State(p.Node) == health.Alive {
			alive = append(alive, p)
		}
		if p.Node == w.Self || len(alive) == askedAtOnce {
			break
		}
	}
	return alive
}

// takeOwnTurn gives this node a turn in which nobody is cued.
func (w *Writer) takeOwnTurn() (state State) {
	w.Turn(Turn{Dispatcher: w.Self, Insist: true}, func(a Answer) { state = a.State })
	return state
}

// flushAlone takes a turn, and waits until the next is due.
func (w *Writer) flushAlone(ctx context.Context) {
	changed := w.lanes.changed.Next()
	if w.takeOwnTurn() != Opening {
		changed = nil
	}
	round.Wait(ctx, changed, w.FlushInterval)
}

// Cue hands this node's queue to a flusher.
func (w *Writer) Cue(cue Cue) Cued {
	if w.standsBy(cue.Flusher.Node) {
		w.lanes.want()
	}
	w.mu.Lock()
	defer w.mu.Unlock()
	leaving := w.cued()
	if w.collecting != nil || w.sender.alone() { // two that collect at once must not swap their rows
		return Cued{Leaving: leaving}
	}
	return Cued{Sending: w.handTo(cue.Flusher, cue.MaxBytes), Leaving: leaving}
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
