package repair

import (
	"context"
	"fmt"
	"time"

	"pail/internal/store/bucket"
	"pail/internal/store/catalog"
	"pail/internal/store/commit"
	"pail/internal/store/segment"
)

// remakeRecord replaces a lost record of writes by one of what the labels of the lane's segments say that it named.
// The rows go into a new segment, since those that were found may be losing copies, or a neighbour's, and be swept first.
func (m *mender) remakeRecord(ctx context.Context, step Step, slot commit.ID) error {
	recalled, err := m.recall(ctx, slot)
	if err != nil {
		return err
	}
	if !recalled.Whole {
		loss, err := m.lostCommit(ctx, slot)
		if err != nil {
			return err
		}
		step.Losses = []Loss{loss}
	}
	rows, losses, err := m.readRecalled(ctx, recalled)
	if err != nil {
		return err
	}
	step.Losses = append(step.Losses, losses...)
	object, sections := segment.Build(rows)
	if len(sections) == 0 {
		step.Action = "give up the commit"
		return m.replaceSlot(ctx, step, commit.Record{ID: slot})
	}
	if m.Apply && !recalled.Whole {
		if err := m.commitAgain(ctx, rows); err != nil {
			return fmt.Errorf("commit the rows of %s again: %w", slot.Key(), err)
		}
	}
	id := recalled.Replacement()
	if m.Apply {
		if _, err := m.client.Put(ctx, id.Key(), object, bucket.Condition{}); err != nil {
			return err
		}
	}
	step.Action = "make the record again from its segments"
	if !recalled.Whole {
		step.Advice = []string{"Some of those may be uploads that were never acknowledged. Their rows become visible."}
	}
	return m.replaceSlot(ctx, step, commit.Record{ID: slot, Entries: [][]byte{segment.Index{Number: id.Number, Sections: sections}.Encode()}})
}

// commitAgain commits rows on a lane of its own, as a client's retry would. A shard that has read or flushed a record
// never reads what takes its place, so rows that the record did not name would otherwise show in some shards only.
func (m *mender) commitAgain(ctx context.Context, rows segment.Slice) error {
	lanes := commit.NewLanes(ctx, m.client, commit.Writer{}, m.Random)
	lane, err := lanes.Open(ctx, commit.Ingest, nil)
	if err != nil {
		return err
	}
	if err := m.commitOn(ctx, lane, rows); err != nil {
		return err
	}
	if err := lane.Close(ctx); err != nil {
		return err
	}
	// Every snapshot that is taken from now on holds them, though it be of the checkpoint alone.
	closed := catalog.Sighting{Registration: lane.Registration, Position: lane.Position(), Fenced: true}
	return m.edit(ctx, func(*catalog.Checkpoint) {}, closed)
}

func (m *mender) commitOn(ctx context.Context, lane *commit.Lane, rows segment.Slice) error {
	claim := lane.Claim()
	defer claim.Abandon()
	object, sections := segment.Build(rows)
	index := segment.Index{Sections: sections}
	object = segment.Labelled(object, index.Outline(object), claim.Forecast())
	index.Number = claim.Number()
	if _, err := m.client.Put(ctx, segment.ID{Lane: lane.Lane, Number: index.Number}.Key(), object, bucket.Condition{}); err != nil {
		return err
	}
	_, err := claim.Commit(ctx, index.Encode(), nil)
	return err
}

// recallTwice is segment.Recall, but gives up nothing on one reply.
func recallTwice(ctx context.Context, client *bucket.Client, slot commit.ID, known []commit.Position) (segment.Recalled, error) {
	recalled, err := segment.Recall(ctx, client, slot, known)
	if err != nil || recalled.Whole {
		return recalled, err
	}
	return segment.Recall(ctx, client, slot, known)
}

func (m *mender) recall(ctx context.Context, slot commit.ID) (segment.Recalled, error) {
	recalled, err := recallTwice(ctx, m.client, slot, m.cp.Positions(slot.Lane))
	return recalled.Given(m.cp.Holes), err
}

// readRecalled reads what is intact of a record's segments.
func (m *mender) readRecalled(ctx context.Context, recalled segment.Recalled) (rows segment.Slice, losses []Loss, err error) {
	for _, copies := range recalled.Segments {
		kept, lost, err := m.readBestCopy(ctx, recalled.Lane, copies)
		if err != nil {
			return rows, nil, err
		}
		rows.Append(kept, segment.Everything)
		losses = append(losses, lost...)
	}
	return rows, losses, nil
}

// readBestCopy reads the first copy of a segment that is intact, or else the one that has lost the least.
func (m *mender) readBestCopy(ctx context.Context, lane commit.LaneID, copies []segment.Index) (best segment.Slice, least []Loss, err error) {
	for i, index := range copies {
		kept, losses, err := m.readIntact(ctx, segment.ID{Lane: lane, Number: index.Number}, index, time.Time{})
		if err != nil || len(losses) == 0 {
			return kept, nil, err
		}
		if i == 0 || kept.EncodedSize() > best.EncodedSize() {
			best = kept
			least = losses
		}
	}
	return best, least, nil
}
