package cluster

import (
	"time"

	"pail/internal/base/refusal"
	"pail/internal/cluster/placement"
	"pail/internal/compact"
	"pail/internal/sched"
)

// shedAt is the least lateness at which an ingester refuses, and a node delegates its reads. Where many share a few cores, some are slow and starved by chance.
const shedAt = 20 * time.Millisecond

// missedCheckpoints is how many a node must have failed to read before it counts as without the bucket.
const missedCheckpoints = 5

var errStarved = refusal.Unavailable.Errorf("this node is short of CPU, and others of its zone are not: try another")

// lateness is what the leader compares nodes by. Half a second more for each request to the bucket slows a duty about as much as timers that are 5 ms late.
func (c *Cluster) lateness() time.Duration {
	if c.aloneLacksBucket() || c.aloneCannotCommit() {
		return placement.Stalled
	}
	return max(sched.From(c.life).Lateness(), c.Client.Distance()/100)
}

// lacksBucket reports whether this node has long been unable to read the checkpoint.
func (c *Cluster) lacksBucket() bool {
	return c.Catalog.Unread() > c.checkpointGap(c.Catalog.Roster())+missedCheckpoints*compact.CheckpointInterval
}

// aloneLacksBucket reports whether this node has long been unable to read the checkpoints that another goes on writing.
func (c *Cluster) aloneLacksBucket() bool {
	if !c.lacksBucket() || c.standing.newest() < c.Catalog.Current().Generation+missedCheckpoints {
		c.knewBehind.Store(nil)
		return false
	}
	c.knewBehind.CompareAndSwap(nil, new(time.Now()))
	knew := c.knewBehind.Load()
	return knew != nil && time.Since(*knew) > compact.CheckpointInterval // one that has just woken has yet to try
}

// aloneCannotCommit reports whether this node has lacked a lane that it needs while several checkpoints were written.
func (c *Cluster) aloneCannotCommit() bool {
	if c.Writer == nil || !c.Writer.Laneless() {
		c.lanelessFrom.Store(0)
		return false
	}
	newest := c.standing.newest()
	c.lanelessFrom.CompareAndSwap(0, newest)
	from := c.lanelessFrom.Load()
	return from > 0 && newest >= from+missedCheckpoints
}

// Starved returns an error for a client's write that would be better off with another ingester: this one is slow, and starved or
// already holding writes back, and at least half of its zone are fit. It still takes one write at a time, for a client that knows no other.
func (c *Cluster) Starved(tenant string) error {
	s := sched.From(c.life)
	if c.Writer == nil || s.Lateness() < shedAt {
		return nil
	}
	if !s.HoldsWrites(tenant) && (!s.Starved() || c.Writer.Idle()) {
		return nil
	}
	roster := c.Catalog.Roster()
	if self, _ := roster.Member(c.Self.Node); !self.Slow() {
		return nil
	}
	fit, all := 0, 0
	for _, m := range roster.Members {
		if c.neighbour(m) {
			all++
			if !m.Slow() {
				fit++
			}
		}
	}
	if 2*fit >= all {
		return errStarved
	}
	return nil
}
