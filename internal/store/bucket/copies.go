package bucket

import (
	"sync"
	"time"
)

const (
	// Copies that end within a twentieth of their time of each other have shared their delay.
	togetherWithin = 20
	// One call in probeEvery starts its copies at once whatever is known, to see whether that still holds.
	// It is odd, because calls for segments and for their records come by turns.
	probeEvery = 15
)

// luck learns whether copies that start together also end together. Then the store
// gives them one delay, and a copy is worth its price only if it starts a little later.
type luck struct {
	shared float64 // the share of recent pairs that did
	calls  int
}

// plan returns how many of the wanted attempts of a put to make without waiting
// for a hedge, and how long after each other. On a narrow link there is only one.
func (p *pace) plan(wanted int, size int64) (copies int, apart time.Duration) {
	if wanted <= 1 {
		return 1, 0
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.isNarrow(size) {
		return 1, 0
	}
	p.luck.calls++
	if p.luck.shared > 0.5 && p.luck.calls%probeEvery != 0 {
		apart = p.smallPut() / 2
	}
	return min(wanted, maxInFlight), apart
}

// pair is the first two copies of a put, if they started at once.
type pair struct {
	pace  *pace
	began time.Time

	mu    sync.Mutex
	first time.Duration // that it took, once one has ended
}

// ended notes that one of the two has been answered.
func (c *pair) ended() {
	took := time.Since(c.began)
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.first == 0 {
		c.first = max(took, 1)
		return
	}
	var together float64
	if took-c.first <= took/togetherWithin {
		together = 1
	}
	c.pace.mu.Lock()
	defer c.pace.mu.Unlock()
	c.pace.luck.shared += (together - c.pace.luck.shared) / 8
}
