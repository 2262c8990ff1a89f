package compact

import (
	"cmp"
	"context"
	"log/slog"
	"sync"
	"time"

	"pail/internal/base/round"
	"pail/internal/store/bucket"
	"pail/internal/store/catalog"
	"pail/internal/store/commit"
)

const (
	// CheckpointInterval is the time from one checkpoint to the next.
	CheckpointInterval = 2 * time.Second
	// takeOverAfter is how long the checkpoint may stand still before another node writes it.
	takeOverAfter = 5 * time.Second
	// fenceAfter is how long a lane may be still, and its writer silent, before it is fenced.
	fenceAfter = 12 * time.Second
	// maxClaimBackoff bounds how much longer a node waits once its claim has failed.
	maxClaimBackoff = 30 * time.Second
)

// claimLimit keeps a store that refuses the checkpoint from being asked again and again by every node.
var claimLimit = bucket.Limit{Timeout: bucket.JobLimit.Timeout, Failures: 2}

// Steward is what a Checkpointer asks about the cluster.
type Steward interface {
	// Claim makes this node a member of a candidate that changes nothing else, or
	// returns false if this node should leave the checkpoint to another for now.
	Claim(ctx context.Context, candidate *catalog.Checkpoint) bool
	// Arrange sets a candidate's members and shards, or returns false if this
	// node should leave the checkpoint to another for now.
	Arrange(candidate *catalog.Checkpoint) bool
	// Insist says that this node has taken over from another that had only just
	// done so, and is not to leave the checkpoint to a third.
	Insist()
	// Announce is told of each checkpoint that this node has stored.
	Announce(before, after *catalog.Checkpoint)
	// Impatient reports whether the leader of cp is not worth waiting for.
	Impatient(cp *catalog.Checkpoint) bool
	// Alive reports whether the leader of cp may be merely slow.
	Alive(cp *catalog.Checkpoint) bool
	// Pause waits for d, or for less if the next checkpoint is urgent.
	Pause(ctx context.Context, d time.Duration)
}

// Checkpointer folds new records into the checkpoint and fences dead lanes.
//
// Every node runs one. The leader of the stored checkpoint writes the next, and
// the others step in only when it stops. That saves requests and nothing else:
// any number of them may write at once, and If-Match picks one.
//
// A node steps in with a claim, a checkpoint that changes only the leader. So of
// all that try at once, only one goes on to ask every node and read every lane.
type Checkpointer struct {
	Node    commit.NodeID
	Catalog *catalog.Catalog
	Survey  *catalog.Survey
	Random  func() uint64
	// Surveyed, which may be nil, is given a snapshot of all that was acknowledged before begun.
	Surveyed func(begun time.Time, s catalog.Snapshot)
	Steward  Steward
	Log      *slog.Logger

	// still says since when each silent lane has been at its position. It outlasts this node's time
	// as the leader: dead lanes make surveys slow, and when those are slow no leader lasts long.
	still map[commit.Position]time.Time
	// overtaken means that another node wrote the checkpoint during this one's last survey.
	overtaken bool
	// successions counts the checkpoints seen in a row that each had another leader.
	successions int
}

// Run writes checkpoints, whenever it falls to this node, until ctx ends.
func (c *Checkpointer) Run(ctx context.Context) {
	var generation uint64
	var seen time.Time
	var chance uint64
	leader := c.Catalog.Current().Leader
	for ctx.Err() == nil {
		changed, cp := c.Catalog.Changed(), c.Catalog.Current()
		if cp.Generation != generation {
			if c.successions++; cp.Leader == leader {
				c.successions = 0
			}
			generation, leader, seen, chance = cp.Generation, cp.Leader, time.Now(), c.Random()
		}
		if wait := c.deference(cp, chance) - time.Since(seen); cp.Leader != c.Node && wait > 0 {
			c.overtaken = false
			round.Wait(ctx, changed, min(wait, time.Second))
			continue
		}
		begun := time.Now()
		err := c.turn(ctx, cp)
		if err != nil && ctx.Err() == nil {
			c.Log.Warn("cannot write a checkpoint", "err", err)
		}
		switch now := c.Catalog.Current(); {
		case err != nil && now == cp && cp.Leader != c.Node:
			round.Wait(ctx, changed, c.claimBackoff(cp))
		case now == cp || now.Leader == c.Node:
			c.Steward.Pause(ctx, CheckpointInterval-time.Since(begun))
		}
	}
}

