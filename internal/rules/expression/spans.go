package expression

import (
	"context"
	"errors"
	"fmt"
	"math"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql"

	"pail/internal/base/keys"
	"pail/internal/rules/rulefile"
	"pail/internal/sched"
	"pail/internal/signal"
	tracequery "pail/internal/traces/query"
	tracespan "pail/internal/traces/span"
	"pail/internal/traces/traceql"
)

// TraceQL has no ranges. So an evaluation is of the spans that start in the interval which ends at its time, and each span is in exactly one.

// SpanMetric is a rule's expression in TraceQL.
type SpanMetric struct {
	query          *traceql.Query
	Window, Offset time.Duration
	names          []string // of the labels that its by gives
}

// A histogram's buckets end at the powers of two between these, in nanoseconds: from 2.1 ms to 17 s.
// All series have all of them, or they could not be added up by le.
const firstBucketPower, lastBucketPower = 21, 34

var (
	offsetSuffix = regexp.MustCompile(`\soffset\s+(\w+)$`)
	notInLabels  = regexp.MustCompile(`[^A-Za-z0-9]+`)

	// spanLabels has the names that span metrics usually give some fields.
	spanLabels = map[string]string{
		"resource.service.name": "service", "name": "span_name", "kind": "span_kind", "status": "status_code",
		"statusMessage": "status_message", "span:parentService": "parent_service",
	}

	errOtherStep = errors.New("the steps are not the rule's intervals")
)

// compileTraceQL is for an expression that is in neither of the other languages, as an error says.
func (c *Compiled) compileTraceQL(text string, grown *rulefile.Growth, neither error) error {
	if !strings.HasPrefix(text, "{") && !strings.HasPrefix(text, "(") {
		return neither
	}
	s := new(SpanMetric)
	if found := offsetSuffix.FindStringSubmatch(text); found != nil {
		offset, err := model.ParseDuration(found[1])
		if err != nil || time.Duration(offset) > MaxInterval {
			return fmt.Errorf("its offset must be a duration of at most %s", model.Duration(MaxInterval))
		}
		s.Offset, text = time.Duration(offset), strings.TrimSuffix(text, found[0])
	}
	var err error
	if s.query, err = traceql.Parse(text, grown.Regexps()); err != nil {
		return fmt.Errorf("%w nor TraceQL (%w)", neither, err)
	}
	if err := s.check(); err != nil {
		return err
	}
	c.Spans, c.Repeatable = s, true
	c.Stepwise = s.query.Metric.Ranks() // bottomk would choose the zeros that only a range has
	return nil
}

// Text returns the query without its offset, which is no part of TraceQL.
func (s *SpanMetric) Text() string { return s.query.Text }

// check also names the labels.
func (s *SpanMetric) check() error {
	m := s.query.Metric
	switch {
	case m == nil:
		return errors.New("it gives spans, and a rule needs numbers: end it with a function such as | rate()")
	case m.Compares():
		return errors.New("a rule cannot use compare")
	case m.IsHistogram() && (!m.IsOfDurations() || m.Selects()):
		return errors.New("in a rule, histogram_over_time must be of a duration, and nothing but by may follow it")
	}
	for _, text := range m.By() {
		name := labelFor(text)
		if name == "" || name == "p" || name == model.BucketLabel || slices.Contains(s.names, name) {
			return fmt.Errorf("by (%s) would give the label %q, which is taken", text, name)
		}
		s.names = append(s.names, name)
	}
	return nil
}

// labelFor returns the label for a field: an attribute's key without its scope, and with underscores.
func labelFor(text string) string {
	field := traceql.FieldNamed(text)
	if name, usual := spanLabels[field.String()]; usual {
		return name
	}
	if field.Intrinsic == traceql.Attribute {
		text = field.Key
	}
	return strings.Trim(notInLabels.ReplaceAllString(text, "_"), "_")
}

// labelValue spells kinds and statuses as OTLP does.
func labelValue(v traceql.Value) string {
	switch v.Type {
	case traceql.Nil:
		return ""
	case traceql.Kind:
		return "SPAN_KIND_" + strings.ToUpper(v.String())
	case traceql.Status:
		return "STATUS_CODE_" + strings.ToUpper(v.String())
	}
	return v.String()
}

