package check

import (
	"fmt"
	"math"
	"slices"
	"strings"
	"time"
)

// The kinds of evidence that a run with alerts needs.
const (
	heldAlerts   = "alerts that had to fire"
	probedAlerts = "alerts looked up as they were sent"
	ticked       = "rules: evaluations recorded"
	looked       = "rules: states shown"
)

const (
	// rounding allows for stamps being in milliseconds.
	rounding = 5 * time.Millisecond
	// overdueAfter is how late an evaluation may be before its rules must show as failing.
	overdueAfter = 30 * time.Second
	// lengthened begins the pail_doubt of a page that comes again because late rows have made its alert longer.
	lengthened = "late rows have made this alert longer"
	// replayWithin is how soon a row that is a little late must page, if nothing fails.
	replayWithin = time.Minute
	forever      = time.Duration(math.MaxInt64)
)

// VerifyAlerts checks a history against the promises about rules and alerts.
func VerifyAlerts(h History) Report {
	r := Report{Evidence: map[string]int{}}
	r.checkAlerts(h)
	return r
}

func (r *Report) checkAlerts(h History) {
	told := map[int][]Notification{}
	for _, n := range h.Notifications {
		if told[n.Trip] = append(told[n.Trip], n); n.Trip < 0 || n.Trip >= len(h.Trips) {
			r.fail(AlertFalse, fmt.Sprintf("at %s came an alert of no trip\n", clock(n.At)))
		}
	}
	calmUntil := h.calmUntil()
	for _, trip := range h.Trips {
		if rule := r.checkTrip(trip, told[trip.ID], h.Blind, calmUntil); rule != "" {
			r.fail(rule, h.tellTrip(trip, told[trip.ID]))
		}
	}
	for _, p := range h.Probes {
		if r.Evidence[probedAlerts]++; !p.Shown && p.Trip >= 0 && p.Trip < len(h.Trips) {
			r.fail(AlertUnsaved, "not in ALERTS "+h.tellExchange(p.Exchange)+"\n"+h.tellTrip(h.Trips[p.Trip], told[p.Trip]))
		}
	}
	for _, look := range h.Looks {
		r.checkLook(h, look)
	}
	r.checkBlindness(h)
	if !h.TicksRead {
		r.fail(Unaudited, "no audit of what the rules recorded got an answer\n")
		return
	}
	for g, ticks := range h.Ticks {
		r.checkTicks(h, g, ticks)
		r.checkBrokenRule(h, g)
	}
}

func (r *Report) checkTrip(trip Trip, told []Notification, blind []Blindness, calmUntil time.Duration) Rule {
	must := trip.Shape == Held && trip.Acknowledged != 0
	// A blip is high for one evaluation, which either sees it or is replayed. After a fault the replay may come when the run is over.
	// The first few are dated from before the rules were loaded.
	blipIsDue := trip.Shape == Blip && trip.wait() == 0 && trip.Acknowledged != 0 && trip.ID >= int(alertInterval/tripEvery)
	due := must || blipIsDue && trip.Acknowledged < calmUntil-replayWithin
	accounted := len(told) == 0 && slices.ContainsFunc(blind, func(b Blindness) bool { return b.givesUp(trip.ID%alertGroups, trippedRule, trip.High) })
	first := slices.IndexFunc(told, func(n Notification) bool { return n.Firing })
	end := slices.IndexFunc(told, func(n Notification) bool { return !n.Firing })
	for what, is := range map[string]bool{
		heldAlerts: must, "alerts in ALERTS": trip.Shown, "alerts sent": first >= 0,
		"alerts that raced an evaluation and were sent":         trip.Shape == Blip && first >= 0,
		"alerts that raced an evaluation and were not sent":     blipIsDue && first < 0,
		"alerts that had to fire and were written off":          due && first < 0 && accounted,
		"alerts first sent when their cause was over":           must && first >= 0 && told[first].At > trip.High.End,
		"alerts sent as firing again after their end":           end >= 0 && slices.ContainsFunc(told[end:], func(n Notification) bool { return n.Firing }),
		"alerts sent as firing again after their end, unmarked": end >= 0 && slices.ContainsFunc(told[end:], func(n Notification) bool { return n.Firing && n.Doubt == "" }),
	} {
		if is {
			r.Evidence[what]++
		}
	}
	endsEarly := func(n Notification) bool { return !n.Firing && n.EndsAt < trip.High.End-rounding }
	// The first evaluation after the acknowledgement starts the timer, if none has before.
	mistimed := func(n Notification) bool {
		return n.StartsAt < trip.High.Start+trip.wait()-rounding || must && n.StartsAt > trip.Acknowledged+alertInterval+trip.wait()+rounding
	}
	// Late rows can make an alert that has ended longer by over an interval. It then pages again, marked, and starts when it is found.
	pagedOnTime := slices.ContainsFunc(told, func(n Notification) bool { return n.Firing && !mistimed(n) })
	wasLate := trip.Acknowledged-trip.High.Start > alertInterval
	breaksTimer := func(n Notification) bool {
		allowed := pagedOnTime && wasLate && strings.HasPrefix(n.Doubt, lengthened) && n.StartsAt >= trip.High.End-rounding
		return mistimed(n) && !allowed
	}
	switch {
	case first < 0 && (due && !accounted || trip.Shown):
		return AlertLost
	case trip.Shape == Quiet && (len(told) > 0 || trip.Shown), must && slices.ContainsFunc(told, endsEarly):
		return AlertFalse
	case slices.ContainsFunc(told, breaksTimer), trip.Shape == Blip && trip.wait() > 0 && len(told) > 0:
		return AlertTimer
	case first >= 0 && told[len(told)-1].Firing:
		return AlertStuck
	case pagesTwice(told, calmUntil):
		return AlertTwice
	}
	return ""
}

