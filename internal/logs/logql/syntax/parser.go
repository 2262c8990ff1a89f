package syntax

import (
	"fmt"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/prometheus/prometheus/model/labels"

	"pail/internal/base/refusal"
	"pail/internal/sched/regex"
)

// The limits on a query's text.
const (
	maxQueryBytes = 128 << 10
	maxDepth      = 64
	maxOperators  = 256
	maxStages     = 128
	maxTemplates  = 1000
	maxDuration   = 100 * 366 * 24 * time.Hour
)

// Parse parses a log query or a metric query, and adds its regular expressions to a count.
func Parse(query string, regexps *regex.Budget) (Expr, error) {
	return parse(query, regexps, func(p *parser) Expr {
		e := p.expression(0)
		if q, ok := e.(*LogQuery); ok && q.Unwrap() != nil {
			p.fail("unwrap belongs inside a range aggregation such as sum_over_time")
		}
		return e
	})
}

// ParseLogQuery parses a selector and its pipeline, which may unwrap a label.
func ParseLogQuery(query string) (*LogQuery, error) {
	return ParseLogQueryWithin(query, new(regex.Budget))
}

// ParseLogQueryWithin is ParseLogQuery, and adds the query's regular expressions to a count.
func ParseLogQueryWithin(query string, regexps *regex.Budget) (*LogQuery, error) {
	return parse(query, regexps, (*parser).logQuery)
}

// parser descends recursively. After the first error it sees only the end of
// the query, so every loop stops, and the tree is thrown away.
type parser struct {
	query   string
	token   token
	lastEnd int // of the token before
	err     error

	depth, operators, templates int
	regexps                     *regex.Budget
}

func parse[T any](query string, regexps *regex.Budget, rule func(*parser) T) (none T, err error) {
	if len(query) > maxQueryBytes {
		return none, refusal.OverLimit.Errorf("the query passes the limit of %d bytes of LogQL", maxQueryBytes)
	}
	p := &parser{query: query, token: lex(query, 0), regexps: regexps}
	tree := rule(p)
	if p.token.kind != tokenEnd {
		p.unexpected("the end of the query")
	}
	if p.err != nil {
		return none, p.err
	}
	return tree, nil
}

func (p *parser) stop(err error) {
	if p.err == nil {
		p.err = err
	}
	p.token = token{pos: len(p.query)}
}

func (p *parser) fail(format string, args ...any) {
	if p.err != nil {
		return
	}
	before := p.query[:p.token.pos]
	line, column := 1+strings.Count(before, "\n"), len(before)-strings.LastIndexByte(before, '\n')
	p.stop(refusal.Invalid.Errorf("parse error at line %d, col %d: %s", line, column, fmt.Sprintf(format, args...)))
}

func (p *parser) unexpected(want string) {
	if p.token.kind == tokenEnd {
		p.fail("the query ends where %s should follow", want)
	} else {
		p.fail("found %.40q in place of %s", p.token.text, want)
	}
}

// within stops the parser unless n is at most limit.
func (p *parser) within(n, limit int, what string) bool {
	if n > limit {
		p.stop(refusal.OverLimit.Errorf("the query passes the limit of %d %s", limit, what))
	}
	return p.err == nil
}

// nested runs a rule one level deeper.
func nested[T any](p *parser, rule func() T) (tree T) {
	p.depth++
	if p.within(p.depth, maxDepth, "levels of nesting") {
		tree = rule()
	}
	p.depth--
	return tree
}

func (p *parser) peek() token { return p.after(p.token) }

func (p *parser) after(t token) token { return lex(p.query, t.pos+len(t.text)) }

func (p *parser) next() string {
	text := p.token.text
	p.lastEnd = p.token.pos + len(text)
	p.token = p.peek()
	return text
}

// at reports whether the token is one of some symbols or keywords. A keyword may be in any case.
func (p *parser) at(texts ...string) bool {
	return slices.ContainsFunc(texts, func(text string) bool { return strings.EqualFold(text, p.token.text) })
}

func (p *parser) accept(text string) bool {
	if !p.at(text) {
		return false
	}
	p.next()
	return true
}

// keyword is next, in lower case.
func (p *parser) keyword() string { return strings.ToLower(p.next()) }

func (p *parser) expect(text string) {
	if !p.accept(text) {
		p.unexpected(strconv.Quote(text))
	}
}

// since returns the text that was consumed from start on.
func (p *parser) since(start int) string { return p.query[start:max(start, p.lastEnd)] }

func (p *parser) name() string {
	if !isName(p.token.text) {
		p.unexpected("a label's name")
	}
	return p.next()
}

// names parses a list in parentheses.
func (p *parser) names() (names []string) {
	p.expect("(")
	for more := !p.at(")"); more; more = p.accept(",") && !p.at(")") {
		names = append(names, p.name())
	}
	p.expect(")")
	slices.Sort(names)
	return slices.Compact(names)
}

func (p *parser) text() string {
	if p.token.kind != tokenString {
		p.unexpected("a quoted string")
	}
	s, err := strconv.Unquote(p.token.text)
	if err != nil {
		p.fail("the string %.40s is not closed or has a bad escape; between backticks none is needed", p.token.text)
	}
	p.next()
	return s
}

func (p *parser) sign() float64 {
	if p.accept("-") {
		return -1
	}
	p.accept("+")
	return 1
}

func (p *parser) number() float64 {
	sign := p.sign()
	v, err := strconv.ParseFloat(p.token.text, 64)
	if err != nil {
		p.unexpected("a number")
	}
	p.next()
	return sign * v
}

func (p *parser) duration() time.Duration {
	d, err := ParseDuration(p.token.text)
	if err != nil || d > maxDuration {
		p.unexpected("a duration of at most 100 years, such as 5m")
	}
	p.next()
	return d
}

// compiled takes what came of counting or compiling a regular expression.
func (p *parser) compiled(err error) {
	if refusal.Of(err) == refusal.Invalid {
		p.fail("%v", err)
	} else if err != nil {
		p.stop(err)
	}
}

func (p *parser) regexp(expr string) *regex.Regexp {
	re, err := p.regexps.Compile(expr)
	p.compiled(err)
	return re
}

func (p *parser) search(expr string) *regex.Search {
	s, err := p.regexps.Search(expr)
	p.compiled(err)
	return s
}

// template parses the text of one.
func (p *parser) template() string {
	p.templates++
	p.within(p.templates, maxTemplates, "templates")
	return p.text()
}

var matchTypes = map[string]labels.MatchType{
	"=": labels.MatchEqual, "!=": labels.MatchNotEqual, "=~": labels.MatchRegexp, "!~": labels.MatchNotRegexp,
}

// matcher parses what follows a label's name.
func (p *parser) matcher(name string) *regex.Matcher {
	kind, ok := matchTypes[p.token.text]
	if !ok {
		p.unexpected("one of = != =~ !~")
	}
	p.next()
	m, err := p.regexps.Matcher(kind, name, p.text())
	p.compiled(err)
	return m
}
