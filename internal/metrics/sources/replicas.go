package sources

import (
	"cmp"
	"math"
	"slices"
	"sort"

	"github.com/prometheus/prometheus/model/value"

	"pail/internal/metrics/series"
	"pail/internal/sched"
)

const (
	// usualInterval is Prometheus's default. It stands in where too few samples show the real one.
	usualInterval   = 60_000
	unknownInterval = math.MaxInt64
)

// chooser is the scratch memory of choose.
type chooser struct {
	servers        []server
	replicas       []replica // in the order of their names
	chosen, filled []sample
	intervals      intervals
}

// replica is one server's points of a series.
type replica struct {
	samples []sample
	markers []int64
	deltas  []series.Delta
}

type sample struct {
	t int64
	series.Value
	interval       int64 // of its server's scrapes around it
	jitter         int64 // by how much those are uneven
	replica, index int32 // where it is in chooser.replicas
}

func (c *chooser) addReplica(p series.Points) {
	number := len(c.replicas)
	c.replicas = slices.Grow(c.replicas, 1)[:number+1]
	scrapes := c.filled[:0]
	for _, f := range p.Floats {
		scrapes = append(scrapes, sample{t: f.T, Value: series.Value{F: f.F}})
	}
	for _, b := range p.Blobs {
		scrapes = append(scrapes, sample{t: b.T, Value: series.Value{Histogram: b.Data}})
	}
	if len(p.Blobs) > 0 {
		slices.SortFunc(scrapes, func(a, b sample) int { return cmp.Compare(a.t, b.t) })
	}
	c.filled = scrapes
	one := &c.replicas[number]
	one.samples, one.markers = one.samples[:0], one.markers[:0]
	for i, s := range scrapes {
		if value.IsStaleNaN(s.F) {
			one.markers = append(one.markers, s.t)
			continue
		}
		s.interval, s.jitter = intervalAt(scrapes, i)
		s.replica, s.index = int32(number), int32(len(one.samples))
		one.samples = append(one.samples, s)
	}
}

// intervalAt returns the mean of those spacings around a scrape that are too short to span a missed one, and how far they differ.
// They are uneven if the target sets its own timestamps, and it then allows for the longest, and more.
func intervalAt(scrapes []sample, i int) (interval, jitter int64) {
	const around = 4
	spacings := make([]int64, 0, 2*around)
	for j := max(i-around, 0); j < min(i+around, len(scrapes)-1); j++ {
		if scrapes[i].t-scrapes[j].t <= wideMargin && scrapes[j+1].t-scrapes[i].t <= wideMargin {
			spacings = append(spacings, scrapes[j+1].t-scrapes[j].t)
		}
	}
	if len(spacings) == 0 {
		return unknownInterval, 0
	}
	if least, most := slices.Min(spacings), slices.Max(spacings); 10*(most-least) <= least {
		return sum(spacings) / int64(len(spacings)), most - least
	}
	slices.Sort(spacings)
	// The very shortest may be odd. The median spans a missed scrape if it is a multiple of that, or far longer.
	short, usual := spacings[len(spacings)/5], spacings[(len(spacings)-1)/2]
	offBeat := func(spacing int64) bool { return distance(spacing, (spacing+short/2)/short*short) > short/20 }
	if slack := short / 100; usual >= 3*short-slack || distance(usual, 2*short) <= slack && !slices.ContainsFunc(spacings[len(spacings)/5:len(spacings)*3/4], offBeat) {
		usual = short
	}
	at, _ := slices.BinarySearch(spacings, usual*7/4+1)
	if spread := spacings[at-1] - spacings[0]; 10*spread <= spacings[0] {
		return sum(spacings[:at]) / int64(at), spread
	}
	return spacings[at-1] + (usual-short)/2, 0
}

func sum(spacings []int64) (total int64) {
	for _, spacing := range spacings {
		total += spacing
	}
	return total
}

func orUsual(interval int64) int64 {
	if interval == unknownInterval {
		return usualInterval
	}
	return interval
}

// isGap counts one and a half intervals as a gap, whatever the jitter. See thin.
func isGap(spacing, interval int64) bool { return 100*spacing > 149*orUsual(interval) }

// choose gives r.out the samples of the first replica, and those of each next one that fill a gap.
func (r *reading) choose() error {
	r.chosen = append(r.chosen[:0], r.replicas[0].samples...)
	for _, next := range r.replicas[1:] {
		r.compareDeltas(&next)
		outpaced := func(s sample) bool { return !r.isDelta(s) && next.outpaces(s) }
		r.filled = r.fill(r.filled[:0], slices.DeleteFunc(r.chosen, outpaced), next.samples)
		r.chosen, r.filled = r.filled, r.chosen
		if err := sched.Yield(r.ctx); err != nil {
			return err
		}
	}
	if len(r.out.Deltas) == 0 {
		r.thin()
		if err := r.steady(); err != nil {
			return err
		}
	}
	r.out.Reset()
	for _, one := range r.replicas {
		for _, t := range one.markers {
			if t, ends := r.endOfAll(t); ends {
				r.out.Floats = append(r.out.Floats, marker(t))
			}
		}
		if err := sched.Yield(r.ctx); err != nil {
			return err
		}
	}
	if len(r.out.Deltas) == 0 && r.Counter && !r.Unmoved {
		r.evenOut()
	}
	for _, s := range r.chosen {
		r.out.AddValue(s.t, s.Value)
	}
	r.out.Normalize()
	return nil
}

