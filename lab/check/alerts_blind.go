package check

import (
	"fmt"
	"slices"
	"time"
)

// blindAlert is the built-in alert by which Pail says that it has not evaluated a rule.
const blindAlert = "PailRuleBlind"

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

// accountsFor reports whether it gives up an evaluation of the trip's rule, at a time when the trip was high.
func (b Blindness) accountsFor(trip Trip) bool {
	ofItsRule := b.Group == groupName(trip.ID%alertGroups) && (b.Rule == trippedRule || b.Rule == "")
	ofItsTime := b.Times != nil && b.Times.Start < trip.High.End && b.Times.End >= trip.High.Start
	return ofItsRule && ofItsTime && slices.Contains(writeOffReasons, b.Reason)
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

// checkBlindness wants no built-in alert while nothing has failed, but for the rules that can never be evaluated.
func (r *Report) checkBlindness(h History) {
	calmUntil := h.calmUntil()
	for _, b := range h.Blind {
		if b.Rule == brokenRule {
			r.Evidence["built-in alerts for the broken rules"]++
			continue
		}
		r.Evidence["built-in alerts for other causes: "+b.Reason]++
		if b.At < calmUntil {
			r.fail(AlertBlind, fmt.Sprintf("at %s came %s for the rule %q of the group %q, with the reason %q\n", clock(b.At), blindAlert, b.Rule, b.Group, b.Reason))
		}
	}
}
