package fleet

import (
	"fmt"
	"math"
	"net/url"
	"slices"
)

// metricQuery is `sum by (label) (function(family{...}[window]))`, at one time or over steps.
type metricQuery struct {
	fleet    *Fleet
	services []*service
	only     *instance // if not nil, the one instance selected
	family   int       // its place in the list of each of the services
	function string
	by       string
	windowMs int64
	firstMs  int64
	steps    int
	// repeats is set on a graph that differs from any other of its services and family only by whole steps.
	repeats bool
	checked []bool // if not nil, the only steps that Check looks at
}

const (
	stepMillis = scrapeSeconds * secondMillis
	// maxDoubtful is the most possible samples in one series' window whose subsets are all tried.
	maxDoubtful = 6
)

func (q *metricQuery) timeOf(step int) int64 { return q.firstMs + int64(step)*stepMillis }

func (q *metricQuery) URL() string {
	selector := q.services[0].families[q.family].name
	if q.only != nil {
		selector += fmt.Sprintf("{job=%q,instance=%q}", q.services[0].name, q.only.address)
	} else if len(q.services) == 1 {
		selector += fmt.Sprintf("{job=%q}", q.services[0].name)
	}
	v := url.Values{"query": {fmt.Sprintf("sum by (%s) (%s(%s[%ds]))", q.by, q.function, selector, q.windowMs/secondMillis)}}
	if q.steps == 1 {
		v.Set("time", formatSeconds(q.firstMs))
		return "/api/v1/query?" + v.Encode()
	}
	v.Set("start", formatSeconds(q.firstMs))
	v.Set("end", formatSeconds(q.timeOf(q.steps-1)))
	v.Set("step", formatSeconds(stepMillis))
	return "/api/v1/query_range?" + v.Encode()
}

// Selection returns the one service whose metrics a query reads, or "" for all, and how many of
// the series that are being scraped it selects. It reports false for any other kind of query.
func Selection(query Query) (service string, series int, ok bool) {
	q, ok := query.(*metricQuery)
	if !ok {
		return "", 0, false
	}
	for _, s := range q.services {
		instances := len(s.instances)
		if q.only != nil {
			instances = 1
		}
		family := s.families[q.family]
		for i := range family.series {
			if family.series[i].name == family.name {
				series += instances
			}
		}
	}
	if len(q.services) == 1 {
		service = q.services[0].name
	}
	return service, series, true
}

func (q *metricQuery) Check(body []byte, h History) error {
	g := q.newGrid()
	q.addBounds(g, h, g.checks)
	return g.check(body)
}

func (q *metricQuery) newGrid() *grid {
	g := newGrid(q.by, q.firstMs, stepMillis, q.steps)
	g.checked = q.checked
	return g
}

// addBounds computes the steps that are wanted, one unbroken run of them at a time.
func (q *metricQuery) addBounds(g *grid, h History, wanted func(step int) bool) {
	e := evaluation{metricQuery: q, grid: g}
	for ; e.first < q.steps; e.first = e.end + 1 {
		for e.end = e.first; e.end < q.steps && wanted(e.end); {
			e.end++
		}
		if e.end > e.first {
			e.addInstances(h)
		}
	}
}

// evaluation adds up the bounds of every series that a query selects, at the steps from first up to end.
type evaluation struct {
	*metricQuery
	grid       *grid
	first, end int
	// One pod's scrapes of the family, and for each a row of values.
	scrapes []scrape
	values  []float64
	// For each of the family's series, its group, or nil if it is not selected, and its bound in one window.
	groups [][]bound
	window []bound
	chosen []int
}

type scrape struct {
	ms       int64
	presence Presence
}

func (e *evaluation) addInstances(h History) {
	for _, s := range e.services {
		for _, in := range s.instances {
			if e.only == nil || e.only == in {
				e.addInstance(in, h)
			}
		}
	}
}

