package shard

import (
	"context"
	"fmt"
	"time"

	"pail/internal/base/refusal"
	"pail/internal/store/catalog"
	"pail/internal/store/commit"
)

// cover waits until a replica has all of the snapshot, and pins its version.
func (s *Server) cover(ctx context.Context, req Request) (*replica, *version, *refSet, error) {
	start := time.Now()
	for {
		h := s.hold(req.Kind, req.Keys)
		changed := h.changed.Next()
		v, visible, missing, err := h.pin(req.Snapshot)
		if v != nil || err != nil {
			return h, v, visible, err
		}
		if ctx.Err() != nil {
			return nil, nil, nil, context.Cause(ctx)
		} else if h.dropped.Load() {
			continue
		}
		waiting, cancel := context.WithDeadline(ctx, start.Add(req.Timeout))
		if len(missing) > 0 {
			err = s.await(waiting, h, missing, changed)
		} else { // it is the checkpoint that is missing
			_, err = s.Catalog.Refresh(waiting)
			s.arrange()
		}
		cancel()
		switch {
		case err == nil || !refusal.Of(err).Retryable() || ctx.Err() != nil:
		case !h.loaded.Load():
			err = fmt.Errorf("this node is still catching up with the bucket, so try again: %w", err)
		default:
			h.mu.Lock()
			err = &BehindError{h.frontier(), err.Error()}
			h.mu.Unlock()
		}
		if err != nil {
			return nil, nil, nil, err
		}
	}
}

// await returns when some commits have all arrived, or it is time to look again. It is
// woken only by their lanes. If hundreds of scans went through all lanes after every
// commit, they would keep the locks and the CPU from the commits that they wait for.
func (s *Server) await(ctx context.Context, h *replica, missing []commit.ID, changed <-chan struct{}) error {
	fetches := make([]*fetch, len(missing))
	for i, id := range missing {
		fetches[i] = s.fetch(id)
		s.hurry(fetches[i], id, h)
	}
	for i, id := range missing {
		for grown := h.awaited(id); grown != nil; grown = h.awaited(id) {
			select {
			case <-grown:
			case <-fetches[i].done:
				if h.lacks(id) {
					return fetches[i].err
				}
			case <-changed:
				return nil
			case <-ctx.Done():
				return fmt.Errorf("commit %s has not arrived: %w", id, ctx.Err())
			}
		}
	}
	return nil
}

// awaited returns a channel that is closed when a commit's lane has grown, or nil if the commit is here.
func (h *replica) awaited(id commit.ID) <-chan struct{} {
	h.mu.Lock()
	defer h.mu.Unlock()
	if l := h.lane(id.Lane); !l.has(id.Seq) {
		return l.grown.Next()
	}
	return nil
}

// pin pins the current version if the replica covers the snapshot. Otherwise it
// returns some of the commits that are missing.
func (h *replica) pin(snapshot catalog.Snapshot) (v *version, visible *refSet, missing []commit.ID, err error) {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.lastUsed, v = time.Now(), h.current()
	if !v.cp.Inside(v.high, snapshot) {
		return nil, nil, nil, ErrOvertaken
	}
	if v.low < snapshot.Floor {
		return nil, nil, nil, nil
	}
	if missing = h.missing(snapshot.Frontier, 32); len(missing) > 0 {
		return nil, nil, missing, nil
	}
	v.pins++
	return v, h.among(func(l *heldLane) uint64 { return max(l.base, snapshot.Frontier.At(l.id).Next) }), nil, nil
}

func (h *replica) unpin(v *version) {
	h.mu.Lock()
	defer h.mu.Unlock()
	v.pins--
}
