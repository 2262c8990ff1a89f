package fleet

import (
	"strings"
	"time"
)

const (
	ruleMillis    = 5 * 60 * secondMillis
	historyMillis = 60 * 60 * secondMillis
	// maxQueried is the most series, for each instance, in a family that queries select.
	maxQueried = 16
)

// Each method below draws one query of a kind. The same draw gives the same query. A mixed fleet has the rules and panels of varied.go.

// Rule returns a 5-minute aggregate over one service.
func (f *Fleet) Rule(draw uint64, at time.Time) Query {
	r := rng(draw)
	if f.mixed {
		return f.variedRule(&r, at)
	}
	q := f.aggregate(&r, f.QueriedService(r.float()))
	q.windowMs, q.firstMs, q.steps = ruleMillis, at.UnixMilli(), 1
	return q
}

// Panel returns an hour's graph with a point every 15 seconds, of one service or of all.
func (f *Fleet) Panel(draw uint64, at time.Time, allServices bool) Query {
	r := rng(draw)
	if f.mixed {
		return f.variedPanel(&r, at, allServices)
	}
	q := f.aggregate(&r, f.QueriedService(r.float()))
	if allServices {
		q = f.newMetricQuery(0, r.intn(requestsFamily))
		q.services, q.by = f.services, []string{"namespace"}
	}
	q.windowMs, q.steps = 4*stepMillis, historyMillis/stepMillis+1
	q.firstMs = at.UnixMilli()/stepMillis*stepMillis - historyMillis
	q.repeats = true
	return q
}

// aggregate draws one of a service's families: a common one at least half of the time.
func (f *Fleet) aggregate(r *rng, service int) *metricQuery {
	families := f.services[service].families
	i := r.intn(len(families))
	if len(families[i].series) > maxQueried || r.intn(2) == 0 {
		i = r.intn(commonFamilies)
	}
	return f.newMetricQuery(service, i)
}

// newMetricQuery aggregates a family in the way that suits its shape.
func (f *Fleet) newMetricQuery(service, family int) *metricQuery {
	q := &metricQuery{
		fleet: f, services: f.services[service : service+1], family: family,
		function: "avg_over_time", aggregation: "sum", by: []string{"zone"}, stepMs: stepMillis,
	}
	fam := q.services[0].families[family]
	if fam.shape <= histogram {
		q.function = "rate"
	} else if fam.shape == constantGauge {
		q.function = "sum_over_time"
	}
	if labels := fam.series[0].labels; len(labels) > 0 {
		q.by = []string{labels[len(labels)-2]}
	}
	return q
}

// LogSearch returns a search of a service's last hour: for a common word, a
// rare word or one request's id, in equal shares.
func (f *Fleet) LogSearch(draw uint64, at time.Time) Query {
	r := rng(draw)
	toNs := at.Truncate(time.Millisecond).UnixNano()
	q := &logSearch{fleet: f, service: f.services[f.QueriedService(r.float())], fromNs: toNs - int64(time.Hour), toNs: toNs, limit: 100}
	switch r.intn(3) {
	case 0:
		q.word = pick(&r, commonWords)
	case 1:
		q.word = pick(&r, rareWords)
	default:
		q.word, q.needle = f.pickRequest(&r, q.service, at)
	}
	return q
}

// pickRequest returns the request id of some line, or a rare word if it finds none.
func (f *Fleet) pickRequest(r *rng, s *service, at time.Time) (string, *linePlace) {
	for range 50 {
		in, second := pick(r, s.instances), f.pastSecond(r, at)
		if b := f.batch(in, second); b.count > 0 {
			i := r.intn(b.count)
			if t, v := b.line(i); strings.Contains(t.text, "{request}") {
				return string(appendHex(nil, v.request, 16)), &linePlace{in, second, i}
			}
		}
	}
	return pick(r, rareWords), nil
}

// pastSecond draws a second of the last hour, and none before 0.
func (f *Fleet) pastSecond(r *rng, at time.Time) int {
	now := max(0, f.secondAt(at.UnixMilli()))
	return now - r.intn(min(now+1, historyMillis/secondMillis))
}

// TraceLookup returns a query for one trace of the last hour, by its id.
func (f *Fleet) TraceLookup(draw uint64, at time.Time) Query {
	for r := rng(draw); ; {
		fl, second := pick(&r, f.flows), f.pastSecond(&r, at)
		if n := fl.traces(second); n > 0 {
			return &traceLookup{f, trace{fl, second, r.intn(n)}}
		}
	}
}

