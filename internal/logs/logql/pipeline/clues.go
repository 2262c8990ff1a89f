package pipeline

import (
	"bytes"
	"slices"
	"strconv"
	"strings"

	"pail/internal/logs/logql/syntax"
)

// Clue says that a row is of no use unless its line has one of some texts.
type Clue struct {
	Texts []string
	// AnyCase says that they are ASCII in lower case, and stand for any case. It says nothing of a line that FoldsOddly.
	AnyCase bool
	// Field, unless it is empty, is the label whose value has the text. The
	// clue says nothing of a row that was stored with that label, or whose line HidesText.
	Field string
}

// RulesOut reports whether the clue shows a line to be of no use, in a row that was not stored with its Field.
func (c Clue) RulesOut(line []byte) bool {
	if c.Field != "" && HidesText(line) || c.AnyCase && FoldsOddly(line) {
		return false
	}
	if c.AnyCase {
		line = bytes.ToLower(line)
	}
	return !slices.ContainsFunc(c.Texts, func(text string) bool { return bytes.Contains(line, []byte(text)) })
}

const maxTexts = 32

// FoldsOddly reports whether text has a letter outside ASCII that is another case of one inside.
func FoldsOddly(text []byte) bool {
	return bytes.Contains(text, []byte("\u017f")) || bytes.Contains(text, []byte("\u212a"))
}

// isPlain reports whether a character is one that no encoder has reason to escape.
func isPlain(c rune) bool {
	return c < 0x80 && (isLetter(byte(c)) || isDecimal(byte(c)) || strings.ContainsRune("-.: ", c))
}

// HidesText reports whether text may have an escape for a plain character.
func HidesText(text []byte) bool {
	for {
		_, rest, _ := bytes.Cut(text, []byte(`\`))
		if len(rest) == 0 {
			return false
		}
		if rest[0] == 'x' || rest[0] == 'U' || isDecimal(rest[0]) {
			return true
		}
		if rest[0] == 'u' && len(rest) >= len("u0000") {
			if c, err := strconv.ParseUint(view(rest[1:len("u0000")]), 16, 16); err == nil && isPlain(rune(c)) {
				return true
			}
		}
		text = rest
	}
}

func (p *Pipeline) noteClue(c Clue) {
	if len(c.Texts) > 0 && len(c.Texts) <= maxTexts && !slices.Contains(c.Texts, "") && len(p.Clues) < maxHints {
		p.Clues = append(p.Clues, c)
	}
}

// noteField notes that a label which parsers may have set must have a value.
func (p *Pipeline) noteField(name, value string) {
	p.noteClue(Clue{Field: name, Texts: []string{longest(strings.FieldsFunc(value, func(c rune) bool { return !isPlain(c) }))}})
}

// noteTerms notes that a line must match one of some terms, given the substrings that each requires.
func (p *Pipeline) noteTerms(terms []syntax.Term, required [][]string) {
	var c Clue
	for i, term := range terms {
		if term.Kind == syntax.Regexp && len(term.Search.OneOf) > 0 {
			c.Texts = append(c.Texts, term.Search.OneOf...)
			c.AnyCase = c.AnyCase || term.Search.AnyCase
		} else {
			c.Texts = append(c.Texts, longest(required[i]))
		}
	}
	if len(terms) == 1 {
		p.noteContains(required[0])
	}
	for i := 0; i < len(c.Texts) && c.AnyCase; i++ {
		c.Texts[i] = strings.ToLower(longest(strings.FieldsFunc(c.Texts[i], func(c rune) bool { return c >= 0x80 })))
	}
	if len(c.Texts) > 1 || c.AnyCase {
		p.noteClue(c)
	}
}

func longest(texts []string) (found string) {
	for _, text := range texts {
		if len(text) > len(found) {
			found = text
		}
	}
	return found
}
