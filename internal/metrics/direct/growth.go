package direct

import (
	"math"
	"slices"

	"pail/internal/metrics/series"
)

// growth is that of a counter, divided by so many seconds. PromQL stretches it to an edge of the window
// that is near, by half a gap between samples towards one that is far, and never back past zero.
type growth float64

func (g growth) compute(c *series.Columns, w *windows, from int, results []float64) {
	if c.Traits&series.Rising == 0 {
		g.computeWithResets(c.Values(), w, from, results)
		return
	}
	firsts, lasts, factors := g.prepare(w, from, len(results))
	c.ValuesAt(firsts)
	values := c.ValuesAt(lasts)
	for i := 0; i < len(results); i++ {
		if i += stretchAll(results[i:], values, firsts[i:], lasts[i:], factors[i:]); i == len(results) {
			break
		}
		start := values[firsts[i]]
		grown := values[lasts[i]] - start
		results[i] = grown * g.factor(w.spacing(from+i), start/grown)
	}
}

// stretchAll sets results up to the first whose counter was lately zero, and returns how many. It calls nothing, and so stays in registers.
func stretchAll(results, values []float64, firsts, lasts []int32, factors []float64) int {
	firsts, lasts, factors = firsts[:len(results)], lasts[:len(results)], factors[:len(results)]
	for i := range results {
		first, last := firsts[i], lasts[i]
		if last <= first {
			results[i] = absent
			continue
		}
		start := values[first]
		grown := values[last] - start
		if wasLatelyZero(start, grown) {
			return i
		}
		results[i] = grown * factors[i]
	}
	return len(results)
}

// wasLatelyZero is false if a counter stood twice as high as it grew, since the stretch is at most 1.1 spans.
func wasLatelyZero(start, grown float64) bool { return start < 2*grown && start >= 0 }

func (g growth) computeWithResets(values []float64, w *windows, from int, results []float64) {
	firsts, lasts, factors := g.prepare(w, from, len(results))
	var checked, fall int32 // of the values up to checked, fall is the last that is below the one before it
	for i := range results {
		first, last := firsts[i], lasts[i]
		if last <= first {
			results[i] = absent
			continue
		}
		start := values[first]
		grown := values[last] - start
		for checked = max(checked, first); checked < last; checked++ {
			if values[checked+1] < values[checked] {
				fall = checked + 1
			}
		}
		for at := first; at < fall; at++ {
			if values[at+1] < values[at] {
				grown += values[at]
			}
		}
		if results[i] = grown * factors[i]; wasLatelyZero(start, grown) {
			results[i] = grown * g.factor(w.spacing(from+i), start/grown)
		}
	}
}

// differences is the formula of delta, which is stretched as an increase is, but knows neither resets nor zero.
func differences(c *series.Columns, w *windows, from int, results []float64) {
	firsts, lasts, factors := growth(1).prepare(w, from, len(results))
	c.ValuesAt(firsts)
	values := c.ValuesAt(lasts)
	for i := range results {
		if results[i] = absent; firsts[i] < lasts[i] {
			results[i] = (values[lasts[i]] - values[firsts[i]]) * factors[i]
		}
	}
}

// prepare returns some windows with their factors.
func (g growth) prepare(w *windows, from, count int) (firsts, lasts []int32, factors []float64) {
	if len(w.factors) == 0 {
		w.factors = slices.Grow(w.factors, len(w.firsts))[:len(w.firsts)]
		known := min(w.alike+1, w.unlike)
		g.fillFactors(w, 0, known)
		if known < w.unlike {
			fill(w.factors[known:w.unlike], w.factors[w.alike])
		}
		g.fillFactors(w, w.unlike, len(w.factors))
	}
	return w.firsts[from:][:count], w.lasts[from:][:count], w.factors[from:][:count]
}

// spacing says where a window's samples lie, in milliseconds.
type spacing struct{ gaps, span, before, after int64 }

func (w *windows) spacing(i int) spacing {
	first, last, stop := w.times[w.firsts[i]], w.times[w.lasts[i]], w.stop(i)
	return spacing{int64(w.lasts[i] - w.firsts[i]), last - first, first - stop + w.width, stop - last}
}

// fillFactors finds those for a counter that was not zero just before its window. With regular scrapes, each is the one before.
func (g growth) fillFactors(w *windows, from, end int) {
	for i := from; i < end; i++ {
		if w.width < maxQuickMillis {
			i += g.fillNearFactors(w, i, end)
		}
		if i < end && w.firsts[i] < w.lasts[i] {
			w.factors[i] = g.factor(w.spacing(i), math.Inf(1))
		}
	}
}

// fillNearFactors does so up to the first window whose samples are far from an edge, and returns for how many. It calls nothing.
func (g growth) fillNearFactors(w *windows, from, end int) int {
	factors := w.factors[from:end]
	firsts, lasts, times := w.firsts[from:][:len(factors)], w.lasts[from:][:len(factors)], w.times
	step, width := w.stops.Step, w.width
	stop := w.stop(from) - step
	var knownSpan, knownAfter int64
	var factor float64
	for i := range factors {
		stop += step
		first, last := firsts[i], lasts[i]
		if last <= first {
			continue
		}
		span, after := times[last]-times[first], stop-times[last]
		at := spacing{int64(last - first), span, width - span - after, after}
		if !at.nearBothEdges() {
			return i
		}
		if (span^knownSpan)|(after^knownAfter) != 0 {
			length := quickSeconds(span)
			factor = (length + quickSeconds(at.before) + quickSeconds(after)) / length / float64(g)
			knownSpan, knownAfter = span, after
		}
		factors[i] = factor
	}
	return len(factors)
}

// nearBothEdges reports whether neither is more than a usual gap and a sixteenth away. PromQL allows a tenth.
func (at spacing) nearBothEdges() bool { return max(at.before, at.after)*at.gaps <= at.span+at.span>>4 }

// factor is told how many spans before its first sample the counter was zero.
func (g growth) factor(at spacing, sinceZero float64) float64 {
	span, before, after := seconds(at.span), seconds(at.before), seconds(at.after)
	if !at.nearBothEdges() {
		gap := span / float64(at.gaps)
		if before >= gap*1.1 {
			before = gap / 2
		}
		if after >= gap*1.1 {
			after = gap / 2
		}
	}
	if toZero := float64(span * sinceZero); toZero < before {
		before = toZero
	}
	return (span + before + after) / span / float64(g)
}

// seconds has the bits of dividing by 1000. The time is not negative.
func seconds(millis int64) float64 {
	if millis < maxQuickMillis {
		return quickSeconds(millis)
	}
	return float64(millis) / 1000
}

const maxQuickMillis = 1 << 32

// quickSeconds needs no division. The first product is exact, since its factor has 21 bits. The second is off by
// 2^-73 of the sum, and no whole number of thousandths is nearer than 2^-64 of itself to where rounding tips.
func quickSeconds(millis int64) float64 {
	const high = 1073742.0 / (1 << 30)
	f := float64(millis)
	return f*high + f*(0.001-high)
}