// TraceSearch returns a search of the last hour for one operation of a service.
func (f *Fleet) TraceSearch(draw uint64, at time.Time) Query {
	r := rng(draw)
	s := f.services[f.QueriedService(r.float())]
	return &traceSearch{f, s, pick(&r, s.routes), at.Add(-time.Hour).UnixNano(), at.UnixNano(), 20}
}

// ReadBack returns a query whose answer is wrong without the write, if that is
// Certain, or nil if the write has no suitable rows. For metrics it is a
// 5-minute aggregate, by instance, over a whole service that the write touches.
func (f *Fleet) ReadBack(draw uint64, w Write) Query {
	q := f.Probe(draw, w)
	if q, ok := q.(*metricQuery); ok {
		q.only = nil
	}
	return q
}

// Probe is like ReadBack, but selects as little besides the write as it can.
func (f *Fleet) Probe(draw uint64, w Write) Query {
	var choices []Query
	for _, in := range f.hosts[w.Host].instances {
		switch w.Signal {
		case Metrics:
			choices = append(choices, f.metricProbes(in, w.Second)...)
		case Logs:
			if b := f.batch(in, w.Second); b.count > b.late {
				choices = append(choices, &logSearch{fleet: f, service: in.service, only: in, fromNs: b.endNs - int64(time.Second), toNs: b.endNs, limit: 1000})
			}
		case Traces:
			for _, h := range in.hops {
				if t := (trace{h.flow, w.Second, 0}); h.flow.traces(w.Second) > 0 && t.sent(h.index) == w.Second {
					choices = append(choices, &traceLookup{f, t})
				}
			}
		}
	}
	if len(choices) == 0 {
		return nil
	}
	r := rng(draw)
	return pick(&r, choices)
}

func (f *Fleet) metricProbes(in *instance, second int) (probes []Query) {
	for i, fam := range in.service.families {
		if in.slot(i) != slotOf(second) || len(fam.series) > maxQueried || in.scrapeSent(fam, second) != second || in.fails(fam, second) {
			continue
		}
		q := &metricQuery{
			fleet: f, services: []*service{in.service}, only: in, family: i, function: "count_over_time",
			aggregation: "sum", by: []string{"instance"}, windowMs: ruleMillis, firstMs: f.dueMs(in.host, second), stepMs: stepMillis, steps: 1,
		}
		if fam.shape == memoryGauge || fam.shape == constantGauge { // never zero, so a missing sample shows
			q.function = "sum_over_time"
		}
		probes = append(probes, q)
	}
	return probes
}

// Audit returns queries that count, over all time up to at, a service's log
// lines and its samples of one family.
func (f *Fleet) Audit(draw uint64, service int, at time.Time) []Query {
	return f.AuditSince(draw, service, 0, at)
}

// AuditSince is Audit over the writes from some second on.
func (f *Fleet) AuditSince(draw uint64, service, second int, at time.Time) []Query {
	r := rng(draw)
	q := f.aggregate(&r, service)
	q.function, q.by, q.firstMs, q.steps = "count_over_time", []string{"instance"}, at.UnixMilli(), 1
	q.firstServer = f.mixed // so that it is exact beside a write that was given up
	q.windowMs = int64(f.secondAt(q.firstMs)-second+lateSeconds+3) * secondMillis
	return []Query{q, &logCount{f, f.services[service], q.firstMs, q.windowMs}}
}

// Rows returns about how many rows one of an audit's counts reads.
func Rows(count Query) float64 {
	if q, ok := count.(*logCount); ok {
		return q.service.linesPerSecond() * float64(q.windowMs/secondMillis)
	}
	_, series, _ := Selection(count)
	return float64(series) * float64(count.(*metricQuery).windowMs/stepMillis)
}

// Slice returns the i-th of n counts that divide the time of one of an audit's counts, in whole seconds.
func Slice(count Query, i, n int) Query {
	cut := func(atMs, windowMs int64) (int64, int64) {
		back := func(i int) int64 { return windowMs / secondMillis * int64(i) / int64(n) * secondMillis }
		return atMs - back(i), back(i+1) - back(i)
	}
	if q, ok := count.(*logCount); ok {
		slice := *q
		slice.atMs, slice.windowMs = cut(q.atMs, q.windowMs)
		return &slice
	}
	slice := *count.(*metricQuery)
	slice.firstMs, slice.windowMs = cut(slice.firstMs, slice.windowMs)
	return &slice
}
