package rules

import (
	"context"
	"errors"
	"slices"

	"github.com/prometheus/prometheus/model/labels"
)

// An ancestor is an alerting rule as it was in another group, or under other labels or another name.
// It has no followers of its own any more, so those of the present rule go over its evaluations too.

// linkRenamed pairs each alerting rule that has no heir with one that the same edit brought, and that has its name or its expression.
func linkRenamed(groups []*Group) {
	gone := changes(groups, func(r, next *Rule) bool { return r.Alerting && next == nil })
	if len(gone) == 0 {
		return
	}
	likenesses := func(r *Rule, edit int64) [2]likeness {
		return [2]likeness{{identity: r.Name, edit: edit}, {expr: r.Expr, edit: edit}}
	}
	arrivals := map[likeness]placement{}
	for _, g := range groups {
		texts := g.textsSince(0)
		for i, text := range texts {
			for _, r := range text.Rules {
				if r.Alerting && (i == 0 || texts[i-1].rule(r.key) == nil) {
					for _, like := range likenesses(r, text.began()) {
						arrivals[like] = placement{group: g, text: text, rule: r}
					}
				}
			}
		}
	}
	for _, from := range gone {
		for _, like := range likenesses(from.rule, from.text.until) {
			if to, there := arrivals[like]; there && !from.group.movedOut[from.rule] {
				if to.group.renamed == nil {
					to.group.renamed = map[string][]placement{}
				}
				to.group.renamed[to.rule.key] = append(to.group.renamed[to.rule.key], from)
				break
			}
		}
	}
}

// ancestors returns those of a rule, the nearest first.
func (g *Group) ancestors(key string) []placement {
	all := slices.Concat(g.movedIn[key], g.renamed[key])
	for i := 0; i < len(all); i++ {
		g, key := all[i].group, all[i].rule.key
		for _, earlier := range slices.Concat(g.movedIn[key], g.renamed[key]) {
			if earlier.precedes(all[i]) && !slices.Contains(all, earlier) {
				all = append(all, earlier)
			}
		}
	}
	return all
}

// rewind takes a rule's followers back to where those of a new ancestor were.
func (p *pass) rewind(r *Rule, result *Result) {
	c := &result.Followers
	rewound := c.Rewound
	for _, a := range p.latest.ancestors(r.key) {
		if a.text.until <= rewound || result.Last <= c.Floor {
			continue
		}
		c.Rewound = max(c.Rewound, a.text.until)
		for i, f := range followers {
			c.At[i] = min(c.At[i], a.lastRow()-(f.age+f.span+a.text.Interval).Milliseconds())
		}
	}
}

// lookAtAncestors is look for the rows of a window that they have evaluated, after some floor.
func (f follower) lookAtAncestors(ctx context.Context, r *Rule, w window, floor int64, recent bool) (found []finding, failed int64, err error) {
	ancestors, own := f.group.ancestors(r.key), f.state.Rules[r.key]
	var stints []stint
	for _, a := range ancestors {
		_, began := a.beginning(a.text.until)
		s := stint{placement: a, floor: max(floor, began, a.group.keptAfter(), f.state.RepairedAt), active: own.Alerts}
		if max(w.from, s.floor) < min(w.to, max(a.lastRow()+followWithin.Milliseconds(), own.Followers.Floor)) {
			stints = append(stints, s)
		}
	}
	if len(stints) == 0 {
		return nil, 0, nil
	}
	spans, gaps := f.ledger.spans, f.state.Gaps[r.key]
	for _, a := range ancestors {
		theirs, err := f.contentsOf(ctx, a.group)
		if err != nil {
			return nil, 0, err
		}
		spans = slices.Concat(spans, theirs.ledger.spans, theirs.spansLeftBy(a))
		gaps = slices.Concat(gaps, theirs.state.Gaps[a.rule.key])
	}
	for _, s := range stints {
		theirs := f.others[s.group]
		s.floor, s.last = max(s.floor, theirs.state.RepairedAt, theirs.state.LostAt), min(theirs.lastRowOf(s.placement), theirs.state.lastOfAll())
		s.ledger, s.gaps, s.upgradedAt = ledger{theirs.ledger.since, spans}, gaps, theirs.state.UpgradedAt
		more, missed, err := f.lookAt(ctx, s, w, recent)
		if errors.Is(err, errUnsure) {
			missed++
		} else if err != nil {
			return nil, 0, err
		}
		for _, e := range more {
			e.ongoing, e.inherited = false, true
			found = append(found, e)
		}
		failed += missed
	}
	return found, failed, nil
}

// contentsOf returns a group's record, which it reads once.
func (f follower) contentsOf(ctx context.Context, g *Group) (found contents, err error) {
	found, known := f.others[g]
	if !known {
		if found, err = f.records.contentsOf(ctx, g); err == nil {
			f.others[g] = found
		}
	}
	return found, err
}

// spansLeftBy returns those of the alerts that a rule was firing when it left the group.
func (c contents) spansLeftBy(w placement) (spans []span) {
	to := c.lastRowOf(w) + 1
	left, _ := c.estateOf(w.move(), false)
	for _, a := range slices.Concat(left.alerts, c.state.Rules[w.rule.key].Alerts) {
		if a.FiredAt != 0 && a.ResolvedAt == 0 && a.Row < to {
			spans = append(spans, span{labels: labels.StableHash(a.Labels), from: a.Row, to: to, told: to, shown: to - a.Row})
		}
	}
	return spans
}

// lastRowOf returns how far a rule that has left the group really came, since its node went on until it heard of the edit.
func (c contents) lastRowOf(w placement) int64 {
	last := w.lastRow()
	for _, o := range c.state.Overruns {
		if o.Text == w.text.began() && o.Owed[w.rule.key] == 0 {
			last = max(last, o.At)
		}
	}
	return last
}
