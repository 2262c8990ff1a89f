package rules

import (
	"cmp"
	"context"
	"slices"
	"time"

	"github.com/prometheus/prometheus/promql"

	"pail/internal/base/round"
	"pail/internal/metrics/query"
	"pail/internal/metrics/series"
	"pail/internal/rules/expression"
	"pail/internal/rules/memory"
)

const (
	// maxStretch bounds the time, and so the samples, that one query reads beyond what one evaluation would.
	maxStretch = 10 * time.Minute
	// A rule's first stretch has firstReach evaluations after its first. The next may have
	// twice as many if that took under quickStretch, and half as many if it was of no use.
	firstReach   = 8
	quickStretch = 10 * time.Second
	// stretchBytes bounds the labels and histograms in all the stretches of a pass.
	stretchBytes = 32 << 20
	// maxSideBySide bounds the evaluations in a stretch that needs a query for each. Their answers are all held before they are paid for.
	maxSideBySide = 8
)

// stretch is a rule's answers for several evaluations, from one range query or from queries that ran side by side.
// With one query after another, a group could never catch up while they took as long as its interval.
type stretch struct {
	from, to, step int64
	answers        map[int64]promql.Vector // by evaluation time; nil if the query was of no use
	sideBySide     bool                    // it took a query for each
}

func (s *stretch) has(at int64) bool {
	return s != nil && s.answers != nil && s.from <= at && at <= s.to && (at-s.from)%s.step == 0
}

// unlikeInRanges are the words with which a step of a range query may differ from an instant
// query: they depend on the range, choose among equals, or read what no selector names.
var unlikeInRanges = []string{"start", "end", "step", "range", "topk", "bottomk", "limitk", "info"}

// takesStretches reports whether a group's later answers can be read before its earlier ones are committed.
func takesStretches(rules []*Rule) bool {
	written := map[string]bool{}
	for _, r := range rules {
		for _, name := range r.writes() {
			written[name] = true
		}
	}
	return !slices.ContainsFunc(rules, func(r *Rule) bool { return r.mayRead(written) })
}

// needsInstants reports whether a stretch of a rule needs a query for each evaluation. A follower takes none that does.
func (p *pass) needsInstants(r *Rule) bool {
	return p.rerun == nil && (r.ReadsEvents() || expression.Calls(r.Expr, unlikeInRanges))
}

// answer answers a rule's expression for an evaluation, and if it can for those that are due after it.
func (p *pass) answer(ctx context.Context, r *Rule, at int64) (promql.Vector, error) {
	s := p.ahead[r.key]
	stretches := p.group.stretches
	if p.rerun != nil {
		stretches = !r.Stepwise
	}
	if stretches && at+p.group.offset() > p.group.changed && (s == nil || at > s.to) {
		s = p.readStretch(ctx, r, at)
		p.ahead[r.key] = s
		p.readAhead = p.readAhead || s.has(at)
	}
	if s.has(at) {
		return slices.Clone(s.answers[at]), nil
	}
	return p.store.evaluate(ctx, p.group.Tenant, r, time.UnixMilli(at), p.results)
}

// readRange answers a rule's expression for several evaluations.
func (p *pass) readRange(ctx context.Context, r *Rule, s *stretch) (promql.Matrix, error) {
	if s.sideBySide {
		return p.readSideBySide(ctx, r, s)
	}
	asked := query.Query{Text: r.Expr, Start: s.from, End: s.to, Step: s.step}
	if r.Logs != nil {
		return p.logsRange(ctx, p.group.Tenant, r, asked)
	}
	if r.Spans != nil {
		return p.measure(ctx, p.group.Tenant, r.Spans, s.from, s.to, s.step)
	}
	result, err := p.readOver(ctx, p.group.Tenant, asked, p.results)
	matrix, _ := result.Value.(promql.Matrix)
	return matrix, err
}

