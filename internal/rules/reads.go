package rules

import (
	"regexp"
	"slices"
	"strings"
	"time"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"

	"pail/internal/rules/expression"
	"pail/internal/rules/template"
)

// What the text of a rule says about the series that it writes, and who reads those.

// lookback is for how long PromQL sees a sample.
const lookback = 5 * time.Minute

// hasFixedLabels reports whether an alert's labels follow from those of its series alone.
func (r *Rule) hasFixedLabels() bool {
	for _, text := range r.Labels {
		if changingLabel.MatchString(text) {
			return false
		}
	}
	return !template.MayQuery(r.Labels)
}

// changingLabel matches a template that uses the value or the time, or that begins by printing all that it is given.
var changingLabel = regexp.MustCompile(`\$value|\.Value|\{\{[^}]*\bnow\b|^[^{]*\{\{[-\s]*[.$][-\s|}]`)

// readsItself reports whether a rule may read its own series.
func (r *Rule) readsItself() bool {
	return slices.ContainsFunc(r.Reads, func(s expression.Selector) bool { return mayReadRule(s, r) })
}

// mayReadRule reports whether a selector may read the series of a rule.
func mayReadRule(s expression.Selector, writer *Rule) bool {
	return slices.ContainsFunc(writer.writes(), s.Selects) && writer.mayMatch(s.Others)
}

// mayWrite reports whether a series has the name and the fixed labels of the rule's.
func (r *Rule) mayWrite(set labels.Labels) bool {
	if !slices.Contains(r.writes(), set.Get(model.MetricNameLabel)) || r.Alerting && set.Get(model.AlertNameLabel) != r.Name {
		return false
	}
	for name, text := range r.Labels {
		varies := r.Alerting && (name == stateLabel || name == model.AlertNameLabel || strings.Contains(text, "{{"))
		if !varies && set.Get(name) != text {
			return false
		}
	}
	return true
}
