package columns

import (
	"context"
	"slices"

	"pail/internal/sched"
)

// Sort is slices.SortFunc for the rows of a block, which take long enough that it must give way to other work.
func Sort[T any](ctx context.Context, items []T, compare func(a, b T) int) (err error) {
	const comparesInPiece = 1 << 12
	compares := 0
	slices.SortFunc(items, func(a, b T) int {
		compares++
		if compares%comparesInPiece == 0 && err == nil {
			err = sched.Yield(ctx)
		}
		return compare(a, b)
	})
	return err
}
