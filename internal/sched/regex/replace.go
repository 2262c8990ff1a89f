package regex

import (
	"context"
	"fmt"
	"sync"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql"
	"github.com/prometheus/prometheus/promql/parser"
	"github.com/prometheus/prometheus/util/annotations"
)

// LabelReplace names the function that Adopt puts in place of label_replace. No query can spell it.
const LabelReplace = "label_replace "

func init() { promql.FunctionCalls[LabelReplace] = replaceLabels }

// replacements holds the *replacement of each adopted call, by its last argument. The engine gives a function nothing else.
var replacements sync.Map

// Whole counts and compiles the expression of a label_replace. As in Prometheus, it
// is the text with the group around it that must be valid.
func (b *Budget) Whole(expr string) (*Regexp, error) { return b.Compile("^(?s:" + expr + ")$") }

// AddWhole counts what Whole compiles. One that is malformed is left for the query's run to report.
func (b *Budget) AddWhole(expr string) error {
	tree, err := b.parse("^(?s:"+expr+")$", 0)
	switch {
	case err == nil:
		return checkGroups(tree)
	case isMalformed(err):
		return nil
	}
	return err
}

// MatchError is why a function could not finish a match. It is no fault of the query's text or data.
type MatchError struct{ error }

func (e MatchError) Unwrap() error { return e.error }

// Adopt has this package do every label_replace of an expression that is about to be
// evaluated. The context is that of the engine's goroutine. Call done once the engine has returned.
func Adopt(ctx context.Context, expr parser.Expr) (done func()) {
	var keys []parser.Expr
	parser.Inspect(expr, func(node parser.Node, _ []parser.Node) error {
		call, ok := node.(*parser.Call)
		if !ok || call.Func.Name != "label_replace" {
			return nil
		}
		function := *call.Func
		function.Name = LabelReplace
		call.Func = &function
		keys = append(keys, call.Args[4])
		replacements.Store(call.Args[4], &replacement{
			ctx: ctx, target: textOf(call.Args[1]), template: textOf(call.Args[2]), source: textOf(call.Args[3]), expr: textOf(call.Args[4]),
		})
		return nil
	})
	return func() {
		for _, key := range keys {
			replacements.Delete(key)
		}
	}
}

// textOf returns the value of an expression whose type is string.
func textOf(expr parser.Expr) (text string) {
	parser.Inspect(expr, func(node parser.Node, _ []parser.Node) error {
		if s, ok := node.(*parser.StringLiteral); ok {
			text = s.Val
		}
		return nil
	})
	return text
}

// replacement is one call of label_replace, over all its steps.
type replacement struct {
	ctx                            context.Context
	target, template, source, expr string

	compiled *Regexp
	made     map[labels.Labels]labels.Labels
}

// replaceLabels is called for each step. A panic is how a function gives the engine an error.
func replaceLabels(vectors []promql.Vector, _ promql.Matrix, args parser.Expressions, h *promql.EvalNodeHelper) (promql.Vector, annotations.Annotations) {
	found, _ := replacements.Load(args[4])
	r := found.(*replacement)
	if err := r.prepare(); err != nil {
		panic(err)
	}
	for _, sample := range vectors[0] {
		metric, err := r.apply(sample.Metric)
		if err != nil {
			panic(MatchError{err})
		}
		sample.Metric = metric
		h.Out = append(h.Out, sample)
	}
	return h.Out, nil
}

func (r *replacement) prepare() (err error) {
	if r.compiled != nil {
		return nil
	}
	r.made = map[labels.Labels]labels.Labels{}
	r.compiled, err = counted().Whole(r.expr)
	switch {
	case err != nil:
		return fmt.Errorf("invalid regular expression in label_replace(): %s", r.expr)
	case !model.UTF8Validation.IsValidLabelName(r.target):
		return fmt.Errorf("invalid destination label name in label_replace(): %s", r.target)
	}
	return nil
}

func (r *replacement) apply(metric labels.Labels) (labels.Labels, error) {
	if made, ok := r.made[metric]; ok {
		return made, nil
	}
	value := metric.Get(r.source)
	places, err := r.compiled.Find(r.ctx, value)
	if err != nil {
		return metric, err
	}
	made := metric
	if places != nil {
		made = labels.NewBuilder(metric).Set(r.target, string(r.compiled.Expand(nil, r.template, value, places))).Labels()
	}
	r.made[metric] = made
	return made, nil
}
