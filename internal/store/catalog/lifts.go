package catalog

import (
	"context"
	"errors"
	"fmt"
	"iter"
	"maps"
	"slices"
	"strconv"
	"strings"

	"pail/internal/store/block"
	"pail/internal/store/bucket"
)

// LiftsFolder holds a note for each deletion that was lifted. No backup from before the lift has that key, so copying
// one over the bucket leaves it. A note is the lift's checkpoint, cut down to what shows which objects were garbage then.
// Those may have the deletion's rows from before the lift, and no others do. It has no selector.
const LiftsFolder = "lifts/"

// Lift is a deletion that was lifted.
type Lift struct {
	Deletion
	// By is a checkpoint from after that. Of its live blocks it need only list those that may have rows which the deletion covers.
	By *Checkpoint
}

func liftKey(id uint64) string { return fmt.Sprintf("%s%016x", LiftsFolder, id) }

// ParseLiftKey returns the ID of the deletion whose note has a key.
func ParseLiftKey(key string) (id uint64, ok bool) {
	id, _ = strconv.ParseUint(strings.TrimPrefix(key, LiftsFolder), 16, 64)
	return id, key == liftKey(id)
}

// Note returns once the lift has a note. If its Tenant is empty, only its ID is known.
func (l Lift) Note(ctx context.Context, client *bucket.Client) error {
	_, err := client.Create(ctx, 1, liftKey(l.ID), l.encode())
	return err
}

// NoteEarlierLifts puts one note for all the lifts before a stored checkpoint, since 872a33df put none.
// Its number is the version of the last of them, which is no deletion's ID.
func NoteEarlierLifts(ctx context.Context, client *bucket.Client, cp *Checkpoint) error {
	if cp.Deletions.LastLift() == 0 {
		return nil
	}
	if _, err := client.Get(ctx, liftKey(cp.Deletions.LastLift()), bucket.GetOptions{Length: 1}); !errors.Is(err, bucket.ErrNotFound) {
		return err
	}
	return Lift{Deletion{ID: cp.Deletions.LastLift()}, cp}.Note(ctx, client)
}

// LastLift returns the version in which any deletion was last lifted, or 0.
func (ds *Deletions) LastLift() uint64 { return slices.Max(ds.Lifted[:]) }

func (l Lift) encode() []byte {
	note := *l.By
	note.Deletions.Standing = nil
	for _, d := range l.By.Deletions.Standing {
		note.Deletions.Standing = append(note.Deletions.Standing, Deletion{ID: d.ID})
	}
	note.epochs = list[epoch]{inline: copies(l.By.epochs.all())}
	note.retired = list[retiredLane]{inline: copies(l.By.retired.all())}
	note.blocks = list[Block]{}
	for _, b := range copies(l.By.Blocks()) {
		if l.Tenant == "" || l.MayCover(b.Kind, &b.Contents) {
			note.blocks.inline = append(note.blocks.inline, Block{Meta: block.Meta{ID: b.ID}})
		}
	}
	return note.Encode()
}

// copies returns a list's items in order.
func copies[T interface{ sortKey() sortKey }](items iter.Seq[*T]) (all []T) {
	for item := range items {
		all = append(all, *item)
	}
	slices.SortFunc(all, func(a, b T) int { return a.sortKey().compare(b.sortKey()) })
	return all
}

// listLifts returns the IDs of the deletions whose lifts have a note.
func listLifts(ctx context.Context, client *bucket.Client) (ids []uint64, err error) {
	notes, err := client.ListAll(ctx, LiftsFolder, "")
	if err != nil {
		return nil, fmt.Errorf("list the lifts: %w", err)
	}
	for _, e := range notes {
		if id, ok := ParseLiftKey(e.Key); ok {
			ids = append(ids, id)
		}
	}
	return ids, nil
}

// precedesLift reports whether ds is from before the lift of a deletion.
func (ds *Deletions) precedesLift(id uint64) bool { return id > ds.Version || ds.Find(id) != nil }

// readLifts reads the notes of the lifts that came after any of the remains.
func (r *Remains) readLifts(ctx context.Context, client *bucket.Client) error {
	ids, err := listLifts(ctx, client)
	if err != nil {
		return err
	}
	r.Noted = map[uint64]*Checkpoint{}
	for _, id := range ids {
		if !r.copiedDeletions.precedesLift(id) && !slices.ContainsFunc(r.All(), func(c *Remnant) bool { return c.Deletions.precedesLift(id) }) {
			continue
		}
		object, err := client.Get(ctx, liftKey(id), bucket.GetOptions{})
		if err != nil && !errors.Is(err, bucket.ErrNotFound) {
			return fmt.Errorf("read the note of a lift: %w", err)
		}
		r.Noted[id] = nil
		if note, corrupt := decodeCheckpoint(object.Data); corrupt == nil && note.validate() == nil {
			r.Noted[id] = note
		}
	}
	return nil
}

// Lifts returns the deletions that stand in any of the remains, and that a note or the witness shows to have been lifted since.
func (r *Remains) Lifts() (lifts []Lift) {
	add := func(d Deletion, by *Checkpoint) {
		if !slices.ContainsFunc(lifts, func(l Lift) bool { return l.Is(d) }) {
			lifts = append(lifts, Lift{d, by})
		}
	}
	for _, c := range r.All() {
		for _, d := range c.Deletions.Standing {
			if note := r.noteOf(d, c); note != nil {
				add(d, note)
			} else if w := r.Witness; r.PutBack() && w.Whole && w.SurelyDescends(c.Version()) && w.Deletions.Find(d.ID) == nil {
				add(d, w.Checkpoint)
			}
		}
	}
	for _, d := range r.copiedDeletions.Standing {
		known := slices.ContainsFunc(r.All(), func(c *Remnant) bool { return c.Deletions.Find(d.ID) != nil })
		if note := r.Noted[d.ID]; note != nil && !known {
			add(d, note)
		}
	}
	return lifts
}

// noteOf returns the note which shows that a deletion of c was lifted, or nil.
func (r *Remains) noteOf(d Deletion, c *Remnant) *Checkpoint {
	for _, id := range slices.Sorted(maps.Keys(r.Noted)) {
		note := r.Noted[id]
		if note == nil || !note.Descends(c.Version()) {
			continue
		}
		// A rebuild may have left the deletion out for another reason.
		if forAll := id == note.Deletions.LastLift() && note.Rebuilt == c.Rebuilt; id == d.ID || forAll && id > d.ID && note.Deletions.Find(d.ID) == nil {
			return note
		}
	}
	return nil
}

// Is reports whether d is the deletion that was lifted.
func (l Lift) Is(d Deletion) bool {
	return d.ID == l.ID && (&Deletions{Standing: []Deletion{d}}).FindEqual(l.Deletion.Deletion) != nil
}
