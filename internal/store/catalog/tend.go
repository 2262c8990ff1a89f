package catalog

import (
	"cmp"
	"context"
	"time"

	"pail/internal/base/round"
	"pail/internal/store/commit"
)

// listedWithin is how soon a checkpoint lists a new lane, unless something is wrong.
const listedWithin = 6 * time.Second

// Tend looks after this node's lanes until ctx ends. It ends each as soon as a checkpoint shows it closed, so that no
// write has to find the fence. One that no checkpoint lists it registers again, since no survey finds a lane whose registration has vanished.
func (c *Catalog) Tend(ctx context.Context, lanes *commit.Lanes) {
	c.tended.Store(lanes)
	var unlisted map[commit.LaneID]time.Time
	var heeded map[commit.LaneID]uint64 // the last rebuild after which each was registered
	atStart := c.Current().Rebuilt
	for round.Wait(ctx, c.Changed(), time.Minute) {
		since := unlisted
		unlisted = map[commit.LaneID]time.Time{}
		before, rebuilt := heeded, c.Current().Rebuilt
		heeded = map[commit.LaneID]uint64{}
		for _, lane := range lanes.Live() {
			state, listed := c.Current().Lane(lane.Lane)
			switch {
			case state.Closed:
				lane.End("the checkpoint closed it")
			case !listed:
				unlisted[lane.Lane] = registerIfLate(ctx, lane, since[lane.Lane])
			default:
				if cmp.Or(before[lane.Lane], atStart) != rebuilt { // a snapshot or its restore may have fallen between its two registrations
					register(ctx, lane)
				}
				heeded[lane.Lane] = rebuilt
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
		register(ctx, lane)
	}
	return time.Now()
}

func register(ctx context.Context, lane *commit.Lane) {
	ctx, cancel := context.WithTimeout(ctx, listedWithin)
	defer cancel()
	_ = lane.Register(ctx) // or else next time, or a repair does
}
