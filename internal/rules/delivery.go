package rules

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/prometheus/common/model"

	"pail/internal/base/round"
	"pail/internal/rules/alertmanager"
)

// deliver keeps one Alertmanager up to date until ctx ends, or the runner is redirected, or is dismissed and has nothing to retract.
// It never holds up an evaluation, or another Alertmanager.
func (r *runner) deliver(ctx context.Context, to int) {
	for retry, patience := firstRetry, alertmanager.AskWait; ctx.Err() == nil && !r.isRedirected(); {
		posted := r.outbox.posted.Next()
		nextLook := r.retract(ctx, to)
		if r.moved.Load() && r.lastWords[to].isEmpty() {
			return
		}
		if r.outbox.needsLongHold(to, r.latestNow()) {
			r.outbox.limitHolds(to, r.to.alertmanagers[to].LongestHold(ctx, r.group.Load().Tenant))
		}
		r.findRestart(ctx, to, r.outbox.inherited(to, r.latestNow()))
		etag := r.outbox.postedETag()
		alerts, wait := r.outbox.due(to, r.latestNow())
		if len(alerts) == 0 {
			round.Wait(ctx, posted, min(wait, nextLook))
		} else if err := r.sendUnlessRestarted(ctx, parcel{to, alerts, etag, patience}); err == nil {
			retry, patience = firstRetry, alertmanager.AskWait
		} else if errors.Is(err, errWithheld) {
			round.Wait(ctx, posted, alertmanager.AskWait)
		} else if errors.Is(err, errUnconfirmed) {
			round.Wait(ctx, posted, patience)
			patience = min(patience+firstRetry, alertmanager.SendTimeout) // or a bucket that stays slow would let no alert end
		} else if round.Sleep(ctx, retry) {
			if retry == firstRetry {
				r.Log.Warn("cannot notify, and will keep trying", "group", r.group.Load().Name, "err", err)
			}
			retry = min(2*retry, lastRetry)
		}
	}
}

// send sends alerts in batches. It goes on past those that are refused while others would be taken.
func (r *runner) send(ctx context.Context, to int, alerts []Alert) (err error) {
	defer round.Catch(&err)
	slices.SortStableFunc(alerts, func(a, b Alert) int { return cmp.Compare(a.name(), b.name()) })
	for len(alerts) > 0 && !errors.Is(err, alertmanager.ErrUnreachable) {
		n, size := 1, alertBytes(alerts[:1])
		for ; n < min(len(alerts), alertsAtOnce); n++ {
			if size += alertBytes(alerts[n : n+1]); size > bytesAtOnce {
				break
			}
		}
		batch, unsure := r.mayTell(to, alerts[:n])
		if len(batch) > 0 {
			err = worse(err, r.sendBatch(ctx, to, batch))
		}
		err = worse(err, unsure)
		alerts = alerts[n:]
	}
	if errors.Is(err, alertmanager.ErrUnreachable) {
		r.outbox.unreachable(to, r.latestNow())
	}
	if r.outbox.hasNewReceipts() {
		r.edited.Notify()
	}
	return err
}

// worse returns the first of two errors, unless the second says that it is no use to go on.
func worse(first, second error) error {
	if first == nil || errors.Is(second, alertmanager.ErrUnreachable) {
		return second
	}
	return first
}

// sendBatch halves a batch that is refused, down to single alerts, and then cuts their annotations if they are too large.
func (r *runner) sendBatch(ctx context.Context, to int, batch []Alert) error {
	err := r.offer(ctx, to, batch)
	switch {
	case err == nil || errors.Is(err, alertmanager.ErrUnreachable):
		return err
	case len(batch) > 1:
		half := len(batch) / 2
		if errors.Is(err, alertmanager.ErrSomeInvalid) { // only to tell whose they are
			half = slices.IndexFunc(batch, func(a Alert) bool { return a.name() != batch[0].name() })
		}
		if err = r.sendBatch(ctx, to, batch[:half]); errors.Is(err, alertmanager.ErrUnreachable) {
			return err
		}
		return worse(err, r.sendBatch(ctx, to, batch[half:]))
	case errors.Is(err, alertmanager.ErrTooLarge):
		return r.offer(ctx, to, []Alert{batch[0].brief()})
	}
	return err
}

