package round

import (
	"context"
	"sync"
)

// Lock can be held by a few at once, and waited for with a context.
type Lock chan struct{}

// NewLock returns a lock that so many may hold at once.
func NewLock(holders int) Lock { return make(Lock, holders) }

// Take waits for the lock. If there is no error, release must follow.
func (l Lock) Take(ctx context.Context) (release func(), err error) {
	select {
	case l <- struct{}{}:
		return func() { <-l }, nil
	case <-ctx.Done():
		return nil, context.Cause(ctx)
	}
}

// Locks has a lock for each tenant.
type Locks struct{ locks sync.Map }

// Take takes a tenant's lock, which it makes for so many holders the first time.
func (t *Locks) Take(ctx context.Context, tenant string, holders int) (release func(), err error) {
	found, _ := t.locks.LoadOrStore(tenant, NewLock(holders))
	return found.(Lock).Take(ctx)
}
