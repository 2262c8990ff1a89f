package placement

import (
	"cmp"
	"math"
	"slices"

	"pail/internal/signal"
	"pail/internal/store/catalog"
	"pail/internal/store/commit"
)

const (
	// A shard is split when it has hotShare times a node's share of its signal's bytes,
	// or when one replica costs costlyShare of a node's mean burden, until there are maxShardsPerNode.
	hotShare         = 1.2
	costlyShare      = 0.4
	maxShardsPerNode = 4
	// clearly is by how many times a figure that is in doubt must pass its bound.
	clearly = 2
)

// Split divides the shards of f.Checkpoint, which must be a candidate, until there are enough for
// every node and none is too large to place. No rows move: the parts start with the replicas of the whole.
func Split(f Facts) {
	p := newDecision(f)
	nodes := len(p.holders)
	if nodes <= replicas {
		return // each holds everything
	}
	var burden float64
	for _, s := range p.shards {
		burden += s.weight(0) + s.weight(1)
	}
	shortage := p.shortage()
	if p.Phase == Recovering && p.manyLoad() {
		return
	}
	cp := f.Checkpoint
	for _, s := range heaviestFirst(p.shards) {
		excess := p.excess(s, burden/float64(nodes), shortage)
		if excess <= 1 {
			continue
		}
		for rank, id := range s.Owners { // a part will move, so no more of their shards need be split for that
			if n := p.byID[id]; n != nil {
				n.burden -= s.weight(rank) / 2
			}
		}
		quantiles := s.measured.Quantiles
		parts := 2
		if excess >= clearly { // the parts have room to grow, since each further split makes their owners load them again
			parts = int(clearly * excess)
		}
		parts = min(parts, len(quantiles)/2)
		for part := 1; part < parts && len(cp.Shards[s.kind]) < maxShardsPerNode*nodes; part++ {
			if key := cutNear(quantiles, part*len(quantiles)/parts, 1/excess); key > s.Keys.Lo {
				cp.Split(s.kind, key)
			}
		}
	}
	if shortage {
		return
	}
	for kind := range signal.Kinds {
		splitWidest(cp, kind, nodes)
	}
}

// manyLoad reports whether more than a few shards have a replica that is loading. After a loss, the parts of a shard would
// then have to be loaded over links that are full. Otherwise the loads are those of other splits and moves, and a hot shard cannot wait for them.
func (p *decision) manyLoad() bool {
	loading := 0
	for _, s := range p.shards {
		if !p.served(s) || len(s.Loading) > 0 {
			loading++
		}
	}
	return loading > p.few()
}

// few is a number of shards that can load without filling the links.
func (p *decision) few() int { return max(len(p.shards)/8, loadsAtOnce) }

// hot returns the load above which a signal's shard is split.
func (p *decision) hot(kind signal.Kind) float64 { return max(hotShare*p.written[kind], slightLoad) }

// excess returns how many times too large a shard is, by the figures that can be trusted.
// Nodes that are lost or behind inflate what shards cost, but not what is written to them.
func (p *decision) excess(s *placed, meanBurden float64, shortage bool) float64 {
	ifClear := func(excess float64) float64 {
		if excess < clearly {
			return 0
		}
		return excess
	}
	written := float64(s.measured.Load) / p.hot(s.kind)
	switch {
	case shortage || p.Phase == Recovering:
		return ifClear(written)
	case s.measured.CPU+s.measured.ChoreCPU <= slightCPU && s.measured.Memory <= slightMemory, p.awaitsReplica(s), !p.overburdens(s):
		return written
	case p.Phase == Settling: // one flush is much of a young replica's life
		return max(written, ifClear(s.each/(costlyShare*meanBurden)))
	}
	return max(written, s.weight(0)/(costlyShare*meanBurden))
}

// overburdens reports whether an owner of a shard has more than its share. Otherwise a split would even nothing out,
// and would only have busy nodes load the parts, and make each query of them dearer.
func (p *decision) overburdens(s *placed) bool {
	fair := p.fairBurden()
	return slices.ContainsFunc(s.Owners, func(id commit.NodeID) bool {
		n := p.byID[id]
		return n != nil && !n.weak() && n.burden > (1+tolerance)*fair*n.power
	})
}

// cutNear returns where to cut at the ith quantile. It keeps a service whole
// unless that service alone has more than half of what a shard may have.
func cutNear(quantiles []uint64, i int, allowed float64) uint64 {
	service := serviceOf(quantiles[i])
	count := 0
	for _, key := range quantiles {
		if serviceOf(key) == service {
			count++
		}
	}
	if count > 1 && float64(count) > allowed/2*float64(len(quantiles)) {
		return quantiles[i]
	}
	return service << 32
}

// splitWidest halves shards until there are enough for every node.
func splitWidest(cp *catalog.Checkpoint, kind signal.Kind, count int) {
	for len(cp.Shards[kind]) < count {
		r := slices.MaxFunc(cp.Shards[kind], func(a, b catalog.Shard) int { return cmp.Compare(a.Keys.Hi-a.Keys.Lo, b.Keys.Hi-b.Keys.Lo) }).Keys
		cp.Split(kind, (r.Lo+(r.Hi-r.Lo)/2+1)&^math.MaxUint32)
	}
}
