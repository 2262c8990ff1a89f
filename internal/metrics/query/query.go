// Package query answers PromQL and the label and series listings, on
// Prometheus's engine, and holds both ends of the metrics scan protocol.
//
// Work goes to the data where it can. A query whose selectors all fall in one
// piece is evaluated there. Otherwise each aggregation of a per-series
// expression is evaluated in part at every piece. Package direct does all this for
// the queries that it knows, and otherwise the engine runs on what the pieces return.
// Whenever a shortcut meets a case that it could get wrong, the query
// starts again without it, so the answer is always the engine's.
package query

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql"
	"github.com/prometheus/prometheus/promql/parser"
	"github.com/prometheus/prometheus/promql/parser/posrange"
	"github.com/prometheus/prometheus/util/strutil"

	"pail/internal/base/keys"
	"pail/internal/base/refusal"
	"pail/internal/metrics/direct"
	"pail/internal/metrics/series"
	"pail/internal/sched/regex"
)

const (
	// Timeout is the longest that a query runs.
	Timeout      = 2 * time.Minute
	maxSamples   = 50_000_000
	maxSelectors = 500
	maxTokens    = 10_000
	maxDepth     = 512
)

// Parser parses the PromQL that Pail takes: Prometheus's, with its experimental syntax.
var Parser = parser.NewParser(parser.Options{EnableExperimentalFunctions: true, EnableBinopFillModifiers: true, EnableUnquotedUTF8Names: true})

// The quick engine notices only between series that its query was cancelled.
// The watchful one looks at every sample, and so is slower.
// With it, a cancelled query over long windows no longer keeps a core. Neither the time saved nor the cost was measured. Being
// slower, it is on only for the queries that dwells picks out. See journal/security-review.md.
var (
	quickEngine    = sync.OnceValue(func() *promql.Engine { return newEngine(false) })
	watchfulEngine = sync.OnceValue(func() *promql.Engine { return newEngine(true) })
)

func newEngine(watchful bool) *promql.Engine {
	return promql.NewEngine(promql.EngineOpts{
		Parser: Parser, Timeout: Timeout, MaxSamples: maxSamples, EnableAtModifier: true, EnableNegativeOffset: true,
		NoStepSubqueryIntervalFn: func(int64) int64 { return direct.SubqueryStep.Milliseconds() }, EnableQueryCost: watchful,
		Logger: slog.Default(), // for the stacks of panics
	})
}

// dwells reports whether a query may take long over one series, because it
// makes up steps or has each sample in many windows.
func dwells(expr parser.Expr, q Query) (found bool) {
	const many = 300
	parser.Inspect(expr, func(node parser.Node, _ []parser.Node) error {
		switch n := node.(type) {
		case *parser.SubqueryExpr:
			found = true
		case *parser.MatrixSelector:
			found = found || q.steps() > many && n.Range.Milliseconds()/q.Step > many
		}
		return nil
	})
	return found
}

// CheckText refuses expressions or selectors that are together too costly to parse.
// The parser and the engine recurse as deep as an expression nests, and take
// quadratic time in that depth, and the parser compiles every matcher.
func CheckText(regexps *regex.Budget, texts ...string) error {
	for _, text := range texts {
		if err := checkTokens(regexps, text); err != nil {
			return err
		}
	}
	return nil
}

func checkTokens(regexps *regex.Budget, text string) error {
	tokens := 0
	isRegexp := false
	for item := range Tokens(text) {
		tokens++
		switch {
		case tokens >= maxTokens:
			return refusal.OverLimit.Errorf("the query passes the limit of %d tokens", maxTokens)
		case isRegexp && item.Typ == parser.STRING:
			expr, _ := strutil.Unquote(item.Val) // the parser reports what is malformed
			if err := regexps.Add(expr); err != nil {
				return err
			}
		}
		isRegexp = item.Typ == parser.EQL_REGEX || item.Typ == parser.NEQ_REGEX
	}
	return nil
}

// Query is a PromQL expression and when to evaluate it. Times are in Unix milliseconds.
type Query struct {
	Text string
	// Step is zero for an instant query, which is evaluated at Start.
	Start, End, Step int64
	// Lookback is how far back a selector looks for a sample; five minutes if zero.
	Lookback int64

	// shown is the hidden labels that the query names, or that the one names of which it is a part.
	shown series.Shown
}

