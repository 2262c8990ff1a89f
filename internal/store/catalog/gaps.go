package catalog

import (
	"context"
	"errors"
	"slices"

	"pail/internal/base/refusal"
	"pail/internal/base/round"
	"pail/internal/store/bucket"
	"pail/internal/store/commit"
	"pail/internal/store/segment"
)

// These bound the requests with which a node looks for a contradiction. One is enough.
const (
	samplePages   = 8
	sampleRecords = 32
	// sampleMarkers is how many further pages of nothing but delete markers are passed, in all.
	sampleMarkers = 16
)

// slotSearch lists some slots, in order. What it lists of a lane begins at or before the checkpoint's position.
type slotSearch func(context.Context, *Checkpoint) ([]bucket.Entry, error)

var noSlots slotSearch = func(context.Context, *Checkpoint) ([]bucket.Entry, error) { return nil, nil }

// gap is a slot that is taken, beyond one that the checkpoint has not passed and that holds no record.
type gap struct{ empty, later commit.ID }

// gapsIn finds the gaps in a listing. The sweeper spares a lane's last slot, so
// a lane shows one as soon as anything is swept by a later checkpoint than cp.
func gapsIn(cp *Checkpoint, slots []bucket.Entry) (gaps []gap) {
	judged := map[commit.LaneID]bool{}
	for _, e := range slots {
		id, seq, ok := commit.ParseKey(commit.CommitsFolder, e.Key)
		lane, _ := cp.Lane(id)
		if !ok || judged[id] || seq < lane.Next || seq == lane.Next && lane.Closed {
			continue
		}
		judged[id] = true
		if seq > lane.Next {
			gaps = append(gaps, gap{commit.ID{Lane: id, Seq: lane.Next}, commit.ID{Lane: id, Seq: seq}})
		}
	}
	return gaps
}

// confirm reads both slots of each gap, the later one first. It drops the gaps that were only a listing's,
// which may be damaged and is not made in one moment, and those that the sweeper did not make, as behind a restore's fence.
func (c *Catalog) confirm(ctx context.Context, cp *Checkpoint, gaps []gap) (confirmed []gap, err error) {
	for _, g := range gaps[:min(len(gaps), samplePages)] {
		taken, err := c.client.AnyStored(ctx, []bucket.Entry{{Key: g.later.Key()}})
		if err != nil {
			return nil, err
		}
		if !taken {
			continue
		}
		rec, err := commit.ReadSlot(ctx, c.client, g.empty)
		if errors.Is(err, bucket.ErrNotFound) {
			err = c.explain(ctx, cp, g)
		}
		switch {
		case errors.Is(err, bucket.ErrNotFound) || err == nil && rec.Fence && !rec.Restored:
			confirmed = append(confirmed, g)
		case err != nil && refusal.Of(err) != refusal.Damaged:
			return nil, err
		}
	}
	return confirmed, nil
}

// explain returns bucket.ErrNotFound, unless the gap is in an open lane and all its slots still have their segments.
// Then its records were lost, and not swept with their segments. They are counted, and their rows become holes.
func (c *Catalog) explain(ctx context.Context, cp *Checkpoint, g gap) error {
	lane, _ := cp.Lane(g.empty.Lane)
	if lane.Closed || lane.Kind == commit.Compaction || g.later.Seq-g.empty.Seq > sampleRecords {
		return bucket.ErrNotFound
	}
	for slot := g.empty; slot != g.later; slot.Seq++ {
		recalled, err := segment.Recall(ctx, c.client, slot, []commit.Position{lane.Position})
		if err != nil {
			return err
		}
		if !recalled.Found {
			return bucket.ErrNotFound
		}
	}
	return nil
}

// bases returns the checkpoints that some of the proposals which cp has not judged were made from.
func (c *Catalog) bases(ctx context.Context, cp *Checkpoint, slots []bucket.Entry) ([]Version, error) {
	var unjudged []commit.ID
	for _, e := range slots {
		id, seq, ok := commit.ParseKey(commit.CommitsFolder, e.Key)
		lane, known := cp.Lane(id)
		if ok && seq == lane.Next && !lane.Closed && (!known || lane.Kind == commit.Compaction) {
			unjudged = append(unjudged, commit.ID{Lane: id, Seq: seq})
		}
	}
	return round.Map(ctx, unjudged[:min(len(unjudged), sampleRecords)], func(ctx context.Context, slot commit.ID) (Version, error) {
		basis, err := c.basis(ctx, slot)
		if errors.Is(err, bucket.ErrNotFound) || refusal.Of(err) == refusal.Damaged {
			return Version{}, nil // which every checkpoint descends from
		}
		return basis, err
	})
}

// basis first looks at the registration, which a survey has read anyway. After an outage most new lanes are ingesters'.
func (c *Catalog) basis(ctx context.Context, slot commit.ID) (Version, error) {
	reg, err := c.registration(ctx, slot.Lane)
	if err != nil || reg.Kind != commit.Compaction {
		return Version{}, err
	}
	rec, err := commit.ReadSlot(ctx, c.client, slot)
	if err != nil || len(rec.Entries) == 0 {
		return Version{}, err
	}
	p, undecodable := DecodeProposal(rec.Entries[0])
	if undecodable != nil {
		return Version{}, nil
	}
	return p.Basis, nil
}

// sampleSlots lists all slots if they are few, and else skips from one open lane to the next.
// So it also skips the delete markers that a bucket with versions has in every slot that was ever swept.
func (c *Catalog) sampleSlots(ctx context.Context, cp *Checkpoint) (slots []bucket.Entry, err error) {
	var starts []string
	after := ""
	markers := 0
	for n := range samplePages {
		page, err := c.client.ListStep(ctx, commit.CommitsFolder, after)
		for ; err == nil && page.Resume != "" && n > 0 && markers < sampleMarkers; markers++ {
			page, err = c.client.ListStep(ctx, commit.CommitsFolder, page.Resume)
		}
		if err != nil {
			return nil, err
		}
		slots = append(slots, page.Entries...)
		if !page.More {
			break
		}
		if n == 0 {
			if starts, err = c.openLaneStarts(ctx, cp); err != nil {
				return nil, err
			}
		}
		if len(page.Entries) > 0 {
			passed, _ := slices.BinarySearch(starts, slots[len(slots)-1].Key)
			starts = starts[passed:]
		}
		if len(starts) == 0 {
			break
		}
		after = starts[0]
		starts = starts[1:]
	}
	return slots, nil
}

// openLaneStarts returns, in order, the keys after which the slots begin that cp has not counted.
func (c *Catalog) openLaneStarts(ctx context.Context, cp *Checkpoint) (starts []string, err error) {
	registered, err := c.client.List(ctx, commit.LanesFolder, "")
	if err != nil {
		return nil, err
	}
	lanes := slices.Clone(cp.Lanes)
	for _, e := range registered.Entries {
		id, _, ok := commit.ParseKey(commit.LanesFolder, e.Key)
		if lane, known := cp.Lane(id); ok && !known {
			lanes = append(lanes, lane)
		}
	}
	for _, lane := range lanes {
		switch {
		case lane.Closed:
		case lane.Next == 0:
			starts = append(starts, commit.CommitsFolder+lane.Lane.String())
		default:
			starts = append(starts, commit.ID{Lane: lane.Lane, Seq: lane.Next - 1}.Key())
		}
	}
	slices.Sort(starts)
	return starts, nil
}
