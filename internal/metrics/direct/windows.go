package direct

import (
	"math"
	"slices"
	"sync"

	"pail/internal/metrics/series"
)

// windows is the ranges of a grid's steps in one series after another. They are found anew only for another rhythm.
type windows struct {
	stops Grid // where each ends. It is closed there, and open at its start
	width int64

	of     *series.Columns
	rhythm uint64
	times  []int64
	// There is one for each step from the series' first sample until its last has left.
	firstStep int
	// Each has the samples from its first to its last. In an empty one, the last is before the first.
	firsts, lasts []int32
	longest       int // of them, in samples
	// In the windows from alike up to unlike, the samples lie at the same distances from the edges. There may be more such.
	alike, unlike int
	// factors is empty until a formula fills it.
	factors []float64
	scratch []int64 // of a formula
}

// windowBytes is the memory of a step.
const windowBytes = 16

var idleWindows = sync.Pool{New: func() any { return new(windows) }}

func newWindows(stops Grid, width int64) *windows {
	w := idleWindows.Get().(*windows)
	w.stops, w.width = stops, width
	return w
}

// release keeps only what the next query need not pay for.
func (w *windows) release() {
	const fewSteps = 1000
	if max(cap(w.firsts), cap(w.scratch)) <= fewSteps {
		w.of, w.times = nil, nil
		idleWindows.Put(w)
	}
}

func (w *windows) stop(i int) int64 { return w.stops.at(w.firstStep + i) }

// find moves on to the first samples of a series, at least one.
func (w *windows) find(c *series.Columns, samples int, memory *account) error {
	if w.of == c && w.rhythm == c.Rhythm && len(w.times) == samples {
		return nil
	}
	times := c.Times[:samples]
	w.of, w.rhythm, w.times = c, c.Rhythm, times
	w.firstStep = w.stops.from(times[0])
	steps := w.stops.from(times[samples-1]+w.width) - w.firstStep
	err := resize(&w.firsts, 2*steps, windowBytes/2, memory)
	w.firsts, w.lasts = w.firsts[:steps], w.firsts[steps:]
	w.factors = w.factors[:0]
	w.alike, w.unlike = 0, 0
	if c.Interval > 0 && w.stops.Step%c.Interval == 0 {
		w.findInStep(c.Interval)
		return err
	}
	interval := usualSpacing(times, c.Traits)
	countUpTo(w.lasts, times, w.stop(0), w.stops.Step, interval)
	apart := steps
	if w.width%w.stops.Step == 0 { // each begins where an earlier one ends
		apart = int(min(w.width/w.stops.Step, int64(steps)))
	}
	countUpTo(w.firsts[:apart], times, w.stop(0)-w.width, w.stops.Step, interval)
	copy(w.firsts[apart:], w.lasts)
	var longest int32
	firsts, lasts := w.firsts[:len(w.lasts)], w.lasts
	for i, end := range lasts {
		longest = max(longest, end-firsts[i])
		lasts[i] = end - 1
	}
	w.longest = int(longest)
	return err
}

// findInStep is for samples that are exactly an interval apart, of which a step is a multiple. It looks at none but the first.
func (w *windows) findInStep(interval int64) {
	samples, stride := int64(len(w.times)), w.stops.Step/interval
	firsts, lasts := w.firsts[:len(w.lasts)], w.lasts
	// These are the places that the samples would have if the series had no ends.
	first := floorDiv(w.stop(0)-w.width-w.times[0], interval) + 1
	last := floorDiv(w.stop(0)-w.times[0], interval)
	w.longest = int(min(last-first+1, samples))
	w.unlike = int(min(max(floorDiv(samples-1-last, stride)+1, 0), int64(len(lasts))))
	w.alike = int(min(max(-floorDiv(first, stride), 0), int64(w.unlike)))
	atEdge := func(from, end int) {
		for i := from; i < end; i++ {
			firsts[i], lasts[i] = int32(max(first+int64(i)*stride, 0)), int32(min(last+int64(i)*stride, samples-1))
		}
	}
	atEdge(0, w.alike)
	ramp(firsts[w.alike:w.unlike], int32(first+int64(w.alike)*stride), int32(stride))
	ramp(lasts[w.alike:w.unlike], int32(last+int64(w.alike)*stride), int32(stride))
	atEdge(w.unlike, len(lasts))
}

