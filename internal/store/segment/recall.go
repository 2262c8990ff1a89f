package segment

import (
	"context"
	"errors"
	"fmt"
	"math"
	"slices"

	"pail/internal/base/round"
	"pail/internal/store/bucket"
	"pail/internal/store/commit"
)

const (
	labelsAtOnce = 32
	// endBytes is more than a correction takes.
	endBytes = 4 << 10
)

// Recalled is what a lane's segments say of a record that is lost.
type Recalled struct {
	commit.ID
	// Segments has the stored copies of each segment that the record may have named.
	// Unless it is certain which those were, there are some more: a neighbour's, or an abandoned upload.
	Segments [][]Index
	// Found means that the slot was meant for some of them, and that nothing shows another to be missing.
	Found bool
	// Whole means that it is proven that the record named no others.
	Whole bool
	// First and Last bound the numbers of the segments and their correction.
	First, Last uint64
	// witness is the number of a later object that is part of the proof, if there is one.
	witness uint64
	// ceiling is that of the slot's forecast, if nothing confirms it.
	ceiling uint64
}

// Given takes in the holes that were made of the commit earlier, from objects and positions that may be gone since.
func (r Recalled) Given(holes Holes) Recalled {
	covered := true
	for _, h := range holes {
		if h.Commit != r.ID {
			continue
		}
		// Of a segment that the record did not name, only the rows in the hole would be read.
		within := func(x Index) bool { return h.First <= x.Number && x.Number <= h.Last }
		r.Segments = slices.DeleteFunc(slices.Clone(r.Segments), func(copies []Index) bool { return !slices.ContainsFunc(copies, within) })
		// The holes of a record that has a correction reach past the ceiling, as do those that hide everything.
		confirmed := r.Found && h.Flaw.Key == r.Key() && h.Last < r.ceiling
		r.Whole = r.Whole || confirmed
		covered = covered && r.Holes("").Cover(h)
		r.Last = min(r.Last, h.Last) // so that the hole keeps the Replacement
	}
	r.Whole = r.Whole && covered
	return r
}

// Holes returns holes for all the rows of the segments.
func (r Recalled) Holes(why string) (holes Holes) {
	for _, copies := range r.Segments {
		for _, s := range copies[0].Sections {
			holes.Add(Hole{
				Commit: r.ID, Kind: s.Kind, Keys: s.Keys, Tenants: s.Tenants,
				First: r.First, Last: max(r.Last, r.witness), Flaw: commit.Flaw{Key: r.Key(), Why: why},
			})
		}
	}
	return holes
}

// Recall reads what is left of a lost record. known are positions that its lane has had, in any order.
func Recall(ctx context.Context, c *bucket.Client, id commit.ID, known []commit.Position) (Recalled, error) {
	t := traces{slot: id}
	for _, p := range known {
		if p.Next <= id.Seq {
			t.floor = max(t.floor, p.Done)
		} else if p.Next == id.Seq+1 {
			t.dones = append(t.dones, p.Done)
		}
	}
	if err := t.gather(ctx, c); err != nil {
		return Recalled{}, err
	}
	return t.recall(), nil
}

// traces is what the bucket and the catalog hold of one slot, beside its record.
type traces struct {
	slot commit.ID
	// The record named no number below floor.
	floor uint64
	// Each of dones is the record's Done, or that of an earlier one.
	dones []uint64

	earlier    []ending // the segments that were begun before the record was made
	correction *ending
	corrected  bool    // a later object says that there was a correction
	witness    *ending // a later object that says that there was none
	illegible  bool    // some object says nothing
}

// ending is what one of a lane's numbered objects ends with.
type ending struct {
	number     uint64
	label      *label
	correction *commit.Correction
	gone       bool
}

// gather reads the lane's objects in order, until one was begun after the record was made. The record named none beyond that.
func (t *traces) gather(ctx context.Context, c *bucket.Client) error {
	folder := Folder + t.slot.Lane.String() + "/"
	after := ""
	if t.floor > 0 {
		after = ID{t.slot.Lane, t.floor - 1}.Key()
	}
	for {
		page, err := c.ListPageTwice(ctx, folder, after)
		if err != nil {
			return fmt.Errorf("list %s: %w", folder, err)
		}
		for entries := range slices.Chunk(page.Entries, labelsAtOnce) {
			endings, err := round.Map(ctx, entries, func(ctx context.Context, e bucket.Entry) (ending, error) { return readEnding(ctx, c, e) })
			if err != nil || !t.take(endings) {
				return err
			}
		}
		if !page.More {
			return nil
		}
		after = page.Entries[len(page.Entries)-1].Key
	}
}

