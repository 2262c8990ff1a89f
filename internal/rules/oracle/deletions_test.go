package oracle

import (
	"fmt"
	"slices"
	"time"

	"pail/internal/base/keys"
	"pail/internal/signal"
	"pail/internal/store/catalog"
)

// deletion takes an oven's samples of some times, also those that come later.
type deletion struct {
	at   time.Duration
	oven string
	span
}

func (w world) isDeleted(r row, by time.Duration) bool {
	return r.kind != line && slices.ContainsFunc(w.deletions, func(d deletion) bool {
		return d.at <= by && d.oven == r.oven && d.from <= r.at && r.at <= d.until
	})
}

func (r *run) delete(d deletion) {
	r.mu.Lock()
	defer r.mu.Unlock()
	next := &catalog.Checkpoint{Deletions: r.checkpoint.Load().Deletions, Stored: time.Now()}
	next.Deletions.Add(signal.Deletion{
		Tenant: tenant, Kind: signal.Metrics, Selectors: []string{fmt.Sprintf("heat{oven=%q}", d.oven)},
		Start: r.began.Add(d.from).UnixNano(), End: r.began.Add(d.until).UnixNano(), Keys: keys.All,
	})
	next.Deletions.Standing = next.DatedDeletions()
	r.checkpoint.Store(&catalog.Checkpoint{Deletions: next.Deletions}) // a new node would set its clock by Stored
	for _, c := range r.replicas {
		c.catchUp(r.commits)
		for place, row := range r.sent {
			if r.world.isDeleted(row, d.at) {
				c.stores[signal.Metrics].Void(c.applied[place])
			}
		}
	}
}
