package rules

import (
	"slices"
	"time"

	"pail/internal/rules/alertmanager"
)

// An answer of the bucket is old by the time it arrives. Meanwhile a rival may have replaced the record and told Alertmanager,
// and a request that crosses the rival's would undo it. So a node keeps quiet while it has reason to expect the next record:
//
//   - from when an evaluation is due, or it begins a put, until it has the outcome, for up to doubtAfter;
//   - after it has found another node's record, since that one sends what the record owes, until it writes one or alertmanager.ResendEvery has passed.
//
// A page matters more than a crossing, so an alert that nobody has announced waits only if both hold.
// So does the end of one that the node itself may have revived.

// hush says when an outbox keeps quiet.
type hush struct {
	from, until time.Time // for an evaluation
	// rivalSeen is when the runner last found a rival's record, unless it has written one since.
	rivalSeen time.Time
	// heldSince has, for each Alertmanager, since when evaluations have kept something back. One may follow another without a break.
	heldSince []time.Time
}

func (h *hush) covers(now time.Time) bool { return !now.Before(h.from) && now.Before(h.until) }

// expectNext tells the outbox when the runner's state will be replaced, and whether by a rival. That is no sooner than some time.
func (r *runner) expectNext(g *Group, soonest time.Time, byRival bool) {
	o, now := &r.outbox, r.latestNow()
	due := now.Add(r.untilDue(g))
	if due.Before(soonest) {
		due = soonest
	}
	o.mu.Lock()
	defer o.mu.Unlock()
	o.hush.from, o.hush.until = due, due.Add(doubtAfter)
	o.hush.rivalSeen = time.Time{}
	if byRival {
		o.hush.rivalSeen = now
	}
	o.posted.Notify()
}

// expectOwn tells the outbox that the runner is replacing the record, which it also does when no evaluation is due.
func (o *outbox) expectOwn(now time.Time) {
	o.mu.Lock()
	defer o.mu.Unlock()
	o.hush.from, o.hush.until = now, now.Add(doubtAfter)
}

// withoutCrossing returns those of some due alerts that need not wait, and how long until the others may go. The outbox's lock is held.
func (o *outbox) withoutCrossing(to int, alerts []Alert, now time.Time) (_ []Alert, wait time.Duration) {
	q := &o.hush
	forRival := q.rivalSeen.Add(alertmanager.ResendEvery).Sub(now)
	var forEvaluation time.Duration
	if len(alerts) == 0 {
		q.heldSince[to] = time.Time{}
	} else if q.covers(now) {
		if q.heldSince[to].IsZero() || forRival > 0 {
			q.heldSince[to] = now
		}
		forEvaluation = min(q.until.Sub(now), doubtAfter-now.Sub(q.heldSince[to]))
	}
	wait = idle
	alerts = slices.DeleteFunc(alerts, func(a Alert) bool {
		left := max(forEvaluation, forRival)
		if o.isUnannounced(to, a) || o.mayHaveRevived(to, a) && (forRival > 0 || !o.sentBeforeEnd(to, a)) {
			left = min(forEvaluation, forRival)
		}
		if left > 0 {
			wait = min(wait, left)
		}
		return left > 0
	})
	return alerts, wait
}

// isUnannounced reports whether an alert is due as firing, and an Alertmanager may never have had it, or may have forgotten it.
func (o *outbox) isUnannounced(to int, a Alert) bool {
	r := o.receipts[to][a.episode()]
	return a.ResolvedAt == 0 && (r != nil && r.lost || !r.hasHad() && a.ToldAt == 0)
}

// mayHaveRevived reports whether another node has resolved an alert that this one has last sent as firing.
func (o *outbox) mayHaveRevived(to int, a Alert) bool {
	r := o.receipts[to][a.episode()]
	return a.ResolvedAt != 0 && !a.EndInDoubt && r.hasHad() && !r.resolved
}

// stillDue returns those of a parcel's alerts that need not wait, now that the record has been read.
func (o *outbox) stillDue(p parcel, now time.Time) []Alert {
	o.mu.Lock()
	defer o.mu.Unlock()
	if o.etag != p.etag { // the node's own pass can be quicker than the read, too
		p.alerts = o.unchanged(p.alerts)
	}
	alerts, _ := o.withoutCrossing(p.to, p.alerts, now)
	return alerts
}

// unchanged returns those of some alerts of an earlier record that the outbox still has, and that have neither ended nor been made longer since.
func (o *outbox) unchanged(alerts []Alert) []Alert {
	present := make(map[episode]Alert, len(o.alerts))
	for _, a := range o.alerts {
		present[a.episode()] = a
	}
	return slices.DeleteFunc(alerts, func(a Alert) bool {
		now, there := present[a.episode()]
		return !there || now.EndInDoubt != a.EndInDoubt || a.ResolvedAt != 0 && now.outlasts(a)
	})
}

// sentBeforeEnd reports whether the node's last word on an alert, which has a receipt, was accepted before that ended.
func (o *outbox) sentBeforeEnd(to int, a Alert) bool {
	r := o.receipts[to][a.episode()]
	return !r.lost && r.last.Add(maxAhead).UnixMilli() < a.ResolvedAt
}
