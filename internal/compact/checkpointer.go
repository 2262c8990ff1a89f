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
	// fenceAfter is how long a lane may be still, and its writer silent, before it is fenced.
	fenceAfter = 12 * time.Second
)

// Checkpointer folds new records into the checkpoint and fences dead lanes.
// Any number of them may write at once: If-Match picks one.
type Checkpointer struct {
	Node    commit.NodeID
	Catalog *catalog.Catalog
	Survey  *catalog.Survey
	Random  func() uint64
	// Surveyed, which may be nil, is given a snapshot of all that was acknowledged before begun.
	Surveyed func(begun time.Time, s catalog.Snapshot)
	Log      *slog.Logger

	// still says since when each silent lane has been at its position.
	still map[commit.Position]time.Time
}

// Step surveys the lanes, tries once to replace the checkpoint, and reports whether it has.
// approve may split the candidate's shards, or keep it from being stored.
func (c *Checkpointer) Step(ctx context.Context, approve func(base, candidate *catalog.Checkpoint) bool) (won bool, err error) {
	ctx = bucket.WithLimit(ctx, bucket.JobLimit)
	begun := time.Now()
	base, sightings, err := c.Survey.Run(ctx, commit.Ingest, commit.Compaction)
	if err != nil {
		return false, err
	}
	if c.Surveyed != nil {
		c.Surveyed(begun, base.Snapshot(sightings...))
	}
	c.noteSilent(sightings)
	candidate, rejected := catalog.Next(base, c.Node, sightings, c.Random)
	if !approve(base, candidate) {
		return false, nil
	}
	for _, why := range rejected {
		c.Log.Info("a proposal was rejected", "why", why)
	}
	defer c.fenceSilent(ctx, sightings) // whoever wins the checkpoint
	stored, err := c.Catalog.Replace(ctx, base, candidate)
	if err != nil {
		return false, err
	}
	return stored.Generation > base.Generation && stored.Leader == c.Node, nil
}

func (c *Checkpointer) noteSilent(sightings []catalog.Sighting) {
	var reported commit.Frontier
	if c.Survey.Reported != nil {
		reported = c.Survey.Reported()
	}
	still := map[commit.Position]time.Time{}
	for _, s := range sightings {
		if !s.Answered && !s.Fenced && !reported.Lists(s.Lane) {
			still[s.Position] = cmp.Or(c.still[s.Position], time.Now())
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
