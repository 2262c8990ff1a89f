package rules

import (
	"context"
	"fmt"
	"iter"
	"maps"
	"slices"
	"time"
)

// A namesake that takes alerts over may be at other rows than the rule that had them. If it is behind, it leaves those alerts
// alone until it has caught up. If it is ahead, it first takes them through the rows between, as a bridge does for a whole rule.

const (
	// maxBetween bounds the evaluations for those rows.
	maxBetween = 360
	// Followers trace no portions of an edit that changes over maxDonors namesakes, since each would replay all the others.
	maxDonors = 4
)

var errFarBetween = fmt.Errorf("evaluations are left out, because an edit gave it the alerts of a rule that was over %d intervals behind it", maxBetween)

// portion is what a namesake gets of an earlier rule, as of the row time reached.
type portion struct {
	estates []estate
	reached int64
	between []evaluation
}

type evaluation struct {
	row   int64
	found []Alert
	ceded map[uint64]bool // of those
}

func (s share) portionOf(ctx context.Context, c cession, self placement, at int64) (due portion, err error) {
	due.reached = c.reached
	if due.between, err = s.between(ctx, c, self, at); err != nil {
		return due, err
	}
	own, err := s.gives(ctx, self.rule, due.reached)
	has := s.result.estate(move{}).among(own)
	hasAll := len(has.series)+len(has.alerts) == len(own) && !slices.ContainsFunc(has.alerts, func(a Alert) bool { return a.FiredAt == 0 })
	if err != nil || hasAll && !s.hasChanged(self) {
		return due, err
	}
	theirs, err := s.contentsAfter(ctx, c.placement)
	if err != nil {
		return portion{}, err
	}
	owed := theirs.state.Rules[c.rule.key].Owed
	if s.rerun == nil && c.group == s.latest && c.id() != s.id && owed != 0 && owed <= c.reached { // it has yet to find all that it leaves
		return due, sourceIn(c.group, c.text, c.rule, 0).errWaiting()
	}
	due.estates = append(theirs.estatesLeft(c.move()), theirs.state.Rules[c.rule.key].estate(c.move()))
	hadAlerts := slices.ContainsFunc(due.estates, func(e estate) bool { return len(e.alerts) > 0 })
	if s.rerun == nil && self.rule.Alerting && (hadAlerts || c.mayHaveMore()) {
		due.estates, err = s.cededBy(ctx, c.keeper)
		return due, err
	}
	kept, err := s.gives(ctx, s.find(c.keeper.id()).rule, due.reached)
	for i := 0; i < len(due.estates) && err == nil; i++ {
		due.estates[i], err = s.dueTo(ctx, self, c, due.estates[i], own, kept)
	}
	return due, err
}

func (c *contents) estatesLeft(m move) []estate {
	return slices.DeleteFunc(slices.Clone(c.estates), func(e estate) bool { return e.move != m || e.taken })
}

// mayHaveMore reports whether an edit just before may have left the rule alerts that it had yet to take over.
func (c cession) mayHaveMore() bool {
	return c.lastDivision() != 0 || slices.ContainsFunc(c.group.movedIn[c.rule.key], func(from placement) bool {
		return from.precedes(c.placement) && c.text.until-from.arrived < lookback.Milliseconds()
	})
}

// cededBy returns the alerts that a keeper has let go of for the rule. Only one can decide that, since rows may come between two answers.
func (s share) cededBy(ctx context.Context, keeper placement) (left []estate, err error) {
	if s.hasJoined(s.id, keeper) {
		return nil, nil // the keeper waits for this rule, and gets all that it has
	}
	theirs := s.contents
	if keeper.group != s.latest {
		if theirs, err = s.records.contentsOf(ctx, keeper.group); err != nil {
			return nil, err
		}
	}
	if _, played := theirs.estateOf(s.share(keeper.id()), true); !played && theirs.state.Rules[keeper.rule.key].Divided < s.edit {
		return nil, sourceIn(keeper.group, keeper.text, keeper.rule, 0).errWaiting()
	}
	left = theirs.estatesLeft(s.share(keeper.id()))
	for i, e := range left {
		left[i].alerts = slices.DeleteFunc(slices.Clone(e.alerts), func(a Alert) bool { return a.Rule != s.id.address() })
	}
	return left, nil
}