func readEnding(ctx context.Context, c *bucket.Client, e bucket.Entry) (ending, error) {
	_, number, ok := commit.ParseKey(Folder, e.Key)
	if !ok || number >= Salvaged {
		return ending{gone: true}, nil
	}
	found := ending{number: number}
	length := min(e.Size, endBytes+labelRoom(e.Size))
	object, err := c.Get(ctx, e.Key, bucket.GetOptions{Offset: e.Size - length, Length: length})
	if errors.Is(err, bucket.ErrNotFound) {
		return ending{gone: true}, nil
	} else if err != nil {
		return found, fmt.Errorf("read %s: %w", e.Key, err)
	}
	if l, ok := labelAtEnd(object.Data); ok {
		found.label = &l
	} else if correction, ok := commit.DecodeCorrection(object.Data); ok {
		found.correction = &correction
	}
	return found, nil
}

// take reports whether it is worth reading on. It is not in a lane whose writer put no labels.
func (t *traces) take(endings []ending) (more bool) {
	for _, e := range endings {
		switch {
		case e.gone:
			more = true
		case e.correction != nil && e.correction.Lane == t.slot.Lane:
			more = true
			t.hear(e, e.correction.Past())
			if e.correction.ID == t.slot {
				t.correction = &e
			}
		case e.label == nil || e.label.Lane != t.slot.Lane:
			t.illegible = true
		case e.label.Earliest > t.slot.Seq:
			t.hear(e, e.label.Past())
			return false
		default:
			more = true
			t.earlier = append(t.earlier, e)
		}
	}
	return more
}

func (t *traces) hear(e ending, past commit.Past) {
	corrected, known := past.Corrected(t.slot.Seq)
	if corrected {
		t.corrected = true
	} else if known && t.witness == nil {
		t.witness = &e
	}
}

// recall goes by the slot's correction, or else by its forecast.
func (t *traces) recall() Recalled {
	if t.correction != nil {
		claims := t.correction.correction.Claims
		r := t.segments(func(e ending) bool { return slices.Contains(claims, e.label.Claim) })
		r.Whole = len(r.Segments) == len(claims)
		r.Found = r.Whole
		r.Last = max(r.Last, t.correction.number)
		return r
	}
	i := slices.IndexFunc(t.earlier, func(e ending) bool { return e.label.ID == t.slot })
	if i < 0 {
		return t.segments(func(ending) bool { return true })
	}
	meant := t.earlier[i]
	confirms := func(done uint64) bool { return meant.number < done && done <= meant.label.Ceiling }
	if t.corrected || t.witness == nil && !slices.ContainsFunc(t.dones, confirms) {
		// A correction may be lost, so whatever else could have gone into the slot is taken with it.
		r := t.segments(func(e ending) bool { return e.number >= meant.label.Floor })
		beyond := slices.ContainsFunc(t.dones, func(done uint64) bool { return done > meant.label.Ceiling })
		r.Found = !t.corrected && !t.illegible && !beyond
		r.ceiling = meant.label.Ceiling
		return r
	}
	r := t.segments(func(e ending) bool { return e.label.Claim == meant.label.Claim })
	r.Found = true
	r.Whole = true
	if !slices.ContainsFunc(t.dones, confirms) {
		r.witness = t.witness.number
	}
	return r
}

// segments returns some of the earlier segments.
func (t *traces) segments(wanted func(ending) bool) Recalled {
	r := Recalled{ID: t.slot, First: math.MaxUint64}
	places := map[uint64]int{} // by claim
	for _, e := range t.earlier {
		if !wanted(e) {
			continue
		}
		i, known := places[e.label.Claim]
		if !known {
			i = len(r.Segments)
			places[e.label.Claim] = i
			r.Segments = append(r.Segments, nil)
		}
		r.Segments[i] = append(r.Segments[i], Index{e.number, e.label.outline})
		r.First = min(r.First, e.number)
		r.Last = max(r.Last, e.number)
	}
	return r
}