// Instant returns the query that evaluates text at one time.
func Instant(text string, at time.Time) Query {
	return Query{Text: text, Start: at.UnixMilli(), End: at.UnixMilli()}
}

func (q Query) steps() int {
	if q.Step == 0 {
		return 1
	}
	return int((q.End-q.Start)/q.Step) + 1
}

// Result is the answer to a query.
type Result struct {
	Value parser.Value
	Notes
}

// Notes are PromQL's annotations.
type Notes struct{ Warnings, Infos []string }

func (n *Notes) add(o Notes) {
	const most = 10
	join := func(a, b []string) []string {
		a = append(a, b...)
		slices.Sort(a)
		a = slices.CompactFunc(a, func(x, y string) bool { return withoutPosition(x) == withoutPosition(y) })
		return a[:min(len(a), most)]
	}
	n.Warnings, n.Infos = join(n.Warnings, o.Warnings), join(n.Infos, o.Infos)
}

// withoutPosition drops a note's closing " (line:column)". The engine gives a
// note once, wherever in the query it arises.
func withoutPosition(note string) string {
	if i := strings.LastIndex(note, " ("); i >= 0 {
		return note[:i]
	}
	return note
}

// ExecutionError says why a well-formed query has no answer on this data. Its class is refusal.Invalid.
type ExecutionError string

func (e ExecutionError) Error() string { return string(e) }

func executionError(text string) error { return refusal.Invalid.Errorf("%w", ExecutionError(text)) }

// Statement is a query that has been parsed.
type Statement struct {
	query     Query
	selectors []series.Selector
	// open says that the query makes up selectors as it runs.
	open   bool
	failed failures
}

// failures says which shortcuts have failed, so that a query which starts again needs only one round of scans.
type failures struct{ direct, delegation atomic.Bool }

// Parse checks a query.
func Parse(q Query) (*Statement, error) { return ParseWithin(q, new(regex.Budget)) }

// ParseWithin is Parse, and adds the query's regular expressions to a count.
func ParseWithin(q Query, regexps *regex.Budget) (*Statement, error) {
	if err := CheckText(regexps, q.Text); err != nil {
		return nil, err
	}
	e, err := prepare(q, nil)
	if err != nil {
		return nil, err
	}
	if err := checkExpr(regexps, e.statement.Expr); err != nil {
		return nil, err
	}
	s := &Statement{query: q}
	parser.Inspect(e.statement.Expr, func(node parser.Node, _ []parser.Node) error {
		switch n := node.(type) {
		case *parser.VectorSelector:
			s.selectors = append(s.selectors, series.Selector{Matchers: n.LabelMatchers})
		case *parser.Call:
			s.open = s.open || n.Func.Name == "info"
		case *parser.SubqueryExpr:
			if n.Step != 0 && n.Step < time.Millisecond {
				err = refusal.Invalid.Errorf("invalid parameter \"query\": a subquery's step must be at least a millisecond")
			}
		}
		return err
	})
	if err != nil {
		return nil, err
	}
	return s, nil
}

// ParseText returns an expression as it was written, if it is within the limits of one that is run.
func ParseText(text string, regexps *regex.Budget) (parser.Expr, error) {
	if err := CheckText(regexps, text); err != nil {
		return nil, err
	}
	expr, err := Parser.ParseExpr(text)
	if err != nil {
		return nil, refusal.Invalid.Errorf("invalid parameter \"query\": %w", err)
	}
	return expr, checkExpr(regexps, expr)
}

// checkExpr holds an expression to the limits that its text does not show.
func checkExpr(regexps *regex.Budget, expr parser.Expr) error {
	depth := 0
	parser.Inspect(expr, func(_ parser.Node, path []parser.Node) error {
		depth = max(depth, len(path))
		return nil
	})
	if len(parser.ExtractSelectors(expr)) > maxSelectors || depth > maxDepth {
		return refusal.OverLimit.Errorf("the query passes the limit of %d selectors, or of %d levels of nesting", maxSelectors, maxDepth)
	}
	return addReplacements(regexps, expr)
}

