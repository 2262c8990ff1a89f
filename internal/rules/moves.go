package rules

import (
	"cmp"
	"context"
	"slices"

	"github.com/prometheus/prometheus/model/labels"
)

// A recording rule that moves to another group, or whose group is renamed, must leave no gap in its series. So where it was
// it marks none of them stale. Where it is now, it marks those that do not come again. The texts alone say what has moved where.
const (
	// followedWithin is how long after an edit a node may still evaluate the text before it.
	followedWithin = 2 * pollEvery
	// A rule takes over the series of at most maxMoves others, and is one of at most maxHeirs that are considered for each.
	maxMoves = 16
	maxHeirs = 256
)

// likeness is what a rule has in common with one that takes its series over: its name
// and labels, and either its expression or the edit that took one away and brought the other.
type likeness struct {
	identity, expr string
	edit           int64
}

// began returns the time after which a text was in force.
func (g *Group) began() int64 { return max(g.created, g.edited) }

// linkMoves tells groups which of their recording rules have moved away, and which have come from where.
func linkMoves(groups []*Group) {
	gone := departures(groups)
	heirs := possibleHeirs(groups, gone)
	for _, from := range gone {
		edit := from.text.until
		identity := from.rule.identity()
		alike := slices.Concat(heirs[likeness{identity: identity, expr: from.rule.Expr}], heirs[likeness{identity: identity, edit: edit}])
		i := slices.IndexFunc(alike, func(to recorder) bool {
			inForce := to.text.began() <= edit && (to.text.until == 0 || to.text.until > edit)
			return inForce && to.group != from.group && len(to.group.movedIn[to.rule.key]) < maxMoves
		})
		if i >= 0 {
			noteMove(from, alike[i])
		}
	}
}

func noteMove(from, to recorder) {
	if from.group.movedOut == nil {
		from.group.movedOut = map[*Rule]bool{}
	}
	if to.group.movedIn == nil {
		to.group.movedIn = map[string][]recorder{}
	}
	from.group.movedOut[from.rule] = true
	to.group.movedIn[to.rule.key] = append(to.group.movedIn[to.rule.key], from)
}

// departures returns the recording rules that an edit took from their groups, and whose names others have. The latest come first.
func departures(groups []*Group) (gone []recorder) {
	for _, g := range groups {
		texts := g.textsSince(0)
		for i, text := range texts[:len(texts)-1] {
			for _, r := range text.Rules {
				if !r.Alerting && g.namesakes[r.Name] != nil && texts[i+1].rule(r.key) == nil {
					gone = append(gone, recorder{g, text, r})
				}
			}
		}
	}
	slices.SortStableFunc(gone, func(a, b recorder) int { return cmp.Compare(b.text.until, a.text.until) })
	return gone
}

// possibleHeirs returns the recording rules that have the name of one that is gone.
func possibleHeirs(groups []*Group, gone []recorder) map[likeness][]recorder {
	names := map[string]bool{}
	for _, from := range gone {
		names[from.rule.Name] = true
	}
	heirs := map[likeness][]recorder{}
	add := func(like likeness, to recorder) {
		if len(heirs[like]) < maxHeirs {
			heirs[like] = append(heirs[like], to)
		}
	}
	for _, g := range groups {
		texts := g.textsSince(0)
		for i, text := range texts {
			for _, r := range text.Rules {
				if r.Alerting || !names[r.Name] {
					continue
				}
				to := recorder{g, text, r}
				add(likeness{identity: r.identity(), expr: r.Expr}, to)
				if i == 0 || texts[i-1].rule(r.key) == nil {
					add(likeness{identity: r.identity(), edit: text.began()}, to)
				}
			}
		}
	}
	return heirs
}

// ruleBefore returns a rule as it last was in a text that was replaced before some time, or nil.
func (g *Group) ruleBefore(key string, at int64) *Rule {
	for _, text := range slices.Backward(g.past) {
		if r := text.rule(key); r != nil && text.until < at {
			return r
		}
	}
	return nil
}

