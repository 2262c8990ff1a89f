package rules

import (
	"cmp"
	"slices"
)

// maxGaps bounds those of one rule in a state. More are taken together.
const maxGaps = 8

// gap is the row times for which a rule no longer reads what it would have read on time, for another cause than late rows.
// Nothing tells whether an alert that begins there is true, so it is sent with pail_doubt. No alert is ever dropped for a gap.
type gap struct {
	From int64 `json:"from"`
	To   int64 `json:"to"`
	// Cause is when that came about. Later times are first evaluated as any others.
	Cause int64 `json:"cause,omitempty"`
	// First and Last bound the ids of the deletions that have made it, if any have.
	First uint64 `json:"first,omitempty"`
	Last  uint64 `json:"last,omitempty"`
	// doubt is what its alerts are marked with, unless it is a deletion's. Only those are stored.
	doubt string
}

// with returns some gaps and one more.
func with(gaps []gap, g gap) []gap {
	if len(gaps) < maxGaps {
		return append(slices.Clip(gaps), g)
	}
	last := gaps[len(gaps)-1]
	both := gap{From: min(g.From, last.From), To: max(g.To, last.To), Cause: max(g.Cause, last.Cause), First: min(g.First, last.First), Last: max(g.Last, last.Last)}
	return append(slices.Clone(gaps[:len(gaps)-1]), both)
}

// gapsOf returns those of one of the state's rules: for deletions, for a lost record and for a repair.
func (s *state) gapsOf(key string) []gap {
	return append([]gap{{To: s.LostAt, doubt: doubtLost}, {To: s.RepairedAt, doubt: doubtRepaired}}, s.Gaps[key]...)
}

// mark puts the doubt on those of a replay's findings that begin in the gap. Those that reach into it may be longer for it.
func (g gap) mark(found []finding) {
	for i, e := range found {
		if e.to <= g.From || e.from > g.To {
			continue
		}
		found[i].longerBy = cmp.Or(e.longerBy, g.doubt, doubtDeleted)
		if e.from >= g.From {
			found[i].alert.Doubt = cmp.Or(e.alert.Doubt, g.doubt, doubtDeleted)
		}
	}
}

// markDeleted puts the doubt on what a first evaluation has found, if rows of its time were deleted before it was made.
func (p *pass) markDeleted(r *Rule, found []Alert, at int64) {
	if !slices.ContainsFunc(p.state.Gaps[r.key], func(g gap) bool { return g.From <= at && at <= min(g.To, g.Cause) }) {
		return
	}
	for i := range found {
		found[i].Doubt = doubtDeleted
	}
}

// hasAlert reports whether some alerts, in the order of their labels, have one with those of another.
func hasAlert(alerts []Alert, a Alert) bool {
	_, has := slices.BinarySearchFunc(alerts, a, byLabels)
	return has
}
