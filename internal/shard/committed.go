package shard

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"

	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/sync/semaphore"

	"pail/internal/base/refusal"
	"pail/internal/base/round"
	"pail/internal/store/bucket"
	"pail/internal/store/catalog"
	"pail/internal/store/commit"
	"pail/internal/store/segment"
)

// committed reads commits from the bucket, and tells those that were swept from those that are damaged. It needs no replica.
type committed struct {
	client  *bucket.Client
	catalog *catalog.Catalog
	log     *slog.Logger
	onSwept func() // called when a commit that was wanted turns out to be in blocks
	damaged damagedRecords
	read    prometheus.Counter // by readAll
}

// salvaged is what could be read of a commit, and holes for the rest.
type salvaged struct {
	id    commit.ID
	rows  segment.Slice
	holes segment.Holes
}

// readAhead is how many commits readAll reads before it waits for the slowest, which has often stalled.
const readAhead = 8 * fetchesAtOnce

// readAll passes some commits' wanted rows to take, in order. It has about maxBytes on their way at a time.
// What is swept meanwhile may look like a hole, but a flush of that no longer starts at the watermark.
func (c *committed) readAll(ctx context.Context, ids []commit.ID, want func(commit.ID) segment.Ranges, maxBytes int64, take func(salvaged) error) error {
	salvage := func(ctx context.Context, rec recordOrHoles) (salvaged, error) {
		c.read.Add(float64(segment.Size(rec.Record, want(rec.ID))))
		rows, holes, err := segment.Salvage(ctx, c.client, rec.Record, want(rec.ID))
		return salvaged{rec.ID, rows, append(holes, rec.holes...)}, err
	}
	turns := semaphore.NewWeighted(fetchesAtOnce)
	for some := range slices.Chunk(ids, readAhead) {
		records, err := round.MapInTurns(ctx, some, turns, c.readRecordOrHoles)
		if err != nil {
			return err
		}
		for len(records) > 0 {
			n := 0
			for bytes := int64(0); n < len(records) && bytes <= maxBytes; n++ {
				bytes += segment.Size(records[n].Record, want(records[n].ID))
			}
			commits, err := round.MapInTurns(ctx, records[:n], turns, salvage)
			if err != nil {
				return err
			}
			for _, one := range commits {
				if err := take(one); err != nil {
					return err
				}
			}
			records = records[n:]
		}
	}
	return nil
}

// readRecord reads a slot. A fence is like an empty slot, since only
// the checkpoint can say whether it ends the lane.
func (c *committed) readRecord(ctx context.Context, id commit.ID) (commit.Record, error) {
	rec, err := commit.ReadSlot(ctx, c.client, id)
	if err == nil && rec.Fence {
		err = fmt.Errorf("read slot %s: %w", id, bucket.ErrNotFound)
	}
	return rec, err
}

// explain takes the failure to read a record that is known to have been written. If it is not there, it was swept or is lost.
func (c *committed) explain(ctx context.Context, id commit.ID, failure error) error {
	if !errors.Is(failure, bucket.ErrNotFound) {
		return failure
	}
	if swept, err := c.swept(ctx, id); swept || err != nil {
		return err
	}
	return refusal.Damaged.Errorf("commit %s is not compacted, yet its record is missing (%v): run pail fsck, and then pail repair", id, failure)
}

// swept reports whether a commit whose objects are missing is in blocks.
func (c *committed) swept(ctx context.Context, id commit.ID) (bool, error) {
	cp, err := c.catalog.Refresh(ctx)
	if err != nil || !cp.Compacted(id) {
		return false, err
	}
	c.onSwept()
	return true, nil
}

// holesOfLost takes the failure to read a commit's record. If that is lasting damage, it returns holes
// for the commit, so that it stops no flush. Otherwise it returns the failure.
func (c *committed) holesOfLost(ctx context.Context, id commit.ID, failure error) (segment.Holes, error) {
	cp := c.catalog.Current()
	counted := cp.Frontier(cp.Epoch).Holds(id)
	if refusal.Of(failure) != refusal.Damaged || !counted || c.catalog.Damage() != nil {
		return nil, failure
	}
	lost := c.damaged.lost(cp, id)
	why := segment.Missing
	if flaw, ok := errors.AsType[commit.Flaw](failure); ok {
		why = flaw.Why
	}
	recalled, err := segment.Recall(ctx, c.client, id, cp.Positions(id.Lane))
	switch {
	case err != nil:
		return nil, err
	case recalled.Whole && c.stillDamaged(ctx, id):
		return recalled.Holes(why), nil
	case !recalled.Whole && lost:
		return segment.HolesOfLost(ctx, c.client, id, why)
	}
	return nil, failure
}

// stillDamaged reads a record again, since one reply may be wrong, and since the sweeper may have come by meanwhile.
func (c *committed) stillDamaged(ctx context.Context, id commit.ID) bool {
	_, err := c.readRecord(ctx, id)
	return refusal.Of(c.explain(ctx, id, err)) == refusal.Damaged
}

// recordOrHoles is a record, or if that is lost, an empty one and holes for its rows.
type recordOrHoles struct {
	commit.Record
	holes segment.Holes
}

func (c *committed) readRecordOrHoles(ctx context.Context, id commit.ID) (recordOrHoles, error) {
	rec, err := c.readRecord(ctx, id)
	if err == nil {
		return recordOrHoles{Record: rec}, nil
	}
	holes, err := c.holesOfLost(ctx, id, cmp.Or(c.explain(ctx, id, err), err))
	return recordOrHoles{commit.Record{ID: id}, holes}, err
}
