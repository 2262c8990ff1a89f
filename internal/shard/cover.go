package shard

import (
	"context"
	"fmt"
	"slices"
	"time"

	"pail/internal/base/refusal"
	"pail/internal/sched"
	"pail/internal/store/catalog"
	"pail/internal/store/commit"
)

const (
	// mostAwaited is how many commits a scan waits for at a time. A replica that lacks as many is far behind.
	mostAwaited = fetchesAtOnce / 4
	// turnFor is about how long it takes to fetch those. A turn ends then, since the next scan may not need the one that is stuck.
	turnFor = 200 * time.Millisecond
)

var errStopped = refusal.Unavailable.Errorf("this node is stopping: try another")

// cover waits until a replica has all of the snapshot, and pins its version.
func (s *Server) cover(ctx context.Context, req Request) (*replica, *version, *refSet, error) {
	deadline := time.Now().Add(req.Timeout)
	var own turn
	defer own.end()
	for s.life.Err() == nil {
		r := s.hold(req.Kind, req.Keys)
		r.stopWaiting()
		changed := r.changed.Next()
		v, visible, missing, err := r.pin(req.Snapshot, req.Tenant)
		if v != nil || err != nil {
			return r, v, visible, err
		}
		if ctx.Err() != nil {
			return nil, nil, nil, context.Cause(ctx)
		}
		if r.dropped() {
			continue
		}
		farBehind := len(missing) == mostAwaited
		if !farBehind || own.at != r {
			own.end()
		}
		if farBehind && own.at == nil {
			err = s.awaitTurn(ctx, deadline, r, &own)
		} else {
			err = s.catchUp(ctx, deadline, r, req.Tenant, missing, changed)
			own.end()
		}
		if err != nil && (ctx.Err() != nil || !refusal.Of(err).Retryable()) {
			return nil, nil, nil, err
		}
		if err != nil {
			return nil, nil, nil, r.behind(err)
		}
	}
	return nil, nil, nil, errStopped
}

// behind returns the error of a scan that cannot be covered in time. A read that would rather have an
// old answer may ask again for what the replica has, but not before that has once caught up with the store.
func (r *replica) behind(why error) error {
	if !r.hasLoaded() {
		return fmt.Errorf("this node is still catching up with the bucket, so try again: %w", why)
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	return &BehindError{Has: r.commits.frontier(), Reason: why.Error()}
}

// catchUp returns when the missing commits have all arrived, or it is time to look again.
// If none is missing, the checkpoint is.
//
// It is woken only by their lanes. If hundreds of scans went through all lanes after every
// commit, they would keep the locks and the CPU from the commits that they wait for.
func (s *Server) catchUp(ctx context.Context, deadline time.Time, r *replica, tenant string, missing []commit.ID, changed <-chan struct{}) error {
	sched.Pause(ctx)
	began := time.Now()
	defer func() { sched.From(s.life).Waited("snapshot", time.Since(began)) }()
	ctx, cancel := context.WithDeadline(ctx, deadline)
	defer cancel()
	if len(missing) == 0 {
		_, err := s.Catalog.Refresh(ctx)
		s.arrange()
		return err
	}
	if s.worksOffBacklog(r) {
		sched.From(s.life).Refused("backlog")
		return errSwamped
	}
	if slices.ContainsFunc(missing, func(id commit.ID) bool { return r.withholds(id, tenant) }) {
		sched.From(s.life).Refused("tail_full")
		return errNoRoom
	}
	var turnEnds <-chan time.Time
	if len(missing) == mostAwaited {
		turnEnds = time.After(turnFor)
	}
	fetches := make([]*fetch, len(missing))
	for i, id := range missing {
		fetches[i] = s.fetch(id)
		s.hurry(fetches[i], id, r)
	}
	for i, id := range missing {
		for grown := r.awaited(id, tenant); grown != nil; grown = r.awaited(id, tenant) {
			select {
			case <-grown:
			case <-fetches[i].done:
				if r.awaited(id, tenant) != nil {
					return fetches[i].err
				}
			case <-changed:
				return nil
			case <-turnEnds:
				return nil
			case <-ctx.Done():
				return fmt.Errorf("commit %s has not arrived: %w", id, ctx.Err())
			}
		}
	}
	return nil
}

// turn is a scan's right to ask for the commits of a replica that is far behind. There may be thousands of scans. If each asked,
// or only looked now and then, the commits would queue for the replica's lock behind them, and it would never catch up.
type turn struct {
	at *replica // or nil
}

func (t *turn) end() {
	if t.at != nil {
		<-t.at.turns
		t.at = nil
	}
}

// awaitTurn returns when a scan has its turn. Scans get theirs in the order in which they came.
func (s *Server) awaitTurn(ctx context.Context, deadline time.Time, r *replica, own *turn) error {
	if s.worksOffBacklog(r) {
		sched.From(s.life).Refused("backlog")
		return errSwamped
	}
	sched.Pause(ctx)
	began := time.Now()
	defer func() { sched.From(s.life).Waited("snapshot", time.Since(began)) }()
	ctx, cancel := context.WithDeadline(ctx, deadline)
	defer cancel()
	select {
	case r.turns <- struct{}{}:
		own.at = r
		return nil
	case <-ctx.Done():
		return fmt.Errorf("%d commits or more have not arrived: %w", mostAwaited, ctx.Err())
	}
}

// awaited returns a channel that is closed when a commit's lane has grown, or nil if a tenant's rows of the commit are here.
func (r *replica) awaited(id commit.ID, tenant string) <-chan struct{} {
	r.mu.Lock()
	defer r.mu.Unlock()
	if !r.commits.serves(id, tenant) {
		return r.commits.lane(id.Lane).grown.Next()
	}
	return nil
}

// pin pins the current version if the replica covers the snapshot for a tenant, and returns the
// tail's commits that are inside it. Otherwise it returns some of the commits that are missing.
func (r *replica) pin(snapshot catalog.Snapshot, tenant string) (v *version, visible *refSet, missing []commit.ID, err error) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.scanned = time.Now()
	v = r.current()
	if !v.cp.Inside(v.high, snapshot) || v.cp.Deletions.Newest(tenant, r.kind) > snapshot.Deletions {
		return nil, nil, nil, ErrOvertaken
	}
	if v.low < snapshot.Floor || v.cp.Deletions.Version < snapshot.Deletions {
		return nil, nil, nil, nil
	}
	if err := r.commits.cp.CheckEnds(snapshot.Frontier); err != nil {
		return nil, nil, nil, err
	}
	missing = r.commits.missingBut(snapshot.Frontier, mostAwaited, func(id commit.ID) bool { return r.commits.excerpts.serves(id, tenant) })
	if len(missing) > 0 {
		return nil, nil, missing, nil
	}
	v.pins++
	visible = r.commits.below(func(l *lane) uint64 { return max(l.base, snapshot.Frontier.At(l.id).Next) })
	return v, visible, nil, nil
}

func (r *replica) unpin(v *version) {
	r.mu.Lock()
	defer r.mu.Unlock()
	v.pins--
}
