package catalog

import (
	"context"
	"math"
	"slices"

	"pail/internal/base/round"
	"pail/internal/store/bucket"
	"pail/internal/store/commit"
)

// endSearch finds where an ingest lane ends when its writer does not say. It believes only the slots that it has read:
//
//   - Whatever a slot holds, records won all the slots before it. So a slot that is taken moves the position up to it.
//   - No write that was acknowledged before the survey is at or after an empty slot, unless that was swept. Survey.Run checks for that.
//
// The search ends at a fence, or when the position is a slot that was found empty. A listing only suggests which slots
// to read, so one with damaged, missing or extra keys costs a few more reads and changes no result.
type endSearch struct {
	survey   *Survey
	sighting *Sighting
	// empty is the first slot that was found empty and that the position has not passed, or noSlot.
	empty uint64
	// deleted means that the bucket said of that slot that it had been deleted.
	deleted bool
}

const noSlot = math.MaxUint64

// probe finds the end of an ingest lane.
func (s *Survey) probe(ctx context.Context, sighting *Sighting) error {
	first := commit.ID{Lane: sighting.Lane, Seq: sighting.Position.Next}
	found, later, err := s.readAndList(ctx, first)
	if err != nil {
		return err
	}
	sighting.Fenced = false
	search := endSearch{survey: s, sighting: sighting, empty: noSlot}
	if err := search.take(ctx, first.Seq, found); err != nil {
		return err
	}
	if !search.ended() { // most lanes have moved by one slot at most
		if err := search.read(ctx, sighting.Position.Next); err != nil {
			return err
		}
	}
	switch {
	case sighting.Fenced:
	case search.ended():
		err = search.passGap(ctx, later)
	default:
		err = search.skip(ctx)
	}
	if err != nil {
		return err
	}
	return search.finish(ctx)
}

func (e *endSearch) ended() bool { return e.sighting.Fenced || e.sighting.Position.Next == e.empty }

// skip lists a lane that is on the move from its position on, and reads where that ends.
func (e *endSearch) skip(ctx context.Context) error {
	passed := commit.ID{Lane: e.sighting.Lane, Seq: e.sighting.Position.Next - 1}
	later, err := e.survey.Catalog.slotsAfter(ctx, passed)
	if err != nil {
		return err
	}
	return e.readListedEnd(ctx, passed, later)
}

// passGap goes on from an empty slot if a later one is taken. Its record may be lost, or the checkpoint may be an old one.
func (e *endSearch) passGap(ctx context.Context, later bucket.Page) error {
	empty := commit.ID{Lane: e.sighting.Lane, Seq: e.empty}
	later.Entries = slices.DeleteFunc(later.Entries, func(entry bucket.Entry) bool { return entry.Key <= empty.Key() })
	if err := e.readListedEnd(ctx, empty, later); err != nil || e.sighting.Position.Next == empty.Seq {
		return err
	}
	return e.survey.Catalog.checkSlots(ctx, later.Entries)
}

// readListedEnd reads the last slot that is listed, if any is, and the next.
func (e *endSearch) readListedEnd(ctx context.Context, after commit.ID, later bucket.Page) error {
	last, err := e.survey.lastListed(ctx, after, later)
	if err != nil || last == after.Seq {
		return err
	}
	return e.read(ctx, last, last+1)
}

// finish reads ever further ahead until it meets an empty slot, and then halves the distance. So it overtakes any writer.
func (e *endSearch) finish(ctx context.Context) error {
	for ahead := uint64(0); !e.ended(); ahead = 2*ahead + 1 {
		next := e.sighting.Position.Next
		if err := e.read(ctx, next+min(ahead, (e.empty-next)/2)); err != nil {
			return err
		}
	}
	e.sighting.deleted = e.deleted && !e.sighting.Fenced
	return nil
}

// read takes in some slots, which it reads at once.
func (e *endSearch) read(ctx context.Context, seqs ...uint64) error {
	slots, err := round.Map(ctx, seqs, func(ctx context.Context, seq uint64) (slot, error) {
		return e.survey.read(ctx, e.sighting.Lane, seq), nil
	})
	if err != nil {
		return err
	}
	for i, found := range slots {
		if err := e.take(ctx, seqs[i], found); err != nil {
			return err
		}
	}
	return nil
}

// take takes in what one slot held.
func (e *endSearch) take(ctx context.Context, seq uint64, found slot) error {
	if e.sighting.Fenced || seq < e.sighting.Position.Next {
		return nil
	}
	there := *e.sighting
	there.Position.Next = seq
	isRecord, err := e.survey.advance(ctx, &there, found)
	switch {
	case err != nil:
		return err
	case isRecord || there.Fenced:
		*e.sighting = there
		if e.empty < there.Position.Next {
			e.empty = noSlot
		}
	case seq < e.empty:
		e.empty = seq
		e.deleted = there.deleted
	}
	return nil
}

// readAndList reads a slot and lists those after it. It does both at once, since reads wait for a survey.
func (s *Survey) readAndList(ctx context.Context, id commit.ID) (found slot, later bucket.Page, err error) {
	g, ctx := round.NewGroup(ctx)
	g.Go(func() error {
		found = s.read(ctx, id.Lane, id.Seq)
		return nil
	})
	g.Go(func() (err error) {
		later, err = s.Catalog.slotsAfter(ctx, id)
		return err
	})
	err = g.Wait()
	return found, later, err
}

// lastListed returns the last slot of a lane that any listing names, given the page that follows one slot.
// It skips ever further between pages, so a lane of any length takes few requests.
func (s *Survey) lastListed(ctx context.Context, last commit.ID, page bucket.Page) (_ uint64, err error) {
	for skip := uint64(0); ; {
		before := last.Seq
		for _, entry := range page.Entries {
			if _, seq, ok := commit.ParseKey(commit.CommitsFolder, entry.Key); ok {
				last.Seq = max(last.Seq, seq)
			}
		}
		switch {
		case last.Seq > before && page.More:
			skip = max(2*skip, bucket.PageSize)
		case last.Seq > before || skip == 0:
			return last.Seq, nil
		default:
			skip /= 4
		}
		page, err = s.Catalog.slotsAfter(ctx, commit.ID{Lane: last.Lane, Seq: last.Seq + skip})
		if err != nil {
			return 0, err
		}
	}
}
