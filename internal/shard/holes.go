package shard

import (
	"context"
	"slices"

	"pail/internal/sched"
	"pail/internal/signal"
	"pail/internal/store/commit"
	"pail/internal/store/segment"
)

// salvage gives a replica what could be read of a commit, and notes a hole for the rest.
// Chunks that the tail does not take become a hole too, so that they stop no other rows.
func (s *Server) salvage(r *replica, p sched.Priority, rec commit.Record, chunks []signal.Chunk, holes segment.Holes) error {
	s.noteHoles(r, holes)
	err := r.add(p, rec.ID, chunks)
	if err == nil {
		return nil
	}
	s.noteHoles(r, segment.Holes{segment.HoleFor(rec, r.kind, within(chunks, r.keys), err)})
	return r.add(p, rec.ID, nil)
}

// noteHoles must come before the commit is added, or a scan could take it for whole.
func (s *Server) noteHoles(r *replica, holes segment.Holes) {
	r.mu.Lock()
	defer r.mu.Unlock()
	for _, hole := range holes.Within(r.kind, r.keys) {
		if !r.commits.lane(hole.Commit.Lane).has(hole.Commit.Seq) {
			r.holes = slices.Clone(r.holes)
			r.holes.Add(hole)
			s.Log.Error("the queries that need a damaged commit will fail", "signal", r.kind, "keys", hole.Keys, "err", hole.Err())
		}
	}
}

// forgetHole is for a commit that has left the tail. r.mu must be held.
func (r *replica) forgetHole(id commit.ID) {
	if i := r.holes.Find(id, r.kind); i >= 0 {
		r.holes = slices.Delete(slices.Clone(r.holes), i, i+1)
	}
}

// holeError is why a scan cannot be answered by this node's checkpoint, which may not be the newest.
type holeError struct{ error }

// mended reports whether the newest checkpoint has made a replica with a hole start again.
func (s *Server) mended(ctx context.Context, r *replica) bool {
	if _, err := s.Catalog.Refresh(ctx); err == nil {
		s.arrange()
	}
	return r.dropped()
}

// damage returns an error if a scan of a pinned version could need the rows of a hole.
func (r *replica) damage(v *version, req Request) error {
	r.mu.Lock()
	inTail := r.holes
	r.mu.Unlock()
	tenant := signal.TenantOf(req.Tenant)
	for _, hole := range v.holes {
		if hole.Hides(r.kind, req.Keys, tenant) {
			return hole.Err()
		}
	}
	for _, hole := range inTail {
		inside := req.Snapshot.Frontier.Holds(hole.Commit) || v.compacted(hole.Commit)
		if inside && hole.Hides(r.kind, req.Keys, tenant) {
			return hole.Err()
		}
	}
	return nil
}

// mendedBy reports whether the blocks of a newer version have rows for which the replica has a hole.
// The tail cannot go on then, since it may be trusted to cache all recent rows. r.mu must be held.
func (r *replica) mendedBy(next *version) bool {
	for _, hole := range slices.Concat(r.current().holes, r.holes) {
		wasCompacted := r.current().holes.Find(hole.Commit, r.kind) >= 0
		if (wasCompacted || next.compacted(hole.Commit)) && !next.holes.Cover(hole) {
			return true
		}
	}
	return false
}
