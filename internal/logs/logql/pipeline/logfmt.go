package pipeline

import (
	"strings"

	"github.com/buger/jsonparser"

	"pail/internal/logs/logql/syntax"
)

func logfmtParser(s *syntax.Logfmt) stage {
	return func(r *Row) bool {
		for rest := skipSpace(r.Line); rest != "" && r.work(nameWork*len(s.Fields)); rest = skipSpace(rest) {
			var key, value, problem string
			key, value, rest, problem = r.logfmtPair(rest)
			switch {
			case problem != "" && s.Strict:
				r.mark("LogfmtParserErr", problem)
				return true
			case problem != "" || value == "" && !s.KeepEmpty:
			case len(s.Fields) == 0:
				r.extract(r.labelName("", key), value)
			default:
				for _, field := range s.Fields {
					if field.Path == key {
						r.extract(field.Label, value)
					}
				}
			}
		}
		return true
	}
}

func skipSpace(s string) string {
	for s != "" && s[0] <= ' ' {
		s = s[1:]
	}
	return s
}

func cutWord(s string) (word, rest string) {
	i := 0
	for i < len(s) && s[i] > ' ' {
		i++
	}
	return s[:i], s[i:]
}

// logfmtPair reads the key, key=value or key="value" that s begins with.
func (r *Row) logfmtPair(s string) (key, value, rest, problem string) {
	i := 0
	for i < len(s) && s[i] > ' ' && s[i] != '=' && s[i] != '"' {
		i++
	}
	key, rest = s[:i], s[i:]
	if i == 0 || strings.HasPrefix(rest, `"`) {
		_, rest = cutWord(rest)
		return "", "", rest, "a key is empty or has a quote in it"
	}
	if !strings.HasPrefix(rest, `="`) {
		value, rest = cutWord(strings.TrimPrefix(rest, "="))
		return key, value, rest, ""
	}
	for end := 2; end < len(rest); end++ {
		switch rest[end] {
		case '\\':
			end++
		case '"':
			return key, r.jsonText(readOnly(rest[2:end]), jsonparser.String), rest[end+1:], ""
		}
	}
	return "", "", "", "a quoted value is not closed"
}
