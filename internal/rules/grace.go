package rules

import (
	"context"
	"time"

	"pail/internal/signal"
)

const (
	// deletedWork is how long a deleted group may work on the evaluations from before that.
	deletedWork = 30 * time.Second
	// It gets as long again if the store has stalled meanwhile, up to maxRenewals times, since its own load may be why.
	maxRenewals = 3
	stallAfter  = 2 * time.Second
)

// grace is what a deleted group has used of its time.
type grace struct {
	used     time.Duration
	stalls   int64 // the node's, when that began
	renewals int
}

// isLeft reports whether the group may go on, once its node has met so many stalls.
func (g *grace) isLeft(stalls int64) bool {
	if g.used >= deletedWork && stalls > g.stalls && g.renewals < maxRenewals {
		*g = grace{stalls: stalls, renewals: g.renewals + 1}
	}
	return g.used < deletedWork
}

// noteWork counts the time since a group began to work, or to wait for the memory to.
func (r *runner) noteWork(deleted bool, began time.Time) {
	r.grace.used += time.Since(began)
	if !deleted {
		r.grace = grace{stalls: r.stalls.Load()}
	}
}

// noteStall counts a call to the store if it has failed or was slow. Every group may have waited for that.
func (r *Ruler) noteStall(began time.Time, err error) {
	if err != nil || time.Since(began) > stallAfter {
		r.stalls.Add(1)
	}
}

// watched is a Backend that tells a runner how its commits fare.
type watched struct {
	Backend
	runner *runner
}

func (w watched) Commit(ctx context.Context, writes ...signal.Write) error {
	began := time.Now()
	err := w.Backend.Commit(ctx, writes...)
	w.runner.noteStall(began, err)
	if err != nil && (ctx.Err() == nil || time.Since(began) > stallAfter) { // it cannot end until the store works
		w.runner.grace.renewals = 0
	}
	return err
}
