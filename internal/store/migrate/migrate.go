// Package migrate brings a store of an earlier format to the one that this build serves. Serving code may assume that it has run.
// It leaves segments and blocks as they are, so their decoders still read every format.
//
// An upgrade goes through these steps:
//
//  1. Wait until no older node runs. Nothing is written before that.
//  2. Raise the format in the store's identity. Every writer reads that before it commits, so older nodes and commands now stop.
//  3. Fence the open lanes, which settles the commits of old nodes that had read the identity just before.
//  4. Rewrite the objects that the new format stores differently.
//  5. Raise the format in the checkpoint, in the same put that changes what the checkpoint itself needs. Only now do nodes serve.
//
// Steps 3 to 5 are repeated for each format. A node may be killed after any put, and the next one starts again from step 1.
// Any number of nodes may race, so a slow one may still be in step 4 while a quick one serves.
//
// The package guarantees that an upgrade loses no acknowledged write, and changes no write's identity.
package migrate

import (
	"context"
	"fmt"
	"log/slog"

	"pail/internal/store/bucket"
	"pail/internal/store/catalog"
)

// Migration is a catalog.Migration for one store.
type Migration struct {
	Client *bucket.Client
	Random func() uint64
	// Log is told of whatever the migration drops.
	Log *slog.Logger
}

// Upgrade returns once this build may serve on the store. Each time that it sees an old node at work, it calls running, and returns any error of that.
func (m Migration) Upgrade(ctx context.Context, c *catalog.Catalog, running func() error) error {
	for c.Current().Format < catalog.FormatServed {
		if err := awaitOldNodes(ctx, m.Client, running); err != nil {
			return err
		}
		stored, err := c.Refresh(ctx)
		if err == nil && stored.Unnumbered {
			stored, err = c.Replace(ctx, stored, catalog.Amend(stored, stored.Leader, m.Random))
		}
		if err != nil {
			return err
		}
		if !stored.Unnumbered { // or else an old leader has been quicker
			return c.Raise(ctx, catalog.FormatServed, m.Random, m)
		}
	}
	return nil
}

// Objects is steps 3 and 4.
func (m Migration) Objects(ctx context.Context, c *catalog.Catalog, to catalog.Format) error {
	if to <= catalog.FormatServed {
		if err := m.shutOutWriters(ctx, c, to); err != nil {
			return err
		}
	}
	if to == catalog.FormatFifth {
		if err := m.noteEarlierLifts(ctx, c.Current()); err != nil {
			return err
		}
	}
	return m.rewrite(ctx, to)
}

func (m Migration) rewrite(ctx context.Context, to catalog.Format) error {
	for _, r := range rewrites[to] {
		if err := r.run(ctx, m); err != nil {
			return fmt.Errorf("migrate %s: %w", r.what, err)
		}
	}
	return nil
}

// Checkpoint is the change of step 5.
func (m Migration) Checkpoint(next *catalog.Checkpoint) {
	for _, amend := range amendments[next.Format] {
		amend(m, next)
	}
}
