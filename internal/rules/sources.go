package rules

import (
	"context"
	"fmt"
	"math"
	"slices"
	"strings"
	"time"

	"github.com/prometheus/common/model"

	"pail/internal/base/round"
	"pail/internal/sched/regex"
)

// The search for the sources of a tenant's rules stops at this much work, or this many sources.
const (
	maxSourceWork = 20_000_000
	maxSources    = 200_000
)

// source is a rule whose series another rule may read.
//
// The reader is evaluated for a time only once the source has been for all earlier times. So it
// finds what it would have found with no fault, whichever of them was held up. All
// evaluations are in one order, by time and then by first, so no two wait for each other.
type source struct {
	group *Group
	rule  *Rule
	first bool // of two evaluations for one time, the source's comes before the reader's
}

// linker finds the sources of a tenant's rules.
type linker struct {
	writers     map[string][]source // by metric
	work, found int
}

// link gives each group the sources of its rules, and reports whether it found them all.
func link(groups []*Group) (complete bool) {
	l := linker{writers: map[string][]source{}}
	for _, g := range groups {
		for _, r := range g.Rules {
			for _, name := range r.writes() {
				l.writers[name] = append(l.writers[name], source{group: g, rule: r})
			}
		}
	}
	for _, g := range groups {
		g.sources = map[string][]source{}
		for _, r := range g.Rules {
			if found := l.sourcesOf(r); len(found) > 0 {
				g.sources[r.key] = found
			}
		}
	}
	order(groups)
	return !l.exhausted()
}

func (l *linker) exhausted() bool { return l.work > maxSourceWork || l.found > maxSources }

func (l *linker) sourcesOf(reader *Rule) (found []source) {
	seen := map[*Rule]bool{reader: true}
	for _, s := range reader.reads {
		for _, name := range l.metricsOf(s) {
			for _, w := range l.writers[name] {
				l.work += 1 + len(s.others)
				if l.exhausted() {
					return found
				}
				if w.rule.mayMatch(s.others) && !seen[w.rule] {
					seen[w.rule] = true
					found = append(found, w)
					l.found++
				}
			}
		}
	}
	return found
}

// metricsOf returns the metrics that rules write and a selector may read.
func (l *linker) metricsOf(s selector) (names []string) {
	if name, ok := s.spelledName(); ok {
		return []string{name}
	}
	for name := range l.writers {
		l.work += (1 + len(s.names)) * len(name)
		if l.exhausted() {
			break
		}
		if s.selects(name) {
			names = append(names, name)
		}
	}
	slices.Sort(names)
	return names
}

// order marks the sources that come first: earlier rules of the reader's
// group, and rules of other groups, unless that would close a cycle.
func order(groups []*Group) {
	begun := map[*Group]bool{}
	ended := map[*Group]bool{}
	var visit func(*Group)
	visit = func(g *Group) {
		if begun[g] {
			return
		}
		begun[g] = true
		for _, r := range g.Rules {
			sources := g.sources[r.key]
			for i, s := range sources {
				visit(s.group)
				sources[i].first = ended[s.group] || s.group == g && s.rule.place < r.place
			}
		}
		ended[g] = true
	}
	for _, g := range groups {
		visit(g)
	}
}

// writes returns the metrics that a rule writes.
func (r *Rule) writes() []string {
	if r.Alerting {
		return []string{alertsMetric, forStateMetric}
	}
	return []string{r.Name}
}

// mayMatch reports whether a series that the rule writes may pass some matchers.
func (r *Rule) mayMatch(matchers []*regex.Matcher) bool {
	for _, m := range matchers {
		text, fixed := r.Labels[m.Name]
		if r.Alerting && m.Name == model.AlertNameLabel {
			text = r.Name
			fixed = true
		} else if r.Alerting && (m.Name == stateLabel || strings.Contains(text, "{{")) {
			fixed = false
		}
		if fixed && !m.MayMatch(text) {
			return false
		}
	}
	return true
}

// progress is how far a group is known to have committed. It never changes.
type progress struct {
	at         int64
	owed       map[string]int64 // by rule
	generation uint64
	empty      bool // it has no rules, and nothing left to send
}

func progressOf(s *state) *progress {
	p := &progress{at: s.At, owed: map[string]int64{}, generation: s.Generation, empty: s.empty()}
	for key, result := range s.Rules {
		if result.Owed != 0 {
			p.owed[key] = result.Owed
		}
	}
	return p
}

// readProgress brings up to date what the node knows of a group that others may evaluate.
func (s store) readProgress(ctx context.Context, g *Group) error {
	known := &state{At: g.local.progress.Load().at}
	found, err := s.latest(ctx, g, known)
	if err == nil && found != known {
		g.local.progress.Store(progressOf(found))
	}
	return err
}

// clearUntil returns the last time for which a source in another group is known to hold up no reader in g.
func (s source) clearUntil(g *Group) int64 {
	known := s.group.local.progress.Load()
	next, owes := known.owed[s.rule.key]
	if !owes {
		next = s.group.next(max(known.at, s.rule.since))
	}
	unread := next - (s.group.QueryOffset - g.QueryOffset).Milliseconds() - 1
	if s.first {
		next--
	}
	return max(next, unread)
}

func (s source) errWaiting() error {
	return deferred{fmt.Errorf("it waits for the rule %q of the group %q, whose series it reads, to catch up", s.rule.Name, s.group.Name)}
}

// barrier is the source in another group that lets a rule go least far.
type barrier struct {
	source
	until int64
}

// barriers returns, by rule, what keeps a group's rules from being evaluated up to
// some time. The reads that follow see all that their sources wrote before that.
func (r *runner) barriers(ctx context.Context, g *Group, until time.Time) (map[string]barrier, error) {
	linked, unsure := false, map[*Group]bool{}
	var groups []*Group
	for _, sources := range g.sources {
		for _, s := range sources {
			linked = linked || s.group != g
			if s.group != g && !unsure[s.group] && s.clearUntil(g) < until.UnixMilli() {
				unsure[s.group] = true
				groups = append(groups, s.group)
			}
		}
	}
	if !linked {
		return nil, nil
	}
	_ = round.Each(ctx, groups, lookupsAtOnce, func(ctx context.Context, other *Group) error {
		_ = r.store.readProgress(ctx, other) // its readers wait
		return nil
	})
	found := map[string]barrier{}
	for key, sources := range g.sources {
		least := barrier{until: math.MaxInt64}
		for _, s := range sources {
			if s.group != g && s.clearUntil(g) < least.until {
				least = barrier{s, s.clearUntil(g)}
			}
		}
		found[key] = least
	}
	return found, r.store.catchUp(ctx)
}

// lastTime returns the last time for which the pass may evaluate a rule.
func (p *pass) lastTime(r *Rule) int64 {
	if b, there := p.barriers[r.key]; there {
		return min(b.until, p.until)
	}
	return p.until
}

// waitsFor returns an error if a rule's sources have not been evaluated as far as it needs.
func (p *pass) waitsFor(r *Rule, at int64) error {
	if b, there := p.barriers[r.key]; there && b.until < at {
		return b.errWaiting()
	}
	for _, s := range p.group.sources[r.key] {
		owed := p.state.Rules[s.rule.key].Owed
		if s.group == p.group && owed != 0 && (owed < at || owed == at && s.first) {
			return s.errWaiting()
		}
	}
	return nil
}
