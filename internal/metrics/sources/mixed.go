package sources

import (
	"math"
	"slices"
	"strings"

	"github.com/prometheus/prometheus/model/value"

	"pail/internal/metrics/series"
)

// slowestRhythm is the longest interval, in milliseconds, at which a few turns are taken for those of two senders.
const slowestRhythm = usualInterval + usualInterval/50

// maxTooth is the most samples from one fall of a saw to the next.
const maxTooth = 4

// noteMixed looks at what one replica, or a sender that is none, has sent.
func (r *reading) noteMixed(s *series.Series) {
	if r.Stream == series.Samples && len(s.Deltas) == 0 && r.looksMixed(s) {
		s.Doubt |= series.TwoSenders
	}
}

// noteMixedLives is noteMixed for what some strands were joined to. If those are the lives
// of a sender that restarts, the rhythm of that means nothing, so it looks at each alone.
func (r *reading) noteMixedLives(strands []strand) {
	life := r.out
	life.Points = r.out.Between(r.MinTime, r.MaxTime)
	lives := len(strands) > 1 && 3*len(strands) <= 2*life.Len() // and not a start that moves with each point
	for i := 1; i < len(strands) && lives; i++ {
		lives = first(strands[i].Points) > last(strands[i-1].Points)
	}
	if !lives {
		r.noteMixed(&life)
		strands = nil
	}
	for _, s := range strands {
		life.Points = r.out.Between(first(s.Points), last(s.Points))
		r.noteMixed(&life)
	}
	r.out.Doubt = life.Doubt
}

// looksMixed reports whether the samples of a series alternate as those of two senders do.
// Remote write says nothing of its sender, so this is all that can be known. It must be quick for ordinary series.
func (r *reading) looksMixed(s *series.Series) bool {
	if len(s.Blobs) > 0 {
		return inPairs(r.timesOf(s.Points))
	}
	if s.Columns != nil && !r.mayBeInPairs(s.Columns) && (!r.Counter && !strings.HasSuffix(s.Name, "_total") || onlyResets(s.Columns)) {
		return false
	}
	floats := r.pointsOf(s).Floats
	uneven, falls := oddities(floats)
	switch {
	case uneven && inPairs(floats):
		return true
	case !falls:
		return false
	case r.Counter:
		return dips(floats) || saws(floats, 6) || sawsThroughout(floats)
	}
	return strings.HasSuffix(s.Name, "_total") && saws(floats, 8) // a gauge may have the name
}

// beginsToLookMixed reports whether a series of floats has a sign that looksMixed needs, here or in any span with later samples or
// without the first. Each sign takes six samples at most. So a scan of a few minutes can stand for one of an hour.
func (r *reading) beginsToLookMixed(s *series.Series) bool {
	const fewest, most = 4, 6 // samples, of which inPairs asks less than of more
	c := s.Columns
	if c == nil || c.Traits&series.Even == 0 && endsUnevenly(c.Times, most) {
		floats := r.pointsOf(s).Floats
		for count := fewest; count <= min(most, len(floats)); count++ {
			if inPairs(floats[len(floats)-count:]) {
				return true
			}
		}
	}
	if !r.Counter && !strings.HasSuffix(s.Name, "_total") || c != nil && onlyResets(c) {
		return false
	}
	floats := r.pointsOf(s).Floats
	for i := 1; i < len(floats) && r.Counter; i++ {
		after := floats[i-1].F // the least that would end a dip, however long it takes to come
		if i+1 < len(floats) {
			after = floats[i+1].F
		}
		if isDip(floats[i-1].F, floats[i].F, after) {
			return true
		}
	}
	return saws(floats, 2)
}

// MayEndDip reports whether two values of a counter could follow one with which they make a dip. A counter that begins near zero has none such.
func MayEndDip(low, after float64) bool { return isDip(after, low, after) }

// MayBeOneTurn reports whether two samples are so close that they could be in pairs, however long the spacings around them are.
func MayBeOneTurn(spacing int64) bool { return spacing < 1000 }

// endsUnevenly reports whether, among the last few times, a spacing is a tenth longer than the next or shorter.
func endsUnevenly(t []int64, few int) bool {
	for i := max(len(t)-few, 0) + 2; i < len(t); i++ {
		if a, b := t[i-1]-t[i-2], t[i]-t[i-1]; 10*max(a, b) > 11*min(a, b) {
			return true
		}
	}
	return false
}

// rhythmOf stands for some timestamps.
type rhythmOf struct {
	columns *series.Columns
	rhythm  uint64
}

// mayBeInPairs is false only if inPairs is.
func (r *reading) mayBeInPairs(c *series.Columns) bool {
	if c.Traits&series.Even != 0 || r.unpaired == (rhythmOf{c, c.Rhythm}) {
		return false
	}
	t := c.Times
	needed := min(4, len(t)-3) // in a row
	for i := 3; i < len(t); i += needed {
		if a, b := t[i-2]-t[i-3], t[i-1]-t[i-2]; 10*max(a, b) > 11*min(a, b) && alternate(a, b, t[i]-t[i-1], needed) {
			return true
		}
	}
	r.unpaired = rhythmOf{c, c.Rhythm}
	return false
}

