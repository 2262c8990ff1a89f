package shard

import (
	"cmp"
	"context"
	"math"
	"slices"
	"time"

	"pail/internal/base/keys"
	"pail/internal/signal"
	"pail/internal/store/catalog"
	"pail/internal/store/commit"
	"pail/internal/store/segment"
)

// version is what one checkpoint says of the replica's keys.
type version struct {
	cp        *catalog.Checkpoint
	low, high uint64 // watermarks
	blocks    []*catalog.Block
	holes     segment.Holes // in the blocks
	pins      int
}

func newVersion(cp *catalog.Checkpoint, kind signal.Kind, r keys.Range) *version {
	v := &version{cp: cp, blocks: cp.BlocksIn(kind, r), holes: cp.Holes.Within(kind, r)}
	v.low, v.high = cp.Watermarks(kind, r)
	return v
}

func (h *replica) current() *version { return h.versions[len(h.versions)-1] }

// adopt moves on to a newer checkpoint, unless its blocks have rows that the
// tail never saw. It returns false once it has been kept from that for longer than timeout.
func (h *replica) adopt(cp *catalog.Checkpoint, timeout time.Duration) bool {
	next := newVersion(cp, h.kind, h.keys)
	h.adding.Lock()
	defer h.adding.Unlock()
	h.mu.Lock()
	defer h.mu.Unlock()
	if old := h.current(); cp.Generation <= old.cp.Generation {
		return true
	} else if cp.Floor > old.low || h.mendedBy(next) || h.outgrowsBug(next) {
		return false
	} else if len(h.missing(cp.Frontier(next.low), 1)) > 0 {
		h.overtaken = cmp.Or(h.overtaken, time.Now())
		return time.Since(h.overtaken) < timeout
	}
	h.overtaken = time.Time{}
	h.begin(next)
	h.changed.Notify()
	return true
}

// begin makes v the current version. h.mu must be held.
func (h *replica) begin(v *version) {
	// Only the oldest version, the pinned ones and the current one matter.
	if n := len(h.versions); n > 1 && h.versions[n-1].pins == 0 {
		h.versions = h.versions[:n-1]
	}
	h.versions = append(h.versions, v)
	for _, p := range v.cp.Frontier(v.low) {
		if l := h.lane(p.Lane); l != nil {
			l.base, l.next = p.Next, max(l.next, p.Next)
		}
	}
}

// trim lets go of the commits that every running scan can find in blocks.
func (h *replica) trim() {
	h.mu.Lock()
	was := h.versions[0]
	for len(h.versions) > 1 && h.versions[0].pins == 0 {
		h.versions = slices.Delete(h.versions, 0, 1)
	}
	v := h.versions[0]
	if v.low == was.low {
		h.forgetRetired(v.cp)
		h.mu.Unlock()
		return
	}
	base := v.cp.Frontier(v.low)
	compacted := h.among(func(l *heldLane) uint64 {
		if v.cp.Retired(l.id) {
			return l.base
		}
		return base.At(l.id).Next
	})
	possible := h.among(func(l *heldLane) uint64 {
		if lane, _ := v.cp.Lane(l.id); lane.Closed {
			return lane.Next
		}
		return math.MaxUint64
	})
	h.mu.Unlock()

	fate := func(ref signal.Ref) signal.Fate {
		switch {
		case compacted.has(ref):
			return signal.Compacted
		case possible.knows(ref) && !possible.has(ref):
			return signal.Void
		}
		return signal.Live
	}
	_ = h.changeTail(func() error { // a panic is not returned
		h.tail.Trim(context.TODO(), fate)
		return nil
	})

	h.mu.Lock()
	defer h.mu.Unlock()
	for i, ref := range h.refs {
		l := h.slots[ref.slot]
		if chunks, ok := l.chunks[ref.seq]; ok && fate(h.firstRef+signal.Ref(i)) != signal.Live {
			h.chunkBytes.Add(-sizeOf(chunks))
			delete(l.chunks, ref.seq)
			h.forgetHole(commit.ID{Lane: l.id, Seq: ref.seq})
		}
	}
	for len(h.refs) > 0 && fate(h.firstRef) != signal.Live {
		h.slots[h.refs[0].slot].refs--
		h.refs, h.firstRef = h.refs[1:], h.firstRef+1
	}
}

func (h *replica) forgetRetired(cp *catalog.Checkpoint) {
	if h.forgot == cp.Generation {
		return
	}
	h.forgot = cp.Generation
	for slot, l := range h.slots {
		if l != nil && l.refs == 0 && cp.Retired(l.id) {
			h.slots[slot] = nil
			delete(h.lanes, l.id)
		}
	}
}
