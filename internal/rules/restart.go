package rules

import (
	"context"
	"slices"
	"time"
)

// A node may die before a state says that its requests have failed. So a node that takes
// over a young alert asks each Alertmanager whether it has started since it was given that.

// lookForRestart marks as lost the alerts that another node gave to an Alertmanager which has restarted since.
func (r *runner) lookForRestart(ctx context.Context, to int) {
	inherited := r.outbox.inherited(to, r.latestNow())
	if len(inherited) == 0 {
		return
	}
	started := r.Alertmanagers[to].startedAt(ctx, r.group.Load().Tenant)
	r.outbox.restarted(to, inherited, started)
}

// inherited returns the young alerts that only another node may have sent to an Alertmanager, and that it has not been asked about.
func (o *outbox) inherited(to int, now time.Time) (alerts []Alert) {
	o.mu.Lock()
	defer o.mu.Unlock()
	for _, a := range o.alerts {
		r := o.receipts[to][a.episode()]
		if r != nil && !r.hasHad() && !r.lost && !r.asked && o.mayForget(to, a, now) && !o.hasSent(a) {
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

func (o *outbox) restarted(to int, alerts []Alert, started time.Time) {
	o.mu.Lock()
	defer o.mu.Unlock()
	for _, a := range alerts {
		if r := o.receipts[to][a.episode()]; r != nil && started.After(r.since(a)) {
			r.lost = true
		}
	}
}

// knownStart is what an Alertmanager last said of its start. Groups that are taken over together share one request.
type knownStart struct {
	turn             lock
	started, askedAt time.Time
}

// startedAt returns when the Alertmanager started, or zero if it does not say so within askWait.
func (m *Alertmanager) startedAt(ctx context.Context, tenant string) time.Time {
	wanted := time.Now()
	ctx, cancel := context.WithTimeout(ctx, askWait)
	defer cancel()
	found, _ := m.starts.LoadOrStore(tenant, &knownStart{turn: newLock(1)})
	known := found.(*knownStart)
	release, err := known.turn.take(ctx)
	if err != nil {
		return time.Time{}
	}
	defer release()
	if known.askedAt.Before(wanted) {
		known.askedAt = time.Now()
		known.started = m.readStart(ctx, tenant)
	}
	return known.started
}

func (m *Alertmanager) readStart(ctx context.Context, tenant string) time.Time {
	release, err := m.asking.take(ctx)
	if err != nil {
		return time.Time{}
	}
	defer release()
	status, _ := m.readStatus(ctx, tenant) // a proxy may let nothing but alerts through
	started, _ := time.Parse(time.RFC3339, status.Uptime)
	return started
}
