package placement

import (
	"cmp"
	"slices"

	"pail/internal/signal"
	"pail/internal/store/commit"
)

// loadsAtOnce is how many replicas a node may be loading before no more are moved to it.
const loadsAtOnce = int(signal.Kinds)

// tolerance is by how much a node's burden may differ from the mean before shards
// move. It is twice that while the costs are not steady, and so less certain.
const tolerance = 0.125

// charge adds a shard to the burdens of its owners, or takes it off them with a sign of -1.
func (p *decision) charge(s *placed, sign float64) {
	for rank, id := range s.Owners {
		n := p.byID[id]
		if n == nil {
			continue
		}
		n.burden += sign * s.weight(rank)
		n.bySignal[s.kind] += sign * s.weight(rank)
		if sign > 0 {
			n.owns = append(n.owns, s)
		} else {
			n.owns = slices.DeleteFunc(n.owns, func(o *placed) bool { return o == s })
		}
	}
}

func (p *decision) setOwners(s *placed, owners []commit.NodeID) {
	p.charge(s, -1)
	s.Owners = owners
	p.charge(s, 1)
}

// staff gives each shard the owners that it lacks: it is new, or an absent one has lost its place.
// A node that has had a replica meanwhile is the first choice.
func (p *decision) staff() {
	lacking := slices.DeleteFunc(slices.Clone(p.shards), func(s *placed) bool { return len(s.Owners) >= replicas })
	for _, s := range heaviestFirst(lacking) {
		for len(s.Owners) < replicas {
			candidates := slices.DeleteFunc(slices.Clone(p.holders), func(n *node) bool { return n.State == Late || slices.Contains(s.Owners, n.id()) })
			if len(candidates) == 0 {
				break
			}
			best := slices.MinFunc(candidates, func(a, b *node) int {
				return cmp.Or(
					falseFirst(p.sharesZone(a, s.Owners), p.sharesZone(b, s.Owners)),
					falseFirst(s.Rank(a.id()) < 0, s.Rank(b.id()) < 0),
					bySiblings(s, a, b),
					cmp.Compare(a.strain(s.kind), b.strain(s.kind)),
				)
			})
			p.setOwners(s, append(slices.Clone(s.Owners), best.id()))
		}
	}
}

// newcomers returns the query nodes that own nothing, unless they may yet inherit a place.
func (p *decision) newcomers() []*node {
	if p.ownerMissing() {
		return nil
	}
	return slices.DeleteFunc(slices.Clone(p.holders), func(n *node) bool { return len(n.owns) > 0 || !n.available() })
}

// shareUnloaded gives newcomers their share of the places that have yet to be loaded. That adds little work,
// so it is done in a shortage too. Otherwise the first node to start would keep all, and never catch up.
func (p *decision) shareUnloaded(newcomers []*node) {
	if len(newcomers) == 0 {
		return
	}
	for _, s := range heaviestFirst(p.shards) {
		for rank, id := range s.Owners {
			others := slices.Delete(slices.Clone(s.Owners), rank, rank+1)
			from := p.byID[id]
			to := slices.MinFunc(newcomers, func(a, b *node) int {
				return cmp.Or(
					falseFirst(p.sharesZone(a, others), p.sharesZone(b, others)),
					cmp.Compare(a.owned(s.kind), b.owned(s.kind)),
					bySiblings(s, a, b),
				)
			})
			apart := !p.sharesZone(to, others) || p.sharesZone(from, others)
			evens := from.owned(s.kind) > to.owned(s.kind)+1
			if evens && apart && !p.serves(id, s) && !s.nearlyLoaded(id) && !slices.Contains(s.Owners, to.id()) {
				p.apply(move{shard: s, rank: rank, to: to})
			}
		}
	}
}

// owned counts a node's places in one signal.
func (n *node) owned(kind signal.Kind) (places int) {
	for _, s := range n.owns {
		if s.kind == kind {
			places++
		}
	}
	return places
}

// sharesZone reports whether a node is in the zone of any of some owners.
func (p *decision) sharesZone(n *node, owners []commit.NodeID) bool {
	return slices.ContainsFunc(owners, func(id commit.NodeID) bool {
		if i := p.absence(id); i >= 0 {
			return p.absent[i].Zone == n.Zone
		}
		return p.byID[id].Zone == n.Zone
	})
}

// settled reports whether all of a shard's owners serve it, so that one of them may be replaced.
func (p *decision) settled(s *placed) bool {
	return !slices.ContainsFunc(s.Owners, func(id commit.NodeID) bool { return !p.serves(id, s) })
}

// strain is a node's burden for its power, as it bears on one signal, which counts twice. The signals have their
// peaks at different times and differ much in what they take to load, so each is best spread evenly too.
func (n *node) strain(kind signal.Kind) float64 { return (n.burden + n.bySignal[kind]) / n.power }

// receivers returns the nodes that may be given another replica of a signal, the least strained first.
// A weak one must be well under its share, since loading would fill it, and it has work that no burden counts.
func (p *decision) receivers(kind signal.Kind) []*node {
	fair := p.fairBurden()
	able := slices.DeleteFunc(slices.Clone(p.holders), func(n *node) bool {
		return n.State != Present || n.loading >= loadsAtOnce || n.weak() && (n.Lateness > tolerable || n.burden > fair*n.power/clearly)
	})
	slices.SortStableFunc(able, func(a, b *node) int { return cmp.Compare(a.strain(kind), b.strain(kind)) })
	return able
}

