package shard

import (
	"context"
	"sync/atomic"
	"time"

	"pail/internal/base/wire"
	"pail/internal/store/commit"
)

// A query may scan in several rounds, and a flush between two of them overtakes it. If its first round is slow, that happens at every start.
// So it may ask for its snapshot to be held: the version then stays pinned for a while, as if a scan were still running, and later scans join that one.
// Each of those makes the while begin anew.

// Holder is the node that holds a snapshot of one shard, once that is known.
type Holder = atomic.Pointer[commit.Writer]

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
	if v, visible := r.join(key, req.Hold); v != nil {
		return r, v, visible, nil
	}
	r, v, visible, err := s.cover(ctx, req)
	if err == nil {
		r.keep(key, v, visible, req.Hold)
	}
	return r, v, visible, err
}

// holding is a snapshot that a version holds.
type holding struct {
	visible *refSet // the commits that are inside it
	until   time.Time
	timer   *time.Timer
}

// extend never shortens a hold, since queries with one snapshot share it.
func (h *holding) extend(hold time.Duration) {
	if until := time.Now().Add(hold); until.After(h.until) {
		h.until = until
		h.timer.Reset(hold)
	}
}

// join pins the version that is held under a key, if there is one that has not had to give way, and renews the hold.
func (r *replica) join(key holdKey, hold time.Duration) (*version, *refSet) {
	r.mu.Lock()
	defer r.mu.Unlock()
	for _, v := range r.versions {
		if h := v.held[key]; h != nil && v.life.Err() == nil {
			v.pins++
			h.extend(hold)
			r.scanned = time.Now()
			return v, h.visible
		}
	}
	return nil, nil
}

// keep holds a version that is pinned, for some time or until it must give way.
func (r *replica) keep(key holdKey, v *version, visible *refSet, hold time.Duration) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if h := v.held[key]; h != nil { // another scan was first
		h.extend(hold)
		return
	}
	if v.held == nil {
		v.held = map[holdKey]*holding{}
	}
	held, cancel := context.WithCancel(v.life)
	h := &holding{visible, time.Now().Add(hold), time.AfterFunc(hold, cancel)}
	v.held[key] = h
	v.pins++
	context.AfterFunc(held, func() {
		r.mu.Lock()
		defer r.mu.Unlock()
		h.timer.Stop()
		delete(v.held, key)
		v.pins--
	})
}
