package rules

import (
	"cmp"
	"context"
	"fmt"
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
	// reached is the row time up to which it had been evaluated, in any group.
	reached int64
}

func (w placement) id() trackID { return trackID{w.group.key, w.rule.key} }

// address is what the alerts that are ceded to a rule have in place of its key.
func (id trackID) address() string { return fmt.Sprintf("%x/%s", id.group, id.rule) }

// follows reports whether the rule's text was in force just after some time.
func (w placement) follows(edit int64) bool {
	return w.text.began() <= edit && (w.text.until == 0 || w.text.until > edit)
}

// isCeded reports whether an edit has removed or rewritten a rule.
func isCeded(r, next *Rule) bool { return next == nil || next.Expr != r.Expr }

// cessions returns the rules that edits have removed or rewritten, given the moves. One that has crossed a bridge is ceded from there.
func cessions(groups []*Group, moves [][2]placement) (all []cession) {
	heirs := map[move]placement{}
	for _, m := range moves {
		if m[0].handsOver() {
			heirs[m[0].move()] = m[1]
		}
	}
	for _, from := range changes(groups, isCeded) {
		c := cession{placement: from, keeper: from}
		for to, moved := heirs[from.move()]; moved; to, moved = heirs[move{to.group.key, to.rule.key, from.text.until}] {
			c = cession{placement: c.keeper, keeper: to}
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
	for i, c := range d.earlier {
		d.earlier[i].reached = c.lastRowAnywhere()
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
	for _, w := range d.present {
		if d.hasChanged(w) {
			w.addSeamIfUnevaluated()
		}
	}
}

// lastRowAnywhere is given the divisions before its own.
func (c cession) lastRowAnywhere() int64 {
	last := max(c.lastRow(), c.group.writtenElsewhere(c.rule.key, c.text))
	for _, d := range c.group.divisions[c.rule.key] {
		if self := d.find(c.id()); self.rule != nil && len(d.formerTexts(self)) == 0 { // it began as a part of others
			for _, earlier := range d.earlier {
				last = max(last, earlier.reached)
			}
		}
	}
	return last
}

// isStale reports whether a rule has long gone on since the division, by some row time.
func (d *division) isStale(g *Group, key string, at int64) bool {
	return g.nextOf(key, g.dueBy(d.edit)+lookback.Milliseconds()) < at
}

// share returns the name under which a rule leaves what it lets go of. As a taken estate, that says that it has done so.
func (d *division) share(id trackID) move { return move{id.group, id.rule, d.edit} }

// divide plays a rule's part in the divisions before some time, at a row time, unless it has done so or has long gone on.
// One whose namesakes keep failing goes on with what it has.
func (p *pass) divide(ctx context.Context, key string, result *Result, at, before int64) error {
	g := p.latest
	for _, d := range g.divisions[key] {
		if d.edit <= result.Divided || d.edit >= before || d.isStale(g, key, at) {
			continue
		}
		s := share{pass: p, division: d, id: trackID{g.key, key}, result: result, answers: map[answerOf]map[uint64]bool{}}
		if err := s.settle(ctx, at); err != nil && !p.hasWaitedEnough(key) {
			return err
		}
		result.Divided = d.edit
		result.Text = cmp.Or(result.Text, d.edit)
		if len(result.Alerts) > 0 { // for an heir of its own
			result.Last = cmp.Or(result.Last, p.takenUntil(key), g.dueBy(d.edit))
		}
		p.changed = true
	}
	return nil
}

func (p *pass) hasWaitedEnough(key string) bool {
	return p.rerun == nil && p.paces[key].failingFor() > lookback
}

// admitLeavers enters the rules that have left the group before their part in a division. They play it as they end.
func (p *pass) admitLeavers() {
	for _, key := range p.leavers(p.latest) {
		p.state.Rules[key] = Result{}
		p.changed = true
	}
}

func (c *contents) leavers(g *Group) (keys []string) {
	next := g.next(c.state.At)
	for key, divisions := range g.divisions {
		id := trackID{g.key, key}
		_, entered := c.state.Rules[key]
		isOpen := func(d *division) bool {
			_, played := c.estateOf(d.share(id), true)
			return !played && d.edit <= g.textAt(next).began() && !d.isStale(g, key, next)
		}
		if !entered && g.textAt(next).rule(key) == nil && slices.ContainsFunc(divisions, isOpen) {
			keys = append(keys, key)
		}
	}
	return keys
}

// lastDivision returns the edit of the division that a rule may not have played yet when it left, or 0.
func (w placement) lastDivision() (edit int64) {
	for _, d := range w.group.divisions[w.rule.key] {
		if d.edit < w.text.until && !d.isStale(w.group, w.rule.key, w.lastRow()) {
			edit = d.edit
		}
	}
	return edit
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

// settle lets go before it takes, since namesakes may wait for each other to do that.
func (s share) settle(ctx context.Context, at int64) error {
	for _, c := range s.earlier {
		if c.keeper.id() != s.id {
			continue
		}
		if err := s.letGo(ctx, c, at); err != nil {
			return err
		}
	}
	_, played := s.estateOf(s.share(s.id), true)
	if !played && s.rerun == nil {
		s.keepEstate(estate{move: s.share(s.id), taken: true})
	}
	if (played || s.rerun != nil) && s.hasComeBack() {
		return nil
	}
	var portions []portion
	for _, c := range s.earlier {
		if self := s.find(s.id); c.keeper.id() != s.id && self.rule != nil {
			due, err := s.portionOf(ctx, c, self, at)
			if err != nil {
				return err
			}
			portions = append(portions, due)
		}
	}
	for _, due := range portions {
		s.take(due, at)
	}
	return nil
}

// hasComeBack reports whether the rule has left its group since the division, and is there again.
func (s share) hasComeBack() bool {
	return s.group.rule(s.id.rule) != nil && slices.ContainsFunc(s.latest.past[:s.place()], func(text *Group) bool {
		return text.began() > s.edit && text.rule(s.id.rule) == nil
	})
}

// find returns one of the present namesakes, or a placement without a rule.
func (d *division) find(id trackID) (w placement) {
	if i := slices.IndexFunc(d.present, func(w placement) bool { return w.id() == id }); i >= 0 {
		w = d.present[i]
	}
	return w
}

// formerTexts returns the earlier rules that a present one goes on from.
func (d *division) formerTexts(w placement) []*Rule {
	var before []*Rule
	for _, earlier := range d.earlier {
		if earlier.keeper.id() == w.id() {
			before = append(before, earlier.rule)
		}
	}
	if loaded, _ := w.beginning(d.edit); len(before) == 0 && loaded != d.edit {
		before = append(before, w.rule)
	}
	return before
}

// dueTo returns what a namesake gets of an earlier rule's estate, given what it and the keeper give.
// For an alert that it gave before the edit too, it has a timer of its own. It only keeps that firing if it has served its for.
func (s share) dueTo(ctx context.Context, w placement, c cession, e estate, own, kept map[uint64]bool) (estate, error) {
	e = e.only(func(set labels.Labels) bool { return own[set.Hash()] && !kept[set.Hash()] })
	before := s.formerTexts(w)
	for i := 0; i < len(before) && len(e.alerts) > 0; i++ {
		gave, err := s.gives(ctx, before[i], c.reached)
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

// letGo takes from a keeper what only its namesakes give, and leaves that in the record.
// They may yet give any of the rest, so no end of that is repeated.
func (s share) letGo(ctx context.Context, c cession, at int64) error {
	own, err := s.gives(ctx, s.find(s.id).rule, c.reached)
	if err != nil {
		return err
	}
	result := s.result
	for _, w := range s.present {
		if kept := result.estate(move{}).among(own); len(kept.series)+len(kept.alerts) == len(result.series)+len(result.Alerts) {
			break
		}
		if s.hasJoined(w.id(), c.keeper) {
			continue
		}
		theirs, err := s.gives(ctx, w.rule, c.reached)
		if err != nil {
			return err
		}
		left, err := s.dueTo(ctx, w, c, result.estate(move{s.id.group, s.id.rule, s.edit}), theirs, own)
		if err != nil {
			return err
		}
		for i := range left.alerts {
			left.alerts[i].Rule = w.id().address()
		}
		s.cede(left, at)
	}
	if s.isUnsure(c.reached) && slices.ContainsFunc(result.Alerts, func(a Alert) bool { return !own[a.Labels.Hash()] }) {
		return errOutage // whose they are may show once their rows have come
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
