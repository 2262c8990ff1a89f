package rules

import (
	"context"
	"slices"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql"
	"github.com/prometheus/prometheus/promql/parser"
)

// canShowAgain reports whether the ALERTS that a selector reads of some sources can be made again.
//
// A late alert is stored at the time at which it was found. Only a later rule of its group that reads
// the present alone never sees it there. Any other would fire for it in a replay, and again then, unless it is only silenced by it.
func (s selector) canShowAgain(g *Group, read []source) bool {
	if len(read) == 0 {
		return false
	}
	return !slices.ContainsFunc(read, func(from source) bool {
		r := from.rule
		forgets := r.KeepFiringFor == 0 && r.For <= maxAgainReach
		seesLate := from.group.key != g.key || !from.first || s.reach > 0
		return seesLate && !s.silences || !forgets
	})
}

// markSilencers finds the selectors that end an alerting rule, as both do in a unless b unless c.
func (r *Rule) markSilencers(expr parser.Expr) {
	for r.Alerting {
		b, ok := bare(expr).(*parser.BinaryExpr)
		if !ok || b.Op != parser.LUNLESS {
			return
		}
		if _, plain := bare(b.RHS).(*parser.VectorSelector); plain {
			r.reads[len(parser.ExtractSelectors(b.LHS))].silences = true
		}
		expr = b.LHS
	}
}

// showAgain returns the ALERTS that a source would write for some answers.
func (p *pass) showAgain(ctx context.Context, s source, answers promql.Matrix) (_ promql.Matrix, err error) {
	g := s.group
	if !s.rule.hasFixedLabels() {
		if answers, err = p.splitByLabels(ctx, g, s.rule, answers, true); err != nil {
			return nil, err
		}
	}
	pending := s.rule.pendingFor(g)
	shown := gathered{places: map[uint64]int{}}
	for _, series := range answers {
		clear(shown.places)
		samples := samplesOf(series)
		a, _, err := p.wholeAndShortAlert(ctx, s.rule, samples[0], samples[0].T+g.QueryOffset.Milliseconds())
		if err != nil {
			return nil, err
		}
		var run int64
		for i, sample := range samples {
			if i > 0 && sample.T-samples[i-1].T != g.Interval.Milliseconds() {
				run = 0
			}
			run++
			a.FiredAt = 0
			if run > pending {
				a.FiredAt = sample.T
			}
			set := labels.NewBuilder(a.Labels).Set(model.MetricNameLabel, alertsMetric).Set(stateLabel, a.State()).Labels()
			shown.add(set.Hash(), promql.Sample{Metric: set, T: sample.T, F: 1})
		}
		if shown.bytes > stretchBytes {
			return nil, errAgainBytes
		}
	}
	if shown.matrix.ContainsSameLabelset() {
		return nil, errSameLabels
	}
	return shown.matrix, nil
}
