package direct

import (
	"math"
	"math/bits"
	"slices"
)

// The windows of most graphs overlap, so a formula that goes through each looks at every sample several times.
// These functions go through the samples once, and leave in the windows' scratch what each window needs.

// shared returns the values of some windows and the place of the first, if each is in several windows.
// It makes the scratch one longer than those. A sweep's portions keep that small.
func (w *windows) shared(values []float64, from, count int) (own []float64, base int32) {
	const fewWindows = 8
	if count < fewWindows || w.stops.Step == 0 || w.width < 2*w.stops.Step {
		return nil, 0
	}
	base = w.firsts[from]
	own = values[base : w.lasts[from+count-1]+1]
	w.scratch = slices.Grow(w.scratch[:0], len(own)+1)[:len(own)+1]
	return own, base
}

// runningSums returns the sum of the values before each place from base on. It returns
// nil unless they are whole numbers, and so small that adding up a window rounds nothing.
func (w *windows) runningSums(values []float64, from, count int) (running []int64, base int32) {
	own, base := w.shared(values, from, count)
	if len(own) == 0 {
		return nil, 0
	}
	limit := int64(1) << 53 >> bits.Len(uint(w.longest))
	var sum int64
	w.scratch[0] = 0
	after := w.scratch[1:][:len(own)]
	for i, f := range own {
		whole := int64(f)
		if float64(whole) != f || uint64(whole+limit) > uint64(2*limit) {
			return nil, 0
		}
		sum += whole
		after[i] = sum
	}
	return w.scratch, base
}

// runningExtremes returns, for each place from base on, the greatest of so many values from there, times a sign. Two such reaches
// cover the longest window. It returns nil if there is a value whose place in an order depends on the way of comparing.
func (w *windows) runningExtremes(values []float64, from, count int, sign float64) (greatest []int64, base, reach int32) {
	own, base := w.shared(values, from, count)
	if len(own) == 0 {
		return nil, 0, 0
	}
	greatest = w.scratch[:len(own)]
	for i, f := range own {
		if isUnordered(f) {
			return nil, 0, 0
		}
		greatest[i] = toOrdered(f * sign)
	}
	for reach = 1; 2*int(reach) < w.longest && int(reach) < len(own); reach *= 2 {
		later := greatest[reach:]
		earlier := greatest[:len(later)]
		for i, n := range later {
			earlier[i] = max(earlier[i], n)
		}
	}
	return greatest, base, reach
}

// toOrdered returns an integer that compares as a float does, since the greater of two integers takes no branch.
func toOrdered(f float64) int64 { return flipNegative(int64(math.Float64bits(f))) }

func fromOrdered(n int64) float64 { return math.Float64frombits(uint64(flipNegative(n))) }

func flipNegative(n int64) int64 { return n ^ n>>63&math.MaxInt64 }

// countPairs gives each window the number of its neighbouring values that pass a test.
func (w *windows) countPairs(values []float64, from int, results []float64, counts func(a, b float64) bool) {
	own, base := w.shared(values, from, len(results))
	if len(own) == 0 {
		w.each(from, results, func(first, last int32) (count float64) {
			for at := first; at < last; at++ {
				if counts(values[at], values[at+1]) {
					count++
				}
			}
			return count
		})
		return
	}
	running := w.scratch[:len(own)]
	running[0] = 0
	var count int64
	for i := 1; i < len(own); i++ {
		if counts(own[i-1], own[i]) {
			count++
		}
		running[i] = count
	}
	w.each(from, results, func(first, last int32) float64 { return float64(running[last-base] - running[first-base]) })
}
