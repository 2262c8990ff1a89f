package placement

import (
	"slices"

	"pail/internal/store/commit"
)

// A shard whose owners both refuse scans gets a third replica, on a node that refuses none. That takes reads off the owners and costs
// them nothing, where a split would make them load the parts and would make each query dearer. So a split for cost waits for it.
// The third replica is no owner. It goes once the owners have refused little for a while, as after a split or a move.
//
// Likewise, while an owner is lost, a shard whose only replica is on a slow or full node gets a second. That goes once both owners serve again.

// fullShare is the share of its scans that a full replica refuses. The third replica stays until that is clearly less.
const fullShare = 0.05

// refusedBy reports whether each of two nodes refuses more than a share of a shard's scans.
func (s *placed) refusedBy(nodes []commit.NodeID, share float64) bool {
	return len(nodes) == replicas && !slices.ContainsFunc(nodes, func(id commit.NodeID) bool {
		return !slices.ContainsFunc(s.reports, func(r report) bool { return r.from.id() == id && r.Refused > share })
	})
}

// wanted returns how many replicas a shard may keep.
func (s *placed) wanted() int {
	if s.refusedBy(s.Owners, fullShare/clearly) {
		return replicas + 1
	}
	return replicas
}

// extraLoader returns the node that should be loading a replica of a shard that it does not own, or nil.
func (p *decision) extraLoader(s *placed) *node {
	servers := p.servers(s)
	lone := len(servers) == 1 && slices.ContainsFunc(s.Owners, func(id commit.NodeID) bool { return p.byID[id] == nil })
	if !lone && (s.wanted() == replicas || !p.settled(s) || len(servers) > replicas) {
		return nil
	}
	for _, id := range s.Loading {
		if p.stays(id) && !slices.Contains(s.Owners, id) && !slices.Contains(servers, id) {
			return p.byID[id]
		}
	}
	switch {
	case lone && (p.byID[servers[0]].Slow() || p.byID[servers[0]].full()):
	case lone || !s.refusedBy(s.Owners, fullShare) || p.Phase == Recovering || p.shortage():
		return nil
	}
	return farthest(s, p.receivers(s.kind), func(n *node) bool {
		return !n.Slow() && !n.full() && !slices.Contains(s.Owners, n.id()) && !slices.Contains(servers, n.id())
	})
}

// awaitsReplica reports whether a shard is full and is getting another replica: a third, or that of a new owner.
func (p *decision) awaitsReplica(s *placed) bool {
	return s.refusedBy(s.Serving, fullShare) && (len(s.Loading) > 0 || p.extraLoader(s) != nil)
}

func (n *node) full() bool {
	for _, r := range n.Reports {
		if r.Refused > fullShare {
			return true
		}
	}
	return false
}