// formerHeirs returns the rules that moved to the group and left it again, and whose ends a state owes or may have missed.
func (g *Group) formerHeirs(s *state) (rules []*Rule) {
	for key := range g.movedIn {
		if owed := s.Rules[key].Owed; owed != 0 {
			if r := g.ruleBefore(key, owed); r != nil {
				rules = append(rules, r)
			}
		}
		if r := g.unheardOf(key, s.evaluated()); r != nil {
			rules = append(rules, r)
		}
	}
	return rules
}

// unheardOf returns a rule that moved to the group and left it so shortly before an evaluation that its node may have heard of neither, or nil.
func (g *Group) unheardOf(key string, at int64) *Rule {
	isRecent := func(from recorder) bool {
		return from.text.until < at && from.text.until >= at-followedWithin.Milliseconds()
	}
	if g.textAt(at).rule(key) != nil || !slices.ContainsFunc(g.movedIn[key], isRecent) {
		return nil
	}
	return g.lastTextWith(key, at).rule(key)
}

// gainedNamesake reports whether a rule with some name has been added to any group between two times.
func (g *Group) gainedNamesake(name string, from, until int64) bool {
	return slices.ContainsFunc(g.namesakes[name], func(s source) bool {
		has := func(t int64) bool { return s.group.created < t && s.group.textAt(t).rule(s.rule.key) != nil }
		return !has(from) && has(until)
	})
}

// seriesToEnd returns the series of a removed rule, unless it has left them to another.
func (p *pass) seriesToEnd(ctx context.Context, key string, at int64) ([]labels.Labels, error) {
	was := p.latest.ruleBefore(key, at)
	if p.latest.movedOut[was] {
		return nil, nil
	}
	// No evaluation of its own may have waited for the sources that it reads to find what it took over.
	for _, from := range p.openMoves(key, at) {
		if err := p.waitsFor(was, from.text.until); err != nil {
			return nil, err
		}
	}
	series, _, err := p.liveSeries(ctx, key, at)
	return series, err
}

// passedThrough returns the keys of the rules that moved to the group and left it again between two of its evaluations.
func (p *pass) passedThrough(at int64) (keys []string) {
	for key := range p.latest.movedIn {
		_, evaluated := p.state.Rules[key]
		if evaluated || p.group.rule(key) != nil {
			continue
		}
		had := func(text *Group) bool { return text.until != 0 && text.until < at && text.rule(key) != nil }
		last := p.state.evaluated()
		if slices.ContainsFunc(p.latest.textsSince(last), had) || p.mayHaveMissed(key, last, at) {
			keys = append(keys, key)
		}
	}
	return keys
}

// mayHaveMissed reports whether the last evaluation may have missed a rule's end. It may also have
// made it, so it is not made again if a rule that has been added since may be recording those series.
func (p *pass) mayHaveMissed(key string, last, at int64) bool {
	r := p.latest.unheardOf(key, last)
	return r != nil && !p.latest.gainedNamesake(r.Name, p.latest.lastTextWith(key, last).until+1, at)
}

// openMoves returns where a rule has come from, unless its evaluations before one have dealt with that.
func (p *pass) openMoves(key string, at int64) []recorder {
	last := p.lastEvaluation(key, at)
	result, evaluated := p.state.Rules[key]
	unsure := !evaluated || result.hasFailed() || result.Owed != 0 && result.Last == 0
	return slices.DeleteFunc(slices.Clone(p.latest.movedIn[key]), func(from recorder) bool {
		dealtWith := !unsure && last >= from.text.until+followedWithin.Milliseconds()
		return from.text.until >= at || dealtWith || p.tookPlace(key, from.text.until, at)
	})
}

// tookPlace reports whether a rule has the key of one that moved away between two times.
func (p *pass) tookPlace(key string, after, at int64) bool {
	movedOn := func(text *Group) bool { return text.until < at && p.latest.movedOut[text.rule(key)] }
	return p.group.rule(key) != nil && slices.ContainsFunc(p.latest.textsSince(after+1), movedOn)
}

