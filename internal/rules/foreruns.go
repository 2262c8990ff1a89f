package rules

import (
	"context"
	"maps"
	"slices"
	"time"
)

// While an outage may be holding rows up, a rule waits at the first evaluation that missing rows could change. Its alerts that
// stored rows prove do not wait with it. They go on alone and fire, and the rule leaves them be until it has caught up.

// awaitSenders returns errOutage if the alerts that an evaluation would leave may be due to missing rows.
func (p *pass) awaitSenders(ctx context.Context, r *Rule, result *Result, found, active []Alert, at int64) error {
	lacks := slices.ContainsFunc(result.Alerts, func(a Alert) bool { return a.Reached < at && !hasAlert(found, a) })
	starts := slices.ContainsFunc(active, func(a Alert) bool { return a.Reached < at && (a.FiredAt == 0 || a.Row == at) })
	switch {
	case !lacks && !starts:
		return nil
	case !p.latest.isProvedByRows(r):
		return errOutage
	case lacks:
		p.fireAhead(ctx, r, result, found, at)
		return errOutage
	}
	return nil
}

// fireAhead gives a waiting rule those of its new alerts that fire by the last evaluation that is due.
// It looks only for those that this evaluation or the last one finds.
func (p *pass) fireAhead(ctx context.Context, r *Rule, result *Result, found []Alert, at int64) {
	last := min(p.lastTime(r), at+maxBetween*p.group.Interval.Milliseconds())
	if r.readsItself() || slices.ContainsFunc(p.latest.awaited(r), func(s source) bool { return s.group.key == p.group.key }) {
		last = at
	}
	latest, _ := p.findAlerts(ctx, r, max(p.group.tickBy(last), at)) // it waits in any case
	delete(p.ahead, r.key)
	chosen := labelsOf(slices.Concat(found, latest))
	for _, a := range result.Alerts {
		if a.FiredAt != 0 || a.Reached >= at || last+result.Offset-a.ActiveAt < r.For.Milliseconds() {
			delete(chosen, a.Labels.Hash())
		}
	}
	if len(chosen) == 0 || len(result.Alerts) == 0 && last-at < r.For.Milliseconds() {
		return
	}
	run := forerun{pass: p, rule: r, from: at, to: last}
	fired := slices.DeleteFunc(run.take(ctx, *result, chosen, false), func(a Alert) bool { return a.FiredAt == 0 })
	if len(fired) == 0 || p.state.alertBytes()+alertBytes(fired) > maxAlertBytes {
		return
	}
	chosen = labelsOf(fired)
	_ = p.alertRoom.Hold(r.key, int64(alertBytes(result.Alerts)+alertBytes(fired)), func() error { // without room, they wait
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
		f.markDeleted(f.rule, found, row)
		going.Alerts = slices.DeleteFunc(going.Alerts, func(a Alert) bool {
			stops := a.FiredAt != 0 && !hasAlert(found, a)
			if stops {
				stopped, chosen[a.Labels.Hash()] = append(stopped, a.shifted(f.group.offset()-going.Offset)), false
			}
			return stops
		})
		found = slices.DeleteFunc(found, func(a Alert) bool { return !chosen[a.Labels.Hash()] })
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
