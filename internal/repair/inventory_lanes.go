package repair

import (
	"context"
	"errors"
	"maps"
	"slices"

	"pail/internal/base/refusal"
	"pail/internal/base/round"
	"pail/internal/compact"
	"pail/internal/store/bucket"
	"pail/internal/store/catalog"
	"pail/internal/store/commit"
	"pail/internal/store/segment"
)

// takeLanes finds where each lane ends, and from where on it is not in blocks.
func (v *inventory) takeLanes(ctx context.Context) error {
	for _, c := range v.remains.All() {
		for _, lane := range c.Lanes {
			v.objectsOf(lane.Lane)
		}
		for fence := range c.RetiredLanes() {
			v.objectsOf(fence.Lane)
		}
	}
	return round.Each(ctx, slices.Sorted(maps.Keys(v.lanes)), smallAtOnce, func(ctx context.Context, id commit.LaneID) error {
		lane, known := v.remembered(id)
		objects := v.lanes[id]
		if !known && len(objects.slots) == 0 {
			return nil // the next survey finds it, if it is registered
		}
		found := catalog.FoundLane{Lane: lane}
		err := v.findEnd(ctx, &found.Lane, objects)
		if err == nil {
			err = v.findKind(ctx, &found.Lane, objects)
		}
		if err == nil && found.Kind == commit.Ingest {
			found.Compacted, err = v.findCompacted(ctx, found.Lane, objects)
		}
		v.mu.Lock()
		defer v.mu.Unlock()
		v.found.Lanes = append(v.found.Lanes, found)
		return err
	})
}

// passOverOldStore forgets the slots behind a restore's fence, which only a node of the old store can have taken.
func (v *inventory) passOverOldStore(ctx context.Context) error {
	for id, objects := range v.lanes {
		lane, _ := v.remembered(id)
		isBehind := func(seq uint64) bool { return seq > lane.Next }
		if !lane.Closed || !slices.ContainsFunc(objects.slots, isBehind) {
			continue
		}
		fence, _, err := ReadSlot(ctx, v.client, commit.ID{Lane: id, Seq: lane.Next})
		if err != nil {
			return err
		}
		if fence.Restored {
			objects.slots = slices.DeleteFunc(objects.slots, isBehind)
			v.slots = slices.DeleteFunc(v.slots, func(e bucket.Entry) bool {
				of, seq, _ := commit.ParseKey(commit.CommitsFolder, e.Key)
				return of == id && isBehind(seq)
			})
		}
	}
	return nil
}

// remembered returns the furthest that any checkpoint has seen a lane come.
func (v *inventory) remembered(id commit.LaneID) (furthest catalog.Lane, known bool) {
	furthest.Lane = id
	for _, c := range v.remains.All() {
		lane, ok := c.Lane(id)
		if ok && (!known || lane.Next > furthest.Next) {
			furthest = lane
			known = true
		}
	}
	return furthest, known
}

// ReadSlot returns false for a slot that is missing or corrupt.
func ReadSlot(ctx context.Context, client *bucket.Client, slot commit.ID) (rec commit.Record, ok bool, err error) {
	rec, err = agreed(func() (commit.Record, error) { return commit.ReadSlot(ctx, client, slot) })
	if errors.Is(err, bucket.ErrNotFound) || refusal.Of(err) == refusal.Damaged {
		return commit.Record{}, false, nil
	}
	return rec, err == nil, err
}

// findEnd moves a lane on to its last slot, which the sweeper always spares.
func (v *inventory) findEnd(ctx context.Context, lane *catalog.Lane, objects *laneObjects) error {
	if len(objects.slots) == 0 || slices.Max(objects.slots) < lane.Next {
		return nil
	}
	last := commit.ID{Lane: lane.Lane, Seq: slices.Max(objects.slots)}
	rec, ok, err := ReadSlot(ctx, v.client, last)
	if err != nil || !ok && lane.Closed && last.Seq == lane.Next {
		return err
	}
	lane.Closed = rec.Fence
	lane.Done = max(lane.Done, rec.Done)
	lane.Next = last.Seq
	if !rec.Fence {
		lane.Next++
	}
	return nil
}

// findKind sets the kind and the writer of a lane that no checkpoint lists.
func (v *inventory) findKind(ctx context.Context, lane *catalog.Lane, objects *laneObjects) error {
	if lane.Writer != 0 {
		return nil
	}
	if v.registered[lane.Lane] {
		reg, err := agreed(func() (commit.Registration, error) { return commit.ReadEitherRegistration(ctx, v.client, lane.Lane) })
		if err == nil {
			lane.Kind = reg.Kind
			lane.Writer = reg.Node
		}
		if refusal.Of(err) != refusal.Damaged && !errors.Is(err, bucket.ErrNotFound) {
			return err
		}
	}
	var err error
	lane.Kind, _, err = guessKind(ctx, v.client, lane.Lane, objects)
	return err
}

