package syntax

import (
	"strconv"
	"strings"
	"time"
	"unicode"

	"github.com/dustin/go-humanize"
	"github.com/prometheus/common/model"
)

type tokenKind uint8

const (
	tokenEnd      tokenKind = iota
	tokenWord               // a name, a keyword or a --flag
	tokenString             // with its quotes
	tokenQuantity           // a number, a duration or a size
	tokenSymbol
)

type token struct {
	kind tokenKind
	text string
	pos  int
}

var twoByteSymbols = []string{"|=", "|~", "|>", "!=", "!~", "!>", "=~", "==", ">=", "<="}

// lex returns the first token of query at or after pos. What it does not know
// becomes a symbol, for the parser to refuse.
func lex(query string, pos int) token {
	rest := skipBlank(query[pos:])
	kind, n := tokenSymbol, 1
	switch {
	case rest == "":
		kind, n = tokenEnd, 0
	case !isDigit(rest[0]) && nameLength(rest) > 0:
		kind, n = tokenWord, nameLength(rest)
	case len(rest) > 2 && rest[:2] == "--" && isLetter(rest[2]):
		kind, n = tokenWord, span(rest, 2, "-")
	case isDigit(rest[0]) || len(rest) > 1 && rest[0] == '.' && isDigit(rest[1]):
		kind, n = tokenQuantity, span(rest, 1, ".µμ")
		if n+1 < len(rest) && rest[n-1]|0x20 == 'e' && (rest[n] == '-' || rest[n] == '+') && isDigit(rest[n+1]) {
			n = span(rest, n+1, "")
		}
	case rest[0] == '"' || rest[0] == '`':
		kind, n = tokenString, quotedLength(rest)
	default:
		for _, symbol := range twoByteSymbols {
			if strings.HasPrefix(rest, symbol) {
				n = 2
			}
		}
	}
	return token{kind, rest[:n], len(query) - len(rest)}
}

func skipBlank(s string) string {
	for {
		if s = strings.TrimLeft(s, " \t\r\n"); !strings.HasPrefix(s, "#") {
			return s
		}
		_, s, _ = strings.Cut(s, "\n")
	}
}

// span returns where the run of letters, digits and extra bytes from i ends.
func span(s string, i int, extra string) int {
	for i < len(s) && (isLetter(s[i]) || isDigit(s[i]) || strings.IndexByte(extra, s[i]) >= 0) {
		i++
	}
	return i
}

func quotedLength(s string) int {
	for i := 1; i < len(s); i++ {
		if s[i] == s[0] {
			return i + 1
		}
		if s[i] == '\\' && s[0] == '"' {
			i++
		}
	}
	return len(s)
}

func isLetter(c byte) bool { return c == '_' || 'a' <= c|0x20 && c|0x20 <= 'z' }

func isDigit(c byte) bool { return '0' <= c && c <= '9' }

// IsLabelName reports whether a name is one that Loki allows, as those of streams' labels and of parsed labels are.
func IsLabelName(s string) bool { return s != "" && isLetter(s[0]) && span(s, 1, "") == len(s) }

// isName reports whether a query can spell a name. That of metadata may be in any script.
func isName(s string) bool { return s != "" && !isDigit(s[0]) && nameLength(s) == len(s) }

// InName reports whether a character can be part of such a name.
func InName(c rune) bool {
	return c == '_' || unicode.IsLetter(c) || unicode.IsNumber(c) || unicode.IsMark(c)
}

func nameLength(s string) int { return len(s) - len(strings.TrimLeftFunc(s, InName)) }

// ParseDuration reads a duration as Go writes it (1.5s) or as Prometheus does (2d).
func ParseDuration(s string) (time.Duration, error) {
	d, err := time.ParseDuration(s)
	if err != nil {
		if long, err := model.ParseDuration(s); err == nil {
			return time.Duration(long), nil
		}
	}
	return d, err
}

// Read converts text in this unit to a number.
func (u Unit) Read(s string) (float64, error) {
	switch u {
	case Seconds:
		d, err := ParseDuration(s)
		return d.Seconds(), err
	case Bytes:
		n, err := humanize.ParseBytes(s)
		return float64(n), err
	default:
		return strconv.ParseFloat(s, 64)
	}
}