// outpaces reports whether a replica scraped so much more often than a sample's own that it would fill in after each.
func (one *replica) outpaces(s sample) bool {
	next := after(one.samples, s.t)
	return s.interval != unknownInterval && slices.ContainsFunc(one.samples[max(next-1, 0):min(next+1, len(one.samples))], func(o sample) bool {
		return o.interval != unknownInterval && isGap(s.interval, o.interval) && distance(o.t, s.t) <= o.interval
	})
}

// fill appends the chosen samples to dst, with those of another replica without which a scrape would be missing.
func (r *reading) fill(dst, chosen, other []sample) []sample {
	for i, s := range other {
		for ; len(chosen) > 0 && chosen[0].t <= s.t; chosen = chosen[1:] {
			dst = append(dst, chosen[0])
		}
		needed := r.needed(dst, chosen, other, i)
		if r.isDelta(s) {
			r.doubtDelta(s, neighbour(dst, len(dst)-1), needed)
		}
		if needed {
			dst = append(dst, s)
		}
	}
	return append(dst, chosen...)
}

// neighbour returns a sample or, if there is none, one that is far off on that side.
func neighbour(samples []sample, i int) *sample {
	switch {
	case i < 0:
		return &longBefore
	case i >= len(samples):
		return &longAfter
	}
	return &samples[i]
}

var (
	longBefore = sample{t: -1 << 54, interval: unknownInterval}
	longAfter  = sample{t: 1 << 54, interval: unknownInterval}
)

// needed reports whether other[i] stands for a scrape that is missing between the samples that are taken and those that are to come.
func (r *reading) needed(taken, coming, other []sample, i int) bool {
	s, earlier, later := &other[i], neighbour(other, i-1), neighbour(other, i+1)
	before, next := neighbour(taken, len(taken)-1), neighbour(coming, 0)
	if before.t == s.t {
		return false
	}
	if counts, known := r.countsByInterval(s, before, next); known {
		return counts
	}
	interval := s.interval
	for _, o := range [...]*sample{before, next} {
		if distance(o.t, s.t) <= min(s.interval, wideMargin) {
			interval = min(interval, o.interval)
		}
	}
	interval = orUsual(interval)
	if !isGap(min(next.t, later.t)-before.t+max(before.jitter, s.jitter), interval) {
		return false
	}
	// Servers scrape at different moments. So where a series ends or begins, one of them has a sample beyond the other's, which missed nothing.
	ends := later.t-s.t > 5*interval/2 || r.replicas[s.replica].markerAfter(s.t) < later.t
	begins := s.t-earlier.t > 5*interval/2 || r.replicas[s.replica].markerAfter(earlier.t) < s.t
	withinScrape := func(o, own *sample) bool {
		if spacing := distance(own.t, s.t); !isGap(spacing, interval) {
			return distance(o.t, s.t) < spacing
		}
		return distance(o.t, s.t) < interval
	}
	// The newest sample would be taken back if the other's is only a little late, and a rule would record a counter that falls.
	newest := min(next.t, later.t, r.replicas[s.replica].markerAfter(s.t))-s.t > 5*interval/2
	early := newest && !r.Counter && r.mayBeCounter(*s) && before.t != earlier.t && !isGap(s.t-before.t, interval)
	trails := early || ends && withinScrape(before, earlier)
	leads := begins && withinScrape(next, later)
	return !trails && !leads
}

// after returns the index of the first sample after some time.
func after(samples []sample, t int64) int {
	return sort.Search(len(samples), func(i int) bool { return samples[i].t > t })
}

// markerAfter returns the time of the replica's first staleness marker after one of its samples.
func (one *replica) markerAfter(t int64) int64 {
	if at, _ := slices.BinarySearch(one.markers, t); at < len(one.markers) {
		return one.markers[at]
	}
	return math.MaxInt64
}

// endOfAll takes the time of one replica's staleness marker, which may only say that it could not reach the target. It returns when
// the replica that is shown has marked the series, and any that never does has missed two scrapes. It reports whether none has had a sample by then.
func (c *chooser) endOfAll(marked int64) (end int64, ends bool) {
	shown := neighbour(c.chosen, after(c.chosen, marked)-1)
	end = marked
	resumes := int64(math.MaxInt64)
	for i := range c.replicas {
		one := &c.replicas[i]
		next := after(one.samples, marked)
		resumes = min(resumes, neighbour(one.samples, next).t)
		if next == 0 {
			continue
		}
		latest := one.samples[next-1]
		switch own, overdue := one.markerAfter(latest.t), latest.t+2*orUsual(latest.interval); {
		case own > min(overdue, neighbour(one.samples, next).t):
			end = max(end, overdue)
		case latest.replica == shown.replica:
			end = max(end, own)
		}
	}
	return end, end < resumes
}
