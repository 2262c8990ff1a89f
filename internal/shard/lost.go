package shard

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"sync"
	"time"

	"pail/internal/base/refusal"
	"pail/internal/store/catalog"
	"pail/internal/store/commit"
	"pail/internal/store/segment"
)

// lostAfter is how long a record must stay damaged before its commit becomes a hole that hides everything.
const lostAfter = 20 * time.Second

// damagedRecords says since when each record that is needed has been missing or corrupt.
type damagedRecords struct {
	mu    sync.Mutex
	since map[commit.ID]time.Time
}

// lost notes that a record is damaged, and reports whether it has been for long enough.
func (d *damagedRecords) lost(cp *catalog.Checkpoint, id commit.ID) bool {
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.since == nil {
		d.since = map[commit.ID]time.Time{}
	}
	if _, known := d.since[id]; !known {
		maps.DeleteFunc(d.since, func(id commit.ID, _ time.Time) bool { return cp.Compacted(id) })
		d.since[id] = time.Now()
	}
	return time.Since(d.since[id]) >= lostAfter
}

// holesOfLost takes the failure to read a commit's record. If that is lasting damage, it returns holes
// for the commit, so that it stops no flush. Otherwise it returns the failure.
func (s *Server) holesOfLost(ctx context.Context, id commit.ID, failure error) (segment.Holes, error) {
	cp := s.Catalog.Current()
	counted := cp.Frontier(cp.Epoch).Holds(id)
	if refusal.Of(failure) != refusal.Damaged || !counted || s.Catalog.Damage() != nil {
		return nil, failure
	}
	lost := s.damaged.lost(cp, id)
	why := segment.Missing
	if flaw, ok := errors.AsType[commit.Flaw](failure); ok {
		why = flaw.Why
	}
	recalled, err := segment.Recall(ctx, s.Client, id, cp.Positions(id.Lane))
	switch {
	case err != nil:
		return nil, err
	case recalled.Whole && s.stillDamaged(ctx, id):
		return recalled.Holes(why), nil
	case !recalled.Whole && lost:
		return segment.HolesOfLost(ctx, s.Client, id, why)
	}
	return nil, failure
}

// stillDamaged reads a record again, since one reply may be wrong, and since the sweeper may have come by meanwhile.
func (s *Server) stillDamaged(ctx context.Context, id commit.ID) bool {
	_, err := s.readRecord(ctx, id)
	return refusal.Of(s.explain(ctx, id, err)) == refusal.Damaged
}

// recordOrHoles is a record, or if that is lost, an empty one and holes for its rows.
type recordOrHoles struct {
	commit.Record
	holes segment.Holes
}

func (s *Server) readRecordOrHoles(ctx context.Context, id commit.ID) (recordOrHoles, error) {
	rec, err := s.readRecord(ctx, id)
	if err == nil {
		return recordOrHoles{Record: rec}, nil
	}
	holes, err := s.holesOfLost(ctx, id, cmp.Or(s.explain(ctx, id, err), err))
	return recordOrHoles{commit.Record{ID: id}, holes}, err
}
