package repair

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"

	"pail/internal/base/refusal"
	"pail/internal/base/round"
	"pail/internal/compact"
	"pail/internal/signal"
	"pail/internal/store/block"
	"pail/internal/store/bucket"
	"pail/internal/store/catalog"
	"pail/internal/store/commit"
	"pail/internal/store/segment"
)

// checkLanes checks every lane's registration, its fence, and its records that
// are still needed, those after the checkpoint included, with their segments.
func (c *checker) checkLanes(ctx context.Context, cp *catalog.Checkpoint) error {
	ends, err := c.laneEnds(ctx, cp)
	if err != nil {
		return err
	}
	g, ctx := round.NewGroup(ctx)
	g.SetLimit(smallAtOnce)
	checked := map[commit.ID]bool{}
	for _, h := range cp.Holes {
		if !checked[h.Commit] && h.Commit.Seq < compact.Spent(cp, h.Commit.Lane).Next {
			checked[h.Commit] = true
			g.Go(func() error { return c.blame(ctx, h.Commit.Key(), c.checkSlot(ctx, catalog.Lane{}, h.Commit, false)) })
		}
	}
	var failure error
	for _, id := range slices.Sorted(maps.Keys(ends)) {
		lane, known := cp.Lane(id)
		if lane.Closed {
			ends[id] = lane.Next + 1
		} else {
			reg, err := c.readRegistration(ctx, commit.LanesFolder, lane)
			if failure = c.checkSecondRegistration(ctx, cp, lane, err); failure != nil {
				break
			}
			if failure = c.blame(ctx, id.Key(), err); failure != nil {
				break
			} else if kind, enrolled := c.enrolled[id]; !known && enrolled {
				lane.Kind = kind
			} else if !known && err != nil {
				continue // there is no telling what its records hold
			} else if !known {
				lane.Kind = reg.Kind
			}
			if lane.Kind == commit.Ingest {
				if ends[id], failure = c.passDeleted(ctx, cp, commit.ID{Lane: id, Seq: ends[id]}); failure != nil {
					break
				}
			}
		}
		for seq := compact.Spent(cp, id).Next; seq < ends[id] && ctx.Err() == nil; seq++ {
			slot, last := commit.ID{Lane: id, Seq: seq}, seq == ends[id]-1
			g.Go(func() error { return c.blame(ctx, slot.Key(), c.checkSlot(ctx, lane, slot, last)) })
		}
	}
	if err := g.Wait(); err != nil {
		return err
	}
	return failure
}

// passDeleted moves a lane's end past the slots that a bucket with versions shows to have been deleted, as a survey does.
// One for which no segment was meant is the last that it looks at, since a restore may have deleted very many.
func (c *checker) passDeleted(ctx context.Context, cp *catalog.Checkpoint, slot commit.ID) (end uint64, err error) {
	for ; ; slot.Seq++ {
		if _, err := c.client.Get(ctx, slot.Key(), bucket.GetOptions{}); !errors.Is(err, bucket.ErrDeleted) {
			if errors.Is(err, bucket.ErrNotFound) {
				err = nil
			}
			return slot.Seq, err
		}
		if last, _, err := ReadSlot(ctx, c.client, commit.ID{Lane: slot.Lane, Seq: slot.Seq - 1}); err != nil || last.Fence {
			return slot.Seq, err
		}
		recalled, err := recallTwice(ctx, c.client, slot, cp.Positions(slot.Lane))
		if err != nil || !recalled.Found {
			return slot.Seq, cmp.Or(err, c.blame(ctx, slot.Key(), commit.Damage(slot.Key(), catalog.ErrSlotDeleted)))
		}
	}
}

// readRegistration reads the copy in a folder. It lets the other do for a lane that has no record, since its writer may have died between the two puts.
func (c *checker) readRegistration(ctx context.Context, folder string, lane catalog.Lane) (commit.Registration, error) {
	reg, err := commit.ReadRegistrationIn(ctx, c.client, folder, lane.Lane)
	if !errors.Is(err, bucket.ErrNotFound) || lane.Next > 0 {
		return reg, err
	}
	first, err := commit.ReadSlot(ctx, c.client, commit.ID{Lane: lane.Lane})
	if errors.Is(err, bucket.ErrNotFound) || first.Fence {
		return commit.ReadEitherRegistration(ctx, c.client, lane.Lane)
	}
	return commit.ReadRegistrationIn(ctx, c.client, folder, lane.Lane) // it may have landed meanwhile
}

