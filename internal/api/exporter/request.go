package exporter

import (
	"cmp"
	"math"
	"net/http"
	"strconv"
	"strings"
	"time"

	"pail/internal/api"
	"pail/internal/base/refusal"
	"pail/internal/base/unixtime"
	"pail/internal/sched/regex"
	"pail/internal/signal"
)

var parameters = api.Parameters{Obeyed: strings.Fields("signal query start end keep_going"), Advice: "use signal, query, start, end and keep_going"}

// request is what a client has asked for.
type request struct {
	query signal.Query
	// keepGoing lets the export go on at a newer snapshot. It is off because rows that arrive meanwhile may then be in it, and
	// rows that are deleted may not. Turn it on for an export too long for the shards to hold a snapshot. See journal/export.md.
	keepGoing bool
	// begin returns a pager for a snapshot that has some blocks.
	begin func(blocks []signal.Contents, pageBytes int) pager

	// allowed fails once the credential no longer allows these rows.
	allowed func() error

	server  *api.Server
	text    string
	regexps *regex.Budget
	// The rows are from start up to but without end. Either may be nil.
	start, end *time.Time
}

func parse(s *api.Server, r *http.Request) (q *request, err error) {
	q = &request{server: s, regexps: &regex.Budget{Pay: api.Payer(r)}}
	if q.query, err = s.Query(r, signal.Metrics); err != nil {
		return q, err
	}
	q.allowed = func() error { return s.Reauthorize(r, q.query) }
	// A read that starts again must not lack what an earlier one had.
	q.query.Consistency = signal.Strong
	q.query.Streams, q.query.OverRange = true, true
	var badStart, badEnd, badFlag error
	q.start, badStart = timeIn(r, "start")
	q.end, badEnd = timeIn(r, "end")
	if q.keepGoing, err = strconv.ParseBool(cmp.Or(r.Form.Get("keep_going"), "false")); err != nil {
		badFlag = refusal.Invalid.Errorf("the parameter keep_going must be true or false")
	}
	if err := cmp.Or(parameters.Check(r), badStart, badEnd, badFlag); err != nil {
		return q, err
	}
	if q.start != nil && q.end != nil && !q.start.Before(*q.end) {
		return q, refusal.Invalid.Errorf("the parameter start must be before end")
	}
	if q.text = r.Form.Get("query"); strings.TrimSpace(q.text) == "" {
		return q, refusal.Invalid.Errorf("an export needs a selector, which is {} for all rows")
	}
	switch kind := r.Form.Get("signal"); kind {
	case signal.Metrics.String():
		err = q.ofMetrics()
	case signal.Logs.String():
		err = q.ofLogs()
	case signal.Traces.String():
		err = q.ofTraces()
	default:
		err = refusal.Invalid.Errorf("the parameter signal is %.50q: give metrics, logs or traces", kind)
	}
	return q, err
}

func timeIn(r *http.Request, name string) (*time.Time, error) {
	text := r.Form.Get(name)
	if text == "" {
		return nil, nil
	}
	t, err := unixtime.ParseDate(text)
	if err != nil {
		return nil, refusal.Invalid.Errorf("the parameter %s is %.50q: give a time such as 2026-01-02T15:04:05Z", name, text)
	}
	return &t, nil
}

// stretches divides the request's time. Times in nanoseconds lie between 1970 and 2262.
func (q *request) stretches(p signal.Pace, blocks []signal.Contents) []signal.Stretch {
	whole := signal.Stretch{First: math.MinInt64, Last: math.MaxInt64}
	notBefore := func(t time.Time) int64 { return t.Add(time.Millisecond - 1).UnixMilli() }
	if p.PerMilli > 1 {
		whole = signal.Stretch{First: 0, Last: math.MaxInt64 - 1}
		notBefore = func(t time.Time) int64 { return max(int64(t.Sub(time.Unix(0, 0))), 0) } // which saturates
	}
	if q.start != nil {
		whole.First = notBefore(*q.start)
	}
	if q.end != nil {
		whole.Last = notBefore(*q.end) - 1
	}
	if whole.First > whole.Last {
		return nil
	}
	return p.Divide(whole, blocks)
}
