package cluster

import (
	"slices"

	"pail/internal/base/refusal"
	"pail/internal/ingest"
	"pail/internal/store/catalog"
)

// manyMembers is the size past which a few nodes cannot do the work of the rest.
const manyMembers = 32

var errCutOff = refusal.Unavailable.Errorf("this node is cut off from most of the others: try another")

// CutOff returns an error if this node is on the small side of a partition of a large cluster.
//
// It could go on through the bucket alone. But every query node would have to fetch each
// commit that it made, and it would have to load every shard that it was asked about. So
// it sends its clients to the others. If those are in fact dead, or every link is cut,
// the checkpoint soon lists only a few nodes, and these refusals end.
func (c *Cluster) CutOff() error {
	cp := c.Catalog.Current()
	if len(cp.Members) <= manyMembers || c.draining.Load() {
		return nil
	}
	_, listed := cp.Member(c.Self.Node)
	switch {
	case !listed && c.wasListed.Load():
		return errCutOff
	case c.Writer != nil && c.leadingLost(cp):
		return errCutOff
	case c.Shards != nil && c.mostLost(slices.DeleteFunc(slices.Clone(cp.Members), func(m catalog.Member) bool { return !m.Query })):
		return errCutOff
	}
	return nil
}

// leadingLost reports whether this node has lost all of the first ingesters of its zone.
func (c *Cluster) leadingLost(cp *catalog.Checkpoint) bool {
	leading := slices.DeleteFunc(slices.Clone(cp.Members), func(m catalog.Member) bool { return !c.neighbour(m) })
	leading = leading[:min(len(leading), ingest.Leading)]
	return c.mostLost(leading) && !slices.ContainsFunc(leading, func(m catalog.Member) bool { return m != c.Self && !c.contact(m.Node).lost })
}

func (c *Cluster) mostLost(members []catalog.Member) bool {
	c.directory.mu.Lock()
	defer c.directory.mu.Unlock()
	lost := 0
	for _, m := range members {
		if p := c.directory.peers[m.Node]; p != nil && c.judged(p).lost {
			lost++
		}
	}
	return lost > manyMembers/8 && 2*lost > len(members)
}
