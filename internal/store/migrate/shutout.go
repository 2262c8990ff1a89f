package migrate

import (
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"math"
	"slices"
	"time"

	"pail/internal/base/round"
	"pail/internal/base/wire"
	"pail/internal/store/block"
	"pail/internal/store/bucket"
	"pail/internal/store/catalog"
	"pail/internal/store/commit"
)

// The builds before format 3 do not look for a format, so they are shut out by what they do look at. In order:
//
//  1. The checkpoint gets an envelope that they cannot read. From then on none starts, checkpoints, sweeps or makes a proof.
//  2. The identity is wrapped in one of theirs, with another id. A node that reads it exits, and each reads it before a commit.
//  3. Every open lane is fenced, which settles the commits of those that had read it just before.
//  4. A block with a label of a later version keeps their repair from rebuilding a catalog that was lost.
//
// None of this depends on the wait that comes first, which only keeps a working cluster from being ended.
// journal/format-version.md has the designs that failed.

// No old leader must have been heard of for 10 s, which is twice what its first standby waits. Looks are counted
// and not time, since a leader can store nothing while the bucket is down either.
const (
	stillLooks = 20
	lookEvery  = 500 * time.Millisecond
)

const fencesAtOnce = 32

// awaitOldNodes returns once the stored checkpoint has stood still for a while, is of no use to an older build, or is being upgraded by another node.
// The bucket is asked and not the nodes, which would answer a copy of their store as well.
// Each time that the checkpoint moves, it calls running, and returns any error of that.
func awaitOldNodes(ctx context.Context, client *bucket.Client, running func() error) error {
	var etag string
	var first *catalog.Checkpoint
	for still := 0; ; still++ {
		object, err := client.Get(ctx, catalog.CheckpointKey, bucket.GetOptions{})
		if errors.Is(err, bucket.ErrNotFound) {
			return nil
		} else if err != nil {
			return err
		}
		cp, unreadable := catalog.PeekCheckpoint(object.Data)
		first = cmp.Or(first, cp)
		if unreadable != nil || cp.Format >= catalog.FormatServed || cp.Format != first.Format || cp.Unnumbered != first.Unnumbered {
			return nil
		}
		switch {
		case object.ETag == etag && still >= stillLooks:
			return nil
		case object.ETag != etag:
			if etag != "" {
				if err := running(); err != nil {
					return err
				}
			}
			etag = object.ETag
			still = 0
		}
		if !round.Sleep(ctx, lookEvery) {
			return context.Cause(ctx)
		}
	}
}

// ShutOut is the part of an upgrade that needs no sound catalog, for a repair that will rebuild it. It fences no lane: the rebuilt catalog leaves that to a leader.
func (m Migration) ShutOut(ctx context.Context, store catalog.Store, running func() error) error {
	client := m.Client
	stored, err := catalog.ReadStore(ctx, client)
	if err != nil || stored.Format >= catalog.FormatServed {
		return err
	}
	if err := awaitOldNodes(ctx, client, running); err != nil {
		return err
	}
	if err := catalog.Halt(ctx, client); err != nil {
		return err
	}
	if stored.Upgraded {
		if err := putStop(ctx, client); err != nil {
			return err
		}
	}
	if err := catalog.RaiseIdentity(ctx, client, store, catalog.FormatServed); err != nil {
		return err
	}
	for to := stored.Format + 1; to <= catalog.FormatServed; to++ {
		if err := m.rewrite(ctx, to); err != nil {
			return err
		}
	}
	return nil
}

func (m Migration) shutOutWriters(ctx context.Context, c *catalog.Catalog, to catalog.Format) error {
	if to == catalog.FormatNumbered {
		if err := putStop(ctx, m.Client); err != nil {
			return err
		}
	}
	return fenceOldLanes(ctx, c)
}

// putStop is step 4. Its object has only a label, of a version that no build reads, with its length and an empty footer.
func putStop(ctx context.Context, client *bucket.Client) error {
	label := wire.Format{Magic: "PailLabel", Version: math.MaxUint8}.Seal(func(*wire.Writer) {})
	object := binary.LittleEndian.AppendUint32(label, uint32(len(label)))
	_, err := client.Put(ctx, block.Stop.Key(), append(object, make([]byte, 8)...), bucket.Condition{})
	return err
}

// fenceOldLanes settles the commits of the old nodes that had read the identity just before it rose.
func fenceOldLanes(ctx context.Context, c *catalog.Catalog) error {
	for {
		cp, sightings, err := (&catalog.Survey{Catalog: c}).Run(ctx, commit.Ingest)
		if err != nil || cp.Format >= catalog.FormatServed { // the lanes may be those of a node that was quicker
			return err
		}
		open := make([]bool, len(sightings))
		g, ctx := round.NewGroup(ctx)
		g.SetLimit(fencesAtOnce)
		for i, s := range sightings {
			if lane, _ := cp.Lane(s.Lane); s.Fenced || s.Unlisted || lane.Closed {
				continue
			}
			g.Go(func() error {
				won, err := c.Fence(ctx, commit.ID{Lane: s.Lane, Seq: s.Position.Next})
				open[i] = !won
				return err
			})
		}
		if err := g.Wait(); err != nil || !slices.Contains(open, true) {
			return err
		}
	}
}
