package compact

import (
	"context"
	"log/slog"

	"pail/internal/base/keys"
	"pail/internal/base/round"
	"pail/internal/signal"
	"pail/internal/store/bucket"
	"pail/internal/store/catalog"
	"pail/internal/store/commit"
	"pail/internal/store/segment"
)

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
	for round.Sleep(ctx, verdictWait) {
		if m.Pass(ctx) > 0 {
			_, _ = m.Proposer.Judged(ctx) // if that fails, a hole may be mended twice, and the second is rejected
		}
	}
}

// Pass tries each hole once, and returns how many it has proposed to mend.
func (m *Mender) Pass(ctx context.Context) (proposed int) {
	ctx = bucket.WithLimit(ctx, bucket.JobLimit)
	cp := m.Proposer.catalog.Current()
	for _, h := range cp.Holes {
		if !m.Mine(h.Kind, cp.ShardsIn(h.Kind, h.Keys)[0]) || !cp.Mendable(h) {
			continue
		}
		if m.mend(ctx, h, cp.Origin(h.Commit)) == nil { // or else it is still a hole, which the queries and the gauge report
			m.Log.Info("a damaged commit can be read again", "commit", h.Commit, "signal", h.Kind)
			proposed++
		}
	}
	return proposed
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
