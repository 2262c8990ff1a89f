package rules

import "slices"

// maxGaps bounds those of one rule in a state. More are taken together.
const maxGaps = 8

// gap is the row times for which a rule no longer reads what it would have read on time, for another cause than late rows. No alert begins there.
type gap struct {
	From int64 `json:"from"`
	To   int64 `json:"to"`
	// Cause is when that came about. Later times are first evaluated as any others.
	Cause int64 `json:"cause,omitempty"`
	// First and Last bound the ids of the deletions that have made it, if any have.
	First uint64 `json:"first,omitempty"`
	Last  uint64 `json:"last,omitempty"`
	// handedOver has, for a gap of a forerunner, the row times within which the alerts that it has left fire. It bears on no others.
	handedOver *window
}

// bearing is what a gap has to do with an alert.
type bearing int

const (
	unrelated bearing = iota
	mayBeDue
	isAboutIt
)

// with returns some gaps and one more.
func with(gaps []gap, g gap) []gap {
	if len(gaps) < maxGaps {
		return append(slices.Clip(gaps), g)
	}
	last := gaps[len(gaps)-1]
	both := gap{From: min(g.From, last.From), To: max(g.To, last.To), Cause: max(g.Cause, last.Cause), First: min(g.First, last.First), Last: max(g.Last, last.Last)}
	return append(slices.Clone(gaps[:len(gaps)-1]), both)
}

// outside returns the parts of some findings that a gap alone cannot have caused.
func (f follower) outside(g gap, p *plan, found []finding) (parts []finding) {
	bears := f.deletions.bearingOf(g, p)
	for _, e := range found {
		how := bears(e.alert.Labels, max(e.from, g.From))
		isOwn := g.handedOver != nil && (e.to <= g.handedOver.from || e.from > g.handedOver.to)
		if e.to <= g.From || e.from > g.To || how == unrelated || isOwn {
			parts = append(parts, e)
			continue
		}
		if how == mayBeDue && f.survey.clears(g, e) {
			e.alert.Doubt = doubtDeleted
			parts = append(parts, e)
			continue
		}
		if f.suspectUntil != nil {
			*f.suspectUntil = max(*f.suspectUntil, e.to)
		}
		before, after := e, e
		before.to, after.from = g.From, g.To+1
		parts = append(parts, before, after)
	}
	return slices.DeleteFunc(parts, func(f finding) bool { return f.length() <= 0 })
}

// withoutGaps takes from what a first evaluation has found the new alerts that are about deleted rows. Those that only may be are marked, since nothing else would send them.
func (p *pass) withoutGaps(r *Rule, result *Result, found []Alert, at int64) []Alert {
	for _, g := range p.state.Gaps[r.key] {
		if at < g.From || at > min(g.To, g.Cause) || !slices.ContainsFunc(found, func(a Alert) bool { return !hasAlert(result.Alerts, a) }) {
			continue
		}
		bears, kept := p.deletions.bearingOf(g, p.latest.planFor(r, at)), found[:0]
		for _, a := range found {
			switch how := bears(a.Labels, at); {
			case how == unrelated || hasAlert(result.Alerts, a):
			case how == mayBeDue:
				a.Doubt = doubtDeleted
			default:
				p.missed++
				continue
			}
			kept = append(kept, a)
		}
		found = kept
	}
	return found
}

// hasAlert reports whether some alerts, in the order of their labels, have one with those of another.
func hasAlert(alerts []Alert, a Alert) bool {
	_, has := slices.BinarySearchFunc(alerts, a, byLabels)
	return has
}
