package catalog

import (
	"fmt"
	"slices"

	"pail/internal/base/keys"
	"pail/internal/signal"
	"pail/internal/store/commit"
)

// retireAfter is how many generations a compacted, closed lane stays in
// frontiers, so that owners have long passed Floor by the time it moves.
const retireAfter = 10

// inlinePositions is about how many positions the checkpoint itself holds in its
// epochs. Nodes read it whole again and again, and each page only once.
const inlinePositions = 4096

// Sighting is what a survey learned of one lane.
type Sighting struct {
	commit.Registration
	Position commit.Position
	// Fenced means that slot Position.Next held a fence. It may be a late one in a swept slot.
	Fenced bool
	// deleted means that slot Position.Next was empty, and that the bucket said it had been deleted.
	deleted bool
	// Answered means that the position came from the lane's writer.
	Answered bool
	// Unlisted means that the lane was heard of, but no registration was listed. It is left out of
	// the next checkpoint, since other nodes take a lane without one for damage once a checkpoint has it.
	Unlisted bool
	// Records are a compaction lane's records, in order, up to Position.
	Records []commit.Record
}

// First returns the checkpoint of an empty store.
func First(nonce uint64) *Checkpoint {
	c := &Checkpoint{Format: Newest(), Generation: 1, nonce: nonce, Retention: Retention{Default: DefaultRetention}}
	c.beginTerm()
	c.epochs.add(epoch{})
	for kind := range c.Shards {
		c.Shards[kind] = []Shard{{Keys: keys.All}}
	}
	return c
}

// Next returns the candidate that follows base once the sightings are folded
// in, and why each rejected proposal was rejected. The sightings must have been
// made before base was read, or while it was the stored checkpoint.
//
// Until it is stored, the candidate's Shards, Retention and Deletions may be set.
func Next(base *Checkpoint, leader commit.NodeID, sightings []Sighting, random func() uint64) (next *Checkpoint, rejected []error) {
	c := *base
	c.Generation = base.Generation + 1
	c.Leader = leader
	c.nonce = random()
	c.etag = ""
	c.Unnumbered = false
	c.surveyed = 0
	c.Deletions.Standing = base.DatedDeletions()
	c.Lanes = slices.Clone(base.Lanes)
	for kind := range c.Shards {
		c.Shards[kind] = slices.Clone(base.Shards[kind])
	}
	c.catchUp()
	c.passJump()
	if base.Leader == leader { // another's checkpoint may be old, which looks like a lead
		c.noteLead()
	}
	var closed []commit.LaneID
	for _, s := range sightings {
		if s.Unlisted {
			continue
		}
		lane := c.openLane(s.Registration)
		if lane == nil {
			continue
		}
		if lane.Kind == commit.Ingest {
			lane.Position = lane.Join(s.Position)
		} else {
			rejected = append(rejected, c.foldProposals(lane, s.Records, base.Present().Unix())...)
		}
		// A swept slot lies below the checkpoint's own position, so this fence is not in one.
		if s.Fenced && s.Position.Next == lane.Next {
			closed = append(closed, lane.Lane)
		}
	}
	c.endEpochs()
	if c.Heir == 0 && c.Format >= FormatFourth && !slices.ContainsFunc(sightings, func(s Sighting) bool { return s.Unlisted }) {
		c.Heir = c.Epoch + 1
	}
	for _, id := range closed {
		i, _ := c.laneIndex(id)
		c.Lanes[i].Closed = true
		c.Lanes[i].ClosedIn = c.Epoch
	}
	c.forgetCompacted()
	c.repage(random)
	return &c, rejected
}

// repage moves the long lists of a candidate into pages.
func (c *Checkpoint) repage(random func() uint64) {
	newName := func() PageName { return PageName{c.Generation, random()} }
	c.epochs.repage(min(48, 3+inlinePositions/(len(c.Lanes)+1)), 256, newName)
	c.blocks.repage(256, 8192, newName)
	c.retired.repage(256, 1<<16, newName)
}

// Amend is Next without a survey, for a candidate that only changes a setting, or takes in lanes that its caller wrote.
func Amend(base *Checkpoint, leader commit.NodeID, random func() uint64, own ...Sighting) *Checkpoint {
	next, _ := Next(base, leader, own, random)
	next.Heir = base.Heir
	next.surveyed = base.Surveyed().Unix()
	return next
}

// openLane returns the lane, adding it if it is new, or nil if it is closed.
func (c *Checkpoint) openLane(reg commit.Registration) *Lane {
	if lane, _ := c.Lane(reg.Lane); lane.Closed {
		return nil
	}
	i, listed := c.laneIndex(reg.Lane)
	if !listed {
		c.Lanes = slices.Insert(c.Lanes, i, Lane{Position: commit.Position{Lane: reg.Lane}, Kind: reg.Kind, Writer: reg.Node})
	}
	return &c.Lanes[i]
}

// foldProposals judges each record once, in the lane's order.
func (c *Checkpoint) foldProposals(lane *Lane, records []commit.Record, now int64) (rejected []error) {
	for _, rec := range records {
		if rec.Seq != lane.Next {
			continue
		}
		before := lane.Position
		lane.Position = lane.Join(rec.After())
		for _, entry := range rec.Entries {
			p, err := DecodeProposal(entry)
			if err == nil {
				err = c.accept(before, p, now)
			}
			if err != nil {
				rejected = append(rejected, fmt.Errorf("proposal in %s for %s %s: %w", rec.ID, p.Kind, p.Keys, err))
			}
		}
	}
	return rejected
}

// forgetCompacted drops the epochs that nothing needs, and retires lanes.
func (c *Checkpoint) forgetCompacted() {
	low := c.LowWatermark()
	c.forgetEpochsBefore(low)
	kept := c.Lanes[:0]
	for _, lane := range c.Lanes {
		hasRows := lane.Kind == commit.Ingest && lane.Next > 0
		switch {
		case !lane.Closed || hasRows && lane.ClosedIn > low:
		case hasRows && lane.retireAt == 0:
			lane.retireAt = c.Generation + retireAfter
		case lane.retireAt <= c.Generation:
			c.retired.add(retiredLane{lane.Lane, lane.Next})
			if hasRows {
				c.Floor = max(c.Floor, lane.ClosedIn)
			}
			continue
		}
		kept = append(kept, lane)
	}
	c.Lanes = kept
}

// Split makes key the first of a shard, in a candidate. No data moves: both
// halves keep the watermark and the blocks of the whole.
func (c *Checkpoint) Split(kind signal.Kind, key uint64) {
	i := c.Cuts(kind).Piece(key)
	left := c.Shards[kind][i]
	right := left
	if key != left.Keys.Lo {
		left.Keys.Hi = key - 1
		right.Keys.Lo = key
		c.Shards[kind] = slices.Replace(c.Shards[kind], i, i+1, left, right)
	}
}
