package sched

import (
	"maps"
	"math"
	"slices"
	"sync"
	"time"
)

const (
	// A tenant's present rate is a mean over about presentSpan, and its usual rate over usualSpan.
	presentSpan = 30 * time.Second
	usualSpan   = 60 * presentSpan
	// excused is the part of its usual rate that is not held against a tenant.
	excused = 7. / 8
)

// Rates knows how fast each tenant writes, and so who has caused a shortage. That is
// whoever has lately added most to its usual rate, and failing that whoever writes most.
type Rates struct {
	mu      sync.Mutex
	tenants map[string]*rate
	elapsed rate // of one byte a second, which corrects the means while they are young
	updated time.Time
}

type rate struct{ present, usual float64 }

// NewRates returns Rates that know of no writes.
func NewRates() *Rates { return &Rates{tenants: map[string]*rate{}, updated: time.Now()} }

// Add notes a write.
func (r *Rates) Add(tenant string, bytes int64) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.decay()
	t := r.tenants[tenant]
	if t == nil {
		t = new(rate)
		r.tenants[tenant] = t
	}
	t.present += float64(bytes)
	t.usual += float64(bytes)
}

// decay ages the means, at most once a second, and forgets the tenants that have stopped.
func (r *Rates) decay() {
	seconds := time.Since(r.updated).Seconds()
	if seconds < 1 {
		return
	}
	r.updated = time.Now()
	present := math.Exp(-seconds / presentSpan.Seconds())
	usual := math.Exp(-seconds / usualSpan.Seconds())
	r.elapsed.present = r.elapsed.present*present + (1-present)*presentSpan.Seconds()
	r.elapsed.usual = r.elapsed.usual*usual + (1-usual)*usualSpan.Seconds()
	for name, t := range r.tenants {
		t.present *= present
		t.usual *= usual
		if t.usual < 1 {
			delete(r.tenants, name)
		}
	}
}

// Tenants returns all that have lately written, in order.
func (r *Rates) Tenants() []string {
	r.mu.Lock()
	defer r.mu.Unlock()
	return slices.Sorted(maps.Keys(r.tenants))
}

// Blame returns those of some tenants that are at least half as much to blame as any of them.
func (r *Rates) Blame(suspects []string) (blamed []string) {
	if len(suspects) < 2 {
		return suspects
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	r.decay()
	excess := make([]float64, len(suspects))
	for i, name := range suspects {
		if t := r.tenants[name]; t != nil {
			excess[i] = max(t.present/(r.elapsed.present+1)-excused*t.usual/(r.elapsed.usual+1), 0)
		}
	}
	most := slices.Max(excess)
	for i, name := range suspects {
		if 2*excess[i] >= most {
			blamed = append(blamed, name)
		}
	}
	return blamed
}
