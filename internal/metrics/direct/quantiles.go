package direct

import (
	"math"
	"math/bits"
	"slices"

	"pail/internal/metrics/series"
)

// quantiles is the formula of quantile_over_time. It finds the two values that it needs without sorting the rest.
func quantiles(q float64) formula {
	return func(c *series.Columns, w *windows, from int, results []float64) {
		values := c.Values()
		own := make([]float64, 0, w.longest)
		w.each(from, results, func(first, last int32) float64 {
			if own = append(own[:0], values[first:last+1]...); slices.ContainsFunc(own, isUnordered) {
				return math.NaN()
			}
			rank, weight := math.Modf(q * float64(len(own)-1))
			lower := int(rank)
			if putInPlace(own, lower); weight == 0 {
				return own[lower]
			}
			return own[lower]*(1-weight) + slices.Min(own[lower+1:])*weight
		})
	}
}

// isUnordered reports whether it depends on the way of sorting where a value ends up.
func isUnordered(f float64) bool { return math.IsNaN(f) || math.Float64bits(f) == 1<<63 }

// putInPlace gives one place the value that sorting would, with none greater before it and none less after it.
func putInPlace(values []float64, place int) {
	const few = 12
	for tries := 2 * bits.Len(uint(len(values))); tries > 0 && len(values) > few; tries-- {
		pivot := values[len(values)/2]
		low, high := 0, len(values)-1
		for low <= high {
			for values[low] < pivot {
				low++
			}
			for values[high] > pivot {
				high--
			}
			if low <= high {
				values[low], values[high] = values[high], values[low]
				low, high = low+1, high-1
			}
		}
		switch {
		case place <= high:
			values = values[:high+1]
		case place >= low:
			values, place = values[low:], place-low
		default:
			return
		}
	}
	slices.Sort(values)
}
