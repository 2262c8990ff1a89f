package round

import "context"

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
