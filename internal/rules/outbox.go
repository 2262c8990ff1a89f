package rules

import (
	"cmp"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"pail/internal/base/round"
	"pail/internal/rules/alertmanager"
	"pail/internal/store/commit"
)

const (
	// In its first minute a firing alert is repeated more often than later. Another node's end of the episode before may still be on its way then, and cut it short.
	resendYoungEvery = 10 * time.Second
	// A node that has not caught up for this long after an evaluation was due may have been
	// replaced. One that cannot read the record repeats an alert only as often as it must, lest it revive one that has ended.
	doubtAfter    = 10 * time.Second
	resendInDoubt = alertmanager.ValidFor / 3
	// maxHoldsAgain keeps an Alertmanager that is often unreachable from never hearing of an end. One that says it has restarted is not bound by it.
	maxHoldsAgain = 3
	// Alertmanagers that take an alert within this time have had it equally long.
	togetherWithin = 2 * time.Second
	// An end is repeated for this long, since a rival may send the alert later and die.
	// Ends that every Alertmanager has are kept for that only while they are few.
	repeatEndsFor  = 5 * time.Minute
	repeatEndBytes = 256 << 10
	// An end is given up this long after it was due, if some Alertmanager has it. One that none has is not given up,
	// unless no node has had an Alertmanager for giveUpOnAll.
	giveUpOnSome   = 15 * time.Minute
	giveUpOnAll    = 24 * time.Hour
	alertsAtOnce   = 256
	bytesAtOnce    = 512 << 10
	shortTextBytes = 200
	idle           = time.Hour
)

// outbox is what Alertmanagers should know of a group, and what each has accepted.
// It is given only committed states.
type outbox struct {
	node         commit.NodeID
	mu           sync.Mutex
	alerts       []Alert                // firing or resolved
	receipts     []map[episode]*receipt // for each Alertmanager
	longestHolds []time.Duration        // for each Alertmanager
	sureUntil    time.Time
	hush         hush
	etag         string // of the record that the alerts come from
	posted       round.Broadcast
	// unnoted says that some alert may have been forgotten, some hold has begun or some end was accepted, and that the posted state does not say so.
	unnoted atomic.Bool
	// rejections has the last complaint about the alerts of each name.
	rejections map[string]rejection
}

// receipt says when an Alertmanager accepted an episode.
type receipt struct {
	first, last time.Time
	resolved    bool
	// lost says that the Alertmanager has been unreachable since last, and again when it next took the alert.
	lost  bool
	again time.Time
	holds int // that have begun again
	// started is the last start of the Alertmanager that made it forget the alert.
	started time.Time
	// holder says that another node gave this Alertmanager the alert before the others.
	holder bool
	// asked says, of one that is empty, that the Alertmanager has been asked when it started.
	asked bool
	// doubted says that it was given the alert again, though it may have announced it.
	doubted bool
	// untold, unless it is nil, says why the Alertmanager may have told nobody of the alert.
	untold *loss
	// onlyEnd says that this node has sent it nothing but the end. That is no word on another that the node has given the alert.
	onlyEnd bool
	// owesWhole says that the Alertmanager has forgotten an earlier episode that the alert stands for.
	owesWhole bool
}

// since returns from when the Alertmanager is known to have had an alert without a break. r may be nil.
func (r *receipt) since(a Alert) time.Time {
	switch {
	case r != nil && !r.again.IsZero() && r.again.UnixMilli() >= a.ToldAt:
		return r.again
	case a.ToldAt != 0:
		return time.UnixMilli(a.ToldAt)
	}
	return r.first
}

// nextRepeat returns when an Alertmanager should be told again that an alert fires.
func (r *receipt) nextRepeat(a Alert) time.Time {
	isShown := a.ResolvedAt == 0 || a.EndInDoubt // or a rival has sent its end
	if isShown && r.last.Sub(r.since(a)) < alertmanager.ResendEvery {
		return r.last.Add(resendYoungEvery)
	}
	return r.last.Add(alertmanager.ResendEvery)
}

func newOutbox(alertmanagers int) outbox {
	receipts := make([]map[episode]*receipt, alertmanagers)
	for i := range receipts {
		receipts[i] = map[episode]*receipt{}
	}
	return outbox{
		receipts: receipts, longestHolds: slices.Repeat([]time.Duration{alertmanager.DefaultHold}, alertmanagers),
		hush: hush{heldSince: make([]time.Time, alertmanagers)},
	}
}

