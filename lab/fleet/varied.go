package fleet

import (
	"slices"
	"time"
)

// A mixed fleet draws every part of a rule or a panel, so that next to none is asked twice.
// On average they have about the standard ones' windows and ranges.

const (
	// repeatedForms is how many rules, and how many panels, are repeated for each service.
	repeatedForms  = 8
	lookbackMillis = 5 * 60 * secondMillis
)

var (
	counterFunctions = []string{"rate", "rate", "rate", "rate", "increase", "increase", "irate", "resets", "count_over_time", ""}
	gaugeFunctions   = []string{"", "", "", "avg_over_time", "avg_over_time", "max_over_time", "min_over_time", "sum_over_time", "last_over_time", "changes"}
	aggregations     = []string{"sum", "sum", "sum", "sum", "sum", "avg", "max", "max", "min", "count"}
)

func (f *Fleet) variedRule(r *rng, at time.Time) Query {
	service := f.QueriedService(r.float())
	f.mayRepeat(r, service)
	q := f.varied(r, f.aggregate(r, service), 60, 540)
	q.firstMs, q.steps = at.UnixMilli(), 1
	return q
}

func (f *Fleet) variedPanel(r *rng, at time.Time, allServices bool) Query {
	service := f.QueriedService(r.float())
	if allServices {
		service = 0
	}
	repeated := f.mayRepeat(r, service)
	q := f.aggregate(r, service)
	if allServices {
		q = f.newMetricQuery(0, r.intn(requestsFamily))
		q.services = f.services
	}
	q = f.varied(r, q, 31, 180)
	q.stepMs = int64(pick(r, []int{10, 15, 15, 15, 20, 30, 60, 5 + r.intn(56)})) * secondMillis
	q.steps = 2 + int(min(360, int64(300+r.intn(6600))*secondMillis/q.stepMs))
	endMs := at.UnixMilli()
	if repeated || r.intn(4) > 0 { // as Grafana has it
		endMs -= endMs % q.stepMs
	}
	q.firstMs = endMs - int64(q.steps-1)*q.stepMs
	return q
}

// mayRepeat decides whether a query is a repeated one. If so, it leaves r in one of a few states.
func (f *Fleet) mayRepeat(r *rng, service int) bool {
	if r.float() >= f.repeated {
		return false
	}
	*r = f.services[service].key.with(3).with(r.intn(repeatedForms))
	return true
}

// varied draws all of a query but its family and its times. The window has between some seconds.
func (f *Fleet) varied(r *rng, q *metricQuery, shortest, longest int) *metricQuery {
	s := q.services[0]
	fam := s.families[q.family]
	if q.function = pick(r, gaugeFunctions); fam.shape <= histogram {
		q.function = pick(r, counterFunctions)
	}
	if q.windowMs = int64(shortest+r.intn(longest-shortest+1)) * secondMillis; q.function == "" {
		q.windowMs = lookbackMillis
	}
	if r.intn(10) == 0 {
		q.offsetMs = int64(1+r.intn(120)) * secondMillis
	}
	q.aggregation = pick(r, aggregations)

	labels := []string{"zone", "namespace"}
	if len(q.services) == 1 {
		labels = append(labels, "zone", "job")
		if other := f.services[f.QueriedService(r.float())]; q.family < commonFamilies && other != s && r.intn(8) == 0 {
			q.services = []*service{s, other}
		}
		if len(s.instances) <= 50 || r.intn(8) == 0 { // few people graph thousands of lines
			labels = append(labels, pick(r, []string{"instance", "pod", "node"}))
		}
	}
	own := fam.series[0].labels
	for i := 0; i < len(own); i += 2 {
		labels = append(labels, own[i], own[i])
	}
	q.by = nil
	for range pick(r, []int{0, 1, 1, 1, 1, 2, 2}) {
		if label := pick(r, labels); !slices.Contains(q.by, label) {
			q.by = append(q.by, label)
		}
	}
	for range r.intn(3) {
		q.matchers = append(q.matchers, drawMatcher(r, s, fam))
	}
	return q
}

// drawMatcher takes its values from some of a family's series. Most matchers are negated, so that most series stay.
func drawMatcher(r *rng, s *service, fam *family) matcher {
	labels := []string{"zone", "instance", "node"}
	for i := 0; i < len(fam.series[0].labels); i += 2 {
		labels = append(labels, fam.series[0].labels[i])
	}
	m := matcher{label: pick(r, labels), negated: len(s.instances) > 3 && r.intn(4) > 0}
	for range 1 + r.intn(3) {
		if value := fam.series[r.intn(len(fam.series))].label(pick(r, s.instances), 0, m.label); !slices.Contains(m.values, value) {
			m.values = append(m.values, value)
		}
	}
	return m
}
