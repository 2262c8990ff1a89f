package rules

import (
	"regexp"
	"slices"
	"strings"
	"time"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql/parser"

	"pail/internal/logs/logql/syntax"
	"pail/internal/metrics/query"
	"pail/internal/rules/template"
)

// What the text of a rule says about the rows that it reads.

const (
	// lookback is for how long PromQL sees a sample.
	lookback   = 5 * time.Minute
	maxNesting = 64
)

// isRepeatable reports whether an expression reads only rows up to its own time, and returns how far back each of its selectors reads, at most.
func isRepeatable(expr parser.Expr) (repeatable bool, reaches []time.Duration) {
	repeatable = true
	parser.Inspect(expr, func(node parser.Node, path []parser.Node) error {
		if _, isSelector := node.(*parser.VectorSelector); !isSelector {
			return nil
		}
		if len(path) > maxNesting {
			repeatable = false
			reaches = append(reaches, 0)
			return nil
		}
		var sum time.Duration
		for _, outer := range append(slices.Clip(path), node) {
			back, plain := reachOf(outer)
			sum += back
			repeatable = repeatable && plain
		}
		reaches = append(reaches, sum)
		return nil
	})
	return repeatable, reaches
}

// isStepwise reports whether a step of a range query may differ from an instant query.
// Pail breaks ties by labels, but at a single step by any order that the query has asked for.
func isStepwise(text string, expr parser.Expr) (stepwise bool) {
	choices := 0
	parser.Inspect(expr, func(node parser.Node, _ []parser.Node) error {
		if n, ok := node.(*parser.AggregateExpr); ok && (n.Op == parser.TOPK || n.Op == parser.BOTTOMK || n.Op == parser.LIMITK) {
			choices++
		}
		return nil
	})
	sorts := calls(text, []string{"sort", "sort_desc", "sort_by_label", "sort_by_label_desc"})
	return choices > 1 || choices > 0 && sorts || calls(text, []string{"start", "end", "step", "range", "info"})
}

// isRepeatableInLogs is isRepeatable for LogQL.
func isRepeatableInLogs(expr syntax.Expr) (repeatable bool, reach time.Duration) {
	switch e := expr.(type) {
	case *syntax.RangeAggregation:
		return e.Offset >= 0, e.Range + e.Offset
	case *syntax.VectorAggregation:
		return isRepeatableInLogs(e.Arg)
	case *syntax.LabelReplace:
		return isRepeatableInLogs(e.Arg)
	case *syntax.Binary:
		left, leftReach := isRepeatableInLogs(e.Left)
		right, rightReach := isRepeatableInLogs(e.Right)
		return left && right, max(leftReach, rightReach)
	}
	return true, 0
}

// reachOf returns how far back one node moves what is read below it, and whether it does nothing else to the times.
func reachOf(node parser.Node) (back time.Duration, plain bool) {
	switch n := node.(type) {
	case *parser.VectorSelector:
		return n.OriginalOffset, n.OriginalOffset >= 0 && n.Timestamp == nil && n.OriginalOffsetExpr == nil
	case *parser.MatrixSelector:
		return n.Range, n.RangeExpr == nil
	case *parser.SubqueryExpr:
		return n.Range + n.OriginalOffset, n.OriginalOffset >= 0 && n.Timestamp == nil && n.OriginalOffsetExpr == nil && n.RangeExpr == nil
	}
	return 0, true
}

// calls reports whether one of the words, outside a string, opens a call or an aggregation.
func calls(text string, words []string) bool {
	suspect := false
	for item := range query.Tokens(text) {
		if suspect && (item.Typ == parser.LEFT_PAREN || item.Typ == parser.BY || item.Typ == parser.WITHOUT) {
			return true
		}
		suspect = slices.Contains(words, strings.ToLower(item.Val))
	}
	return false
}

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
	return slices.ContainsFunc(r.reads, func(s selector) bool { return s.mayRead(r) })
}

// mayRead reports whether a selector may read the series of a rule.
func (s selector) mayRead(writer *Rule) bool {
	return slices.ContainsFunc(writer.writes(), s.selects) && writer.mayMatch(s.others)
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
