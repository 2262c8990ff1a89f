package shard

import (
	"context"
	"time"

	"pail/internal/base/wire"
)

// A query may scan in several rounds, and a flush between two of them overtakes it. If its first round is slow, that happens at every start.
// So it may ask for its snapshot to be held: the version then stays pinned for a while, as if a scan were still running, and later scans join that one.

// holdKey is a tenant and a snapshot.
type holdKey string

func holdKeyOf(req Request) holdKey {
	var w wire.Writer
	w.Text(req.Tenant)
	req.Snapshot.Encode(&w)
	return holdKey(w.B)
}

// coverOrJoin is cover, and serves the request's Hold.
func (s *Server) coverOrJoin(ctx context.Context, req Request) (*replica, *version, *refSet, error) {
	if req.Hold <= 0 {
		return s.cover(ctx, req)
	}
	key := holdKeyOf(req)
	r := s.hold(req.Kind, req.Keys)
	if v, visible := r.join(key); v != nil {
		return r, v, visible, nil
	}
	r, v, visible, err := s.cover(ctx, req)
	if err == nil {
		r.keep(key, v, visible, req.Hold)
	}
	return r, v, visible, err
}

// join pins the version that is held under a key, if there is one that has not had to give way.
func (r *replica) join(key holdKey) (*version, *refSet) {
	r.mu.Lock()
	defer r.mu.Unlock()
	for _, v := range r.versions {
		if visible := v.held[key]; visible != nil && v.life.Err() == nil {
			v.pins++
			return v, visible
		}
	}
	return nil, nil
}

// keep holds a version that is pinned, for some time or until it must give way.
func (r *replica) keep(key holdKey, v *version, visible *refSet, hold time.Duration) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if v.held == nil {
		v.held = map[holdKey]*refSet{}
	}
	v.held[key] = visible
	v.pins++
	held, cancel := context.WithTimeout(v.life, hold)
	context.AfterFunc(held, func() {
		cancel()
		r.mu.Lock()
		defer r.mu.Unlock()
		delete(v.held, key)
		v.pins--
	})
}