// checkSecondRegistration lets it be missing from a store that may have lanes of format 1, and where the first is missing too, since that is named.
func (c *checker) checkSecondRegistration(ctx context.Context, cp *catalog.Checkpoint, lane catalog.Lane, firstErr error) error {
	_, err := c.readRegistration(ctx, commit.SecondLanesFolder, lane)
	if errors.Is(err, bucket.ErrNotFound) && (firstErr != nil || cp.Format < catalog.FormatFourth) {
		return nil
	}
	return c.blame(ctx, lane.Lane.KeyIn(commit.SecondLanesFolder), err)
}

// laneEnds returns, for each lane that there is any sign of, a slot below which all were won.
func (c *checker) laneEnds(ctx context.Context, cp *catalog.Checkpoint) (map[commit.LaneID]uint64, error) {
	ends := map[commit.LaneID]uint64{}
	for _, lane := range cp.Lanes {
		ends[lane.Lane] = lane.Next
	}
	for fence := range cp.RetiredLanes() {
		ends[fence.Lane] = fence.Seq
	}
	for id := range c.enrolled { // a survey reads these too, and would find the delete marker
		if _, known := ends[id]; known {
			continue
		}
		_, err := c.client.Get(ctx, commit.ID{Lane: id}.Key(), bucket.GetOptions{})
		if errors.Is(err, bucket.ErrDeleted) {
			ends[id] = 0
		} else if err != nil && !errors.Is(err, bucket.ErrNotFound) {
			return nil, fmt.Errorf("read the first slot of lane %s: %w", id, err)
		}
	}
	for _, folder := range []string{commit.LanesFolder, commit.SecondLanesFolder, commit.CommitsFolder, block.Folder} {
		entries, err := c.client.ListAll(ctx, folder, "")
		if err != nil {
			return nil, fmt.Errorf("list %s: %w", folder, err)
		}
		if err := c.extendEnds(ctx, cp, ends, folder, entries); err != nil {
			return nil, err
		}
	}
	return ends, nil
}

// extendEnds takes in the listing of a folder. It reads each key that would add a lane or move an end, which is as a rule only a lane's last.
func (c *checker) extendEnds(ctx context.Context, cp *catalog.Checkpoint, ends map[commit.LaneID]uint64, folder string, entries []bucket.Entry) error {
	for _, e := range slices.Backward(entries) {
		id, seq, ok := commit.ParseKey(folder, e.Key)
		var end uint64
		if folder == commit.CommitsFolder {
			end = seq + 1
		}
		lane, _ := cp.Lane(id)
		if known, seen := ends[id]; !ok || e.Key == block.Stop.Key() || seen && (end <= known || lane.Closed) {
			continue
		}
		if stored, err := c.client.AnyStored(ctx, []bucket.Entry{e}); err != nil {
			return err
		} else if stored {
			ends[id] = end
		}
	}
	return nil
}

func (c *checker) checkSlot(ctx context.Context, lane catalog.Lane, slot commit.ID, last bool) error {
	rec, err := commit.ReadSlot(ctx, c.client, slot)
	switch {
	case err != nil:
		return err
	case rec.Fence && (!last || slot.Seq < lane.Next):
		return refusal.Damaged.Errorf("it holds a fence, though a record won it")
	case rec.Fence:
		c.locked(func() { c.report.Fences++ })
		return nil
	case last && lane.Closed:
		return errUnfenced
	}
	c.locked(func() { c.report.Records++ })
	for _, entry := range rec.Entries {
		if lane.Kind == commit.Compaction {
			p, err := catalog.DecodeProposal(entry)
			if err != nil {
				return commit.Damage(slot.Key(), err)
			}
			c.locked(func() {
				c.proposed = append(c.proposed, p.Outputs...)
				for _, out := range p.Outputs {
					c.namedBy[out.ID.Key()] = slot
				}
			})
			continue
		}
		index, err := segment.DecodeIndex(entry)
		if err != nil {
			return commit.Damage(slot.Key(), err)
		}
		key := commit.ObjectKey(segment.Folder, slot.Lane, index.Number)
		c.locked(func() { c.namedBy[key] = slot })
		if err := c.blame(ctx, key, c.checkSegment(ctx, commit.Record{ID: slot, Entries: [][]byte{entry}})); err != nil {
			return err
		}
	}
	return nil
}

// checkSegment decodes every row of a record's only segment.
func (c *checker) checkSegment(ctx context.Context, rec commit.Record) error {
	slice, err := segment.Read(ctx, c.client, rec, segment.Everything)
	if err != nil {
		return err
	}
	var rows int64
	for kind := range signal.Kinds {
		for _, chunk := range slice[kind] {
			n, err := c.signals[kind].Count(chunk)
			if err != nil {
				return refusal.Damaged.Errorf("a chunk of %s: %w", kind, err)
			}
			rows += int64(n)
			c.locked(func() { c.tenants[chunk.Tenant] = true })
		}
	}
	c.locked(func() {
		c.report.Segments++
		c.report.SegmentRows += rows
	})
	return nil
}
