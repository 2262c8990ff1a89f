package catalog

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"pail/internal/base/round"
	"pail/internal/base/wire"
	"pail/internal/store/bucket"
)

// DeletionsKey holds a copy of the checkpoint's deletions. It shows that a checkpoint from before
// one of them has been put back, and a repair that has lost the checkpoint finds them there.
const DeletionsKey = "deletions"

var deletionsFormat = wire.Format{Magic: "PailDeletions", Version: 1}

// readDeletionsCopy returns none if the copy is missing or corrupt, since it then shows nothing.
func readDeletionsCopy(ctx context.Context, client *bucket.Client) (ds Deletions, etag string, err error) {
	object, err := client.Get(ctx, DeletionsKey, bucket.GetOptions{})
	if errors.Is(err, bucket.ErrNotFound) {
		return ds, "", nil
	} else if err != nil {
		return ds, "", fmt.Errorf("read the copy of the deletions: %w", err)
	}
	if corrupt := deletionsFormat.Open(object.Data, func(r *wire.Reader) { ds = decodeDeletions(r) }); corrupt != nil {
		ds = Deletions{}
	}
	return ds, object.ETag, nil
}

// CopyDeletions returns once the deletions of cp, a stored checkpoint, would outlast its loss.
func (c *Catalog) CopyDeletions(ctx context.Context, cp *Checkpoint) error {
	for cp.Deletions.Version > 0 {
		copied, etag, err := readDeletionsCopy(ctx, c.client)
		if err != nil || copied.Version >= cp.Deletions.Version {
			return err
		}
		dated := cp.Deletions
		dated.Standing = cp.DatedDeletions()
		if _, err = c.client.Put(ctx, DeletionsKey, deletionsFormat.Seal(dated.encode), replacing(etag)); !errors.Is(err, bucket.ErrConflict) {
			return err
		}
	}
	return nil
}

// checkDeletions fails if the stored checkpoint has older deletions than the copy, or is from before a lift that has a note.
func (c *Catalog) checkDeletions(ctx context.Context, cp *Checkpoint) error {
	var notes Notes
	var listing round.Group
	listing.Go(func() (err error) {
		notes, err = readNotes(ctx, c.client, cp.Deletions.precedesLift)
		return err
	})
	copied, _, err := readDeletionsCopy(ctx, c.client)
	isOld := func() error {
		if copied.Version > cp.Deletions.Version {
			return stale(CheckpointKey, "it is an old one: it has version %d of the deletions, and the store has had %d", cp.Deletions.Version, copied.Version)
		}
		return notes.objectTo(cp)
	}
	if err = cmp.Or(listing.Wait(), err); err != nil || isOld() == nil {
		return err
	}
	if cp, err = c.fetch(ctx, cp); err != nil {
		return err
	}
	return isOld()
}

// Deletions returns those of a rebuilt catalog: the stored checkpoint's, or the copy's if they are newer, without the Lifts, and with some that must stand again.
//
// A deletion is copied before it is acknowledged. So one that the witness alone has is of a history that a restore has undone,
// and a node that remembered it has put it there.
func (r *Remains) Deletions(again []Deletion) Deletions {
	kept := r.copiedDeletions
	if own := r.Own(); own != nil && own.Deletions.Version > kept.Version {
		kept = own.Deletions
	}
	highest, differs := kept.Version, false
	if r.PutBack() {
		highest = max(highest, r.Witness.Deletions.Version)
		differs = len(r.Witness.Deletions.Without(kept)) > 0
	}
	for id, note := range r.Noted {
		if kept.precedesLift(id) {
			highest, differs = max(highest, id+1, cmp.Or(note, new(Checkpoint)).Deletions.Version), true
		}
	}
	if highest == kept.Version && !differs && len(again) == 0 {
		return kept
	}
	// To the nodes that know the other history, the change must look like a lift.
	next := Deletions{Version: highest + 1}
	for kind := range next.Lifted {
		next.Lifted[kind] = next.Version
	}
	lifts := r.Lifts()
	var namesakes []Deletion // whose ID has a note that is corrupt, or of another history
	for _, d := range kept.Standing {
		_, noted := r.Noted[d.ID]
		switch {
		case slices.ContainsFunc(lifts, func(l Lift) bool { return l.Is(d) }):
		case noted:
			namesakes = append(namesakes, d)
		default:
			next.Standing = append(next.Standing, d)
		}
	}
	for _, d := range slices.Concat(namesakes, again) {
		next.Add(d.Deletion)
	}
	return next
}