// pagesTwice reports whether, before some time, an alert fired again after its end, got another start, or was marked as doubtful.
func pagesTwice(told []Notification, until time.Duration) bool {
	ended := false
	for _, n := range told {
		if n.At < until && (n.Doubt != "" || n.Firing && (ended || n.StartsAt != told[0].StartsAt)) {
			return true
		}
		ended = ended || !n.Firing
	}
	return false
}

func (r *Report) checkLook(h History, look Look) {
	r.Evidence[looked]++
	if len(look.Rules) != alertGroups*rulesInGroup {
		r.fail(RuleQuiet, fmt.Sprintf("%s\n    shows only %d rules\n", h.tellExchange(look.Exchange), len(look.Rules)))
	}
	for _, rule := range look.Rules {
		evaluated := !rule.LastEvaluation.IsZero()
		overdue := evaluated && look.Start-rule.LastEvaluation.Sub(h.Began) > alertInterval+overdueAfter+rounding
		if overdue {
			r.Evidence["rules: seen overdue"]++
		}
		failing := overdue || evaluated && rule.Name == brokenRule
		if failing && rule.Health != "err" || (failing || !evaluated) && (rule.Health == "ok" || rule.State == "inactive") {
			r.fail(RuleQuiet, fmt.Sprintf("%s\n    shows %+v\n", h.tellExchange(look.Exchange), rule))
			return
		}
	}
}

func (h History) timeOf(t Tick) time.Duration {
	return time.UnixMilli(int64(math.Round(t.Stamp * 1000))).Sub(h.Began)
}

// endsEarly reports whether a group's ticks stop before some trip does.
func (h History) endsEarly(ticks []Tick) bool {
	if len(ticks) == 0 {
		return true
	}
	last := h.timeOf(ticks[len(ticks)-1])
	return slices.ContainsFunc(h.Trips, func(t Trip) bool { return t.High.End > last })
}

// isEvaluated reports whether every group has been evaluated on all trips.
func (h History) isEvaluated() bool { return !slices.ContainsFunc(h.Ticks[:], h.endsEarly) }

// checkTicks wants one sample for each interval, up to the end of the last trip.
func (r *Report) checkTicks(h History, group int, ticks []Tick) {
	r.Evidence[ticked] += len(ticks)
	if h.endsEarly(ticks) {
		r.fail(RuleSkipped, fmt.Sprintf("group %d recorded %d evaluations, and none after the last trip\n", group, len(ticks)))
	}
	for i := 1; i < len(ticks); i++ {
		gap := Span{h.timeOf(ticks[i-1]), h.timeOf(ticks[i])}
		text := fmt.Sprintf("group %d recorded %f and then %f, %s\n", group, ticks[i-1], ticks[i], h.tellSpan(gap))
		if step := gap.End - gap.Start; step < alertInterval || step%alertInterval != 0 || math.Abs(ticks[i].Value-ticks[i].Stamp) > rounding.Seconds() {
			r.fail(RuleTwice, text+h.tellEvents(gap))
		} else if step > alertInterval {
			r.fail(RuleSkipped, text+h.tellEvents(gap))
		}
	}
}

func (h History) tellTrip(trip Trip, told []Notification) string {
	text := fmt.Sprintf("trip %d (%s, for %s) was high %s, acknowledged at %s and cleared at %s; in ALERTS: %t\n",
		trip.ID, trip.Shape, trip.wait(), h.tellSpan(trip.High), clock(trip.Acknowledged), clock(trip.Cleared), trip.Shown)
	during := Span{trip.High.Start, trip.Cleared}
	for _, n := range told {
		text += fmt.Sprintf("notified at %s: firing %t, from %s to %s %s\n", clock(n.At), n.Firing, clock(n.StartsAt), clock(n.EndsAt), n.Doubt)
		during.End = max(during.End, n.At)
	}
	return text + h.tellEvents(during)
}

// requireAlerts adds a TooFew violation unless there is enough evidence for a run of some seconds.
func (r *Report) requireAlerts(seconds int) {
	for what, need := range map[string]int{heldAlerts: seconds, probedAlerts: seconds / 4, looked: seconds / 4, ticked: seconds * alertGroups} {
		if have := r.Evidence[what]; have < need {
			r.fail(TooFew, fmt.Sprintf("%d %s, where %d are needed\n", have, what, need))
		}
	}
}
