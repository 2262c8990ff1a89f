package shard

import (
	"context"
	"slices"

	"pail/internal/signal"
	"pail/internal/store/commit"
	"pail/internal/store/segment"
)

// salvage gives a replica what could be read of a commit, and notes a hole for the rest.
// Chunks that the tail does not take become a hole too, so that they stop no other rows.
func (s *Server) salvage(h *replica, rec commit.Record, chunks []signal.Chunk, holes segment.Holes) error {
	s.noteHoles(h, holes)
	err := h.add(rec.ID, chunks, &s.used)
	if err == nil {
		return nil
	}
	s.noteHoles(h, segment.Holes{segment.HoleFor(rec, h.kind, h.own(chunks), err)})
	return h.add(rec.ID, nil, &s.used)
}

// noteHoles must come before the commit is added, or a scan could take it for whole.
func (s *Server) noteHoles(h *replica, holes segment.Holes) {
	h.mu.Lock()
	defer h.mu.Unlock()
	for _, hole := range holes.Within(h.kind, h.keys) {
		if !h.lane(hole.Commit.Lane).has(hole.Commit.Seq) {
			h.holes = slices.Clone(h.holes)
			h.holes.Add(hole)
			s.Log.Error("the queries that need a damaged commit will fail", "signal", h.kind, "keys", hole.Keys, "err", hole.Err())
		}
	}
}

// forgetHole is for a commit that has left the tail. h.mu must be held.
func (h *replica) forgetHole(id commit.ID) {
	if i := h.holes.Find(id, h.kind); i >= 0 {
		h.holes = slices.Delete(slices.Clone(h.holes), i, i+1)
	}
}

// holeError is why a scan cannot be answered by this node's checkpoint, which may not be the newest.
type holeError struct{ error }

// mended reports whether the newest checkpoint has made a replica with a hole start again.
func (s *Server) mended(ctx context.Context, h *replica) bool {
	if _, err := s.Catalog.Refresh(ctx); err == nil {
		s.arrange()
	}
	return h.dropped.Load()
}

// damage returns an error if a scan of a pinned version could need the rows of a hole.
func (h *replica) damage(v *version, req Request) error {
	h.mu.Lock()
	inTail := h.holes
	h.mu.Unlock()
	tenant := signal.TenantOf(req.Tenant)
	for _, hole := range v.holes {
		if hole.Hides(h.kind, req.Keys, tenant) {
			return hole.Err()
		}
	}
	for _, hole := range inTail {
		inside := req.Snapshot.Frontier.Holds(hole.Commit) || v.compacted(hole.Commit)
		if inside && hole.Hides(h.kind, req.Keys, tenant) {
			return hole.Err()
		}
	}
	return nil
}

// mendedBy reports whether the blocks of a newer version have rows for which the replica has a hole.
// The tail cannot go on then, since it may claim to cache all recent rows. h.mu must be held.
func (h *replica) mendedBy(next *version) bool {
	for _, hole := range slices.Concat(h.current().holes, h.holes) {
		wasCompacted := h.current().holes.Find(hole.Commit, h.kind) >= 0
		if (wasCompacted || next.compacted(hole.Commit)) && !next.holes.Cover(hole) {
			return true
		}
	}
	return false
}

// compacted reports whether a commit lies below the version's watermarks.
func (v *version) compacted(id commit.ID) bool {
	return v.cp.Frontier(v.low).Holds(id) || v.cp.Retired(id.Lane)
}
