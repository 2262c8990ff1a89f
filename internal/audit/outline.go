package audit

import "strings"

// Outline returns the start of a query in PromQL, LogQL or TraceQL, with a ? for each string, and without its comments.
// People search for a password before they delete it, and no deletion reaches an event. Only a service's name stays, since usage has it anyway.
func Outline(query string) string {
	rest := query[:min(len(query), maxText)]
	var out strings.Builder
	out.Grow(len(rest))
	for {
		i := strings.IndexAny(rest, "\"'`#/")
		if i < 0 {
			out.WriteString(rest)
			return out.String()
		}
		before := rest[:i]
		out.WriteString(before)
		switch rest = rest[i:]; {
		case rest[0] == '#' || strings.HasPrefix(rest, "//"):
			_, rest, _ = strings.Cut(rest, "\n")
			out.WriteByte(' ')
		case strings.HasPrefix(rest, "/*"):
			_, rest, _ = strings.Cut(rest[2:], "*/")
			out.WriteByte(' ')
		case rest[0] == '/':
			rest = rest[1:]
			out.WriteByte('/')
		default:
			kept, length := "?", stringLength(rest)
			if selectsService(before) {
				kept = rest[:length]
			}
			rest = rest[length:]
			out.WriteString(kept)
		}
	}
}

// stringLength measures the string with which a text begins. One that is not closed takes all of it.
func stringLength(text string) int {
	quote := text[0]
	for i := 1; i < len(text); i++ {
		if text[i] == quote {
			return i + 1
		}
		if text[i] == '\\' && quote != '`' {
			i++
		}
	}
	return len(text)
}

// selectsService reports whether the string that follows a text is a service's name.
func selectsService(text string) bool {
	text, equals := strings.CutSuffix(strings.TrimRight(text, " "), "=")
	text = strings.TrimRight(text, " ")
	name := text[strings.LastIndexAny(text, "{, ")+1:]
	return equals && (name == "job" || name == "service_name" || name == "resource.service.name")
}
