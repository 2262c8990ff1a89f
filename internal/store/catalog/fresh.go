package catalog

import (
	"context"
	"time"

	"pail/internal/base/refusal"
)

// confirmTimeout is how long a write waits to learn whether its tenant is still deleted.
const confirmTimeout = 2 * time.Second

// CheckOpen is Deletions.CheckOpen. Senders drop what that refuses, so it must be by a checkpoint that has just been read.
func (c *Catalog) CheckOpen(ctx context.Context, tenant string) error {
	if err := c.Current().Deletions.CheckOpen(tenant); err == nil || !c.watch.away() {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, confirmTimeout)
	defer cancel()
	cp, err := c.Refresh(ctx)
	if err != nil {
		return refusal.Unavailable.Errorf("the tenant %s was deleted, and this node cannot read whether it still is: try another", tenant)
	}
	return cp.Deletions.CheckOpen(tenant)
}

// Unread returns how long ago the last read of the checkpoint that succeeded began.
func (c *Catalog) Unread() time.Duration {
	c.watch.mu.Lock()
	defer c.watch.mu.Unlock()
	return time.Since(c.watch.seen)
}
