package fleet

import "math"

// This file is PromQL's functions, over the scrapes that an evaluation has chosen. No result is negative.

func (e *evaluation) hasResult() bool {
	switch n := len(e.chosen); e.function {
	case "rate", "increase", "irate":
		return n > 1
	case "":
		return n > 0 && !e.scrapes[e.chosen[n-1]].marker
	default:
		return n > 0
	}
}

// value returns one series' n-th chosen sample.
func (e *evaluation) value(series, n int) float64 { return e.values[e.chosen[n]*len(e.groups)+series] }

// apply computes the function over one series' chosen samples.
func (e *evaluation) apply(series int, at int64) float64 {
	count := len(e.chosen)
	switch e.function {
	case "count_over_time":
		return float64(count)
	case "", "last_over_time":
		return e.value(series, count-1)
	case "rate":
		return e.increase(series, at) / (float64(e.windowMs) / secondMillis)
	case "increase":
		return e.increase(series, at)
	case "irate":
		growth := e.value(series, count-1)
		if before := e.value(series, count-2); before <= growth {
			growth -= before
		}
		return growth / (float64(e.scrapes[e.chosen[count-1]].ms-e.scrapes[e.chosen[count-2]].ms) / secondMillis)
	case "sum_over_time", "avg_over_time":
		sum := 0.0
		for n := range count {
			sum += e.value(series, n)
		}
		if e.function == "avg_over_time" {
			return sum / float64(count)
		}
		return sum
	}
	return e.fold(series)
}

// fold computes the functions that compare samples.
func (e *evaluation) fold(series int) float64 {
	least, most, changes, resets := math.Inf(1), 0.0, 0.0, 0.0
	for n := range e.chosen {
		before, value := e.value(series, max(0, n-1)), e.value(series, n)
		least, most = min(least, value), max(most, value)
		if value != before {
			changes++
		}
		if value < before {
			resets++
		}
	}
	switch e.function {
	case "min_over_time":
		return least
	case "max_over_time":
		return most
	case "changes":
		return changes
	}
	return resets
}

// increase stretches a counter's growth to an edge of the window that is near, by
// half a gap towards one that is far, and never back past where the counter was zero.
func (e *evaluation) increase(series int, at int64) float64 {
	last := len(e.chosen) - 1
	base := e.value(series, 0)
	growth := e.value(series, last) - base
	for n := 0; n < last && e.in.crashEvery > 0; n++ {
		if before := e.value(series, n); e.value(series, n+1) < before {
			growth += before
		}
	}
	if growth == 0 {
		return 0
	}
	firstMs, lastMs := e.scrapes[e.chosen[0]].ms, e.scrapes[e.chosen[last]].ms
	span := float64(lastMs-firstMs) / secondMillis
	gap := span / float64(last)
	reach := func(ms int64) float64 {
		if distance := float64(ms) / secondMillis; distance < gap*1.1 {
			return distance
		}
		return gap / 2
	}
	before := min(reach(firstMs-(at-e.windowMs)), span*base/growth)
	return growth * (span + before + reach(at-lastMs)) / span
}
