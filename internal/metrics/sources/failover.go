package sources

import (
	"math"
	"slices"
	"strings"

	"github.com/prometheus/prometheus/model/histogram"

	"pail/internal/metrics/series"
	"pail/internal/sched"
)

// steady keeps a counter from seeming to be reset, or to leap, where r.chosen goes from one replica to another.
//
// Replicas that scrape themselves have counters that are unrelated. So for a function that reads a counter,
// the step from one to the other counts only as far as a server has seen it, and the new one is shifted to go on from there.
func (r *reading) steady() error {
	if r.Counter {
		r.passOverResets()
		r.keepResets()
	}
	var previous, anchor sample // before any shift
	var shifted series.Value    // what the anchor is shown as
	shifts := false
	for i := range r.chosen {
		bridged := false
		if i > 0 && r.chosen[i].replica != previous.replica && (r.Counter || r.mayBeCounter(previous)) {
			f := r.failoverOf(previous, r.chosen[i])
			if r.Counter && f.witness == nil && r.inSpan(previous.t) {
				r.doubt(f.to.t, series.UnseenStep)
			}
			if r.Counter && f.breaksPace() || !r.holdWhileLagging(previous, r.chosen[i:]) && r.Counter && !f.credible() && !r.liesInGap(f) {
				anchor = r.chosen[i]
				shifted, bridged = f.bridge(r.chosen[i-1].Value)
			}
		}
		s := r.chosen[i]
		if shifts = bridged || shifts && !fell(previous, s); shifts {
			r.chosen[i].Value, shifts = raised(shifted, anchor.Value, s.Value, 1)
			if err := r.hold(len(r.chosen[i].Histogram)); err != nil {
				return err
			}
			if err := sched.Yield(r.ctx); err != nil {
				return err
			}
		}
		previous = s
	}
	return nil
}

// passOverResets moves a failover by a scrape if the servers disagree there, and one's first or last sample follows a reset that the other did not see.
// What both have counted since would count twice, or not at all.
func (c *chooser) passOverResets() {
	all := c.filled[:0]
	for i := 0; i < len(c.chosen); i++ {
		s := c.chosen[i]
		if len(all) > 0 && s.replica != all[len(all)-1].replica {
			f := c.failoverOf(all[len(all)-1], s)
			switch earlier, later := neighbour(all, len(all)-2), neighbour(c.chosen, i+1); {
			case f.credible():
			case f.witness[0].replica == f.from.replica && fell(f.from, s) && follows(s, *later) && !fell(f.witness[f.last], *later):
				all = append(all, f.witness[f.first+1:after(f.witness, later.t-1)]...)
				continue
			case f.witness[0].replica == s.replica && earlier.replica == f.from.replica && fell(*earlier, f.from):
				all = append(all[:len(all)-1], f.witness[after(f.witness, earlier.t):f.last]...)
			}
		}
		all = append(all, s)
	}
	c.chosen, c.filled = all, c.chosen
}

// agree reports whether a replica's counter passed through the value of another's sample, between the scrapes around that.
func agree(s sample, other []sample) bool {
	next := after(other, s.t)
	if !follows(*neighbour(other, next-1), *neighbour(other, next)) {
		return false
	}
	a, b := withLeeway(other, next-1, next)
	return !fell(a, s) && !fell(s, b)
}

// withLeeway returns two of a replica's samples or, since clocks may differ by a scrape, those just beyond them.
func withLeeway(samples []sample, first, last int) (a, b sample) {
	a, b = samples[first], samples[last]
	if earlier := neighbour(samples, first-1); follows(*earlier, a) {
		a = *earlier
	}
	if later := neighbour(samples, last+1); follows(b, *later) {
		b = *later
	}
	return a, b
}

// keepResets takes back the samples that a failover has passed over, if their server saw a reset in that time.
// Only those say whether a rise came before it or after.
func (c *chooser) keepResets() {
	all := c.filled[:0]
	for i, s := range c.chosen {
		if i > 0 && s.replica != c.chosen[i-1].replica {
			if f := c.failoverOf(c.chosen[i-1], s); f.hasReset() {
				all = append(all, f.witness[f.first+1:f.last]...)
			}
		}
		all = append(all, s)
	}
	c.chosen, c.filled = all, c.chosen
}

