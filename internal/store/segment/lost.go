package segment

import (
	"context"
	"errors"
	"fmt"

	"pail/internal/base/keys"
	"pail/internal/base/refusal"
	"pail/internal/signal"
	"pail/internal/store/bucket"
	"pail/internal/store/commit"
)

// spareNumbers is how far past a lane's last stored segment a hole keeps those that are lost too, and may be put back.
const spareNumbers = 64

// HolesOfLost returns holes for a commit whose record is lost, and cannot be recalled whole. They hide everything,
// since a segment that is lost too looks like a losing copy that was swept.
func HolesOfLost(ctx context.Context, c *bucket.Client, id commit.ID, why string) (holes Holes, err error) {
	h := Hole{Commit: id, Keys: keys.All, Tenants: signal.AnyTenant, Flaw: commit.Flaw{Key: id.Key(), Why: why}}
	h.First, err = doneBefore(ctx, c, id)
	if err != nil {
		return nil, err
	}
	last, err := lastStored(ctx, c, id.Lane)
	if err != nil {
		return nil, err
	}
	h.Last = max(h.First, last) + spareNumbers
	for h.Kind = range signal.Kinds {
		holes = append(holes, h)
	}
	return holes, nil
}

// doneBefore returns a number below which a commit has no segment.
func doneBefore(ctx context.Context, c *bucket.Client, id commit.ID) (uint64, error) {
	if id.Seq == 0 {
		return 0, nil
	}
	rec, err := commit.ReadSlot(ctx, c, commit.ID{Lane: id.Lane, Seq: id.Seq - 1})
	if errors.Is(err, bucket.ErrNotFound) || refusal.Of(err) == refusal.Damaged {
		return 0, nil
	}
	return rec.Done, err
}

// lastStored returns the highest number of a lane's segments.
func lastStored(ctx context.Context, c *bucket.Client, lane commit.LaneID) (last uint64, err error) {
	entries, err := c.ListTwice(ctx, Folder+lane.String()+"/")
	if err != nil {
		return 0, fmt.Errorf("list %s%s: %w", Folder, lane, err)
	}
	for _, e := range entries {
		if _, n, ok := commit.ParseKey(Folder, e.Key); ok {
			last = max(last, Original(n))
		}
	}
	return last, nil
}
