package extreme

import (
	"fmt"
	"math"
	"math/rand/v2"
	"strings"
)

// Hostile draws queries and rule files that are short, mostly valid, and make as much work as
// they can. They name the metric m and the service a. Every size is drawn evenly over its magnitudes.
type Hostile struct{ *rand.Rand }

// Size returns a number from 1 to most.
func (h Hostile) Size(most int) int { return int(math.Pow(float64(most)+1, h.Float64())) }

// Pick returns one of the choices.
func (h Hostile) Pick(choices ...string) string { return choices[h.IntN(len(choices))] }

func (h Hostile) oneOf(makers ...func() string) string { return makers[h.IntN(len(makers))]() }

func (h Hostile) list(most int, between string, item func(i int) string) string {
	items := make([]string, h.Size(most))
	for i := range items {
		items[i] = item(i)
	}
	return strings.Join(items, between)
}

func (h Hostile) duration() string { return fmt.Sprint(h.Size(30*86400), "s") }

// Regexp returns a regular expression without quotes or backslashes.
func (h Hostile) Regexp() string {
	atom := h.Pick(".", "a", "a*", "(.?)", "(a|aa)", "[^x]", "(?i:ab)", "[[:alpha:]]+", "(?:.*)", "(?P<g>a?)")
	return h.oneOf(
		func() string { return strings.Repeat(atom, h.Size(5000)) },
		func() string { return strings.Repeat(fmt.Sprintf("(?:%s){%d}", atom, h.Size(1000)), h.Size(100)) },
		func() string {
			return h.list(5000, "|", func(i int) string { return fmt.Sprint("v", i, h.Pick("", ".*")) })
		},
		func() string { return atom + ".*" },
	)
}

// PromQL returns an expression of an instant vector.
func (h Hostile) PromQL() string { return h.vector(h.IntN(6)) }

func (h Hostile) selector() string {
	return h.oneOf(
		func() string { return h.Pick("m", `{__name__=~".+"}`, `{__name__="a.b"}`, "target_info") },
		func() string { return fmt.Sprintf(`{__name__=~".+", pad%s"%s"}`, h.Pick("=~", "!~"), h.Regexp()) },
	)
}

func (h Hostile) vector(depth int) string {
	if depth == 0 {
		return h.oneOf(h.selector, func() string { return "vector(time() % 977)" })
	}
	inner := h.vector(depth - 1)
	overTime := h.Pick("rate(", "sum_over_time(", "quantile_over_time(0.9, ", "changes(", "deriv(", "absent_over_time(")
	return h.oneOf(
		func() string { return overTime + h.selector() + "[" + h.duration() + "])" },
		func() string {
			return fmt.Sprintf("%s(%s)[%s:%ds]%s)", overTime, inner, h.duration(), h.Size(3600), h.Pick("", " @ end()"))
		},
		func() string {
			return h.Pick("sum(", "sum by (pad) (", "avg without (i) (", "topk(1e6, ", `count_values("v", `, "quantile(0.5, ",
				"sort(", "info(", "histogram_quantile(0.9, ", "timestamp(") + inner + ")"
		},
		func() string {
			return fmt.Sprintf(`label_replace(%s, "pad", "%s", "pad", "(%s)")`, inner, strings.Repeat("$1", h.Size(2000)), h.Regexp())
		},
		func() string {
			return fmt.Sprintf(`label_join(%s, "pad", "%s"%s)`, inner, strings.Repeat("-", h.Size(5000)), strings.Repeat(`, "pad"`, h.Size(500)))
		},
		func() string {
			operator := h.Pick("+", "or", "unless", "* on () group_left (v, pad)", "> bool ignoring (pad) group_right")
			return fmt.Sprintf("(%s) %s (%s)", inner, operator, h.vector(depth/2))
		},
		func() string {
			return strings.Repeat("sum("+inner+") + ", min(h.Size(200), 100_000/len(inner))) + "vector(1)"
		},
	)
}

func (h Hostile) streams() string {
	return h.oneOf(
		func() string { return h.Pick(`{service_name="a"}`, `{service_name=~".+"}`) },
		func() string { return fmt.Sprintf(`{service_name=~".+", pad!~"%s"}`, h.Regexp()) },
	)
}

