package compact

import (
	"context"
	"errors"
	"slices"
	"time"

	"pail/internal/base/round"
	"pail/internal/signal"
	"pail/internal/store/bucket"
	"pail/internal/store/catalog"
	"pail/internal/store/commit"
)

// A backlog forms after all if the ingesters have no CPU to spare. Loading it would fill the tails, and then each
// shard would read and flush it at a pace of its own, with two gets for every commit. So the query nodes drain it together:
//
//  1. Metrics are loaded as usual, and first. They have a sixth of the bytes, and the rules wait for them.
//  2. The replicas of logs and traces that are swamped load nothing but the new commits. Swamped replicas of all signals refuse scans.
//  3. Some query nodes each take a run of those shards, whoever owns them, and flush it a batch at a time.
//  4. A replica loads what is left once that is little.
//
// So the backlog is read about once, with a few gets for each node and commit, in one batch's memory.
// If the flushes do not come, the replicas load it after all.

const (
	// swampedCommits is how many commits a tail may as well load. A full one has room for excerpts of about as many.
	swampedCommits = 4096
	// mostDrainers bounds how many query nodes share a backlog. More would wait for S3, which promises 5,500 gets a second under a prefix.
	mostDrainers = 16
)

// Swamped reports whether a shard with some watermark has a long backlog.
func (f *Fallback) Swamped(cp *catalog.Checkpoint, watermark uint64) bool {
	if time.Duration(cp.Epoch-watermark)*CheckpointInterval <= f.farBehind() {
		return false
	}
	commits := 0
	for range cp.Frontier(cp.Epoch).Since(cp.Frontier(watermark)) {
		if commits++; commits > swampedCommits {
			return true
		}
	}
	return false
}

// farBehind is how long a shard has gone unflushed once both its replicas have had their turns.
func (f *Fallback) farBehind() time.Duration { return f.Interval*3/2 + 2*standbyDelay(f.Interval) }

// Drain is a query node's Run.
func (f *Fallback) Drain(ctx context.Context) {
	ctx = bucket.WithLimit(ctx, bucket.JobLimit)
	f.draining = true
	began := time.Now()
	for ctx.Err() == nil {
		changed := f.Catalog.Changed()
		loadsMetrics := time.Since(began) < 5*f.Interval && slices.ContainsFunc(f.Catalog.Roster().Shards[signal.Metrics], unserved)
		if !loadsMetrics && len(f.swampedShare(f.Catalog.Current())) > 0 {
			err := f.turn(ctx, f.swampedShare)
			if err != nil && ctx.Err() == nil && !errors.Is(err, bucket.ErrNotFound) { // what is swept has been flushed by another
				f.Log.Warn("cannot flush a backlog", "err", err)
				round.Sleep(ctx, verdictWait)
			}
		}
		select {
		case <-changed:
		case <-ctx.Done():
		}
	}
}

func unserved(s catalog.Replicas) bool { return len(s.Serving) == 0 }

// swampedShare returns the shards that this node should drain now.
func (f *Fallback) swampedShare(cp *catalog.Checkpoint) (chains []*chain) {
	roster := f.Catalog.Roster()
	mine := drainShareOf(roster, f.Node)
	for kind := range signal.Kinds {
		for _, s := range cp.Shards[kind] {
			id := shardID{kind, s.Keys}
			if unserved(roster.Replicas(kind, s.Keys)) && f.Swamped(cp, s.Watermark) && mine.has(cp, id) {
				chains = append(chains, &chain{id, []uint64{s.Watermark}})
			}
		}
	}
	return chains
}

// drainShareOf returns a query node's share of the shards of logs and traces. Slow nodes have one too while there are few
// nodes: draining makes nodes slow, and shares that changed with that would have two nodes flush the same rows.
func drainShareOf(roster *catalog.Roster, node commit.NodeID) share {
	var drainers []catalog.Member
	for _, m := range roster.Members {
		if m.Query {
			drainers = append(drainers, m)
		}
	}
	if len(drainers) > mostDrainers {
		slices.SortStableFunc(drainers, catalog.FitFirst)
		drainers = drainers[:mostDrainers]
	}
	if place := slices.IndexFunc(drainers, func(m catalog.Member) bool { return m.Node == node }); place >= 0 {
		return share{place: place, of: len(drainers), from: signal.Logs}
	}
	return share{}
}
