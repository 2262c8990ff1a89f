package catalog

import (
	"cmp"
	"context"
	"errors"
	"fmt"

	"pail/internal/base/wire"
	"pail/internal/store/bucket"
	"pail/internal/store/commit"
)

// WitnessKey holds a copy of a checkpoint at least as new as any by which an
// object was deleted. It is outside the catalog's folder so as not to share its fate.
const WitnessKey = "witness"

var witnessFormat = wire.Format{Magic: "PailWitness", Version: 2}

// witness is what was found at WitnessKey.
type witness struct {
	etag string // empty if nothing was
	// checkpoint lacks its pages. It is nil if the witness is missing or corrupt.
	checkpoint *Checkpoint
	store      Store
	damage     error
}

// readWitness returns known if the witness has not changed.
func readWitness(ctx context.Context, client *bucket.Client, known *witness) (*witness, error) {
	object, err := client.Get(ctx, WitnessKey, bucket.GetOptions{IfNoneMatch: known.etag})
	switch {
	case errors.Is(err, bucket.ErrNotModified):
		return known, nil
	case errors.Is(err, bucket.ErrNotFound):
		return new(witness), nil
	case err != nil:
		return nil, fmt.Errorf("read the witness: %w", err)
	}
	w := decodeWitness(object.Data)
	if isNoDamage(w.damage) {
		return nil, w.damage
	}
	w.etag = object.ETag
	return w, nil
}

// isNoDamage reports whether an object could not be decoded because this build has no business with the prefix.
func isNoDamage(err error) bool { return errors.Is(err, ErrNewer) || errors.Is(err, ErrClaimed) }

func encodeWitness(store Store, cp *Checkpoint) []byte {
	return witnessFormat.Seal(func(w *wire.Writer) {
		w.Bytes(store.at(max(cp.Format, FormatNumbered)).object())
		w.Bytes(cp.Encode())
	})
}

func decodeWitness(object []byte) *witness {
	if claim, err := decodeClaim(object); err == nil {
		return &witness{damage: fmt.Errorf("%w: %s", ErrClaimed, claim.Says)}
	}
	w := new(witness)
	var identity, encoded []byte
	var err error
	if unnumberedWitnessFormat.Begins(object) {
		err = unnumberedWitnessFormat.Open(object, func(r *wire.Reader) { w.store, encoded = decodeUnnumberedStore(r), r.Bytes() })
	} else if err = witnessFormat.Open(object, func(r *wire.Reader) { identity, encoded = r.Bytes(), r.Bytes() }); err == nil {
		w.store, err = decodeIdentity(identity)
	}
	if err == nil {
		w.checkpoint, err = decodeCheckpoint(encoded)
	}
	if err != nil {
		return &witness{damage: commit.Damage(WitnessKey, err)}
	}
	return w
}

// isFirst reports whether the witness is the one with which a store is made.
func (w *witness) isFirst() bool { return w.checkpoint != nil && w.checkpoint.Generation == 1 }

// contradicts reports whether cp does not descend from the witness.
func (w *witness) contradicts(cp *Checkpoint) bool {
	return w.checkpoint != nil && !cp.Descends(w.checkpoint.Version())
}

// covers reports whether the witness is cp or a successor.
func (w *witness) covers(cp *Checkpoint) bool {
	return w.checkpoint != nil && w.checkpoint.Descends(cp.Version())
}

// replace makes cp the witness, unless another has replaced w.
func (w *witness) replace(ctx context.Context, client *bucket.Client, store Store, cp *Checkpoint) (*witness, error) {
	etag, err := client.Put(ctx, WitnessKey, encodeWitness(store, cp), replacing(w.etag))
	if err != nil {
		return nil, fmt.Errorf("store the witness: %w", err)
	}
	return &witness{etag: etag, checkpoint: cp, store: store}, nil
}

// replacing is the condition that an object is as it was read, or still absent.
func replacing(etag string) bucket.Condition {
	return bucket.Condition{IfMatch: etag, IfAbsent: etag == ""}
}

func (c *Catalog) refreshWitness(ctx context.Context) (*witness, error) {
	w, err := readWitness(ctx, c.client, c.witness.Load())
	if err == nil {
		c.witness.Store(w)
	}
	return w, c.stopIfNewer(err)
}

// Witness returns once the witness is cp or a successor. From then on, no older
// checkpoint that is put back is believed, so what cp shows to be garbage may be deleted.
func (c *Catalog) Witness(ctx context.Context, cp *Checkpoint) error {
	if err := cmp.Or(c.Verify(ctx), c.Damage()); err != nil {
		return err
	}
	for rebuilt := cp.Rebuilt; ; {
		if c.Current().Rebuilt != rebuilt {
			return errors.New("the catalog has been rebuilt meanwhile")
		}
		w := c.witness.Load()
		ours := !w.foreignTo(c.Store)
		if ours && w.covers(cp) && !w.isFirst() { // the first is stored before its checkpoint, and vouches for nothing
			return nil
		}
		if ours && !w.contradicts(cp) {
			stored, err := w.replace(ctx, c.client, c.Store, cp)
			if err == nil {
				c.witness.Store(stored)
			}
			if !errors.Is(err, bucket.ErrConflict) {
				return err
			}
		}
		if err := c.Check(ctx); err != nil {
			return err
		}
		cp = c.Current()
	}
}

// Testify makes this node's checkpoint the witness, if the stored one is lost or
// does not descend from it. That stops the nodes that never saw it, and gives a
// repair the newest checkpoint that there is.
func (c *Catalog) Testify(ctx context.Context) error {
	trouble := c.trouble.Load()
	if trouble == nil {
		return nil
	}
	if _, err := c.findIdentity(ctx); err != nil {
		return err
	}
	w, err := c.refreshWitness(ctx)
	if err != nil || w.foreignTo(c.Store) {
		return err
	}
	own := c.Current()
	newer := !w.contradicts(own) && !w.covers(own)
	unnoticed := trouble.usurper != nil && !trouble.usurper.Descends(own.Version()) && !w.contradicts(trouble.usurper)
	if !newer && !unnoticed {
		return nil
	}
	if _, err = w.replace(ctx, c.client, c.Store, own); errors.Is(err, bucket.ErrConflict) {
		return nil // another has, and the next call sees what
	}
	return err
}
