package catalog

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"pail/internal/base/refusal"
	"pail/internal/store/bucket"
	"pail/internal/store/commit"
)

// ErrUndone means that this node remembers commits which a restore has taken from the bucket, and of which the repair after it
// knew nothing. Its lanes would go on behind a gap, and it would tell the other nodes of rows that they cannot find.
var ErrUndone = errors.New("the bucket was restored while this node was away, and lacks commits or deletions that it remembers: start the node again")

// Remember tells the Catalog how to find the commits that this node knows of beyond its checkpoint.
func (c *Catalog) Remember(commits func() commit.Frontier) { c.remembered.Store(&commits) }

func (c *Catalog) recall() commit.Frontier {
	if commits := c.remembered.Load(); commits != nil {
		return (*commits)()
	}
	return nil
}

// withUndone returns a checkpoint for the witness, with the writes that only this node's memory still shows.
// A rebuilt catalog then accounts for them, or else other nodes would look for them in vain.
func (c *Catalog) withUndone(ctx context.Context, cp *Checkpoint) (*Checkpoint, error) {
	var proposing commit.Frontier
	if lanes := c.tended.Load(); lanes != nil {
		proposing = lanes.Positions(commit.Compaction)
	}
	for _, p := range c.Current().Snapshot().Frontier.Join(c.recall()) {
		i, listed := cp.laneIndex(p.Lane)
		if p.Next == 0 || proposing.Lists(p.Lane) || listed && (cp.Lanes[i].Closed || cp.Lanes[i].Next >= p.Next) {
			continue
		}
		if undone, err := c.endsBefore(ctx, p); err != nil {
			return nil, err
		} else if !undone {
			continue
		}
		cp = new(*cp)
		cp.Lanes = slices.Clone(cp.Lanes)
		if !listed {
			cp.Lanes = slices.Insert(cp.Lanes, i, Lane{Kind: commit.Ingest})
		}
		cp.Lanes[i].Position = p
	}
	return cp, nil
}

// endsBefore reports whether a lane has neither the last commit before a position, nor any later slot.
func (c *Catalog) endsBefore(ctx context.Context, p commit.Position) (bool, error) {
	last := commit.ID{Lane: p.Lane, Seq: p.Next - 1}
	if _, err := c.client.Get(ctx, last.Key(), bucket.GetOptions{Length: 1}); err == nil {
		return false, nil
	} else if !errors.Is(err, bucket.ErrNotFound) {
		return false, fmt.Errorf("read slot %s: %w", last, err)
	}
	later, err := c.client.ListPageTwice(ctx, commit.CommitsFolder+p.Lane.String()+"/", last.Key())
	if err != nil {
		return false, fmt.Errorf("list lane %s: %w", p.Lane, err)
	}
	return len(later.Entries) == 0, nil
}

// CountUndone has the checkpoint count the commits that this node remembers of other nodes' lanes, if neither it nor the bucket has a trace of them.
// A restore does that unseen if it puts back the newest checkpoint. Reads then fail for a lost record, and a repair must be able to find which.
func (c *Catalog) CountUndone(ctx context.Context, random func() uint64) error {
	var own commit.Frontier
	if lanes := c.tended.Load(); lanes != nil {
		own = lanes.Positions(commit.Ingest, commit.Compaction)
	}
	for _, p := range c.recall() {
		if _, known := c.Current().Lane(p.Lane); known || p.Next == 0 || own.Lists(p.Lane) || c.Damage() != nil {
			continue
		}
		undone, err := c.endsBefore(ctx, p)
		if err == nil && undone {
			err = c.count(ctx, p, random)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// count returns once the stored checkpoint knows an ingest lane.
func (c *Catalog) count(ctx context.Context, p commit.Position, random func() uint64) error {
	lane := Sighting{Registration: commit.Registration{Lane: p.Lane, Kind: commit.Ingest}, Position: p}
	base, err := c.Refresh(ctx)
	for err == nil {
		if _, known := base.Lane(p.Lane); known {
			return nil
		}
		if err = commit.Register(ctx, c.client, lane.Registration); err == nil {
			base, err = c.Replace(ctx, base, Amend(base, base.Leader, random, lane))
		}
	}
	return err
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
