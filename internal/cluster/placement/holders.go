package placement

import (
	"cmp"
	"slices"

	"pail/internal/signal"
	"pail/internal/store/commit"
)

// loadsAtOnce is how many replicas a node is given to load in one go, when there is a choice.
const loadsAtOnce = int(signal.Kinds)

// nameHolders sets which nodes serve and load each shard.
//
// A shard that nobody serves must come from the bucket, so only one node loads it.
// The other owner is named when that one serves, and copies it.
func (p *decision) nameHolders() {
	for _, n := range p.nodes {
		n.loading = 0
	}
	var unserved []*placed
	for _, s := range p.shards {
		serving := p.servers(s)
		if len(serving) == 0 {
			unserved = append(unserved, s)
			continue
		}
		s.Serving = serving
		s.Loading = slices.DeleteFunc(slices.Clone(s.Owners), func(id commit.NodeID) bool { return !p.stays(id) || slices.Contains(serving, id) })
	}
	loaders := make([]*node, len(unserved))
	unserved = heaviestFirst(unserved)
	for i, s := range unserved {
		loaders[i] = p.lastLoader(s)
		if loaders[i] != nil {
			loaders[i].loading++
		}
	}
	for i, s := range unserved {
		loader := p.chooseLoader(s, loaders[i])
		s.Serving = slices.DeleteFunc(slices.Clone(s.Serving), func(id commit.NodeID) bool { return !p.serves(id, s) || !p.byID[id].needed })
		s.Loading = nil
		if loader != nil {
			s.Loading = []commit.NodeID{loader.id()}
		}
	}
}

// stays reports whether a node is running, and is not leaving.
func (p *decision) stays(id commit.NodeID) bool {
	n := p.byID[id]
	return n != nil && n.State != Leaving
}

// servers returns the owners that can answer for a shard and, to make up their number, the others that were told to hold it.
func (p *decision) servers(s *placed) (serving []commit.NodeID) {
	for _, id := range slices.Concat(s.Owners, s.Serving, s.Loading) {
		if len(serving) < replicas && p.stays(id) && p.serves(id, s) && !slices.Contains(serving, id) {
			serving = append(serving, id)
		}
	}
	return serving
}

// lastLoader returns the node that has begun to load a shard, on the leader's word or for a scan, or nil.
func (p *decision) lastLoader(s *placed) *node {
	for _, id := range slices.Concat(s.Loading, s.Serving) {
		if p.stays(id) {
			return p.byID[id]
		}
	}
	for _, r := range s.reports {
		if p.stays(r.from.id()) {
			return r.from
		}
	}
	return nil
}

// chooseLoader returns the one node that should load a shard, or nil if none should yet. A node that
// has begun goes on, unless it has so much else to load that an owner would be done sooner.
func (p *decision) chooseLoader(s *placed, begun *node) *node {
	var owner *node
	for i, id := range s.Owners {
		// One that is joining waits a moment for the first owner's replacement, or it would load both their shares.
		if n := p.byID[id]; owner == nil && n != nil && (n.State == Present || n.State == Joining && i == 0) {
			owner = n
		}
	}
	if begun != nil {
		if owner == nil || begun.loading <= owner.loading+loadsAtOnce {
			return begun
		}
		begun.loading--
	}
	loader := owner
	if loader == nil && !slices.ContainsFunc(s.Owners, func(id commit.NodeID) bool { return p.stays(id) && p.byID[id].State == Joining }) {
		loader = p.leastLoading()
	}
	if loader != nil {
		loader.loading++
		if loader != owner {
			loader.burden += s.weight(0)
		}
	}
	return loader
}

// leastLoading returns the node that can best take a shard that is not its own, or nil.
func (p *decision) leastLoading() (best *node) {
	for _, n := range p.holders {
		if n.State == Present && (best == nil || cmp.Or(cmp.Compare(n.loading, best.loading), cmp.Compare(n.burden, best.burden)) < 0) {
			best = n
		}
	}
	return best
}
