// Package hedge holds the two things that every second attempt depends on, whether it goes
// to the bucket or to a peer: how long is too long, and how many can be afforded.
package hedge

import (
	"slices"
	"sync"
	"time"
)

const (
	// A call is late once it is slower than lateQuantile of the recent ones, or than
	// lateMedians times their median: a burst of stalls must not teach a node to wait for stalls.
	lateQuantile = 0.92
	lateMedians  = 4
	// Soonest is the least time after which any call is late.
	Soonest = 15 * time.Millisecond

	recentSamples = 256
	refreshEvery  = 16 // samples

	// A destination earns extraPerCall attempts with each call, and one in each second besides,
	// so that a quiet caller is never left without. It can save up Burst.
	extraPerCall = 0.2
	Burst        = 30
)

// Latency follows how long one kind of call takes.
type Latency struct {
	mu      sync.Mutex
	samples [recentSamples]time.Duration
	seen    int
	guessed bool
	median  time.Duration
	late    time.Duration
}

// NewLatency returns a Latency for which a call is late after some time, until it has a few samples.
// If that time is zero, it goes by the very first.
func NewLatency(late time.Duration) *Latency {
	return &Latency{median: late / 2, late: late, guessed: late > 0}
}

// Observe learns from a call that was answered.
func (l *Latency) Observe(took time.Duration) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.samples[l.seen%recentSamples] = took
	l.seen++
	if l.seen%refreshEvery != 0 && (l.guessed || l.seen > refreshEvery) {
		return
	}
	samples := l.samples
	sorted := samples[:min(l.seen, recentSamples)]
	slices.Sort(sorted)
	l.median = sorted[len(sorted)/2]
	// Without the millisecond, a very steady destination would tie with every hedge and drain the budget.
	high := sorted[int(lateQuantile*float64(len(sorted)))] + time.Millisecond
	l.late = max(min(high, lateMedians*l.median), Soonest)
}

// Late returns the time after which a call is later than is usual.
func (l *Latency) Late() time.Duration {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.late
}

// Median returns the time that half of the recent calls took at most.
func (l *Latency) Median() time.Duration {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.median
}

// Budget is how many extra attempts one destination may be sent. The zero value is full.
type Budget struct {
	mu      sync.Mutex
	spent   float64
	updated time.Time
}

// Earn notes a call.
func (b *Budget) Earn() { b.Add(extraPerCall) }

// Add gives the budget some attempts, or takes them if the number is negative.
func (b *Budget) Add(attempts float64) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.spent = min(max(b.spent-attempts, 0), Burst)
}

// Spend takes some attempts, or at most Burst, and reports whether there were as many.
func (b *Budget) Spend(attempts float64) bool {
	b.mu.Lock()
	defer b.mu.Unlock()
	now := time.Now()
	b.spent = max(b.spent-now.Sub(b.updated).Seconds(), 0)
	b.updated = now
	attempts = min(attempts, Burst)
	if b.spent+attempts > Burst {
		return false
	}
	b.spent += attempts
	return true
}