func (e *evaluation) addInstance(in *instance, h History) {
	f, fam := e.fleet, in.service.families[e.family]
	e.groups = e.groups[:0]
	for i := range fam.series {
		var group []bound
		if s := &fam.series[i]; s.name == fam.name {
			group = e.grid.group(s.label(in, e.by))
		}
		e.groups = append(e.groups, group)
	}
	second := max(f.secondAt(e.timeOf(e.first)-e.windowMs), -lateSeconds)
	second += slotOf(in.slot(e.family) - second)
	pod, _ := in.pod(second)
	for ; f.dueMs(in.host, second) <= e.timeOf(e.end-1); second += scrapeSeconds {
		if generation, _ := in.pod(second); generation != pod {
			e.addPod()
			pod = generation
		}
		if presence := h.of(Metrics, in, in.scrapeSent(fam, second)); presence != Absent {
			e.scrapes = append(e.scrapes, scrape{f.dueMs(in.host, second), presence})
			e.values = in.appendValues(e.values, fam, second)
		}
	}
	e.addPod()
}

func (s *series) label(in *instance, name string) string {
	switch name {
	case "instance":
		return in.address
	case "namespace":
		return in.service.namespace
	case "zone":
		return in.host.zone
	}
	return s.labels[slices.Index(s.labels, name)+1]
}

// addPod adds the gathered scrapes to every step whose window holds some, and forgets them.
func (e *evaluation) addPod() {
	from, to := 0, 0
	for step := e.first; step < e.end; step++ {
		at := e.timeOf(step)
		for to < len(e.scrapes) && e.scrapes[to].ms <= at {
			to++
		}
		for from < to && e.scrapes[from].ms <= at-e.windowMs {
			from++
		}
		if from == to {
			continue
		}
		e.boundWindow(from, to, at)
		for i, group := range e.groups {
			if group != nil {
				group[step].add(e.window[i])
			}
		}
	}
	e.scrapes, e.values = e.scrapes[:0], e.values[:0]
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
	initial := bound{low: math.Inf(1), presence: Absent}
	last := 1<<min(doubtful, maxDoubtful) - 1
	stride := 1
	if adds := e.function == "count_over_time" || e.function == "sum_over_time"; adds {
		stride = max(1, last)
	} else if doubtful > maxDoubtful {
		initial, stride = bound{high: math.Inf(1)}, last
	}
	e.window = e.window[:0]
	for range e.groups {
		e.window = append(e.window, initial)
	}
	for subset := 0; subset <= last; subset += stride {
		e.choose(from, to, subset)
		enough := len(e.chosen) > 1 || len(e.chosen) == 1 && e.function != "rate"
		for i := range e.window {
			b, value := &e.window[i], 0.0
			if enough {
				value, b.presence = e.apply(i, at), max(b.presence, Possible)
			}
			if enough && subset == 0 {
				b.presence = Certain
			}
			b.low, b.high = min(b.low, value), max(b.high, value)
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

// apply computes the function over one series' chosen samples.
func (e *evaluation) apply(series int, at int64) float64 {
	count, width := float64(len(e.chosen)), len(e.groups)
	switch e.function {
	case "count_over_time":
		return count
	case "rate":
		first, last := e.chosen[0], e.chosen[len(e.chosen)-1]
		base := e.values[first*width+series]
		return e.rate(base, e.values[last*width+series]-base, e.scrapes[first].ms, e.scrapes[last].ms, at)
	}
	sum := 0.0
	for _, i := range e.chosen {
		sum += e.values[i*width+series]
	}
	if e.function == "avg_over_time" {
		return sum / count
	}
	return sum
}

// rate is PromQL's, for a counter without resets: the growth is stretched to an
// edge of the window that is near, by half a gap towards one that is far, and
// never back past where the counter was zero.
func (e *evaluation) rate(base, growth float64, firstMs, lastMs, at int64) float64 {
	if growth == 0 {
		return 0
	}
	span := float64(lastMs-firstMs) / secondMillis
	gap := span / float64(len(e.chosen)-1)
	reach := func(ms int64) float64 {
		if distance := float64(ms) / secondMillis; distance < gap*1.1 {
			return distance
		}
		return gap / 2
	}
	before := min(reach(firstMs-(at-e.windowMs)), span*base/growth)
	return growth * (span + before + reach(at-lastMs)) / span / (float64(e.windowMs) / secondMillis)
}