// withoutMoved leaves out of the last evaluation's series those of a rule that has moved away, if another has its key by now.
func (p *pass) withoutMoved(ctx context.Context, key string, before []labels.Labels, at int64) ([]labels.Labels, error) {
	present := p.group.rule(key)
	if present == nil || len(before) == 0 || len(p.latest.movedOut) == 0 {
		return before, nil
	}
	last := p.lastEvaluation(key, at)
	for _, text := range p.latest.textsSince(last - followedWithin.Milliseconds()) {
		was := recorder{p.latest, text, text.rule(key)}
		if !p.latest.movedOut[was.rule] || text.until >= at || was.rule.Expr == present.Expr {
			continue
		}
		series, err := p.seriesAt(ctx, was, was.dataTime(last))
		if p.waitsForStrays(key, err) {
			return nil, err
		}
		moved := hashesOf(series)
		before = slices.DeleteFunc(slices.Clone(before), func(s labels.Labels) bool { return moved[s.Hash()] })
	}
	return before, nil
}

// inheritedSeries returns what a rule had recorded before its open moves.
func (p *pass) inheritedSeries(ctx context.Context, key string, at int64) (found []stray, err error) {
	moves := p.openMoves(key, at)
	for i := 0; i < len(moves); i++ {
		from := moves[i]
		if from.text.until <= at-lookback.Milliseconds() { // its series are out of sight
			continue
		}
		left, err := p.leftBy(ctx, from)
		if p.waitsForStrays(key, err) {
			return nil, err
		}
		found = append(found, left...)
		for _, earlier := range from.group.movedIn[from.rule.key] { // it may have moved on before it was evaluated
			unsettled := from.lastEvaluation() < earlier.text.until+followedWithin.Milliseconds()
			if earlier.text.until < from.text.until && unsettled && !slices.Contains(moves, earlier) {
				moves = append(moves, earlier)
			}
		}
	}
	return found, nil
}

// lastEvaluation returns the group's last time before the text was replaced, or 0 if that is out of sight.
func (w recorder) lastEvaluation() (last int64) {
	for at := w.group.next(w.text.until - lookback.Milliseconds()); at <= w.text.until; at = w.group.after(at) {
		last = at
	}
	return last
}

// leftBy returns the series that a rule recorded last before it moved, whether or not its group has come that far.
func (p *pass) leftBy(ctx context.Context, from recorder) (left []stray, err error) {
	g := from.group
	last := from.lastEvaluation()
	then := recorder{group: g, text: g.textAt(last)}
	then.rule = then.text.rule(from.rule.key)
	since := from.dataTime(from.text.until)
	var series []labels.Labels
	if last != 0 && then.rule != nil {
		since = then.dataTime(last)
		series, err = p.seriesAt(ctx, then, since)
	}
	if mayPass(err) {
		return nil, err
	}
	left, err = p.straysOf(ctx, from, since, series, since)
	if err == nil {
		left, err = p.withoutLater(ctx, from, left)
	}
	for _, s := range series {
		left = append(left, stray{s, since})
	}
	return left, err
}

// withoutLater leaves out the series that were stored after a rule had moved, since another may have its place by then.
// It keeps those that the rule itself gives for a time at which a node may not have heard of the move.
func (p *pass) withoutLater(ctx context.Context, from recorder, found []stray) (own []stray, err error) {
	moved := from.dataTime(from.text.until)
	given := map[int64]map[uint64]bool{}
	for _, s := range found {
		if s.last > moved && s.last <= moved+followedWithin.Milliseconds() && given[s.last] == nil {
			series, err := p.seriesAt(ctx, from, s.last)
			if mayPass(err) {
				return nil, err
			}
			given[s.last] = hashesOf(series)
		}
		if s.last <= moved || given[s.last][s.series.Hash()] {
			own = append(own, s)
		}
	}
	return own, nil
}
