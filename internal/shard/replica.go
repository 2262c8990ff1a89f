package shard

import (
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"pail/internal/base/keys"
	"pail/internal/base/round"
	"pail/internal/signal"
	"pail/internal/store/commit"
	"pail/internal/store/segment"
)

// commitOverhead stands for what is kept about a commit beside its chunks.
const commitOverhead = 100

// replica is this node's copy of one range of one signal: a checkpoint's blocks,
// and a tail with the commits after that checkpoint's watermark.
//
// The tail has been given every commit between the watermark at which the
// replica was made and the present one. A replica that compaction has passed
// cannot keep that promise, and is replaced instead.
type replica struct {
	kind    signal.Kind
	keys    keys.Range
	tail    signal.Tail
	changed round.Broadcast // when it gets a new version, or is dropped

	chunkBytes atomic.Int64
	bytes      atomic.Int64 // of the chunks and the tail, as last counted
	loaded     atomic.Bool  // it has once held all that the node knew of
	caughtUp   atomic.Bool  // and is still following
	warm       atomic.Bool
	dropped    atomic.Bool
	owned      atomic.Bool // at some time, and not only made for a scan
	stop       func()      // ends the warming

	bug atomic.Pointer[error] // that broke the tail

	adding  sync.Mutex // held across Tail.Add, and while the watermark moves
	fetched sync.Mutex // taken before adding

	mu        sync.Mutex
	versions  []*version // oldest first: the oldest is trimmed to, the newest is current
	lanes     map[commit.LaneID]*heldLane
	slots     []*heldLane // by heldLane.slot; nil where free
	refs      []heldRef   // by Ref, less firstRef; only ever appended to or cut at the front
	firstRef  signal.Ref
	holes     segment.Holes // of the tail's commits; replaced, never changed
	through   uint64        // an epoch of which nothing is missing
	forgot    uint64        // the generation whose retired lanes were last forgotten
	lastUsed  time.Time
	overtaken time.Time // since when it has lacked compacted commits
	lastLoad  Report
}

type heldLane struct {
	id   commit.LaneID
	slot int
	// Commits below base are in blocks; those below next are in blocks or in the tail.
	base, next uint64
	chunks     map[uint64][]signal.Chunk // of each commit in the tail, by seq
	refs       int
	grown      round.Broadcast
}

// lane returns the state of a lane, or nil if it has none and is retired.
func (h *replica) lane(id commit.LaneID) *heldLane {
	l := h.lanes[id]
	if l != nil || h.current().cp.Retired(id) {
		return l
	}
	l = &heldLane{id: id, slot: slices.Index(h.slots, nil), chunks: map[uint64][]signal.Chunk{}}
	if l.slot < 0 {
		l.slot, h.slots = len(h.slots), append(h.slots, nil)
	}
	h.lanes[id], h.slots[l.slot] = l, l
	return l
}

func (l *heldLane) has(seq uint64) bool {
	if l == nil || seq < l.next {
		return true
	}
	_, ok := l.chunks[seq]
	return ok
}

func (h *replica) lacks(id commit.ID) bool {
	h.mu.Lock()
	defer h.mu.Unlock()
	return !h.lane(id.Lane).has(id.Seq)
}

// add gives the tail one commit, of which chunks must include all in its range.
// It adds the memory that this takes to used.
func (h *replica) add(id commit.ID, chunks []signal.Chunk, used *atomic.Int64) error {
	own := h.own(chunks)
	h.adding.Lock()
	defer h.adding.Unlock()
	h.mu.Lock()
	l := h.lane(id.Lane)
	if l.has(id.Seq) {
		h.mu.Unlock()
		return nil
	}
	ref := h.firstRef + signal.Ref(len(h.refs))
	h.refs = append(h.refs, heldRef{l.slot, id.Seq})
	l.refs++
	h.mu.Unlock()

	before := h.tail.Bytes()
	if len(own) > 0 {
		if err := h.changeTail(func() error { return h.tail.Add(ref, own) }); err != nil {
			return commit.Damage(id.Key(), fmt.Errorf("it names unreadable %s: %w", h.kind, err))
		}
	}

	h.chunkBytes.Add(sizeOf(own))
	grown := sizeOf(own) + max(h.tail.Bytes()-before, 0)
	h.bytes.Add(grown)
	used.Add(grown)
	h.mu.Lock()
	for l.chunks[id.Seq] = own; l.has(l.next); l.next++ {
	}
	h.mu.Unlock()
	l.grown.Notify()
	return nil
}

// own returns the chunks that have rows in the replica's range.
func (h *replica) own(chunks []signal.Chunk) (own []signal.Chunk) {
	for _, c := range chunks {
		if c.Keys.Overlaps(h.keys) {
			own = append(own, c)
		}
	}
	return own
}

func sizeOf(chunks []signal.Chunk) int64 {
	size := int64(commitOverhead)
	for _, c := range chunks {
		size += int64(len(c.Data)) + commitOverhead
	}
	return size
}

// missing returns up to limit commits of f that the replica lacks. h.mu must be held.
func (h *replica) missing(f commit.Frontier, limit int) (ids []commit.ID) {
	for _, p := range f {
		l := h.lane(p.Lane)
		if l == nil {
			continue
		}
		for seq := l.next; seq < p.Next; seq++ {
			if !l.has(seq) {
				if ids = append(ids, commit.ID{Lane: p.Lane, Seq: seq}); len(ids) == limit {
					return ids
				}
			}
		}
	}
	return ids
}

// frontier returns the commits that the replica has without a gap. h.mu must be held.
func (h *replica) frontier() commit.Frontier {
	positions := make([]commit.Position, 0, len(h.lanes))
	for _, l := range h.lanes {
		positions = append(positions, commit.Position{Lane: l.id, Next: l.next})
	}
	return commit.NewFrontier(positions...)
}