// claimBackoff is the wait after a claim has failed. What stopped this node probably stops
// the others too, so they spread out until all together try about as often as one leader would.
func (c *Checkpointer) claimBackoff(cp *catalog.Checkpoint) time.Duration {
	spread := min(time.Duration(len(cp.Members))*CheckpointInterval, maxClaimBackoff)
	return CheckpointInterval + time.Duration(c.Random()%uint64(spread+1))
}

// deference is how long this node leaves the next checkpoint to others. It
// differs from node to node, so that few of them try at once.
func (c *Checkpointer) deference(cp *catalog.Checkpoint, chance uint64) time.Duration {
	crowd := time.Duration(len(cp.Members)) * 10 * time.Millisecond
	wait := time.Duration(chance % uint64(time.Second+2*crowd))
	if cp.Leader == 0 {
		return wait / 8
	}
	// A successor to a slow leader is slower still, with every connection to make.
	if c.Steward.Alive(cp) {
		wait += crowd << min(c.successions, 3)
	}
	if c.Steward.Impatient(cp) {
		return wait
	}
	return wait + takeOverAfter
}

func (c *Checkpointer) turn(ctx context.Context, seen *catalog.Checkpoint) error {
	ctx = bucket.WithLimit(ctx, bucket.JobLimit)
	if seen.Leader != c.Node {
		if cp, err := c.Catalog.Refresh(ctx); err != nil || cp != seen {
			return err
		}
		claim := catalog.Amend(seen, c.Node, c.Random)
		if !c.Steward.Claim(ctx, claim) {
			return nil
		}
		if cp, err := c.Catalog.Replace(bucket.WithLimit(ctx, claimLimit), seen, claim); err != nil || cp.Leader != c.Node {
			return err
		}
		if c.successions > 0 {
			c.Steward.Insist()
		}
	}
	return c.Step(ctx)
}

// Step tries once to replace the checkpoint.
func (c *Checkpointer) Step(ctx context.Context) error {
	begun := time.Now()
	base, sightings, err := c.Survey.Run(ctx, commit.Ingest, commit.Compaction)
	if err != nil {
		return err
	}
	if c.Surveyed != nil {
		c.Surveyed(begun, base.Snapshot(sightings...))
	}
	c.noteSilent(sightings)
	// A survey is not wasted for one rival, or slow ones would never finish. But two
	// leaders that always overwrote each other would both go on for ever.
	again := c.overtaken
	if c.overtaken = base.Leader != c.Node; c.overtaken && again {
		return nil
	}
	candidate, rejected := catalog.Next(base, c.Node, sightings, c.Random)
	for _, why := range rejected {
		c.Log.Info("a proposal was rejected", "why", why)
	}
	if !c.Steward.Arrange(candidate) {
		return nil
	}
	defer c.fenceSilent(ctx, sightings) // whoever wins the checkpoint
	stored, err := c.Catalog.Replace(ctx, base, candidate)
	if err != nil || stored.Leader != c.Node {
		return err
	}
	c.Steward.Announce(base, stored)
	return nil
}

func (c *Checkpointer) noteSilent(sightings []catalog.Sighting) {
	still, now := map[commit.Position]time.Time{}, time.Now()
	for _, s := range sightings {
		if !s.Answered && !s.Fenced {
			still[s.Position] = cmp.Or(c.still[s.Position], now)
		}
	}
	c.still = still
}

// fenceSilent puts a fence in the next slot of each lane that seems dead. A
// later survey finds the fence, or the record with which the writer beat it.
// Fences that are slow do not hold up the next checkpoint, but go on beside it.
func (c *Checkpointer) fenceSilent(ctx context.Context, sightings []catalog.Sighting) {
	var fences sync.WaitGroup
	for _, s := range sightings {
		if since, silent := c.still[s.Position]; !silent || time.Since(since) < fenceAfter {
			continue
		}
		c.still[s.Position] = time.Now() // so that the next try follows the end of this one
		fences.Go(func() {
			ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), fenceAfter)
			defer cancel()
			if won, _ := c.Catalog.Fence(ctx, commit.ID{Lane: s.Lane, Seq: s.Position.Next}); won {
				c.Log.Info("fenced a silent lane", "lane", s.Lane, "writer", s.Addr)
			}
		})
	}
	done := make(chan struct{})
	go func() { fences.Wait(); close(done) }()
	round.Wait(ctx, done, CheckpointInterval)
}
