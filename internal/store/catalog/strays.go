package catalog

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"pail/internal/base/refusal"
	"pail/internal/base/round"
	"pail/internal/store/bucket"
	"pail/internal/store/commit"
	"pail/internal/store/segment"
)

// A stray is a lane with records that is in no checkpoint, and whose registrations have both vanished.
// To list every lane's slots would find them all, but costs more with each lane that there has ever been.
// So a survey goes by the roll and by what its node has heard anyway, and the sweeper finds the rest.

// unknownLanes returns the lanes whose first slots are among some entries, and that c does not know.
func (c *Checkpoint) unknownLanes(slots []bucket.Entry) (lanes []commit.LaneID) {
	for _, e := range slots {
		id, seq, ok := commit.ParseKey(commit.CommitsFolder, e.Key)
		if !ok || seq > 0 {
			continue
		}
		if _, known := c.Lane(id); !known {
			lanes = append(lanes, id)
		}
	}
	return lanes
}

// hearOf keeps some lanes for the surveys to come, until a checkpoint lists them or the bucket shows nothing of them.
func (c *Catalog) hearOf(lanes ...commit.LaneID) {
	for _, id := range lanes {
		c.heard.Store(id, nil)
	}
}

// heardOf returns the lanes that this node has heard of, and that cp does not know.
// They were registered before the call, so a later listing lacks them only if they are strays or closed.
func (s *Survey) heardOf(cp *Checkpoint) (lanes []commit.LaneID) {
	for _, p := range slices.Concat(s.reported(), s.known()) {
		if _, known := cp.Lane(p.Lane); !known {
			s.Catalog.hearOf(p.Lane)
		}
	}
	for key := range s.Catalog.heard.Range {
		id := key.(commit.LaneID)
		if _, known := cp.Lane(id); known {
			s.Catalog.heard.Delete(id)
		} else {
			lanes = append(lanes, id)
		}
	}
	return lanes
}

// withRecords returns the lanes of a frontier that have any.
func withRecords(f commit.Frontier) (lanes []commit.LaneID) {
	for _, p := range f {
		if p.Next > 0 {
			lanes = append(lanes, p.Lane)
		}
	}
	return lanes
}

// findUnlisted returns registrations for those of some lanes that are neither listed nor in the checkpoint. listed is in order.
func (c *Catalog) findUnlisted(ctx context.Context, lanes []commit.LaneID, listed []commit.Registration) ([]commit.Registration, error) {
	cp := c.Current()
	lanes = slices.DeleteFunc(lanes, func(id commit.LaneID) bool {
		_, known := cp.Lane(id)
		_, found := slices.BinarySearchFunc(listed, id, func(reg commit.Registration, id commit.LaneID) int { return cmp.Compare(reg.Lane, id) })
		return known || found
	})
	slices.Sort(lanes)
	regs, err := round.Map(ctx, slices.Compact(lanes), func(ctx context.Context, id commit.LaneID) (commit.Registration, error) {
		reg, err := c.registration(ctx, id)
		if errors.Is(err, bucket.ErrNotFound) {
			reg, err = c.inferRegistration(ctx, id)
		}
		if tellsNothing(err) {
			c.heard.Delete(id)
			return commit.Registration{}, nil
		}
		return reg, err
	})
	return slices.DeleteFunc(regs, func(reg commit.Registration) bool { return reg == commit.Registration{} }), err
}

func tellsNothing(err error) bool {
	return errors.Is(err, bucket.ErrNotFound) || refusal.Of(err) == refusal.Damaged
}

// inferRegistration takes a lane from the roll, or tells its kind from its first record and knows no writer, or returns bucket.ErrNotFound.
func (c *Catalog) inferRegistration(ctx context.Context, id commit.LaneID) (commit.Registration, error) {
	if reg, enrolled := c.roll.Load().find(id); enrolled {
		return reg, nil
	}
	first, err := commit.ReadSlot(ctx, c.client, commit.ID{Lane: id})
	if err != nil {
		return commit.Registration{}, err
	}
	if len(first.Entries) == 0 {
		return commit.Registration{}, bucket.ErrNotFound
	}
	reg := commit.Registration{Lane: id, Kind: commit.Ingest}
	if _, err := DecodeProposal(first.Entries[0]); err == nil {
		reg.Kind = commit.Compaction
	}
	return reg, nil
}

// RegisterStrays registers the strays whose first slots are among some entries.
func (c *Catalog) RegisterStrays(ctx context.Context, slots []bucket.Entry) error {
	for _, id := range c.Current().unknownLanes(slots) {
		if err := c.RegisterStray(ctx, id); err != nil {
			return err
		}
	}
	return nil
}

// RegisterOrphans registers the lanes of which nothing is known but some segments, as a copy of a live bucket may have them.
// The leader then fences each, and its segments become garbage. It leaves alone those that were stored after a given time.
func (c *Catalog) RegisterOrphans(ctx context.Context, segments []bucket.Entry, storedBy time.Time) error {
	seen := map[commit.LaneID]bool{}
	for _, e := range segments {
		id, _, ok := commit.ParseKey(segment.Folder, e.Key)
		if _, known := c.Current().Lane(id); !ok || known || seen[id] || e.Modified.After(storedBy) {
			continue
		}
		if old, err := c.storedBy(ctx, e, storedBy); err != nil {
			return err
		} else if !old {
			continue
		}
		seen[id] = true
		_, err := commit.ReadEitherRegistration(ctx, c.client, id)
		if errors.Is(err, bucket.ErrNotFound) {
			err = commit.Register(ctx, c.client, commit.Registration{Lane: id, Kind: commit.Ingest})
		}
		if err != nil && !tellsNothing(err) {
			return err
		}
	}
	return nil
}

// storedBy reports whether a read bears out that a listed object exists, and was stored by some time.
func (c *Catalog) storedBy(ctx context.Context, e bucket.Entry, by time.Time) (bool, error) {
	found, err := c.client.Stored(ctx, []bucket.Entry{e})
	return len(found) > 0 && !found[0].Modified.After(by), err
}

// FenceIdle fences the lanes that have committed nothing since some segments were stored, though cp is of a survey that came patience later.
// Their writers have given those up, and only a later record or the lane's end can show that. A live writer goes on with another lane.
func (c *Catalog) FenceIdle(ctx context.Context, cp *Checkpoint, segments []bucket.Entry, patience time.Duration) error {
	for _, e := range segments {
		id, n, ok := commit.ParseKey(segment.Folder, e.Key)
		lane, known := c.Current().Lane(id)
		if _, fenced := c.fenced.Load(id); !ok || !known || fenced || lane.Closed || segment.Original(n) < lane.Done || cp.Surveyed().Sub(e.Modified) < patience {
			continue
		}
		if old, err := c.storedBy(ctx, e, cp.Surveyed().Add(-patience)); err != nil {
			return err
		} else if !old {
			continue
		}
		if won, err := c.Fence(ctx, commit.ID{Lane: id, Seq: lane.Next}); err != nil {
			return err
		} else if won {
			c.fenced.Store(id, nil)
		}
	}
	return nil
}

// RegisterStray registers a lane, unless it has a registration or no record.
func (c *Catalog) RegisterStray(ctx context.Context, id commit.LaneID) error {
	reg, err := commit.ReadRegistration(ctx, c.client, id)
	missing := errors.Is(err, bucket.ErrNotFound)
	if missing {
		reg, err = c.inferRegistration(ctx, id)
	}
	switch {
	case tellsNothing(err):
		return nil
	case err != nil || !missing:
		return err
	}
	return commit.Register(ctx, c.client, reg)
}
