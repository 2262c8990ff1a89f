package shard

import (
	"context"
	"errors"
	"time"

	"pail/internal/base/keys"
	"pail/internal/base/refusal"
	"pail/internal/sched"
	"pail/internal/signal"
	"pail/internal/store/bucket"
	"pail/internal/store/catalog"
	"pail/internal/store/commit"
)

// ErrOvertaken means that blocks already hold commits from outside the
// snapshot, so the query must start again on a newer one.
var ErrOvertaken = errors.New("compaction has passed the query's snapshot")

// BehindError means that the snapshot could not be covered in time.
type BehindError struct {
	// Has is what the range does hold.
	Has    commit.Frontier
	Reason string
}

func (e *BehindError) Error() string {
	return "this node cannot yet see all that the query must: try again (" + e.Reason + ")"
}

// Request is one scan of one range.
type Request struct {
	Tenant   string
	Class    sched.Class
	Kind     signal.Kind
	Keys     keys.Range
	Snapshot catalog.Snapshot
	// Newest, unless it is zero, is the lane of a token whose commit may not have reached all zones yet.
	Newest commit.LaneID
	// Timeout is how long covering the snapshot may take.
	Timeout time.Duration
	Body    []byte
	// Started, which may be nil, is called once the snapshot is covered.
	Started func()
	// Starved, which may be nil, is called if a node that is asked is short of CPU.
	Starved func()
	// Crowded says that other reads are waiting for the CPU, so that a hedge would take their place.
	Crowded bool
}

// Scan answers with exactly the rows inside the request's snapshot.
func (s *Server) Scan(ctx context.Context, req Request) ([]byte, error) {
	pass, err := s.Gate.Enter(ctx, req.Tenant, req.Class)
	if err != nil {
		return nil, err
	}
	defer pass.Leave()
	for {
		h, v, visible, err := s.cover(ctx, req)
		if err != nil {
			return nil, err
		}
		reply, gone := s.scanPinned(ctx, req, h, v, visible, pass)
		if hole, ok := errors.AsType[holeError](gone); ok {
			if s.mended(ctx, h) {
				continue
			}
			return nil, hole.error
		}
		if !errors.Is(gone, bucket.ErrNotFound) {
			return reply, gone
		}
		// A block is gone. If it was merged away, plan again.
		cp, err := s.Catalog.Refresh(ctx)
		if err != nil {
			return nil, err
		}
		if !v.lostBlocksBy(cp) {
			return nil, refusal.Damaged.Errorf("a live block is missing (%v): run pail fsck, and then pail repair", gone)
		}
		s.rearrange()
	}
}

func (v *version) lostBlocksBy(cp *catalog.Checkpoint) bool {
	for _, b := range v.blocks {
		if cp.Block(b.ID) == nil {
			return true
		}
	}
	return false
}

func (s *Server) scanPinned(ctx context.Context, req Request, h *replica, v *version, visible *refSet, pass *sched.Pass) (reply []byte, err error) {
	defer h.unpin(v)
	if err := h.broken(); err != nil {
		return nil, err
	}
	if err := h.damage(v, req); err != nil {
		return nil, holeError{err}
	}
	leave, err := s.strain.enter(ctx, req)
	if err != nil {
		return nil, err
	}
	defer leave()
	if pass.Restart(); req.Started != nil {
		req.Started()
	}
	var cold func() (func(), error)
	if !h.warm.Load() {
		cold = func() (func(), error) {
			defer pass.Away()()
			return s.cold.enter(ctx, req)
		}
	}
	tenant := signal.TenantOf(req.Tenant)
	reply, err = h.tail.Scan(ctx, signal.View{
		Tenant:  req.Tenant,
		Keys:    req.Keys,
		Visible: visible.has,
		Expired: v.cp.Stored.Add(-v.cp.Retention.Of(req.Tenant)).UnixMilli(),
		Charge:  pass.Charge,
		Cold:    cold,
		Blocks: func(minTime, maxTime int64) (found []signal.Block) {
			for _, b := range v.blocks {
				if b.MaxTime < minTime {
					break
				}
				if b.MayHold(tenant, req.Keys, minTime, maxTime) {
					found = append(found, s.Blocks.Open(b.Meta))
				}
			}
			return found
		},
	}, req.Body)
	if bug := h.broken(); bug != nil { // it broke under the scan
		return nil, bug
	}
	return reply, err
}