func (o *outbox) post(alerts []Alert, etag string, sureUntil time.Time) {
	o.mu.Lock()
	defer o.mu.Unlock()
	o.alerts, o.etag, o.sureUntil = alerts, etag, sureUntil
	current := map[episode]bool{}
	for _, a := range o.alerts {
		current[a.episode()] = true
		if (a.ResolvedAt == 0 || a.EndInDoubt) && a.ToldAt != 0 {
			o.expectReceipts(a)
		}
	}
	for _, receipts := range o.receipts {
		maps.DeleteFunc(receipts, func(e episode, _ *receipt) bool { return !current[e] })
	}
	o.unnoted.Store(o.unnoted.Load() && o.hasUnnoted())
	o.posted.Notify()
}

func (o *outbox) postedETag() string {
	o.mu.Lock()
	defer o.mu.Unlock()
	return o.etag
}

func (o *outbox) hasUnnoted() bool {
	return slices.ContainsFunc(o.alerts, func(a Alert) bool {
		noted := a
		o.noteTold(&a)
		return a.Forgotten && !noted.Forgotten || o.awaitsRecord(noted) || a.EndInDoubt && !a.Uneven && o.knowEnd(a) > 0
	})
}

// awaitsRecord reports whether an alert has ended, and its hold has begun, or begun again, later than its record says.
// Its end waits for one that says so, or another node would announce it again after that end.
func (o *outbox) awaitsRecord(a Alert) bool {
	recorded := a.ToldAt
	o.noteTold(&a)
	return a.EndInDoubt && a.ToldAt > recorded
}

// expectReceipts gives empty receipts to an alert that another node may have announced, so that it can be marked as lost.
func (o *outbox) expectReceipts(a Alert) {
	e := a.episode()
	for to, receipts := range o.receipts {
		if receipts[e] == nil {
			receipts[e] = &receipt{holder: a.EndInDoubt && !a.Forgotten && a.HeldBy&(1<<to) != 0}
		}
	}
}

// note puts in a pass what has been accepted, together with the write-offs that go with that, and drops
// the ends that need no more sending. It keeps ends only to repeat them if there is room.
func (o *outbox) note(p *pass, room bool) {
	o.mu.Lock()
	defer o.mu.Unlock()
	o.writeOffUntold(p)
	s, now := p.state, time.UnixMilli(p.now)
	told := func(alerts []Alert) {
		for i := range alerts {
			o.noteTold(&alerts[i])
		}
	}
	for _, result := range s.Rules {
		told(result.Alerts)
	}
	told(s.Resolved)
	for i, a := range s.Resolved {
		s.Resolved[i].EndInDoubt = a.EndInDoubt && (o.knowEnd(a) == 0 || a.Uneven)
		if len(o.receipts) > 0 && o.knowEnd(a) == len(o.receipts) { // so that no later episode makes up for the rest
			s.Resolved[i].Carried -= max(a.hold()-slices.Max(o.longestHolds), 0).Milliseconds()
		}
	}
	kept := 0
	s.Resolved = slices.DeleteFunc(s.Resolved, func(a Alert) bool {
		know, age := o.knowEnd(a), now.Sub(time.UnixMilli(a.ResolvedAt))
		if know == len(o.receipts) {
			kept += alertBytes([]Alert{a})
			repeated := know > 0 && room && !a.Removed && len(s.Rules) > 0
			return !repeated || age > repeatEndsFor || kept > repeatEndBytes
		}
		age = min(age, now.Sub(time.UnixMilli(a.ToldAt))-min(a.hold(), alertmanager.MaxHold))
		return a.ToldAt != 0 && know > 0 && age > giveUpOnSome
	})
}

// noteTold puts in an alert what a successor must know of its receipts.
func (o *outbox) noteTold(a *Alert) {
	var seen, assumed int64
	for _, receipts := range o.receipts {
		r := receipts[a.episode()]
		if r != nil && r.doubted {
			a.Doubt = cmp.Or(a.Doubt, doubtForgotten)
		}
		if r.hasHad() {
			a.ToldAt = cmp.Or(a.ToldAt, r.first.UnixMilli())
		}
		if r.hasHad() && !r.resolved && (a.ToldBy == 0 || a.ResolvedAt == 0 || r.last.After(r.first)) { // one last repeat says nothing of a restart before it
			a.ToldBy = o.node
		}
		switch {
		case r != nil && r.lost:
			a.Forgotten = true
		case r.hasHad() && r.first.Sub(r.since(*a)) < togetherWithin:
			seen = earlier(seen, r.since(*a).UnixMilli())
		case r.hasHad(): // it goes by what another node or Alertmanager did, which says nothing once a hold has begun again
			assumed = a.ToldAt
		}
	}
	if since := cmp.Or(seen, assumed); since != 0 {
		a.ToldAt = since
		a.Forgotten = false
		a.Uneven = o.restsOnSome(*a)
		a.HeldBy = 0
		if a.Uneven {
			a.HeldBy = o.holders(a.episode())
		}
	}
}

