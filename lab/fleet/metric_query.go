package fleet

import (
	"fmt"
	"net/url"
	"regexp"
	"slices"
	"strconv"
	"strings"
)

// metricQuery is `aggregation by (labels) (function(family{...}[window] offset d))`, at one time or over steps.
type metricQuery struct {
	fleet    *Fleet
	services []*service
	only     *instance // if not nil, the one instance selected
	family   int       // its place in the list of each of the services
	matchers []matcher
	// firstServer leaves out the second server of each pair.
	firstServer bool
	function    string // empty for the selector itself, whose window is the lookback
	aggregation string
	by          []string
	windowMs    int64
	offsetMs    int64
	firstMs     int64
	stepMs      int64
	steps       int
	// repeats is set on a graph that differs from any other of its services and family only by whole steps.
	repeats bool
	checked []bool // if not nil, the only steps that Check looks at
}

const stepMillis = scrapeSeconds * secondMillis

// notSecondServer is a matcher that shows a pair as its first server, and other series as they are.
var notSecondServer = fmt.Sprintf("%s!=%q", replicaLabel, serverNames[1])

func (q *metricQuery) timeOf(step int) int64 { return q.firstMs + int64(step)*q.stepMs }

func (q *metricQuery) URL() string {
	v := url.Values{"query": {q.expression()}}
	if q.steps == 1 {
		v.Set("time", formatSeconds(q.firstMs))
		return "/api/v1/query?" + v.Encode()
	}
	v.Set("start", formatSeconds(q.firstMs))
	v.Set("end", formatSeconds(q.timeOf(q.steps-1)))
	v.Set("step", formatSeconds(q.stepMs))
	return "/api/v1/query_range?" + v.Encode()
}

func (q *metricQuery) expression() string {
	var matchers []string
	if len(q.services) < len(q.fleet.services) {
		jobs := matcher{label: "job"}
		for _, s := range q.services {
			jobs.values = append(jobs.values, s.name)
		}
		matchers = append(matchers, jobs.String())
	}
	if q.only != nil {
		matchers = append(matchers, fmt.Sprintf("instance=%q", q.only.address))
	}
	for _, m := range q.matchers {
		matchers = append(matchers, m.String())
	}
	if q.firstServer {
		matchers = append(matchers, notSecondServer)
	}
	inner := q.services[0].families[q.family].name
	if len(matchers) > 0 {
		inner += "{" + strings.Join(matchers, ",") + "}"
	}
	offset := ""
	if q.offsetMs > 0 {
		offset = fmt.Sprintf(" offset %ds", q.offsetMs/secondMillis)
	}
	if q.function == "" {
		inner += offset
	} else {
		inner = fmt.Sprintf("%s(%s[%ds]%s)", q.function, inner, q.windowMs/secondMillis, offset)
	}
	return fmt.Sprintf("%s by (%s) (%s)", q.aggregation, strings.Join(q.by, ", "), inner)
}

// matcher wants a label to have one of some values, or none of them.
type matcher struct {
	label   string
	negated bool
	values  []string
}

func (m matcher) String() string {
	operators, value := [...]string{"=", "!="}, m.values[0]
	if len(m.values) > 1 {
		var quoted []string
		for _, v := range m.values {
			quoted = append(quoted, regexp.QuoteMeta(v))
		}
		operators, value = [...]string{"=~", "!~"}, strings.Join(quoted, "|")
	}
	if m.negated {
		return m.label + operators[1] + strconv.Quote(value)
	}
	return m.label + operators[0] + strconv.Quote(value)
}

// selects reports whether the query takes one of its family's series from an instance. No matcher is on the pod.
func (q *metricQuery) selects(in *instance, s *series) bool {
	for _, m := range q.matchers {
		if slices.Contains(m.values, s.label(in, 0, m.label)) == m.negated {
			return false
		}
	}
	return s.name == in.service.families[q.family].name
}

// label returns "" for one that the series lacks.
func (s *series) label(in *instance, pod int, name string) string {
	switch name {
	case "instance":
		return in.address
	case "job":
		return in.service.name
	case "namespace":
		return in.service.namespace
	case "node":
		return in.host.name
	case "pod":
		return in.podName(pod)
	case "zone":
		return in.host.zone
	}
	if at := slices.Index(s.labels, name); at >= 0 {
		return s.labels[at+1]
	}
	return ""
}

// Selection returns the one service whose metrics a query reads, or "" for several, and how many of
// the series that are being scraped it selects. It reports false for any other kind of query.
func Selection(query Query) (service string, series int, ok bool) {
	q, ok := query.(*metricQuery)
	if !ok {
		return "", 0, false
	}
	for _, s := range q.services {
		// Without matchers, one instance stands for all.
		instances, each := s.instances, 1
		if q.only != nil {
			instances = []*instance{q.only}
		} else if len(q.matchers) == 0 {
			instances, each = instances[:1], len(instances)
		}
		family := s.families[q.family]
		for _, in := range instances {
			for i := range family.series {
				if q.selects(in, &family.series[i]) {
					series += each
				}
			}
		}
	}
	if len(q.services) == 1 {
		service = q.services[0].name
	}
	return service, series, true
}

func (q *metricQuery) Check(body []byte, h History) error { return q.bounds(h).check(body) }

func (q *metricQuery) bounds(h History) *grid {
	if q.aggregation == "avg" {
		sums, counts := *q, *q
		sums.aggregation, counts.aggregation = "sum", "count"
		return sums.bounds(h).over(counts.bounds(h))
	}
	g := q.newGrid()
	q.addBounds(g, h, g.checks)
	return g
}

func (q *metricQuery) newGrid() *grid {
	g := newGrid(q.by, q.firstMs, q.stepMs, q.steps)
	g.checked = q.checked
	return g
}
