package rules

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"regexp"
	"slices"
	"time"

	"github.com/prometheus/prometheus/promql"
	"github.com/zeebo/xxh3"

	"pail/internal/metrics/query"
)

const (
	// Evaluations in LogQL are made again for about recheckFor, all with one query, and at most once in recheckEvery.
	recheckFor   = 2 * time.Minute
	recheckEvery = 10 * time.Second
	// A rule is rechecked only while it has given at most maxSeen alerts in that time.
	maxSeen   = 256
	seenBytes = 48
)

// recheck is what a rule keeps in order to find the alerts of lines that were acknowledged after
// their evaluation. A line counts only in the windows that hold it, so no later evaluation may see it.
// Once a Result has it, it never changes. Times are in Unix milliseconds.
type recheck struct {
	// Query is a hash of what was asked. The past is not asked anything else.
	Query uint64 `json:"query"`
	// From and To are the first and the last evaluation that may have been made too soon.
	From int64 `json:"from"`
	To   int64 `json:"to"`
	// At is the evaluation that last made them again.
	At int64 `json:"at,omitempty"`
	// Seen says, by the hash of their labels, when evaluations last gave alerts.
	Seen map[uint64]int64 `json:"seen,omitempty"`
}

func (c *recheck) bytes() int {
	if c == nil {
		return 0
	}
	return seenBytes * len(c.Seen)
}

// join returns c with the alerts that another node has seen. Either may be nil.
func (c *recheck) join(o *recheck) *recheck {
	if c == nil || o == nil || c.Query != o.Query {
		return c
	}
	joined := *c
	joined.Seen = map[uint64]int64{}
	maps.Copy(joined.Seen, c.Seen)
	for hash, at := range o.Seen {
		joined.Seen[hash] = max(joined.Seen[hash], at)
	}
	return &joined
}

// takesRechecks reports whether one evaluation alone fires the rule's alerts, and the same lines always give the same ones.
func (r *Rule) takesRechecks() bool {
	return r.logs != nil && r.For == 0 && r.repeatable && r.hasFixedLabels()
}

// hasFixedLabels reports whether an alert's labels follow from those of its series alone.
func (r *Rule) hasFixedLabels() bool {
	for _, text := range r.Labels {
		if changingLabel.MatchString(text) {
			return false
		}
	}
	return !mayQuery(r.Labels)
}

// changingLabel matches a template that uses the value or the time, or that begins by printing all that it is given.
var changingLabel = regexp.MustCompile(`\$value|\.Value|\{\{[^}]*\bnow\b|^[^{]*\{\{[-\s]*[.$][-\s|}]`)

// recheckTime returns how long a pass may spend on rechecks. A group that has no time to spare makes none.
func recheckTime(g *Group, s *state) time.Duration {
	var took time.Duration
	for _, result := range s.Rules {
		took += time.Duration(result.Micros) * time.Microsecond
	}
	if took >= g.Interval/2 {
		return 0
	}
	return max(g.Interval, recheckEvery) / 2
}

// addLateAlerts adds to what an evaluation has found the alerts that earlier ones
// would have found with the lines that have come since. It also returns what to keep.
func (p *pass) addLateAlerts(ctx context.Context, r *Rule, before *recheck, found []Alert, at int64) ([]Alert, *recheck) {
	if !r.takesRechecks() {
		return found, nil
	}
	next := p.nextRecheck(r, before, at)
	if next == nil {
		return found, nil
	}
	next.see(found, at)
	if next.From < at && p.isTimeToRecheck(next, at) {
		// The present must not fail for the past, and the next evaluation tries again.
		if late, err := p.findLateAlerts(ctx, r, next, at); err == nil {
			next.At = at
			next.see(late, at)
			found = slices.SortedFunc(slices.Values(append(found, late...)), byLabels)
		}
	}
	if len(next.Seen) > maxSeen {
		return found, nil
	}
	return found, next
}

func (c *recheck) see(alerts []Alert, at int64) {
	for _, a := range alerts {
		c.Seen[a.Labels.Hash()] = at
	}
}

// with returns c once it has seen some alerts, or nil if it has then seen too many. c may be nil.
func (c *recheck) with(alerts []Alert, at int64) *recheck {
	if c == nil {
		return nil
	}
	c.see(alerts, at)
	if len(c.Seen) > maxSeen {
		return nil
	}
	return c
}

// nextRecheck moves a rule's recheck on to an evaluation, and returns nil if none is to be made again.
func (p *pass) nextRecheck(r *Rule, before *recheck, at int64) *recheck {
	g := p.group
	intervals := (recheckFor + g.Interval - 1) / g.Interval
	oldest := at - (intervals * g.Interval).Milliseconds()
	query := xxh3.HashString(fmt.Sprintf("%d %d %d %s", g.Interval, g.QueryOffset, g.changed, r.Expr))
	next := &recheck{Query: query, From: at, Seen: map[uint64]int64{}}
	if before != nil && before.Query == query && before.To >= oldest {
		next.From = max(before.From, oldest)
		next.To = before.To
		next.At = before.At
		maps.Copy(next.Seen, before.Seen)
		maps.DeleteFunc(next.Seen, func(_ uint64, seen int64) bool { return seen < oldest })
	}
	if p.until-at < recheckFor.Milliseconds() && at > g.changed {
		next.To = at
	}
	if next.To == 0 {
		return nil
	}
	return next
}

