package loki

import (
	"math"
	"net/http"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"

	"pail/internal/api"
	"pail/internal/base/refusal"
	"pail/internal/base/unixtime"
	"pail/internal/logs/logql"
	"pail/internal/logs/logql/syntax"
	"pail/internal/sched/regex"
)

var parameters = api.Parameters{
	// The search refuses any interval but zero.
	Obeyed: strings.Fields("query time start end since step interval limit direction match[] match targetLabels aggregateBy line_limit field_limit delay_for cursor"),
	Advice: "leave it out, and put any filter in the query",
}

// params reads a request's parameters. It remembers the first that is wrong, so
// a handler reads them all and checks once. Times are in Unix nanoseconds.
type params struct {
	request *http.Request
	now     int64
	regexps regex.Budget
	err     error
}

func newParams(r *http.Request) params {
	return params{request: r, now: time.Now().UnixNano(), regexps: regex.Budget{Pay: api.Payer(r)}}
}

func (p *params) get(name string) string { return p.request.Form.Get(name) }

func (p *params) fail(err error) {
	if p.err == nil {
		p.err = err
	}
}

func (p *params) wrong(name, want string) {
	p.fail(refusal.Invalid.Errorf("%s is %.60q: it must be %s", name, p.get(name), want))
}

// count reads a whole number that is not negative.
func (p *params) count(name string, standard int) int {
	if p.get(name) == "" {
		return standard
	}
	n, err := strconv.Atoi(p.get(name))
	if err != nil || n < 0 {
		p.wrong(name, "a whole number")
		return standard
	}
	return n
}

// limit reads a count for which zero means the default.
func (p *params) limit(name string, standard int) int {
	if n := p.count(name, standard); n > 0 {
		return n
	}
	return standard
}

// choice reads one of some words, of which the first is the default.
func (p *params) choice(name string, words ...string) string {
	word := strings.ToLower(p.get(name))
	if slices.Contains(words, word) {
		return word
	}
	if word != "" {
		p.wrong(name, strings.Join(words, " or "))
	}
	return words[0]
}

// duration reads a positive duration, or a number of seconds.
func (p *params) duration(name string, standard time.Duration) int64 {
	text := p.get(name)
	if text == "" {
		return int64(standard)
	}
	if _, err := strconv.ParseFloat(text, 64); err == nil {
		text += "s"
	}
	d, err := syntax.ParseDuration(text)
	if err != nil || d <= 0 {
		p.wrong(name, "a positive duration such as 5m, or a number of seconds")
		return int64(standard)
	}
	return int64(d)
}

var unixSeconds = regexp.MustCompile(`^(?:(\d{1,10})|(\d{1,10})\.(\d*))$`)

// time reads Unix seconds (up to ten digits, or with a point), Unix nanoseconds, a recent time in another
// unit, or RFC 3339. A time before 1970 or after 2262 becomes the nearer of those.
func (p *params) time(name string, standard int64) int64 {
	text := p.get(name)
	if text == "" {
		return standard
	}
	if m := unixSeconds.FindStringSubmatch(text); m != nil {
		seconds, _ := strconv.ParseInt(m[1]+m[2], 10, 64)
		nanos, _ := strconv.ParseInt((m[3] + "000000000")[:9], 10, 64)
		return clamp(time.Unix(seconds, nanos))
	}
	if nanos, err := strconv.ParseInt(text, 10, 64); err == nil {
		return unixtime.Convert(max(nanos, 0), time.Nanosecond)
	}
	if n, err := strconv.ParseFloat(text, 64); err == nil && n >= 0 && n < math.MaxInt64 {
		if unixtime.IsInAnotherUnit(int64(n), time.Second) {
			return unixtime.Convert(int64(n), time.Nanosecond)
		}
		return clamp(time.Unix(int64(min(n, 1e18)), int64(math.Mod(n, 1)*1e9)))
	}
	t, err := unixtime.ParseDate(text)
	if err != nil {
		p.wrong(name, "a Unix time in nanoseconds or seconds, or an RFC 3339 time")
	}
	return clamp(t)
}

func clamp(t time.Time) int64 {
	return min(max(int64(t.Sub(time.Unix(0, 0))), 0), math.MaxInt64-1)
}

// span reads start, end and since.
func (p *params) span(since time.Duration) (start, end int64) {
	end = p.time("end", p.now)
	start = p.time("start", max(min(end, p.now)-p.duration("since", since), 0))
	if end < start {
		p.fail(refusal.Invalid.Errorf("end must not be before start"))
	}
	return start, end
}

// step defaults to the whole seconds that give about 250 steps.
func (p *params) step(start, end int64) int64 {
	return p.duration("step", max(time.Duration((end-start)/250).Truncate(time.Second), time.Second))
}

func (p *params) expr() syntax.Expr {
	e, err := logql.ParseWithin(p.get("query"), &p.regexps)
	p.fail(err)
	return e
}

// logQuery parses a selector and its pipeline. No text selects every stream.
func (p *params) logQuery(text string) *syntax.LogQuery {
	if strings.TrimSpace(text) == "" {
		text = "{}"
	}
	e, err := logql.ParseWithin(text, &p.regexps)
	p.fail(err)
	q, ok := e.(*syntax.LogQuery)
	if !ok {
		p.fail(refusal.Invalid.Errorf("a metric query is not supported here: use a log query"))
		return &syntax.LogQuery{}
	}
	return q
}

func (p *params) selector(text string) *syntax.LogQuery {
	q := p.logQuery(text)
	if len(q.Stages) > 0 {
		p.fail(refusal.Invalid.Errorf("a pipeline is not supported here: use only a stream selector"))
	}
	return q
}
