package rules

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/prometheus/prometheus/model/labels"
)

// An ancestor is an alerting rule as it was in another group, or under other labels or another name.
// It has no followers of its own any more, so those of the present rule go over its evaluations too.

// findRenamed pairs each alerting rule that has no heir with one that the same edit brought, and that has its name or its expression.
func findRenamed(groups []*Group, moves [][2]placement) (pairs [][2]placement) {
	gone := changes(groups, func(r, next *Rule) bool { return r.Alerting && next == nil })
	if len(gone) == 0 {
		return nil
	}
	moved := map[*Rule]bool{}
	for _, m := range moves {
		moved[m[0].rule] = m[0].handsOver()
	}
	likenesses := func(r *Rule, edit int64) []likeness {
		return []likeness{{r.Name, r.Expr, edit}, {identity: r.Name, edit: edit}, {expr: r.Expr, edit: edit}}
	}
	arrivals := map[likeness][]placement{}
	for _, g := range groups {
		texts := g.textsSince(0)
		for i, text := range texts {
			for _, r := range text.Rules {
				if r.Alerting && (i == 0 || texts[i-1].rule(r.key) == nil) {
					for _, like := range likenesses(r, text.began()) {
						if len(arrivals[like]) < maxHeirs {
							arrivals[like] = append(arrivals[like], placement{group: g, text: text, rule: r})
						}
					}
				}
			}
		}
	}
	for _, from := range gone {
		var alike []placement
		for i, like := range likenesses(from.rule, from.text.until) {
			alike = slices.DeleteFunc(append(alike, arrivals[like]...), func(to placement) bool { return to.rule.identity() == from.rule.identity() })
			if i == 0 && len(alike) > 0 {
				break
			}
		}
		if len(alike) > 0 && !moved[from.rule] {
			from.arrived = from.text.until
			pairs = append(pairs, [2]placement{from, from.furthest(alike)})
		}
	}
	return pairs
}

// furthest returns, of the rules that one may have become, the one that would leave the most rows between them. So none are left for any.
func (w placement) furthest(alike []placement) placement {
	reached := w.lastRow()
	rows := func(to placement) []int64 {
		_, resumes := to.beginning(w.text.until)
		if resumes < reached || to.rule.Expr != w.rule.Expr { // it gets no bridge
			resumes = reached
		}
		return []int64{resumes, to.text.tickBy(resumes)}
	}
	return slices.MaxFunc(alike, func(a, b placement) int { return slices.Compare(rows(a), rows(b)) })
}

func noteRenamed(from, to placement) {
	if to.group.renamed == nil {
		to.group.renamed = map[string][]placement{}
	}
	to.group.renamed[to.rule.key] = append(to.group.renamed[to.rule.key], from)
}

// ancestors returns those of a rule. A donor's earlier names stay with its keeper, since no division tells whose those alerts are.
func (g *Group) ancestors(key string) []placement {
	whole := func(g *Group, key string) []placement { return slices.Concat(g.movedIn[key], g.renamed[key]) }
	alike := func(g *Group, key string) []placement { return slices.Concat(g.movedIn[key], g.donors(key)) }
	return traceBack(append(traceBack(whole(g, key), whole), g.donors(key)...), alike)
}

// cameFrom returns the ancestors that a rule has moved from, with its name and labels.
func (g *Group) cameFrom(key string) []placement {
	return traceBack(slices.Clone(g.movedIn[key]), func(g *Group, key string) []placement { return g.movedIn[key] })
}

