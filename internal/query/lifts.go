package query

import (
	"context"

	"pail/internal/base/round"
	"pail/internal/signal"
	"pail/internal/store/catalog"
	"pail/internal/store/commit"
)

// heedLifts returns nil once no deletion of this node's checkpoint can have been lifted before the owed commits.
// A token does not say which lifts its write follows. But one that the checkpoint holds, or that is timely, follows none that the checkpoint lacks.
func (r *Reader) heedLifts(ctx context.Context, q signal.Query, owed commit.Frontier) error {
	timely := r.timely.Load()
	cp := r.Catalog.Current()
	if !cp.Deletions.Reach(q.Tenant, q.Kind, q.Keys) {
		return nil
	}
	held := cp.Frontier(cp.Epoch)
	if timely != nil {
		held = held.Join(*timely)
	}
	if r.holds(held, cp.Floor, catalog.Snapshot{Frontier: owed}) {
		return nil
	}
	return r.Catalog.HeedLifts(ctx)
}

// NoteTimely runs until ctx ends. When the checkpoint goes unread, as in an outage, it notes the commits that this node has heard of
// while no lift that it has missed can have returned. Reads with their tokens then need no checkpoint.
func (r *Reader) NoteTimely(ctx context.Context) {
	for round.Rest(ctx, Staleness/4) {
		if len(r.Catalog.Current().Deletions.Standing) == 0 || r.Catalog.Unread() < Staleness/2 || !r.Catalog.KnowsLifts() {
			continue
		}
		if heard := r.Recent(ctx).Frontier; r.Catalog.KnowsLifts() {
			r.timely.Store(&heard)
		}
	}
}
