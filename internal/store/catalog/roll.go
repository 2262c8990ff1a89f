package catalog

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"pail/internal/base/round"
	"pail/internal/base/wire"
	"pail/internal/store/bucket"
	"pail/internal/store/commit"
)

// RollKey holds the roll: the lanes that took writes before any checkpoint had listed them. Only their registrations would show
// those otherwise, and nobody can tell that a new object has been deleted. The roll always exists, so its loss does show,
// and all slots are then listed in its place. Every survey reads it, so a listing that lacks a new lane hides nothing.
const RollKey = commit.RegistrationsPrefix + "new"

// enrolWithin is how long a lane's first write waits for the roll. By then a leader that works has listed the lane.
const enrolWithin = 2 * time.Second

var rollFormat = wire.Format{Magic: "PailRoll", Version: 1}

// roll is what was found at RollKey.
type roll struct {
	etag  string
	lanes []commit.Registration
	// lost means that it is missing or corrupt, and that the lanes are those which the slots show.
	lost bool
}

func (r *roll) find(id commit.LaneID) (commit.Registration, bool) {
	if i := slices.IndexFunc(r.lanes, func(reg commit.Registration) bool { return reg.Lane == id }); i >= 0 {
		return r.lanes[i], true
	}
	return commit.Registration{}, false
}

func encodeRoll(lanes []commit.Registration) []byte {
	return rollFormat.Seal(func(w *wire.Writer) { wire.WriteList(w, lanes, commit.Registration.Encode) })
}

func (c *Catalog) readRoll(ctx context.Context, copies int) (*roll, error) {
	object, err := c.client.Get(ctx, RollKey, bucket.GetOptions{Copies: copies})
	if err != nil && !errors.Is(err, bucket.ErrNotFound) {
		return nil, fmt.Errorf("read the roll of new lanes: %w", err)
	}
	found := &roll{etag: object.ETag}
	if rollFormat.Open(object.Data, func(r *wire.Reader) { found.lanes = wire.ReadList(r, commit.DecodeRegistration) }) != nil {
		found.lost = true
		slots, err := c.client.ListAll(ctx, commit.CommitsFolder, "")
		if err == nil {
			found.lanes, err = c.findUnlisted(ctx, c.Current().unknownLanes(slots), nil)
		}
		if err != nil {
			return nil, fmt.Errorf("find the new lanes, whose roll is lost: %w", err)
		}
	}
	c.roll.Store(found)
	return found, nil
}

// enrolled reads the lanes of the roll.
func (c *Catalog) enrolled(ctx context.Context, copies int) (ids []commit.LaneID, err error) {
	known, err := c.readRoll(ctx, copies)
	if err != nil {
		return nil, err
	}
	for _, reg := range known.lanes {
		ids = append(ids, reg.Lane)
	}
	return ids, nil
}

// Enrol puts a lane on the roll before its first record, unless a checkpoint lists it. Writes must go on whatever
// becomes of one object, so it gives up after a while, and the lane then rests on its registrations alone.
func (c *Catalog) Enrol(ctx context.Context, reg commit.Registration) {
	ctx, cancel := context.WithTimeout(ctx, enrolWithin)
	defer cancel()
	for pause := enrolWithin / 64; ; pause *= 2 {
		if _, known := c.Current().Lane(reg.Lane); known {
			return
		}
		if err := c.addToRoll(ctx, reg); !errors.Is(err, bucket.ErrConflict) || !round.Sleep(ctx, pause) {
			return
		}
	}
}

// AuditRoll returns the lanes of the roll, or damage if it is corrupt. It may be missing, as it is from a store of an earlier format.
func (c *Catalog) AuditRoll(ctx context.Context) ([]commit.Registration, error) {
	found, err := c.readRoll(ctx, 1)
	switch {
	case err != nil:
		return nil, err
	case !found.lost:
		return found.lanes, nil
	case found.etag != "":
		return nil, commit.Damage(RollKey, errors.New("it is corrupt"))
	}
	return nil, nil
}

// MendRoll stores the roll anew if the last survey found it lost.
func (c *Catalog) MendRoll(ctx context.Context) error {
	if !c.roll.Load().lost {
		return nil
	}
	return c.addToRoll(ctx)
}

// addToRoll also drops the lanes that the checkpoint has come to list.
func (c *Catalog) addToRoll(ctx context.Context, lanes ...commit.Registration) error {
	var confirming round.Group
	confirming.Go(func() error { return c.Confirm(ctx) })
	stored, err := c.readRoll(ctx, 1)
	if err := cmp.Or(confirming.Wait(), err); err != nil {
		return err
	}
	lanes = slices.DeleteFunc(lanes, func(reg commit.Registration) bool {
		_, there := stored.find(reg.Lane)
		return there
	})
	if len(lanes) == 0 && !stored.lost {
		return nil
	}
	lanes = slices.DeleteFunc(append(lanes, stored.lanes...), func(reg commit.Registration) bool {
		_, known := c.Current().Lane(reg.Lane)
		return known
	})
	etag, err := c.client.Put(ctx, RollKey, encodeRoll(lanes), replacing(stored.etag))
	if err == nil {
		c.roll.Store(&roll{etag: etag, lanes: lanes})
	}
	return err
}