// holders returns a bit for each Alertmanager that has an alert, and got it no later than any other that still does.
func (o *outbox) holders(e episode) (bits uint64) {
	for to, receipts := range o.receipts {
		r := receipts[e]
		if had, lost := o.countEarlier(r, e); (r.hasHad() || r.isHolder()) && !r.lost && had == lost {
			bits |= 1 << to
		}
	}
	return bits
}

// restsOnSome reports whether an Alertmanager has a young alert that another got later, or never. A successor
// would not know which has had it since ToldAt, and that one may be dead by then.
func (o *outbox) restsOnSome(a Alert) bool {
	e := a.episode()
	for to, receipts := range o.receipts {
		r := receipts[e]
		if r.isHolder() && !r.hasHad() && !r.lost {
			return true
		}
		if !r.hasHad() || r.lost || r.resolved || r.last.Sub(r.since(a)) >= o.longestHolds[to] {
			continue
		}
		for _, others := range o.receipts {
			if other := others[e]; !other.hasHad() || other.again.IsZero() && r.hadEarlier(other) {
				return true
			}
		}
	}
	return false
}

// knowEnd returns how many Alertmanagers have accepted an alert's end.
func (o *outbox) knowEnd(a Alert) (know int) {
	for _, receipts := range o.receipts {
		if r := receipts[a.episode()]; r != nil && r.resolved {
			know++
		}
	}
	return know
}

// due returns what to send to one Alertmanager now, and how long until there may be more.
//
// Alertmanager says nothing of an alert that ends before it has been announced.
// So one that fired and ended while nobody could send it is first sent as firing,
// and stays so for as long as it really did, or until Alertmanager must have looked at it.
func (o *outbox) due(to int, now time.Time) (alerts []Alert, wait time.Duration) {
	o.mu.Lock()
	defer o.mu.Unlock()
	wait = idle
	for _, a := range o.alerts {
		o.handOver(to, a)
		r, at := o.receipts[to][a.episode()], now
		switch {
		case a.ResolvedAt != 0 && r != nil && r.resolved:
			if at = r.last.Add(alertmanager.ResendEvery); a.Removed || now.After(o.sureUntil) { // it may fire again on another node
				continue
			}
		case (a.ResolvedAt == 0 || r.hasHad() && !r.lost && o.awaitsRecord(a)) && r != nil && !r.resolved:
			at = r.nextRepeat(a)
			a.ResolvedAt = 0
		case a.ResolvedAt != 0 && (a.ToldAt != 0 || r != nil):
			hold := a.hold()
			if !a.EndInDoubt && (r == nil || o.knowEnd(a) == 0 && !r.lost && r.again.IsZero()) { // it was shown in full, though a rival may have begun its hold again
				hold = 0
			} else if r != nil && (r.lost || r.owesWhole || !r.again.IsZero()) {
				hold = max(hold, time.Duration(a.Whole)*time.Millisecond)
			}
			a, at = held(a, r, min(hold, o.longestHolds[to])+o.headStart(r, a), now)
		default:
			a.ResolvedAt = 0
		}
		if at.After(now) {
			wait = min(wait, at.Sub(now))
		} else {
			alerts = append(alerts, a)
		}
	}
	alerts, left := o.withoutCrossing(to, alerts, now)
	return alerts, min(wait, left)
}

// handOver has an Alertmanager that got an alert late, or never, treated as one that has lost it, if all that had it before may have lost it.
func (o *outbox) handOver(to int, a Alert) {
	e := a.episode()
	own := o.receipts[to][e]
	if own.isHolder() || own.hasHad() && !own.again.IsZero() {
		return
	}
	had, lost := o.countEarlier(own, e)
	switch {
	case had > lost && !own.hasHad():
		delete(o.receipts[to], e)
	case had > 0 && had == lost, had == 0 && !own.hasHad() && a.Forgotten:
		o.receipts[to][e] = &receipt{lost: true}
	}
}

// headStart returns how much later an Alertmanager that got an alert late is sent its end than those which had it before.
// If they turn out to be gone, it then keeps the alert without a break. own may be nil.
func (o *outbox) headStart(own *receipt, a Alert) time.Duration {
	e := a.episode()
	if had, _ := o.countEarlier(own, e); had > 0 && own.hasHad() && own.again.IsZero() && o.knowEnd(a) == 0 {
		return togetherWithin
	}
	return 0
}

// countEarlier returns how many Alertmanagers had an alert before one did, and how many of them may have lost it. own may be nil.
func (o *outbox) countEarlier(own *receipt, e episode) (had, lost int) {
	for _, receipts := range o.receipts {
		r := receipts[e]
		if !r.cameBefore(own) {
			continue
		}
		had++
		if r.lost {
			lost++
		}
	}
	return had, lost
}