// offer sends one batch, and notes if it was accepted.
func (r *runner) offer(ctx context.Context, to int, batch []Alert) error {
	g := r.group.Load()
	err := r.to.alertmanagers[to].Notify(ctx, g.Tenant, r.External.describe(g, batch), r.latestNow)
	r.lastWords[to].note(batch, err == nil || errors.Is(err, alertmanager.ErrSomeInvalid), r.latestNow())
	switch {
	case err == nil:
		r.meters.notifications.Add(float64(len(batch)))
	case errors.Is(err, alertmanager.ErrSomeInvalid) && batch[0].name() == batch[len(batch)-1].name(): // to insist would keep the valid ones from ever ending
		r.meters.notificationFailures.Inc()
		r.outbox.rejected(batch[0].name(), err, r.latestNow())
		r.Log.Error("an alert cannot be sent", "tenant", g.Tenant, "group", g.Name, "err", err)
	default:
		r.meters.notificationFailures.Inc()
		return err
	}
	r.noteHidden(ctx, to, batch)
	r.outbox.accepted(to, batch, r.latestNow())
	if complaint, rejected := errors.AsType[alertmanager.Complaint](err); rejected {
		r.outbox.noteUntold(to, batch, &loss{reason: reasonRejected, err: fmt.Errorf("some of its alerts were rejected by Alertmanager: %w", complaint)})
	}
	return nil
}

// brief returns the alert with its annotations cut.
func (a Alert) brief() Alert {
	whole := a.Annotations
	a.Annotations = make(map[string]string, len(whole))
	for name, text := range whole {
		a.Annotations[name] = fmt.Sprintf("%.*s", shortTextBytes, text)
	}
	return a
}

func (a Alert) name() string { return a.Labels.Get(model.AlertNameLabel) }

// rejection is a complaint of Alertmanager's about some of a rule's alerts, and when it was made.
type rejection struct {
	Reason string `json:"reason"`
	At     int64  `json:"at"`
}

// rejectionShownFor is how long a rule shows as failing after a rejection. An alert that fires is sent again well within that.
const rejectionShownFor = 10 * time.Minute

// errorAt returns what the rule shows at some time, which is mostly nothing.
func (c rejection) errorAt(now time.Time) string {
	if now.Sub(time.UnixMilli(c.At)) > rejectionShownFor {
		return ""
	}
	return "Alertmanager has rejected some of its alerts, so nobody is told of those: " + c.Reason
}

func (o *outbox) rejected(name string, err error, now time.Time) {
	o.mu.Lock()
	defer o.mu.Unlock()
	if o.rejections == nil {
		o.rejections = map[string]rejection{}
	}
	reason, _ := errors.AsType[alertmanager.Complaint](err) // which lacks the URL, since tenants see it
	o.rejections[name] = rejection{string(reason), now.UnixMilli()}
}

// noteDelivery puts in a pass what Alertmanagers have accepted and rejected.
func (r *runner) noteDelivery(p *pass) {
	s, room := p.state, r.endRoom.HasRoom()
	if len(r.to.alertmanagers) > 0 {
		r.outbox.followClock(s, time.UnixMilli(p.now))
		s.SenderAt = p.now
	} else if p.now-s.SenderAt < giveUpOnAll.Milliseconds() && room && alertBytes(s.Resolved) < maxEndBytes/2 {
		return // the ends are kept for a node that can send them
	}
	r.outbox.note(p, room)
	s.dropSuperseded() // the pass may evaluate nothing
	r.outbox.mu.Lock()
	defer r.outbox.mu.Unlock()
	maps.DeleteFunc(r.outbox.rejections, func(_ string, c rejection) bool { return c.errorAt(time.UnixMilli(p.now)) == "" })
	p.eachAlertingRule(func(rule *Rule, result *Result) {
		if c := r.outbox.rejections[rule.Name]; c.At > result.Rejection.At {
			result.Rejection = c
		}
	})
}