// ramp fills a list with places that are a stride apart.
func ramp(places []int32, at, stride int32) {
	if stride == 1 && at >= 0 && int(at)+len(places) <= len(naturals) {
		copy(places, naturals[at:])
		return
	}
	for i := range places {
		places[i] = at
		at += stride
	}
}

var naturals = func() (all [1024]int32) {
	for i := range all {
		all[i] = int32(i)
	}
	return all
}()

func floorDiv(a, positive int64) int64 {
	if a < 0 {
		return (a+1)/positive - 1
	}
	return a / positive
}

// usualSpacing guesses the interval at which some times would follow each other if none were missing.
func usualSpacing(times []int64, traits series.Traits) float64 {
	last := len(times) - 1
	span, intervals := float64(max(times[last]-times[0], 1)), float64(max(last, 1))
	if traits&series.Even == 0 && last >= 2 {
		intervals = max(math.Round(span/float64(min(times[1]-times[0], times[2]-times[1]))), intervals)
	}
	return span / intervals
}

// countUpTo counts the times up to each of some steps. It expects them an interval apart, and only checks that
// for as long as it is mostly so. No count then waits for the one before.
func countUpTo(counts []int32, times []int64, at, step int64, interval float64) {
	const fraction = 32 // bits
	last := len(times) - 1
	inIntervals := func(span int64) int64 { return int64(min(float64(span)/interval, float64(last)) * (1 << fraction)) }
	stride, misses := inIntervals(step)+1, 0
	guess := int64(-1) // of the place of the last time that counts
	for i := range counts {
		place := int(guess >> fraction)
		if uint(place) >= uint(last) || times[place] > at || times[place+1] <= at {
			if at >= times[last] {
				fill(counts[i:], int32(last+1))
				return
			}
			if at < times[0] {
				place, guess = -1, -1-stride
			} else {
				if misses++; misses > 4+i/8 {
					countUnevenly(counts[i:], times, at, step)
					return
				}
				place = countNear(times, min(max(place, 0), last), at) - 1
				guess = int64(place)<<fraction + min(inIntervals(at-times[place]), 1<<fraction-1)
			}
		}
		counts[i] = int32(place + 1)
		guess += stride
		at += step
	}
}

func fill[T any](all []T, value T) {
	if len(all) > 0 {
		all[0] = value
	}
	for done := 1; done < len(all); done *= 2 {
		copy(all[done:], all[:done])
	}
}

// countUnevenly is countUpTo for times that stray. It guesses as if they were evenly apart, and mends
// a guess that is off by one without a branch, since no processor can predict which way jitter goes.
func countUnevenly(counts []int32, times []int64, at, step int64) {
	const fraction = 16 // bits
	last := len(times) - 1
	stride := int(min(float64(step)*float64(last)/float64(max(times[last]-times[0], 1)), float64(last)) * (1 << fraction))
	guess := 0
	for i := range counts {
		near := min(guess>>fraction, last)
		below := max(near-1, 0)
		count := below + 2 + int((at-times[below])>>63) + int((at-times[near])>>63)
		if count < 1 || count > last || times[count-1] > at || times[count] <= at {
			count = countNear(times, near, at)
			guess = count<<fraction + 1<<(fraction-1)
		}
		counts[i] = int32(count)
		guess += stride
		at += step
	}
}

// countNear counts the times up to one, which is probably close to some place.
func countNear(times []int64, near int, at int64) int {
	const reach = 4
	first, end := max(near-reach, 0), min(near+reach, len(times))
	if times[first] > at {
		first = 0
	}
	if times[end-1] <= at {
		end = len(times)
	}
	count, _ := slices.BinarySearch(times[first:end], at+1)
	return first + count
}
