package catalog

import (
	"context"
	"errors"
	"time"

	"pail/internal/base/refusal"
	"pail/internal/base/round"
	"pail/internal/store/bucket"
	"pail/internal/store/commit"
)

// listedWithin is how soon a checkpoint lists a new lane, unless something is wrong.
const listedWithin = 6 * time.Second

// Tend looks after this node's lanes until ctx ends. It ends each as soon as a checkpoint shows it closed, so that no
// write has to find the fence. One that no checkpoint lists it registers again, since no survey finds a lane whose registration has vanished.
func (c *Catalog) Tend(ctx context.Context, lanes *commit.Lanes) {
	var unlisted map[commit.LaneID]time.Time
	for round.Wait(ctx, c.Changed(), time.Minute) {
		since := unlisted
		unlisted = map[commit.LaneID]time.Time{}
		for _, lane := range lanes.Live() {
			state, listed := c.Current().Lane(lane.Lane)
			switch {
			case state.Closed:
				lane.End("the checkpoint closed it")
			case !listed:
				unlisted[lane.Lane] = registerIfLate(ctx, lane, since[lane.Lane])
			}
		}
	}
}

// registerIfLate takes and returns the time since which a lane has waited to be listed.
func registerIfLate(ctx context.Context, lane *commit.Lane, since time.Time) time.Time {
	switch {
	case since.IsZero():
	case time.Since(since) < listedWithin:
		return since
	default:
		ctx, cancel := context.WithTimeout(ctx, listedWithin)
		defer cancel()
		_ = lane.Register(ctx) // or else next time
	}
	return time.Now()
}

// RegisterStrays registers the lanes whose first slots are among some entries, if they are in no checkpoint
// and have no registration. That vanished, and the writer died before it could put another.
func (c *Catalog) RegisterStrays(ctx context.Context, slots []bucket.Entry) error {
	for _, e := range slots {
		id, seq, ok := commit.ParseKey(commit.CommitsFolder, e.Key)
		if _, listed := c.Current().Lane(id); !ok || seq > 0 || listed {
			continue
		}
		_, err := commit.ReadRegistration(ctx, c.client, id)
		if errors.Is(err, bucket.ErrNotFound) {
			err = c.registerStray(ctx, id)
		}
		if err != nil && !errors.Is(err, bucket.ErrNotFound) && refusal.Of(err) != refusal.Damaged {
			return err
		}
	}
	return nil
}

// registerStray tells a lane's kind from its first record. Like a repair, it knows no writer.
func (c *Catalog) registerStray(ctx context.Context, id commit.LaneID) error {
	first, err := commit.ReadSlot(ctx, c.client, commit.ID{Lane: id})
	if err != nil || len(first.Entries) == 0 {
		return err
	}
	reg := commit.Registration{Lane: id, Kind: commit.Ingest}
	if _, err := DecodeProposal(first.Entries[0]); err == nil {
		reg.Kind = commit.Compaction
	}
	return commit.Register(ctx, c.client, reg)
}
