package rules

import (
	"context"
	"fmt"
	"maps"
	"math"
	"slices"
	"time"

	"github.com/prometheus/prometheus/promql/parser"

	"pail/internal/metrics/query"
)

// While an outage may be holding rows up, a rule waits at the first evaluation that missing rows could change. Its alerts that
// stored rows prove do not wait with it. They go on alone and fire, and the rule leaves them be until it has caught up.

// proofs has the row time up to which each alert's own rows are stored, by the hash of its labels. It is nil if any alert of the rule proves itself.
type proofs map[uint64]int64

func (f proofs) prove(a Alert, row int64) bool { return f == nil || f[a.Labels.Hash()] >= row }

// awaitSenders returns errOutage if the alerts that an evaluation would leave may be due to missing rows.
func (p *pass) awaitSenders(ctx context.Context, r *Rule, result *Result, found, active []Alert, at int64) error {
	isMissing := func(a Alert) bool { return a.Reached < at && !hasAlert(found, a) }
	starts := func(a Alert) bool { return a.Reached < at && (a.FiredAt == 0 || a.Row == at) }
	lacks := slices.ContainsFunc(result.Alerts, isMissing)
	if !lacks && !slices.ContainsFunc(active, starts) {
		return nil
	}
	proved := p.proofsOf(ctx, r)
	if !lacks && !slices.ContainsFunc(active, func(a Alert) bool { return starts(a) && !proved.prove(a, at) }) {
		return nil
	}
	if proved == nil || len(proved) > 0 {
		p.fireAhead(ctx, r, result, proved, found, at)
	}
	return errOutage
}

// proofsOf goes by the last samples of an alert's series, since a sender sends those in order.
func (p *pass) proofsOf(ctx context.Context, r *Rule) proofs {
	if p.latest.isProvedByRows(r) {
		return nil
	}
	expr, err := query.Parser.ParseExpr(r.Expr)
	if err != nil || !r.isOfSingleSeries() {
		return proofs{}
	}
	all := proofs{}
	for i, matchers := range parser.ExtractSelectors(expr) {
		own := p.lastSamples(ctx, r, &parser.VectorSelector{LabelMatchers: matchers})
		for hash, last := range own {
			if i > 0 {
				own[hash] = min(last, all[hash])
			}
		}
		all = own
	}
	return all
}

// isOfSingleSeries reports whether each alert of a rule depends only on series with its own labels.
func (r *Rule) isOfSingleSeries() bool {
	return r.logs == nil && r.repeatable && r.hasFixedLabels() && !calls(r.Expr, slices.Concat(acrossSeries, dropsLabels))
}

// lastSamples returns the times of those of a selector's series, by the alerts that a rule would make of them. It has none if its query fails.
func (p *pass) lastSamples(ctx context.Context, r *Rule, of *parser.VectorSelector) proofs {
	held, times := loan{from: p.memory}, proofs{}
	defer held.giveBack()
	found, err := p.promQL(ctx, p.group.Tenant, fmt.Sprintf("timestamp(%s)", of), time.UnixMilli(p.now), nil)
	if err != nil || held.hold(vectorBytes(found)) != nil {
		return times
	}
	own := pass{group: p.group, memory: p.memory, templates: p.newExpander()}
	for _, s := range found {
		a, err := own.newAlert(ctx, &Rule{Name: r.Name, Labels: r.Labels}, s, p.now)
		if err != nil {
			return proofs{}
		}
		times[a.Labels.Hash()] = earlier(times[a.Labels.Hash()], int64(math.Round(s.F*1000)))
	}
	return times
}

// fireAhead gives a waiting rule those of its new alerts that fire by the last evaluation that is due, if rows prove them until then.
// It looks only for those that this evaluation or the last one finds.
func (p *pass) fireAhead(ctx context.Context, r *Rule, result *Result, proved proofs, found []Alert, at int64) {
	last := min(p.lastTime(r), at+maxBetween*p.group.Interval.Milliseconds())
	if r.readsItself() || slices.ContainsFunc(p.latest.awaited(r), func(s source) bool { return s.group.key == p.group.key }) {
		last = at
	}
	latest, _ := p.findAlerts(ctx, r, max(p.group.tickBy(last), at)) // it waits in any case
	delete(p.ahead, r.key)
	chosen := labelsOf(slices.DeleteFunc(slices.Concat(found, latest), func(a Alert) bool { return !proved.prove(a, at) }))
	for _, a := range result.Alerts {
		if a.FiredAt != 0 || a.Reached >= at || last+result.Offset-a.ActiveAt < r.For.Milliseconds() {
			delete(chosen, a.Labels.Hash())
		}
	}
	if len(chosen) == 0 || len(result.Alerts) == 0 && last-at < r.For.Milliseconds() {
		return
	}
	run := forerun{pass: p, rule: r, proved: proved, from: at, to: last}
	fired := slices.DeleteFunc(run.take(ctx, *result, chosen, false), func(a Alert) bool { return a.FiredAt == 0 })
	if len(fired) == 0 || p.state.alertBytes()+alertBytes(fired) > maxAlertBytes {
		return
	}
	chosen = labelsOf(fired)
	_ = p.alertRoom.hold(r.key, int64(alertBytes(result.Alerts)+alertBytes(fired)), func() error { // without room, they wait
		alerts := run.take(ctx, *result, chosen, true)
		for _, a := range result.Alerts {
			if !chosen[a.Labels.Hash()] {
				alerts = append(alerts, a.shifted(p.group.offset()-result.Offset))
			}
		}
		result.Alerts, result.Offset = slices.SortedFunc(slices.Values(alerts), byLabels), p.group.offset()
		p.changed = true
		return nil
	})
}

// forerun is the evaluations between two row times, for some alerts of a rule that waits.
type forerun struct {
	*pass
	rule     *Rule
	proved   proofs
	from, to int64
}

// take returns what becomes of some alerts, each with the row time that it has reached. One that has fired stops where it is no longer found.
func (f *forerun) take(ctx context.Context, going Result, chosen map[uint64]bool, show bool) (stopped []Alert) {
	chosen, began := maps.Clone(chosen), time.Now()
	going.Alerts = slices.DeleteFunc(slices.Clone(going.Alerts), func(a Alert) bool { return !chosen[a.Labels.Hash()] })
	for row := f.from; row <= f.to; row = f.latest.nextOf(f.rule.key, row) {
		found, err := f.findOwnAlerts(ctx, f.rule, row)
		if err != nil {
			break
		}
		found = f.withoutGaps(f.rule, &going, found, row)
		going.Alerts = slices.DeleteFunc(going.Alerts, func(a Alert) bool {
			stops := !f.proved.prove(a, row) || a.FiredAt != 0 && !hasAlert(found, a)
			if stops {
				stopped, chosen[a.Labels.Hash()] = append(stopped, a.shifted(f.group.offset()-going.Offset)), false
			}
			return stops
		})
		found = slices.DeleteFunc(found, func(a Alert) bool { return !chosen[a.Labels.Hash()] || !f.proved.prove(a, row) })
		active, _ := f.advance(f.rule, &going, found, row)
		if show {
			_ = f.showAlerts(going.Alerts, active, row) // their labels are storable
		}
		for i := range active {
			active[i].Reached = row
		}
		going = Result{Alerts: active, Offset: f.group.offset()}
		if !show && time.Since(began) > passTime {
			f.to = row
		}
	}
	delete(f.ahead, f.rule.key)
	for _, a := range going.Alerts {
		stopped = append(stopped, a.shifted(f.group.offset()-going.Offset))
	}
	return stopped
}
