package catalog

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"pail/internal/base/refusal"
	"pail/internal/base/wire"
	"pail/internal/store/bucket"
	"pail/internal/store/commit"
)

// haltedFormat wraps a checkpoint that a repair is replacing.
var haltedFormat = wire.Format{Magic: "PailHalted", Version: 1}

var errHalted = errors.New("a repair of it has begun, and not ended")

// unhalt returns the checkpoint inside a halted one.
func unhalt(object []byte) (inner []byte, halted bool) {
	err := haltedFormat.Open(object, func(r *wire.Reader) { inner = r.Bytes() })
	return inner, err == nil
}

// Halt makes the stored checkpoint unusable to nodes, so that none replaces it or
// deletes by it while the catalog is rebuilt. ReadRemains can still read it.
func Halt(ctx context.Context, client *bucket.Client) error {
	for {
		object, err := client.Get(ctx, CheckpointKey, bucket.GetOptions{})
		if errors.Is(err, bucket.ErrNotFound) {
			return nil
		} else if err != nil {
			return fmt.Errorf("read the checkpoint: %w", err)
		}
		if _, err := decodeCheckpoint(object.Data); err != nil {
			return nil // no node can use it as it is
		}
		halted := haltedFormat.Seal(func(w *wire.Writer) { w.Bytes(object.Data) })
		if _, err = client.Put(ctx, CheckpointKey, halted, replacing(object.ETag)); !errors.Is(err, bucket.ErrConflict) {
			return err
		}
	}
}

// Remains is what can still be read of a catalog.
type Remains struct {
	// Stored is from CheckpointKey and Witness from WitnessKey. Either may be nil.
	Stored, Witness *Remnant
	// Retention marks one that the store is known to have had.
	Retention RetentionMark
	// ReservedVersion is the highest that any command has meant to store.
	ReservedVersion uint64
	// Noted has the note of each lift that may have come after any of these.
	Noted Notes
	// AfterLift, which may be nil, is made from the note of the last lift, if Own lacks a page and surely follows from that.
	// It shows some of what Own would call garbage, and among that all which has rows of those deletions.
	AfterLift       *Remnant
	copiedDeletions Deletions
	etag            string
	// clock is the steady clock at Stored, or the one that Witness has, so that a rebuild believes no jump that a node would doubt.
	clock steadyClock
}

// Remnant is a checkpoint that may be an old one, and may lack pages.
type Remnant struct {
	*Checkpoint
	// Whole means that it has all its pages. Otherwise its lists are incomplete, and it may lack any frontier.
	Whole bool
}

// ReadRemains reads both copies of the checkpoint, whatever state they are in.
func ReadRemains(ctx context.Context, client *bucket.Client) (*Remains, error) {
	w, err := readWitness(ctx, client, new(witness))
	if err != nil {
		return nil, err
	}
	object, err := client.Get(ctx, CheckpointKey, bucket.GetOptions{})
	if err != nil && !errors.Is(err, bucket.ErrNotFound) {
		return nil, fmt.Errorf("read the checkpoint: %w", err)
	}
	r := &Remains{etag: object.ETag}
	if r.Retention, err = readMarkAndLineage(ctx, client); err != nil {
		return nil, err
	}
	if r.ReservedVersion, err = ReservedRetention(ctx, client); err != nil {
		return nil, err
	}
	if r.copiedDeletions, _, err = readDeletionsCopy(ctx, client); err != nil {
		return nil, err
	}
	if inner, halted := unhalt(object.Data); halted {
		object.Data = inner
	}
	if stored, damage := decodeCheckpoint(object.Data); errors.Is(damage, ErrNewer) {
		return nil, commit.Damage(CheckpointKey, damage)
	} else if damage == nil {
		if r.Stored, err = loadRemnant(ctx, client, stored); err != nil {
			return nil, err
		}
		r.clock = stored.storedClock.follow(object.Modified, thisMoment())
	}
	if w.checkpoint != nil {
		if r.Witness, err = loadRemnant(ctx, client, w.checkpoint); err != nil {
			return nil, err
		}
		if r.Stored == nil {
			r.clock = w.checkpoint.storedClock
		}
	}
	return r, r.readLifts(ctx, client)
}

func loadRemnant(ctx context.Context, client *bucket.Client, cp *Checkpoint) (*Remnant, error) {
	err := loadPages(ctx, client, cp, cp)
	if err != nil && refusal.Of(err) != refusal.Damaged {
		return nil, err
	}
	return &Remnant{cp, err == nil && cp.validate() == nil}, nil
}

// Own returns the stored checkpoint, or the witness if that is lost, or nil.
func (r *Remains) Own() *Remnant { return cmp.Or(r.Stored, r.Witness) }

// All returns the remnants, the one that the sweeper last went by, or a successor, first.
func (r *Remains) All() []*Remnant {
	all := slices.DeleteFunc([]*Remnant{r.Witness, r.Stored}, func(c *Remnant) bool { return c == nil })
	if len(all) == 2 && r.Stored.Descends(r.Witness.Version()) {
		slices.Reverse(all)
	}
	return all
}

// PutBack reports whether the stored checkpoint does not follow from the witness.
func (r *Remains) PutBack() bool {
	return r.Stored != nil && r.Witness != nil && !r.Stored.Descends(r.Witness.Version())
}

// Superseded reports whether the witness or a mark shows that the store has had a later checkpoint than the stored one.
// Then that was put back, and other objects may have been too.
func (r *Remains) Superseded() bool {
	if r.Stored == nil {
		return false
	}
	cp := r.Stored.Checkpoint
	return r.PutBack() || !r.Retention.Allows(cp) || r.copiedDeletions.Version > cp.Deletions.Version || r.Noted.objectTo(cp) != nil
}

// Undone reports whether the witness has had a deletion or a retention of which the rest of the bucket knows nothing.
// Then it may have dropped rows that the store should have again.
func (r *Remains) Undone() bool {
	return r.PutBack() && (r.Witness.Deletions.Version > max(r.Stored.Deletions.Version, r.copiedDeletions.Version) ||
		r.Witness.Retention.Version > max(r.Stored.Retention.Version, r.Retention.Version))
}

// Forked reports whether neither remnant follows from the other.
func (r *Remains) Forked() bool {
	all := r.All()
	return len(all) == 2 && !all[0].Descends(all[1].Version())
}

// Outlived reports whether the listings of all slots and all registrations show
// that objects were deleted by a later checkpoint than c, or else were lost.
func (c *Remnant) Outlived(slots []bucket.Entry, registered map[commit.LaneID]bool) bool {
	return slices.ContainsFunc(c.Lanes, func(lane Lane) bool { return !lane.Closed && !registered[lane.Lane] }) ||
		slices.ContainsFunc(gapsIn(c.Checkpoint, slots), func(g gap) bool {
			// A lane that it seems not to know may be a retired one, on a page that is lost.
			_, known := c.Lane(g.later.Lane)
			return known || c.Whole || registered[g.later.Lane]
		})
}

// LostIdentity returns the store's identity as the witness or else SpareStoreKey has it, if either does, and a
// function that stores that in place of an identity which is missing or corrupt.
func LostIdentity(ctx context.Context, client *bucket.Client) (store Store, restore func() error, err error) {
	w, err := readWitness(ctx, client, new(witness))
	if err != nil {
		return store, nil, err
	}
	found := &w.store
	if w.checkpoint == nil {
		if found, err = readSpare(ctx, client); found == nil {
			return store, nil, err
		}
	}
	return *found, func() error {
		_, err := client.Put(ctx, StoreKey, found.object(), bucket.Condition{})
		return err
	}, nil
}
