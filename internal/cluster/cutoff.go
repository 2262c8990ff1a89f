package cluster

import (
	"context"

	"pail/internal/base/refusal"
	"pail/internal/base/round"
	"pail/internal/health"
)

// maxSides is how many sides of a partition may go on through the bucket at once. Each makes commits
// of its own and loads every shard that it is asked about, so this bounds the requests, at any size.
const maxSides = 32

var errCutOff = refusal.Unavailable.Errorf("this node is cut off from nearly all the others: try another")

// CutOff returns an error if this node reaches less than one in maxSides of the members, itself included.
//
// It then sends its clients to the others. If those are in fact dead, or every link
// is cut, they soon cease to be members, and these refusals end.
func (c *Cluster) CutOff() error {
	if c.cutOff.Load() && !c.draining.Load() {
		return errCutOff
	}
	return nil
}

// watchReach keeps CutOff true to what the detector knows.
func (c *Cluster) watchReach(ctx context.Context) {
	for {
		judged := c.Health.Changed()
		listed := c.Catalog.Changed()
		c.cutOff.Store(c.measureReach())
		select {
		case <-judged:
		case <-listed:
		case <-ctx.Done():
		}
		if !round.Sleep(ctx, health.SuspectAfter/3) { // nodes die by the hundred
			return
		}
	}
}

// measureReach reports whether this node is cut off. The detector knows only of the peers that have been
// called. So while nobody answers this node, or the others have dropped it, it has ever more of them pinged.
func (c *Cluster) measureReach() (cutOff bool) {
	roster := c.Catalog.Roster()
	members := 1
	var states [health.Dead + 1]int
	for _, m := range roster.Members {
		if m.Node != c.Self.Node {
			members++
			states[c.Health.State(m.Node)]++
		}
	}
	if c.Health.Isolated() || !c.Listed() {
		pings := 3 * (states[health.Suspect] + states[health.Dead])
		for _, m := range roster.Members {
			if pings > 0 && m.Node != c.Self.Node && c.Health.State(m.Node) == health.Alive {
				c.Health.Check(m.Writer)
				pings--
			}
		}
	}
	return (members-states[health.Dead])*maxSides < members
}
