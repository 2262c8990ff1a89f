package catalog

import (
	"cmp"
	"encoding/binary"
	"net"
	"slices"
	"sort"

	"github.com/zeebo/xxh3"

	"pail/internal/base/keys"
	"pail/internal/signal"
	"pail/internal/store/commit"
)

// Roster says who the nodes are, which of them leads, and which hold each shard.
// It is only a hint: it may be ahead of the checkpoint or behind it, and no
// answer depends on it. It is never changed once it is published.
type Roster struct {
	RosterVersion
	// Standbys take over from the leader, in this order.
	Standbys []commit.Writer
	// Members, in order, are the nodes that the leader believes to be running.
	Members []Member
	// Absent, in order, were members until lately, and have not been replaced.
	Absent []Absence
	// Shards, in order, divide each signal's keys.
	Shards [signal.Kinds][]Replicas
}

// RosterVersion orders rosters. Each new leader begins a term, and counts its changes in it.
type RosterVersion struct {
	Term   uint64
	Leader commit.NodeID
	Change uint64
}

// After reports whether v replaces o. Of two leaders that began the same term, the higher id wins.
func (v RosterVersion) After(o RosterVersion) bool {
	return cmp.Or(cmp.Compare(v.Term, o.Term), cmp.Compare(v.Leader, o.Leader), cmp.Compare(v.Change, o.Change)) > 0
}

// Member is a node.
type Member struct {
	commit.Writer
	Zone          string
	Ingest, Query bool
	// Format is the newest that its build knows.
	Format Format
	// Silent says that it has no Alertmanager, so it gets rule groups only if no other has one.
	Silent bool
	// SlowSince is when the leader found it far shorter of CPU than its peers, in Unix seconds, or else zero.
	SlowSince int64
	// Flusher says that the leader has made it one of its zone's crew.
	Flusher bool
}

// Slow reports whether duties should go to other nodes.
func (m Member) Slow() bool { return m.SlowSince != 0 }

// FitFirst orders the members that are slow after the others.
func FitFirst(a, b Member) int { return cmp.Compare(min(a.SlowSince, 1), min(b.SlowSince, 1)) }

// RankFlushers orders some ingesters by their claim to flush beside a crew, and equals as they were. Those on one host share its link
// and its cores, so every host has one place before any has a second. A slow node counts as one place later.
func RankFlushers(ingesters []Member, crew ...Member) {
	onHost, place := map[string]int{}, map[commit.NodeID]int{}
	for _, m := range slices.Concat(crew, slices.SortedStableFunc(slices.Values(ingesters), FitFirst)) {
		host, _, _ := net.SplitHostPort(m.Addr)
		place[m.Node] = onHost[host]
		if m.Slow() {
			place[m.Node]++
		}
		onHost[host]++
	}
	slices.SortStableFunc(ingesters, func(a, b Member) int { return cmp.Compare(place[a.Node], place[b.Node]) })
}

// Absence is a node that has died, left or been cut off.
type Absence struct {
	Member
	// Since is in Unix seconds, by the clock of the leader that missed it.
	Since int64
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

// With returns the members, in order, and among them one that may not be listed yet.
func (r *Roster) With(m Member) []Member {
	at, listed := slices.BinarySearchFunc(r.Members, m.Node, func(m Member, n commit.NodeID) int { return cmp.Compare(m.Node, n) })
	if listed {
		return r.Members
	}
	return slices.Insert(slices.Clone(r.Members), at, m)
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

// IsAbsent reports whether a node is among the absent.
func (r *Roster) IsAbsent(node commit.NodeID) bool {
	_, ok := slices.BinarySearchFunc(r.Absent, node, func(a Absence, n commit.NodeID) int { return cmp.Compare(a.Node, n) })
	return ok
}

// Same reports whether two rosters differ in nothing but their versions.
func (r *Roster) Same(o *Roster) bool {
	for kind := range r.Shards {
		if !slices.EqualFunc(r.Shards[kind], o.Shards[kind], Replicas.Equal) {
			return false
		}
	}
	return slices.Equal(r.Standbys, o.Standbys) && slices.Equal(r.Members, o.Members) && slices.Equal(r.Absent, o.Absent)
}

// Equal reports whether r and o say the same.
func (r Replicas) Equal(o Replicas) bool {
	return r.Keys == o.Keys && slices.Equal(r.Owners, o.Owners) && slices.Equal(r.Serving, o.Serving) && slices.Equal(r.Loading, o.Loading)
}

// ByAffinity orders nodes in a way that depends on the keys, and that changes little as nodes come and go.
func ByAffinity(r keys.Range) func(a, b commit.NodeID) int {
	return func(a, b commit.NodeID) int { return cmp.Compare(Affinity(r, a), Affinity(r, b)) }
}

// Affinity is the number by which ByAffinity orders a node.
func Affinity(r keys.Range, n commit.NodeID) uint64 {
	return xxh3.HashSeed(binary.LittleEndian.AppendUint64(nil, r.Lo), uint64(n))
}
