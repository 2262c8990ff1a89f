package catalog

import (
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
	rebuilt := c.Current().Rebuilt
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
			case c.Current().Rebuilt != rebuilt && !since[lane.Lane].IsZero(): // a restore may have fallen between its two registrations
				register(ctx, lane)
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
