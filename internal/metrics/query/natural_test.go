package query

import (
	"slices"
	"strconv"
	"testing"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql"
	"github.com/prometheus/prometheus/promql/parser"
	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"
)

// Variables are set before init replaces the functions.
var enginesSorts = map[int]promql.FunctionCall{1: promql.FunctionCalls["sort_by_label"], -1: promql.FunctionCalls["sort_by_label_desc"]}

func TestSortingByLabelsGivesTheEnginesOrder(t *testing.T) {
	value := rapid.StringMatching(`(0|1|2|10|a|b|-|\+|é|\n|922337203685477580[78]){0,4}`)
	args := parser.Expressions{nil, &parser.StringLiteral{Val: "y"}, &parser.StringLiteral{Val: "x"}}
	rapid.Check(t, func(t *rapid.T) {
		var samples promql.Vector
		for i := range rapid.IntRange(0, 30).Draw(t, "series") {
			samples = append(samples, promql.Sample{Metric: labels.FromStrings("i", strconv.Itoa(i), "x", value.Draw(t, "x"), "y", value.Draw(t, "y"))})
		}
		for direction, engines := range enginesSorts {
			want, _ := engines([]promql.Vector{slices.Clone(samples)}, nil, args, new(promql.EvalNodeHelper))
			got, _ := sortByLabel(direction)([]promql.Vector{slices.Clone(samples)}, nil, args, new(promql.EvalNodeHelper))
			require.Equal(t, want, got)
		}
	})
}
