package regex

import (
	"context"
	"maps"
	"regexp/syntax"
	"slices"
	"strings"

	"github.com/prometheus/prometheus/model/labels"

	"pail/internal/sched"
)

const (
	// maxGlobs is how many are tried in turn, in place of a program.
	maxGlobs = 32
	// maxListed is the most values that Only lists.
	maxListed = 256
	// shortValue is the longest that is compared without a look at the context.
	shortValue = 256
)

// Matcher tests a label's value. Prometheus's own cannot be stopped, and is wrong about
// some expressions that fold case. A Matcher is safe for concurrent use.
type Matcher struct {
	Type        labels.MatchType
	Name, Value string

	// An expression has either a program, or words and globs.
	program *Regexp
	words   map[string]bool
	globs   []glob
}

// Matcher makes a matcher, and counts and compiles its expression if it has one.
func (b *Budget) Matcher(kind labels.MatchType, name, value string) (*Matcher, error) {
	m := &Matcher{Type: kind, Name: name, Value: value}
	tree, err := b.spellOut(m)
	if err == nil && tree != nil {
		m.program, err = b.compileTest("^(?s:", value, ")$", tree)
	}
	return m, err
}

// From returns the Matcher for one of Prometheus's, whose expression a Budget has been given to Add.
func From(m *labels.Matcher) (*Matcher, error) { return counted().Matcher(m.Type, m.Name, m.Value) }

// spellOut counts a matcher's expression, and sets its words and globs. If it needs a program instead, it returns its tree.
func (b *Budget) spellOut(m *Matcher) (*syntax.Regexp, error) {
	if m.Type == labels.MatchEqual || m.Type == labels.MatchNotEqual {
		return nil, nil
	}
	if isPlainList(m.Value) {
		if err := b.add(len(m.Value) / 2); err != nil {
			return nil, err
		}
		m.words = map[string]bool{}
		for word := range strings.SplitSeq(m.Value, "|") {
			m.words[word] = true
		}
		return nil, nil
	}
	tree, err := b.parse(m.Value, syntax.DotNL)
	if err != nil || m.setWords(spell(m.Value, withoutAnchors(tree))) {
		return nil, err
	}
	return tree, nil
}

// withoutAnchors leaves out a first ^ and a last $, which say nothing where the whole text must match.
func withoutAnchors(tree *syntax.Regexp) *syntax.Regexp {
	if tree.Op != syntax.OpConcat {
		return tree
	}
	parts := tree.Sub
	if parts[0].Op == syntax.OpBeginText {
		parts = parts[1:]
	}
	if n := len(parts); n > 0 && parts[n-1].Op == syntax.OpEndText {
		parts = parts[:n-1]
	}
	return &syntax.Regexp{Op: syntax.OpConcat, Sub: parts}
}

// setWords reports whether what an expression spells can stand for it.
func (m *Matcher) setWords(spelled []string) bool {
	words := make(map[string]bool, len(spelled))
	var globs []glob
	for _, word := range spelled {
		switch {
		case !strings.Contains(word, anyText):
			words[word] = true
		case len(globs) == maxGlobs, strings.Contains(word, anyText+oneByte): // which may end inside a character
			return false
		default:
			globs = append(globs, strings.Split(word, anyText))
		}
	}
	m.words = words
	m.globs = globs
	return spelled != nil
}

// Matches reports whether a value passes. That of a label which is absent is empty.
func (m *Matcher) Matches(ctx context.Context, value string) (found bool, err error) {
	switch {
	case m.Type == labels.MatchEqual || m.Type == labels.MatchNotEqual:
		return (value == m.Value) == (m.Type == labels.MatchEqual), nil
	case m.program != nil:
		found, err = m.program.Match(ctx, value)
	default:
		found = m.words[value] || slices.ContainsFunc(m.globs, func(g glob) bool { return g.matches(value) })
		if len(value) > shortValue || len(m.globs) > 1 {
			err = sched.Yield(ctx)
		}
	}
	return err == nil && found == (m.Type == labels.MatchRegexp), err
}

// MayMatch is Matches if that is quick, and otherwise true.
func (m *Matcher) MayMatch(value string) bool {
	const maxSteps = 1 << 14
	steps := len(m.globs)
	if m.program != nil {
		steps = m.program.steps
	}
	if steps*(1+len(value)) > maxSteps {
		return true
	}
	matches, _ := m.Matches(context.Background(), value) // which neither ends nor lacks memory
	return matches
}

// Only is Matcher.Only for a matcher that has been counted. It compiles no program.
func Only(given *labels.Matcher) []string {
	if given.Type != labels.MatchEqual && given.Type != labels.MatchRegexp {
		return nil
	}
	m := &Matcher{Type: given.Type, Value: given.Value}
	if _, err := counted().spellOut(m); err != nil {
		return nil
	}
	return m.Only()
}

// Only returns, in order, the values that can pass, or nil if they are too many to list.
func (m *Matcher) Only() []string {
	switch {
	case m.Type == labels.MatchEqual:
		return []string{m.Value}
	case m.Type == labels.MatchRegexp && len(m.globs) == 0 && len(m.words) <= maxListed:
		return slices.Sorted(maps.Keys(m.words))
	}
	return nil
}

func (m *Matcher) String() string {
	return (&labels.Matcher{Type: m.Type, Name: m.Name, Value: m.Value}).String()
}
