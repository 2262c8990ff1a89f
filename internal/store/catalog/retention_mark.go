package catalog

import (
	"context"
	"errors"
	"fmt"

	"pail/internal/base/wire"
	"pail/internal/store/bucket"
)

// RetentionKey holds the version of the last change of the retention. A change leaves no other trace
// outside the checkpoint and the witness, so without it both could be put back unseen, with a shorter retention.
const RetentionKey = "retention"

var retentionFormat = wire.Format{Magic: "PailRetention", Version: 1}

// readRetentionMark returns version 0 if the mark is missing or corrupt, since it then shows nothing.
func readRetentionMark(ctx context.Context, client *bucket.Client) (version uint64, etag string, err error) {
	object, err := client.Get(ctx, RetentionKey, bucket.GetOptions{})
	if errors.Is(err, bucket.ErrNotFound) {
		return 0, "", nil
	} else if err != nil {
		return 0, "", fmt.Errorf("read the retention's version: %w", err)
	}
	if corrupt := retentionFormat.Open(object.Data, func(r *wire.Reader) { version = r.Uint() }); corrupt != nil {
		version = 0
	}
	return version, object.ETag, nil
}

// MarkRetention returns once no checkpoint is believed whose retention is older than that of cp, a stored one.
func (c *Catalog) MarkRetention(ctx context.Context, cp *Checkpoint) error {
	for {
		marked, etag, err := readRetentionMark(ctx, c.client)
		if err != nil || marked >= cp.Retention.Version {
			return err
		}
		mark := retentionFormat.Seal(func(w *wire.Writer) { w.Uint(cp.Retention.Version) })
		if _, err = c.client.Put(ctx, RetentionKey, mark, replacing(etag)); !errors.Is(err, bucket.ErrConflict) {
			return err
		}
	}
}

// checkRetention fails if the stored checkpoint has an older retention than the mark.
func (c *Catalog) checkRetention(ctx context.Context, cp *Checkpoint) error {
	marked, _, err := readRetentionMark(ctx, c.client)
	if err != nil || marked <= cp.Retention.Version {
		return err
	}
	if cp, err = c.fetch(ctx, cp); err != nil || marked <= cp.Retention.Version {
		return err
	}
	return stale(CheckpointKey, "it is an old one: it has version %d of the retention, and the store has had %d", cp.Retention.Version, marked)
}

// withRetention adds checkRetention to a search. Like the slots, the mark is for a node that did not see the checkpoint go back.
func (c *Catalog) withRetention(search slotSearch) slotSearch {
	return func(ctx context.Context, cp *Checkpoint) ([]bucket.Entry, error) {
		if err := c.checkRetention(ctx, cp); err != nil {
			return nil, err
		}
		return search(ctx, cp)
	}
}
