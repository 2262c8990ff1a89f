package placement

import (
	"slices"

	"pail/internal/shard"
	"pail/internal/signal"
	"pail/internal/store/commit"
)

// relieve deals out the parts of a hot shard as soon as it is split, before its owners have spent anything on them.
// They may never catch up with all the parts, and no other move is made while a shard is not served.
//
// It goes by the bytes written, which are known at once, and which no failure inflates.
func (p *decision) relieve() {
	for _, from := range p.holders {
		for kind := range signal.Kinds {
			pending := slices.DeleteFunc(slices.Clone(from.owns), func(s *placed) bool { return s.kind != kind || !p.pending(s, from) })
			if !p.tooMuch(pending, from, kind) {
				continue
			}
			// The parts that the other owner has kept go first, so that each gets a node that is not behind.
			slices.SortStableFunc(pending, func(a, b *placed) int { return falseFirst(len(a.Loading) > 0, len(b.Loading) > 0) })
			// It must carry the whole until the last part is served, and would be the slowest to load one. So it keeps none if others have room.
			room := loadOf(from.owns, kind) / clearly
			for _, s := range pending {
				p.handOver(s, from, max(room, loadOf(from.owns, kind)))
			}
		}
	}
}

// tooMuch reports whether an owner's pending shards are well over its share. Those that it does not serve
// are counted too, since it may have seen too little of them to know their load.
func (p *decision) tooMuch(pending []*placed, owner *node, kind signal.Kind) bool {
	if loadOf(pending, kind) > replicas*p.hot(kind) {
		return true
	}
	share := (replicas*len(p.Checkpoint.Shards[kind]) + len(p.holders) - 1) / len(p.holders)
	unloaded := slices.DeleteFunc(slices.Clone(pending), func(s *placed) bool { return p.serves(owner.id(), s) })
	return len(unloaded) > share+1 && p.Phase != Recovering && !p.ownerMissing()
}

// pending reports whether an owner has a shard only as a part of a wider one, or has yet to load one that nobody serves.
func (p *decision) pending(s *placed, owner *node) bool {
	wider := false
	for _, r := range s.reports {
		if r.from == owner && r.Keys == s.Keys && (r.State != shard.Loading || s.nearlyLoaded(owner.id())) {
			return false
		}
		wider = wider || r.from == owner && r.Keys != s.Keys
	}
	return wider || p.Phase != Recovering && !p.served(s)
}

// load is never zero, so shards without figures are shared out by their number.
func (s *placed) load() float64 { return float64(max(s.measured.Load, 1)) }

func loadOf(shards []*placed, kind signal.Kind) (load float64) {
	for _, s := range shards {
		if s.kind == kind {
			load += s.load()
		}
	}
	return load
}

// handOver gives an owner's place to the least strained node whose load stays under a limit, and has that load it at once.
func (p *decision) handOver(s *placed, from *node, limit float64) {
	rank := slices.Index(s.Owners, from.id())
	others := slices.Delete(slices.Clone(s.Owners), rank, rank+1)
	to := farthest(s, p.receivers(s.kind), func(n *node) bool {
		apart := !p.sharesZone(n, others) || p.sharesZone(from, others)
		return apart && !n.Slow() && !slices.Contains(s.Owners, n.id()) && loadOf(n.owns, s.kind)+s.load() < limit
	})
	if to == nil {
		return
	}
	p.apply(move{shard: s, rank: rank, to: to})
	loading := slices.DeleteFunc(slices.Clone(s.Loading), func(id commit.NodeID) bool { return id == from.id() || id == to.id() })
	s.Loading = slices.Insert(loading, 0, to.id())
}
