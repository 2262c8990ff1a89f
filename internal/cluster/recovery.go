package cluster

import (
	"slices"
	"sync/atomic"
	"time"

	"pail/internal/base/keys"
	"pail/internal/cluster/placement"
	"pail/internal/sched"
	"pail/internal/signal"
	"pail/internal/store/catalog"
	"pail/internal/store/commit"
)

// A query node that has just started works in this order:
//
//  1. It loads the shards that nobody serves, since reads are waiting for them.
//  2. Once every shard of the store is served, it flushes and merges as usual.
//  3. Beside that it takes on its second replicas: one of each signal at a time, and none while it is starved of CPU.
//
// The later steps take several times the work of the first, and share the bucket, the links and often the cores with it.
// A flush that memory or a new replica waits for is never put off.
//
// The order holds for as long after the node's start as a lost node keeps its place, and its first step comes only once.
// So a shard that keeps falling behind, or never serves, does not stop the others' upkeep.
type recovery struct {
	began time.Time
	// served means that this node has seen every shard served, and some by itself. Until then the roster may name replicas that are gone.
	served atomic.Bool
	// whole means that it has seen none loading either. Later loads are the leader's splits and moves, which may be urgent.
	whole atomic.Bool
}

// PutsOff reports whether this node should leave a shard's second replica, flush and merges for later.
func (c *Cluster) PutsOff(kind signal.Kind, span keys.Range) bool {
	roster := c.Catalog.Roster()
	return !c.apart(roster) && c.recovery.putsOff(roster, c.Self.Node, kind, span, sched.From(c.life).Starved())
}

// observe ends the recovery if a roster has this node serving, and every shard served and not loading.
func (r *recovery) observe(roster *catalog.Roster, self commit.NodeID) {
	if r.whole.Load() {
		return
	}
	shards := slices.Concat(roster.Shards[:]...)
	serves := slices.ContainsFunc(shards, func(s catalog.Replicas) bool { return slices.Contains(s.Serving, self) })
	r.whole.Store(serves && !slices.ContainsFunc(shards, func(s catalog.Replicas) bool { return len(s.Serving) == 0 || len(s.Loading) > 0 }))
}

func (r *recovery) putsOff(roster *catalog.Roster, self commit.NodeID, kind signal.Kind, span keys.Range, starved bool) bool {
	if r.whole.Load() || time.Since(r.began) > placement.AbsentFor {
		return false
	}
	var someUnserved, serves bool
	for _, shards := range roster.Shards {
		for _, s := range shards {
			someUnserved = someUnserved || len(s.Serving) == 0
			serves = serves || slices.Contains(s.Serving, self)
		}
	}
	if serves && !someUnserved {
		r.served.Store(true)
	}
	if someUnserved && !r.served.Load() {
		return true
	}
	isSecond := func(s catalog.Replicas) bool { return len(s.Serving) > 0 && slices.Contains(s.Loading, self) }
	if !isSecond(roster.Replicas(kind, span)) {
		return false
	}
	first := roster.Shards[kind][slices.IndexFunc(roster.Shards[kind], isSecond)]
	return starved || !first.Keys.Contains(span.Lo)
}