// addReplacements counts the regular expressions of an expression's calls of label_replace.
func addReplacements(regexps *regex.Budget, expr parser.Expr) (err error) {
	parser.Inspect(expr, func(node parser.Node, _ []parser.Node) error {
		if call, ok := node.(*parser.Call); ok && call.Func.Name == "label_replace" {
			err = regexps.AddWhole(textOf(call.Args[4]))
		}
		return err
	})
	return err
}

// Keys returns the keys that the query scans.
func (s *Statement) Keys(h *keys.Hasher, tenant string) keys.Range {
	if s.open {
		return keys.All
	}
	return hull(s.selectors, h, tenant)
}

func hull(selectors []series.Selector, h *keys.Hasher, tenant string) keys.Range {
	if len(selectors) == 0 {
		return keys.One(0)
	}
	all := selectors[0].Keys(h, tenant)
	for _, s := range selectors[1:] {
		all = all.Hull(s.Keys(h, tenant))
	}
	return all
}

// errIrregular means that a shortcut cannot promise the engine's answer.
var errIrregular = direct.ErrIrregular

// errUnaligned means that Pail must prepare the query's histograms for adding.
var errUnaligned = fmt.Errorf("%w, with its histograms aligned", errIrregular)

// evaluate answers q from a store, with shortcuts unless they are known not to hold.
func evaluate(ctx context.Context, q Query, from store, failed *failures) (Result, error) {
	if !failed.direct.Load() {
		result, err := evaluateDirectly(ctx, q, from)
		if err = q.orByTheEngine(err); !errors.Is(err, errIrregular) && !errors.Is(err, errIndirect) {
			return result, err
		}
		failed.direct.Store(true)
		failed.delegation.Store(errors.Is(err, errIrregular) && !errors.Is(err, direct.ErrHistograms) && !from.remote()) // a piece delegates to package direct
	}
	m := &manner{shortcuts: !failed.delegation.Load()}
	for {
		result, err := evaluateAs(ctx, q, from, m)
		if !errors.Is(err, errIrregular) || m.aligns {
			return result, err
		}
		m.aligns = !m.shortcuts || errors.Is(err, errUnaligned)
		m.shortcuts = false
		failed.delegation.Store(true)
	}
}

// manner is what an evaluation tries, and may have to give up.
type manner struct {
	shortcuts, aligns bool
	// paid is what earlier tries have paid for the engine's memory, which they no longer hold.
	paid  float64
	apart []*labels.Matcher // see toldApart
	// ofDeltas is the calls whose subqueries have deltas. See skipSubqueries.
	ofDeltas []posrange.PositionRange
}

func evaluateAs(ctx context.Context, q Query, from store, m *manner) (Result, error) {
	e, err := prepare(q, from)
	if err != nil {
		return Result{}, err
	}
	if err := e.skipSubqueries(m.ofDeltas); err != nil {
		return Result{}, err
	}
	ordered, matchesAll := setsOrder(e.statement.Expr), matchesAllLabels(e.statement.Expr)
	ignored := ignoredBy(e.statement.Expr)
	e.apart = m.apart
	e.aligns = m.aligns
	e.paid = m.paid
	if m.shortcuts {
		e.delegate(ctx)
	}
	result, err := e.run(ctx)
	m.paid = e.paid
	if more := e.toSkip(); len(more) > 0 {
		m.ofDeltas = append(m.ofDeltas, more...)
		m.shortcuts = false // pieces are sent the text as it was written
		return evaluateAs(ctx, q, from, m)
	}
	if err == nil && e.forecast.misread != nil {
		return Result{}, errMisread(e.forecast.misread)
	}
	apart := m.apart
	if apart == nil {
		apart = e.senders.again(matchesAll)
	} else if matchesAll && e.forecast != nil {
		apart = e.senders.helpful(apart, e.forecast.root, ignored)
	}
	if len(apart) != len(m.apart) && !errors.Is(err, errIrregular) {
		if m.shortcuts = false; len(e.delegated) == 0 { // an aggregation's results may not say whose they are
			m.apart = apart
		}
		return evaluateAs(ctx, q, from, m)
	}
	if vector, ok := result.Value.(promql.Vector); ok && !ordered {
		sortVector(vector)
	}
	return result, err
}
