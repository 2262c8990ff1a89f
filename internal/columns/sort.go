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

// SortNumbers sorts numbers that are in the order of their lowest bits already. It keeps memory in spare.
func SortNumbers(numbers []uint64, spare *[]uint64, lowBits int) {
	const digitBits, few = 10, 256
	if len(numbers) <= few {
		slices.Sort(numbers)
		return
	}
	*spare = sized(*spare, len(numbers))
	from, to := numbers, *spare
	for shift := uint(lowBits); shift < 64; shift += digitBits {
		var starts [1 << digitBits]uint32
		for _, n := range from {
			starts[n>>shift%(1<<digitBits)]++
		}
		sum := uint32(0)
		for digit, count := range starts {
			starts[digit] = sum
			sum += count
		}
		for _, n := range from {
			start := &starts[n>>shift%(1<<digitBits)]
			to[*start] = n
			*start++
		}
		from, to = to, from
	}
	copy(numbers, from)
}