// Lines returns a LogQL query for lines.
func (h Hostile) Lines() string {
	selector := h.streams()
	for range h.IntN(4) {
		selector += strings.Repeat(" "+h.stage(), h.Size(4)*h.Size(4))
	}
	return selector
}

func (h Hostile) stage() string {
	return h.oneOf(
		func() string {
			return h.Pick("| json", "| logfmt", "| unpack", "| decolorize", "| drop __error__", "| pattern `<a>a<b>`")
		},
		func() string { return fmt.Sprintf(`%s "%s"`, h.Pick("|~", "!~", "| pad !~"), h.Regexp()) },
		func() string { return fmt.Sprintf(`| regexp "(?P<a>.*)%s"`, h.Regexp()) },
		func() string {
			path := "k" + strings.Repeat(h.Pick("[0]", ".k"), h.Size(100))
			return "| json " + h.list(300, ",", func(i int) string { return fmt.Sprintf(`f%d="%s"`, i, h.Pick("k", path)) })
		},
		func() string { return "| line_format `" + h.template() + "`" },
		func() string {
			template := h.template()
			return "| label_format " + h.list(100, ",", func(i int) string { return fmt.Sprintf("l%d=`%s`", i, template) })
		},
	)
}

func (h Hostile) template() string {
	text := h.Pick("__line__", ".pad", `"a"`)
	for range h.IntN(5) {
		text = h.oneOf(
			func() string { return fmt.Sprintf("(repeat %d %s)", h.Size(1_000_000), text) },
			func() string { return fmt.Sprintf(`(replace "a" %s %s)`, text, text) },
			func() string { return fmt.Sprintf(`(regexReplaceAll "%s" %s "$0$0")`, h.Regexp(), text) },
			func() string { return fmt.Sprintf(`(printf "%%%ds" %s)`, h.Size(10_000_000), text) },
			func() string { return fmt.Sprintf("(date %s __timestamp__)", text) },
			func() string {
				return fmt.Sprintf("(%s %s)", h.Pick("b64enc", "upper", "urlencode", "html", "js", "fromJson"), text)
			},
		)
	}
	loops := h.IntN(3)
	return strings.Repeat(fmt.Sprintf("{{range %d}}", h.Size(100_000)), loops) + "{{" + text + "}}" + strings.Repeat("{{end}}", loops)
}

// LogMetric returns a LogQL query for samples.
func (h Hostile) LogMetric() string {
	query := h.oneOf(
		func() string {
			return h.Pick("count_over_time(", "bytes_rate(", "absent_over_time(") + h.Lines() + " [" + h.duration() + "])"
		},
		func() string {
			return "quantile_over_time(0.9, " + h.Lines() + ` | unwrap n | __error__="" [` + h.duration() + "])"
		},
		func() string { return "vector(1e-300)" },
	)
	for range h.IntN(3) {
		query = h.oneOf(
			func() string { return h.Pick("sum(", "sum by (a, pad) (", "topk(100000, ") + query + ")" },
			func() string {
				return fmt.Sprintf(`label_replace(%s, "pad", "%s", "pad", "(.*)")`, query, strings.Repeat("$1x", h.Size(2000)))
			},
			func() string { return strings.Repeat(query+" or ", min(h.Size(100), 100_000/len(query))) + query },
		)
	}
	return query
}

// RuleFile returns a file of rules that are due every second.
func (h Hostile) RuleFile() string {
	expr := h.oneOf(h.PromQL, h.LogMetric)
	annotation := h.Pick("{{ $labels }}", `{{ range query "m" }}{{ . }}{{ end }}`, fmt.Sprintf(`{{ printf "%%%ds" "a" }}`, h.Size(1_000_000)))
	rule := h.Pick(
		fmt.Sprintf("{record: m, expr: %q}", expr),
		fmt.Sprintf("{alert: A, expr: %q, annotations: {a: %q}}", expr, annotation),
	)
	room := max(1<<20/len(rule), 1)
	rules := min(h.Size(50), room)
	group := func(i int) string {
		return fmt.Sprintf("{name: g%d, interval: 1s, rules: [%s%s]}", i, strings.Repeat(rule+",", rules-1), rule)
	}
	return "groups: [" + h.list(min(room/rules, 2000), ",", group) + "]"
}
