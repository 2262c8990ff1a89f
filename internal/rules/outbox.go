package rules

import (
	"context"
	"errors"
	"maps"
	"slices"
	"sync"
	"time"

	"pail/internal/base/round"
)

const (
	// resendEvery is how often a firing alert is repeated, and validFor how long
	// Alertmanager takes it to fire without a repeat.
	resendEvery = time.Minute
	validFor    = 15 * time.Minute
	// A node that has not caught up for this long after an evaluation was due may have been
	// replaced. It then repeats an alert only as often as it must, lest it revive one that has ended.
	doubtAfter    = 10 * time.Second
	resendInDoubt = validFor / 3
	// maxHold is how long an end may be held back so that a late alert is noticed.
	// It is longer than Alertmanager's usual group_wait.
	maxHold = time.Minute
	// An end is repeated for this long, since a rival may send the alert later and die.
	// Ends that every Alertmanager has are kept for that only while they are few.
	repeatEndsFor  = 5 * time.Minute
	repeatEndBytes = 256 << 10
	// An end is given up this long after it, if some Alertmanager has it, or if none has.
	giveUpOnSome = 15 * time.Minute
	giveUpOnAll  = 24 * time.Hour
	alertsAtOnce = 256
	idle         = time.Hour
)

// outbox is what Alertmanagers should know of a group, and what each has accepted.
// It is given only committed states.
type outbox struct {
	mu        sync.Mutex
	alerts    []Alert                // firing or resolved
	receipts  []map[episode]*receipt // for each Alertmanager
	sureUntil time.Time
	posted    round.Broadcast
}

// receipt says when an Alertmanager accepted an episode.
type receipt struct {
	first, last time.Time
	resolved    bool
}

func newOutbox(alertmanagers int) outbox {
	receipts := make([]map[episode]*receipt, alertmanagers)
	for i := range receipts {
		receipts[i] = map[episode]*receipt{}
	}
	return outbox{receipts: receipts}
}

func (o *outbox) post(alerts []Alert, sureUntil time.Time) {
	o.mu.Lock()
	defer o.mu.Unlock()
	o.alerts, o.sureUntil = alerts, sureUntil
	current := map[episode]bool{}
	for _, a := range o.alerts {
		current[a.episode()] = true
	}
	for _, receipts := range o.receipts {
		maps.DeleteFunc(receipts, func(e episode, _ *receipt) bool { return !current[e] })
	}
	o.posted.Notify()
}

// note puts in s, which is not committed yet, what has been accepted, and drops the ends that need no more sending.
func (o *outbox) note(s *state) {
	o.mu.Lock()
	defer o.mu.Unlock()
	told := func(alerts []Alert) {
		for i, a := range alerts {
			for _, receipts := range o.receipts {
				if r := receipts[a.episode()]; r != nil && a.ToldAt == 0 {
					alerts[i].ToldAt = r.first.UnixMilli()
				}
			}
		}
	}
	for _, result := range s.Rules {
		told(result.Alerts)
	}
	told(s.Resolved)
	kept := 0
	s.Resolved = slices.DeleteFunc(s.Resolved, func(a Alert) bool {
		know, age := 0, time.Since(time.UnixMilli(a.ResolvedAt))
		for _, receipts := range o.receipts {
			if r := receipts[a.episode()]; r != nil && r.resolved {
				know++
			}
		}
		if know == len(o.receipts) {
			kept += alertBytes([]Alert{a})
			return know == 0 || len(s.Rules) == 0 || age > repeatEndsFor || kept > repeatEndBytes
		}
		return know > 0 && age > giveUpOnSome || age > giveUpOnAll
	})
}

// due returns what to send to one Alertmanager now, and how long until there may be more.
//
// Alertmanager says nothing of an alert that ends before it has been announced.
// So one that fired and ended while nobody could send it is first sent as firing,
// and stays so for as long as it really did, up to maxHold.
func (o *outbox) due(to int, now time.Time) (alerts []Alert, wait time.Duration) {
	o.mu.Lock()
	defer o.mu.Unlock()
	wait = idle
	for _, a := range o.alerts {
		r, at := o.receipts[to][a.episode()], now
		hold := min(time.Duration(a.ResolvedAt-a.FiredAt)*time.Millisecond, maxHold)
		switch {
		case a.ResolvedAt != 0 && r != nil && r.resolved:
			if at = r.last.Add(resendEvery); now.After(o.sureUntil) { // it may fire again on another node
				continue
			}
		case a.ResolvedAt == 0 && r != nil && !r.resolved:
			if at = r.last.Add(resendEvery); now.After(o.sureUntil) {
				at = r.last.Add(resendInDoubt)
			}
		case a.ResolvedAt != 0 && a.ToldAt != 0:
			at = time.UnixMilli(a.ToldAt).Add(hold)
		case a.ResolvedAt != 0 && r != nil:
			at = r.first.Add(hold)
		default:
			a.ResolvedAt = 0
		}
		if at.After(now) {
			wait = min(wait, at.Sub(now))
		} else {
			alerts = append(alerts, a)
		}
	}
	return alerts, wait
}

// empty reports whether there is nothing to send, now or later.
func (o *outbox) empty() bool {
	for to := range o.receipts {
		if alerts, wait := o.due(to, time.Now()); len(alerts) > 0 || wait < idle {
			return false
		}
	}
	return true
}

func (o *outbox) accepted(by int, alerts []Alert, now time.Time) {
	o.mu.Lock()
	defer o.mu.Unlock()
	for _, a := range alerts {
		r := o.receipts[by][a.episode()]
		if r == nil {
			r = &receipt{first: now}
			o.receipts[by][a.episode()] = r
		}
		r.last, r.resolved = now, a.ResolvedAt != 0
	}
}

// deliver keeps one Alertmanager up to date until ctx ends. It never holds up an evaluation, or another Alertmanager.
func (r *runner) deliver(ctx context.Context, to int) {
	for retry := firstRetry; ctx.Err() == nil; {
		posted := r.outbox.posted.Next()
		alerts, wait := r.outbox.due(to, time.Now())
		if len(alerts) == 0 {
			round.Wait(ctx, posted, wait)
		} else if err := r.send(ctx, to, alerts); err == nil {
			retry = firstRetry
		} else if round.Sleep(ctx, retry) {
			if retry == firstRetry {
				r.Log.Warn("cannot notify, and will keep trying", "group", r.group.Load().Name, "err", err)
			}
			retry = min(2*retry, lastRetry)
		}
	}
}

func (r *runner) send(ctx context.Context, to int, alerts []Alert) (err error) {
	defer round.Catch(&err)
	g := r.group.Load()
	for batch := range slices.Chunk(alerts, alertsAtOnce) {
		switch err := r.Alertmanagers[to].notify(ctx, g.Tenant, batch); {
		case err == nil:
			r.meters.notifications.Add(float64(len(batch)))
		case errors.Is(err, errSomeInvalid): // to insist would keep the valid ones from ever ending
			r.meters.notificationFailures.Inc()
			r.Log.Error("an alert cannot be sent", "tenant", g.Tenant, "group", g.Name, "err", err)
		default:
			r.meters.notificationFailures.Inc()
			return err
		}
		r.outbox.accepted(to, batch, time.Now())
	}
	return nil
}
