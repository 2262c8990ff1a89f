package rules

import (
	"context"
	"slices"
	"time"

	"github.com/prometheus/prometheus/promql"

	"pail/internal/base/refusal"
	"pail/internal/metrics/query"
)

// One evaluation can fail for its rows, such as a line that is not JSON, and those around it work. A range
// query then fails as a whole. So it is asked again in halves, until only the evaluations that fail are left out.

// answers are what a rule gives for some evaluations.
type answers struct {
	matrix promql.Matrix
	// failed has the times of the rows for which it fails. Such an evaluation changes no alert, and ends no series.
	failed map[int64]bool
	// unknown counts the evaluations that there was no time to tell from those.
	unknown int64
}

// answerRange answers a range query, if need be with an instant query for each step. It spends at most half of its time on telling which steps fail.
func (p *pass) answerRange(ctx context.Context, asked query.Query, stepwise bool, ask func(query.Query) (query.Result, error)) (answers, error) {
	held := loan{from: p.memory}
	defer held.giveBack()
	deadline, _ := ctx.Deadline()
	halfTime := time.Until(deadline) / 2
	got := answers{failed: map[int64]bool{}}
	all := gathered{places: map[uint64]int{}}
	parts := partsOf(asked, stepwise)
	for i := 0; i < len(parts); i++ {
		part := parts[i]
		steps := (part.End-part.Start)/asked.Step + 1
		if !stepwise && i > 0 && time.Until(deadline) < halfTime {
			got.unknown += steps
			continue
		}
		result, err := ask(part)
		matrix, isMatrix := result.Value.(promql.Matrix)
		switch {
		case err != nil && refusal.Of(err) != refusal.Invalid:
			return answers{}, err
		case err != nil && steps == 1:
			got.failed[part.Start] = true
		case err != nil:
			first, second := part, part
			second.Start += steps / 2 * asked.Step
			first.End = second.Start - asked.Step
			parts = append(parts, first, second)
		case isMatrix && len(parts) == 1:
			return answers{matrix: matrix}, nil
		default:
			all.addAnswer(result, part.Start)
		}
		if all.bytes > stretchBytes {
			return answers{}, errAgainBytes
		}
		if err := held.hold(all.bytes - held.bytes); err != nil {
			return answers{}, err
		}
	}
	got.matrix = all.matrix
	return got, nil
}

func partsOf(asked query.Query, stepwise bool) (parts []query.Query) {
	if !stepwise {
		return []query.Query{asked}
	}
	for at := asked.Start; at <= asked.End; at += asked.Step {
		parts = append(parts, query.Instant(asked.Text, time.UnixMilli(at)))
	}
	return parts
}

// addAnswer adds the samples of a range query, or of an instant query at some time.
func (g *gathered) addAnswer(result query.Result, at int64) {
	found, _ := vectorOf(result.Value)
	for _, s := range found {
		s.T = at
		g.add(s.Metric.Hash(), s)
	}
	matrix, _ := result.Value.(promql.Matrix)
	for _, series := range matrix {
		id := series.Metric.Hash()
		for _, s := range samplesOf(series) {
			g.add(id, s)
		}
	}
}

// within returns the answers once each evaluation that gives more series than its group allows has failed. A limit of 0 is none.
func (a answers) within(g *Group) answers {
	if g.Limit <= 0 || len(a.matrix) <= g.Limit {
		return a
	}
	counts := map[int64]int{}
	for _, series := range a.matrix {
		for _, s := range samplesOf(series) {
			counts[s.T]++
		}
	}
	if a.failed == nil {
		a.failed = map[int64]bool{}
	}
	for t, count := range counts {
		if count > g.Limit && !g.hasAllowed(count, t+g.QueryOffset.Milliseconds()) {
			a.failed[t] = true
		}
	}
	for i, series := range a.matrix {
		a.matrix[i].Floats = slices.DeleteFunc(series.Floats, func(point promql.FPoint) bool { return a.failed[point.T] })
		a.matrix[i].Histograms = slices.DeleteFunc(series.Histograms, func(point promql.HPoint) bool { return a.failed[point.T] })
	}
	a.matrix = slices.DeleteFunc(a.matrix, func(series promql.Series) bool { return len(series.Floats)+len(series.Histograms) == 0 })
	return a
}

// hasAllowed reports whether any of a group's texts since some time lets an evaluation give so many series.
// One that worked must not count as failed under a later limit, since it would then hide a gap in a cause.
func (g *Group) hasAllowed(series int, since int64) bool {
	return slices.ContainsFunc(g.textsSince(since), func(text *Group) bool { return text.Limit <= 0 || series <= text.Limit })
}

// after returns the time of the first evaluation after another that has not failed.
func (a answers) after(t, step int64) int64 {
	t += step
	for a.failed[t] {
		t += step
	}
	return t
}

// leftOut counts the evaluations, from some time on, that have no answer.
func (a answers) leftOut(from int64) int64 {
	count := a.unknown
	for t := range a.failed {
		if t >= from {
			count++
		}
	}
	return count
}
