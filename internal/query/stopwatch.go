package query

import (
	"sync"
	"time"

	"pail/internal/base/refusal"
)

const (
	// A scan counts as computing while it has a twentieth of a core or more. Replicas report that
	// every second, so no report speaks for more than longestLap.
	leastShare = 20
	longestLap = 2 * time.Second
	// mayLose is how much of its time a query can have lost, and still be to blame for running out of it.
	mayLose = queryTimeout / 10
)

var (
	errOutOfTime = refusal.Unavailable.Errorf("the query ran out of its %s, having lost time to the bucket, to other nodes or to other queries: try again", queryTimeout)
	errTooLong   = refusal.OverLimit.Errorf("the query passed the time limit of %s", queryTimeout)
)

// stopwatch measures for how long one run of a query has been computing, on any node. The
// rest of the query's time was lost: to waiting, or to earlier runs whose work was thrown away.
type stopwatch struct {
	mu       sync.Mutex
	computed time.Duration
	until    time.Time // up to which the time is accounted for
	scans    int       // under way. While there are none, this node computes
}

func startStopwatch() *stopwatch { return &stopwatch{until: time.Now()} }

// scanning notes that so many scans have begun, or have ended if the number is negative.
func (w *stopwatch) scanning(scans int) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.scans == 0 {
		w.computed += time.Since(w.until)
		w.until = time.Now()
	}
	w.scans += scans
	if w.scans == 0 {
		w.until = time.Now()
	}
}

// spent notes CPU that a scan has just used.
func (w *stopwatch) spent(cpu time.Duration) {
	w.mu.Lock()
	defer w.mu.Unlock()
	open := min(time.Since(w.until), longestLap)
	counted := min(leastShare*cpu, open)
	w.computed += counted
	w.until = time.Now().Add(counted - open) // other scans may yet account for the rest
}

// reset forgets the work so far, which has to be done again.
func (w *stopwatch) reset() {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.computed = 0
}

// stop ends the run.
func (w *stopwatch) stop() { w.scanning(1) }

// timeout returns the error of a query that has run out of time in this run. It is final only if a retry would too.
func (w *stopwatch) timeout() error {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.computed >= queryTimeout-mayLose {
		return errTooLong
	}
	return errOutOfTime
}
