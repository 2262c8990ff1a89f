package compact

import (
	"context"
	"errors"
	"log/slog"
	"slices"
	"sync"
	"time"

	"pail/internal/base/keys"
	"pail/internal/base/round"
	"pail/internal/sched"
	"pail/internal/signal"
	"pail/internal/store/bucket"
	"pail/internal/store/catalog"
	"pail/internal/store/commit"
	"pail/internal/store/segment"
)

// Batch is some epochs of several shards, in memory. It is implemented by shard.Batch.
type Batch interface {
	Epochs
	Release()
}

// Fallback is an ingester's part in compaction. It flushes and merges the shards that no query node holds.
// So while query nodes are away no backlog forms, and they return to tails of the usual length.
//
//  1. A few fit ingesters each have a share of the shards, which all compute from the roster (shareOf).
//  2. Once in each interval, at a moment of its own, each looks for shards of its share that are due.
//  3. It reads their commits from the bucket once for all of them, a batch at a time, and proposes each shard's blocks.
//  4. Beside that it merges, but only metrics while any shard's flushes are late.
//
// It keeps nothing from one turn to the next, and tells nobody what it does. It may race with a query node or another
// ingester, which wastes work and is safe: the checkpoint takes a flush only if that starts at the watermark.
// Writes go first. It has the priority of merges, and waits while this node is starved of CPU.
//
// A query node uses the same steps for a backlog that has formed all the same: see Drain.
//
// journal/no-backlog.md has the measurements, and the designs that lost.
type Fallback struct {
	Node     commit.NodeID
	Catalog  *catalog.Catalog
	Proposer *Proposer
	// Read is shard.Backlog.Read.
	Read func(ctx context.Context, cp *catalog.Checkpoint, shards [signal.Kinds][]catalog.Shard, maxBytes int64) (Batch, error)
	// Merger, which only Run needs, must have Merges as its Mine, and Defers as its Defers.
	Merger *Merger
	// Interval and MaxBytes are those of a Flusher.
	Interval time.Duration
	MaxBytes int64
	Log      *slog.Logger

	draining bool // it runs Drain, and not Run
}

// Run takes its turns until ctx ends.
func (f *Fallback) Run(ctx context.Context) {
	ctx = bucket.WithLimit(ctx, bucket.JobLimit)
	var merging sync.WaitGroup
	defer merging.Wait()
	merged := make(chan struct{})
	close(merged)
	for began := time.Now(); f.awaitTurn(ctx, began); {
		began = time.Now()
		if len(f.due(f.Catalog.Current())) == 0 {
			continue
		}
		if err := f.turn(ctx, f.due); err != nil && ctx.Err() == nil {
			f.Log.Warn("cannot flush in place of the query nodes", "err", err)
		}
		if isClosed(merged) {
			done := make(chan struct{})
			merged = done
			merging.Go(func() { f.merge(ctx, done) })
		}
	}
}

// awaitTurn sleeps until this node's first moment after its last turn began, and reports whether ctx is still live.
func (f *Fallback) awaitTurn(ctx context.Context, last time.Time) bool {
	mine := shareOf(f.Catalog.Roster(), f.Node)
	period := max(f.Interval, CheckpointInterval)
	return round.Sleep(ctx, time.Until(nextMoment(last, period, mine.phase())))
}

// Merges reports whether a shard's blocks are this node's to merge.
func (f *Fallback) Merges(kind signal.Kind, s catalog.Shard) bool {
	id := shardID{kind, s.Keys}
	return !f.held(id) && shareOf(f.Catalog.Roster(), f.Node).has(f.Catalog.Current(), id)
}

// Defers reports whether a merge should leave the CPU to flushes, on this node or on others that share its cores.
// Those of metrics go on, since they are cheap and shorten the query nodes' return.
func (f *Fallback) Defers(m Merge) bool {
	cp := f.Catalog.Current()
	return m.Kind != signal.Metrics && Late(cp.Epoch-cp.LowWatermark(), f.Interval)
}

// merge makes one pass, once the checkpoint shows what became of the last, and then closes done.
func (f *Fallback) merge(ctx context.Context, done chan<- struct{}) {
	defer close(done)
	_, err := f.Proposer.Judged(ctx)
	if err == nil && f.awaitSpareCPU(ctx, signal.Metrics) {
		_, err = f.Merger.Pass(sched.Unhurried(ctx))
	}
	if err != nil && ctx.Err() == nil {
		f.Log.Warn("a merge failed, and will be tried again", "err", err)
	}
}

// chain is the flushes of one shard in one turn. Each begins where the last ended, and does not wait for its verdict.
type chain struct {
	shardID
	starts []uint64 // the last is where the next begins
}

func (c *chain) next() uint64 { return c.starts[len(c.starts)-1] }

// due returns the shards that this node should flush now.
func (f *Fallback) due(cp *catalog.Checkpoint) (chains []*chain) {
	mine := shareOf(f.Catalog.Roster(), f.Node)
	for kind := range signal.Kinds {
		for _, s := range cp.Shards[kind] {
			id := shardID{kind, s.Keys}
			if !f.held(id) && time.Duration(cp.Epoch-s.Watermark)*CheckpointInterval > f.Interval/2 && mine.has(cp, id) {
				chains = append(chains, &chain{id, []uint64{s.Watermark}})
			}
		}
	}
	return chains
}

