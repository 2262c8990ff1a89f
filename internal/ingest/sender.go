package ingest

import (
	"context"
	"time"

	"pail/internal/base/round"
	"pail/internal/health"
	"pail/internal/store/commit"
)

// emptyCues is how many cues in a row a sender may have nothing for before it wants no
// more. Asking again costs one call, as a cue does. So an idle ingester costs nothing.
const emptyCues = 2

// askedAtOnce is how many ingesters must be silent before a sender flushes by itself.
const askedAtOnce = 8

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
	var asked time.Time
	for ctx.Err() == nil {
		w.mu.Lock()
		queued := w.queued.Next()
		left := w.sender.left.Next()
		waiting := len(w.queue) > 0
		alone := w.sender.alone()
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
	type dispatcher struct {
		commit.Writer
		sinceTurn time.Duration
	}
	began := time.Now()
	s, err := health.Ask(ctx, w.asks, w.dispatchers(), func(ctx context.Context, to commit.Writer) (dispatcher, error) {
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
	missed := len(w.queue) > 0 && min(time.Since(w.queue[0].queuedAt), time.Since(w.sender.lastCue)) > s.sinceTurn+w.late()
	if missed && s.Node != w.Self {
		w.handTo(s.Writer, w.fullBatch()/2)
	}
}

// dispatchers returns the first few ingesters that are alive, up to this one, which always answers.
func (w *Writer) dispatchers() (alive []commit.Writer) {
	for _, p := range w.Zone.Ranking() {
		if w.Health.State(p.Node) == health.Alive {
			alive = append(alive, p)
		}
		if p.Node == w.Self || len(alive) == askedAtOnce {
			break
		}
	}
	return alive
}

// flushAlone gives this node a turn in which nobody is cued, and waits until the next is due.
func (w *Writer) flushAlone(ctx context.Context) {
	changed := w.lanes.changed.Next()
	var answer Answer
	w.Turn(Turn{Dispatcher: w.Self, Insist: true}, func(a Answer) { answer = a })
	if answer.State != Opening {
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
