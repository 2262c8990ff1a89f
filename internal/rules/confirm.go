package rules

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"pail/internal/rules/alertmanager"
	"pail/internal/store/bucket"
)

// Alertmanager fences no sender, and any node may have been replaced. So the last thing that a node does before it sends is to
// read the group's record, unless all is news from a state that it has just confirmed. If the bucket does not answer, ends
// wait, since an old one would cut a later episode short. Alerts that fire are sent, since they would otherwise expire.

// errUnconfirmed says that ends or repeats were kept back.
var errUnconfirmed = errors.New("alerts are resolved only once their group's record can be read")

// parcel is what was due to one Alertmanager at some moment.
type parcel struct {
	to     int
	alerts []Alert
	// etag is that of the record which they come from, or of an earlier one.
	etag string
	// patience is how old an answer of the bucket may be.
	patience time.Duration
}

// confirm returns those of a parcel's alerts that may be sent. It does so with errUnconfirmed too.
func (r *runner) confirm(ctx context.Context, p parcel) ([]Alert, error) {
	asked := r.latestNow()
	if r.outbox.isFreshNews(p, asked) {
		return p.alerts, nil
	}
	ctx, cancel := context.WithTimeout(ctx, p.patience)
	defer cancel()
	g := r.group.Load()
	unsure := cmp.Or(r.yieldToSuccessors(ctx, &p, g), r.waitForPredecessors(ctx, &p, g))
	found, err := r.records().read(ctx, g, p.etag)
	switch err = cmp.Or(ctx.Err(), unsure, err); {
	case errors.Is(err, bucket.ErrNotModified), err == nil && found.state == nil:
		return r.outbox.stillDue(p, r.latestNow()), nil
	case err == nil:
		p.alerts = r.outbox.dropOvertaken(p, found.contents, g)
		return r.outbox.stillDue(p, r.latestNow()), nil
	}
	firing := r.outbox.unconfirmed(p, asked, r.latestNow())
	if len(firing) == len(p.alerts) {
		return firing, nil
	}
	return firing, fmt.Errorf("%w: %w", errUnconfirmed, err)
}

func (o *outbox) isFreshNews(p parcel, now time.Time) bool {
	o.mu.Lock()
	defer o.mu.Unlock()
	return !now.After(o.sureUntil) && !slices.ContainsFunc(p.alerts, func(a Alert) bool {
		return a.ResolvedAt != 0 || a.ToldAt != 0 || o.receipts[p.to][a.episode()].hasHad()
	})
}

// unconfirmed returns the alerts of a parcel that fire. If another node has had the time to end them, repeats are marked. All
// repeats wait until the bucket fails a read that was asked for resendInDoubt after the last. So a pause during one read revives nothing.
func (o *outbox) unconfirmed(p parcel, asked, now time.Time) (firing []Alert) {
	o.mu.Lock()
	defer o.mu.Unlock()
	outdated := map[episode]bool{} // by a record that the outbox was given meanwhile
	wasHeld := map[episode]bool{}
	for _, a := range p.alerts {
		outdated[a.episode()], wasHeld[a.episode()] = o.etag != p.etag, a.EndInDoubt
	}
	for _, a := range o.alerts {
		if a.ResolvedAt == 0 || a.EndInDoubt && wasHeld[a.episode()] {
			delete(outdated, a.episode())
		}
	}
	for _, a := range p.alerts {
		if a.ResolvedAt != 0 || outdated[a.episode()] {
			continue
		}
		repeat := !o.isUnannounced(p.to, a)
		if repeat && asked.Sub(o.lastSent(p.to, a)) < resendInDoubt {
			continue
		}
		if repeat && now.After(o.sureUntil) {
			a.Doubt = cmp.Or(a.Doubt, doubtCutOff)
		}
		firing = append(firing, a)
	}
	firing, _ = o.withoutCrossing(p.to, firing, now)
	return firing
}

// lastSent returns about when this node or another last sent an alert that has been announced.
func (o *outbox) lastSent(to int, a Alert) time.Time {
	last := max(a.ToldAt, o.hush.rivalSeen.UnixMilli())
	if r := o.receipts[to][a.episode()]; r.hasHad() {
		last = max(last, r.last.UnixMilli())
	}
	return time.UnixMilli(last)
}

// isRepeat reports whether an Alertmanager has an alert already, as far as the node knows.
func (o *outbox) isRepeat(to int, a Alert) bool {
	r := o.receipts[to][a.episode()]
	return r.hasHad() && !r.lost
}

// dropOvertaken returns a parcel's alerts without the ends that would cut short an episode of a later record, and the
// alerts that would revive one. The outbox gives those up too, unless it has been given another record meanwhile.
func (o *outbox) dropOvertaken(p parcel, later contents, g *Group) []Alert {
	byHash := map[uint64]Alert{}
	for _, a := range later.state.episodes() {
		byHash[a.Labels.Hash()] = a
	}
	o.mu.Lock()
	defer o.mu.Unlock()
	overtaken := map[episode]bool{}
	for _, a := range p.alerts {
		switch now, there := byHash[a.Labels.Hash()]; {
		case !there:
			overtaken[a.episode()] = a.ResolvedAt == 0 || later.hasHandedOver(g, a)
		case a.ResolvedAt == 0:
			overtaken[a.episode()] = now.ResolvedAt != 0 && now.FiredAt >= a.FiredAt && (!now.EndInDoubt || now.ToldAt != 0 && !now.Forgotten || o.isRepeat(p.to, a))
		default:
			overtaken[a.episode()] = (now.ResolvedAt == 0 || now.EndInDoubt) && now.outlasts(a)
		}
	}
	return o.drop(p, func(a Alert) bool { return overtaken[a.episode()] })
}

