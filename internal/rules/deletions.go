package rules

import (
	"cmp"
	"math"
	"slices"
	"sync"
	"time"

	"github.com/prometheus/prometheus/model/labels"

	"pail/internal/logs/logql"
	"pail/internal/logs/logql/syntax"
	"pail/internal/metrics/query"
	"pail/internal/rules/rulefile"
	"pail/internal/rules/template"
	"pail/internal/sched/regex"
	"pail/internal/signal"
	"pail/internal/store/catalog"
)

const (
	// A node remembers maxLifted deletions after they were lifted, for the groups that had no pass while they stood.
	maxLifted = 256
	// A deletion whose selectors take over selectorBytes to compile is taken to choose all rows of its signal.
	selectorBytes = 1 << 20
)

// deletionLog has the deletions that a node has seen.
type deletionLog struct {
	mu     sync.Mutex
	last   catalog.Deletions // each with its Since
	lifted []catalog.Deletion
	// unknown is, for each signal, the last version that may be that of a deletion which the node has missed or forgotten.
	unknown [signal.Kinds]uint64
}

// follow takes in the present checkpoint, and returns it.
func (l *deletionLog) follow(members Members) *catalog.Checkpoint {
	l.mu.Lock()
	defer l.mu.Unlock()
	cp := members.Current()
	now := cp.Deletions
	if now.Version == l.last.Version {
		return cp
	}
	now.Standing = cp.DatedDeletions()
	lifted := slices.DeleteFunc(slices.Clone(l.last.Standing), func(d catalog.Deletion) bool { return now.Find(d.ID) != nil })
	added := len(now.Standing) - (len(l.last.Standing) - len(lifted))
	for kind, version := range now.Lifted {
		if version > l.last.Version && now.Version != l.last.Version+uint64(added+len(lifted)) {
			l.unknown[kind] = version - 1
		}
	}
	for l.lifted = append(l.lifted, lifted...); len(l.lifted) > maxLifted; l.lifted = l.lifted[1:] {
		for kind := range l.unknown {
			l.unknown[kind] = max(l.unknown[kind], l.lifted[0].ID)
		}
	}
	l.last = now
	return cp
}

