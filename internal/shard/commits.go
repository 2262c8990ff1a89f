package shard

import (
	"slices"

	"pail/internal/base/round"
	"pail/internal/signal"
	"pail/internal/store/catalog"
	"pail/internal/store/commit"
)

// overhead stands for what is kept about a commit or a chunk beside its bytes.
const overhead = 100

// commits is the books of one tail: which commits it has, their chunks, and
// the Ref by which it knows each. The replica's lock guards it.
type commits struct {
	cp       *catalog.Checkpoint // which says what lanes are retired
	lanes    map[commit.LaneID]*lane
	slots    []*lane // by lane.slot; nil where free
	refs     []place // by Ref, less firstRef; only ever appended to or cut at the front
	firstRef signal.Ref
	bytes    int64 // of whole commits
	taking   int64 // of the commit that is being added, so far
	excerpts excerpts
}

type lane struct {
	id   commit.LaneID
	slot int
	// Commits below base are in blocks; those below next are in blocks or in the tail.
	base, next uint64
	chunks     map[uint64][]signal.Chunk // of each commit in the tail, by seq
	refs       int
	grown      round.Broadcast
}

// place is a commit's id, with a small number for its lane.
type place struct {
	slot int
	seq  uint64
}

// lane returns the state of a lane, or nil if it has none and is retired.
func (c *commits) lane(id commit.LaneID) *lane {
	l := c.lanes[id]
	if l != nil || c.cp.Retired(id) {
		return l
	}
	l = &lane{id: id, slot: slices.Index(c.slots, nil), chunks: map[uint64][]signal.Chunk{}}
	if l.slot < 0 {
		l.slot = len(c.slots)
		c.slots = append(c.slots, nil)
	}
	if c.lanes == nil {
		c.lanes = map[commit.LaneID]*lane{}
	}
	c.lanes[id] = l
	c.slots[l.slot] = l
	return l
}

// has reports whether a commit is in the blocks or the tail. Those of a retired lane all are.
func (l *lane) has(seq uint64) bool {
	if l == nil || seq < l.next {
		return true
	}
	_, ok := l.chunks[seq]
	return ok
}

func (l *lane) grow() {
	for l.has(l.next) {
		l.next++
	}
	l.grown.Notify()
}

// reserve returns the next Ref. Until name is called, no scan sees that Ref and no trim drops it.
func (c *commits) reserve(l *lane) signal.Ref {
	l.refs++
	return c.firstRef + signal.Ref(len(c.refs))
}

// name says which commit the reserved Ref stands for.
func (c *commits) name(l *lane, seq uint64) { c.refs = append(c.refs, place{l.slot, seq}) }

// keep notes that the tail has a commit, and so no longer an excerpt of it.
func (c *commits) keep(l *lane, seq uint64, chunks []signal.Chunk) {
	c.excerpts.remove(commit.ID{Lane: l.id, Seq: seq})
	l.chunks[seq] = chunks
	c.bytes += sizeOf(chunks)
	l.grow()
}

func sizeOf(chunks []signal.Chunk) int64 {
	size := int64(overhead)
	for _, c := range chunks {
		size += int64(len(c.Data)) + overhead
	}
	return size
}

// chunks returns a commit's chunks, if it is in the tail.
func (c *commits) chunks(id commit.ID) ([]signal.Chunk, bool) {
	l := c.lanes[id.Lane]
	if l == nil {
		return nil, false
	}
	chunks, ok := l.chunks[id.Seq]
	return chunks, ok
}

// between returns the chunks that the tail has of the commits in to but not in from.
func (c *commits) between(from, to commit.Frontier) (all []signal.Chunk) {
	for id := range to.Since(from) {
		chunks, _ := c.chunks(id)
		all = append(all, chunks...)
	}
	return all
}

// compact notes that the blocks of cp have the commits of f.
func (c *commits) compact(cp *catalog.Checkpoint, f commit.Frontier) {
	c.cp = cp
	for _, p := range f {
		if l := c.lane(p.Lane); l != nil && l.base != p.Next {
			l.base = p.Next
			l.next = max(l.next, p.Next)
			l.grow()
		}
	}
}

// forget drops the commits that are no longer live, and returns them.
func (c *commits) forget(fate func(signal.Ref) signal.Fate) (gone []commit.ID) {
	for i, at := range c.refs {
		l := c.slots[at.slot]
		if fate(c.firstRef+signal.Ref(i)) == signal.Live {
			continue
		}
		id := commit.ID{Lane: l.id, Seq: at.seq}
		chunks, whole := l.chunks[at.seq]
		if whole {
			c.bytes -= sizeOf(chunks)
			delete(l.chunks, at.seq)
		}
		excerpted := c.excerpts.remove(id)
		if whole || excerpted {
			gone = append(gone, id)
		}
	}
	for len(c.refs) > 0 && fate(c.firstRef) != signal.Live {
		c.slots[c.refs[0].slot].refs--
		c.refs = c.refs[1:]
		c.firstRef++
	}
	return gone
}

// forgetRetired drops the lanes that cp has retired, and of which nothing is left in the tail.
func (c *commits) forgetRetired(cp *catalog.Checkpoint) {
	for slot, l := range c.slots {
		if l != nil && l.refs == 0 && cp.Retired(l.id) {
			c.slots[slot] = nil
			delete(c.lanes, l.id)
		}
	}
}

// missing returns up to limit commits of f that are neither in the blocks nor in the tail.
func (c *commits) missing(f commit.Frontier, limit int) []commit.ID {
	return c.missingBut(f, limit, func(commit.ID) bool { return false })
}

// serves reports whether the blocks or the tail have a tenant's rows of a commit.
func (c *commits) serves(id commit.ID, tenant string) bool {
	return c.lane(id.Lane).has(id.Seq) || c.excerpts.serves(id, tenant)
}

func (c *commits) missingBut(f commit.Frontier, limit int, spared func(commit.ID) bool) (ids []commit.ID) {
	for _, p := range f {
		l := c.lane(p.Lane)
		if l == nil {
			continue
		}
		for seq := l.next; seq < p.Next && len(ids) < limit; seq++ {
			if id := (commit.ID{Lane: p.Lane, Seq: seq}); !l.has(seq) && !spared(id) {
				ids = append(ids, id)
			}
		}
	}
	return ids
}

// frontier returns the commits that are there without a gap.
func (c *commits) frontier() commit.Frontier {
	positions := make([]commit.Position, 0, len(c.lanes))
	for _, l := range c.lanes {
		positions = append(positions, commit.Position{Lane: l.id, Next: l.next})
	}
	return commit.NewFrontier(positions...)
}

// below returns the tail's commits that lie below a position in each lane.
func (c *commits) below(next func(*lane) uint64) *refSet {
	s := &refSet{c.firstRef, c.refs, make([]uint64, len(c.slots))}
	for slot, l := range c.slots {
		if l != nil {
			s.next[slot] = next(l)
		}
	}
	return s
}

// refSet is a fixed set of a tail's commits. It is quick to test, and needs no lock.
type refSet struct {
	first signal.Ref
	refs  []place
	next  []uint64 // by slot
}

// knows reports whether ref was named when the set was made.
func (s *refSet) knows(ref signal.Ref) bool { return int(ref-s.first) < len(s.refs) }

func (s *refSet) has(ref signal.Ref) bool {
	i := int(ref - s.first)
	return i < len(s.refs) && s.refs[i].seq < s.next[s.refs[i].slot]
}
