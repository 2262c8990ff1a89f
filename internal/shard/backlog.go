package shard

import (
	"context"
	"errors"
	"log/slog"

	"github.com/prometheus/client_golang/prometheus"

	"pail/internal/base/keys"
	"pail/internal/sched"
	"pail/internal/signal"
	"pail/internal/store/bucket"
	"pail/internal/store/catalog"
	"pail/internal/store/commit"
	"pail/internal/store/segment"
)

// flushPayer gives a Batch's flushes a memory account of their own, so that they never queue behind a long merge. No tenant has this name.
const flushPayer = "/flush"

// mostBatched is about how many commits a Batch may have, so that watermarks move every few seconds however small the rows are.
const mostBatched = 4 * readAhead

var errBatchFull = errors.New("the batch is full")

// Backlog reads the commits that are not yet in blocks, for flushes that have no replica.
type Backlog struct {
	committed
	account *sched.Account
}

// NewBacklog returns a Backlog whose memory counts against the scheduler of life.
func NewBacklog(life context.Context, client *bucket.Client, cat *catalog.Catalog, log *slog.Logger, registerer prometheus.Registerer) *Backlog {
	return &Backlog{
		committed: committed{client: client, catalog: cat, log: log, onSwept: func() {}, read: segment.ReadCounter(registerer, "backlog")},
		account:   sched.From(life).Account("tails"),
	}
}

// Batch is some epochs of several shards, which were read together. The shards of a store lie side
// by side in every segment, so one ranged get of each commit serves all that are neighbours.
type Batch struct {
	*Backlog
	cp      *catalog.Checkpoint
	end     uint64 // its last epoch
	commits map[commit.ID]salvaged
	bytes   int64
}

// Read returns the oldest epochs of cp that some shards have after their watermarks: as many as fit in
// a task's memory, and at least one. Of an epoch that alone is too large, each shard's flush reads the rest.
// It has about maxBytes on their way at a time. The caller must release the batch.
func (b *Backlog) Read(ctx context.Context, cp *catalog.Checkpoint, shards [signal.Kinds][]catalog.Shard, maxBytes int64) (*Batch, error) {
	batch := &Batch{Backlog: b, cp: cp, end: cp.Epoch, commits: map[commit.ID]salvaged{}}
	for _, ofKind := range shards {
		for _, s := range ofKind {
			batch.end = min(batch.end, s.Watermark)
		}
	}
	room := min(sched.From(ctx).TaskBytes(), max(b.account.Room(), maxBytes))
	var ids []commit.ID
	epochOf, wants := map[commit.ID]uint64{}, map[uint64]segment.Ranges{}
	first := batch.end + 1
	for batch.end < cp.Epoch && len(ids) < mostBatched {
		batch.end++
		wants[batch.end] = unflushedIn(shards, batch.end)
		for _, id := range commitsOf(cp, batch.end) {
			ids = append(ids, id)
			epochOf[id] = batch.end
		}
	}
	err := b.readAll(ctx, ids, func(id commit.ID) segment.Ranges { return wants[epochOf[id]] }, maxBytes, func(c salvaged) error {
		if batch.keep(c); batch.bytes > room {
			batch.end = max(epochOf[c.id]-1, first)
			return errBatchFull
		}
		return nil
	})
	if err != nil && !errors.Is(err, errBatchFull) {
		batch.Release()
		return nil, err
	}
	return batch, nil
}

// unflushedIn returns the keys of those shards whose blocks lack an epoch.
func unflushedIn(shards [signal.Kinds][]catalog.Shard, epoch uint64) (want segment.Ranges) {
	for kind, ofKind := range shards {
		for _, s := range ofKind {
			if s.Watermark < epoch {
				want[kind] = append(want[kind], s.Keys)
			}
		}
	}
	return want
}

func (b *Batch) keep(c salvaged) {
	b.commits[c.id] = c
	var size int64
	for _, chunks := range c.rows {
		size += sizeOf(chunks)
	}
	b.bytes += size
	b.account.Add(size)
}

// Release gives back the batch's memory.
func (b *Batch) Release() {
	b.account.Add(-b.bytes)
	b.bytes = 0
	b.commits = nil
}

// Finished is Server.Finished for one of the batch's shards, from the watermark that Read was given or a later one.
// It runs at the priority of merges, and so takes only the cores that writes leave.
func (b *Batch) Finished(ctx context.Context, kind signal.Kind, span keys.Range, from uint64, maxBytes int64,
	write func(context.Context, []signal.Chunk) error,
) (to uint64, holes segment.Holes, err error) {
	if from >= b.end || b.catalog.Current().Rebuilt != b.cp.Rebuilt { // after a repair, the same epochs may mean other commits
		return from, nil, nil
	}
	ctx, task := sched.Start(ctx, sched.Merge, flushPayer)
	defer task.End()
	if err := task.ReserveAll(ctx, flushMemory(ctx, min(b.bytes, maxBytes))); err != nil {
		return from, nil, err
	}
	inMemory := func(ids []commit.ID) (found []held, rest []commit.ID) {
		for _, id := range ids {
			if c, ok := b.commits[id]; ok {
				found = append(found, held{id, c.rows[kind], c.holes})
			} else {
				rest = append(rest, id)
			}
		}
		return found, rest
	}
	job := &flush{committed: &b.committed, kind: kind, keys: span, maxBytes: maxBytes, write: write, inMemory: inMemory}
	return job.run(ctx, b.cp, from, b.end)
}
