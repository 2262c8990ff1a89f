package oracle

import (
	"fmt"
	"slices"
	"strings"
	"time"
)

// blindSpot is what one notification of the built-in alert has said. Its span has the row times, and ends just after the last.
type blindSpot struct {
	span
	rule, reason string
}

func (b blindSpot) String() string { return fmt.Sprint(b.rule, " ", b.reason, " ", b.span) }

// hearBlind takes a notification of the built-in alert. The run's lock is held.
func (r *run) hearBlind(n notification) (said string) {
	from, err := time.Parse(time.RFC3339, n.Annotations["from"])
	r.must(err)
	to, err := time.Parse(time.RFC3339, n.Annotations["to"])
	r.must(err)
	spot := blindSpot{span{from.Sub(r.began), to.Sub(r.began) + 1}, n.Labels["rule"], n.Labels["reason"]}
	if n.EndsAt.After(time.Now()) && !slices.Contains(r.blind, spot) {
		r.blind = append(r.blind, spot)
	}
	return fmt.Sprint("blind: ", spot)
}

// wasBlind reports whether a built-in alert has written off a rule for any of some row times. One that says that they are still owed does not count.
func (r *run) wasBlind(rule string, during span) bool {
	return slices.ContainsFunc(r.blind, func(b blindSpot) bool {
		isOwed := b.reason == "overdue" || b.reason == "stalled"
		return !isOwed && (b.rule == rule || b.rule == "") && b.overlaps(during)
	})
}

// checkBlindSpots demands that each built-in alert has a cause, or an engine that wrote everything off would pass.
// Edits, deletions and late rows are none, and no fault of a world lasts long enough for an evaluation to be given up.
func (r *run) checkBlindSpots() {
	for _, b := range r.blind {
		switch {
		case b.reason == "status_hidden" && r.world.hidden:
		case (b.reason == "overdue" || b.reason == "stalled") && r.world.faultsLast() >= 4*time.Minute:
		default:
			r.find("a built-in alert without cause", "%v", b)
		}
	}
}

// faultsLast returns the time from the beginning of the first fault to the end of the last.
func (w world) faultsLast() time.Duration {
	all := span{forever, 0}
	for _, f := range w.faults {
		all = span{min(all.from, f.from), max(all.until, f.until)}
	}
	return all.length()
}

// isBlindness reports whether a rule's status only repeats what a built-in alert has said.
func (r *run) isBlindness(rule, status string) bool {
	return strings.HasPrefix(status, "it may have missed alerts") && slices.ContainsFunc(r.blind, func(b blindSpot) bool { return b.rule == rule })
}
