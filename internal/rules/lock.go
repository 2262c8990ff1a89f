package rules

import "context"

// lock can be held by a few at once, and waited for with a context.
type lock chan struct{}

func newLock(holders int) lock { return make(lock, holders) }

func (l lock) take(ctx context.Context) (release func(), err error) {
	select {
	case l <- struct{}{}:
		return func() { <-l }, nil
	case <-ctx.Done():
		return nil, context.Cause(ctx)
	}
}
