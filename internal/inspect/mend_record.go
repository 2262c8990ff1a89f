package inspect

import (
	"context"
	"time"

	"pail/internal/store/bucket"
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
	var rows segment.Slice
	for _, copies := range recalled.Segments {
		kept, losses, err := m.readBestCopy(ctx, slot.Lane, copies)
		if err != nil {
			return err
		}
		rows.Append(kept, segment.Everything)
		step.Losses = append(step.Losses, losses...)
	}
	object, sections := segment.Build(rows)
	if len(sections) == 0 {
		step.Action = "give up the commit"
		return m.replaceSlot(ctx, step, commit.Record{ID: slot})
	}
	id := recalled.Replacement()
	if m.Apply {
		if _, err := m.client.Put(ctx, id.Key(), object, bucket.Condition{}); err != nil {
			return err
		}
	}
	step.Action = "make the record again from its segments"
	if !recalled.Whole {
		step.Advice = []string{"Some of those may be uploads that were never acknowledged. All or part of their rows become visible."}
	}
	return m.replaceSlot(ctx, step, commit.Record{ID: slot, Entries: [][]byte{segment.Index{Number: id.Number, Sections: sections}.Encode()}})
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
