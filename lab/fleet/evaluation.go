package fleet

import (
	"math"
	"slices"
)

// maxDoubtful is the most possible samples in one series' window whose subsets are all tried.
const maxDoubtful = 6

// addBounds computes the steps that are wanted, one unbroken run of them at a time.
func (q *metricQuery) addBounds(g *grid, h History, wanted func(step int) bool) {
	e := evaluation{metricQuery: q, grid: g, history: h}
	for ; e.first < q.steps; e.first = e.end + 1 {
		for e.end = e.first; e.end < q.steps && wanted(e.end); {
			e.end++
		}
		if e.end > e.first {
			e.addInstances()
		}
	}
}

// evaluation aggregates the bounds of every series that a query selects, at the steps from first up to end.
type evaluation struct {
	*metricQuery
	grid       *grid
	history    History
	first, end int

	in *instance
	// failovers are the seconds near which the instance's series may have any value.
	failovers []int
	// One pod's scrapes of the family, and for each a row of values.
	scrapes []scrape
	values  []float64
	// For each of the family's series, its group, or nil if it is not selected, and its bound in one window if it has a result there.
	groups [][]bound
	window []bound
	chosen []int
}

type scrape struct {
	ms       int64
	presence Presence
	marker   bool
}

// edgeOf returns where a step's window ends.
func (e *evaluation) edgeOf(step int) int64 { return e.timeOf(step) - e.offsetMs }

func (e *evaluation) addInstances() {
	for _, s := range e.services {
		for _, e.in = range s.instances {
			if e.only == nil || e.only == e.in {
				e.addInstance()
			}
		}
	}
}

func (e *evaluation) addInstance() {
	f, in, fam := e.fleet, e.in, e.in.service.families[e.family]
	second := max(f.secondAt(e.edgeOf(e.first)-e.windowMs), -lateSeconds)
	second += slotOf(in.slot(e.family) - second)
	last := f.secondAt(e.edgeOf(e.end-1)-in.host.phaseMs) + in.host.lead()
	joined := in.host.isPair() && !e.firstServer
	if e.failovers = e.failovers[:0]; joined {
		e.failovers = in.appendFailovers(e.failovers, fam, second-failoverReach, last+failoverReach+scrapeSeconds, e.history)
	}
	pod, _ := in.pod(second)
	for ; second <= last; second += scrapeSeconds {
		first := e.history.of(Metrics, in, in.scrapeSent(fam, second))
		add := func(marker bool) {
			s := scrape{f.dueMs(in.host, second), first, marker}
			if joined {
				s.presence = in.pairScrape(fam, first, second, marker, e.history)
			}
			e.addScrape(s, fam, second)
		}
		if generation, _ := in.pod(second); generation != pod {
			if f.mixed {
				add(true)
			}
			e.addPod(pod)
			pod = generation
		}
		if joined && in.standsIn(fam, first, second, e.history) {
			e.addScrape(scrape{ms: f.dueMs(in.host, second-in.host.lead()), presence: Possible}, fam, second)
		}
		add(in.fails(fam, second))
	}
	e.addPod(pod)
}

// addScrape passes over a marker unless the query has no function, as PromQL does.
func (e *evaluation) addScrape(s scrape, fam *family, second int) {
	if s.presence != Absent && (!s.marker || e.function == "") {
		e.scrapes = append(e.scrapes, s)
		e.values = e.in.appendValues(e.values, fam, second)
	}
}

// addPod adds the gathered scrapes to every step whose window holds some, and forgets them.
func (e *evaluation) addPod(pod int) {
	fam := e.in.service.families[e.family]
	e.groups = e.groups[:0]
	for i := range fam.series {
		var group []bound
		if s := &fam.series[i]; e.selects(e.in, s) {
			group = e.grid.group(e.grid.key(func(name string) string { return s.label(e.in, pod, name) }))
		}
		e.groups = append(e.groups, group)
	}
	from, to := 0, 0
	for step := e.first; step < e.end; step++ {
		at := e.edgeOf(step)
		for to < len(e.scrapes) && e.scrapes[to].ms <= at {
			to++
		}
		for from < to && e.scrapes[from].ms <= at-e.windowMs {
			from++
		}
		if e.nearFailover(at) {
			e.fillWindow(bound{high: math.Inf(1), presence: Possible})
		} else if from < to {
			e.boundWindow(from, to, at)
		} else {
			continue
		}
		for i, group := range e.groups {
			if group != nil && e.window[i].presence != Absent {
				group[step].aggregate(e.aggregation, e.window[i])
			}
		}
	}
	e.scrapes, e.values = e.scrapes[:0], e.values[:0]
}

func (e *evaluation) nearFailover(at int64) bool {
	if len(e.failovers) == 0 {
		return false
	}
	next, _ := slices.BinarySearch(e.failovers, e.fleet.secondAt(at-e.windowMs)-failoverReach)
	return next < len(e.failovers) && e.failovers[next] <= e.fleet.secondAt(at)+failoverReach
}

func (e *evaluation) fillWindow(b bound) {
	e.window = e.window[:0]
	for range e.groups {
		e.window = append(e.window, b)
	}
}

// boundWindow finds each series' least and greatest result over the subsets of
// the possible scrapes. None and all of them bound a count or a sum. Other
// functions are left unbounded if there are too many.
func (e *evaluation) boundWindow(from, to int, at int64) {
	doubtful := 0
	for _, s := range e.scrapes[from:to] {
		if s.presence == Possible {
			doubtful++
		}
	}
	initial := bound{low: math.Inf(1)}
	last, stride := 1<<min(doubtful, maxDoubtful)-1, 1
	if adds := e.function == "count_over_time" || e.function == "sum_over_time"; adds {
		stride = max(1, last)
		if doubtful == to-from {
			initial.low = 0 // any of them may be the only one
		}
	} else if doubtful > maxDoubtful {
		initial, stride = bound{high: math.Inf(1)}, last
	}
	e.fillWindow(initial)
	always, ever := true, false
	if e.function == "" && doubtful > maxDoubtful { // the subsets that are not tried may differ in their last scrape
		always, ever = false, true
	}
	for subset := 0; subset <= last; subset += stride {
		if e.choose(from, to, subset); !e.hasResult() {
			always = false
			continue
		}
		ever = true
		for i, group := range e.groups {
			if group != nil {
				b, value := &e.window[i], e.apply(i, at)
				b.low, b.high = min(b.low, value), max(b.high, value)
			}
		}
	}
	for i := range e.window {
		if always {
			e.window[i].presence = Certain
		} else if ever {
			e.window[i].presence = Possible
		}
	}
}

// choose lists the certain scrapes and a subset of the possible ones. Those
// past maxDoubtful share the subset's bits with earlier ones.
func (e *evaluation) choose(from, to, subset int) {
	e.chosen = e.chosen[:0]
	bit := 0
	for i := from; i < to; i++ {
		if e.scrapes[i].presence == Possible {
			if bit++; subset>>((bit-1)%maxDoubtful)&1 == 0 {
				continue
			}
		}
		e.chosen = append(e.chosen, i)
	}
}
