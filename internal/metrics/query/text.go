package query

import (
	"fmt"
	"iter"
	"strings"
	"unicode"
	"unicode/utf8"

	"github.com/prometheus/prometheus/promql/parser"
	"github.com/prometheus/prometheus/promql/parser/posrange"
)

// Tokens yields the tokens that Parser finds in a text, without its comments.
// They end at the first thing that is no token, as the parser does.
func Tokens(text string) iter.Seq[parser.Item] {
	return func(yield func(parser.Item) bool) {
		lexer := parser.Lex(withPlainNames(text))
		var item parser.Item
		for {
			lexer.NextItem(&item)
			switch item.Typ {
			case parser.EOF, parser.ERROR:
				return
			case parser.COMMENT:
				continue
			}
			item.Val = text[item.Pos:][:len(item.Val)]
			if !yield(item) {
				return
			}
		}
	}
}

// withPlainNames replaces, byte for byte, the dots and the letters beyond ASCII in what
// looks like a name. Parser takes those, but the lexer that Prometheus exports stops at them.
func withPlainNames(text string) string {
	plain := []byte(text)
	inName := false
	for i, r := range text {
		switch {
		case r == '.' && inName:
			plain[i] = '0' // which also suits a number, as in a[5m:.5]
		case r >= utf8.RuneSelf && unicode.IsLetter(r):
			copy(plain[i:], "____"[:utf8.RuneLen(r)])
			inName = true
		case unicode.IsLetter(r) || r == '_' || r == ':':
			inName = true
		case r < '0' || r > '9':
			inName = false
		}
	}
	return string(plain)
}

// excerpt is an aggregation as a query of its own, so that a piece parses and compiles only what it needs.
type excerpt struct {
	text string
	// Where the aggregation begins in text, and where in the whole query.
	from, to position
}

// position is as PromQL's annotations give it. Both numbers count from 1.
type position struct{ line, column int }

func positionOf(text string, at int) position {
	before := text[:at]
	return position{strings.Count(before, "\n") + 1, at - strings.LastIndexByte(before, '\n')}
}

// excerpt cuts a out of its query, whose tokens are given.
func (a *aggregation) excerpt(tokens []parser.Item) excerpt {
	// The engine decides from what surrounds a selector whether it reads the buckets of histograms.
	// A piece evaluates only the aggregation, and this call makes it decide as the whole query does.
	call := "histogram_stddev("
	if a.selector.SkipHistogramBuckets {
		call = "histogram_count("
	}
	start := a.expr.PosRange.Start
	return excerpt{
		text: call + a.query.Text[start:endOfAggregation(tokens, start)] + ")",
		from: positionOf(call, len(call)),
		to:   positionOf(a.query.Text, int(start)),
	}
}

// endOfAggregation returns where the aggregation that begins at start ends. The
// parser's own end can be misled by a parenthesis in a comment.
func endOfAggregation(tokens []parser.Item, start posrange.Pos) (end posrange.Pos) {
	depth := 0
	for _, token := range tokens {
		switch {
		case token.Pos <= start:
		case token.Typ == parser.LEFT_PAREN:
			depth++
		case depth == 0 && token.Typ != parser.BY && token.Typ != parser.WITHOUT:
			return end
		case token.Typ == parser.RIGHT_PAREN:
			depth--
			end = token.Pos + 1
		}
	}
	return end
}

// relocate makes notes about the excerpt point into the whole query.
func (x excerpt) relocate(notes []string) {
	for i, note := range notes {
		text := withoutPosition(note)
		var at position
		if _, err := fmt.Sscanf(note[len(text):], " (%d:%d)", &at.line, &at.column); err != nil {
			continue
		}
		if at.line == x.from.line {
			at.column += x.to.column - x.from.column
		}
		at.line += x.to.line - x.from.line
		notes[i] = fmt.Sprintf("%s (%d:%d)", text, at.line, at.column)
	}
}
