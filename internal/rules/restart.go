package rules

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"pail/internal/rules/alertmanager"
	"pail/internal/store/catalog"
)

// Alertmanager may restart between two requests, and a node may die before a state says that its requests have failed. So a node
// that takes over a young alert, or is about to end one, asks each Alertmanager whether it has started since it was given that.

// sendUnlessRestarted sends alerts, unless the Alertmanager has forgotten one whose end is among them. Others are then due.
func (r *runner) sendUnlessRestarted(ctx context.Context, p parcel) error {
	to, alerts, m := p.to, p.alerts, r.to.alertmanagers[p.to]
	ends := r.outbox.notLost(to, r.outbox.youngEnds(to, alerts, r.latestNow()))
	lost, sure := r.findRestart(ctx, to, ends)
	if lost || !sure && m.HidesItsStart() && r.outbox.doubtInherited(to, r.orphans(ends), r.latestNow()) {
		return nil
	}
	if again := r.outbox.announcedAgain(to, alerts); len(again) > 0 && m.StartedAt(ctx, r.group.Load().Tenant).IsZero() && m.HidesItsStart() {
		r.outbox.mark(to, alerts, again)
	}
	alerts, unconfirmed := r.confirm(ctx, p)
	if err := cmp.Or(r.send(ctx, to, alerts), unconfirmed); err != nil || sure {
		return err
	}
	// It may have come back between the two requests.
	if _, sure := r.findRestart(ctx, to, ends); !sure && ctx.Err() == nil {
		m.WarnOfHiddenStart(r.Log)
	}
	return nil
}

// noteHidden has the young ends in a batch written off, if the Alertmanager has taken it between two failures of its status. One failure
// may only mean that it was down. This must come before the receipts, or a state could drop the ends and write nothing off.
func (r *runner) noteHidden(ctx context.Context, to int, batch []Alert) {
	m, tenant := r.to.alertmanagers[to], r.group.Load().Tenant
	if !m.WithheldStart(tenant) {
		return
	}
	if ends := r.outbox.youngEnds(to, batch, r.latestNow()); len(ends) > 0 && m.StartedAt(ctx, tenant).IsZero() {
		r.outbox.noteUntold(to, ends, &loss{reason: reasonHidden, err: errHiddenStatus})
	}
}

var errHiddenStatus = errors.New("Alertmanager does not say when it started, so it may have restarted unseen and told nobody of a short alert: let /api/v2/status through its proxy") //nolint:staticcheck // it begins with a name

// findRestart marks as lost those of some alerts that an Alertmanager was given
// before it last started. It reports whether there are any, and whether it could tell.
func (r *runner) findRestart(ctx context.Context, to int, alerts []Alert) (lost, sure bool) {
	if len(alerts) == 0 {
		return false, true
	}
	started := r.to.alertmanagers[to].StartedAt(ctx, r.group.Load().Tenant)
	return r.outbox.restarted(to, alerts, started), !started.IsZero()
}

// orphans returns those of some alerts whose sender is gone. One that lives puts its failed requests in the record itself.
func (r *runner) orphans(alerts []Alert) []Alert {
	members := r.Members.Roster().Members
	return slices.DeleteFunc(slices.Clone(alerts), func(a Alert) bool {
		return slices.ContainsFunc(members, func(m catalog.Member) bool { return m.Node == a.ToldBy })
	})
}

// doubtInherited has an Alertmanager that hides its start given again, marked, the alerts among some ends that only
// another node has sent it until just now, and whose end lacks a receipt. It reports whether there are any.
func (o *outbox) doubtInherited(to int, ends []Alert, now time.Time) (found bool) {
	o.mu.Lock()
	defer o.mu.Unlock()
	for _, a := range ends {
		r := o.receipts[to][a.episode()]
		if r != nil && (!r.hasHad() || r.again.IsZero() && now.Sub(r.first) < alertmanager.ResendEvery/2) && a.EndInDoubt && !o.hasSent(a) {
			r.lost = true
			found = true
		}
	}
	return found
}

