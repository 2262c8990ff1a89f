package shard

import (
	"context"
	"errors"
	"fmt"
	"time"

	"pail/internal/admit"
	"pail/internal/bucket"
	"pail/internal/catalog"
	"pail/internal/commit"
	"pail/internal/keys"
	"pail/internal/refusal"
	"pail/internal/round"
	"pail/internal/signal"
)

const (
	// feedPatience is how long a scan waits for an offer before it turns to the bucket.
	feedPatience = 80 * time.Millisecond
	// longWait is more than a scan waits on a node that keeps up.
	longWait = 500 * time.Millisecond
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
	Class    admit.Class
	Kind     signal.Kind
	Keys     keys.Range
	Snapshot catalog.Snapshot
	// Patience is how long covering the snapshot may take.
	Patience time.Duration
	// Body is the signal's own request. Without one, the snapshot is only covered.
	Body []byte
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
		if len(req.Body) == 0 {
			h.unpin(v)
			return nil, nil
		}
		reply, gone := s.scanPinned(ctx, req, h, v, visible, pass)
		if !errors.Is(gone, bucket.ErrNotFound) {
			return reply, gone
		}
		// A block is gone. If it was merged away, plan again.
		cp, err := s.Catalog.Refresh(ctx)
		if err != nil {
			return nil, err
		}
		if !v.lostBlocksBy(cp) {
			return nil, refusal.Damaged.Errorf("a live block is missing (%v): run pail fsck, and restore the object", gone)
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

func (s *Server) scanPinned(ctx context.Context, req Request, h *holding, v *version, visible *refSet, pass *admit.Pass) (reply []byte, err error) {
	defer h.unpin(v)
	leave, err := s.strain.enter(ctx, req)
	if err != nil {
		return nil, err
	}
	defer leave()
	if pass.Restart(); req.Started != nil {
		req.Started()
	}
	tenant := signal.TenantOf(req.Tenant)
	return h.tail.Scan(ctx, signal.View{
		Tenant:  req.Tenant,
		Keys:    req.Keys,
		Visible: visible.has,
		Expired: v.cp.Stored.Add(-v.cp.Retention.Of(req.Tenant)).UnixMilli(),
		Charge:  pass.Charge,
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
}

// cover waits until a holding has all of the snapshot, and pins its version.
func (s *Server) cover(ctx context.Context, req Request) (*holding, *version, *refSet, error) {
	start := time.Now()
	for {
		h := s.hold(req.Kind, req.Keys)
		if rest := s.rest(time.Since(start), req.Patience); rest > 0 {
			round.Sleep(ctx, rest)
		}
		changed := h.changed.Rung()
		v, visible, missing, err := h.pin(req.Snapshot)
		if v != nil || err != nil {
			return h, v, visible, err
		}
		if ctx.Err() != nil {
			return nil, nil, nil, context.Cause(ctx)
		} else if h.dropped.Load() {
			continue
		}
		// A commit from a writer that is feeding this node is sooner here than it could be fetched.
		if waited := time.Since(start); len(missing) > 0 && waited < req.Patience && s.coming(feedSilence(waited), missing...) {
			round.Wait(ctx, changed, feedPatience/2)
			continue
		}
		waiting, cancel := context.WithDeadline(ctx, start.Add(req.Patience))
		err = s.await(waiting, missing, changed)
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

// rest returns how long a scan that has been waiting leaves its holding alone. If hundreds
// looked again after every commit, they would keep the locks and the CPU from the loader.
func (s *Server) rest(waited, patience time.Duration) time.Duration {
	switch {
	case waited > longWait:
		return min(waited/4, patience-waited)
	case waited > tick && s.strain.within(strainFor):
		return tick
	}
	return 0
}

// feedSilence returns how long a writer may have been silent and still be waited for.
func feedSilence(waited time.Duration) time.Duration {
	if waited < feedPatience {
		return time.Hour
	}
	return 4 * feedPatience
}

// await returns when there may be less missing. If no commit is, the checkpoint is.
func (s *Server) await(ctx context.Context, missing []commit.ID, changed <-chan struct{}) error {
	if len(missing) == 0 {
		_, err := s.Catalog.Refresh(ctx)
		s.arrange()
		return err
	}
	first := s.fetch(missing[0])
	for _, id := range missing[1:] {
		s.fetch(id)
	}
	select {
	case <-changed:
		return nil
	case <-first.done:
		return first.err
	case <-ctx.Done():
		return fmt.Errorf("commit %s has not arrived: %w", missing[0], ctx.Err())
	}
}

// pin pins the current version if the holding covers the snapshot. Otherwise it
// returns some of the commits that are missing.
func (h *holding) pin(snapshot catalog.Snapshot) (v *version, visible *refSet, missing []commit.ID, err error) {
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

func (h *holding) unpin(v *version) {
	h.mu.Lock()
	defer h.mu.Unlock()
	v.pins--
}
