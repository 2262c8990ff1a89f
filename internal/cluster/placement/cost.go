package placement

import (
	"cmp"
	"math"
	"slices"

	"pail/internal/shard"
	"pail/internal/signal"
)

// What each kind of cost counts for in a shard's weight. The bytes written tell at once of a change
// that CPU and memory show only over a minute, and the width is all there is to go by while nothing is written.
const (
	cpuPart    = 1
	memoryPart = 0.5
	loadPart   = 0.1
	widthPart  = 0.03
)

// Below these, for each node, a cost is too small to be worth a move or a split.
const (
	slightCPU    = 0.02
	slightMemory = 32 << 20
	slightLoad   = 256 << 10
)

// noiseShare of a slight cost counts as none. Shards of equal widths often put a node
// exactly on a bound, and a few bytes would then move one, at any time.
const noiseShare = 1.0 / 256

// cost is what a shard takes of its nodes.
type cost struct {
	// measured is the most that any of its replicas reports.
	measured shard.Report
	// each is the weight of one replica, and chores what flushing and merging add to the first.
	each, chores float64
}

// weight returns the cost of a shard to the owner with this rank.
func (c cost) weight(rank int) float64 {
	if rank == 0 {
		return c.each + c.chores
	}
	return c.each
}

// weigh sets the cost of every shard, as shares of what all shards cost.
func (p *decision) weigh() {
	nodes := float64(max(len(p.holders), 1))
	cpu := slightCPU * nodes
	memory := slightMemory * nodes
	var load, unknown [signal.Kinds]float64
	for _, s := range p.shards {
		s.measure()
		s.dropNoise()
		cpu += s.measured.CPU + s.measured.ChoreCPU
		memory += float64(s.measured.Memory)
		load[s.kind] += float64(s.measured.Load)
		if s.measured.Load == 0 && !slices.ContainsFunc(s.reports, func(r report) bool { return r.State != shard.Loading }) {
			unknown[s.kind]++
		}
	}
	for kind := range signal.Kinds {
		// A shard that has yet to be measured counts as a whole share, so that the first to be do not seem hot.
		p.written[kind] = load[kind] / max(nodes-unknown[kind], 1)
	}
	for _, s := range p.shards {
		// A narrow shard was cut out for being hot.
		width := max(float64(s.Keys.Hi-s.Keys.Lo)/math.MaxUint64, 1/(clearly*nodes))
		written := float64(s.measured.Load) / (load[s.kind] + slightLoad)
		guess := (loadPart*written + widthPart*width) / float64(signal.Kinds)
		s.each = guess + cpuPart*s.measured.CPU/cpu + memoryPart*float64(s.measured.Memory)/memory
		s.chores = guess/2 + cpuPart*s.measured.ChoreCPU/cpu
	}
}

// weighNodes sets the power of each query node. All have the same that can do a mean node's work with two thirds of their capacity idle.
func (p *decision) weighNodes() {
	const headroom = 3
	needed := slightCPU
	for _, n := range p.holders {
		for _, r := range n.Reports {
			needed += headroom * (r.CPU + r.ChoreCPU) / float64(len(p.holders))
		}
	}
	var strongest float64
	for _, n := range p.holders {
		n.power = min(max(cmp.Or(n.Capacity, needed), slightCPU), needed)
		strongest = max(strongest, n.power)
	}
	for _, n := range p.holders {
		n.power /= strongest
	}
}

// fairBurden returns the share of a node with the full power.
func (p *decision) fairBurden() float64 {
	var burden, power float64
	for _, n := range p.holders {
		burden += n.burden
		power += n.power
	}
	return burden / power
}

// weakness is 1 for a node with over half of the power, 2 for one with over a third, and so on.
func (n *node) weakness() int { return int(1 / n.power) }

func (n *node) weak() bool { return n.weakness() > 1 }

// struggles reports whether a node is slow for want of capacity. Others may be slow only because of their last flush.
func (n *node) struggles() bool { return n.Slow() && n.power < 1 }

// measure takes the highest figures, since a replica that is new has yet to show what it costs.
// A third replica must not hide what the shard would cost its two owners.
func (s *placed) measure() {
	var cpu float64
	for _, r := range s.reports {
		part := r.Report
		if r.Keys != s.Keys {
			part = partOf(r.Report, s)
		}
		if part.Load >= s.measured.Load {
			s.measured.Load = part.Load
			s.measured.Quantiles = part.Quantiles
		}
		s.measured.CPU = max(s.measured.CPU, part.CPU)
		if slices.Contains(s.Serving, r.from.id()) {
			cpu += part.CPU
		}
		s.measured.ChoreCPU = max(s.measured.ChoreCPU, part.ChoreCPU)
		s.measured.Memory = max(s.measured.Memory, part.Memory)
	}
	if len(s.Serving) > replicas {
		s.measured.CPU = max(s.measured.CPU, cpu/replicas)
	}
}

func (s *placed) dropNoise() {
	m := &s.measured
	ofCPU := heard(m.CPU+m.ChoreCPU, slightCPU)
	m.CPU *= ofCPU
	m.ChoreCPU *= ofCPU
	m.Memory = int64(float64(m.Memory) * heard(float64(m.Memory), slightMemory))
	m.Load = int64(float64(m.Load) * heard(float64(m.Load), slightLoad))
}

// heard returns the part of a cost that counts: none of noise, and all from twice that. A step
// between the two would make the costs near it jump, and move shards for ever.
func heard(cost, slight float64) float64 {
	return min(max(cost/(noiseShare*slight)-1, 0), 1)
}

// partOf estimates the report on a shard from one on more keys.
func partOf(whole shard.Report, s *placed) shard.Report {
	part := whole.Part(s.Keys)
	share := float64(s.Keys.Hi-s.Keys.Lo) / float64(whole.Keys.Hi-whole.Keys.Lo)
	if whole.Load > 0 {
		share = float64(part.Load) / float64(whole.Load)
	}
	part.CPU = whole.CPU * share
	part.ChoreCPU = whole.ChoreCPU * share
	part.Memory = int64(float64(whole.Memory) * share)
	return part
}