// onlyResets reports whether each fall of a counter is seen to last, and is too far from the others to be part of a saw.
func onlyResets(c *series.Columns) bool {
	if c.Traits&series.Rising != 0 {
		return true
	}
	values := c.Values()
	previous := math.MinInt32
	for i := 1; i < len(values); i++ {
		if values[i] < values[i-1] {
			if i-previous <= maxTooth || i+1 == len(values) || values[i+1] >= values[i-1] {
				return false
			}
			previous = i
		}
	}
	return true
}

// oddities reports whether any spacing is a tenth longer than another, and whether any value falls.
func oddities(floats []series.Float) (uneven, falls bool) {
	if len(floats) < 3 {
		return false, false
	}
	previous := floats[0]
	shortest, longest := floats[1].T-previous.T, int64(0)
	for _, f := range floats[1:] {
		spacing := f.T - previous.T
		shortest, longest = min(shortest, spacing), max(longest, spacing)
		if f.F < previous.F {
			falls = true
		}
		previous = f
	}
	return 10*longest > 11*shortest, falls
}

// inPairs reports whether a short and a long spacing alternate, three times in a steady rhythm, or throughout if they are fewer.
func inPairs(floats []series.Float) bool {
	needed := min(4, len(floats)-3)
	spacing := func(i int) int64 { return floats[i].T - floats[i-1].T }
	for i, run := 3, 0; i < len(floats); i++ {
		a, b := spacing(i-2), spacing(i-1)
		if !alternate(a, b, spacing(i), needed) || value.IsStaleNaN(floats[i].F) || value.IsStaleNaN(floats[i-1].F) {
			run = 0
		} else if run++; run == needed {
			return true
		}
	}
	return false
}

// alternate looks at three spacings. The fewer times this is to be seen, the plainer it must be.
func alternate(a, b, c int64, times int) bool {
	short, long, period := min(a, b), max(a, b), a+b
	switch step := long - short; {
	case 10*long <= 11*short || distance(a, c) > period/100:
		return false
	case period > slowestRhythm && !MayBeOneTurn(short):
		return false // a sender that is up for two samples, and then down for long
	case times == 1:
		return long > 10*short && distance(a, c) <= period/500
	case 2*long > 5*short:
		return true
	case step >= 9_000 && distance(short, (short+step/2)/step*step) <= period/50:
		return false // federation, which passes on the timestamps of a server that scrapes at each step
	}
	return times > 2 && distance(a, c) <= period/500
}

// dips reports whether a counter falls a little and is back with the next sample. After a reset it would have had to count all that again.
// A process that crashes before each sample does just that, but not for long: one that lives a little longer counts far more.
func dips(floats []series.Float) bool {
	const around = 4
	for i := 1; i+1 < len(floats); i++ {
		farAbove := func(f series.Float) bool { return 2*f.F > 3*floats[i].F }
		if isDip(floats[i-1].F, floats[i].F, floats[i+1].F) && !slices.ContainsFunc(floats[max(i-around, 0):min(i+around+1, len(floats))], farAbove) {
			return true
		}
	}
	return false
}

func isDip(before, low, after float64) bool {
	return low < before && before <= after && 20*(after-low) < low
}

// saws reports whether a counter falls so many times in quick succession, each time from higher up, as when two counters take turns.
func saws(floats []series.Float, needed int) bool {
	previous, run := 0, 0 // the last fall
	for i := 1; i < len(floats); i++ {
		if !(floats[i].F < floats[i-1].F) {
			continue
		}
		if previous == 0 || !continues(floats[previous-1:previous+1], floats[i-1:i+1], i-previous) {
			run = 0
		}
		previous = i
		if run++; run == needed {
			return true
		}
	}
	return false
}

// sawsThroughout is saws for a window with few falls. A process that keeps crashing may have those by chance,
// so they must fill the window, and the higher counter must be much older than that.
func sawsThroughout(floats []series.Float) bool {
	const fewest, farthest = 3, 4
	var falls []int
	for i := 1; i < len(floats) && len(falls) <= 2*fewest; i++ {
		if floats[i].F < floats[i-1].F {
			falls = append(falls, i)
		}
	}
	if len(falls) < fewest {
		return false
	}
	first, last := falls[0], falls[len(falls)-1]
	old := 4*(floats[last-1].F-floats[first-1].F) < floats[first-1].F
	quick := floats[last].T-floats[first].T <= int64(len(falls)-1)*slowestRhythm
	return old && quick && first <= farthest && len(floats)-last <= farthest && saws(floats, len(falls))
}

// continues reports whether the two samples of a fall, some samples after another, can be later readings of the same two counters.
func continues(earlier, later []series.Float, apart int) bool {
	high, low := later[0].F-earlier[0].F, later[1].F-earlier[1].F
	if apart == 2 {
		return high >= 0 && low >= 0 && high+low > 0
	}
	return apart <= maxTooth && high > 0 && low > 0
}
