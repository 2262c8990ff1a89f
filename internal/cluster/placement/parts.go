package placement

import (
	"cmp"
	"slices"
)

// A service that is cut into several shards has its parts kept on different nodes. Each of its queries scans them all at the same
// moment, and the largest services are asked about most. Costs show that too late: not before the queries begin, nor in a recovery.

// siblings counts a node's other shards that have a part of some service that s has a part of.
func (n *node) siblings(s *placed) (count int) {
	for _, o := range n.owns {
		if o != s && o.kind == s.kind && serviceOf(o.Keys.Lo) <= serviceOf(s.Keys.Hi) && serviceOf(s.Keys.Lo) <= serviceOf(o.Keys.Hi) {
			count++
		}
	}
	return count
}

// crowding is siblings, but on a node with half of the power each part counts twice, and so does s.
func (n *node) crowding(s *placed) int { return (n.siblings(s)+1)*n.weakness() - 1 }

func serviceOf(key uint64) uint64 { return key >> 32 }

// farthest returns the first of the nodes that have fewest siblings of a shard, among those that pass a test, or nil.
func farthest(s *placed, nodes []*node, able func(*node) bool) (best *node) {
	fewest := 0
	for _, n := range nodes {
		if !able(n) {
			continue
		}
		if count := n.crowding(s); best == nil || count < fewest {
			best, fewest = n, count
		}
		if fewest == 0 {
			break
		}
	}
	return best
}

func bySiblings(s *placed, a, b *node) int { return cmp.Compare(a.crowding(s), b.crowding(s)) }

// separateParts moves one owner of each shard to a node that has fewer of its siblings, if there is one.
func (p *decision) separateParts() {
	for _, s := range p.shards {
		if len(s.Owners) < replicas {
			continue
		}
		for rank, id := range slices.Backward(s.Owners) {
			from := p.byID[id]
			if from.siblings(s) == 0 || !p.settled(s) {
				continue
			}
			if to := p.successor(s, rank, p.receivers(s.kind)); to != nil && bySiblings(s, to, from) < 0 {
				p.apply(move{shard: s, rank: rank, to: to})
			}
		}
	}
}