// held reports whether some query node serves a shard, or is loading it.
func (f *Fallback) held(id shardID) bool {
	holders := f.Catalog.Roster().Replicas(id.kind, id.keys)
	return len(holders.Serving)+len(holders.Loading) > 0
}

// turn flushes the shards that are due up to the stored checkpoint's epoch. A drainer
// stops after one batch, and looks again: shares change, and another node may have moved a watermark.
func (f *Fallback) turn(ctx context.Context, due func(*catalog.Checkpoint) []*chain) (failures error) {
	// Until the last turn has its verdict, another would only make garbage.
	if _, err := f.Proposer.Judged(ctx); err != nil {
		return err
	}
	cp, err := f.Catalog.Refresh(ctx)
	if err != nil {
		return err
	}
	for chains := due(cp); len(chains) > 0 && f.awaitSpareCPU(ctx, chains[0].kind); {
		var shards [signal.Kinds][]catalog.Shard
		for _, c := range chains {
			shards[c.kind] = append(shards[c.kind], catalog.Shard{Keys: c.keys, Watermark: c.next()})
		}
		batch, err := f.Read(ctx, cp, shards, f.MaxBytes)
		if err != nil {
			return errors.Join(failures, err)
		}
		chains = slices.DeleteFunc(chains, func(c *chain) bool {
			err := f.extend(ctx, cp, c, batch)
			if !errors.Is(err, errOvertaken) {
				failures = errors.Join(failures, err)
			}
			return err != nil || c.next() == cp.Epoch
		})
		batch.Release()
		if f.draining && failures == nil { // a shard that fails would be where every turn begins and ends
			break
		}
	}
	return failures
}

var errOvertaken = errors.New("another node has changed or taken the shard")

// extend proposes all that a batch has of one shard. The batch was read by the checkpoint began.
func (f *Fallback) extend(ctx context.Context, began *catalog.Checkpoint, c *chain, batch Epochs) error {
	if f.draining {
		batch = withoutHoles{batch}
	}
	for c.next() < began.Epoch && f.awaitSpareCPU(ctx, c.kind) {
		cp, err := f.Catalog.Refresh(ctx)
		if err != nil {
			return err
		}
		if s := cp.ShardsIn(c.kind, c.keys)[0]; s.Keys != c.keys || !slices.Contains(c.starts, s.Watermark) || cp.Rebuilt != began.Rebuilt {
			return errOvertaken
		}
		if !f.draining && f.held(c.shardID) {
			return errOvertaken
		}
		pace := ctx
		if !Late(cp.Epoch-c.next(), f.Interval) || sched.From(ctx).Starved() {
			pace = sched.Unhurried(ctx)
		}
		to, err := f.Proposer.proposeFlush(pace, batch, c.shardID, c.next(), f.MaxBytes)
		if errors.Is(err, errNotReady) {
			return nil // the next batch goes on
		}
		if err != nil {
			return err
		}
		c.starts = append(c.starts, to)
	}
	return context.Cause(ctx)
}

// withoutHoles fails a flush that would give up rows. A replica may still have them in its tail.
type withoutHoles struct{ Epochs }

func (w withoutHoles) Finished(ctx context.Context, kind signal.Kind, r keys.Range, from uint64, maxBytes int64,
	write func(context.Context, []signal.Chunk) error,
) (to uint64, holes segment.Holes, err error) {
	to, holes, err = w.Epochs.Finished(ctx, kind, r, from, maxBytes, write)
	if len(holes) > 0 {
		return from, nil, holes[0].Err()
	}
	return to, nil, err
}

// awaitSpareCPU waits while this node is starved or its writes wait for a core, and reports whether ctx is still live. Other processes
// then have its cores, and the scheduler cannot make this work give way to their writes.
//
// Those may be ingesters that flush metrics. A backlog of those would keep the rules waiting on the query nodes' return.
// So while they are late, work on another signal that has met a shortage waits for them, for two intervals at most.
func (f *Fallback) awaitSpareCPU(ctx context.Context, kind signal.Kind) bool {
	var starved time.Time
	for !f.draining { // reads wait for a drain, and a query node may be starved for good
		if s := sched.From(ctx); s.Starved() || s.Queued(sched.Fresh) {
			starved = time.Now()
		} else if kind == signal.Metrics || time.Since(starved) > 2*f.Interval || !f.unheldMetricsAreLate() {
			break
		}
		if !round.Sleep(ctx, CheckpointInterval) {
			break
		}
	}
	return ctx.Err() == nil
}

func (f *Fallback) unheldMetricsAreLate() bool {
	cp := f.Catalog.Current()
	return slices.ContainsFunc(cp.Shards[signal.Metrics], func(s catalog.Shard) bool {
		return Late(cp.Epoch-s.Watermark, f.Interval) && !f.held(shardID{signal.Metrics, s.Keys})
	})
}
