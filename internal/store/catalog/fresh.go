package catalog

import (
	"cmp"
	"context"
	"time"

	"pail/internal/base/refusal"
)

// confirmTimeout is how long a write waits to learn whether its tenant is still deleted.
const confirmTimeout = 2 * time.Second

// CheckOpen is Deletions.CheckOpen. Senders drop what that refuses, so it must be by a checkpoint that has just been read.
func (c *Catalog) CheckOpen(ctx context.Context, tenant string) error {
	if c.Current().Deletions.CheckOpen(tenant) == nil {
		return nil
	}
	return cmp.Or(c.HeedLifts(ctx), c.Current().Deletions.CheckOpen(tenant))
}

// HeedLifts returns nil once Current has every lift that had returned before the call. A lift waits for watchGap, so as a rule it costs nothing.
func (c *Catalog) HeedLifts(ctx context.Context) error {
	if !c.watch.away() {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, confirmTimeout)
	defer cancel()
	if _, err := c.Refresh(ctx); err != nil {
		return refusal.Unavailable.Errorf("this node cannot read whether the tenant's deletions still stand: try another")
	}
	return nil
}

// Unread returns how long ago the last read of the checkpoint that succeeded began.
func (c *Catalog) Unread() time.Duration {
	c.watch.mu.Lock()
	defer c.watch.mu.Unlock()
	return time.Since(c.watch.seen)
}
