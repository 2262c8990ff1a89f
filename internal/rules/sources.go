package rules

import (
	"maps"
	"math"
	"regexp"
	"slices"
	"strings"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"

	"pail/internal/rules/expression"
	"pail/internal/rules/template"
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
	// Its group has had it for the row times after since, and up to until unless that is 0.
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
	written, shared := map[string]bool{}, map[string]bool{}
	for name, writers := range l.writers {
		written[name] = true
		shared[name] = slices.ContainsFunc(writers, func(s source) bool { return s.group != writers[0].group })
	}
	for _, g := range groups {
		g.written = written
		g.shared = shared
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
	linkReaders(groups)
	return complete
}

func (l *linker) addWriters(g *Group) {
	texts := g.textsSince(0)
	since := map[string]int64{}
	for i, text := range slices.Backward(texts) {
		for _, r := range text.Rules {
			since[r.key] = max(r.since, g.created) - text.offset()
			if i > 0 {
				since[r.key] = texts[i-1].lastRow()
			}
		}
	}
	added := map[string]bool{}
	for _, text := range slices.Backward(texts) {
		for _, r := range text.Rules {
			if added[r.key] {
				continue
			}
			added[r.key] = true
			for _, name := range r.writes() {
				l.writers[name] = append(l.writers[name], sourceIn(g, text, r, since[r.key]))
			}
		}
	}
}

func sourceIn(g, text *Group, r *Rule, since int64) source {
	s := source{group: g, rule: r, since: since}
	if text.until != 0 {
		s.until = placement{group: g, text: text, rule: r}.lastRow()
	}
	return s
}

// linkReaders makes each rule wait for the readers that precede it, which must not see its samples of their own time.
func linkReaders(groups []*Group) {
	for _, g := range groups {
		since := int64(0)
		for _, text := range g.textsSince(0) {
			for _, r := range text.Rules {
				reader := sourceIn(g, text, r, since)
				reader.first = true
				for _, s := range g.sources[r] {
					if !s.first {
						g.precedesSource = g.precedesSource || s.group != g
						s.addReader(text, reader)
					}
				}
			}
			since = text.lastRow()
		}
	}
}

func (s source) addReader(readers *Group, reader source) {
	g, texts := s.group, []*Group{readers}
	if g != reader.group {
		texts = g.textsSince(reader.since)
	}
	if g.readers == nil {
		g.readers = map[*Rule][]source{}
	}
	for _, text := range texts {
		if writer := text.rule(s.rule.key); writer != nil {
			g.readers[writer] = append(g.readers[writer], reader)
		}
	}
}

// awaited returns the rules that one of the group's must not overtake.
func (g *Group) awaited(r *Rule) []source { return append(slices.Clip(g.sources[r]), g.readers[r]...) }

func (l *linker) addReaders(g, text *Group) {
	for _, r := range text.Rules {
		itself := func(s source) bool { return s.group == g && s.rule.key == r.key } // in another text
		if found := slices.DeleteFunc(l.sourcesOf(r), itself); len(found) > 0 {
			g.sources[r] = found
		}
	}
}

func (l *linker) exhausted() bool { return l.work > maxSourceWork || l.found > maxSources }

func (l *linker) sourcesOf(reader *Rule) (found []source) {
	seen := map[*Rule]bool{reader: true}
	for _, s := range slices.Concat(reader.Reads, reader.queriedByLabels()) {
		for _, name := range l.metricsOf(s) {
			for _, w := range l.writers[name] {
				l.work += 1 + len(s.Others)
				if l.exhausted() {
					return found
				}
				if w.rule.mayMatch(s.Others) && !seen[w.rule] {
					seen[w.rule] = true
					found = append(found, w)
					l.found++
				}
			}
		}
	}
	return found
}

var metricName = regexp.MustCompile(`[a-zA-Z_:][\w:]*`)

// queriedByLabels returns a selector for each word that may name a metric in a query of the rule's labels. No page waits for the sources of an annotation.
func (r *Rule) queriedByLabels() (reads []expression.Selector) {
	if !r.queries || !template.MayQuery(r.Labels) {
		return nil
	}
	for _, text := range slices.Sorted(maps.Values(r.Labels)) {
		for _, word := range metricName.FindAllString(text, expression.MaxTriedNames) {
			reads = append(reads, expression.Selector{Names: []*regex.Matcher{{Type: labels.MatchEqual, Name: model.MetricNameLabel, Value: word}}})
		}
	}
	return reads
}

// metricsOf returns the metrics that rules write and a selector may read.
func (l *linker) metricsOf(s expression.Selector) (names []string) {
	if name, ok := s.SpelledName(); ok {
		return []string{name}
	}
	for name := range l.writers {
		l.work += (1 + len(s.Names)) * len(name)
		if l.exhausted() {
			break
		}
		if s.Selects(name) {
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

// rankGroups puts each group after those whose rules it has read since some time, as far as cycles allow.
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
				if s.until == 0 || s.until > since {
					visit(s.group)
				}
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
				if s.until == 0 && ranks[s.group] < ranks[g] && others[s.group] > others[g] {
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
