package bucket

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"pail/internal/base/round"
)

const (
	// overdueAfter is how long a call may seem to hang, or fail again and again, before a person should know.
	overdueAfter = 2 * time.Second
	// firstReplyTimeout takes the place of attemptTimeout until the store has answered anything.
	firstReplyTimeout = 7 * time.Second

	lookEvery   = 250 * time.Millisecond
	repeatEvery = 5 * time.Second
)

// Watch notices when a Client's calls get nowhere. The Client goes on trying, so
// whoever can tell a person, or give up, asks the Watch. It times each call by
// itself: a job may take any time as long as its calls are answered.
//
// The zero value is ready, and a nil Watch notices nothing.
type Watch struct {
	answered atomic.Bool

	mu      sync.Mutex
	overdue map[*callState]Trouble
	denied  Trouble // the last call that ended with ErrDenied
}

// callState is what a Watch knows of a call. Only the call's goroutine uses it.
type callState struct {
	began  time.Time
	listed bool
	// waited is how long it has slept up to asleepSince. That leaves out the time by which it woke late, as in a paused process.
	waited      time.Duration
	asleepSince time.Time
	sleepsFor   time.Duration
}

// sleep notes that the call is about to wait for up to some time, and returns that.
func (s *callState) sleep(most time.Duration) time.Duration {
	now := time.Now()
	s.waited += min(now.Sub(s.asleepSince), s.sleepsFor)
	s.asleepSince, s.sleepsFor = now, most
	return most
}

// Trouble is a call that is overdue, or has just been denied.
type Trouble struct {
	Call  string
	Since time.Time
	// Err is how its last attempt failed, or nil if all of them hang.
	Err error
	// Hopeless means that it has gone on for longer than one attempt ever may, while the process was running.
	Hopeless bool
}

// Error says what failed, and leaves it to Diagnose to say why.
func (t *Trouble) Error() string {
	waited := time.Since(t.Since).Round(time.Second)
	switch {
	case t.Err == nil:
		return fmt.Sprintf("%s has had no reply for %s", t.Call, waited)
	case errors.Is(t.Err, ErrDenied):
		return fmt.Sprintf("%s: %v", t.Call, t.Err)
	}
	return fmt.Sprintf("%s has been failing for %s: %v", t.Call, waited, t.Err)
}

func (t *Trouble) Unwrap() error { return t.Err }

// waiting notes that a call has no definite reply yet.
func (w *Watch) waiting(state *callState, what call, failure error) {
	state.sleep(0)
	waited := state.waited
	if w == nil || waited < hangTime(what.size)+overdueAfter {
		return
	}
	timeout := firstReplyTimeout
	if w.answered.Load() {
		timeout = attemptTimeout(what.size)
	}
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.overdue == nil {
		w.overdue = map[*callState]Trouble{}
	}
	w.overdue[state] = Trouble{Call: what.String(), Since: state.began, Err: failure, Hopeless: waited > timeout}
	state.listed = true
}

// replied notes a call's definite reply.
func (w *Watch) replied(what call, err error) {
	if w == nil {
		return
	}
	if !w.answered.Load() {
		w.answered.Store(true)
	}
	if errors.Is(err, ErrDenied) {
		w.mu.Lock()
		defer w.mu.Unlock()
		w.denied = Trouble{Call: what.String(), Since: time.Now(), Err: err}
	}
}

// ended forgets a call.
func (w *Watch) ended(state *callState) {
	if state.listed {
		w.mu.Lock()
		defer w.mu.Unlock()
		delete(w.overdue, state)
	}
}

// Trouble returns the worst of the present troubles, or nil.
func (w *Watch) Trouble() *Trouble {
	if w == nil {
		return nil
	}
	w.mu.Lock()
	defer w.mu.Unlock()
	var worst *Trouble
	for _, t := range w.overdue {
		if t.Hopeless {
			return &t
		}
		if worst == nil || t.Since.Before(worst.Since) {
			worst = &t
		}
	}
	if worst == nil && time.Since(w.denied.Since) < repeatEvery {
		return new(w.denied)
	}
	return worst
}

// Run calls report as soon as there is trouble, again every few seconds while
// there is, and with nil once it has passed. It returns when ctx ends.
func (w *Watch) Run(ctx context.Context, report func(*Trouble)) {
	for round.Rest(ctx, lookEvery) {
		for t := w.Trouble(); t != nil; {
			report(t)
			if !round.Sleep(ctx, repeatEvery) {
				return
			}
			t = w.Trouble()
			if t == nil {
				report(nil)
			}
		}
	}
}
