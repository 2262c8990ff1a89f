package query

import (
	"slices"
	"strconv"
	"strings"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql"
	"github.com/prometheus/prometheus/promql/parser"
	"github.com/prometheus/prometheus/util/annotations"
)

// The engine's sort_by_label splits both values with a regular expression for every comparison, which takes
// many times their size in memory and cannot be stopped. This one gives the same order, in place.

// sortByLabel returns a function that tells its call's hook how many bytes it compares. The direction is 1 or -1.
func sortByLabel(direction int) promql.FunctionCall {
	return func(vectors []promql.Vector, _ promql.Matrix, args parser.Expressions, h *promql.EvalNodeHelper) (promql.Vector, annotations.Annotations) {
		var names []string
		for _, arg := range args[1:] {
			names = append(names, textOf(arg))
		}
		watcher := hookOf(args)
		slices.SortFunc(vectors[0], func(a, b promql.Sample) int {
			watcher.tell(h.Ts, nil, len(names)*floatBytes+int(a.Metric.ByteSize()))
			return direction * compareByLabels(a.Metric, b.Metric, names)
		})
		return vectors[0], nil
	}
}

func compareByLabels(a, b labels.Labels, names []string) int {
	for _, name := range names {
		switch x, y := a.Get(name), b.Get(name); {
		case x == y:
		case naturallyBefore(x, y):
			return -1
		default:
			return 1
		}
	}
	return labels.Compare(a, b)
}

// naturallyBefore compares runs of digits as numbers, and the runs between them as text.
// As in Prometheus, an empty value is neither before nor after another.
func naturallyBefore(a, b string) bool {
	if a == "" || b == "" {
		return false
	}
	for a != "" && b != "" {
		x := firstRun(a)
		y := firstRun(b)
		if order := compareRuns(x, y); order != 0 {
			return order < 0
		}
		a = a[len(x):]
		b = b[len(y):]
	}
	return a == ""
}

func isDigit(c byte) bool { return '0' <= c && c <= '9' }

func firstRun(s string) string {
	n := 1
	for n < len(s) && isDigit(s[n]) == isDigit(s[0]) {
		n++
	}
	return s[:n]
}

// compareRuns takes a number that is too large for an int as text.
func compareRuns(a, b string) int {
	if a != b && isDigit(a[0]) && isDigit(b[0]) {
		x, xErr := strconv.Atoi(a)
		y, yErr := strconv.Atoi(b)
		if xErr == nil && yErr == nil {
			return x - y
		}
	}
	return strings.Compare(a, b)
}