// readSideBySide makes a stretch's evaluations at once. Each sample of their answers is a series of the matrix.
func (p *pass) readSideBySide(ctx context.Context, r *Rule, s *stretch) (promql.Matrix, error) {
	var times []int64
	for at := s.from; at <= s.to; at += s.step {
		times = append(times, at)
	}
	answers, err := round.Map(ctx, times, func(ctx context.Context, at int64) (promql.Vector, error) {
		return p.store.evaluate(ctx, p.group.Tenant, r, time.UnixMilli(at), nil)
	})
	var matrix promql.Matrix
	for i, answer := range answers {
		for _, sample := range answer {
			one := promql.Series{Metric: sample.Metric}
			if sample.H != nil {
				one.Histograms = []promql.HPoint{{T: times[i], H: sample.H}}
			} else {
				one.Floats = []promql.FPoint{{T: times[i], F: sample.F}}
			}
			matrix = append(matrix, one)
		}
	}
	return matrix, err
}

// hasCostlyAnswers reports whether the next evaluation needs no query, and has an answer that took one of its own. The next pass would ask that again.
func (p *pass) hasCostlyAnswers() (costly bool) {
	for key, s := range p.ahead {
		if !s.has(p.latest.nextOf(key, p.state.Rules[key].Last)) {
			return false
		}
		costly = costly || s.sideBySide && !p.stuck[key]
	}
	return costly
}

// readStretch leaves any error to the single evaluations, since it may belong to only some of them.
func (p *pass) readStretch(ctx context.Context, r *Rule, from int64) *stretch {
	step, shares := p.group.Interval.Milliseconds(), len(p.group.Rules)
	if p.rerun != nil {
		shares = 1
	}
	room := passRows / shares
	reach, began := cmp.Or(p.reach[r.key], firstReach), time.Now()
	more := min(reach, (p.lastTime(r)-from)/step, maxStretch.Milliseconds()/step, int64(room/(2*p.width(r)+1)))
	if more < 1 {
		return nil
	}
	s := &stretch{from: from, step: step, sideBySide: p.needsInstants(r)}
	if s.sideBySide {
		more = min(more, maxSideBySide-1)
	}
	s.to = from + more*step
	matrix, err := p.readRange(ctx, r, s)
	samples, bytes := matrix.TotalSamples(), matrixBytes(matrix)
	if err != nil || !s.sideBySide && slices.ContainsFunc(matrix, isOfOneSender) || samples > 2*room || bytes > stretchBytes/shares || !p.memory.Take(int64(bytes+samples*memory.SampleBytes)) {
		p.reach[r.key] = max(more/2, 1)
		return s
	} else if time.Since(began) < quickStretch {
		p.reach[r.key] = max(reach, 2*more)
	}
	s.answers = map[int64]promql.Vector{}
	for _, series := range matrix {
		for _, sample := range samplesOf(series) {
			s.answers[sample.T] = append(s.answers[sample.T], sample)
		}
	}
	return s
}

// isOfOneSender reports whether a series has a label that tells OTLP senders apart. A range query gives that to every step, if they meet at any.
func isOfOneSender(s promql.Series) bool {
	return s.Metric.Has(series.HiddenLabels[series.Sender]) || s.Metric.Has(series.HiddenLabels[series.Scope])
}

func matrixBytes(matrix promql.Matrix) (size int) {
	for _, series := range matrix {
		size += int(series.Metric.ByteSize())
		for _, point := range series.Histograms {
			size += point.H.Size()
		}
	}
	return size
}

// width returns how many series a rule gave last.
func (p *pass) width(r *Rule) int {
	if p.state == nil {
		return 0
	}
	return len(p.state.Rules[r.key].series) + len(p.state.Rules[r.key].Alerts)
}

func samplesOf(series promql.Series) (samples promql.Vector) {
	for _, point := range series.Floats {
		samples = append(samples, promql.Sample{Metric: series.Metric, T: point.T, F: point.F})
	}
	for _, point := range series.Histograms {
		samples = append(samples, promql.Sample{Metric: series.Metric, T: point.T, H: point.H})
	}
	return samples
}
