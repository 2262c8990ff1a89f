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

// KnowsLifts reports whether Current surely has every lift that has returned. A lift waits for watchGap, so as a rule it does.
func (c *Catalog) KnowsLifts() bool { return !c.watch.away() }

// HeedLifts returns nil once Current has every lift that had returned before the call.
func (c *Catalog) HeedLifts(ctx context.Context) error {
	if c.KnowsLifts() {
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
