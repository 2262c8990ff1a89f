package expression

import (
	"slices"
	"time"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql/parser"

	"pail/internal/sched/regex"
)

// MaxTriedNames bounds the metrics that are tried, one by one, against a selector that does not spell out a name.
const MaxTriedNames = 256

// Selector is what is kept of one in PromQL: its matchers of the metric's name, and those of the others that are cheap to try.
type Selector struct {
	Names, Others []*regex.Matcher
	Reach         time.Duration // how far back it reads
}

func newSelector(matchers []*labels.Matcher) (s Selector, err error) {
	for _, given := range matchers {
		ofName := given.Name == model.MetricNameLabel || given.Name == model.AlertNameLabel
		if !ofName && given.Type != labels.MatchEqual && given.Type != labels.MatchNotEqual {
			continue
		}
		m, err := regex.From(given)
		if err != nil {
			return s, err
		}
		if m.Name == model.MetricNameLabel {
			s.Names = append(s.Names, m)
		} else {
			s.Others = append(s.Others, m)
		}
	}
	return s, nil
}

func (s Selector) SpelledName() (name string, ok bool) {
	for _, m := range s.Names {
		if m.Type == labels.MatchEqual {
			return m.Value, true
		}
	}
	return "", false
}

func (s Selector) Selects(name string) bool {
	return !slices.ContainsFunc(s.Names, func(m *regex.Matcher) bool { return !m.MayMatch(name) })
}

func (s Selector) MaySelect(names map[string]bool) bool {
	if name, ok := s.SpelledName(); ok {
		return names[name] && s.Selects(name)
	}
	if len(names) > MaxTriedNames {
		return true
	}
	for name := range names {
		if s.Selects(name) {
			return true
		}
	}
	return false
}

// selectorsOf returns an expression's selectors, and after them one for each call of info, which reads series as far back as its argument does.
func selectorsOf(expr parser.Expr) [][]*labels.Matcher {
	selectors := parser.ExtractSelectors(expr)
	parser.Inspect(expr, func(node parser.Node, _ []parser.Node) error {
		if call, ok := node.(*parser.Call); ok && call.Func.Name == "info" {
			selectors = append(selectors, infoNames(call))
		}
		return nil
	})
	return selectors
}

// infoNames returns the matchers of the metrics from which a call of info takes labels.
func infoNames(call *parser.Call) (names []*labels.Matcher) {
	for _, arg := range call.Args[1:] {
		for _, m := range slices.Concat(parser.ExtractSelectors(arg)...) {
			if m.Name == model.MetricNameLabel {
				names = append(names, m)
			}
		}
	}
	if len(names) == 0 {
		names = append(names, labels.MustNewMatcher(labels.MatchEqual, model.MetricNameLabel, "target_info"))
	}
	return names
}
