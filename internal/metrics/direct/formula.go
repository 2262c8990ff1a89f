package direct

import (
	"math"
	"time"

	"pail/internal/metrics/series"
)

// formula computes a PromQL function over some windows of a series, from a first one on, for a fraction
// of the cost of calling the engine's function. It gives the same bits. It declines any window
// that is out of the ordinary, with a result that is not finite. That of an empty window is absent.
// It declines none of a series whose values are series.Modest.
type formula func(c *series.Columns, w *windows, first int, results []float64)

// formulaOf returns the formula of a function, or nil. A sparse one looks only at the ends of most windows.
func formulaOf(function string, width time.Duration) (f formula, sparse bool) {
	switch function {
	case "rate":
		return growth(width.Seconds()).compute, true
	case "increase":
		return growth(1).compute, true
	case "delta":
		return differences, true
	case "idelta":
		return lastDifferences, true
	case "changes":
		return changes, false
	case "present_over_time":
		return presences, true
	case "count_over_time":
		return counts, true
	case "sum_over_time":
		return sums, false
	case "avg_over_time":
		return means, false
	case "max_over_time":
		return extremes(1), false
	case "min_over_time":
		return extremes(-1), false
	case "last_over_time":
		return lasts, true
	case "irate":
		return lastRates, true
	case "resets":
		return falls, true
	}
	return nil, false
}

// each sets the result of each window that is not empty, given the places of its first and last samples.
func (w *windows) each(from int, results []float64, result func(first, last int32) float64) {
	firsts, lasts := w.firsts[from:][:len(results)], w.lasts[from:][:len(results)]
	for i := range results {
		if results[i] = absent; firsts[i] <= lasts[i] {
			results[i] = result(firsts[i], lasts[i])
		}
	}
}

func counts(_ *series.Columns, w *windows, from int, results []float64) {
	w.each(from, results, func(first, last int32) float64 { return float64(last - first + 1) })
}

func presences(_ *series.Columns, w *windows, from int, results []float64) {
	w.each(from, results, func(_, _ int32) float64 { return 1 })
}

func sums(c *series.Columns, w *windows, from int, results []float64) {
	values := c.Values()
	if running, base := w.runningSums(values, from, len(results)); running != nil {
		w.each(from, results, func(first, last int32) float64 { return float64(running[last+1-base] - running[first-base]) })
		return
	}
	w.each(from, results, func(first, last int32) float64 {
		sum, lost := total(values[first : last+1])
		return sum + lost
	})
}

func means(c *series.Columns, w *windows, from int, results []float64) {
	values := c.Values()
	if running, base := w.runningSums(values, from, len(results)); running != nil {
		w.each(from, results, func(first, last int32) float64 {
			return float64(running[last+1-base]-running[first-base]) / float64(last-first+1)
		})
		return
	}
	w.each(from, results, func(first, last int32) float64 {
		sum, lost := total(values[first : last+1])
		count := float64(last - first + 1)
		return sum/count + lost/count
	})
}

func extremes(sign float64) formula {
	return func(c *series.Columns, w *windows, from int, results []float64) {
		values := c.Values()
		greatest, base, reach := w.runningExtremes(values, from, len(results), sign)
		w.each(from, results, func(first, last int32) float64 {
			if greatest != nil && last-first+1 >= reach {
				return fromOrdered(max(greatest[first-base], greatest[last+1-reach-base])) * sign
			}
			best := values[first] * sign
			for _, f := range values[first : last+1] {
				if f*sign > best {
					best = f * sign
				}
			}
			return best * sign
		})
	}
}

func changes(c *series.Columns, w *windows, from int, results []float64) {
	w.countPairs(c.Values(), from, results, func(a, b float64) bool { return a != b && !(math.IsNaN(a) && math.IsNaN(b)) })
}

func lasts(c *series.Columns, w *windows, from int, results []float64) {
	values := c.ValuesAt(w.lasts[from:][:len(results)])
	w.each(from, results, func(_, last int32) float64 { return values[last] })
}

// lastTwo returns values of which the last two of some windows are set.
func (w *windows) lastTwo(c *series.Columns, from, count int) []float64 {
	if !c.Packed() {
		return c.Values()
	}
	places := w.lasts[from:][:count]
	shift := func(by int32) {
		for i := range places {
			places[i] += by
		}
	}
	shift(-1)
	c.ValuesAt(places)
	shift(1)
	return c.ValuesAt(places)
}

func lastDifferences(c *series.Columns, w *windows, from int, results []float64) {
	values := w.lastTwo(c, from, len(results))
	w.each(from, results, func(first, last int32) float64 {
		if first == last {
			return absent
		}
		return values[last] - values[last-1]
	})
}

func lastRates(c *series.Columns, w *windows, from int, results []float64) {
	values, times := w.lastTwo(c, from, len(results)), w.times
	w.each(from, results, func(first, last int32) float64 {
		if first == last {
			return absent
		}
		grown := values[last] - values[last-1]
		if grown < 0 {
			grown = values[last]
		}
		return grown / seconds(times[last]-times[last-1])
	})
}

func falls(c *series.Columns, w *windows, from int, results []float64) {
	if c.Traits&series.Rising != 0 {
		w.each(from, results, func(_, _ int32) float64 { return 0 })
		return
	}
	w.countPairs(c.Values(), from, results, func(a, b float64) bool { return b < a })
}

// Finite reports whether f is neither infinite nor NaN.
func Finite(f float64) bool { return f-f == 0 } //nolint:staticcheck // it is NaN for those

// AddExactly returns a + b, and what rounding took from it (Knuth's two-sum).
func AddExactly(a, b float64) (sum, lost float64) {
	sum = a + b
	fromB := sum - a
	return sum, (a - (sum - fromB)) + (b - fromB)
}

// total takes at least one value.
func total(values []float64) (sum, lost float64) {
	sum += values[0]
	for _, f := range values[1:] {
		var more float64
		sum, more = AddExactly(sum, f)
		lost += more
	}
	return sum, lost
}
