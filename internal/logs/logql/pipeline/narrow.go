package pipeline

import (
	"slices"
	"strings"

	"github.com/buger/jsonparser"

	"pail/internal/logs/logql/syntax"
)

// RunNarrow is Run, but a parser may leave out the labels that are not among Reads.
func (p *Pipeline) RunNarrow(r *Row) bool {
	// A longer line, or a second parser, could pass maxLabels, which is an error however few are read.
	if p.CanNarrow() && len(r.Line) < 2*maxLabels {
		r.narrow = p
	}
	kept := p.Run(r)
	r.narrow = nil
	return kept
}

// CanNarrow reports whether RunNarrow saves anything.
func (p *Pipeline) CanNarrow() bool { return p.parsers == 1 && !p.ReadsAll }

// needs reports whether a parser must extract a label.
func (r *Row) needs(name string) bool {
	return r.narrow == nil || r.narrow.ReadsAll || slices.Contains(r.narrow.Reads, name) || name == ErrorLabel || name == DetailsLabel
}

// extractPlain is flatten for the commonest lines, at several times its speed: objects without arrays, other objects, or escapes in
// their keys. At anything else it reports false, having extracted what came before, as flatten will again.
func (r *Row) extractPlain(object string) bool {
	rest, isObject := strings.CutPrefix(object, "{")
	for isObject {
		key, after, isName := cutName(rest)
		isText := isName
		if !isName {
			key, after, isText = cutText(skipBlanks(rest))
		}
		if !isText || after == "" || after[0] != ':' {
			return false
		}
		if !isName && !syntax.IsLabelName(key) {
			if strings.Contains(key, `\`) {
				return false
			}
			key = r.labelName("", key)
		}
		after = skipBlanks(after[1:])
		var value string
		if value, rest, isText = cutText(after); !isText {
			value, rest = cutNumber(after)
		}
		if !isText && value == "" || rest == "" || rest[0] != ',' && rest[0] != '}' {
			return false
		}
		if r.needs(key) {
			r.extract(key, r.jsonText(readOnly(value), jsonparser.String))
		}
		if rest[0] == '}' {
			return true
		}
		rest = rest[1:]
	}
	return false
}

func skipBlanks(s string) string {
	for s != "" && s[0] == ' ' {
		s = s[1:]
	}
	return s
}

var inName = func() (inName [256]bool) {
	for c := range byte(128) {
		inName[c] = syntax.IsLabelName("a" + string(c))
	}
	return inName
}()

// cutName is cutText for a string that is a label's name, as most keys are.
func cutName(s string) (name, rest string, found bool) {
	end := 1
	for end < len(s) && inName[s[end]] {
		end++
	}
	if end == 1 || end == len(s) || s[0] != '"' || s[end] != '"' || isDecimal(s[1]) {
		return "", "", false
	}
	return s[1:end], s[end+1:], true
}

// cutText takes a JSON string from the front of s, and returns it without its quotes.
func cutText(s string) (text, rest string, found bool) {
	if s == "" || s[0] != '"' {
		return "", "", false
	}
	for end := 1; ; end++ {
		next := strings.IndexByte(s[end:], '"')
		if next < 0 {
			return "", "", false
		}
		end += next
		if s[end-1] != '\\' || (end-len(strings.TrimRight(s[:end], `\`)))%2 == 0 {
			return s[1:end], s[end+1:], true
		}
	}
}

// cutNumber takes a decimal number or a boolean from the front of s, or nothing.
func cutNumber(s string) (number, rest string) {
	end := 0
	for end < len(s) && (isDecimal(s[end]) || s[end] == '-' || s[end] == '.' && end > 0) {
		end++
	}
	for _, word := range [...]string{"true", "false"} {
		if end == 0 && strings.HasPrefix(s, word) {
			end = len(word)
		}
	}
	return s[:end], s[end:]
}
