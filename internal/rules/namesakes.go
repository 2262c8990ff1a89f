package rules

import (
	"context"
	"slices"
	"time"

	"github.com/prometheus/prometheus/model/labels"
)

// Namesakes are rules with one identity. An edit may divide their alerts and series anew, and the texts cannot tell how.
// So all that an earlier rule had goes first to its keeper, which is itself if it was only rewritten, or else its heir. Each
// namesake's expression is then answered for the row time of the edit. It takes what it gives, and the keeper lets go of that.

// division is the namesakes that one edit has removed or rewritten, and those that were there just after it.
type division struct {
	edit    int64
	earlier []cession
	present []placement
}

// cession is a rule as it was until an edit. If it was removed and has no heir, it is its own keeper while it ends.
type cession struct {
	placement
	keeper placement
}

func (w placement) id() trackID { return trackID{w.group.key, w.rule.key} }

// follows reports whether the rule's text was in force just after some time.
func (w placement) follows(edit int64) bool {
	return w.text.began() <= edit && (w.text.until == 0 || w.text.until > edit)
}

// cessions returns the rules that edits have removed or rewritten, given the moves. One that has crossed a bridge is ceded from there.
func cessions(groups []*Group, moves [][2]placement) (all []cession) {
	heirs := map[move]placement{}
	for _, m := range moves {
		if m[0].handsOver() {
			heirs[m[0].move()] = m[1]
		}
	}
	for _, from := range changes(groups, func(r, next *Rule) bool { return next == nil || next.Expr != r.Expr }) {
		c := cession{from, from}
		for to, moved := heirs[from.move()]; moved; to, moved = heirs[move{to.group.key, to.rule.key, from.text.until}] {
			c = cession{c.keeper, to}
		}
		all = append(all, c)
	}
	return all
}

// linkNamesakes tells each rule of the divisions that it has a part in, in their order.
func linkNamesakes(groups []*Group, moves [][2]placement) {
	var divisions []*division
	byEdit, names := map[likeness]*division{}, map[string]bool{}
	for _, c := range slices.Backward(cessions(groups, moves)) {
		like := likeness{identity: c.rule.identity(), edit: c.text.until}
		if byEdit[like] == nil {
			byEdit[like] = &division{edit: like.edit}
			divisions = append(divisions, byEdit[like])
		}
		byEdit[like].earlier = append(byEdit[like].earlier, c)
		names[c.rule.Name] = true
	}
	namesakes := map[string][]placement{}
	for _, g := range groups {
		for _, text := range g.textsSince(0) {
			for _, r := range text.Rules {
				if names[r.Name] && !text.skipped {
					namesakes[r.identity()] = append(namesakes[r.identity()], placement{group: g, text: text, rule: r})
				}
			}
		}
	}
	for _, d := range divisions {
		d.link(namesakes[d.earlier[0].rule.identity()])
	}
}

func (d *division) link(namesakes []placement) {
	parts := map[trackID]placement{}
	for _, w := range namesakes {
		if w.follows(d.edit) && (len(d.present) < maxHeirs || w.text.began() == d.edit) {
			d.present = append(d.present, w)
			parts[w.id()] = w
		}
	}
	for _, c := range d.earlier {
		parts[c.keeper.id()] = c.keeper
	}
	if len(parts) == 1 {
		return
	}
	for _, w := range parts {
		if w.group.divisions == nil {
			w.group.divisions = map[string][]*division{}
		}
		w.group.divisions[w.rule.key] = append(w.group.divisions[w.rule.key], d)
	}
}

// divide plays a rule's part in the divisions before some row time, unless it has done so or has long gone on.
// One whose namesakes keep failing goes on with what it has.
func (p *pass) divide(ctx context.Context, r *Rule, result *Result, at int64) error {
	g := p.latest
	for _, d := range g.divisions[r.key] {
		wentOn := g.nextOf(r.key, g.dueBy(d.edit)+lookback.Milliseconds()) < at
		if d.edit <= result.Divided || d.edit >= p.evaluatedAt(at) || wentOn {
			continue
		}
		s := share{pass: p, division: d, id: trackID{g.key, r.key}, result: result, answers: map[answerOf]map[uint64]bool{}}
		if err := s.settle(ctx, at); err != nil && (p.rerun != nil || p.paces[r.key].failingFor() <= lookback) {
			return err
		}
		result.Divided = d.edit
		p.changed = true
	}
	return nil
}

// share is one rule's part in a division.
type share struct {
	*pass
	*division
	id      trackID
	result  *Result
	answers map[answerOf]map[uint64]bool
}

type answerOf struct {
	rule *Rule
	row  int64
}

