package rules

import (
	"context"
	"sync/atomic"
	"time"

	"pail/internal/base/round"
	"pail/internal/signal"
)

const (
	// deletedWork is how long a deleted group may work on the evaluations from before that.
	deletedWork = 30 * time.Second
	// Waiting for memory counts as work, so that slow groups soon make way. But it leaves leastWork, which is enough for the quick ones.
	leastWork = 3 * time.Second
	// It gets as long again if the store has stalled meanwhile, up to maxRenewals times, since its own load may be why.
	// A time in which its scans mostly waited for the store is not one of those, for up to removedTimeout.
	maxRenewals = 3
	stallAfter  = 2 * time.Second
)

// grace is what a deleted group has used of its time.
type grace struct {
	used     time.Duration
	stalls   int64 // the node's, when that began
	renewals int
	// stuck is for how long besides that its scans have waited for the store, and excused is how much earlier time did not count.
	stuck, excused time.Duration
}

// isLeft reports whether the group may go on, once its node has met so many stalls.
func (g *grace) isLeft(stalls int64) bool {
	switch {
	case g.used < deletedWork:
	case g.stuck >= g.used && g.excused+g.stuck < removedTimeout:
		*g = grace{stalls: stalls, renewals: g.renewals, excused: g.excused + g.stuck + g.used}
	case (stalls > g.stalls || g.stuck > 0) && g.renewals < maxRenewals:
		*g = grace{stalls: stalls, renewals: g.renewals + 1, excused: g.excused + g.stuck}
	}
	return g.used < deletedWork
}

// limit returns a context that ends when the time is used up. The seconds in which scans wait for the store do not count.
func (g *grace) limit(ctx context.Context) (_ context.Context, done func()) {
	var last, seconds atomic.Int64
	ctx = signal.WatchStuck(ctx, func() {
		if now := time.Now().Unix(); last.Swap(now) < now {
			seconds.Add(1)
		}
	})
	began, allowed, most := time.Now(), deletedWork-g.used, max(removedTimeout-g.excused-g.stuck, 0)
	stuck := func() time.Duration { return min(time.Duration(seconds.Load())*time.Second, time.Since(began), most) }
	ctx, cancel := context.WithCancelCause(ctx)
	var watcher round.Group
	watcher.Go(func() error {
		for left := allowed; left > 0 && round.Sleep(ctx, left); {
			left = allowed + stuck() - time.Since(began)
		}
		cancel(context.DeadlineExceeded)
		return nil
	})
	return ctx, func() {
		cancel(nil)
		_ = watcher.Wait() // it fails only by a panic, which is logged
		waited := stuck()
		g.stuck += waited
		g.used -= waited
	}
}

// noteWait counts the time since a group began to wait for memory, but leaves it leastWork.
func (r *runner) noteWait(deleted bool, began time.Time) {
	r.use(deleted, min(time.Since(began), max(deletedWork-leastWork-r.grace.used, 0)))
}

// noteWork counts the time since a group began to work.
func (r *runner) noteWork(deleted bool, began time.Time) { r.use(deleted, time.Since(began)) }

func (r *runner) use(deleted bool, took time.Duration) {
	r.grace.used += took
	if !deleted {
		r.grace = grace{stalls: r.stalls.Load()}
	}
}

// countStall counts a call to the store if it has failed or was slow, and reports whether it has. Every group may have waited for that.
func (r *Ruler) countStall(began time.Time, err error) bool {
	stalled := err != nil || time.Since(began) > stallAfter
	if stalled {
		r.stalls.Add(1)
	}
	return stalled
}

// noteStall also takes such a call for a sign of an outage.
func (r *Ruler) noteStall(began time.Time, err error) {
	if r.countStall(began, err) {
		r.noteTrouble(began, err != nil)
	}
}
