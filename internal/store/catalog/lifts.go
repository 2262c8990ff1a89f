package catalog

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"

	"github.com/zeebo/xxh3"

	"pail/internal/base/wire"
	"pail/internal/store/block"
	"pail/internal/store/bucket"
)

// LiftsFolder holds a note for each deletion that was lifted. No backup from before the lift has that key, so copying
// one over the bucket leaves it. A note is the lift's checkpoint, cut down to what shows which objects were garbage then.
// Those may have the deletion's rows from before the lift, and no others do. It has no selector, its surveyed is when that checkpoint was stored,
// and its nonce is the deletion's fingerprint.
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

// NoteAnew is Note for a lift that has just been made. It replaces any note that an undone history has left for the same ID.
func (l Lift) NoteAnew(ctx context.Context, client *bucket.Client) error {
	_, err := client.Put(ctx, liftKey(l.ID), l.encode(), bucket.Condition{})
	return err
}

// LastLift returns the version in which any deletion was last lifted, or 0.
func (ds *Deletions) LastLift() uint64 { return slices.Max(ds.Lifted[:]) }

func (l Lift) encode() []byte {
	note := *l.By
	note.nonce = l.fingerprint()
	if !l.By.Stored.IsZero() {
		note.surveyed = max(l.By.Stored.Unix(), 0)
	}
	note.Deletions.Standing = nil
	for _, d := range l.By.Deletions.Standing {
		note.Deletions.Standing = append(note.Deletions.Standing, Deletion{ID: d.ID})
	}
	note.epochs = list[epoch]{inline: copies(l.By.epochs.all())}
	note.retired = list[retiredLane]{inline: copies(l.By.retired.all())}
	note.blocks = list[Block]{}
	for _, b := range copies(l.By.Blocks()) {
		if cutDown := b.Size == 0; cutDown || l.Tenant == "" || l.MayCover(b.Kind, &b.Contents) {
			note.blocks.inline = append(note.blocks.inline, Block{Meta: block.Meta{ID: b.ID}})
		}
	}
	return note.Encode()
}

// These begin the fingerprints. The first notes have a random nonce instead, and the next ones a hash that leaves the selectors out.
const (
	timesMark       = 0x4c696674
	fingerprintMark = 0x4c696632
)

// fingerprint tells a deletion from most that have its ID in another history. It is 0 if only the ID is known.
// It has only 16 bits, since more would give away a selector that names a short secret.
func (d Deletion) fingerprint() uint64 {
	if d.Tenant == "" {
		return 0
	}
	return fingerprintMark<<32 | xxh3.HashString(fmt.Sprintf("%s %q", d.withoutSelectors(), d.Selectors))>>48
}

func (d Deletion) withoutSelectors() string {
	return fmt.Sprintf("%q %d %d %d", d.Tenant, d.Kind, d.Start, d.End)
}

// mayBeNoteOf reports whether the note with a deletion's ID may be about that one. Format 4 may have left the newest undated in the copy of the deletions.
func (c *Checkpoint) mayBeNoteOf(d Deletion) bool {
	if d.Since > c.surveyed {
		return false
	}
	switch c.nonce >> 32 {
	case fingerprintMark:
		return c.nonce == d.fingerprint()
	case timesMark:
		return c.nonce == timesMark<<32|xxh3.HashString(d.withoutSelectors())>>32
	}
	return true
}

// precedesLift reports whether ds may be from before the lift of a deletion.
func (ds *Deletions) precedesLift(id uint64) bool { return id > ds.Version || ds.Find(id) != nil }

// Notes has some notes of lifts, by their numbers. One that is corrupt is nil.
type Notes map[uint64]*Checkpoint

// readNotes reads the notes whose numbers are wanted.
func readNotes(ctx context.Context, client *bucket.Client, wanted func(id uint64) bool) (notes Notes, err error) {
	entries, err := client.ListTwice(ctx, LiftsFolder)
	if err != nil {
		return nil, fmt.Errorf("list the lifts: %w", err)
	}
	notes = Notes{}
	for _, e := range entries {
		id, ok := ParseLiftKey(e.Key)
		if !ok || !wanted(id) {
			continue
		}
		object, err := client.GetSound(ctx, e.Key, bucket.GetOptions{}, wire.Sealed)
		if errors.Is(err, bucket.ErrNotFound) { // only the listing had it
			continue
		} else if err != nil {
			return nil, fmt.Errorf("read the note of a lift: %w", err)
		}
		notes[id] = nil
		if note, corrupt := decodeCheckpoint(object.Data); corrupt == nil && note.validate() == nil {
			notes[id] = note
		}
	}
	return notes, nil
}

