// Package expression compiles a rule's expression, and says what its text shows about the rows that it reads.
//
// Compile tries PromQL, then LogQL, then TraceQL. It finds the metrics that the rule selects, how far back it reads, and whether
// one range query gives the same as many instant ones. From those the engine orders rules, and evaluates them again for late rows.
//
// A Selector may claim to select a metric that it does not, but never the reverse.
// TraceQL has no ranges, so SpanMetric also says how such a rule is evaluated.
package expression

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql/parser"

	"pail/internal/logs/logql"
	"pail/internal/logs/logql/syntax"
	"pail/internal/metrics/query"
	"pail/internal/rules/rulefile"
)

// MaxInterval bounds the interval of a group, and any offset.
const MaxInterval = 7 * 24 * time.Hour

// logQLBytes is about the memory that LogQL takes once it is parsed, for each byte of its text.
const logQLBytes = 40

const maxNesting = 64

// Compiled is a rule's expression, and what its text says about the rows that it reads.
type Compiled struct {
	Logs  syntax.Expr // nil but for LogQL
	Spans *SpanMetric // nil but for TraceQL
	Reads []Selector
	// Ambiguous says that its author may have meant either language. It is loaded only as LogQL, by name, and if it is stored it is LogQL.
	Ambiguous bool
	// Repeatable says that it reads only rows up to its own time, and Reach is how far back those go.
	Repeatable bool
	Reach      time.Duration
	// Stepwise says that a follower needs a query for each of its evaluations.
	Stepwise bool
}

// Compile finds the expression's language. The few expressions that are valid in both, such as
// count_over_time({job="a"}[5m]), are PromQL if every selector says something of the metric's
// name, and otherwise ambiguous. A file may also settle that, by its language.
func (c *Compiled) Compile(text string, grown *rulefile.Growth, language string) error {
	if err := query.CheckText(grown.Regexps(), text); err != nil {
		return err
	}
	expr, err := query.Parser.ParseExpr(text)
	var selectors [][]*labels.Matcher
	if err == nil {
		selectors = selectorsOf(expr)
	}
	nameless := false
	for _, matchers := range selectors {
		s, err := newSelector(matchers)
		if err != nil {
			return err
		}
		c.Reads = append(c.Reads, s)
		nameless = nameless || len(s.Names) == 0
	}
	if err != nil || nameless && language != "promql" {
		if err := grown.Keep(logQLBytes * int64(len(text))); err != nil {
			return err
		}
		logs, logsErr := logql.ParseWithin(text, grown.Regexps())
		if err := grown.Err(); err != nil {
			return err
		}
		if _, lines := logs.(*syntax.LogQuery); logsErr == nil && !lines {
			c.Logs, c.Reads = logs, nil
			c.Ambiguous = language == "" && err == nil
			c.Repeatable, c.Reach = isRepeatableInLogs(logs)
			return nil
		} else if err != nil && logsErr == nil {
			return errors.New("it gives log lines, and a rule needs numbers: put it in count_over_time or rate")
		} else if err != nil {
			return c.compileTraceQL(text, grown, fmt.Errorf("it is neither PromQL (%w) nor LogQL (%w)", err, logsErr))
		}
	}
	if t := expr.Type(); t != parser.ValueTypeVector && t != parser.ValueTypeScalar {
		return fmt.Errorf("it gives a %s, and a rule needs an instant vector or a scalar", parser.DocumentedType(t))
	}
	repeatable, reaches := isRepeatable(expr)
	c.Repeatable = repeatable
	for i, reach := range reaches {
		c.Reads[i].Reach = reach
		c.Reach = max(c.Reach, reach)
	}
	for i := len(reaches); i < len(c.Reads); i++ {
		c.Reads[i].Reach = c.Reach
	}
	c.Stepwise = isStepwise(text, expr)
	return nil
}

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
	sorts := Calls(text, []string{"sort", "sort_desc", "sort_by_label", "sort_by_label_desc"})
	return choices > 1 || choices > 0 && sorts || Calls(text, []string{"start", "end", "step", "range", "info"})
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

// Calls reports whether one of the words, outside a string, opens a call or an aggregation.
func Calls(text string, words []string) bool {
	suspect := false
	for item := range query.Tokens(text) {
		if suspect && (item.Typ == parser.LEFT_PAREN || item.Typ == parser.BY || item.Typ == parser.WITHOUT) {
			return true
		}
		suspect = slices.Contains(words, strings.ToLower(item.Val))
	}
	return false
}

// Language returns "promql", "logql" or "traceql".
func (c *Compiled) Language() string {
	switch {
	case c.Logs != nil:
		return "logql"
	case c.Spans != nil:
		return "traceql"
	}
	return "promql"
}

// ReadsEvents reports whether the rule reads lines or spans, which count only in the windows that hold them.
func (c *Compiled) ReadsEvents() bool { return c.Logs != nil || c.Spans != nil }
