package check

import (
	"fmt"
	"slices"
	"time"
)

// blindAlert is the built-in alert by which Pail says that it has not evaluated a rule.
const blindAlert = "PailRuleBlind"

// blindAfter is how late a group must be before that alert says so.
const blindAfter = 5 * time.Minute

// writeOffReasons are the reasons which say that an evaluation will never be made. The others say that one is still
// owed, or concern replays or the Alertmanager, and so account for no page whose rows had come in time.
var writeOffReasons = []string{"failed", "overflow", "too_slow", "too_late", "text_gone", "damaged"}

// Blindness is one firing notification of the built-in alert.
type Blindness struct {
	At time.Duration
	// An empty Rule stands for all rules of the Group.
	Group, Rule, Reason string
	// Times is the evaluations that it names, with both ends. It is nil if it names none.
	Times *Span `json:",omitempty"`
}

func (h History) blindnessOf(at time.Duration, labels, annotations map[string]string) Blindness {
	b := Blindness{At: at, Group: labels["rule_group"], Rule: labels["rule"], Reason: labels["reason"]}
	from, noStart := time.Parse(time.RFC3339, annotations["from"])
	to, noEnd := time.Parse(time.RFC3339, annotations["to"])
	if noStart == nil && noEnd == nil {
		b.Times = &Span{from.Sub(h.Began), to.Sub(h.Began)}
	}
	return b
}

// givesUp reports whether it gives up a rule's evaluations for any time from one up to, but without, another.
func (b Blindness) givesUp(group int, rule string, during Span) bool {
	ofTheRule := b.Group == groupName(group) && (b.Rule == rule || b.Rule == "")
	ofTheTime := b.Times != nil && b.Times.Start < during.End && b.Times.End >= during.Start
	return ofTheRule && ofTheTime && slices.Contains(writeOffReasons, b.Reason)
}

// checkBrokenRule wants each time for which a group was evaluated during the trips to be in a built-in alert, since one of its rules always fails.
func (r *Report) checkBrokenRule(h History, group int) {
	var end time.Duration
	for _, trip := range h.Trips {
		end = max(end, trip.High.End)
	}
	var covered time.Duration // each alert names a longer time than the one before, so few are looked for
	for _, tick := range h.Ticks[group] {
		at := h.timeOf(tick)
		if at <= covered || at > end {
			continue
		}
		for _, b := range h.Blind {
			if b.givesUp(group, brokenRule, Span{at, at + rounding}) {
				covered = max(covered, b.Times.End)
			}
		}
		if at > covered {
			r.fail(AlertLost, fmt.Sprintf("no %s says that the rule %s of group %d failed for %s\n", blindAlert, brokenRule, group, clock(at))+h.tellEvents(Span{at, at}))
			return
		}
	}
}

// calmUntil returns the time up to which nothing had failed.
func (h History) calmUntil() time.Duration {
	if !h.Healthy {
		return 0
	}
	until := forever
	for _, e := range h.Events {
		if e.Fault != Started {
			until = min(until, e.Start)
		}
	}
	return until
}

// mayFollowFaults reports whether a run's faults can be the cause of a built-in alert for a sound rule. They can only make a group late,
// and by minutes: no rule is edited or over a limit, no object stays damaged, and the receiver takes all alerts and shows its status.
func (b Blindness) mayFollowFaults() bool {
	isLate := b.Reason == "overdue" || b.Reason == "stalled" || b.Reason == "too_slow"
	return isLate && b.Times != nil && b.At-b.Times.Start >= blindAfter
}

// checkBlindness wants no built-in alert without a cause, or an engine that wrote everything off would pass.
func (r *Report) checkBlindness(h History) {
	calmUntil := h.calmUntil()
	for _, b := range h.Blind {
		if b.Rule == brokenRule {
			r.Evidence["built-in alerts for the broken rules"]++
			continue
		}
		r.Evidence["built-in alerts for other causes: "+b.Reason]++
		if b.At < calmUntil || !b.mayFollowFaults() {
			r.fail(AlertBlind, fmt.Sprintf("at %s came %s for the rule %q of the group %q, with the reason %q\n", clock(b.At), blindAlert, b.Rule, b.Group, b.Reason))
		}
	}
}
