package catalog

import (
	"context"
	"errors"
	"fmt"
	"time"

	"pail/internal/base/wire"
	"pail/internal/store/bucket"
)

// RetentionKey holds the version of the last change of the retention. A change leaves no other trace
// outside the checkpoint and the witness, so without it both could be put back unseen, with a shorter retention.
const RetentionKey = "retention"

// reservedKey holds the highest version that any command has meant to store. A mark can only follow
// its checkpoint, so a command that is killed between the two leaves no other trace of that version.
const reservedKey = "retention-reserved"

// lineageKey holds the marked version and its checkpoint.
const lineageKey = "retention-lineage"

var retentionFormat = wire.Format{Magic: "PailRetention", Version: 1}

// RetentionMark is what those objects hold.
type RetentionMark struct {
	Version uint64
	// by is a checkpoint with that version, since two histories may each come to one number. Only lineageKey has it.
	by     Version
	stored time.Time
}

// Allows reports whether cp has the marked retention, or a later one.
func (m RetentionMark) Allows(cp *Checkpoint) bool {
	return cp.Retention.Version >= m.Version && cp.Descends(m.by)
}

func (m RetentionMark) encode() []byte {
	return retentionFormat.Seal(func(w *wire.Writer) {
		w.Uint(m.Version)
		if m.by != (Version{}) {
			w.Uint(m.by.Generation)
			w.Fixed(m.by.Term)
		}
	})
}

// readRetentionMark returns the zero mark if it is missing or corrupt, since it then shows nothing.
func readRetentionMark(ctx context.Context, client *bucket.Client, key string) (m RetentionMark, etag string, err error) {
	object, err := client.Get(ctx, key, bucket.GetOptions{})
	if errors.Is(err, bucket.ErrNotFound) {
		return m, "", nil
	} else if err != nil {
		return m, "", fmt.Errorf("read the retention's version: %w", err)
	}
	corrupt := retentionFormat.Open(object.Data, func(r *wire.Reader) {
		if m.Version = r.Uint(); len(r.B) > 0 {
			m.by = Version{r.Uint(), r.Fixed()}
		}
	})
	if corrupt != nil {
		m = RetentionMark{}
	}
	m.stored = object.Modified
	return m, object.ETag, nil
}

// readMarkAndLineage returns the mark, with its checkpoint if that is known. A lineage follows its mark,
// so an earlier one is of a history that was undone before a build without lineages came to the same version.
func readMarkAndLineage(ctx context.Context, client *bucket.Client) (RetentionMark, error) {
	marked, _, err := readRetentionMark(ctx, client, RetentionKey)
	if err != nil || marked.Version == 0 {
		return marked, err
	}
	lineage, _, err := readRetentionMark(ctx, client, lineageKey)
	if lineage.Version == marked.Version && !lineage.stored.Before(marked.stored) {
		marked = lineage
	}
	return marked, err
}

// raiseRetentionMark returns once a mark holds the version, or a higher one.
func raiseRetentionMark(ctx context.Context, client *bucket.Client, key string, m RetentionMark) error {
	for {
		marked, etag, err := readRetentionMark(ctx, client, key)
		if err != nil || marked.Version >= m.Version {
			return err
		}
		if _, err = client.Put(ctx, key, m.encode(), replacing(etag)); !errors.Is(err, bucket.ErrConflict) {
			return err
		}
	}
}

// MarkRetention returns once no checkpoint is believed whose retention is older than that of cp, a stored one.
func (c *Catalog) MarkRetention(ctx context.Context, cp *Checkpoint) error {
	if err := raiseRetentionMark(ctx, c.client, RetentionKey, RetentionMark{Version: cp.Retention.Version}); err != nil {
		return err
	}
	m := RetentionMark{Version: cp.Retention.Version, by: cp.Version()}
	known, _, err := readRetentionMark(ctx, c.client, lineageKey)
	if err == nil && (known.Version != m.Version || !known.Allows(cp)) { // a restore may have left one of another history
		_, err = c.client.Put(ctx, lineageKey, m.encode(), bucket.Condition{})
	}
	return err
}

// RetentionIsMarked reports whether MarkRetention has nothing to do.
func (c *Catalog) RetentionIsMarked(ctx context.Context, cp *Checkpoint) (bool, error) {
	marked, _, err := readRetentionMark(ctx, c.client, RetentionKey)
	return marked.Version >= cp.Retention.Version, err
}

// ReserveRetention must come before a candidate is stored that raises the version of the retention.
func ReserveRetention(ctx context.Context, client *bucket.Client, next *Checkpoint) error {
	return raiseRetentionMark(ctx, client, reservedKey, RetentionMark{Version: next.Retention.Version})
}

// ReservedRetention returns a version that a change of the retention must go beyond.
func ReservedRetention(ctx context.Context, client *bucket.Client) (uint64, error) {
	reserved, _, err := readRetentionMark(ctx, client, reservedKey)
	return reserved.Version, err
}

// checkRetention fails if the stored checkpoint has an older retention than the mark.
func (c *Catalog) checkRetention(ctx context.Context, cp *Checkpoint) error {
	marked, err := readMarkAndLineage(ctx, c.client)
	if err != nil || marked.Allows(cp) {
		return err
	}
	if cp, err = c.fetch(ctx, cp); err != nil || marked.Allows(cp) {
		return err
	}
	return stale(CheckpointKey, "it is an old one: it has version %d of the retention, and the store has since had %d", cp.Retention.Version, marked.Version)
}

// withRetention adds checkRetention and checkDeletions to a search. Like the slots, they are for a node that did not see the checkpoint go back.
func (c *Catalog) withRetention(search slotSearch) slotSearch {
	return func(ctx context.Context, cp *Checkpoint) ([]bucket.Entry, error) {
		if err := c.checkRetention(ctx, cp); err != nil {
			return nil, err
		}
		if err := c.checkDeletions(ctx, cp); err != nil {
			return nil, err
		}
		return search(ctx, cp)
	}
}

// MarkKeys are those of the objects that repeat a part of some checkpoint, above all so that an old one cannot be put back unseen. Any may be absent.
var MarkKeys = []string{DeletionsKey, RetentionKey, reservedKey, lineageKey, pastKey}

// MendMark replaces one of them or the note of a lift, if it is corrupt, by what the stored checkpoint says.
func (c *Catalog) MendMark(ctx context.Context, key string) error {
	object, err := c.client.Get(ctx, key, bucket.GetOptions{})
	if err != nil || wire.Sealed(object.Data) {
		return err
	}
	cp, err := c.Refresh(ctx)
	if err != nil {
		return err
	}
	mark := RetentionMark{Version: cp.Retention.Version}.encode()
	if key == DeletionsKey {
		mark = deletionsFormat.Seal(cp.Deletions.encode)
	} else if key == pastKey {
		mark = horizons{}.encode()
	} else if id, ok := ParseLiftKey(key); ok {
		mark = Lift{Deletion{ID: id}, cp}.encode()
	}
	_, err = c.client.Put(ctx, key, mark, replacing(object.ETag))
	return err
}
