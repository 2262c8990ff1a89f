package catalog

import (
	"cmp"
	"slices"
	"sort"

	"pail/internal/base/keys"
	"pail/internal/signal"
	"pail/internal/store/commit"
)

// Roster says who the nodes are, which of them leads, and which hold each shard.
// It is only a hint: it may be ahead of the checkpoint or behind it, and no
// answer depends on it. It is never changed once it is published.
type Roster struct {
	Leader commit.NodeID
	// Members, in order, are the nodes that the leader believes to be running.
	Members []Member
	// Shards, in order, divide each signal's keys.
	Shards [signal.Kinds][]Replicas
}

// Replicas says which nodes hold some keys.
type Replicas struct {
	Keys keys.Range
	// Owners are where the shard belongs. One that is absent keeps its place for its replacement.
	Owners []commit.NodeID
	// Serving are members that can answer at once. The first flushes and merges the shard.
	Serving []commit.NodeID
	// Loading are members that should hold the shard, and cannot answer yet.
	Loading []commit.NodeID
}

// Rank returns a node's place among those that hold the shard, or -1. The first flushes and merges it.
func (r Replicas) Rank(node commit.NodeID) int {
	if i := slices.Index(r.Serving, node); i >= 0 {
		return i
	}
	if i := slices.Index(r.Loading, node); i >= 0 {
		return len(r.Serving) + i
	}
	return -1
}

// Member returns the member with this id.
func (r *Roster) Member(node commit.NodeID) (Member, bool) {
	i, ok := slices.BinarySearchFunc(r.Members, node, func(m Member, n commit.NodeID) int { return cmp.Compare(m.Node, n) })
	if !ok {
		return Member{}, false
	}
	return r.Members[i], true
}

// Replicas returns the nodes that hold the first of some keys.
func (r *Roster) Replicas(kind signal.Kind, of keys.Range) Replicas {
	shards := r.Shards[kind]
	i := sort.Search(len(shards), func(i int) bool { return shards[i].Keys.Hi >= of.Lo })
	if i == len(shards) {
		return Replicas{Keys: keys.All}
	}
	return shards[i]
}

// Roster returns the newest roster that this node has heard of. Changed tells of a new one.
func (c *Catalog) Roster() *Roster {
	cp := c.Current()
	if known := c.roster.Load(); known != nil && known.of == cp {
		return &known.Roster
	}
	r := &derivedRoster{Roster{Leader: cp.Leader, Members: cp.Members}, cp}
	for kind, shards := range cp.Shards {
		for _, s := range shards {
			loading := slices.DeleteFunc(slices.Clone(s.Owners), func(id commit.NodeID) bool { return slices.Contains(s.Serving, id) })
			r.Shards[kind] = append(r.Shards[kind], Replicas{s.Keys, s.Owners, s.Serving, loading})
		}
	}
	c.roster.Store(r)
	return &r.Roster
}

type derivedRoster struct {
	Roster
	of *Checkpoint
}
