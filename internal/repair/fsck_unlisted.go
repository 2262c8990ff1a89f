package repair

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"pail/internal/base/round"
	"pail/internal/store/block"
	"pail/internal/store/bucket"
	"pail/internal/store/catalog"
	"pail/internal/store/commit"
	"pail/internal/store/segment"
)

// checkUnlisted holds each stored object against its own checksums, for a store whose catalog cannot say which it needs.
// So it names no missing object, and may name garbage.
func (c *checker) checkUnlisted(ctx context.Context) error {
	clear(c.suspects)
	if err := c.checkSettings(ctx); err != nil {
		return err
	}
	for _, folder := range slices.Concat(commit.RegistrationFolders, []string{commit.CommitsFolder, block.Folder}) {
		entries, err := c.client.ListAll(ctx, folder, "")
		if err != nil {
			return fmt.Errorf("list %s: %w", folder, err)
		}
		atOnce := smallAtOnce
		if folder == block.Folder {
			atOnce = blocksAtOnce
		}
		err = round.Each(ctx, entries, atOnce, func(ctx context.Context, e bucket.Entry) error {
			return c.blameUnlessGone(ctx, e.Key, c.checkAlone(ctx, folder, e))
		})
		if err != nil {
			return err
		}
	}
	for key, why := range c.suspects {
		c.report.Damaged = append(c.report.Damaged, commit.Flaw{Key: key, Why: why})
	}
	return nil
}

func (c *checker) blameUnlessGone(ctx context.Context, key string, err error) error {
	if errors.Is(err, bucket.ErrNotFound) {
		return nil
	}
	return c.blame(ctx, key, err)
}

// checkAlone checks a registration, a block, or a record with its segments.
func (c *checker) checkAlone(ctx context.Context, folder string, e bucket.Entry) error {
	lane, n, ok := commit.ParseKey(folder, e.Key)
	switch {
	case !ok || e.Key == block.Stop.Key():
		return nil
	case folder == block.Folder:
		m, err := agreed(func() (block.Meta, error) {
			return block.Describe(ctx, c.client, block.ID{Lane: uint64(lane), N: n}, e.Size)
		})
		if err != nil {
			return err
		}
		return block.Check(ctx, block.OpenUncached(c.client, m))
	case folder != commit.CommitsFolder:
		_, err := commit.ReadRegistrationIn(ctx, c.client, folder, lane)
		return err
	}
	rec, err := commit.ReadSlot(ctx, c.client, commit.ID{Lane: lane, Seq: n})
	for _, entry := range rec.Entries {
		if index, undecodable := segment.DecodeIndex(entry); err == nil && undecodable == nil && !catalog.IsProposal(entry) {
			_, err = segment.Read(ctx, c.client, commit.Record{ID: rec.ID, Entries: [][]byte{entry}}, segment.Everything)
			err = c.blameUnlessGone(ctx, segment.ID{Lane: lane, Number: index.Number}.Key(), err)
		}
	}
	return err
}
