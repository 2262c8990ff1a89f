package placement

import (
	"cmp"
	"math"
	"slices"

	"pail/internal/signal"
	"pail/internal/store/catalog"
)

const (
	// A shard is split when it has hotShare times a node's share of its signal's bytes,
	// or when one replica costs costlyShare of a node's mean burden, until there are maxShardsPerNode.
	hotShare         = 1.2
	costlyShare      = 0.4
	maxShardsPerNode = 4
)

// Split divides the shards of f.Checkpoint, which must be a candidate, until there are enough for
// every node and none is too large to place. No rows move: both parts keep the replicas of the whole.
func Split(f Facts) {
	p := newDecision(f)
	nodes := len(p.holders)
	if nodes <= replicas || p.shortage() {
		return // each holds everything, or has enough to do
	}
	var burden float64
	var load [signal.Kinds]float64
	for _, s := range p.shards {
		burden += s.weight(0) + s.weight(1)
		load[s.kind] += float64(s.measured.Load)
	}
	cp := f.Checkpoint
	for _, s := range p.shards {
		excess := float64(s.measured.Load) / max(hotShare*load[s.kind]/float64(nodes), slightLoad)
		if p.Phase == Steady && (s.measured.CPU+s.measured.ChoreCPU > slightCPU || s.measured.Memory > slightMemory) {
			excess = max(excess, s.weight(0)/(costlyShare*burden/float64(nodes)))
		}
		quantiles := s.measured.Quantiles
		if !s.exact || excess <= 1 || p.Phase == Recovering {
			continue
		}
		parts := min(int(math.Ceil(excess)), len(quantiles)/4)
		for part := 1; part < parts && len(cp.Shards[s.kind]) < maxShardsPerNode*nodes; part++ {
			if key := cutNear(quantiles, part*len(quantiles)/parts, 1/excess); key > s.Keys.Lo {
				cp.Split(s.kind, key)
			}
		}
	}
	for kind := range signal.Kinds {
		splitWidest(cp, kind, nodes)
	}
}

// cutNear returns where to cut at the ith quantile. It keeps a service whole
// unless that service alone has more than half of what a shard may have.
func cutNear(quantiles []uint64, i int, allowed float64) uint64 {
	service := quantiles[i] >> 32
	count := 0
	for _, key := range quantiles {
		if key>>32 == service {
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
