package catalog

import (
	"context"
	"errors"

	"pail/internal/base/refusal"
	"pail/internal/base/round"
	"pail/internal/store/bucket"
	"pail/internal/store/commit"
	"pail/internal/store/segment"
)

// recordsPerSurvey bounds what one survey reads of a compaction lane. The
// checkpoint keeps that progress, and the next survey goes on from there.
const recordsPerSurvey = 64

// ErrSlotDeleted is what is wrong with a slot that a bucket with versions shows to have been deleted too soon.
var ErrSlotDeleted = errors.New("something other than Pail has deleted it before a checkpoint counted it")

// slot is what reading one slot gave.
type slot struct {
	commit.Record
	err error
}

func (s *Survey) read(ctx context.Context, lane commit.LaneID, seq uint64) slot {
	rec, err := commit.ReadSlot(ctx, s.Catalog.client, commit.ID{Lane: lane, Seq: seq})
	return slot{rec, err}
}

// advance takes in the lane's next slot, and reports whether it held a record.
func (sighting *Sighting) advance(next slot) (bool, error) {
	sighting.Fenced = next.err == nil && next.Fence
	sighting.deleted = errors.Is(next.err, bucket.ErrDeleted)
	switch {
	case sighting.Fenced, errors.Is(next.err, bucket.ErrNotFound):
		return false, nil
	case next.err != nil:
		return false, next.err
	}
	sighting.Position = sighting.Position.Join(next.After())
	return true, nil
}

// advance is Sighting.advance for an ingest lane. A slot that is corrupt counts as a record, whose rows then become
// a hole, if a segment was meant for it. Otherwise it may have been the fence, and only a repair can go on.
func (s *Survey) advance(ctx context.Context, sighting *Sighting, next slot) (bool, error) {
	if refusal.Of(next.err) != refusal.Damaged {
		return sighting.advance(next)
	}
	id := commit.ID{Lane: sighting.Lane, Seq: sighting.Position.Next}
	recalled, err := segment.Recall(ctx, s.Catalog.client, id, []commit.Position{sighting.Position})
	if err != nil {
		return false, err
	}
	next = s.read(ctx, id.Lane, id.Seq) // the sweeper may have come by meanwhile
	if recalled.Found && refusal.Of(next.err) == refusal.Damaged {
		next = slot{Record: commit.Record{ID: id}}
	}
	return sighting.advance(next)
}

// passDeleted moves the sightings past slots that were deleted though cp, which was read afterwards, has not counted them.
// No sweeper did that. Like a corrupt slot, each counts as a record if a segment was meant for it, and otherwise needs a repair.
func (s *Survey) passDeleted(ctx context.Context, cp *Checkpoint, sightings []Sighting) (moved map[commit.LaneID]bool, err error) {
	moved = map[commit.LaneID]bool{}
	for i := range sightings {
		sighting := &sightings[i]
		lane, _ := cp.Lane(sighting.Lane)
		if !sighting.deleted || sighting.Kind != commit.Ingest || lane.Closed {
			continue
		}
		moved[lane.Lane] = true
		if lane.Next > sighting.Position.Next {
			continue
		}
		id := commit.ID{Lane: lane.Lane, Seq: sighting.Position.Next}
		recalled, err := segment.Recall(ctx, s.Catalog.client, id, []commit.Position{sighting.Position})
		if err != nil {
			return nil, err
		}
		if !recalled.Found {
			return nil, commit.Damage(id.Key(), ErrSlotDeleted)
		}
		sighting.Position.Next++
	}
	return moved, nil
}

// readRecords reads a compaction lane from a position toward its end, or toward where its writer said that is.
func (s *Survey) readRecords(ctx context.Context, sighting *Sighting, from commit.Position) error {
	end := from.Next + recordsPerSurvey
	if sighting.Answered {
		end = min(end, sighting.Position.Next)
	}
	sighting.Position = from
	for window := uint64(1); sighting.Position.Next < end; window *= 8 {
		var seqs []uint64
		for seq := sighting.Position.Next; seq < end && uint64(len(seqs)) < window; seq++ {
			seqs = append(seqs, seq)
		}
		slots, err := round.Map(ctx, seqs, func(ctx context.Context, seq uint64) (slot, error) {
			return s.readProposals(ctx, sighting.Lane, seq), nil
		})
		if err != nil {
			return err
		}
		for _, next := range slots {
			more, err := sighting.advance(next)
			if !more {
				return err
			}
			sighting.Records = append(sighting.Records, next.Record)
		}
	}
	return nil
}

// readProposals reads a slot of a compaction lane. One that is damaged counts as a record
// that proposes nothing, since any proposal may be rejected and is then made again.
func (s *Survey) readProposals(ctx context.Context, lane commit.LaneID, seq uint64) slot {
	found := s.read(ctx, lane, seq)
	if refusal.Of(found.err) == refusal.Damaged {
		return slot{Record: commit.Record{ID: commit.ID{Lane: lane, Seq: seq}}}
	}
	return found
}
