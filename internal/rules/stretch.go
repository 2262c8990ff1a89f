package rules

import (
	"cmp"
	"context"
	"slices"
	"strings"
	"time"

	"github.com/prometheus/prometheus/promql"
	"github.com/prometheus/prometheus/promql/parser"

	"pail/internal/metrics/query"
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
	sampleBytes  = 64
)

// stretch is a rule's answers for several evaluations, from one range query. With
// a query for each, a group could never catch up while they took as long as its interval.
type stretch struct {
	from, to, step int64
	answers        map[int64]promql.Vector // by evaluation time; nil if the query was of no use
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
	return !slices.ContainsFunc(rules, func(r *Rule) bool {
		readsWritten := slices.ContainsFunc(r.reads, func(s selector) bool { return s.maySelect(written) })
		return r.logs != nil || r.broken != nil || readsWritten || calls(r.Expr, unlikeInRanges)
	})
}

// calls reports whether one of the words, outside a string, opens a call or an aggregation.
func calls(text string, words []string) bool {
	suspect := false
	for item := range query.Tokens(text) {
		if suspect && (item.Typ == parser.LEFT_PAREN || item.Typ == parser.BY || item.Typ == parser.WITHOUT) {
			return true
		}
		suspect = slices.Contains(words, strings.ToLower(item.Val))
	}
	return false
}

// answer answers a rule's expression for an evaluation, and if it can for those that are due after it.
func (p *pass) answer(ctx context.Context, r *Rule, at int64) (promql.Vector, error) {
	s := p.ahead[r.key]
	if p.group.stretches && at > p.group.changed && !s.has(at) && (s == nil || s.answers != nil) {
		s = p.readStretch(ctx, r, at)
		p.ahead[r.key] = s
		p.readAhead = p.readAhead || s.has(at)
	}
	if s.has(at) {
		return slices.Clone(s.answers[at]), nil
	}
	return p.store.evaluate(ctx, p.group.Tenant, r, p.dataTime(at))
}

// readStretch leaves any error to the single evaluations, since it may belong to only some of them.
func (p *pass) readStretch(ctx context.Context, r *Rule, from int64) *stretch {
	step, room := p.group.Interval.Milliseconds(), passRows/len(p.group.Rules)
	reach, began := cmp.Or(p.reach[r.key], firstReach), time.Now()
	more := min(reach, (p.lastTime(r)-from)/step, maxStretch.Milliseconds()/step, int64(room/(2*p.width(r)+1)))
	if more < 1 {
		return nil
	}
	s, start := &stretch{from: from, to: from + more*step, step: step}, p.dataTime(from).UnixMilli()
	result, err := p.readMetrics(ctx, p.group.Tenant, query.Query{Text: r.Expr, Start: start, End: start + more*step, Step: step})
	matrix, ok := result.Value.(promql.Matrix)
	samples, bytes := matrix.TotalSamples(), matrixBytes(matrix)
	if err != nil || !ok || samples > 2*room || bytes > stretchBytes/len(p.group.Rules) || !p.memory.take(int64(bytes+samples*sampleBytes)) {
		p.reach[r.key] = max(more/2, 1)
		return s
	} else if time.Since(began) < quickStretch {
		p.reach[r.key] = max(reach, 2*more)
	}
	s.answers = map[int64]promql.Vector{}
	add := func(sample promql.Sample) {
		at := from + sample.T - start
		s.answers[at] = append(s.answers[at], sample)
	}
	for _, series := range matrix {
		for _, point := range series.Floats {
			add(promql.Sample{Metric: series.Metric, T: point.T, F: point.F})
		}
		for _, point := range series.Histograms {
			add(promql.Sample{Metric: series.Metric, T: point.T, H: point.H})
		}
	}
	return s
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
	return len(p.recorded[r.key]) + len(p.state.Rules[r.key].Alerts)
}
