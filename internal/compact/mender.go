package compact

import (
	"context"
	"log/slog"
	"slices"
	"sync/atomic"

	"pail/internal/base/keys"
	"pail/internal/base/round"
	"pail/internal/sched"
	"pail/internal/signal"
	"pail/internal/store/bucket"
	"pail/internal/store/catalog"
	"pail/internal/store/commit"
	"pail/internal/store/segment"
)

// holesAtOnce hides the bucket's delays. A restore can leave a hole for each of thousands of commits.
const holesAtOnce = 64

// Mender fills the checkpoint's holes. It reads their commits again and again, and writes
// the rows as blocks once that works: when the segment is restored, or pail repair has given it up.
type Mender struct {
	Proposer *Proposer
	// Mine says whether this node should mend the holes that begin in a shard. Any number may.
	Mine func(signal.Kind, catalog.Shard) bool
	Log  *slog.Logger
}

// Run mends until ctx ends.
func (m *Mender) Run(ctx context.Context) {
	for round.Rest(ctx, verdictWait) {
		if m.Pass(ctx) > 0 {
			_, _ = m.Proposer.Judged(ctx) // if that fails, a hole may be mended twice, and the second is rejected
		}
	}
}

// Pass tries each hole once, and returns how many it has proposed to mend.
func (m *Mender) Pass(ctx context.Context) int {
	ctx = sched.Unhurried(bucket.WithLimit(ctx, bucket.JobLimit))
	cp := m.Proposer.catalog.Current()
	holes := slices.DeleteFunc(slices.Clone(cp.Holes), func(h segment.Hole) bool {
		return !m.Mine(h.Kind, cp.ShardsIn(h.Kind, h.Keys)[0]) || !cp.Mendable(h)
	})
	var proposed atomic.Int64
	// What fails is still a hole, which the queries and the gauge report.
	_ = round.Each(ctx, holes, holesAtOnce, func(ctx context.Context, h segment.Hole) error {
		if m.mend(ctx, h, cp.Origin(h.Commit)) == nil {
			m.Log.Info("a damaged commit can be read again", "commit", h.Commit, "signal", h.Kind)
			proposed.Add(1)
		}
		return nil
	})
	return int(proposed.Load())
}

// memoryFor is about what it takes to make blocks of a record's rows of one signal.
func memoryFor(rec commit.Record, kind signal.Kind) int64 {
	const expansion = 8
	var unpacked int64
	for _, entry := range rec.Entries {
		index, _ := segment.DecodeIndex(entry) // the read reports what is damaged
		for _, s := range index.Sections {
			if s.Kind == kind {
				unpacked += expansion * s.Length
			}
		}
	}
	return unpacked + encodingBytes(unpacked)
}

func (m *Mender) mend(ctx context.Context, h segment.Hole, origin *signal.Origin) error {
	p := m.Proposer
	rec, err := commit.ReadSlot(ctx, p.client, h.Commit)
	if err != nil {
		return err
	}
	if rec.Fence { // a late one, so the hole is mended and its record swept
		return bucket.ErrNotFound
	}
	ctx, task := sched.Start(ctx, sched.KeepUp, "")
	defer task.End()
	if err := task.Reserve(ctx, memoryFor(rec, h.Kind)); err != nil {
		return err
	}
	var want segment.Ranges
	want[h.Kind] = []keys.Range{h.Keys}
	slice, err := segment.Read(ctx, p.client, rec, want)
	if err != nil {
		return err
	}
	for i := range slice[h.Kind] {
		slice[h.Kind][i].Origin = origin
	}
	return p.Propose(ctx, h.Kind, func(out signal.BlockSink) (catalog.Proposal, error) {
		return catalog.Proposal{Keys: h.Keys, Mends: &h.Commit}, p.flush(ctx, h.Kind, h.Keys, slice[h.Kind], out)
	})
}