// between returns the deletions that may have taken a tenant's rows between two editions.
func (l *deletionLog) between(tenant string, old, now edition) (found []catalog.Deletion) {
	seen := old.Deleted
	if old.Unseen != 0 {
		seen = old.Unseen - 1
	}
	if now.Unseen <= seen+1 {
		return nil
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	found = slices.Concat(l.lifted, l.last.Standing)
	for kind := range signal.Kinds {
		if old.Unseen != 0 {
			all := signal.Deletion{Tenant: tenant, Kind: kind, Start: math.MinInt64, End: math.MaxInt64}
			found = append(found, catalog.Deletion{Deletion: all, ID: l.unknown[kind]})
		}
	}
	return slices.DeleteFunc(found, func(d catalog.Deletion) bool {
		return d.Tenant != tenant || d.ID <= seen || d.ID >= now.Unseen
	})
}

// noteDeletions gives a gap to each alerting rule that could fire for want of some deleted rows, and drops the gaps that no follower can reach.
func (p *pass) noteDeletions(deletions []catalog.Deletion) {
	oldest := p.until - (ledgerSpan + maxFollowerLag).Milliseconds()
	gaps := map[string][]gap{}
	for key, all := range p.state.Gaps {
		if kept := slices.DeleteFunc(slices.Clone(all), func(g gap) bool { return g.To < oldest }); len(kept) > 0 {
			gaps[key] = kept
		}
	}
	for _, d := range deletions {
		if d.Since != 0 && time.Unix(d.Since, 0).Add(maxBehind).UnixMilli() < oldest {
			continue
		}
		chosen, seen := chosenBy(d.Deletion), map[string]bool{}
		isOfIt := func(g gap) bool { return g.First <= d.ID && d.ID <= g.Last }
		for _, r := range slices.Backward(p.latest.rulesSince(p.state.lastOfAll())) {
			if r.Alerting && !seen[r.key] && !slices.ContainsFunc(p.state.Gaps[r.key], isOfIt) && !p.latest.growsWithRows(r) {
				if g := p.gapOf(r, d, chosen, oldest); g.From <= g.To {
					gaps[r.key] = with(gaps[r.key], g)
				}
			}
			seen[r.key] = true
		}
	}
	p.state.Gaps = gaps
}

// gapOf returns the gap that a deletion leaves a rule after some row time. It ends before it begins if there is none.
func (p *pass) gapOf(r *Rule, d catalog.Deletion, chosen []choice, oldest int64) gap {
	plan := p.latest.planFor(r, oldest)
	remakes := len(plan.order) > 1 || r.readsItself()
	for _, a := range p.latest.ancestors(r.key) {
		plan.visit(a.group, a.rule.key, oldest, 0)
	}
	start, end := d.Millis()
	g := gap{From: max(start, oldest), Cause: time.Unix(d.Since+1, 0).UnixMilli(), First: d.ID, Last: d.ID}
	if !slices.ContainsFunc(chosen, plan.mayRead) {
		return g
	}
	// What is evaluated from now on lacks the rows too, but for those that are in stored results.
	last := max(p.state.Rules[r.key].Last, g.Cause)
	g.To = min(end, last) + plan.reads.Milliseconds()
	if !remakes {
		g.To = min(g.To, last)
	}
	g.To = p.latest.lastBorneOn(r, g.To)
	return g
}

// lastBorneOn returns the last row time at which a rule or its ancestors may fire for their evaluations up to some other.
func (g *Group) lastBorneOn(r *Rule, row int64) int64 {
	var texts []*Group
	for _, w := range append(g.ancestors(r.key), placement{group: g, rule: r}) {
		texts = append(texts, slices.DeleteFunc(slices.Clone(w.group.textsSince(0)), func(text *Group) bool { return text.rule(w.rule.key) == nil })...)
	}
	slices.SortStableFunc(texts, func(a, b *Group) int { return cmp.Compare(a.began(), b.began()) })
	row += r.remembers().Milliseconds()
	last := row
	for _, text := range texts {
		lasts := text.Interval.Milliseconds()
		if r.KeepFiringFor > 0 { // which is rounded up to an evaluation
			lasts *= 2
		}
		if begins := text.began() - text.offset(); begins <= last {
			last = max(last, min(max(row, begins)+lasts, text.lastRow()))
		}
	}
	return last
}

// choice is one selector of a deletion. With no matchers it may choose any row of its signal.
type choice struct {
	kind     signal.Kind
	matchers []*regex.Matcher
}

func chosenBy(d signal.Deletion) []choice {
	chosen := slices.Repeat([]choice{{kind: d.Kind}}, max(len(d.Selectors), 1))
	grown := rulefile.Growth{Room: selectorBytes / rulefile.KeptPart}
	for i, text := range d.Selectors {
		c := &chosen[i]
		if d.Kind == signal.Logs {
			expr, _ := logql.ParseWithin(text, grown.Regexps()) // it may be too large
			if q, ok := expr.(*syntax.LogQuery); ok {
				c.matchers = q.Matchers
			}
		} else if d.Kind != signal.Traces && query.CheckText(grown.Regexps(), text) == nil {
			matchers, _ := query.Parser.ParseMetricSelector(text) // it was parsed when it was made
			for _, given := range matchers {
				if m, err := regex.From(given); err == nil {
					c.matchers = append(c.matchers, m)
				}
			}
		}
	}
	return chosen
}

func (p *plan) mayRead(c choice) bool {
	return p.visits > maxTracks || slices.ContainsFunc(p.rules(), func(r *Rule) bool { return r.mayReadChosen(c.kind, c.matchers) })
}

// matchers returns those that are kept of each of the rule's selectors.
func (r *Rule) matchers() [][]*regex.Matcher {
	all := streamsOf(r.Logs)
	for _, s := range r.Reads {
		all = append(all, slices.Concat(s.Names, s.Others))
	}
	return all
}

// streamsOf returns the matchers of each selector in LogQL.
func streamsOf(expr syntax.Expr) [][]*regex.Matcher {
	switch e := expr.(type) {
	case *syntax.LogQuery:
		return [][]*regex.Matcher{e.Matchers}
	case *syntax.RangeAggregation:
		return streamsOf(e.Query)
	case *syntax.VectorAggregation:
		return streamsOf(e.Arg)
	case *syntax.LabelReplace:
		return streamsOf(e.Arg)
	case *syntax.Binary:
		return append(streamsOf(e.Left), streamsOf(e.Right)...)
	}
	return nil
}

// mayReadChosen reports whether the rule's expression or labels may read the rows of a signal that pass some matchers.
func (r *Rule) mayReadChosen(kind signal.Kind, chosen []*regex.Matcher) bool {
	if kind == signal.Traces {
		return r.Spans != nil
	}
	if kind != signal.Logs && template.MayQuery(r.Labels) || kind == signal.WholeTenant && r.Spans != nil {
		return true
	}
	ofSignal := kind == signal.WholeTenant || (kind == signal.Logs) == (r.Logs != nil)
	return ofSignal && slices.ContainsFunc(r.matchers(), func(own []*regex.Matcher) bool { return !rulesOut(own, chosen) && !rulesOut(chosen, own) })
}

// rulesOut reports whether some matchers demand a value that others refuse.
func rulesOut(matchers, others []*regex.Matcher) bool {
	return slices.ContainsFunc(matchers, func(m *regex.Matcher) bool {
		return m.Type == labels.MatchEqual && slices.ContainsFunc(others, func(o *regex.Matcher) bool { return o.Name == m.Name && !o.MayMatch(m.Value) })
	})
}
