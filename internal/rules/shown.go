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
		forgets := max(r.For, r.KeepFiringFor) <= maxAgainReach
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

// remembers returns how many earlier evaluations tell whether a rule's alert fires, unless its cause keeps coming and going.
func (r *Rule) remembers(g *Group) int64 { return r.pendingFor(g) + 2*r.keptFor(g) }

// keptFor returns for how many evaluations a rule's alert outlasts its cause.
func (r *Rule) keptFor(g *Group) int64 { return int64((r.KeepFiringFor + g.Interval - 1) / g.Interval) }

// span is the times of some answers. Those before sure only show how each alert stood by then.
type span struct {
	from, sure, to int64
	fresh          bool // the rule had no evaluation before them
}

// course is how far an alert has come in its rule's evaluations.
type course struct {
	present, absent int64 // for how many in a row
	firing          bool
}

func (c *course) advance(found bool, pending, kept int64) {
	if found {
		c.present++
		c.absent = 0
		c.firing = c.firing || c.present > pending
	} else {
		c.absent++
		c.present = 0
		c.firing = c.firing && c.absent <= kept
	}
}

// showAgain returns the ALERTS that a source would write for some answers. It follows each alert
// both as if it had fired before them and as if not, and fails if that still matters once it must be sure.
func (p *pass) showAgain(ctx context.Context, s source, answers promql.Matrix, times span) (_ promql.Matrix, err error) {
	g := s.group
	if !s.rule.hasFixedLabels() {
		if answers, err = p.splitByLabels(ctx, g, s.rule, answers, true); err != nil {
			return nil, err
		}
	}
	pending, kept := s.rule.pendingFor(g), s.rule.keptFor(g)
	shown := gathered{places: map[uint64]int{}}
	for _, series := range answers {
		clear(shown.places)
		samples := samplesOf(series)
		a, _, err := p.wholeAndShortAlert(ctx, s.rule, samples[0], samples[0].T+g.QueryOffset.Milliseconds())
		if err != nil {
			return nil, err
		}
		least, most := course{}, course{firing: !times.fresh}
		for t := times.from; t <= times.to; t += g.Interval.Milliseconds() {
			found := len(samples) > 0 && samples[0].T == t
			if found {
				samples = samples[1:]
			}
			least.advance(found, pending, kept)
			most.advance(found, pending, kept)
			if t >= times.sure && least.firing != most.firing {
				return nil, errNoReplay
			}
			if found || least.firing {
				set := shownAs(a, least.firing)
				shown.add(set.Hash(), promql.Sample{Metric: set, T: t, F: 1})
			}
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

func shownAs(a Alert, firing bool) labels.Labels {
	if firing {
		a.FiredAt = 1
	}
	return labels.NewBuilder(a.Labels).Set(model.MetricNameLabel, alertsMetric).Set(stateLabel, a.State()).Labels()
}