// announcedAgain returns the places, among some alerts that are due, of those that are sent as firing because an Alertmanager may have forgotten them.
func (o *outbox) announcedAgain(to int, due []Alert) (places []int) {
	o.mu.Lock()
	defer o.mu.Unlock()
	ended := map[episode]bool{}
	for _, a := range o.alerts {
		ended[a.episode()] = a.ResolvedAt != 0
	}
	for i, a := range due {
		if r := o.receipts[to][a.episode()]; a.ResolvedAt == 0 && ended[a.episode()] && r != nil && (r.lost || !r.again.IsZero()) {
			places = append(places, i)
		}
	}
	return places
}

// mark puts the doubt on some of the alerts that are due, and on their receipts, so that a successor's repeats have it too.
func (o *outbox) mark(to int, due []Alert, places []int) {
	o.mu.Lock()
	defer o.mu.Unlock()
	for _, i := range places {
		due[i].Doubt = cmp.Or(due[i].Doubt, doubtForgotten)
		if r := o.receipts[to][due[i].episode()]; r != nil {
			r.doubted = true
		}
	}
}

// youngEnds returns, of some alerts that are due, the ends of those that an Alertmanager has not had for long.
func (o *outbox) youngEnds(to int, due []Alert, now time.Time) (ends []Alert) {
	o.mu.Lock()
	defer o.mu.Unlock()
	for _, a := range due {
		r := o.receipts[to][a.episode()]
		if a.ResolvedAt != 0 && r != nil && o.mayForget(to, a, cmp.Or(r.last, now)) {
			ends = append(ends, a)
		}
	}
	return ends
}

// notLost returns some alerts without those that an Alertmanager is already taken to have forgotten.
func (o *outbox) notLost(to int, alerts []Alert) []Alert {
	o.mu.Lock()
	defer o.mu.Unlock()
	return slices.DeleteFunc(alerts, func(a Alert) bool {
		r := o.receipts[to][a.episode()]
		return r == nil || r.lost
	})
}

// inherited returns the young firing alerts that only another node may have sent to an Alertmanager, and that it has not been asked about.
func (o *outbox) inherited(to int, now time.Time) (alerts []Alert) {
	o.mu.Lock()
	defer o.mu.Unlock()
	for _, a := range o.alerts {
		r := o.receipts[to][a.episode()]
		if a.ResolvedAt == 0 && r != nil && !r.hasHad() && !r.lost && !r.asked && o.mayForget(to, a, now) && !o.hasSent(a) {
			r.asked = true
			alerts = append(alerts, a)
		}
	}
	return alerts
}

// hasSent reports whether any Alertmanager took an alert from this node by the time that its state gives.
func (o *outbox) hasSent(a Alert) bool {
	return slices.ContainsFunc(o.receipts, func(receipts map[episode]*receipt) bool {
		r := receipts[a.episode()]
		return r.hasHad() && r.first.UnixMilli() <= a.ToldAt
	})
}

func (o *outbox) restarted(to int, alerts []Alert, started time.Time) (lost bool) {
	o.mu.Lock()
	defer o.mu.Unlock()
	for _, a := range alerts {
		r := o.receipts[to][a.episode()]
		if r == nil {
			continue
		}
		if a.WholeSince != 0 && started.UnixMilli() > a.WholeSince && !r.owesWhole {
			r.owesWhole = true
			lost = true
		}
		if !started.After(r.since(a)) || r.holds >= maxHoldsAgain && !isAnotherStart(started, r.started, a) {
			continue
		}
		r.started = started
		if r.last.After(started) { // the repeats since then went to a process that had not had it
			r.last = r.since(a)
		}
		r.lost = true
		r.resolved = false
		lost = true
	}
	return lost
}

// isAnotherStart reports whether an Alertmanager has surely started once more, within the day for which an alert's end is tried.
func isAnotherStart(started, known time.Time, a Alert) bool {
	return started.After(known) && (a.ResolvedAt == 0 || started.Sub(time.UnixMilli(a.ResolvedAt)) < giveUpOnAll)
}
