package catalog

import (
	"context"
	"errors"
	"fmt"

	"pail/internal/base/wire"
	"pail/internal/store/bucket"
)

var claimFormat = wire.Format{Magic: "PailClaim", Version: 1}

// ErrClaimed means that the prefix holds backups, or a store that is still being restored.
var ErrClaimed = errors.New("this prefix is not a store")

// ErrTaken means that a prefix cannot be claimed, since it has a store's witness.
var ErrTaken = errors.New("it holds a store")

// Claim reserves a prefix for a backup or a restore. It lies at WitnessKey, which decides
// the race to make a store, so no node or command makes or opens one while it is there.
type Claim struct {
	// Says tells whoever meets the claim what the prefix holds, and what to do.
	Says string
	// Terms are the claimant's own notes.
	Terms []byte
	etag  string
}

func (c Claim) encode() []byte {
	return claimFormat.Seal(func(w *wire.Writer) {
		w.Text(c.Says)
		w.Bytes(c.Terms)
	})
}

func decodeClaim(object []byte) (c Claim, err error) {
	err = claimFormat.Open(object, func(r *wire.Reader) { c.Says, c.Terms = r.Text(), r.Bytes() })
	return c, err
}

// ReadClaim returns nil if the prefix has neither a claim nor a witness, and ErrTaken if it has a witness.
func ReadClaim(ctx context.Context, client *bucket.Client) (*Claim, error) {
	object, err := client.GetSound(ctx, WitnessKey, bucket.GetOptions{}, wire.Sealed)
	if errors.Is(err, bucket.ErrNotFound) {
		return nil, nil
	} else if err != nil {
		return nil, fmt.Errorf("see whether the prefix is free: %w", err)
	}
	if !claimFormat.Begins(object.Data) {
		return nil, ErrTaken
	}
	c, err := decodeClaim(object.Data)
	if err != nil {
		return nil, fmt.Errorf("the object %s is damaged, so delete it: %w", WitnessKey, err)
	}
	c.etag = object.ETag
	return &c, nil
}

// Stake tries to store c in place of an earlier claim, which may be nil. It returns the claim that then stands, which may be a rival's.
func (c Claim) Stake(ctx context.Context, client *bucket.Client, earlier *Claim) (*Claim, error) {
	var etag string
	if earlier != nil {
		etag = earlier.etag
	}
	for {
		_, err := client.Put(ctx, WitnessKey, c.encode(), replacing(etag))
		if err != nil && !errors.Is(err, bucket.ErrConflict) {
			return nil, fmt.Errorf("claim the prefix: %w", err)
		}
		held, err := ReadClaim(ctx, client)
		switch {
		case err != nil:
			return nil, err
		case held == nil:
			etag = ""
		case held.etag != etag:
			return held, nil
		}
	}
}

// Check fails if the claim no longer stands.
func (c *Claim) Check(ctx context.Context, client *bucket.Client) error {
	held, err := ReadClaim(ctx, client)
	if errors.Is(err, ErrTaken) || err == nil && (held == nil || held.etag != c.etag) {
		return errClaimLost
	}
	return err
}

var errClaimLost = errors.New("another restore has taken over the prefix")