// yieldToSuccessors takes from a parcel the repeats of alerts that have moved, since their heir may have ended
// them, and any that it has. It also takes the ends of a removed rule that would cut short what it has begun anew in another group.
func (r *runner) yieldToSuccessors(ctx context.Context, p *parcel, g *Group) error {
	r.outbox.mu.Lock()
	p.alerts = r.outbox.drop(*p, func(a Alert) bool { return !a.EndInDoubt && r.outbox.isRepeat(p.to, a) && g.mayHaveMoved(a) })
	r.outbox.mu.Unlock()
	states := map[*Group]*state{}
	for _, to := range g.heirs {
		hasMoved := func(a Alert) bool {
			return a.ResolvedAt == 0 && !a.EndInDoubt && to.rule.mayHaveFired(a) && g.mayHaveMoved(a)
		}
		if !slices.ContainsFunc(p.alerts, hasMoved) {
			continue
		}
		if err := r.readOnce(ctx, to.group, states); err != nil {
			return err
		}
		ended := map[episode]bool{}
		for _, a := range states[to.group].Resolved {
			ended[a.episode()] = true
		}
		r.outbox.mu.Lock()
		p.alerts = r.outbox.drop(*p, func(a Alert) bool { return ended[a.episode()] && hasMoved(a) })
		r.outbox.mu.Unlock()
	}
	for _, to := range g.successors {
		if !slices.ContainsFunc(p.alerts, func(a Alert) bool { return a.ResolvedAt != 0 && to.rule.mayHaveFired(a) }) {
			continue
		}
		if err := r.readOnce(ctx, to.group, states); err != nil {
			return err
		}
		shown := labelsOf(slices.DeleteFunc(states[to.group].episodes(), func(a Alert) bool {
			return a.Removed || a.ResolvedAt != 0 && !a.EndInDoubt || a.FiredAt < to.arrived
		}))
		r.outbox.mu.Lock()
		p.alerts = r.outbox.drop(*p, func(a Alert) bool {
			return a.ResolvedAt != 0 && (a.FiredAt < to.arrived || to.arrived == 0) && shown[a.Labels.Hash()]
		})
		r.outbox.mu.Unlock()
	}
	return nil
}

// waitForPredecessors takes from a parcel the ends that would cut short what a removed rule still holds in another group.
// That group's repeats would revive the alert, and page each time.
func (r *runner) waitForPredecessors(ctx context.Context, p *parcel, g *Group) error {
	states := map[*Group]*state{}
	for _, from := range g.predecessors {
		isLaterEnd := func(a Alert) bool { return a.ResolvedAt != 0 && a.FiredAt >= from.arrived && from.rule.mayHaveFired(a) }
		if !slices.ContainsFunc(p.alerts, isLaterEnd) {
			continue
		}
		if err := r.readOnce(ctx, from.group, states); err != nil {
			return err
		}
		now, until := r.latestNow(), map[uint64]int64{}
		for _, a := range states[from.group].Resolved {
			hold, had := a.hold(), now.Sub(time.UnixMilli(a.ToldAt))
			if !a.EndInDoubt || a.ToldAt == 0 || a.FiredAt >= from.arrived || had >= hold {
				continue
			}
			if hold > alertmanager.DefaultHold {
				hold = min(hold, r.to.alertmanagers[p.to].LongestHold(ctx, g.Tenant))
			}
			if had < hold {
				until[a.Labels.Hash()] = now.Add(min(hold-had, alertmanager.ResendEvery)).UnixMilli()
			}
		}
		p.alerts = r.outbox.putOff(*p, func(a Alert) int64 {
			if !isLaterEnd(a) {
				return 0
			}
			return until[a.Labels.Hash()]
		})
	}
	return nil
}

// readOnce adds another group's state to some, unless they have it.
func (r *runner) readOnce(ctx context.Context, g *Group, states map[*Group]*state) error {
	if states[g] != nil {
		return nil
	}
	theirs, err := r.records().contentsOf(ctx, g)
	states[g] = theirs.state
	return err
}

// putOff returns a parcel's alerts without the ends for which a function gives a time. They are due again then, unless they were repeats.
func (o *outbox) putOff(p parcel, until func(Alert) int64) []Alert {
	o.mu.Lock()
	defer o.mu.Unlock()
	o.alerts = slices.Clone(o.alerts)
	for i, a := range o.alerts {
		o.alerts[i].HeldUntil = max(a.HeldUntil, until(a))
	}
	o.alerts = slices.DeleteFunc(o.alerts, func(a Alert) bool {
		r := o.receipts[p.to][a.episode()]
		return until(a) != 0 && (!a.EndInDoubt || r != nil && r.resolved)
	})
	return slices.DeleteFunc(p.alerts, func(a Alert) bool { return until(a) != 0 })
}

// drop returns a parcel's alerts without some. The outbox's lock is held.
func (o *outbox) drop(p parcel, isOvertaken func(Alert) bool) []Alert {
	if o.etag == p.etag {
		o.alerts = slices.DeleteFunc(slices.Clone(o.alerts), isOvertaken)
	}
	return slices.DeleteFunc(p.alerts, isOvertaken)
}

// hasHandedOver reports whether the record shows that an alert is another group's now, which a node with older rules cannot tell from those.
func (c contents) hasHandedOver(g *Group, a Alert) bool {
	return slices.ContainsFunc(c.estates, func(e estate) bool {
		_, back := c.state.Rules[e.rule]
		if r := g.lastRule(e.rule); r != nil && !back && !e.taken && r.owns(a) {
			return true
		}
		return !e.taken && slices.ContainsFunc(e.alerts, func(left Alert) bool { return left.episode() == a.episode() })
	})
}