func (f *failover) hasReset() bool {
	for i := f.first; i < f.last; i++ {
		if fell(f.witness[i], f.witness[i+1]) {
			return true
		}
	}
	return false
}

func (r *reading) mayBeCounter(s sample) bool {
	return s.Histogram != nil || slices.Contains([]string{"total", "bucket", "count", "sum"}, r.name[strings.LastIndexByte(r.name, '_')+1:])
}

// failover is the step from one replica's sample to another's.
type failover struct {
	from, to sample
	// witness is the samples of the replica that has the closest ones on both sides of the step, if either has. Those are first and last.
	witness     []sample
	first, last int
}

func (c *chooser) failoverOf(from, to sample) failover {
	old, next := c.replicas[from.replica].samples, c.replicas[to.replica].samples
	before, beyond := after(next, from.t)-1, after(old, to.t-1)
	switch ofNext, ofOld := next[before+1].t-neighbour(next, before).t, neighbour(old, beyond).t-old[beyond-1].t; {
	case min(ofNext, ofOld) > wideMargin:
		return failover{from: from, to: to}
	case ofNext <= ofOld:
		return failover{from, to, next, before, int(to.index)}
	}
	return failover{from, to, old, int(from.index), beyond}
}

// breaksPace reports whether the witness saw a counter rise evenly, and not through the other replica's value at about its time.
// There was then no burst that clocks which differ could make count twice.
func (f *failover) breaksPace() bool {
	var rates []float64
	for i := max(f.first-2, 0); i <= min(f.last+1, len(f.witness)-2); i++ {
		rates = append(rates, rate(f.witness[i], f.witness[i+1]))
		if fell(f.witness[i], f.witness[i+1]) {
			return false
		}
	}
	if len(rates) < 3 || !(4*slices.Max(rates) < 5*slices.Min(rates)) {
		return false
	}
	other, at := f.to, f.last
	if f.witness[0].replica == f.to.replica {
		other, at = f.from, f.first+1
	}
	a, b := f.witness[at-1], f.witness[at]
	reached := float64(a.t) + (level(other.Value)-level(a.Value))/rate(a, b)
	return 2*math.Abs(reached-float64(other.t)) > float64(b.t-a.t)
}

// credible reports whether the witness passed through the other replica's value, or was reset as that was.
// Without a witness, nothing speaks against the step.
func (f *failover) credible() bool {
	if f.witness == nil {
		return true
	}
	reset := fell(f.witness[f.first], f.witness[f.last])
	first, last := withLeeway(f.witness, f.first, f.last)
	if first.replica == f.to.replica {
		return reset || !fell(first, f.from) && !fell(f.from, f.to)
	}
	return !fell(f.to, last) && (reset || !fell(f.from, f.to))
}

// liesInGap reports whether a replica has itself counted all of the step in a gap of its own, at whose other end the two agree.
// The closer witness may lack the scrape that would allow for its clock.
func (c *chooser) liesInGap(f failover) bool {
	old, next := c.replicas[f.from.replica].samples, c.replicas[f.to.replica].samples
	before, beyond := *neighbour(next, after(next, f.from.t)-1), *neighbour(old, after(old, f.to.t-1))
	return !fell(f.from, f.to) && (agree(before, old) && !fell(before, f.from) || agree(beyond, next) && !fell(f.to, beyond))
}

// bridge returns a value plus what the witness counted in the time of the step.
func (f *failover) bridge(shown series.Value) (series.Value, bool) {
	first, last := f.witness[f.first], f.witness[f.last]
	for i := f.first; i < f.last; i++ {
		if fell(f.witness[i], f.witness[i+1]) { // then what it counted before the reset
			return raised(shown, first.Value, f.witness[i].Value, 1)
		}
	}
	return raised(shown, first.Value, last.Value, float64(f.to.t-f.from.t)/float64(last.t-first.t))
}

