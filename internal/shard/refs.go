package shard

import (
	"slices"

	"pail/internal/base/keys"
	"pail/internal/signal"
	"pail/internal/store/commit"
	"pail/internal/store/segment"
)

type heldRef struct {
	slot int
	seq  uint64
}

// refSet is a fixed set of the tail's commits that is quick to test.
type refSet struct {
	first signal.Ref
	refs  []heldRef
	next  []uint64 // by slot
}

// knows reports whether the tail had been given ref when the set was made.
func (s *refSet) knows(ref signal.Ref) bool { return int(ref-s.first) < len(s.refs) }

func (s *refSet) has(ref signal.Ref) bool {
	i := int(ref - s.first)
	return i < len(s.refs) && s.refs[i].seq < s.next[s.refs[i].slot]
}

// among returns the tail's commits below a position in each lane. h.mu must be held.
func (h *replica) among(next func(*heldLane) uint64) *refSet {
	s := &refSet{h.firstRef, h.refs, make([]uint64, len(h.slots))}
	for slot, l := range h.slots {
		if l != nil {
			s.next[slot] = next(l)
		}
	}
	return s
}

// Held is one commit's chunks for some keys of one signal.
type Held struct {
	commit.ID
	Chunks []signal.Chunk
	Holes  segment.Holes
}

// between returns the tail's commits that are in to but not in from, or all
// of them if both are nil, with their chunks that overlap r.
func (h *replica) between(from, to commit.Frontier, r keys.Range) (held []Held) {
	h.mu.Lock()
	for _, ref := range h.refs {
		l := h.slots[ref.slot]
		if chunks, ok := l.chunks[ref.seq]; ok {
			held = append(held, Held{ID: commit.ID{Lane: l.id, Seq: ref.seq}, Chunks: chunks})
		}
	}
	holes := h.holes
	h.mu.Unlock()
	held = slices.DeleteFunc(held, func(c Held) bool { return from.Holds(c.ID) || (from != nil || to != nil) && !to.Holds(c.ID) })
	for i := range held {
		if at := holes.Find(held[i].ID, h.kind); at >= 0 {
			held[i].Holes = holes[at : at+1]
		}
		if r != h.keys {
			held[i].Chunks = slices.DeleteFunc(slices.Clone(held[i].Chunks), func(c signal.Chunk) bool { return !c.Keys.Overlaps(r) })
		}
	}
	return held
}

// intact returns the tail's commits that have no hole, with their chunks that overlap r.
func (h *replica) intact(r keys.Range) []Held {
	return slices.DeleteFunc(h.between(nil, nil, r), func(held Held) bool { return len(held.Holes) > 0 })
}
