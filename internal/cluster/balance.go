package cluster

import (
	"cmp"
	"encoding/binary"
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/zeebo/xxh3"

	"pail/internal/base/keys"
	"pail/internal/cluster/placement"
	"pail/internal/health"
	"pail/internal/signal"
	"pail/internal/store/catalog"
	"pail/internal/store/commit"
)

// rampUp is how long a replica that has begun to serve takes to get its full share of the reads.
const rampUp = 10 * time.Second

// balancer chooses among the replicas of a shard:
//
//  1. Each range of keys has a home among them, so that all take reads and each caches the blocks of its own services.
//     A part of a service of metrics has a new home for each scan: it may be all that its shard is asked, and both replicas cache it.
//  2. A token read prefers the zone of the token's flusher, which has the commit first.
//  3. A replica on a slow node is passed over for one that is fit.
//  4. A replica that has over twice the scans of another under way is passed over. Those on a slow node count thrice.
//
// A new replica takes part in the first three for a share of the keys that grows with its age.
type balancer struct {
	served atomic.Int64 // the scans that this node has under way for others

	mu     sync.Mutex
	shards map[shardID]map[commit.NodeID]time.Time // since when this node has seen each replica serve
	loads  map[commit.NodeID]*load
	turns  uint64 // counts the scans that had no fixed home
}

type shardID struct {
	kind signal.Kind
	lo   uint64
}

// load is how many scans a peer has under way.
type load struct {
	own      int64 // of this node's
	reported int64 // of anybody's, when it last answered
	heard    time.Time
}

// scans forgets a report soon, since a node that is passed over makes no new one.
func (l *load) scans() int64 {
	if l == nil {
		return 0
	}
	if time.Since(l.heard) > health.SuspectAfter {
		return l.own
	}
	return max(l.own, l.reported)
}

// candidate is one replica, as the balancer weighs it for one scan.
type candidate struct {
	commit.Writer
	// rank is lowest at the keys' home.
	rank  float64
	ready bool // for these keys, if they are not at home there
	near  bool // to the token's flusher
	slow  bool
	scans int64
}

// dearness is about how many times as long as is usual a scan takes there.
func (c candidate) dearness() int64 {
	if c.slow {
		return placement.SlowerBy
	}
	return 1
}

// order returns the replicas of a shard, the best first for a scan of r. near may be nil.
func (b *balancer) order(shard shardID, replicas []catalog.Member, r keys.Range, near func(catalog.Member) bool) []commit.Writer {
	candidates := b.weigh(shard, replicas, r, near)
	slices.SortFunc(candidates, func(x, y candidate) int { return cmp.Compare(x.rank, y.rank) })
	prefer := func(better func(candidate) bool) {
		i := slices.IndexFunc(candidates, better)
		if i > 0 {
			slices.Reverse(candidates[:i+1])
		}
	}
	prefer(func(c candidate) bool { return c.ready && c.near && !candidates[0].near })
	prefer(func(c candidate) bool { return c.ready && !c.slow && candidates[0].slow })
	prefer(func(c candidate) bool {
		return 2*(c.scans+1)*c.dearness() < candidates[0].scans*candidates[0].dearness()
	})
	ordered := make([]commit.Writer, len(candidates))
	for i, c := range candidates {
		ordered[i] = c.Writer
	}
	return ordered
}

// weigh ranks the replicas by weighted rendezvous hashing, so that keys only ever move toward the one that is ramping up.
func (b *balancer) weigh(shard shardID, replicas []catalog.Member, r keys.Range, near func(catalog.Member) bool) []candidate {
	b.mu.Lock()
	defer b.mu.Unlock()
	since := b.since(shard, replicas)
	home := r.Lo
	if shard.kind == signal.Metrics && r.Hi-r.Lo < math.MaxUint32 {
		b.turns++
		home += b.turns
	}
	candidates := make([]candidate, len(replicas))
	weights := make([]float64, len(replicas))
	for i, m := range replicas {
		weights[i] = float64(min(time.Since(since[m.Node])+time.Millisecond, rampUp))
	}
	for i, m := range replicas {
		share := weights[i] / slices.Max(weights)
		hash := xxh3.HashSeed(binary.LittleEndian.AppendUint64(nil, home), uint64(m.Node))
		luck := (float64(hash>>11) + 0.5) / (1 << 53)
		candidates[i] = candidate{
			Writer: m.Writer,
			rank:   -math.Log(luck) / share,
			ready:  luck >= 1-share,
			near:   near != nil && near(m),
			slow:   m.Slow(),
			scans:  b.loads[m.Node].scans(),
		}
	}
	return candidates
}

// since notes which replicas serve a shard now, and returns since when. b.mu must be held.
func (b *balancer) since(shard shardID, replicas []catalog.Member) map[commit.NodeID]time.Time {
	known := b.shards[shard]
	same := len(known) == len(replicas) && !slices.ContainsFunc(replicas, func(m catalog.Member) bool { return known[m.Node].IsZero() })
	if same {
		return known
	}
	now := time.Now()
	since := map[commit.NodeID]time.Time{}
	for _, m := range replicas {
		since[m.Node] = cmp.Or(known[m.Node], now)
	}
	if b.shards == nil {
		b.shards = map[shardID]map[commit.NodeID]time.Time{}
	}
	b.shards[shard] = since
	for node, l := range b.loads {
		if l.scans() == 0 {
			delete(b.loads, node)
		}
	}
	return since
}

// begin notes a scan that this node sends. end is given what the peer reported, or -1.
func (b *balancer) begin(node commit.NodeID) (end func(reported int64)) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.loads == nil {
		b.loads = map[commit.NodeID]*load{}
	}
	l := b.loads[node]
	if l == nil {
		l = new(load)
		b.loads[node] = l
	}
	l.own++
	return func(reported int64) {
		b.mu.Lock()
		defer b.mu.Unlock()
		l.own--
		if reported >= 0 {
			l.reported = reported
			l.heard = time.Now()
		}
	}
}
