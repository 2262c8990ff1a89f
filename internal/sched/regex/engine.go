package regex

import (
	"context"
	"sync"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql"
	"github.com/prometheus/prometheus/promql/parser"
	"github.com/prometheus/prometheus/util/annotations"
)

// The functions that Adopt puts into an expression. No query can spell them.
const (
	// LabelReplace has the arguments and the meaning of label_replace.
	LabelReplace = "label_replace "
	// beforeInfo returns its first argument, which is then that of info.
	beforeInfo = "before info"
)

func init() {
	promql.FunctionCalls[LabelReplace] = relabelStep
	promql.FunctionCalls[beforeInfo] = relabelStep
}

// relabeler is a function that looks only at each series' labels, and may change them.
type relabeler interface {
	// prepare is called once, at the first step. Its error is the query's fault.
	prepare() error
	relabel(context.Context, labels.Labels) (relabeled, error)
}

type relabeled struct {
	labels labels.Labels
	// named means that the name was set, so that it stays even if the series had lost its own.
	named bool
}

// adopted is one call of a relabeler, over all its steps.
type adopted struct {
	relabeler
	ctx  context.Context
	made map[labels.Labels]relabeled // nil before the first step
}

// calls holds each *adopted by the last argument of its call. The engine gives a function nothing else.
var calls sync.Map

// MatchError is why a function could not finish a match. It has the class of what it wraps.
type MatchError struct{ error }

func (e MatchError) Unwrap() error { return e.error }

// Adopt takes from Prometheus's engine the matches that it would make in an expression, which could not be stopped
// and might be wrong. The context is that of the engine's goroutine. Call done once the engine has returned.
func Adopt(ctx context.Context, expr parser.Expr) (done func()) {
	var keys []parser.Expr
	adopt := func(call *parser.Call, name string, r relabeler) {
		call.Func = &parser.Function{Name: name, ReturnType: parser.ValueTypeVector}
		key := call.Args[len(call.Args)-1]
		keys = append(keys, key)
		calls.Store(key, &adopted{relabeler: r, ctx: ctx})
	}
	parser.Inspect(expr, func(node parser.Node, _ []parser.Node) error {
		call, ok := node.(*parser.Call)
		switch {
		case !ok:
		case call.Func.Name == "label_replace":
			adopt(call, LabelReplace, newReplacement(call))
		case call.Func.Name == "info":
			if check := newInfoCheck(call); check != nil {
				before := &parser.Call{Args: parser.Expressions{call.Args[0], &parser.StringLiteral{}}, PosRange: call.Args[0].PositionRange()}
				adopt(before, beforeInfo, check)
				call.Args[0] = before
			}
		}
		return nil
	})
	return func() {
		for _, key := range keys {
			calls.Delete(key)
		}
	}
}

// relabelStep is called for each step. A panic is how a function gives the engine an error.
func relabelStep(vectors []promql.Vector, _ promql.Matrix, args parser.Expressions, h *promql.EvalNodeHelper) (promql.Vector, annotations.Annotations) {
	found, _ := calls.Load(args[len(args)-1])
	call := found.(*adopted)
	if call.made == nil {
		call.made = map[labels.Labels]relabeled{}
		if err := call.prepare(); err != nil {
			panic(err)
		}
	}
	for _, sample := range vectors[0] {
		made, known := call.made[sample.Metric]
		if !known {
			var err error
			if made, err = call.relabel(call.ctx, sample.Metric); err != nil {
				panic(MatchError{err})
			}
			call.made[sample.Metric] = made
		}
		sample.Metric = made.labels
		sample.DropName = sample.DropName && !made.named
		h.Out = append(h.Out, sample)
	}
	return h.Out, nil
}
