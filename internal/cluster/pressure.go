package cluster

import (
	"maps"
	"slices"
	"sync"
	"time"

	"pail/internal/cluster/calls"
	"pail/internal/sched"
	"pail/internal/signal"
	"pail/internal/store/segment"
)

// Query nodes must index every row, so only ingesters can relieve their cores. A query node names the tenants that cause
// its trouble in its replies to announcements, and the flusher passes that on in its answers to hand-overs. Those tenants' writes
// are slowed while most query nodes are behind with a commit, or keep up only by making the writers' own reads wait,
// or flushes that should not wait.
//
// A query node's memory is no reason to refuse a write. What a tail has no room for waits in the bucket, which is
// safer than its sender, until the shard is so far behind that catalog.Checkpoint.CheckBacklog refuses.
type pressure struct {
	rates *sched.Rates // of the rows that come to this query node

	mu     sync.Mutex
	slowed map[string]time.Time
}

func newPressure() *pressure {
	return &pressure{rates: sched.NewRates(), slowed: map[string]time.Time{}}
}

// received notes whose rows this query node has been given.
func (p *pressure) received(rows segment.Slice) {
	for _, chunks := range rows {
		for _, c := range chunks {
			p.rates.Add(c.Tenant, int64(len(c.Data)))
		}
	}
}

// lagging returns the tenants whose writes this query node would have slowed. While it is not behind, that is only
// for the sake of their own reads: otherwise one tenant's flood of reads would get another's writes refused.
func (c *Cluster) lagging(behind bool) []string {
	behind = behind || c.flushesStarve()
	crowdedOut := sched.From(c.life).CrowdedOut()
	if !behind && len(crowdedOut) == 0 {
		return nil
	}
	if c.Shards.Loading() { // fewer writes would hardly speed that up
		return nil
	}
	blamed := c.pressure.rates.Blame(c.pressure.rates.Tenants())
	if behind {
		return blamed
	}
	return thatPayAs(blamed, crowdedOut)
}

// thatPayAs keeps the tenants whose queries or live tails have one of the payers.
func thatPayAs(tenants, payers []string) []string {
	return slices.DeleteFunc(tenants, func(tenant string) bool {
		return !slices.Contains(payers, tenant) && !slices.Contains(payers, sched.TailsOf(tenant))
	})
}

// flushesStarve reports whether new rows take the cores from flushes that are needed to make room. Left alone,
// that ends in full tails, whose reads are refused, perhaps long after the load has fallen again.
func (c *Cluster) flushesStarve() bool {
	for kind := range signal.Kinds {
		if c.Shards.Short(kind) {
			return sched.From(c.life).FlushesCrowdedOut()
		}
	}
	return false
}

// slow is called when this flusher has seen that the query nodes are behind because of some tenants.
func (c *Cluster) slow(tenants []string) {
	c.pressure.mu.Lock()
	defer c.pressure.mu.Unlock()
	for _, tenant := range tenants {
		c.pressure.slowed[tenant] = time.Now().Add(maxLag)
		sched.From(c.life).SlowWrites(tenant, maxLag)
	}
}

// addPressure tells an ingester what this flusher knows.
func (c *Cluster) addPressure(taken *calls.Taken) {
	p := c.pressure
	p.mu.Lock()
	defer p.mu.Unlock()
	maps.DeleteFunc(p.slowed, func(_ string, until time.Time) bool { return time.Now().After(until) })
	taken.Slowed = slices.Sorted(maps.Keys(p.slowed))
}

func (c *Cluster) takePressure(taken *calls.Taken) {
	for _, tenant := range taken.Slowed {
		sched.From(c.life).SlowWrites(tenant, maxLag)
	}
}
