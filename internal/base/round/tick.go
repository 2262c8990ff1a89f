package round

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

// The times between two ticks.
const (
	BusyTick = 100 * time.Millisecond
	IdleTick = time.Second
)

// Tick is the one timer of a process's housekeeping. Waking costs an idle process more than all its chores do, so they
// wait for the same ticks, with Rest, Doze or Nap. Ticks come every BusyTick from when Work is called until it has not
// been for an IdleTick, and otherwise every IdleTick. A chore is woken by the tick that is nearest to its time.
//
// A late tick does not count as work: on a machine with too many idle processes, each would then wake ten times as often.
// With a context that has no Tick, each of those waits has a timer of its own. See journal/one-tick.md.
type Tick struct {
	worked  atomic.Bool // since the last tick
	idle    atomic.Bool
	stirred Broadcast // when work has ended an idle time

	mu     sync.Mutex
	chores []*chore
}

// chore is one wait for a tick.
type chore struct {
	due   time.Time
	woken chan struct{}
	late  time.Duration // of the tick that woke it
}

type tickKey struct{}

// Context returns a context in which chores wait for t.
func (t *Tick) Context(ctx context.Context) context.Context {
	return context.WithValue(ctx, tickKey{}, t)
}

func tickOf(ctx context.Context) *Tick {
	t, _ := ctx.Value(tickKey{}).(*Tick)
	return t
}

// Work notes that the process has something to do. It is cheap enough for every piece of work.
func (t *Tick) Work() {
	if !t.worked.Load() && !t.worked.Swap(true) && t.idle.Swap(false) {
		t.stirred.Notify()
	}
}

// Run ticks until ctx ends.
func (t *Tick) Run(ctx context.Context) {
	var lastWork time.Time
	period := BusyTick
	timer := time.NewTimer(period)
	defer timer.Stop()
	for due := time.Now().Add(period); ; due = time.Now().Add(period) {
		timer.Reset(period)
		stirred := t.stirred.Next()
		if period == IdleTick && t.worked.Load() { // it came as the process fell idle
			t.idle.Store(false)
			t.stirred.Notify()
			period = BusyTick
			continue
		}
		select {
		case <-ctx.Done():
			return
		case <-stirred:
			period = BusyTick
			continue
		case <-timer.C:
		}
		now := time.Now()
		if t.worked.Swap(false) {
			lastWork = now
		}
		if now.Sub(lastWork) >= IdleTick {
			period = IdleTick
		} else {
			period = BusyTick
		}
		t.idle.Store(period == IdleTick)
		t.wake(now.Add(period/2), now.Sub(due))
	}
}

// wake ends the waits that are due by some time.
func (t *Tick) wake(by time.Time, late time.Duration) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.chores = slices.DeleteFunc(t.chores, func(c *chore) bool {
		if c.due.After(by) {
			return false
		}
		c.late = late
		close(c.woken)
		return true
	})
}

// await waits for the tick that is nearest to d from now, or for a or b. It returns how late that tick was, if it came.
func (t *Tick) await(ctx context.Context, d time.Duration, a, b <-chan struct{}) (late time.Duration) {
	c := &chore{due: time.Now().Add(d), woken: make(chan struct{})}
	t.mu.Lock()
	t.chores = append(t.chores, c)
	t.mu.Unlock()
	select {
	case <-c.woken:
		return c.late
	case <-a:
	case <-b:
	case <-ctx.Done():
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	t.chores = slices.DeleteFunc(t.chores, func(other *chore) bool { return other == c })
	return 0
}

// Doze is Wait for housekeeping, and for two channels, which may be nil. It may end half a tick before or after d, and lasts until the next tick at least.
func Doze(ctx context.Context, a, b <-chan struct{}, d time.Duration) bool {
	if t := tickOf(ctx); t != nil {
		t.await(ctx, d, a, b)
		return ctx.Err() == nil
	}
	return WaitForEither(ctx, a, b, d)
}

// Rest is Sleep for housekeeping. See Doze.
func Rest(ctx context.Context, d time.Duration) bool { return Doze(ctx, nil, nil, d) }

// Nap is Rest, and also returns how late the timer fired that ended it.
func Nap(ctx context.Context, d time.Duration) (late time.Duration, live bool) {
	if t := tickOf(ctx); t != nil {
		late = t.await(ctx, d, nil, nil)
		return late, ctx.Err() == nil
	}
	began := time.Now()
	live = Sleep(ctx, d)
	return time.Since(began) - d, live
}

// SleepOrIdle is Sleep while the process works. While it is idle, it returns with the next tick, or as soon as work begins.
func SleepOrIdle(ctx context.Context, d time.Duration) bool {
	if t := tickOf(ctx); t != nil {
		if stirred := t.stirred.Next(); t.idle.Load() {
			return Doze(ctx, stirred, nil, 0)
		}
	}
	return Sleep(ctx, d)
}
