package round

import (
	"cmp"
	"context"
)

// Each calls do with every item, some at once, until one call fails. It returns
// the first error, and only once all the calls have ended.
func Each[T any](ctx context.Context, items []T, atOnce int, do func(context.Context, T) error) error {
	return each(ctx, len(items), atOnce, func(ctx context.Context, i int) error { return do(ctx, items[i]) })
}

// Map is Each with all the items at once, and returns their results in order.
func Map[T, R any](ctx context.Context, items []T, do func(context.Context, T) (R, error)) ([]R, error) {
	results := make([]R, len(items))
	return results, each(ctx, len(items), len(items), func(ctx context.Context, i int) (err error) {
		results[i], err = do(ctx, items[i])
		return err
	})
}

// Turns bounds the calls that are under way. A semaphore.Weighted is one.
type Turns interface {
	Acquire(ctx context.Context, n int64) error
	Release(n int64)
}

// MapInTurns is Map for calls that share a bound with those of other callers. A call has no goroutine until it has its turn.
func MapInTurns[T, R any](ctx context.Context, items []T, turns Turns, do func(context.Context, T) (R, error)) ([]R, error) {
	Pause(ctx)
	if len(items) == 1 {
		if turns.Acquire(ctx, 1) != nil {
			return nil, context.Cause(ctx)
		}
		defer turns.Release(1)
		return Map(ctx, items, do)
	}
	results := make([]R, len(items))
	group, ctx := NewGroup(ctx)
	for i, item := range items {
		if turns.Acquire(ctx, 1) != nil {
			return nil, cmp.Or(group.Wait(), context.Cause(ctx))
		}
		group.Go(func() error {
			defer turns.Release(1)
			if ctx.Err() != nil {
				return context.Cause(ctx)
			}
			return Forked(ctx, func(ctx context.Context) (err error) {
				results[i], err = do(ctx, item)
				return err
			})
		})
	}
	return results, group.Wait()
}

func each(ctx context.Context, n, atOnce int, do func(context.Context, int) error) error {
	if n == 1 {
		return Try(func() error { return do(ctx, 0) })
	}
	if n > 1 {
		Pause(ctx)
	}
	group, ctx := NewGroup(ctx)
	group.SetLimit(atOnce)
	for i := range n {
		group.Go(func() error {
			if ctx.Err() != nil {
				return context.Cause(ctx)
			}
			return Forked(ctx, func(ctx context.Context) error { return do(ctx, i) })
		})
	}
	return group.Wait()
}