// hasJoined reports whether a namesake has moved to a keeper since the division.
func (d *division) hasJoined(id trackID, keeper placement) bool {
	return slices.ContainsFunc(keeper.group.cameFrom(keeper.rule.key), func(w placement) bool { return w.id() == id && w.text.until > d.edit })
}

// between answers the evaluations that would fall between an earlier rule's and a namesake's first, which is at some row time.
func (s share) between(ctx context.Context, c cession, self placement, at int64) (all []evaluation, err error) {
	last := max(self.firstRow(s.edit), c.reached, s.result.Last)
	if !s.hasChanged(self) || s.latest.nextOf(s.id.rule, last) < at {
		return nil, nil
	}
	step := c.text.Interval.Milliseconds()
	first := c.text.tickBy(c.reached) + step
	if over := (last-first)/step - maxBetween; over > 0 {
		s.writeOff(self.rule.Name, loss{reason: reasonTooLate, from: first, to: first + (over-1)*step, count: over, err: errFarBetween})
		first += over * step
	}
	for row := first; row-step < max(c.text.tickBy(last), self.text.tickBy(last)); row += step {
		e := evaluation{row: min(row, last)}
		if s.isUnsure(e.row) {
			return nil, errOutage
		}
		theirs := pass{store: s.store, group: &Group{Tenant: self.group.Tenant}, memory: s.memory, results: s.results, templates: s.newExpander()}
		if e.found, err = theirs.findAlerts(ctx, self.rule, e.row); mayPass(err) {
			return nil, err
		} else if err != nil {
			s.writeOff(self.rule.Name, lossAt(e.row, reasonFailed, err))
		}
		if e.ceded, err = s.cededAmong(ctx, c, self, e.found, e.row); err != nil {
			return nil, err
		}
		all = append(all, e)
	}
	return all, nil
}

// hasChanged reports whether the edit has brought or rewritten an alerting rule.
func (d *division) hasChanged(w placement) bool {
	return w.rule != nil && w.rule.Alerting && w.rule.broken == nil &&
		!slices.ContainsFunc(d.formerTexts(w), func(r *Rule) bool { return r.Expr == w.rule.Expr })
}

// cededAmong returns those of some alerts that the edit has taken from an earlier rule and given to a namesake.
func (s share) cededAmong(ctx context.Context, c cession, self placement, found []Alert, row int64) (map[uint64]bool, error) {
	ceded := labelsOf(found)
	others := append(s.formerTexts(self), s.find(c.keeper.id()).rule)
	for i, r := range append(others, c.rule, self.rule) {
		if len(ceded) == 0 {
			break
		}
		given, err := s.gives(ctx, r, row)
		if err != nil {
			return nil, err
		}
		maps.DeleteFunc(ceded, func(hash uint64, _ bool) bool { return given[hash] != (i >= len(others)) })
	}
	return ceded, nil
}

// take gives the rule a portion, before its evaluation of some row time.
func (s share) take(due portion, at int64) {
	var ceded Result
	for _, e := range due.estates {
		s.takeEstate(s.id.rule, &ceded, e)
	}
	defer s.useText(s.group)
	for _, e := range due.between {
		s.useText(s.group.skippedBy(time.Duration(max(s.edit-due.between[len(due.between)-1].row, 0)) * time.Millisecond))
		found := slices.DeleteFunc(e.found, func(a Alert) bool { return !e.ceded[a.Labels.Hash()] && !hasAlert(ceded.Alerts, a) })
		active, resolved := s.advance(s.find(s.id).rule, &ceded, found, e.row)
		_ = s.showAlerts(ceded.Alerts, active, e.row) // their labels are storable
		ceded.Alerts, ceded.Offset = active, s.group.offset()
		if s.rerun == nil {
			s.keepEnds(resolved, e.row)
		} else if s.pass == s.rerun.judged.pass {
			s.rerun.observeEnded(resolved, e.row)
		}
	}
	for i, a := range ceded.Alerts {
		firedBetween := len(due.between) > 0 && a.Row >= due.between[0].row // that may be the very row that was reached
		if s.rerun != nil && s.pass == s.rerun.judged.pass && a.FiredAt != 0 && (firedBetween || a.Row > due.reached) {
			s.rerun.observeBegun(a, at)
		}
		if due.reached >= at {
			ceded.Alerts[i].Reached = max(ceded.Alerts[i].Reached, due.reached)
		}
	}
	s.takeEstate(s.id.rule, s.result, ceded.estate(move{}))
}

