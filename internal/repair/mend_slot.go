package repair

import (
	"context"
	"slices"
	"time"

	"pail/internal/access"
	"pail/internal/signal"
	"pail/internal/store/bucket"
	"pail/internal/store/catalog"
	"pail/internal/store/commit"
	"pail/internal/store/segment"
)

// mendSlot gives a slot the fence that it should hold, or a record of as much as can
// be saved. The commit keeps its place, so the lane has no gap and its tokens go on working.
func (m *mender) mendSlot(ctx context.Context, step Step, slot commit.ID) error {
	lane, known := m.cp.Lane(slot.Lane)
	if kind, enrolled := m.checker.enrolled[slot.Lane]; !known && enrolled {
		lane.Kind = kind
	} else if !known {
		reg, err := commit.ReadEitherRegistration(ctx, m.client, slot.Lane)
		if err != nil {
			return err
		}
		lane.Kind = reg.Kind
	}
	rec, ok, err := ReadSlot(ctx, m.client, slot)
	switch {
	case err != nil || m.done[slot.Key()]:
		return err
	case lane.Closed && slot.Seq == lane.Next:
		step.Action = "put the lane's fence back"
		return m.replaceSlot(ctx, step, commit.Record{ID: slot, Fence: true})
	case step.Why == catalog.ErrSlotDeleted.Error():
		step.Action = "end the lane here"
		step.Losses = []Loss{{What: "the lane's commits from " + slot.String() + " on, unless that was its fence", OtherTenants: true}}
		return m.replaceSlot(ctx, step, commit.Record{ID: slot, Fence: true})
	case lane.Kind == commit.Compaction:
		step.Action = "empty the slot, so that what it proposed is done again"
	case ok && !rec.Fence:
		return m.salvage(ctx, step, rec)
	default:
		return m.remakeRecord(ctx, step, slot)
	}
	return m.replaceSlot(ctx, step, commit.Record{ID: slot})
}

// replaceSlot needs no condition. The slot was won, so no writer puts anything but
// its first bytes there, and if it is swept meanwhile it is swept again.
func (m *mender) replaceSlot(ctx context.Context, step Step, rec commit.Record) error {
	m.done[rec.Key()] = true
	for i := range step.Losses {
		step.Losses[i].Unsure = m.wentOn
	}
	return m.take(step, func() error {
		if len(step.Losses) > 0 {
			if err := m.edit(ctx, (*catalog.Checkpoint).NoteLoss); err != nil {
				return err
			}
		}
		_, err := m.client.Put(ctx, rec.Key(), rec.Encode(), bucket.Condition{})
		return err
	})
}

// salvage stores what is intact of a record's damaged segments as new ones, and then a record that names those.
func (m *mender) salvage(ctx context.Context, step Step, rec commit.Record) error {
	record, err := m.get(ctx, rec.Key())
	if err != nil {
		return err
	}
	mended := commit.Record{ID: rec.ID, Done: rec.Done}
	for _, entry := range rec.Entries {
		index, err := segment.DecodeIndex(entry)
		if err != nil {
			step.Losses = append(step.Losses, Loss{What: "a segment that the record names wrongly", Written: record.Modified, OtherTenants: true})
			continue
		}
		id := segment.ID{Lane: rec.Lane, Number: index.Number}
		if !slices.ContainsFunc(m.checker.report.Damaged, func(f commit.Flaw) bool { return f.Key == id.Key() }) {
			mended.Entries = append(mended.Entries, entry)
			continue
		}
		kept, losses, err := m.readIntact(ctx, id, index, record.Modified)
		if err != nil {
			return err
		}
		step.Losses = append(step.Losses, losses...)
		object, sections := segment.Build(kept)
		if len(sections) == 0 {
			continue
		}
		id.Number += segment.Salvaged
		mended.Entries = append(mended.Entries, segment.Index{Number: id.Number, Sections: sections}.Encode())
		if m.Apply {
			if _, err := m.client.Put(ctx, id.Key(), object, bucket.Condition{}); err != nil {
				return err
			}
		}
	}
	step.Action = "keep what is intact of commit " + rec.String()
	return m.replaceSlot(ctx, step, mended)
}

func (m *mender) readIntact(ctx context.Context, id segment.ID, index segment.Index, written time.Time) (kept segment.Slice, losses []Loss, err error) {
	object, err := m.get(ctx, id.Key())
	if err != nil {
		return kept, nil, err
	}
	kept, lost := segment.Intact(object.Data, index)
	for _, s := range lost {
		loss := Loss{What: "a section of the segment", Signal: s.Kind.String(), Keys: s.Keys.String(), Bytes: s.Length, Written: written}
		m.name(&loss, s.Tenants, s.Names...)
		losses = append(losses, loss)
	}
	for kind := range signal.Kinds {
		kept[kind] = slices.DeleteFunc(kept[kind], func(c signal.Chunk) bool {
			_, err := m.checker.signals[kind].Count(c)
			if err != nil {
				losses = append(losses, Loss{
					What: "a chunk that cannot be decoded", Signal: kind.String(), Keys: c.Keys.String(), Bytes: int64(len(c.Data)),
					Written: written, Tenants: []string{c.Tenant},
				})
			}
			return err != nil
		})
	}
	return kept, losses, nil
}

// lostCommit describes a commit whose record is gone, by the segments that its
// neighbours leave for it. Without labels they cannot be saved: their checksums were only in the record.
func (m *mender) lostCommit(ctx context.Context, slot commit.ID) (Loss, error) {
	const mostRead = 8
	loss := Loss{What: "the writes of one flush", OtherTenants: true}
	before, _, err := ReadSlot(ctx, m.client, commit.ID{Lane: slot.Lane, Seq: slot.Seq - 1})
	if err != nil {
		return loss, err
	}
	after, _, err := ReadSlot(ctx, m.client, commit.ID{Lane: slot.Lane, Seq: slot.Seq + 1})
	if err != nil {
		return loss, err
	}
	for n := before.Done; n < before.Done+mostRead && (n < after.Done || after.Done == 0); n++ {
		key := segment.ID{Lane: slot.Lane, Number: n}.Key()
		if _, named := m.checker.namedBy[key]; named {
			continue
		}
		object, err := m.get(ctx, key)
		if err != nil {
			return loss, err
		}
		if object.Data != nil {
			loss.Written = object.Modified
			loss.Tenants = plausible(append(loss.Tenants, segment.Tenants(object.Data)...))
		}
	}
	return loss, nil
}

// plausible returns, once each, the names that are not just damaged bytes.
func plausible(tenants []string) []string {
	slices.Sort(tenants)
	return slices.DeleteFunc(slices.Compact(tenants), func(name string) bool { return access.CheckName("", name) != nil })
}
