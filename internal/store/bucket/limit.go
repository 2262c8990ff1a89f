package bucket

import (
	"context"
	"time"
)

// Limit says when a single call of a Client gives up. A job whose length depends on the
// data takes a Limit instead of a deadline, so it ends if the store is gone, and never for being long.
type Limit struct {
	// Timeout is how long a call may take, besides the time to move its bytes slowly. Zero is for ever.
	Timeout time.Duration
	// Failures is how many of its attempts may fail, for a caller with a backoff of its own. Zero is any number.
	Failures int
}

// JobLimit suits work in the background.
var JobLimit = Limit{Timeout: 20 * time.Second}

type limitKey struct{}

// WithLimit returns a context under which each call keeps to a limit.
func WithLimit(ctx context.Context, limit Limit) context.Context {
	return context.WithValue(ctx, limitKey{}, limit)
}

// Limited returns a context for waiting on another's call of some size, which ends when a call of one's own would.
func Limited(ctx context.Context, size int64) (context.Context, context.CancelFunc) {
	ctx, cancel, _ := limited(ctx, size)
	return ctx, cancel
}

// limited returns the context of one call that moves size bytes, and its limit.
func limited(ctx context.Context, size int64) (context.Context, context.CancelFunc, Limit) {
	limit, _ := ctx.Value(limitKey{}).(Limit)
	if limit.Timeout == 0 {
		return ctx, func() {}, limit
	}
	ctx, cancel := context.WithTimeout(ctx, limit.Timeout+transferTime(size, deadSpeed))
	return ctx, cancel, limit
}