// separateZones moves the second owner of each shard that has both in one zone, if there is another zone.
func (p *decision) separateZones() {
	if !slices.ContainsFunc(p.holders, func(n *node) bool { return n.Zone != p.holders[0].Zone }) {
		return
	}
	for _, s := range p.shards {
		if len(s.Owners) < replicas || !p.sharesZone(p.byID[s.Owners[1]], s.Owners[:1]) || !p.settled(s) {
			continue
		}
		if to := farthest(s, p.receivers(s.kind), func(n *node) bool { return !p.sharesZone(n, s.Owners) }); to != nil {
			p.apply(move{shard: s, rank: 1, to: to})
		}
	}
}

// successor returns the best of some receivers to take an owner's place in a shard that has both, or nil.
func (p *decision) successor(s *placed, rank int, receivers []*node) *node {
	from, other := p.byID[s.Owners[rank]], p.byID[s.Owners[1-rank]]
	return farthest(s, receivers, func(n *node) bool {
		if n.full() && !from.weak() { // to load the shard would take CPU that it lacks
			return false
		}
		return n != other && n != from && (n.Zone != other.Zone || from.Zone == other.Zone)
	})
}

// move gives an owner's place in a shard to another node. If that is the other owner, the two change places.
type move struct {
	shard *placed
	rank  int
	to    *node
	gain  float64
}

func (p *decision) apply(m move) {
	owners := slices.Clone(m.shard.Owners)
	if i := slices.Index(owners, m.to.id()); i >= 0 {
		owners[i] = owners[m.rank]
	} else {
		m.to.loading++
	}
	owners[m.rank] = m.to.id()
	p.setOwners(m.shard, owners)
}

// rebalance lightens the most burdened node that can be lightened, again and again. It ends, since
// each move clearly lowers the sum of the squares of the burdens and of their parts for each signal, each over its node's power.
func (p *decision) rebalance() {
	b := newBalance(p)
	givers := slices.Clone(p.holders)
	for len(givers) > 0 {
		from := slices.MaxFunc(givers, func(a, b *node) int { return cmp.Compare(a.burden/a.power, b.burden/b.power) })
		best := b.bestMove(from)
		if best.shard == nil {
			givers = slices.DeleteFunc(givers, func(n *node) bool { return n == from })
			continue
		}
		p.apply(best)
		b.rankReceivers()
	}
}

type balance struct {
	*decision
	mean  [signal.Kinds]float64 // of the strains
	slack float64
	// trifle is a weight that is not worth moving.
	trifle float64
	ranked [signal.Kinds][]*node
}

func newBalance(p *decision) *balance {
	b := &balance{decision: p, slack: tolerance}
	if p.Phase != Steady {
		b.slack *= 2
	}
	var power float64
	for _, n := range p.holders {
		power += n.power
	}
	for _, n := range p.holders {
		b.trifle += n.burden / float64(replicas*len(p.shards)) / 4
		for kind := range signal.Kinds {
			b.mean[kind] += n.strain(kind) * n.power / power
		}
	}
	b.rankReceivers()
	return b
}

func (b *balance) rankReceivers() {
	for kind := range signal.Kinds {
		b.ranked[kind] = b.receivers(kind)
	}
}

// bestMove returns the move that best lightens a node, or the zero move.
// Handing the chores to the other owner loads nothing, so it counts double.
func (b *balance) bestMove(from *node) (best move) {
	consider := func(m move, weight, bonus float64) {
		m.gain = bonus * b.gain(from, m.to, m.shard.kind, weight)
		if m.gain > best.gain {
			best = m
		}
	}
	for _, s := range from.owns {
		if len(s.Owners) < replicas {
			continue
		}
		rank := slices.Index(s.Owners, from.id())
		other := b.byID[s.Owners[1-rank]]
		if !b.serves(other.id(), s) || !b.serves(from.id(), s) && !from.weak() { // a weak one may never catch up
			continue
		}
		if rank == 0 {
			consider(move{shard: s, to: other}, s.chores, 2)
		}
		if to := b.successor(s, rank, b.ranked[s.kind]); to != nil && bySiblings(s, to, from) <= 0 {
			consider(move{shard: s, rank: rank, to: to}, s.weight(rank), 1)
		}
	}
	return best
}

// gain returns what moving a weight is worth. That is nothing unless one of the two nodes is out of bounds, and
// the gap between them clearly narrows: a move that only turned it round would be undone by the next noise.
func (b *balance) gain(from, to *node, kind signal.Kind, weight float64) float64 {
	mean := b.mean[kind]
	outOfBounds := from.strain(kind) > mean*(1+b.slack) || to.strain(kind) < mean*(1-b.slack)
	if b.Phase == Recovering {
		isNew := to.strain(kind) < mean/2 // and no replacement
		outOfBounds = isNew || outOfBounds && from.weakness() > to.weakness()
	}
	if b.Surging && from.weakness() <= to.weakness() && to.owned(kind) > 0 { // it may only seem to have less
		return 0
	}
	margin := from.strain(kind) - to.strain(kind) - weight/from.power - weight/to.power
	if !outOfBounds || weight < b.trifle || margin < mean*b.slack {
		return 0
	}
	return weight * margin
}
