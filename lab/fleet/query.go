package fleet

import (
	"encoding/json"
	"errors"
	"fmt"
	"math"
	"strconv"
	"strings"
)

// Presence is what a query's answer must show of a write.
type Presence uint8

// The kinds of presence.
const (
	Absent   Presence = iota // not sent before the answer came
	Possible                 // the answer may hold it
	Certain                  // the answer must hold it
)

// History tells the presence of any write for one query. Seconds before 0 are never asked about.
type History func(Write) Presence

func (h History) of(s Signal, in *instance, second int) Presence {
	if second < 0 {
		return Absent
	}
	return h(Write{s, in.host.index, second})
}

// Query is a read whose right answer follows from the fleet and a history.
type Query interface {
	// URL returns the path and parameters to GET.
	URL() string
	// Check says what is wrong with an answer, if anything. A nil body means 404.
	Check(body []byte, h History) error
}

// SignalOf returns the signal that a query reads.
func SignalOf(q Query) Signal {
	switch q.(type) {
	case *metricQuery, *rawSamples:
		return Metrics
	case *traceLookup, *traceSearch:
		return Traces
	}
	return Logs
}

// bound is what one point of an answer may be.
type bound struct {
	low, high float64
	presence  Presence
}

func (b *bound) add(o bound) {
	b.low, b.high, b.presence = b.low+o.low, b.high+o.high, max(b.presence, o.presence)
}

// aggregate takes in a series, whose bound is that of its result if it has one.
func (b *bound) aggregate(aggregation string, o bound) {
	if aggregation == "count" {
		o.low, o.high = 1, 1
	}
	switch {
	case aggregation == "sum" || aggregation == "count":
		if o.presence != Certain {
			o.low = 0
		}
		b.add(o)
	case b.presence == Absent:
		*b = o
	case aggregation == "max":
		*b = greater(*b, o)
	default:
		*b = greater(b.negated(), o.negated()).negated()
	}
}

// greater bounds the greater of two results. Only one that is certain can raise the least that this is.
func greater(a, b bound) bound {
	if a.presence < b.presence {
		a, b = b, a
	}
	if a.high = max(a.high, b.high); a.presence != Certain {
		a.low = min(a.low, b.low)
	} else if b.presence == Certain {
		a.low = max(a.low, b.low)
	}
	return a
}

func (b bound) negated() bound { return bound{-b.high, -b.low, b.presence} }

func (b bound) holds(value float64) bool {
	const rounding = 1e-11
	return value >= b.low*(1-rounding) && value <= b.high*(1+rounding)
}

// grid is the bounds of an aggregate, for each value of some labels and each step.
type grid struct {
	by      []string
	firstMs int64
	stepMs  int64
	steps   int
	groups  map[string][]bound
	// checked, if not nil, marks the only steps whose bounds are known.
	checked []bool
}

func newGrid(by []string, firstMs, stepMs int64, steps int) *grid {
	return &grid{by: by, firstMs: firstMs, stepMs: stepMs, steps: steps, groups: map[string][]bound{}}
}

func (g *grid) checks(step int) bool { return g.checked == nil || g.checked[step] }

func (g *grid) group(value string) []bound {
	if g.groups[value] == nil {
		g.groups[value] = make([]bound, g.steps)
	}
	return g.groups[value]
}

// key names the group of a series, given its labels.
func (g *grid) key(label func(name string) string) (key string) {
	for i, name := range g.by {
		if i > 0 {
			key += ", "
		}
		key += label(name)
	}
	return key
}

// over divides sums by their counts.
func (g *grid) over(counts *grid) *grid {
	for key, sums := range g.groups {
		for step, count := range counts.groups[key] {
			sums[step].low /= max(1, count.high)
			sums[step].high /= max(1, count.low)
		}
	}
	return g
}

// point is a [seconds, "value"] pair.
type point [2]json.Number

// check compares a vector or matrix with the grid, which it uses up.
func (g *grid) check(body []byte) error {
	var answer struct {
		Status string
		Data   struct {
			Result []struct {
				Metric map[string]string
				Value  *point
				Values []point
			}
		}
	}
	if err := json.Unmarshal(body, &answer); err != nil || answer.Status != "success" {
		return malformed(body, err)
	}
	wrong := wrongSteps{steps: make([]bool, g.steps)}
	for _, r := range answer.Data.Result {
		if r.Value != nil {
			r.Values = append(r.Values, *r.Value)
		}
		group := g.key(func(name string) string { return r.Metric[name] })
		for _, p := range r.Values {
			step, onGrid := g.stepOf(p)
			if !onGrid {
				return fmt.Errorf("%v has a point at %s, which is on no step", r.Metric, p[0])
			}
			if err := g.take(group, step, p); err != nil && wrong.add(step) {
				wrong.first = fmt.Errorf("%v at %s: %w", r.Metric, p[0], err)
			}
		}
	}
	for value, bounds := range g.groups {
		for step, b := range bounds {
			if b.presence == Certain && g.checks(step) && wrong.add(step) {
				wrong.first = fmt.Errorf("rows are missing: no point for %s=%q at %d ms, want %v to %v", strings.Join(g.by, ", "), value, g.firstMs+int64(step)*g.stepMs, b.low, b.high)
			}
		}
	}
	if wrong.first != nil {
		return wrong
	}
	return nil
}

func (g *grid) stepOf(p point) (step int, onGrid bool) {
	seconds, _ := p[0].Float64() // zero is on no step
	offset := int64(math.Round(seconds*secondMillis)) - g.firstMs
	return int(offset / g.stepMs), offset >= 0 && offset%g.stepMs == 0 && offset/g.stepMs < int64(g.steps)
}

// take checks one point and strikes it out.
func (g *grid) take(group string, step int, p point) error {
	bounds := g.groups[group]
	if !g.checks(step) {
		return nil
	} else if bounds == nil || bounds[step].presence == Absent {
		return fmt.Errorf("the point %s is repeated or comes from no row that was sent", p[1])
	}
	b := bounds[step]
	bounds[step] = bound{}
	if value, err := p[1].Float64(); err != nil || !b.holds(value) {
		return fmt.Errorf("got %s, want %v to %v", p[1], b.low, b.high)
	}
	return nil
}

// wrongSteps is the error of an answer that is right at all its other steps.
type wrongSteps struct {
	first error
	steps []bool
}

func (w wrongSteps) Error() string { return w.first.Error() }

// add marks a step, and reports whether the first error is still to be described.
func (w *wrongSteps) add(step int) bool {
	w.steps[step] = true
	return w.first == nil
}

// WrongSteps marks the steps at which a check found an answer wrong. It returns nil if the error is not one of some steps.
func WrongSteps(err error) []bool {
	var wrong wrongSteps
	errors.As(err, &wrong)
	return wrong.steps
}

// AtSteps returns the same query, whose check may pass over the steps that are not marked.
func AtSteps(query Query, steps []bool) Query {
	q, ok := query.(*metricQuery)
	if !ok {
		return query
	}
	narrowed := *q
	narrowed.checked = steps
	return &narrowed
}

func malformed(body []byte, err error) error {
	return fmt.Errorf("the answer is not a successful one in the protocol's form (%v): %.200q", err, body)
}

func formatSeconds(ms int64) string {
	return strconv.FormatFloat(float64(ms)/secondMillis, 'f', 3, 64)
}
