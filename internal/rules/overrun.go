package rules

import "slices"

// overrun is where a group stood when its node heard of an edit. Up to there it had gone on with the text before.
// Those evaluations have taken effect, so a follower must go over them with that text too.
type overrun struct {
	Text int64            `json:"text"` // when that one began
	At   int64            `json:"at"`
	Owed map[string]int64 `json:"owed,omitempty"` // by rule
}

// overruns returns those of a group, with the one that its next pass will note.
func (p *progress) overruns(g *Group) []overrun {
	if !slices.ContainsFunc(g.past[:g.placeOf(p.at)], func(text *Group) bool { return text.began() == p.text }) {
		return p.noted
	}
	return append(slices.Clip(p.noted), overrun{Text: p.text, At: p.at, Owed: p.owed})
}

func (p *pass) noteOverruns() {
	all := slices.Clone(p.before.overruns(p.latest))
	if len(all) > len(p.before.noted) {
		p.oweOverrun(all[len(all)-1])
	}
	p.state.Overruns = slices.DeleteFunc(all, func(o overrun) bool {
		return o.At < p.state.At-ledgerSpan.Milliseconds() || o.Text < p.latest.oldest().began()
	})
	p.state.Text = p.latest.began()
}

// oweOverrun has the alerting rules that have moved in owe the evaluations which an overrun has made without them.
// The groups that they have left may have heard of the edit, and then nobody has looked at those rows.
// Followers keep to the overrun's text all the same, since the group's other rules have read what that gave.
func (p *pass) oweOverrun(o overrun) {
	g := p.latest
	stale := g.past[slices.IndexFunc(g.past, func(text *Group) bool { return text.began() == o.Text })]
	for key, moves := range g.movedIn {
		if _, has := p.state.Rules[key]; has || !slices.ContainsFunc(moves, func(from placement) bool { return from.arrived > o.Text }) {
			continue
		}
		for at := g.nextOf(key, stale.lastRow()); at <= o.At; at = g.nextOf(key, at) {
			if r := g.textAt(at).rule(key); r != nil && r.Alerting && at > g.writtenElsewhere(key, g.textAt(at)) {
				p.state.Rules[key] = Result{Owed: at}
				p.changed = true
				break
			}
		}
	}
}

// asEvaluated returns the group with the texts for each row time that one of its rules really had.
func (g *Group) asEvaluated(key string) *Group {
	overruns := g.local.progress.Load().overruns(g)
	if len(overruns) == 0 {
		return g
	}
	c := *g
	c.past = slices.Clone(g.past)
	for _, o := range overruns {
		if i := slices.IndexFunc(c.past, func(text *Group) bool { return text.began() == o.Text }); i >= 0 {
			text := *c.past[i]
			text.overran = o.At
			if owed := o.Owed[key]; owed != 0 {
				text.overran = owed - 1
			}
			c.seams = slices.DeleteFunc(slices.Clone(c.seams), func(s seam) bool { return g.past[i].lastRow() <= s.row && s.row < text.overran })
			c.past[i] = &text
		}
	}
	return &c
}
