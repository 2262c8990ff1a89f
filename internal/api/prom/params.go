package prom

import (
	"errors"
	"fmt"
	"math"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"

	"pail/internal/api"
	"pail/internal/base/refusal"
	"pail/internal/base/unixtime"
	"pail/internal/metrics/query"
)

var parameters = api.Parameters{
	Obeyed: strings.Fields("query time start end step timeout limit lookback_delta match[] match metric limit_per_metric selector count_method label_names[]"),
	// All but the first two are what the clients of Thanos and VictoriaMetrics send. Pail's answers are whole, raw and never stale.
	Harmless: strings.Fields("stats cost=false dedup=true dedup=1 partial_response deny_partial_response max_source_resolution engine analyze=false explain=false nocache"),
	Advice:   "leave it out, and put any condition on labels in the query",
}

// refuse notes a problem, if there is one, with a parameter.
func (c *call) refuse(name string, problem error) {
	if problem != nil && c.invalid == nil {
		c.invalid = refusal.Invalid.Errorf("invalid parameter %q: %w", name, problem)
	}
}

func (c *call) require(names ...string) {
	for _, name := range names {
		if c.r.Form.Get(name) == "" {
			c.refuse(name, errors.New("it is missing"))
		}
	}
}

// time returns a parameter, given in Unix seconds or by RFC 3339, in Unix milliseconds.
func (c *call) time(name string, otherwise int64) int64 {
	text := c.r.Form.Get(name)
	switch text {
	case "":
		return otherwise
	case unixtime.Earliest:
		return math.MinInt64
	case unixtime.Latest:
		return math.MaxInt64
	}
	if n, err := strconv.ParseFloat(text, 64); err == nil && isInAnotherUnit(n) {
		return unixtime.Convert(int64(n), time.Millisecond)
	} else if err == nil && math.Abs(n*1000) < math.MaxInt64 {
		return int64(math.Round(n * 1000))
	}
	t, err := unixtime.ParseDate(text)
	if err != nil {
		c.refuse(name, fmt.Errorf("cannot parse %q to a valid timestamp", text))
	}
	return t.UnixMilli()
}

func isInAnotherUnit(n float64) bool {
	return n > 0 && n < math.MaxInt64 && unixtime.IsInAnotherUnit(int64(n), time.Second)
}

// duration returns a parameter given in seconds or as PromQL writes durations.
func (c *call) duration(name string, otherwise time.Duration) time.Duration {
	text := c.r.Form.Get(name)
	if text == "" {
		return otherwise
	}
	if seconds, err := strconv.ParseFloat(text, 64); err == nil && math.Abs(seconds*1e9) < math.MaxInt64 {
		return time.Duration(math.Round(seconds * 1e9))
	}
	d, err := model.ParseDuration(text)
	if err != nil {
		c.refuse(name, fmt.Errorf("cannot parse %q to a valid duration", text))
	}
	return time.Duration(d)
}

// limit returns a parameter for which zero means no limit.
func (c *call) limit(name string) int {
	text := c.r.Form.Get(name)
	if text == "" {
		return 0
	}
	n, err := strconv.ParseInt(text, 10, 64)
	if err != nil || n < 0 {
		c.refuse(name, errors.New("it must be a whole number that is not negative"))
	}
	return int(min(max(n, 0), math.MaxInt32))
}

// match returns the series that the parameters start and end choose, with some selectors.
func (c *call) match(selectors [][]*labels.Matcher) query.Match {
	m := query.Match{Selectors: selectors, MinTime: c.time("start", math.MinInt64), MaxTime: c.time("end", math.MaxInt64)}
	if m.MaxTime < m.MinTime {
		c.refuse("end", errors.New("end timestamp must not be before start time"))
	}
	if c.invalid == nil {
		c.invalid = m.Check()
	}
	return m
}

// matchTexts also takes the name without its brackets, which would else list everything.
func (c *call) matchTexts() []string { return slices.Concat(c.r.Form["match[]"], c.r.Form["match"]) }

func (c *call) parseSelectors(parameter string, texts ...string) [][]*labels.Matcher {
	if err := query.CheckText(&c.regexps, texts...); err != nil {
		c.invalid = err
		return nil
	}
	selectors, err := query.Parser.ParseMetricSelectors(texts)
	c.refuse(parameter, err)
	return selectors
}

func (c *call) selectors() [][]*labels.Matcher {
	selectors := c.parseSelectors("match[]", c.matchTexts()...)
	for _, matchers := range selectors {
		if !slices.ContainsFunc(matchers, func(m *labels.Matcher) bool { return !m.Matches("") }) {
			c.refuse("match[]", errors.New("match[] must contain at least one non-empty matcher"))
		}
	}
	return selectors
}

// truncate cuts items to the limit that the client set, and warns if any are lost.
func truncate[S ~[]T, T any](c *call, items S, limit int) S {
	if limit > 0 && len(items) > limit {
		c.notes.Warnings = append(c.notes.Warnings, "results truncated due to limit")
		return items[:limit]
	}
	if items == nil {
		return S{}
	}
	return items
}
