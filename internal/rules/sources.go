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
	rule  *Rule // as it was last written
	// since is when its group first had it, and until when it last did, or 0.
	since, until int64
	first        bool // of two evaluations for one time, the source's comes before the reader's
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
		l.addWriters(g)
	}
	written := map[string]bool{}
	for name := range l.writers {
		written[name] = true
	}
	for _, g := range groups {
		g.written = written
		g.namesakes = l.namesakesOf(g)
		g.sources = map[*Rule][]source{}
		l.addReaders(g, g)
	}
	complete = !l.exhausted()
	for _, g := range groups {
		for _, text := range g.past {
			l.addReaders(g, text)
		}
	}
	order(groups)
	linkMoves(groups)
	return complete
}

func (l *linker) addWriters(g *Group) {
	since := map[string]int64{}
	for _, r := range slices.Backward(g.rulesSince(0)) {
		since[r.key] = r.since
	}
	added := map[string]bool{}
	for _, text := range slices.Backward(g.textsSince(0)) {
		for _, r := range text.Rules {
			if added[r.key] {
				continue
			}
			added[r.key] = true
			for _, name := range r.writes() {
				l.writers[name] = append(l.writers[name], source{group: g, rule: r, since: since[r.key], until: text.until})
			}
		}
	}
}

func (l *linker) namesakesOf(g *Group) (found map[string][]source) {
	for _, r := range g.rulesSince(0) {
		if r.Alerting || len(l.writers[r.Name]) < 2 {
			continue
		}
		if found == nil {
			found = map[string][]source{}
		}
		found[r.Name] = l.writers[r.Name]
	}
	return found
}

func (l *linker) addReaders(g, text *Group) {
	for _, r := range text.Rules {
		if found := l.sourcesOf(r); len(found) > 0 {
			g.sources[r] = found
		}
	}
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
	ranks := rankGroups(groups, math.MaxInt64)
	if ever := rankGroups(groups, 0); agree(groups, ranks, ever) {
		ranks = ever
	}
	for _, g := range groups {
		for _, text := range g.textsSince(0) {
			for _, r := range text.Rules {
				for i, s := range g.sources[r] {
					own := text.rule(s.rule.key)
					g.sources[r][i].first = ranks[s.group] < ranks[g] || s.group == g && (own == nil || own.place < r.place)
				}
			}
		}
	}
}

// rankGroups puts each group after those that its texts since some time read, as far as cycles allow.
func rankGroups(groups []*Group, since int64) map[*Group]int {
	begun := map[*Group]bool{}
	ranks := map[*Group]int{}
	var visit func(*Group)
	visit = func(g *Group) {
		if begun[g] {
			return
		}
		begun[g] = true
		for _, r := range g.rulesSince(since) {
			for _, s := range g.sources[r] {
				visit(s.group)
			}
		}
		ranks[g] = len(ranks)
	}
	for _, g := range groups {
		visit(g)
	}
	return ranks
}

// agree reports whether every source of the present rules that comes first by some ranks also does by others.
func agree(groups []*Group, ranks, others map[*Group]int) bool {
	for _, g := range groups {
		for _, r := range g.Rules {
			for _, s := range g.sources[r] {
				if ranks[s.group] < ranks[g] && others[s.group] > others[g] {
					return false
				}
			}
		}
	}
	return true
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
		next = s.group.next(max(known.at, s.since))
	}
	if s.until != 0 && known.at > s.until && !owes { // its series have been ended
		return math.MaxInt64
	}
	unread := next - (s.group.textAt(next).QueryOffset - g.textAt(next).QueryOffset).Milliseconds() - 1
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

// barriers returns, by rule, what keeps some of a group's rules from being evaluated up to
// some time. The reads that follow see all that their sources wrote before that.
func (r *runner) barriers(ctx context.Context, g *Group, rules []*Rule, until time.Time) (map[*Rule]barrier, error) {
	linked, unsure := false, map[*Group]bool{}
	var groups []*Group
	for _, reader := range rules {
		for _, s := range g.sources[reader] {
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
	found := map[*Rule]barrier{}
	for _, reader := range rules {
		least := barrier{until: math.MaxInt64}
		for _, s := range g.sources[reader] {
			if s.group != g && s.clearUntil(g) < least.until {
				least = barrier{s, s.clearUntil(g)}
			}
		}
		found[reader] = least
	}
	return found, r.store.catchUp(ctx)
}

// lastTime returns the last time for which the pass may evaluate a rule.
func (p *pass) lastTime(r *Rule) int64 {
	last := earlier(p.until, p.group.until)
	if b, there := p.barriers[r]; there {
		return min(b.until, last)
	}
	return last
}

// waitsFor returns an error if a rule's sources have not been evaluated as far as it needs.
func (p *pass) waitsFor(r *Rule, at int64) error {
	if b, there := p.barriers[r]; there && b.until < at {
		return b.errWaiting()
	}
	for _, s := range p.latest.sources[r] {
		owed := p.state.Rules[s.rule.key].Owed
		if s.group.key == p.group.key && owed != 0 && (owed < at || owed == at && s.first) {
			return s.errWaiting()
		}
	}
	return nil
}
