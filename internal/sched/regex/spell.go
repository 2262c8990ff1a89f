package regex

import (
	"regexp/syntax"
	"strings"
	"unicode"
	"unicode/utf8"
)

// Most expressions are a few words, perhaps with gaps in them, and need no program. Gaps
// are spelled with bytes that UTF-8 never has.
const (
	anyText = "\xff" // .*
	oneByte = "\xfe" // before anyText, it makes that .+
)

// isPlainList reports whether an expression is only words with bars between them.
func isPlainList(expr string) bool { return !strings.ContainsAny(expr, `\.+*?()[]{}^$`) }

// speller lists all that an expression matches, within some bytes of work.
type speller struct{ room int }

// spell returns every text that tree, the tree of expr, matches as a whole. It
// returns nil if they are too many, or if that depends on what is around them.
func spell(expr string, tree *syntax.Regexp) []string {
	s := speller{room: 32*len(expr) + 2048}
	return s.spell(tree)
}

func (s *speller) spell(re *syntax.Regexp) []string {
	switch re.Op {
	case syntax.OpEmptyMatch:
		return []string{""}
	case syntax.OpLiteral:
		return s.literal(re)
	case syntax.OpCharClass:
		return s.class(re.Rune)
	case syntax.OpCapture, syntax.OpConcat:
		words := []string{""}
		for i := 0; i < len(re.Sub) && words != nil; i++ {
			words = s.join(words, s.spell(re.Sub[i]))
		}
		return words
	case syntax.OpAlternate:
		return s.either(nil, re.Sub)
	case syntax.OpQuest:
		return s.either([]string{""}, re.Sub)
	case syntax.OpStar:
		return gap(re, anyText)
	case syntax.OpPlus:
		return gap(re, oneByte+anyText)
	}
	return nil
}

func gap(re *syntax.Regexp, spelling string) []string {
	if re.Sub[0].Op != syntax.OpAnyChar {
		return nil
	}
	return []string{spelling}
}

func (s *speller) either(words []string, choices []*syntax.Regexp) []string {
	for _, choice := range choices {
		more := s.spell(choice)
		if more == nil {
			return nil
		}
		words = append(words, more...)
	}
	return words
}

func (s *speller) literal(re *syntax.Regexp) []string {
	if re.Flags&syntax.FoldCase == 0 {
		return s.word(string(re.Rune))
	}
	words := []string{""}
	for i := 0; i < len(re.Rune) && words != nil; i++ {
		c := re.Rune[i]
		cases := []rune{c, c}
		for other := unicode.SimpleFold(c); other != c; other = unicode.SimpleFold(other) {
			cases = append(cases, other, other)
		}
		words = s.join(words, s.class(cases))
	}
	return words
}

// class takes the first and the last character of each range.
func (s *speller) class(ranges []rune) (words []string) {
	for i := 0; i < len(ranges); i += 2 {
		if int(ranges[i+1]-ranges[i]) > s.room {
			return nil
		}
		for c := ranges[i]; c <= ranges[i+1]; c++ {
			word := s.word(string(c))
			if word == nil {
				return nil
			}
			words = append(words, word...)
		}
	}
	return words
}

// word refuses the replacement character, which also matches bytes that are not UTF-8.
func (s *speller) word(text string) []string {
	if strings.ContainsRune(text, utf8.RuneError) || !s.take(text) {
		return nil
	}
	return []string{text}
}

// join returns each beginning with each end.
func (s *speller) join(beginnings, ends []string) (words []string) {
	if len(beginnings) == 1 && beginnings[0] == "" {
		return ends
	}
	for _, beginning := range beginnings {
		for _, end := range ends {
			word := beginning + end
			if !s.take(word) {
				return nil
			}
			words = append(words, word)
		}
	}
	return words
}

func (s *speller) take(word string) bool {
	const headerBytes = 16
	s.room -= headerBytes + len(word)
	return s.room >= 0
}

// glob is the parts of a word that lie around its gaps.
type glob []string

func (g glob) matches(text string) bool {
	last := len(g) - 1
	for i, part := range g[:last] {
		part, needsMore := strings.CutSuffix(part, oneByte)
		var found bool
		if i == 0 {
			text, found = strings.CutPrefix(text, part)
		} else {
			_, text, found = strings.Cut(text, part)
		}
		if !found || needsMore && text == "" {
			return false
		}
		if needsMore {
			text = text[1:]
		}
	}
	return strings.HasSuffix(text, g[last])
}
