package node

import (
	"context"

	"pail/internal/base/refusal"
	"pail/internal/signal"
)

var errLifted = refusal.Unavailable.Errorf("a deletion was lifted while the write was read: send it again")

// Standing implements api.Backend.
func (n *Node) Standing(tenant string, kind signal.Kind) signal.Standing {
	cp := n.catalog.Current()
	standing := signal.Standing{Version: cp.Deletions.Version, Upgraded: cp.Upgraded}
	for i := range cp.Deletions.Standing {
		if d := &cp.Deletions.Standing[i]; d.Tenant == tenant && d.Kind == kind {
			standing.Deletions = append(standing.Deletions, d.Deletion)
		}
	}
	return standing
}

// confirmDeletions makes sure that the deletions for which a write's rows were rejected still stand. No sender tries those rows again.
func (n *Node) confirmDeletions(ctx context.Context, seen signal.Standing, w signal.Write) error {
	if !w.MetDeletion {
		return nil
	}
	if err := n.catalog.HeedLifts(ctx); err != nil {
		return err
	}
	if n.catalog.Current().Deletions.Lifted[w.Kind] > seen.Version {
		return errLifted
	}
	return nil
}
