package cluster

import (
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"pail/internal/base/keys"
	"pail/internal/cluster/placement"
	"pail/internal/compact"
	"pail/internal/sched"
	"pail/internal/signal"
	"pail/internal/store/catalog"
	"pail/internal/store/commit"
)

// A query node that has just started works in this order:
//
//  1. It loads the shards that nobody serves, since reads are waiting for them.
//  2. Once its own are served it flushes them. If it is starved of CPU it waits for the other nodes' too, which may share its cores.
//  3. Once every shard is served and its own flushes have caught up, it takes on its second replicas: none whose flushes are late,
//     and none while it is starved or its reads are waiting for a core. While other nodes load too, it takes one of each signal at a time.
//  4. Once no shard is loading, it merges.
//
// The later steps take several times the work of the first, and share the bucket, the links and often the cores with it.
// A flush that memory or a new replica waits for is never put off. The second replica of a shard that has refused scans
// waits only for this node's own work: the first is full, so its flushes stay late until it has that help.
//
// The order holds for as long after the node's start as a lost node keeps its place, and its first step comes only once.
// So a shard that keeps falling behind, or never serves, does not stop the others' upkeep.
type recovery struct {
	began time.Time
	// served means that this node has seen every shard served, and some by itself. Until then the roster may name replicas that are gone.
	served atomic.Bool
	// whole means that it has seen none loading either. Later loads are the leader's splits and moves, which may be urgent.
	whole atomic.Bool
	// full has, as its keys, the shardID of each shard that has refused this node a scan while the order held.
	full sync.Map
}

// situation is what the order goes by.
type situation struct {
	roster *catalog.Roster
	self   commit.NodeID
	// late reports whether a shard's flushes are behind.
	late               func(signal.Kind, keys.Range) bool
	starved, readsWait bool
}

func (c *Cluster) situation() situation {
	cp, scheduler := c.Catalog.Current(), sched.From(c.life)
	return situation{
		roster: c.Catalog.Roster(), self: c.Self.Node, starved: scheduler.Starved(), readsWait: scheduler.Queued(sched.ShortRead),
		late: func(kind signal.Kind, span keys.Range) bool {
			watermark, _ := cp.Watermarks(kind, span)
			return compact.Late(cp.Epoch-watermark, c.CompactInterval)
		},
	}
}

// PutsOffFlushes reports whether this node should leave its flushes for later.
func (c *Cluster) PutsOffFlushes(signal.Kind, keys.Range) bool {
	return c.recovers() && c.recovery.putsOffFlushes(c.situation())
}

// PutsOff reports whether this node should leave a shard's second replica for later.
func (c *Cluster) PutsOff(kind signal.Kind, span keys.Range) bool {
	return c.recovers() && c.recovery.putsOff(c.situation(), kind, span)
}

func (c *Cluster) recovers() bool { return c.recovery.lasts() && !c.apart(c.Catalog.Roster()) }

func (r *recovery) lasts() bool { return !r.whole.Load() && time.Since(r.began) <= placement.AbsentFor }

func (r *recovery) noteFull(kind signal.Kind, span keys.Range) {
	if r.lasts() {
		r.full.LoadOrStore(shardID{kind, span.Lo}, nil)
	}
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

// firstLoads reports whether any node is still at the first step, and whether this one is.
func (r *recovery) firstLoads(now situation) (some, own bool) {
	var serves bool
	for _, shards := range now.roster.Shards {
		for _, s := range shards {
			some = some || len(s.Serving) == 0
			own = own || len(s.Serving) == 0 && slices.Contains(s.Loading, now.self)
			serves = serves || slices.Contains(s.Serving, now.self)
		}
	}
	if serves && !some {
		r.served.Store(true)
	}
	if r.served.Load() {
		return false, false
	}
	return some, own
}

func (r *recovery) putsOffFlushes(now situation) bool {
	some, own := r.firstLoads(now)
	return own || some && now.starved
}

func (r *recovery) putsOff(now situation, kind signal.Kind, span keys.Range) bool {
	some, own := r.firstLoads(now)
	if _, full := r.full.Load(shardID{kind, span.Lo}); full {
		return own || now.starved || now.readsWait
	}
	if some || now.late(kind, span) {
		return true
	}
	for k, shards := range now.roster.Shards {
		for _, s := range shards {
			if slices.Contains(s.Serving, now.self) && now.late(signal.Kind(k), s.Keys) {
				return true
			}
		}
	}
	isSecond := func(s catalog.Replicas) bool { return len(s.Serving) > 0 && slices.Contains(s.Loading, now.self) }
	asked := now.roster.Replicas(kind, span)
	if !isSecond(asked) {
		return false
	}
	return now.starved || now.readsWait || othersLoad(now) && slices.ContainsFunc(now.roster.Shards[kind], func(s catalog.Replicas) bool {
		return s.Keys.Lo < asked.Keys.Lo && isSecond(s) && !now.late(kind, s.Keys)
	})
}

// othersLoad reports whether any other node is loading a shard. One that returns alone is little load on the
// rest, and until it is done, the next death costs some shards their last replica.
func othersLoad(now situation) bool {
	isOther := func(id commit.NodeID) bool { return id != now.self }
	return slices.ContainsFunc(slices.Concat(now.roster.Shards[:]...), func(s catalog.Replicas) bool { return slices.ContainsFunc(s.Loading, isOther) })
}
