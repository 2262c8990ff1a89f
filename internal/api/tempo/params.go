package tempo

import (
	"cmp"
	"math"
	"net/http"
	"strconv"
	"strings"
	"time"

	"github.com/prometheus/common/model"

	"pail/internal/api"
	"pail/internal/base/refusal"
	"pail/internal/base/unixtime"
	"pail/internal/sched/regex"
	"pail/internal/traces/span"
	"pail/internal/traces/traceql"
)

// How far back a request looks that gives no start, in nanoseconds.
const (
	forever uint64 = math.MaxUint64
	anHour         = uint64(time.Hour)
)

var parameters = api.Parameters{
	Obeyed: strings.Fields("q query tags minDuration maxDuration start end since time step limit spss scope"),
	// The first two only allow an answer to have less, or more.
	Harmless: strings.Fields("maxStaleValues exemplars mode=all"),
	Advice:   "leave it out, or put it in q or in tags",
}

// checkParameters passes over a tag that only repeats the one in the path, as Grafana sends it.
func checkParameters(r *http.Request) error {
	if r.PathValue("tagAndValues") != "" {
		r.Form.Del("tag")
	}
	return parameters.Check(r)
}

// text returns the request's TraceQL.
func (c *call) text() string { return cmp.Or(c.get("q"), c.get("query")) }

func (c *call) get(name string) string { return c.r.Form.Get(name) }

func (c *call) fail(err error) { c.err = cmp.Or(c.err, err) }

func (c *call) wrong(name, wanted string) {
	c.fail(refusal.Invalid.Errorf("parameter %s is %.60q, and must be %s", name, c.get(name), wanted))
}

func (c *call) count(name string, absent int) int {
	n, err := strconv.ParseUint(cmp.Or(c.get(name), strconv.Itoa(absent)), 10, 64)
	if err != nil {
		c.wrong(name, "a whole number that is not negative")
	}
	return int(min(n, math.MaxInt32))
}

// duration returns zero for a parameter that is absent.
func (c *call) duration(name string) time.Duration {
	text := cmp.Or(c.get(name), "0")
	if _, err := strconv.ParseFloat(text, 64); err == nil {
		text += "s"
	}
	if d, err := time.ParseDuration(text); err == nil && d >= 0 {
		return d
	}
	d, err := model.ParseDuration(text)
	if err != nil {
		c.wrong(name, "a duration such as 1.5s or 2d")
	}
	return time.Duration(d)
}

// time returns Unix nanoseconds.
func (c *call) time(name string, absent uint64) uint64 {
	text := c.get(name)
	if text == "" {
		return absent
	}
	if n, err := strconv.ParseInt(text, 10, 64); err == nil && unixtime.IsInAnotherUnit(n, time.Second) {
		return uint64(unixtime.Convert(n, time.Nanosecond))
	}
	t, err := unixtime.ParseDate(text)
	if seconds, notNumber := strconv.ParseFloat(text, 64); notNumber == nil && seconds >= 0 {
		whole, fraction := math.Modf(min(seconds, 1e18))
		t, err = time.Unix(int64(whole), int64(fraction*1e9)).Round(time.Microsecond), nil
	}
	if err != nil {
		c.wrong(name, "a Unix time or an RFC 3339 time")
	}
	return uint64(max(t.Sub(time.Unix(0, 0)), 0))
}

func now() uint64 { return uint64(time.Now().UnixNano()) }

// window reads start, end and since, and takes what stands for the last two.
func (c *call) window(end, since uint64) span.Window {
	w := span.Window{End: c.time("end", end)}
	from := w.End
	if from == span.AllTime.End {
		from = now()
	}
	w.Start = c.time("start", from-min(from, cmp.Or(uint64(c.duration("since")), since)))
	if w.Start > w.End {
		c.fail(refusal.Invalid.Errorf("parameter start is after end"))
	}
	return w
}

func (c *call) budget() *regex.Budget { return &regex.Budget{Pay: api.Payer(c.r)} }

func (c *call) parse(text string) *traceql.Query {
	q, err := traceql.Parse(text, c.budget())
	c.fail(err)
	return q
}
