package signal

import (
	"context"
	"regexp"
	"slices"
	"strings"
	"unicode/utf8"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql/parser"
	"github.com/prometheus/prometheus/util/strutil"

	"pail/internal/base/refusal"
	"pail/internal/base/wire"
	"pail/internal/sched/regex"
)

// A read can be narrowed to some of a tenant's rows. The other rows then do not exist for it.
//
// The API puts the Narrowing into the Query, every scan carries it to its shard, and the signal finds it in View.Only.
// So code that works on the replies of scans cannot see too much. Code that keeps those replies for other queries
// must keep them under the Narrowing's Key, and a scan must not answer from a summary that counts other rows.

// Matcher is a condition on one label. A row that lacks the label has the empty value, as in Prometheus.
// OTLP's k8s.pod.name is stored as k8s_pod_name in some signals, so a row that lacks a name is first asked for its PlainName.
type Matcher struct {
	Type        labels.MatchType
	Name, Value string
}

// Selector takes the rows that pass all its matchers.
type Selector []Matcher

// Union takes the rows that any of its selectors takes.
type Union []Selector

// Narrowing takes the rows that all its unions take. So an empty one takes every row.
type Narrowing []Union

// SenderLabels tell apart those who send one series. They are not stored as its other labels are.
var SenderLabels = [...]string{"__replica__", "otel_scope_name", "otel_sender_id", "prometheus_replica"}

var selectorParser = parser.NewParser(parser.Options{})

// ParseSelector reads a selector such as {team="web"}, and counts its regular expressions in budget before it compiles them.
func ParseSelector(text string, budget *regex.Budget) (Selector, error) {
	lexer := parser.Lex(text)
	var before, token parser.Item
	for lexer.NextItem(&token); token.Typ != parser.EOF && token.Typ != parser.ERROR; lexer.NextItem(&token) {
		if token.Typ == parser.COMMENT {
			continue
		}
		if token.Typ == parser.STRING && (before.Typ == parser.EQL_REGEX || before.Typ == parser.NEQ_REGEX) {
			expr, _ := strutil.Unquote(token.Val) // the parser reports what is malformed
			if err := budget.Add(expr); err != nil {
				return nil, err
			}
		}
		before = token
	}
	if !strings.Contains(text, "{") { // PromQL would take a lone word for a metric's name
		return nil, refusal.Invalid.Errorf(`%.200q is not a selector such as {team="web"}: it must be in braces`, text)
	}
	matchers, err := selectorParser.ParseMetricSelector(text)
	if err != nil {
		return nil, refusal.Invalid.Errorf(`%.200q is not a selector such as {team="web"}: %.200s`, text, err)
	}
	selector := make(Selector, len(matchers))
	for i, m := range matchers {
		if m.Name == "" || m.Name == TenantLabel {
			return nil, refusal.Invalid.Errorf("the selector %.200s cannot choose by the label %q, which no row has", text, m.Name)
		}
		if slices.Contains(SenderLabels[:], PlainName(m.Name)) {
			return nil, refusal.Invalid.Errorf("the selector %.200s cannot choose by the label %q, since a series is read from all its senders", text, m.Name)
		}
		selector[i] = Matcher{m.Type, m.Name, m.Value}
	}
	return selector, nil
}

// String is the same for all orders and spellings of the same matchers.
func (s Selector) String() string {
	texts := make([]string, len(s))
	for i, m := range s {
		texts[i] = (&labels.Matcher{Type: m.Type, Name: m.Name, Value: m.Value}).String()
	}
	slices.Sort(texts)
	return "{" + strings.Join(slices.Compact(texts), ", ") + "}"
}

// ParseUnion is ParseSelector for several.
func ParseUnion(texts []string, budget *regex.Budget) (union Union, err error) {
	union = make(Union, len(texts))
	for i := 0; i < len(texts) && err == nil; i++ {
		union[i], err = ParseSelector(texts[i], budget)
	}
	return union, err
}

// Key is equal for two narrowings only if they take the same rows. It is empty if n is, and DecodeNarrowing reads it.
func (n Narrowing) Key() string {
	if len(n) == 0 {
		return ""
	}
	var w wire.Writer
	wire.WriteList(&w, n, func(union Union, w *wire.Writer) {
		wire.WriteList(w, union, func(selector Selector, w *wire.Writer) {
			wire.WriteList(w, selector, func(m Matcher, w *wire.Writer) {
				w.Byte(byte(m.Type))
				w.Text(m.Name)
				w.Text(m.Value)
			})
		})
	})
	return string(w.B)
}

