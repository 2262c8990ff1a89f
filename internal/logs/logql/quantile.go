package logql

import (
	"cmp"
	"math"
	"math/bits"
	"slices"
)

// quantile interpolates between the two nearest of some values, which it reorders. NaN is the least, as in a sort.
func quantile(q float64, values []float64) float64 {
	switch {
	case math.IsNaN(q):
		return q
	case q < 0 || q > 1:
		return math.Copysign(math.Inf(1), q)
	}
	whole, weight := math.Modf(q * float64(len(values)-1))
	rank := int(whole)
	selectRank(values, rank)
	if weight == 0 {
		return values[rank]
	}
	return values[rank]*(1-weight) + slices.MinFunc(values[rank+1:], cmp.Compare[float64])*weight
}

// selectRank puts at one place the value that a sort would, with none greater before it and none less after it.
// Values that defeat its pivots are sorted, so it never takes much longer than that.
func selectRank(values []float64, rank int) {
	const few = 12
	for tries := 2 * bits.Len(uint(len(values))); len(values) > few && tries > 0; tries-- {
		ends := [3]float64{values[0], values[len(values)/2], values[len(values)-1]}
		slices.Sort(ends[:])
		lo, hi := partition(values, ends[1])
		switch {
		case rank < lo:
			values = values[:lo]
		case rank >= hi:
			values, rank = values[hi:], rank-hi
		default:
			return
		}
	}
	slices.Sort(values)
}

// partition leaves no value greater than a pivot, which must be among them, before lo, none less from hi on, and only equals between.
func partition(values []float64, pivot float64) (lo, hi int) {
	i, j := 0, len(values)-1
	for i <= j {
		for cmp.Less(values[i], pivot) {
			i++
		}
		for cmp.Less(pivot, values[j]) {
			j--
		}
		if i <= j {
			values[i], values[j] = values[j], values[i]
			i++
			j--
		}
	}
	return j + 1, i
}
