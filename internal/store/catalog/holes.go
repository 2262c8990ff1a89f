package catalog

import (
	"errors"
	"slices"

	"pail/internal/store/commit"
	"pail/internal/store/segment"
)

// KeepsRecord reports whether a commit's record is needed to mend a hole.
func (c *Checkpoint) KeepsRecord(id commit.ID) bool {
	return slices.ContainsFunc(c.Holes, func(h segment.Hole) bool { return h.Commit == id })
}

// KeepsSegment reports whether a segment may be needed to mend a hole.
func (c *Checkpoint) KeepsSegment(id segment.ID) bool {
	n := segment.Original(id.Number)
	return slices.ContainsFunc(c.Holes, func(h segment.Hole) bool {
		return h.Commit.Lane == id.Lane && h.First <= n && n <= h.Last
	})
}

// Positions returns all that the checkpoint knows an ingest lane to have had.
func (c *Checkpoint) Positions(id commit.LaneID) []commit.Position {
	lane, _ := c.Lane(id)
	positions := []commit.Position{lane.Position}
	for e := range c.epochs.all() {
		positions = append(positions, e.frontier.At(id))
	}
	return positions
}

// Mendable reports whether every shard of a hole has flushed past its commit.
// Until then, a block with its rows could show them to a snapshot that is older.
func (c *Checkpoint) Mendable(h segment.Hole) bool {
	low, _ := c.Watermarks(h.Kind, h.Keys)
	return c.Frontier(low).Holds(h.Commit) || c.Retired(h.Commit.Lane)
}

// addHoles records what a flush had to leave out.
func (c *Checkpoint) addHoles(holes segment.Holes) {
	if len(holes) > 0 {
		c.Holes = slices.Clone(c.Holes)
	}
	for _, h := range holes {
		c.Holes.Add(h)
	}
}

// mend forgets the hole whose rows a proposal's outputs hold.
func (c *Checkpoint) mend(p Proposal) error {
	i := c.Holes.Find(*p.Mends, p.Kind)
	switch {
	case i < 0:
		return errors.New("it mends a hole that is not there")
	case p.Keys != c.Holes[i].Keys || !c.Mendable(c.Holes[i]):
		return errors.New("it mends a hole that has grown, or may yet")
	}
	c.Holes = slices.Delete(slices.Clone(c.Holes), i, i+1)
	return nil
}