// DecodeNarrowing reads a Key that is not empty.
func DecodeNarrowing(r *wire.Reader) Narrowing {
	return wire.ReadList(r, func(r *wire.Reader) Union {
		return wire.ReadList(r, func(r *wire.Reader) Selector {
			return wire.ReadList(r, func(r *wire.Reader) Matcher {
				m := Matcher{labels.MatchType(r.Byte()), r.Text(), r.Text()}
				if m.Type > labels.MatchNotRegexp {
					r.Fail()
				}
				return m
			})
		})
	})
}

// Filter is a compiled Narrowing. A nil one admits every row. It is safe for concurrent use.
type Filter struct {
	unions [][][]*regex.Matcher
	key    string
	// plain has the PlainName of each name that is not its own. No index can judge a matcher of such a name.
	plain map[string]string
}

// Compile returns nil if n is empty. The context's task pays for the regular expressions.
func (n Narrowing) Compile(ctx context.Context) (*Filter, error) {
	if len(n) == 0 {
		return nil, nil
	}
	budget := regex.OfTask(ctx)
	f := &Filter{unions: make([][][]*regex.Matcher, len(n)), key: n.Key(), plain: map[string]string{}}
	for i, union := range n {
		f.unions[i] = make([][]*regex.Matcher, len(union))
		for j, selector := range union {
			for _, m := range selector {
				compiled, err := budget.Matcher(m.Type, m.Name, m.Value)
				if err != nil {
					return nil, err
				}
				f.unions[i][j] = append(f.unions[i][j], compiled)
				if plain := PlainName(m.Name); plain != m.Name {
					f.plain[m.Name] = plain
				}
			}
		}
		if name, values := valuesOfOneLabel(f.unions[i]); values != nil {
			joined, err := budget.Matcher(labels.MatchRegexp, name, strings.Join(values, "|"))
			if err != nil {
				return nil, err
			}
			f.unions[i] = [][]*regex.Matcher{{joined}}
		}
	}
	return f, nil
}

// valuesOfOneLabel returns the values, as regular expressions, if several selectors only list some of one label. So do those of a person in several teams.
func valuesOfOneLabel(union [][]*regex.Matcher) (name string, quoted []string) {
	for _, selector := range union {
		if len(union) == 1 || len(selector) != 1 || selector[0].Name != union[0][0].Name || selector[0].Only() == nil {
			return "", nil
		}
		name = selector[0].Name
		for _, value := range selector[0].Only() {
			if strings.ContainsRune(value, utf8.RuneError) { // which an expression cannot tell from other bytes
				return "", nil
			}
			quoted = append(quoted, regexp.QuoteMeta(value))
		}
	}
	return name, quoted
}

// Key is that of the Narrowing.
func (f *Filter) Key() string {
	if f == nil {
		return ""
	}
	return f.key
}

// Required returns matchers that every admitted row passes, so that a scan can use its indexes and its shortcuts.
// If they are enough, no other row passes them all, and it need not ask Admits.
func (f *Filter) Required() (matchers []*regex.Matcher, enough bool) {
	enough = len(f.plain) == 0
	for _, union := range f.unions {
		if len(union) == 1 {
			matchers = append(matchers, union[0]...)
		} else {
			enough = false
		}
	}
	return slices.DeleteFunc(matchers, func(m *regex.Matcher) bool { return f.plain[m.Name] != "" }), enough
}

// Alternatives returns selectors of which a row that passes Required must pass one, and need pass no more. It is nil if there are none such.
func (f *Filter) Alternatives() (selectors [][]*regex.Matcher) {
	if len(f.plain) > 0 {
		return nil
	}
	for _, union := range f.unions {
		if len(union) == 1 {
			continue
		}
		if selectors != nil {
			return nil
		}
		selectors = union
	}
	return selectors
}

// Admits reports whether f takes a row that has these labels.
func (f *Filter) Admits(ctx context.Context, valueOf func(name string) string) (bool, error) {
	if f == nil {
		return true, nil
	}
	for _, union := range f.unions {
		taken := false
		for i := 0; i < len(union) && !taken; i++ {
			taken = true
			for j := 0; j < len(union[i]) && taken; j++ {
				m := union[i][j]
				value := valueOf(m.Name)
				if plain, differs := f.plain[m.Name]; differs && value == "" {
					value = valueOf(plain)
				}
				var err error
				if taken, err = m.Matches(ctx, value); err != nil {
					return false, err
				}
			}
		}
		if !taken {
			return false, nil
		}
	}
	return true, nil
}