// rate returns what PromQL counts between two samples, for each millisecond.
func rate(a, b sample) float64 {
	if fell(a, b) {
		return level(b.Value) / float64(b.t-a.t)
	}
	return (level(b.Value) - level(a.Value)) / float64(b.t-a.t)
}

// level returns a float, or the count of a histogram.
func level(v series.Value) float64 {
	if v.Histogram == nil {
		return v.F
	}
	h, _ := series.Blob{Data: v.Histogram}.Histogram() // its reader reports what is damaged
	return h.Count
}

// holdWhileLagging is for a replica whose clock is ahead, or whose scrape was quicker, so that its first samples have values that
// the one before it had just passed. If it catches up within a few scrapes, those get the higher value, and it reports true.
func (r *reading) holdWhileLagging(from sample, rest []sample) bool {
	const most = 3 // scrapes
	to := rest[0]
	old, next := r.replicas[from.replica].samples, r.replicas[to.replica].samples
	held := fell(from, old[from.index])
	if held || !fell(from, to) || from.index >= most && fell(old[from.index-most], to) {
		return false
	}
	for i := int(to.index); i < min(int(to.index)+most, len(next)) && next[i].t-from.t <= lookback; i++ {
		if i > 0 && fell(next[i-1], next[i]) || i > int(to.index) && !follows(next[i-1], next[i]) {
			break
		}
		if !fell(from, next[i]) {
			for j := 0; j < after(rest, next[i].t-1) && rest[j].replica == to.replica; j++ {
				rest[j].Value = from.Value
			}
			return true
		}
	}
	return false
}

// follows reports whether a counter goes from one sample to another without a gap or a reset.
func follows(a, b sample) bool {
	return 5*(b.t-a.t) <= 8*orUsual(min(a.interval, b.interval)) && !fell(a, b)
}

// fell reports whether PromQL would see a reset between two samples.
func fell(a, b sample) bool {
	if a.Histogram == nil && b.Histogram == nil {
		return b.F < a.F
	}
	from, to := counterOf(a.Value), counterOf(b.Value)
	return from != nil && to != nil && to.DetectReset(from)
}

// raised returns a value plus a part of a counter's rise between two others. If they do not go together, it returns the last, and false.
func raised(base, from, to series.Value, part float64) (series.Value, bool) {
	const widest = 24 << 10 // bytes of histograms, whose adding takes quadratic time at worst
	size := len(base.Histogram) + len(from.Histogram) + len(to.Histogram)
	if f := base.F + (to.F-from.F)*part; size == 0 && !math.IsNaN(f) && !math.IsInf(f, 0) {
		return series.Value{F: f}, true
	}
	sum, less, rise := counterOf(base), counterOf(from), counterOf(to)
	fits := func(h *histogram.FloatHistogram) bool {
		return h != nil && h.ZeroThreshold == sum.ZeroThreshold && slices.Equal(h.CustomValues, sum.CustomValues)
	}
	if size > widest || sum == nil || !fits(less) || !fits(rise) {
		return to, false
	}
	if _, _, _, err := rise.Sub(less); err != nil {
		return to, false
	}
	if _, _, _, err := sum.Add(rise.Mul(part)); err != nil {
		return to, false
	}
	sum.CounterResetHint = histogram.UnknownCounterReset
	return series.Value{Histogram: series.AppendHistogram(nil, sum)}, true
}

// counterOf returns a value's histogram, or nil unless it is a counter's. Its reader reports what is damaged.
func counterOf(v series.Value) *histogram.FloatHistogram {
	if v.Histogram == nil {
		return nil
	}
	h, err := series.Blob{Data: v.Histogram}.Histogram()
	if err != nil || h.CounterResetHint == histogram.GaugeType {
		return nil
	}
	series.MendHistogram(h)
	h.CounterResetHint = histogram.UnknownCounterReset // it speaks of its own server's sample before
	return h
}
