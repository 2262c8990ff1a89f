package cluster

import (
	"context"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"pail/internal/base/refusal"
	"pail/internal/base/round"
	"pail/internal/base/wire"
	"pail/internal/cluster/calls"
	"pail/internal/sched"
	"pail/internal/signal"
	"pail/internal/store/commit"
	"pail/internal/store/segment"
)

// Query nodes must index and compact every row, so only ingesters can relieve them. A query node
// names the tenants that cause its trouble in its replies to announcements, and the flusher passes
// that on in its answers to hand-overs. There are two kinds of trouble:
//
//   - Most query nodes are behind with the commits, or keep up only by making the writers' own reads wait, or flushes
//     that should not wait. Those tenants' writes are slowed, for as long as the news keeps coming.
//   - One is short of room for rows that wait to be flushed. Those tenants' writes are refused. That
//     may stop the news, so each ingester asks the query node itself, until it names them no more.
type pressure struct {
	rates    *sched.Rates // of the rows that come to this query node
	arrivals arrivals

	mu       sync.Mutex
	slowed   map[string]time.Time
	refused  map[string]commit.Writer // by which query node
	watching map[commit.NodeID]bool
}

func newPressure() *pressure {
	return &pressure{
		rates: sched.NewRates(), slowed: map[string]time.Time{},
		refused: map[string]commit.Writer{}, watching: map[commit.NodeID]bool{},
	}
}

// arrivals counts the commits that have been announced to this query node, and those of the last maxLag that it still lacks.
type arrivals struct{ announced, awaited atomic.Int64 }

// await waits up to maxLag for an announced commit, and reports whether this node is behind: it lacks that one,
// and most of those that were announced since. If it has those, it is the commit's source that is slow, and fewer writes would not help.
func (a *arrivals) await(ctx context.Context, done <-chan struct{}) (behind bool) {
	before := a.announced.Add(1) - 1
	a.awaited.Add(1)
	defer a.awaited.Add(-1)
	round.Wait(ctx, done, maxLag)
	select {
	case <-done:
		return false
	default:
		return 2*a.awaited.Load() > a.announced.Load()-before
	}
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
// that ends in a backlog for which writes are refused outright, perhaps long after the load has fallen again.
func (c *Cluster) flushesStarve() bool {
	for kind := range signal.Kinds {
		if c.Shards.Short(kind) {
			return sched.From(c.life).FlushesCrowdedOut()
		}
	}
	return false
}

// outrunning returns the tenants whose writes this query node has no room for.
func (c *Cluster) outrunning() []string {
	if c.Shards == nil {
		return nil
	}
	return c.pressure.rates.Blame(c.Shards.Outrunning())
}

// Room returns the error for a tenant whose writes the query nodes have no room for.
func (c *Cluster) Room(tenant string) error {
	c.pressure.mu.Lock()
	_, refused := c.pressure.refused[tenant]
	c.pressure.mu.Unlock()
	if refused || slices.Contains(c.outrunning(), tenant) {
		return refusal.Busy.Errorf("tenant %s writes faster than its rows can be compacted: try again, or add query nodes", tenant)
	}
	return nil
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
	for _, tenant := range slices.Sorted(maps.Keys(p.refused)) {
		taken.Refused = append(taken.Refused, &calls.Refused{Tenant: tenant, By: nodeMessage(p.refused[tenant])})
	}
}

func (c *Cluster) takePressure(taken *calls.Taken) {
	for _, tenant := range taken.Slowed {
		sched.From(c.life).SlowWrites(tenant, maxLag)
	}
	for _, refused := range taken.Refused {
		c.suspectOutrunning(refused.Tenant, nodeOf(refused.By))
	}
}

// suspectOutrunning starts to ask a query node whom it has no room for, unless the tenant is already refused.
// Only the node's own word counts, or ingesters could keep telling each other what has ceased to be true.
func (c *Cluster) suspectOutrunning(tenant string, node commit.Writer) {
	p := c.pressure
	p.mu.Lock()
	defer p.mu.Unlock()
	_, refused := p.refused[tenant]
	if refused || p.watching[node.Node] {
		return
	}
	p.watching[node.Node] = true
	go func() {
		for c.askOutrunning(node) {
			round.Sleep(c.life, maxLag)
		}
	}()
}

// askOutrunning reports whether the node is still the reason for a refusal.
func (c *Cluster) askOutrunning(node commit.Writer) (still bool) {
	ctx, cancel := context.WithTimeout(c.life, maxLag)
	defer cancel()
	var out calls.Announced
	_, _ = c.invoke(ctx, node, methodOutrunning, new(calls.Empty), nil, &out) // one that does not answer names nobody

	p := c.pressure
	p.mu.Lock()
	defer p.mu.Unlock()
	maps.DeleteFunc(p.refused, func(_ string, by commit.Writer) bool { return by == node })
	for _, tenant := range out.Outrunning {
		if _, refused := p.refused[tenant]; !refused {
			p.refused[tenant] = node
			still = true
		}
	}
	if !still {
		delete(p.watching, node.Node)
	}
	return still
}

func (c *Cluster) serveOutrunning(_ context.Context, r *wire.Reader, reply func([]byte) error) error {
	if _, err := readFrame(r, new(calls.Empty)); err != nil {
		return err
	}
	return reply(appendFrame(nil, &calls.Announced{Outrunning: c.outrunning()}, nil))
}
