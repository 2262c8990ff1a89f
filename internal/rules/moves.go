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

// formerHeirs returns the rules that moved to the group and left it again, and whose ends a state owes.
func (g *Group) formerHeirs(s *state) (rules []*Rule) {
	for key := range g.movedIn {
		if owed := s.Rules[key].Owed; owed != 0 {
			if r := g.ruleBefore(key, owed); r != nil {
				rules = append(rules, r)
			}
		}
	}
	return rules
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
		if slices.ContainsFunc(p.latest.textsSince(p.state.evaluated()), had) {
			keys = append(keys, key)
		}
	}
	return keys
}

// openMoves returns where a rule has come from, unless its evaluations before one have dealt with that.
func (p *pass) openMoves(key string, at int64) []recorder {
	last := p.lastEvaluation(key, at)
	result, evaluated := p.state.Rules[key]
	unsure := !evaluated || result.hasFailed() || result.Owed != 0 && result.Last == 0
	return slices.DeleteFunc(slices.Clone(p.latest.movedIn[key]), func(from recorder) bool {
		return from.text.until >= at || !unsure && last >= from.text.until+followedWithin.Milliseconds()
	})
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
			if earlier.text.until < from.text.until && !slices.Contains(moves, earlier) {
				moves = append(moves, earlier)
			}
		}
	}
	return found, nil
}

// leftBy returns the series that a rule recorded last before it moved, whether or not its group has come that far.
func (p *pass) leftBy(ctx context.Context, from recorder) (left []stray, err error) {
	g := from.group
	var last int64
	for at := g.next(from.text.until - lookback.Milliseconds()); at <= from.text.until; at = g.after(at) {
		last = at
	}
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
	for _, s := range series {
		left = append(left, stray{s, since})
	}
	return left, err
}
