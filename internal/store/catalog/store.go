package catalog

import (
	"context"
	"errors"
	"fmt"

	"pail/internal/base/wire"
	"pail/internal/store/block"
	"pail/internal/store/bucket"
	"pail/internal/store/commit"
)

// The keys of the two objects that every store has.
const (
	StoreKey      = "store"
	CheckpointKey = "catalog/current"
)

var storeFormat = wire.Format{Magic: "PailStore", Version: 3}

// ErrNoStore means that nothing has made a store in the bucket yet.
var ErrNoStore = errors.New("the bucket holds no store")

// Store is what never changes about a store, and all its nodes must share.
type Store struct {
	ID uint64
	// Secret keys the hashes, signs the tokens and authenticates the nodes.
	Secret []byte
}

// ReadStore returns the identity of the store in a bucket, or ErrNoStore.
func ReadStore(ctx context.Context, c *bucket.Client) (Store, error) { return readStore(ctx, c, 1) }

func readStore(ctx context.Context, c *bucket.Client, copies int) (s Store, err error) {
	object, err := c.Get(ctx, StoreKey, bucket.GetOptions{Copies: copies})
	if errors.Is(err, bucket.ErrNotFound) {
		return s, ErrNoStore
	} else if err != nil {
		return s, fmt.Errorf("read the store's identity: %w", err)
	}
	return s, commit.Damage(StoreKey, storeFormat.Open(object.Data, func(r *wire.Reader) { s = decodeStore(r) }))
}

func (s Store) encode(w *wire.Writer) {
	w.Fixed(s.ID)
	w.Bytes(s.Secret)
}

func decodeStore(r *wire.Reader) Store { return Store{r.Fixed(), r.Bytes()} }

// Create makes a store in the bucket, unless there is one. Any number of nodes
// may race: all then take the identity that won, by calling Open.
//
// The witness decides the race, since a node of an emptied store may be putting its own there. The first
// checkpoint comes next, so an identity without a checkpoint is always damage and never a store that is being made.
func Create(ctx context.Context, c *bucket.Client, random func() uint64) error {
	if _, err := ReadStore(ctx, c); !errors.Is(err, ErrNoStore) {
		return err
	}
	used, err := InUse(ctx, c)
	if err != nil {
		return err
	}
	if used {
		return requireIdentity(ctx, c)
	}
	var secret wire.Writer
	for range 4 {
		secret.Fixed(random())
	}
	held, err := c.Create(ctx, 1, WitnessKey, encodeWitness(Store{random(), secret.B}, First(random())))
	if err != nil {
		return err
	}
	won := decodeWitness(held)
	if !won.isFirst() {
		return requireIdentity(ctx, c)
	}
	if _, err = c.Create(ctx, 1, CheckpointKey, won.checkpoint.Encode()); err == nil {
		_, err = c.Create(ctx, 1, StoreKey, storeFormat.Seal(won.store.encode))
	}
	return err
}

// requireIdentity is for a bucket that is in use. Either a rival has been quick, or a new secret would orphan every row.
func requireIdentity(ctx context.Context, c *bucket.Client) error {
	_, err := ReadStore(ctx, c)
	if errors.Is(err, ErrNoStore) {
		return commit.Damage(StoreKey, errors.New("it is missing, though the bucket is in use"))
	}
	return err
}

// Exists reports whether the bucket holds a store, even one that has lost its identity.
func Exists(ctx context.Context, c *bucket.Client) (bool, error) {
	_, err := c.Get(ctx, StoreKey, bucket.GetOptions{})
	if errors.Is(err, bucket.ErrNotFound) {
		return InUse(ctx, c)
	} else if err != nil {
		return false, fmt.Errorf("read the store's identity: %w", err)
	}
	return true, nil
}

// InUse reports whether any node has written to a store in the bucket, which
// then has an identity. The records alone do not tell: all may have been swept, and a restore may have brought only blocks so far.
func InUse(ctx context.Context, c *bucket.Client) (bool, error) {
	for _, folder := range []string{commit.LanesFolder, commit.CommitsFolder, block.Folder} {
		page, err := c.List(ctx, folder, "")
		if err != nil {
			return false, fmt.Errorf("see whether the bucket is in use: %w", err)
		}
		if len(page.Entries) > 0 {
			return true, nil
		}
	}
	w, err := readWitness(ctx, c, new(witness))
	if err != nil {
		return false, err
	}
	return w.etag != "" && !w.isFirst(), nil
}