// guessKind tells a lane's kind from its objects, unless it has none that show it.
func guessKind(ctx context.Context, client *bucket.Client, id commit.LaneID, objects *laneObjects) (kind commit.Kind, ok bool, err error) {
	switch {
	case len(objects.segments) > 0:
		return commit.Ingest, true, nil
	case objects.hasBlocks:
		return commit.Compaction, true, nil
	}
	for _, seq := range objects.slots {
		rec, _, err := ReadSlot(ctx, client, commit.ID{Lane: id, Seq: seq})
		if err != nil {
			return kind, false, err
		}
		for _, entry := range rec.Entries {
			if catalog.IsProposal(entry) {
				return commit.Compaction, true, nil
			} else if _, err := segment.DecodeIndex(entry); err == nil {
				return commit.Ingest, true, nil
			}
		}
	}
	return commit.Ingest, false, nil
}

// findCompacted returns the position below which an ingest lane's rows are taken
// to be in blocks. With a base, that is what it says. But if any of its blocks is
// missing, as after a restore of the bucket, the commits that are still there may be the only copy.
func (v *inventory) findCompacted(ctx context.Context, lane catalog.Lane, objects *laneObjects) (commit.Position, error) {
	if v.base == nil {
		return v.findUnswept(ctx, lane, objects)
	}
	spent := compact.Spent(v.base.Checkpoint, lane.Lane)
	if v.complete {
		return spent, nil
	}
	unswept, err := v.findUnswept(ctx, lane, objects)
	spent.Next = min(spent.Next, unswept.Next)
	spent.Done = min(spent.Done, unswept.Done)
	return spent, err
}

// findUnswept returns the position from which a lane's commits are still in the bucket. The sweeper has worked from the oldest on,
// and has left a record that is needed with its segments. So any that lie before a swept one have come back, and are strays.
func (v *inventory) findUnswept(ctx context.Context, lane catalog.Lane, objects *laneObjects) (commit.Position, error) {
	compacted := lane.Position
	for _, n := range objects.segments {
		compacted.Done = min(compacted.Done, segment.Original(n))
	}
	var settled uint64
	if v.settled != nil {
		spent := compact.Spent(v.settled.Checkpoint, lane.Lane)
		settled, compacted.Done = spent.Next, max(compacted.Done, spent.Done)
	}
	unswept, err := v.findLastSwept(ctx, lane, settled, objects)
	if err != nil {
		return compacted, err
	}
	needs := func(ctx context.Context, seq uint64) (rec commit.Record, needed bool, err error) {
		slot := commit.ID{Lane: lane.Lane, Seq: seq}
		holed := slices.ContainsFunc(v.remains.All(), func(c *catalog.Remnant) bool { return c.KeepsRecord(slot) })
		if seq < settled && !holed {
			return rec, false, nil
		}
		rec, ok, err := ReadSlot(ctx, v.client, slot)
		return rec, holed || slices.ContainsFunc(rec.Entries, objects.hasSegmentOf) || !ok && len(objects.segments) > 0, err
	}
	for compacted.Next = unswept; compacted.Next < lane.Next; compacted.Next++ {
		if _, needed, err := needs(ctx, compacted.Next); err != nil {
			return compacted, err
		} else if needed {
			break
		}
	}
	earlier, _ := slices.BinarySearch(objects.slots, unswept)
	return compacted, round.Each(ctx, objects.slots[:earlier], labelsAtOnce, func(ctx context.Context, seq uint64) error {
		rec, needed, err := needs(ctx, seq)
		if needed && err == nil {
			v.takeStray(commit.ID{Lane: lane.Lane, Seq: seq}, rec)
		}
		return err
	})
}

// findLastSwept returns the slot after the last that is gone with its segments, or floor. An empty one whose segments are all there was lost, and not swept.
func (v *inventory) findLastSwept(ctx context.Context, lane catalog.Lane, floor uint64, objects *laneObjects) (after uint64, err error) {
	after = lane.Next
	if v.base != nil {
		after = max(floor, compact.Spent(v.base.Checkpoint, lane.Lane).Next)
	}
	for ; after > floor; after-- {
		if _, taken := slices.BinarySearch(objects.slots, after-1); taken {
			continue
		}
		if len(objects.segments) == 0 {
			break
		}
		recalled, err := recallTwice(ctx, v.client, commit.ID{Lane: lane.Lane, Seq: after - 1}, nil)
		if err != nil || !recalled.Found {
			return after, err
		}
	}
	return after, nil
}

// takeStray makes holes of a commit that lies among swept ones. The nodes fill them at once, if it can be read.
func (v *inventory) takeStray(slot commit.ID, rec commit.Record) {
	holes := segment.HolesOf(rec, "a repair found that its rows may be in no block")
	v.mu.Lock()
	defer v.mu.Unlock()
	for _, h := range holes {
		v.found.Holes.Add(h)
	}
	if len(holes) == 0 {
		v.step.Losses = append(v.step.Losses, Loss{What: "the writes of commit " + slot.String(), Unsure: true, OtherTenants: true})
	}
}

func (o *laneObjects) hasSegmentOf(entry []byte) bool {
	index, err := segment.DecodeIndex(entry)
	_, there := slices.BinarySearch(o.segments, index.Number)
	return err != nil || there
}
