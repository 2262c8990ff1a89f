package catalog

import (
	"context"
	"errors"
	"fmt"

	"pail/internal/base/refusal"
	"pail/internal/store/bucket"
	"pail/internal/store/commit"
)

// ErrUndone means that this node remembers commits which a rollback has taken from the bucket.
// Its lanes would go on behind a gap, and it would tell the other nodes of rows that they cannot find.
var ErrUndone = errors.New("the bucket was restored while this node was away, and lacks commits or deletions that it remembers: start the node again")

// Remember tells the Catalog how to find the commits that this node knows of beyond its checkpoint.
func (c *Catalog) Remember(commits func() commit.Frontier) { c.remembered.Store(&commits) }

func (c *Catalog) recall() commit.Frontier {
	if commits := c.remembered.Load(); commits != nil {
		return (*commits)()
	}
	return nil
}

// checkRebuilt ousts a node that saw no trouble before a rebuilt catalog, if the store has lost commits that it remembers.
// One that did see it has stored its checkpoint as the witness, by which the repair went. A checkpoint that has forgotten the node's term gets the same doubt.
func (c *Catalog) checkRebuilt(ctx context.Context, known, next *Checkpoint) error {
	if next.SurelyDescends(known.Version()) {
		return nil
	}
	for _, p := range known.Snapshot().Frontier.Join(c.recall()) {
		if lane, _ := next.Lane(p.Lane); p.Next <= lane.Next {
			continue
		}
		last := commit.ID{Lane: p.Lane, Seq: p.Next - 1}
		_, err := c.client.Get(ctx, last.Key(), bucket.GetOptions{Length: 1})
		if err == nil {
			continue
		} else if !errors.Is(err, bucket.ErrNotFound) {
			return fmt.Errorf("read slot %s: %w", last, err)
		}
		if next, err = c.fetch(ctx, next); err != nil { // it may have been swept
			return err
		}
		if lane, _ := next.Lane(p.Lane); p.Next > lane.Next {
			c.oust(ErrUndone)
			return ErrUndone
		}
	}
	return nil
}

// forgetLanes comes before a node takes a rebuilt checkpoint. A restore may have taken away any registration, and the slots
// that the checkpoint has not counted, so that a lane which has such slots would go on behind a gap.
func (c *Catalog) forgetLanes(rebuilt *Checkpoint) {
	c.registrations.Clear()
	c.fenced.Clear()
	if lanes := c.tended.Load(); lanes != nil {
		for _, lane := range lanes.Live() {
			if counted, _ := rebuilt.Lane(lane.Lane); counted.Next < lane.Position().Next {
				lane.End("the catalog was rebuilt")
			}
		}
	}
}

// HeedRebuild returns once this node has read the catalog that was rebuilt in a given generation, or found it damaged.
// Until then it must not go on with its lanes, nor tell others how far they are.
func (c *Catalog) HeedRebuild(ctx context.Context, generation uint64) error {
	if generation > max(c.Current().Rebuilt, c.heeded.Load()) {
		if _, err := c.Refresh(ctx); err != nil && refusal.Of(err) != refusal.Damaged {
			return err
		}
		c.heeded.Store(generation)
	}
	return context.Cause(c.ousted)
}

// AnnounceRebuild notes the last rebuild in the identity, which every writer reads before a commit.
func (c *Catalog) AnnounceRebuild(ctx context.Context) error {
	return amendIdentity(ctx, c.client, c.Store, func(s *Store) { s.rebuilt = max(s.rebuilt, c.Current().Rebuilt) })
}