// cameBefore reports whether one Alertmanager had an alert before another. Either receipt may be nil.
func (r *receipt) cameBefore(other *receipt) bool {
	if r.isHolder() || other.isHolder() {
		return !other.isHolder()
	}
	return r.hasHad() && (!other.hasHad() || r.hadEarlier(other))
}

// hadEarlier is cameBefore for two that have both been sent something.
func (r *receipt) hadEarlier(other *receipt) bool {
	return other.onlyEnd && !r.onlyEnd || other.first.Sub(r.first) >= togetherWithin
}

func (r *receipt) isHolder() bool { return r != nil && r.holder }

func (r *receipt) hasHad() bool { return r != nil && !r.last.IsZero() }

// held returns what to send next of an alert that has ended and has been announced, and when. While its
// end is held back it is repeated, since Alertmanager forgets its alerts when it restarts. r may be nil.
func held(a Alert, r *receipt, hold time.Duration, now time.Time) (Alert, time.Time) {
	end, repeat := r.since(a).Add(hold), now
	if kept := time.UnixMilli(a.keptUntil()); kept.After(end) {
		end = kept
	}
	if r != nil && r.lost && (!r.hasHad() || r.last.Before(end)) {
		a.ResolvedAt = 0
		return a, now
	} else if r != nil {
		repeat = r.nextRepeat(a)
	}
	if repeat.Before(end) && end.Sub(now) > doubtAfter/2 {
		a.ResolvedAt = 0
		early := end.Add(-alertmanager.ResendEvery / 2) // the last comes early, so that it crosses no rival's end
		if early.Before(repeat) && (r == nil || early.After(r.last)) {
			return a, early
		}
		return a, repeat
	}
	return a, end
}

func (o *outbox) accepted(by int, alerts []Alert, now time.Time) {
	o.mu.Lock()
	defer o.mu.Unlock()
	for _, a := range alerts {
		r := o.receipts[by][a.episode()]
		if r == nil {
			r = &receipt{}
			o.receipts[by][a.episode()] = r
		}
		if r.lost && !r.hasHad() && a.ResolvedAt != 0 { // it was handed the alert while this end was under way
			continue
		}
		if !r.hasHad() {
			r.first = now
			r.onlyEnd = true
		}
		if r.lost {
			r.again = now
			r.holds++
		}
		if a.ResolvedAt == 0 { // it may have rejected the alert before
			r.untold = nil
			r.onlyEnd = false
		}
		r.lost = false
		r.last = now
		r.resolved = a.ResolvedAt != 0
	}
}

// unreachable notes that an Alertmanager may have restarted, and forgotten the alerts that it had not yet announced.
func (o *outbox) unreachable(to int, now time.Time) {
	o.mu.Lock()
	defer o.mu.Unlock()
	for _, a := range o.alerts {
		r := o.receipts[to][a.episode()]
		if r != nil && r.holds < maxHoldsAgain && o.mayForget(to, a, cmp.Or(r.last, now)) {
			r.lost = true
			for other := range o.receipts {
				o.handOver(other, a)
			}
		}
	}
	o.posted.Notify()
}

// hasNewReceipts reports whether a state has become due, for what a successor must know.
func (o *outbox) hasNewReceipts() bool {
	o.mu.Lock()
	defer o.mu.Unlock()
	unnoted := o.hasUnnoted()
	return !o.unnoted.Swap(unnoted) && unnoted
}

// mayForget reports whether an Alertmanager that went down at some time may not yet have announced an alert. It must have a receipt.
func (o *outbox) mayForget(to int, a Alert, down time.Time) bool {
	r := o.receipts[to][a.episode()]
	had := down.Sub(r.since(a))
	if !r.hasHad() && a.ResolvedAt != 0 {
		had = min(had, a.hold())
	}
	return !r.resolved && had < o.longestHolds[to]
}

// needsLongHold reports whether an Alertmanager has yet to have some ended alert for much longer, were it held in full.
func (o *outbox) needsLongHold(to int, now time.Time) bool {
	o.mu.Lock()
	defer o.mu.Unlock()
	for _, a := range o.alerts {
		r := o.receipts[to][a.episode()]
		if a.ResolvedAt == 0 || a.hold() <= alertmanager.DefaultHold || r != nil && r.resolved {
			continue
		}
		if r == nil && a.ToldAt == 0 || r.since(a).Add(a.hold()).Sub(now) > alertmanager.HoldMargin {
			return true
		}
	}
	return false
}

func (o *outbox) limitHolds(to int, longest time.Duration) {
	o.mu.Lock()
	defer o.mu.Unlock()
	o.longestHolds[to] = longest
}