// readFunc runs a query.
type readFunc func(context.Context, signal.Query, func(context.Context, signal.Scanner) error) (warnings []string, err error)

// Measure answers a rule in TraceQL for some evaluations, in Unix milliseconds.
func (s *SpanMetric) Measure(ctx context.Context, read readFunc, tenant string, from, to, step int64) (promql.Matrix, error) {
	if to > from && step != s.Window.Milliseconds() {
		return nil, errOtherStep
	}
	first := time.UnixMilli(from).Add(-s.Offset).UnixNano()
	grid := traceql.Grid{First: uint64(first), Step: uint64(s.Window), Points: int((to-from)/s.Window.Milliseconds()) + 1}
	window := tracespan.Window{Start: grid.First - grid.Step + 1, End: grid.First + grid.Step*uint64(grid.Points-1)}
	var found []traceql.Series
	_, err := read(ctx, signal.Query{Tenant: tenant, Kind: signal.Traces, Keys: keys.All}, func(ctx context.Context, scanner signal.Scanner) (err error) {
		found, err = tracequery.Measure(ctx, scanner, s.query, window, grid)
		return err
	})
	if err != nil {
		return nil, err
	}
	return s.matrixOf(ctx, found)
}

// matrixOf leaves out the zeros of a group that has no span in some step, which a query of that step alone would not give.
func (s *SpanMetric) matrixOf(ctx context.Context, found []traceql.Series) (promql.Matrix, error) {
	m := s.query.Metric
	fills := m.Counts() && (len(s.names) > 0 || m.IsHistogram())
	all := spanSeries{places: map[string]int{}, adds: m.Adds()}
	for _, one := range found {
		var points []promql.FPoint
		for _, p := range one.Points {
			if p.Value != 0 || !fills {
				points = append(points, promql.FPoint{T: time.Unix(0, int64(p.Time)).Add(s.Offset).UnixMilli(), F: p.Value})
			}
		}
		b := labels.NewBuilder(labels.EmptyLabels())
		for i, name := range s.names {
			b.Set(name, labelValue(one.Labels[i].Value))
		}
		last := one.Labels[len(one.Labels)-1]
		if m.IsHistogram() {
			all.addToBuckets(b, last.Value.Float(), points)
		} else if m.IsQuantile() {
			all.add(b.Set("p", last.Value.String()).Labels(), points, 1)
		} else {
			all.add(b.Labels(), points, 1)
		}
		if err := sched.Yield(ctx); err != nil {
			return nil, err
		}
	}
	return all.matrix, nil
}

// spanSeries gathers an answer.
type spanSeries struct {
	matrix promql.Matrix
	places map[string]int
	// adds has series with equal labels added up. The number 200 and the string "200" are two groups in TraceQL.
	adds bool
}

// addToBuckets adds spans that are no longer than some seconds to a classic histogram.
func (s *spanSeries) addToBuckets(b *labels.Builder, seconds float64, points []promql.FPoint) {
	for power := firstBucketPower; power <= lastBucketPower; power++ {
		bound, weight := math.Ldexp(1, power)/float64(time.Second), 0.0
		if seconds <= bound {
			weight = 1
		}
		s.add(b.Set(model.BucketLabel, strconv.FormatFloat(bound, 'g', -1, 64)).Labels(), points, weight)
	}
	s.add(b.Set(model.BucketLabel, "+Inf").Labels(), points, 1)
}

func (s *spanSeries) add(set labels.Labels, points []promql.FPoint, weight float64) {
	key := string(set.Bytes(nil))
	place, there := s.places[key]
	if !there || !s.adds {
		place = len(s.matrix)
		s.places[key] = place
		s.matrix = append(s.matrix, promql.Series{Metric: set})
	}
	sums := &s.matrix[place].Floats
	for _, p := range points {
		i, there := slices.BinarySearchFunc(*sums, p.T, func(o promql.FPoint, t int64) int { return int(o.T - t) })
		if !there {
			*sums = slices.Insert(*sums, i, promql.FPoint{T: p.T})
		}
		(*sums)[i].F += weight * p.F
	}
}
