package catalog

import (
	"context"
	"errors"
	"fmt"

	"pail/internal/base/refusal"
	"pail/internal/base/wire"
	"pail/internal/store/bucket"
	"pail/internal/store/commit"
)

// identityCopies is how many gets of the identity start at once. A record waits for it, and one get alone is often slower than the upload beside it.
const identityCopies = 2

// ErrReplaced means that the bucket has come to hold another store than the one that this node opened.
var ErrReplaced = errors.New("the bucket now holds another store than the one this node opened: start the node again to join that one")

var errNoIdentity = errors.New("the bucket has lost the store's identity, so no other node could read a write: run pail repair, or if the bucket was emptied on purpose, stop this node")

// Ousted ends once the Catalog has found another store in its bucket, a format that this build does not know, or
// that commits have been undone. Its cause is ErrReplaced, ErrNewer or ErrUndone. The Catalog is of no use from then on.
func (c *Catalog) Ousted() context.Context { return c.ousted }

func (c *Catalog) stopIfNewer(err error) error {
	if errors.Is(err, ErrNewer) {
		c.oust(err)
	}
	return err
}

// Confirm returns nil if the bucket still holds this store's identity, or the copy of it in the witness.
// Nothing in a record says which store it is of, so none may be put without that.
func (c *Catalog) Confirm(ctx context.Context) error {
	found, err := c.findIdentity(ctx)
	if err != nil {
		return err
	}
	if found != nil {
		return c.HeedRebuild(ctx, found.rebuilt)
	}
	w, err := c.refreshWitness(ctx)
	if err == nil && (w.checkpoint == nil || w.foreignTo(c.Store)) {
		return errNoIdentity
	}
	return err
}

// findIdentity returns nil if the stored identity is missing or corrupt. If it is another store's, the error is ErrReplaced.
func (c *Catalog) findIdentity(ctx context.Context) (*Store, error) {
	stored, _, err := readStore(ctx, c.client, identityCopies)
	if err == nil && stored.ID != c.ID { // a node does not end on one reply
		stored, err = ReadStore(ctx, c.client)
	}
	switch {
	case errors.Is(err, ErrNoStore), refusal.Of(err) == refusal.Damaged:
		return nil, nil
	case err != nil:
		return nil, c.stopIfNewer(err)
	case stored.ID != c.ID:
		c.oust(ErrReplaced)
		return nil, ErrReplaced
	}
	return &stored, nil
}

// foreignTo reports whether the witness is that of another store.
func (w *witness) foreignTo(s Store) bool { return w.checkpoint != nil && w.store.ID != s.ID }

// ForeignWitness is the damage that the witness and the identity are of two stores. Only the operator can know which is right.
var ForeignWitness = commit.Flaw{Key: WitnessKey, Why: "it is of another store than the object " + StoreKey}

// KeepSpare returns once SpareStoreKey holds this store's identity. A store that an earlier release made has no such copy.
func (c *Catalog) KeepSpare(ctx context.Context) error {
	spare, err := readSpare(ctx, c.client)
	if err != nil || spare != nil && spare.ID == c.ID {
		return err
	}
	found, err := c.findIdentity(ctx)
	if err == nil && found != nil {
		_, err = c.client.Put(ctx, SpareStoreKey, found.object(), bucket.Condition{})
	}
	return err
}

// readSpare returns nil if the copy of the identity is missing or corrupt.
func readSpare(ctx context.Context, client *bucket.Client) (*Store, error) {
	object, err := client.GetSound(ctx, SpareStoreKey, bucket.GetOptions{}, wire.Sealed)
	if err != nil && !errors.Is(err, bucket.ErrNotFound) {
		return nil, fmt.Errorf("read the copy of the store's identity: %w", err)
	}
	if spare, corrupt := decodeIdentity(object.Data); corrupt == nil {
		return &spare, nil
	}
	return nil, nil
}