// readLifts reads the notes of the lifts that came after any of the remains, and AfterLift.
func (r *Remains) readLifts(ctx context.Context, client *bucket.Client) (err error) {
	r.Noted, err = readNotes(ctx, client, func(id uint64) bool {
		return r.copiedDeletions.precedesLift(id) || slices.ContainsFunc(r.All(), func(c *Remnant) bool { return c.Deletions.precedesLift(id) })
	})
	own := r.Own()
	if err != nil || own == nil || own.Whole || own.Deletions.LastLift() == 0 {
		return err
	}
	notes, err := readNotes(ctx, client, func(uint64) bool { return true })
	for _, id := range slices.Sorted(maps.Keys(notes)) {
		note := notes[id]
		if note == nil || note.Deletions.LastLift() != own.Deletions.LastLift() || note.Rebuilt != own.Rebuilt || !own.SurelyDescends(note.Version()) {
			continue
		}
		if listsAll := id == note.Deletions.LastLift(); listsAll {
			r.AfterLift = &Remnant{note, true}
		} else if own.blocks.loaded() {
			note.blocks = own.blocks
			r.AfterLift = &Remnant{note, true}
		}
	}
	return err
}

// objectTo returns why cp is taken to be from before a lift, or nil. A number alone shows nothing: a store
// may go on from a backup, and give the numbers of the undone history to other deletions.
func (notes Notes) objectTo(cp *Checkpoint) error {
	for _, d := range cp.Deletions.Standing {
		own := notes[d.ID]
		if notes.of(d, cp) != nil || own != nil && 0 < d.Since && d.Since < own.surveyed {
			return stale(CheckpointKey, "it is an old one: deletion %d has been lifted since", d.ID)
		}
	}
	for _, id := range slices.Sorted(maps.Keys(notes)) {
		// If the store went on from here, the note would pass for a successor of what it came to hold.
		note := notes[id]
		if cp.Deletions.precedesLift(id) && (note == nil || note.Descends(cp.Version()) && !note.SurelyDescends(cp.Version())) {
			return stale(CheckpointKey, "it is an old one: a deletion has been lifted since")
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
			if note := r.Noted.of(d, c.Checkpoint); note != nil {
				add(d, note)
			} else if w := r.Witness; r.PutBack() && w.Whole && w.SurelyDescends(c.Version()) && w.Deletions.Find(d.ID) == nil {
				add(d, w.Checkpoint)
			}
		}
	}
	for _, d := range r.copiedDeletions.Standing {
		known := slices.ContainsFunc(r.All(), func(c *Remnant) bool { return c.Deletions.Find(d.ID) != nil })
		if note := r.Noted[d.ID]; note != nil && !known && note.mayBeNoteOf(d) {
			add(d, note)
		}
	}
	return lifts
}

// Unexplained returns the deletions of the stored checkpoint that the newer copy lacks, though nothing else shows a lift.
func (r *Remains) Unexplained() []Deletion {
	if r.Stored == nil || r.copiedDeletions.Version <= r.Stored.Deletions.Version {
		return nil
	}
	return slices.DeleteFunc(r.Stored.Deletions.Without(r.copiedDeletions), r.ShowsEndOf)
}

// ShowsEndOf reports whether the witness or a note may be from after the end of a deletion.
func (r *Remains) ShowsEndOf(d Deletion) bool {
	if r.PutBack() && r.Witness.Deletions.FindEqual(d.Deletion) == nil {
		return true
	}
	for _, note := range r.Noted {
		if note == nil || note.Deletions.Find(d.ID) == nil && note.Deletions.Version > r.Stored.Deletions.Version {
			return true
		}
	}
	return false
}

// of returns the note which shows that a deletion of c was lifted, or nil.
func (notes Notes) of(d Deletion, c *Checkpoint) *Checkpoint {
	for _, id := range slices.Sorted(maps.Keys(notes)) {
		note := notes[id]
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
