package span

import (
	"math"
)

// Window is a range of start times, in Unix nanoseconds, both included.
type Window struct{ Start, End uint64 }

// AllTime is the window that holds every span.
var AllTime = Window{0, math.MaxUint64}

func (w Window) Millis() (first, last int64) {
	return int64(w.Start / NanosPerMilli), int64(w.End / NanosPerMilli)
}

func (w Window) Has(start uint64) bool { return w.Start <= start && start <= w.End }

// Encloses reports whether the window has all the milliseconds from one to another.
func (w Window) Encloses(first, last int64) bool {
	return w == AllTime || w.Has(uint64(first)*NanosPerMilli) && uint64(last) < w.End/NanosPerMilli
}

// Meets reports whether a run whose newest start is given, in milliseconds, may have a span in the window.
func (w Window) Meets(newest int64) bool {
	first, last := w.Millis()
	return first <= newest && newest-newest%MillisPerMinute <= last
}