func traceBack(all []placement, before func(*Group, string) []placement) []placement {
	for i := 0; i < len(all); i++ {
		for _, earlier := range before(all[i].group, all[i].rule.key) {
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
		if a.text.until <= rewound || c.Floor == 0 || result.Last <= c.Floor { // its floor is yet to be raised
			continue
		}
		c.Rewound = max(c.Rewound, a.text.until)
		for i, f := range followers {
			c.At[i] = min(c.At[i], a.lastRow()-(f.age+f.span+a.text.Interval).Milliseconds())
		}
		c.Looked = min(c.Looked, c.At[0])
	}
}

// lookAtAncestors is look for the rows of a window that they have evaluated, after some floor.
func (f follower) lookAtAncestors(ctx context.Context, r *Rule, w window, floor int64, recent bool) (found []finding, failed []loss, err error) {
	ancestors, own := f.group.ancestors(r.key), f.state.Rules[r.key]
	var stints []stint
	for _, a := range ancestors {
		_, began := a.beginning(a.text.until)
		s := stint{placement: a, floor: max(floor, began, a.group.keptAfter()), active: own.Alerts}
		goesOn := slices.ContainsFunc(ancestors, func(later placement) bool {
			_, row := later.beginning(later.text.until)
			return later.id() == a.id() && later.text.until > a.text.until && row == began
		})
		if !goesOn && max(w.from, s.floor) < min(w.to, max(a.lastRow()+followWithin.Milliseconds(), own.Followers.Floor)) {
			stints = append(stints, s)
		}
	}
	if len(stints) == 0 {
		return nil, nil, nil
	}
	spans, gaps := f.ledger.spans, f.state.gapsOf(r.key)
	for _, a := range ancestors {
		theirs, err := f.contentsOf(ctx, a.group)
		if err != nil {
			return nil, nil, err
		}
		spans = slices.Concat(spans, theirs.ledger.spans, theirs.spansLeftBy(a))
		gaps = slices.Concat(gaps, theirs.state.gapsOf(a.rule.key))
	}
	for _, s := range stints {
		theirs := f.others[s.group]
		s.last = min(theirs.lastRowOf(s.placement), theirs.state.lastOfAll())
		if owed := theirs.state.Rules[s.rule.key].Owed; owed != 0 {
			s.last = min(s.last, owed-1)
		}
		next := s.group.nextOf(s.rule.key, s.last)
		s.ledger, s.gaps, s.upgradedAt = ledger{theirs.ledger.since, spans}, gaps, theirs.state.UpgradedAt
		more, missed, err := f.lookAt(ctx, s, w, recent)
		if errors.Is(err, errUnsure) {
			missed = s.group.unreplayed(s.rule.key, max(w.from, s.floor), min(w.to, s.last), err)
		} else if err != nil {
			return nil, nil, err
		}
		for _, e := range more {
			if e.ongoing && recent && next <= s.lastRow() { // it may yet fire where it was
				continue
			}
			e.cut, e.ongoing, e.inherited = e.ongoing, false, true
			found = append(found, e)
		}
		failed = append(failed, missed...)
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

// forerunners returns the rules that hand their alerts to one, at its evaluations after some row time.
func (g *Group) forerunners(key string, since int64) []placement {
	return slices.DeleteFunc(slices.Concat(g.movedIn[key], g.donors(key)), func(from placement) bool {
		return g.nextOf(key, max(g.dueBy(from.arrived), from.lastRow())) <= since
	})
}

// addForerunners has a plan go over some time before each edit in a window, so that a late cause keeps its timer across that.
// The stint gets what their groups know of that time.
func (f follower) addForerunners(ctx context.Context, p *plan, s *stint, w window, margin time.Duration) error {
	judged := p.order[len(p.order)-1]
	horizon, _ := p.horizon(s.group, s.rule, f.retention)
	all := s.group.forerunners(s.rule.key, w.from)
	for i := 0; i < min(len(all), maxMoves); i++ {
		from := all[i]
		theirs, err := f.contentsOf(ctx, from.group)
		if err != nil {
			return err
		}
		since := min(from.lastRow(), w.from) - (margin + s.rule.remembers()).Milliseconds()
		since = max(since, f.due-horizon.Milliseconds(), theirs.ledger.since)
		if own := from.group.planFor(from.rule, since); since > w.from || own.obstacle != "" || p.visits+own.visits > maxTracks {
			continue
		}
		p.visit(from.group, from.rule.key, w.from, time.Duration(w.from-since)*time.Millisecond).shareLead()
		s.ledger.spans = slices.Concat(s.ledger.spans, theirs.ledger.spans, theirs.spansLeftBy(from))
		s.gaps = slices.Concat(s.gaps, p.gaps, theirs.state.gapsOf(from.rule.key))
		for _, earlier := range from.group.forerunners(from.rule.key, since) {
			if earlier.precedes(from) && !slices.Contains(all, earlier) {
				all = append(all, earlier)
			}
		}
	}
	if len(all) == 0 {
		return nil
	}
	p.order = append(slices.DeleteFunc(p.order, func(t *track) bool { return t == judged }), judged)
	return f.prepare(ctx, p)
}
