package bucket

import (
	"math/rand/v2"
	"sync"
	"time"

	"pail/internal/base/hedge"
)

const (
	// slowDownCost is how many hedges a SlowDown forfeits.
	slowDownCost = 4

	firstBackoff    = 10 * time.Millisecond
	slowDownBackoff = 80 * time.Millisecond
	maxBackoff      = 800 * time.Millisecond
)

// Speeds of one request, in bytes a second.
const (
	usualSpeed   = 80e6
	slowSpeed    = 40e6
	hangingSpeed = 2e6
	deadSpeed    = 100e3
)

// startDelays serve until there are samples. They suit S3 Standard.
var startDelays = [operations]time.Duration{
	opPut: 125 * time.Millisecond, opGet: 60 * time.Millisecond, opList: 70 * time.Millisecond, opDelete: 70 * time.Millisecond,
}

func transferTime(size int64, speed float64) time.Duration {
	return time.Duration(float64(size) / speed * float64(time.Second))
}

// hangTime is how long an attempt may take before it seems to hang.
func hangTime(size int64) time.Duration {
	return 800*time.Millisecond + transferTime(size, hangingSpeed)
}

// attemptTimeout is how long an attempt may take at all.
func attemptTimeout(size int64) time.Duration { return 30*time.Second + transferTime(size, deadSpeed) }

// pace decides when attempts are made: it holds recent latencies, the budget
// for hedges, and the source of jitter.
type pace struct {
	budget    hedge.Budget
	latencies [operations]*hedge.Latency

	mu     sync.Mutex
	jitter *rand.Rand
	uplink uplink
	luck   luck
	// took is the times of the last two answers, and answered when the last came.
	took     [2]time.Duration
	answered time.Time
	// distance is Client.Distance, as of the last get.
	distance time.Duration
	lastGet  time.Time
}

func newPace(seed uint64) *pace {
	p := &pace{jitter: rand.New(rand.NewPCG(seed, 0))}
	for op, delay := range startDelays {
		p.latencies[op] = hedge.NewLatency(delay)
	}
	return p
}

// distanceGrowth is how many times longer than the distance itself it takes to grow.
const distanceGrowth = 40

// Distance returns how long the quickest gets take. It falls at once and grows slowly, so
// stalls do not count, and nodes that ask often or seldom agree on a store that slows down.
func (c *Client) Distance() time.Duration {
	c.pace.mu.Lock()
	defer c.pace.mu.Unlock()
	return c.pace.distance
}

// Delays are the median times of a client's recent requests, without that of their bytes.
type Delays struct{ Put, Get, List time.Duration }

// Delays returns how quick the store is. Until there are samples, it is taken for S3 Standard.
func (c *Client) Delays() Delays {
	of := &c.pace.latencies
	return Delays{Put: of[opPut].Median(), Get: of[opGet].Median(), List: of[opList].Median()}
}

// observe learns from a request that was answered.
func (p *pace) observe(op operation, took time.Duration, size int64) {
	if op == opPut && size >= largePut {
		return // see uploading
	}
	p.mu.Lock()
	p.took, p.answered = [2]time.Duration{p.took[1], took - transferTime(size, hangingSpeed)}, time.Now()
	if op == opGet {
		p.distance = min(took, p.distance+min(time.Since(p.lastGet), 10*time.Second)/distanceGrowth)
		p.lastGet = time.Now()
	}
	p.mu.Unlock()
	p.latencies[op].Observe(took - transferTime(size, usualSpeed))
}

// queueTime returns how long an attempt may be waiting in the store's queue, to judge by the last answers. Another
// attempt would only lengthen that queue. Answers that are older than they were slow say nothing.
func (p *pace) queueTime() time.Duration {
	p.mu.Lock()
	defer p.mu.Unlock()
	if queued := 2 * min(p.took[0], p.took[1]); time.Since(p.answered) < 2*queued {
		return queued
	}
	return 0
}

// smallPut returns the median time of a put that is not large.
func (p *pace) smallPut() time.Duration { return p.latencies[opPut].Median() }

func (p *pace) hedgeDelay(op operation, size int64) time.Duration {
	p.mu.Lock()
	defer p.mu.Unlock()
	delay := p.latencies[op].Late() + transferTime(size, slowSpeed)
	switch {
	case op != opPut || size < largePut:
		return delay
	case p.uplink.seen == 0:
		return hangTime(size)
	}
	return delay + p.uplink.allowance(size)
}

// hangsAfter is hangTime, on this node's link.
func (p *pace) hangsAfter(op operation, size int64) time.Duration {
	p.mu.Lock()
	defer p.mu.Unlock()
	if op != opPut {
		return hangTime(size)
	}
	return hangTime(size) + p.uplink.allowance(size)
}

// backoff returns the wait after a call's nth failure.
func (p *pace) backoff(n int, slowDown bool) time.Duration {
	p.mu.Lock()
	defer p.mu.Unlock()
	first := firstBackoff
	if slowDown {
		first = slowDownBackoff
		p.budget.Add(-slowDownCost)
	}
	half := min(first<<min(n-1, 10), maxBackoff) / 2
	return half + time.Duration(p.jitter.Int64N(int64(half)))
}
