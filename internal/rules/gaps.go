package rules

import (
	"maps"
	"slices"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/zeebo/xxh3"
)

// maxGaps bounds those of one rule in a state. More are taken together.
const maxGaps = 8

// gap is the row times for which a rule no longer reads what it would have read on time, for another cause than late rows. No alert begins there.
type gap struct {
	From int64 `json:"from"`
	To   int64 `json:"to"`
	// Cause is when that came about. Later times are first evaluated as any others.
	Cause int64 `json:"cause,omitempty"`
	// Only has the hashes of some labels' values. An alert with another value for one of them is not concerned.
	Only map[string]uint64 `json:"only,omitempty"`
}

func (g gap) concerns(set labels.Labels) bool {
	for name, hash := range g.Only {
		if text := set.Get(name); text != "" && xxh3.HashString(text) != hash {
			return false
		}
	}
	return true
}

// with returns some gaps and one more.
func with(gaps []gap, g gap) []gap {
	if len(gaps) < maxGaps {
		return append(slices.Clip(gaps), g)
	}
	last := gaps[len(gaps)-1]
	both := gap{From: min(g.From, last.From), To: max(g.To, last.To), Cause: max(g.Cause, last.Cause), Only: maps.Clone(g.Only)}
	maps.DeleteFunc(both.Only, func(name string, hash uint64) bool { return last.Only[name] != hash })
	return append(slices.Clone(gaps[:len(gaps)-1]), both)
}

// outside returns the parts of some findings that are in none of some gaps.
func outside(found []finding, gaps []gap) []finding {
	for _, g := range gaps {
		var parts []finding
		for _, f := range found {
			if f.to <= g.From || f.from > g.To || !g.concerns(f.alert.Labels) {
				parts = append(parts, f)
				continue
			}
			before, after := f, f
			before.to, after.from = g.From, g.To+1
			parts = append(parts, before, after)
		}
		found = slices.DeleteFunc(parts, func(f finding) bool { return f.length() <= 0 })
	}
	return found
}

// withoutGaps takes from what an evaluation has found the alerts that would begin in a gap.
func (p *pass) withoutGaps(r *Rule, result *Result, found []Alert, at int64) []Alert {
	all := len(found)
	for _, g := range p.state.Gaps[r.key] {
		if g.From <= at && at <= min(g.To, g.Cause) {
			found = slices.DeleteFunc(found, func(a Alert) bool { return g.concerns(a.Labels) && !hasAlert(result.Alerts, a) })
		}
	}
	if len(found) < all {
		p.missed++
	}
	return found
}

// hasAlert reports whether some alerts, in the order of their labels, have one with those of another.
func hasAlert(alerts []Alert, a Alert) bool {
	_, has := slices.BinarySearchFunc(alerts, a, byLabels)
	return has
}