// isTimeToRecheck leaves rechecks to the last evaluation that is due, unless that will be too late for them.
func (p *pass) isTimeToRecheck(c *recheck, at int64) bool {
	late := time.Duration(p.until-at) * time.Millisecond
	due := at-c.At >= recheckEvery.Milliseconds() && (late < p.group.Interval || late >= recheckFor)
	return due && p.recheckTime > 0 && len(c.Seen) <= maxSeen
}

// findLateAlerts returns the alerts that earlier evaluations would give now, and that none as late has given.
func (p *pass) findLateAlerts(ctx context.Context, r *Rule, c *recheck, at int64) (late []Alert, err error) {
	interval := p.group.Interval.Milliseconds()
	matrix, err := p.evaluateAgain(ctx, r, c.From, min(c.To, at-interval))
	if err != nil || len(matrix) > maxSeen || p.group.Limit > 0 && len(matrix) > p.group.Limit {
		return nil, err
	}
	given := map[uint64]bool{}
	size := 0
	ends := p.state.longEnds()
	for _, series := range matrix {
		last := series.Floats[len(series.Floats)-1]
		lastAt := last.T + p.group.QueryOffset.Milliseconds()
		a, short, err := p.wholeAndShortAlert(ctx, r, promql.Sample{Metric: series.Metric, T: last.T, F: last.F}, lastAt)
		if err != nil {
			return nil, err
		}
		if max(c.Seen[a.Labels.Hash()], c.Seen[short.Labels.Hash()]) >= lastAt {
			continue
		}
		_, length, _ := answers{}.lastRun(samplesOf(series), interval, 1)
		if end, known := ends[a.Labels.Hash()]; known && lastAt-(length-1)*interval <= end.ResolvedAt && p.isSurelyAnnounced(ctx, end) {
			c.Seen[a.Labels.Hash()] = lastAt
			continue
		}
		if size+alertBytes([]Alert{a}) > maxAlertBytes/2 {
			a = short
		}
		if hash := a.Labels.Hash(); !given[hash] {
			given[hash] = true
			a.Carried = int64(len(series.Floats)-1) * interval // it fires for one evaluation, and is shown for all
			a.Late = true
			late = append(late, a)
			size += alertBytes([]Alert{a})
		}
		if size > maxAlertBytes {
			return nil, errAlertBytes
		}
	}
	return late, nil
}

// longEnds returns, by the hash of their labels, the ended alerts that have fired for as long as a default route needs to look at them.
func (s *state) longEnds() map[uint64]Alert {
	ends := map[uint64]Alert{}
	for _, a := range s.Resolved {
		if a.ResolvedAt-a.FiredAt >= defaultHold.Milliseconds() {
			ends[a.Labels.Hash()] = a
		}
	}
	return ends
}

// isSurelyAnnounced reports whether an ended alert has fired for longer than any route waits. Late lines that only make such an
// alert longer do not fire it again. They do fire a shorter one again, since a second page is better than none.
func (p *pass) isSurelyAnnounced(ctx context.Context, end Alert) bool {
	ctx, cancel := context.WithTimeout(ctx, askWait)
	defer cancel()
	return !slices.ContainsFunc(p.alertmanagers, func(m *Alertmanager) bool {
		return end.ResolvedAt-end.FiredAt < m.longestHold(ctx, p.group.Tenant).Milliseconds()
	})
}

// wholeAndShortAlert returns a sample's alert, and the one that an evaluation gives when it must cut long values.
func (p *pass) wholeAndShortAlert(ctx context.Context, r *Rule, s promql.Sample, at int64) (whole, short Alert, err error) {
	present := p.templates
	defer func() { p.templates = present }()
	p.lateTemplates = cmp.Or(p.lateTemplates, p.newExpander())
	p.templates = p.lateTemplates
	whole, err = p.newAlert(ctx, r, s, at)
	samples := promql.Vector{s}
	if err != nil || !shortenAll(samples) {
		return whole, whole, err
	}
	short, err = p.newAlert(ctx, r, samples[0], at)
	return whole, short, err
}

// evaluateAgain answers a rule for the evaluations from one time to another, within the pass's time for rechecks.
func (p *pass) evaluateAgain(ctx context.Context, r *Rule, from, to int64) (matrix promql.Matrix, err error) {
	began := time.Now()
	ctx, cancel := context.WithTimeout(ctx, p.recheckTime)
	defer cancel()
	steps := query.Query{Start: p.dataTime(from).UnixMilli(), End: p.dataTime(to).UnixMilli(), Step: p.group.Interval.Milliseconds()}
	matrix, err = p.logsRange(ctx, p.group.Tenant, r, steps)
	p.recheckTime -= time.Since(began)
	return matrix, err
}
