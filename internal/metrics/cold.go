package metrics

import (
	"context"
	"slices"
	"sync"
	"time"

	"pail/internal/base/round"
	"pail/internal/signal"
)

// maxColdScans leaves room beside one tenant's scan, however long that takes.
const maxColdScans = 2

// coldRest is how many times its own length a tenant's next such scan waits after one. Each may take every core.
const coldRest = 3

// passing is a block whose pages are not worth keeping. The tail is about to hold their rows in much less memory.
type passing struct{ signal.Block }

func (passing) Remember(string, any, int64) {}

func (p passing) Read(ctx context.Context, spans ...signal.Span) ([][]byte, error) {
	return p.Block.Read(signal.ReadOnce(ctx), spans...)
}

// readOnce returns a signal.View.Blocks in which those from some time on are passing.
func readOnce(blocks func(minTime, maxTime int64) []signal.Block, from int64) func(minTime, maxTime int64) []signal.Block {
	return func(minTime, maxTime int64) []signal.Block {
		found := slices.Clone(blocks(minTime, maxTime))
		for i, b := range found {
			if b.Contents().MinTime >= from {
				found[i] = passing{b}
			}
		}
		return found
	}
}

// coldScans limits the scans, of all tails, that read blocks which are about to be cached. A tenant may have one.
type coldScans struct {
	running chan struct{}

	mu      sync.Mutex
	tenants map[string]*coldTenant
}

type coldTenant struct {
	running chan struct{}
	scans   int       // that run or wait
	rested  time.Time // when the next may begin; running guards it
}

func newColdScans() *coldScans {
	return &coldScans{running: make(chan struct{}, maxColdScans), tenants: map[string]*coldTenant{}}
}

// enter waits until a scan may run. It returns nil if stop is closed or the context ends first.
func (c *coldScans) enter(ctx context.Context, tenant string, stop <-chan struct{}) (leave func()) {
	take := func(running chan struct{}) bool {
		select {
		case running <- struct{}{}:
			return true
		case <-stop:
		case <-ctx.Done():
		}
		return false
	}
	own := c.count(tenant, 1)
	if take(own.running) {
		if own.rest(ctx, stop) && take(c.running) {
			began := time.Now()
			return func() {
				<-c.running
				own.rested = time.Now().Add(coldRest * time.Since(began))
				<-own.running
				c.count(tenant, -1)
			}
		}
		<-own.running
	}
	c.count(tenant, -1)
	return nil
}

// rest reports whether it has waited to the end.
func (t *coldTenant) rest(ctx context.Context, stop <-chan struct{}) bool {
	left := time.Until(t.rested)
	return left <= 0 || round.Wait(ctx, stop, left) && !time.Now().Before(t.rested)
}

func (c *coldScans) count(tenant string, scans int) *coldTenant {
	c.mu.Lock()
	defer c.mu.Unlock()
	t := c.tenants[tenant]
	if t == nil {
		t = &coldTenant{running: make(chan struct{}, 1)}
		c.tenants[tenant] = t
	}
	t.scans += scans
	if t.scans == 0 {
		delete(c.tenants, tenant)
	}
	return t
}
