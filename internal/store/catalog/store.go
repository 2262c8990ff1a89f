package catalog

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"

	"pail/internal/base/round"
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

// SpareStoreKey holds a copy of the identity. It is in a folder, since whatever takes the keys at the bucket's top takes the witness too.
const SpareStoreKey = "catalog/store"

// storeFormat begins with the store's Format, as every later version must.
var storeFormat = wire.Format{Magic: "PailStore", Version: 4}

// ErrNoStore means that nothing has made a store in the bucket yet.
var ErrNoStore = errors.New("the bucket holds no store")

// Store is the identity of a store, which all its nodes must share. Its ID and Secret never change.
type Store struct {
	ID uint64
	// Secret keys the hashes, signs the tokens and authenticates the nodes.
	Secret []byte
	// Format is the highest to which a raise had begun when the identity was read.
	Format Format
	// rebuilt is Checkpoint.Rebuilt, as of the last repair that has ended.
	rebuilt uint64
	// Upgraded means that the store began before FormatNumbered.
	Upgraded bool
}

// ReadStore returns the identity of the store in a bucket, or ErrNoStore.
func ReadStore(ctx context.Context, c *bucket.Client) (Store, error) {
	s, _, err := readStore(ctx, c, 1)
	return s, err
}

func readStore(ctx context.Context, c *bucket.Client, copies int) (s Store, etag string, err error) {
	object, err := c.Get(ctx, StoreKey, bucket.GetOptions{Copies: copies})
	if errors.Is(err, bucket.ErrNotFound) {
		return s, "", ErrNoStore
	} else if err != nil {
		return s, "", fmt.Errorf("read the store's identity: %w", err)
	}
	s, err = decodeIdentity(object.Data)
	return s, object.ETag, commit.Damage(StoreKey, err)
}

// amendIdentity returns once the stored identity has had a change.
func amendIdentity(ctx context.Context, client *bucket.Client, own Store, change func(*Store)) error {
	for {
		stored, etag, err := readStore(ctx, client, 1)
		if err != nil {
			return err
		}
		if stored.ID != own.ID {
			return ErrReplaced
		}
		before := stored.object()
		change(&stored)
		if bytes.Equal(before, stored.object()) {
			return nil
		}
		if _, err = client.Put(ctx, StoreKey, stored.object(), replacing(etag)); !errors.Is(err, bucket.ErrConflict) {
			return err
		}
	}
}

// at returns the identity with at least the given format.
func (s Store) at(f Format) Store {
	s.Format = max(s.Format, f)
	return s
}

// object returns what StoreKey holds.
func (s Store) object() []byte {
	if s.Format < FormatNumbered {
		return unnumberedStoreFormat.Seal(s.encode)
	}
	identity := storeFormat.Seal(func(w *wire.Writer) {
		w.Uint(uint64(s.Format))
		s.encode(w)
		w.Uint(s.rebuilt)
	})
	if s.Upgraded {
		return s.wrapped(identity)
	}
	return identity
}

func decodeIdentity(object []byte) (s Store, err error) {
	if unnumberedStoreFormat.Begins(object) {
		err = unnumberedStoreFormat.Open(object, func(r *wire.Reader) { s = decodeUnnumberedStore(r) })
		if err != nil || !bytes.HasPrefix(s.Secret, []byte(storeFormat.Magic)) {
			return s, err
		}
		object = s.Secret
	}
	err = storeFormat.Open(object, func(r *wire.Reader) {
		s.Format, s.ID, s.Secret, s.rebuilt = Format(r.Uint()), r.Fixed(), r.Bytes(), r.Uint()
	})
	return s, cmp.Or(s.Format.check(), err)
}

func (s Store) encode(w *wire.Writer) {
	w.Fixed(s.ID)
	w.Bytes(s.Secret)
}

// Create makes a store in the bucket, unless there is one. Any number of nodes
// may race: all then take the identity that won, by calling Open.
//
// The witness decides the race, since a node of an emptied store may be putting its own there. The first
// checkpoint comes next, so an identity without a checkpoint is always damage and never a store that is being made.
func Create(ctx context.Context, c *bucket.Client, random func() uint64) error {
	if _, err := ReadStore(ctx, c); !errors.Is(err, ErrNoStore) {
		return err
	}
	_, err := Make(ctx, c, random)
	return err
}

// Make is Create for a caller that has just found no store. It returns the identity of the one that won.
func Make(ctx context.Context, c *bucket.Client, random func() uint64) (Store, error) {
	used, err := InUse(ctx, c)
	if err != nil {
		return Store{}, err
	}
	if used {
		return requireIdentity(ctx, c)
	}
	var secret wire.Writer
	for range 4 {
		secret.Fixed(random())
	}
	own := Store{ID: random(), Secret: secret.B, Format: Newest()}
	held, err := c.Create(ctx, 1, WitnessKey, encodeWitness(own, First(random())))
	if err != nil {
		return Store{}, err
	}
	won := decodeWitness(held)
	if isNoDamage(won.damage) {
		return Store{}, won.damage
	}
	if !won.isFirst() {
		return requireIdentity(ctx, c)
	}
	first := map[string][]byte{CheckpointKey: won.checkpoint.Encode(), RollKey: encodeRoll(nil)}
	if won.store.ID == own.ID { // if the winner dies, the first sweep puts it
		first[SpareStoreKey] = own.object()
	}
	err = round.Each(ctx, slices.Sorted(maps.Keys(first)), len(first), func(ctx context.Context, key string) error {
		_, err := c.Create(ctx, 1, key, first[key])
		return err
	})
	if err != nil {
		return Store{}, err
	}
	if held, err = c.Create(ctx, 1, StoreKey, won.store.object()); err != nil {
		return Store{}, err
	}
	s, err := decodeIdentity(held)
	return s, commit.Damage(StoreKey, err)
}

// requireIdentity is for a bucket that is in use. Either a rival has been quick, or a new secret would orphan every row.
func requireIdentity(ctx context.Context, c *bucket.Client) (Store, error) {
	s, err := ReadStore(ctx, c)
	if !errors.Is(err, ErrNoStore) {
		return s, err
	}
	if _, err := readWitness(ctx, c, new(witness)); err != nil { // it may be a claim
		return s, err
	}
	return s, commit.Damage(StoreKey, errors.New("it is missing, though the bucket is in use"))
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
		if used, err := c.AnyStored(ctx, page.Entries); used || err != nil {
			return used, err
		}
	}
	w, err := readWitness(ctx, c, new(witness))
	if err != nil {
		return false, err
	}
	return w.etag != "" && !w.isFirst(), nil
}