func (s share) settle(ctx context.Context, at int64) error {
	self := s.find(s.id)
	for _, c := range s.earlier {
		own, err := s.gives(ctx, self.rule, c.lastRow())
		if err != nil {
			return err
		}
		if c.keeper.id() == s.id {
			err = s.letGo(ctx, c, own, at)
		} else {
			err = s.take(ctx, c, self, own)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// find returns one of the present namesakes, or a placement without a rule.
func (d *division) find(id trackID) (w placement) {
	if i := slices.IndexFunc(d.present, func(w placement) bool { return w.id() == id }); i >= 0 {
		w = d.present[i]
	}
	return w
}

// dueTo returns what a namesake gets of an earlier rule's estate, given what it and the keeper give.
// For an alert that it gave before the edit too, it has a timer of its own. It only keeps that firing if it has served its for.
func (s share) dueTo(ctx context.Context, w placement, c cession, e estate, own, kept map[uint64]bool) (estate, error) {
	e = e.only(func(set labels.Labels) bool { return own[set.Hash()] && !kept[set.Hash()] })
	var before []*Rule
	for _, earlier := range s.earlier {
		if earlier.keeper.id() == w.id() {
			before = append(before, earlier.rule)
		}
	}
	if loaded, _ := w.beginning(s.edit); len(before) == 0 && loaded != s.edit {
		before = append(before, w.rule)
	}
	for i := 0; i < len(before) && len(e.alerts) > 0; i++ {
		gave, err := s.gives(ctx, before[i], c.lastRow())
		if err != nil {
			return e, err
		}
		e.alerts = slices.DeleteFunc(e.alerts, func(a Alert) bool {
			served := a.FiredAt != 0 && (w.rule.For <= c.rule.For || s.edit-a.ActiveAt >= w.rule.For.Milliseconds())
			return gave[a.Labels.Hash()] && !served
		})
	}
	return e, nil
}

// gives returns the hashes of the labels of the alerts or series that a rule gives for a row time. One that fails for its rows gives none.
func (s share) gives(ctx context.Context, r *Rule, row int64) (map[uint64]bool, error) {
	hashes, known := s.answers[answerOf{r, row}]
	if known || r == nil || r.broken != nil {
		return hashes, nil
	}
	found, err := s.store.evaluate(ctx, s.group.Tenant, r, time.UnixMilli(row), s.results)
	hashes = map[uint64]bool{}
	if err == nil && r.Alerting {
		theirs := pass{group: s.group, memory: s.memory, templates: s.newExpander()}
		var alerts []Alert
		alerts, err = theirs.newAlerts(ctx, r, found, row)
		hashes = labelsOf(alerts)
	} else if r.relabel(found) == nil {
		for _, sample := range found {
			hashes[sample.Metric.Hash()] = true
		}
	}
	if mayPass(err) {
		return nil, err
	}
	s.answers[answerOf{r, row}] = hashes
	return hashes, nil
}

// take gives the rule what an earlier one had of its own.
func (s share) take(ctx context.Context, c cession, self placement, own map[uint64]bool) error {
	has := s.result.estate(move{}).among(own)
	if len(has.series)+len(has.alerts) == len(own) && !slices.ContainsFunc(has.alerts, func(a Alert) bool { return a.FiredAt == 0 }) {
		return nil
	}
	theirs, err := s.contentsAfter(ctx, c.placement)
	if err != nil {
		return err
	}
	kept, err := s.gives(ctx, s.find(c.keeper.id()).rule, c.lastRow())
	if err != nil {
		return err
	}
	for _, e := range append(slices.Clip(theirs.estates), theirs.state.Rules[c.rule.key].estate(c.move())) {
		if e.move != c.move() || e.taken {
			continue
		}
		if e, err = s.dueTo(ctx, self, c, e, own, kept); err != nil {
			return err
		}
		s.takeEstate(s.id.rule, s.result, e)
	}
	return nil
}

// letGo takes from a keeper what only its namesakes give, and leaves that in the record.
// They may yet give any of the rest, so no end of that is repeated.
func (s share) letGo(ctx context.Context, c cession, own map[uint64]bool, at int64) error {
	result := s.result
	for _, w := range s.present {
		if kept := result.estate(move{}).among(own); len(kept.series)+len(kept.alerts) == len(result.series)+len(result.Alerts) {
			break
		}
		theirs, err := s.gives(ctx, w.rule, c.lastRow())
		if err != nil {
			return err
		}
		left, err := s.dueTo(ctx, w, c, result.estate(move{s.id.group, s.id.rule, s.edit}), theirs, own)
		if err != nil {
			return err
		}
		s.cede(left, at)
	}
	for i, a := range result.Alerts {
		result.Alerts[i].Removed = !own[a.Labels.Hash()]
	}
	for i, a := range s.state.Resolved {
		s.state.Resolved[i].Removed = a.Removed || a.Rule == s.id.rule
	}
	return nil
}

func (s share) cede(left estate, at int64) {
	if len(left.series)+len(left.alerts) == 0 {
		return
	}
	left.at = at
	s.keepEstate(left)
	if r := s.group.rule(s.id.rule); r != nil {
		at += r.KeepFiringFor.Milliseconds()
	}
	for _, a := range left.alerts {
		if a.FiredAt != 0 { // so that no follower takes it for news
			s.enter(span{labels: labels.StableHash(a.Labels), from: a.Row, to: at, told: at, shown: at - a.Row})
		}
	}
	result, gone := s.result, labelsOf(left.alerts)
	for _, set := range left.series {
		gone[set.Hash()] = true
	}
	result.series = slices.DeleteFunc(slices.Clone(result.series), func(set labels.Labels) bool { return gone[set.Hash()] })
	result.Alerts = slices.DeleteFunc(slices.Clone(result.Alerts), func(a Alert) bool { return gone[a.Labels.Hash()] })
}

// only returns an estate with those of its series and live alerts whose labels pass a test.
func (e estate) only(passes func(labels.Labels) bool) estate {
	e.series = slices.DeleteFunc(slices.Clone(e.series), func(set labels.Labels) bool { return !passes(set) })
	e.alerts = slices.DeleteFunc(slices.Clone(e.alerts), func(a Alert) bool { return a.ResolvedAt != 0 || !passes(a.Labels) })
	return e
}

func (e estate) among(hashes map[uint64]bool) estate {
	return e.only(func(set labels.Labels) bool { return hashes[set.Hash()] })
}
