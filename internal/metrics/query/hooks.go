package query

import (
	"slices"
	"sync"

	"github.com/prometheus/prometheus/promql"
	"github.com/prometheus/prometheus/promql/parser"
	"github.com/prometheus/prometheus/util/annotations"
)

// These name a function that returns its argument, and one that returns some of it. No query can spell them.
const (
	observe = "observe "
	sift    = "sift "
)

// hook sees what a call has returned at one step, and how many samples it was given in a window. It may replace the histograms, and an error ends the query.
type hook func(t int64, result promql.Vector, window int) error

// filter appends some of one step's samples to out, in any order.
type filter func(t int64, samples, out promql.Vector) promql.Vector

// hooks holds the hook or the filter of each call that is being evaluated, by the address of its
// first argument. The engine gives a function nothing else by which to know its query.
var hooks sync.Map

func init() {
	sum := aligning("sum_over_time", promql.FunctionCalls["sum_over_time"])
	for name, function := range parser.Functions {
		if takesWindow(function) {
			promql.FunctionCalls[name] = hooked(withDeltas(name, aligning(name, promql.FunctionCalls[name]), sum))
		}
	}
	promql.FunctionCalls[observe] = hooked(identity)
	promql.FunctionCalls[sift] = applyFilter
	promql.FunctionCalls["sort_by_label"] = sortByLabel(1)
	promql.FunctionCalls["sort_by_label_desc"] = sortByLabel(-1)
}

func takesWindow(f *parser.Function) bool { return slices.Contains(f.ArgTypes, parser.ValueTypeMatrix) }

func identity(vectors []promql.Vector, _ promql.Matrix, _ parser.Expressions, h *promql.EvalNodeHelper) (promql.Vector, annotations.Annotations) {
	return append(h.Out, vectors[0]...), nil
}

func applyFilter(vectors []promql.Vector, _ promql.Matrix, args parser.Expressions, h *promql.EvalNodeHelper) (promql.Vector, annotations.Annotations) {
	found, _ := hooks.Load(&args[0])
	return found.(filter)(h.Ts, vectors[0], h.Out), nil
}

// aligning returns a function over time whose histograms are aligned before it adds them.
func aligning(name string, function promql.FunctionCall) promql.FunctionCall {
	if _, adds := addsWindow[name]; !adds {
		return function
	}
	return func(vectors []promql.Vector, matrix promql.Matrix, args parser.Expressions, h *promql.EvalNodeHelper) (promql.Vector, annotations.Annotations) {
		if len(matrix) == 1 && len(matrix[0].Histograms) > 1 {
			matrix = promql.Matrix{{Metric: matrix[0].Metric, Floats: matrix[0].Floats, Histograms: alignedWindow(name, matrix[0].Histograms)}}
		}
		return function(vectors, matrix, args, h)
	}
}

func hooked(function promql.FunctionCall) promql.FunctionCall {
	return func(vectors []promql.Vector, matrix promql.Matrix, args parser.Expressions, h *promql.EvalNodeHelper) (promql.Vector, annotations.Annotations) {
		result, notes := function(vectors, matrix, args, h)
		window := 0
		for i := range matrix {
			window += len(matrix[i].Floats) + len(matrix[i].Histograms)
		}
		hookOf(args).tell(h.Ts, result, window)
		return result, notes
	}
}

// hookOf returns the hook of the call that has these arguments, or nil.
func hookOf(args parser.Expressions) hook {
	found, _ := hooks.Load(&args[0])
	h, _ := found.(hook)
	return h
}

func (h hook) tell(t int64, result promql.Vector, window int) {
	if h == nil {
		return
	}
	if err := h(t, result, window); err != nil {
		panic(storeError{err}) // which is how a function gives the engine an error
	}
}

// watch gives a call its hook, until unwatch.
func (f *forecast) watch(call *parser.Call, h hook) {
	f.watched = append(f.watched, call)
	hooks.Store(&call.Args[0], h)
}

func (f *forecast) unwatch() {
	for _, call := range f.watched {
		hooks.Delete(&call.Args[0])
		deltaCalls.Delete(&call.Args[0])
	}
}

// observed returns an expression with the same value, which shows it to a hook step by step.
func (f *forecast) observed(expr parser.Expr, h hook) parser.Expr {
	call := callOf(observe, expr)
	f.watch(call, h)
	return call
}

// filtered returns an expression that has, at each step, what a filter makes of another.
func (f *forecast) filtered(expr parser.Expr, keep filter) parser.Expr {
	call := callOf(sift, expr)
	f.filter(call, keep)
	return call
}

// filter gives a call of sift its filter, until unwatch.
func (f *forecast) filter(call *parser.Call, keep filter) {
	f.watched = append(f.watched, call)
	hooks.Store(&call.Args[0], keep)
}

func callOf(name string, argument parser.Expr) *parser.Call {
	function := &parser.Function{Name: name, ReturnType: argument.Type()}
	return &parser.Call{Func: function, Args: parser.Expressions{argument}, PosRange: argument.PositionRange()}
}

// afterWindow is the hook of a function over time. The engine does not look at its context
// between the windows of a series. And a window's result may have the buckets of all its histograms.
func (t *term) afterWindow(_ int64, result promql.Vector, window int) error {
	if len(result) > 0 && result[0].H != nil {
		size := result[0].H.Size()
		window *= size / floatBytes
		if err := t.grow(size); err != nil {
			return err
		}
	}
	return t.pace.After(t.ctx, window)
}

// whileSorting is the hook of a sort, which is told of bytes in place of samples.
func (t *term) whileSorting(_ int64, _ promql.Vector, bytes int) error {
	return t.pace.After(t.ctx, 1+bytes/floatBytes)
}