// findOwnAlerts is findAlerts without those that an earlier namesake has evaluated for that row time.
func (p *pass) findOwnAlerts(ctx context.Context, r *Rule, at int64) ([]Alert, error) {
	found, err := p.findAlerts(ctx, r, at)
	if err != nil {
		return nil, err
	}
	for s := range p.sharesOf(r) {
		d := s.division
		if at > d.edit || d.edit >= p.evaluatedAt(at) || !d.hasChanged(d.find(s.id)) {
			continue
		}
		for _, c := range d.earlier {
			if at > c.reached {
				continue
			}
			ceded, err := s.cededAmong(ctx, c, d.find(s.id), found, at)
			if err != nil {
				return nil, err
			}
			found = slices.DeleteFunc(found, func(a Alert) bool { return ceded[a.Labels.Hash()] })
		}
	}
	return found, nil
}

// sharesOf yields a rule's parts in divisions, also those that it had in the groups which it has come from.
func (p *pass) sharesOf(r *Rule) iter.Seq[share] {
	return func(yield func(share) bool) {
		for _, w := range append(p.latest.cameFrom(r.key), placement{group: p.latest, rule: r}) {
			for _, d := range w.group.divisions[w.rule.key] {
				if (w.text == nil || d.edit < w.text.until) && !yield(share{pass: p, division: d, id: w.id(), answers: map[answerOf]map[uint64]bool{}}) {
					return
				}
			}
		}
	}
}

// donors returns the other rules that an edit may have given a rule a portion of.
func (g *Group) donors(key string) (all []placement) {
	for _, d := range g.divisions[key] {
		for _, c := range d.earlier {
			if id := (trackID{g.key, key}); len(d.earlier) <= maxDonors && c.keeper.id() != id && d.hasChanged(d.find(id)) {
				c.arrived = d.edit
				all = append(all, c.placement)
			}
		}
	}
	return all
}

// hasGoneElsewhere reports whether divisions have since given a finding's alert to another than the first of a line of ancestors.
// That one's followers find it too, and only it can end the alert without cutting its own episodes short.
func (f follower) hasGoneElsewhere(ctx context.Context, line []placement, e finding) (bool, error) {
	asking := &pass{store: f.store, latest: f.group, group: f.group, memory: f.memory, results: e.results}
	isInLine := func(id trackID, from int64) bool {
		return slices.ContainsFunc(line, func(w placement) bool { return w.id() == id && (w.text.until == 0 || w.text.until >= from) })
	}
	asked := map[*division]bool{}
	for _, holder := range line {
		for _, d := range holder.group.divisions[holder.rule.key] {
			if asked[d] || len(d.earlier) > maxDonors {
				continue
			}
			asked[d] = true
			s := share{pass: asking, division: d, answers: map[answerOf]map[uint64]bool{}}
			for _, c := range d.earlier {
				if !isInLine(c.id(), d.edit) || e.alert.Row > c.reached {
					continue
				}
				if to, err := s.recipient(ctx, c, e.alert); err != nil || to != (trackID{}) && !isInLine(to, d.edit+1) {
					return true, err
				}
			}
		}
	}
	return false, nil
}

// recipient returns the rule that an earlier one's alert goes to, which is zero if there is none.
func (s share) recipient(ctx context.Context, c cession, a Alert) (trackID, error) {
	if given, err := s.gives(ctx, c.rule, a.Row); !given[a.Labels.Hash()] {
		return trackID{}, err
	}
	for _, w := range s.present {
		if !s.hasChanged(w) {
			continue
		}
		if ceded, err := s.cededAmong(ctx, c, w, []Alert{a}, a.Row); err != nil || len(ceded) > 0 {
			return w.id(), err
		}
	}
	if s.find(c.keeper.id()).rule == nil {
		return trackID{}, nil
	}
	return c.keeper.id(), nil
}
