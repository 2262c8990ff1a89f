package logql

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"runtime"
	"slices"
	"sort"
	"strconv"
	"strings"
	"sync"
	"time"
	"unsafe"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql"
	"github.com/prometheus/prometheus/promql/parser"
	"github.com/prometheus/prometheus/storage"
	"github.com/prometheus/prometheus/util/annotations"

	"pail/internal/base/refusal"
	"pail/internal/base/round"
	"pail/internal/base/wire"
	"pail/internal/logs/logql/syntax"
	"pail/internal/sched"
	"pail/internal/sched/regex"
	"pail/internal/signal"
)

// engine applies the operators above the leaves, which LogQL shares with PromQL.
// To it step k is at k milliseconds, and a point lasts for its own step alone.
var engine = sync.OnceValue(func() *promql.Engine {
	return promql.NewEngine(promql.EngineOpts{MaxSamples: 4 * maxPoints, Timeout: time.Hour, LookbackDelta: time.Millisecond, Logger: slog.Default()})
})

// evaluator gives the engine one operator at a time, with its operands sorted.
// The engine's own order of series is random, and would decide ties and rounding.
type evaluator struct {
	steps   int
	memory  *budget
	scanned map[syntax.Expr]promql.Matrix
}

func (v evaluator) evaluate(ctx context.Context, e syntax.Expr) (promql.Matrix, error) {
	if matrix, ok := v.scanned[e]; ok {
		return matrix, nil
	}
	query, args := asPromQL(e)
	in := operands{}
	for i, arg := range args {
		if _, ok := arg.(syntax.Number); ok {
			continue
		}
		matrix, err := v.evaluate(ctx, arg)
		if a, ok := e.(*syntax.VectorAggregation); ok && a.K > 0 && err == nil {
			matrix, err = v.chooseBest(ctx, a, matrix)
		}
		if err != nil {
			return nil, err
		}
		sort.Sort(matrix)
		in[operandNames[i]] = matrix
	}
	if err := v.chargeForNewLabels(e, in); err != nil {
		return nil, err
	}
	matrix, err := v.execute(ctx, query, in)
	if bug, ok := errors.AsType[runtime.Error](err); ok { // which the engine has recovered, and logged with its stack
		return nil, round.Panicked(bug)
	}
	if stopped, ok := errors.AsType[regex.MatchError](err); ok {
		return nil, stopped
	}
	if _, ok := errors.AsType[promql.ErrTooManySamples](err); ok {
		return nil, overLimit(4*maxPoints, "points in one operator")
	} else if err != nil && ctx.Err() == nil {
		return nil, refusal.Invalid.Errorf("%w", err)
	}
	if err != nil {
		return nil, err
	}
	return matrix, v.chargeForNewPoints(matrix, in)
}

// chooseBest leaves only the points that topk or bottomk is to choose, since the engine does not break ties by labels.
func (v evaluator) chooseBest(ctx context.Context, e *syntax.VectorAggregation, matrix promql.Matrix) (chosen promql.Matrix, err error) {
	groups := map[string]promql.Matrix{}
	for _, s := range matrix {
		key := s.Metric.MatchLabels(!e.Grouping.Without, e.Grouping.Names...).String()
		groups[key] = append(groups[key], s)
	}
	for _, group := range groups {
		if int64(len(group)) > int64(e.K) {
			group, err = v.bestOfGroup(ctx, e, group)
		}
		if err != nil {
			return nil, err
		}
		chosen = append(chosen, group...)
	}
	return chosen, nil
}

func (v evaluator) bestOfGroup(ctx context.Context, e *syntax.VectorAggregation, group promql.Matrix) (promql.Matrix, error) {
	var paid int64
	defer func() { _ = v.memory.charge(-paid) }() // what is left is less than the group
	best := newBestSeries(e, v.steps, &signal.Tab{Charge: func(bytes int64) error {
		paid += bytes
		return v.memory.charge(bytes)
	}})
	for _, s := range group {
		var key wire.Writer
		s.Metric.Range(func(l labels.Label) {
			key.Text(l.Name)
			key.Text(l.Value)
		})
		if err := cmp.Or(sched.Yield(ctx), best.add(key.B, s.Floats)); err != nil {
			return nil, err
		}
	}
	return best.matrix()
}

// chargeForNewPoints pays for what an operator's result has beyond its operands, which it replaces.
func (v evaluator) chargeForNewPoints(result promql.Matrix, in operands) error {
	added := result.TotalSamples()
	for _, operand := range in {
		added -= operand.TotalSamples()
	}
	return v.memory.charge(int64(max(added, 0)) * int64(unsafe.Sizeof(promql.FPoint{})))
}

// chargeForNewLabels pays in advance for the most that an operator can add to
// its series, which the engine does not count.
func (v evaluator) chargeForNewLabels(e syntax.Expr, in operands) error {
	series := slices.Concat(in[operandNames[0]], in[operandNames[1]])
	longest := func(name string) (n int) {
		for _, s := range series {
			n = max(n, len(s.Metric.Get(name)))
		}
		return n
	}
	added := 0
	switch e := e.(type) {
	case *syntax.LabelReplace:
		added = len(e.Target) + len(e.Replacement) + strings.Count(e.Replacement, "$")*longest(e.Source)
	case *syntax.Binary:
		for _, name := range e.Include {
			added += longest(name)
		}
	}
	if added > maxSeriesBytes {
		return overLimit(maxSeriesBytes, "bytes of labels in one series")
	}
	return v.memory.charge(int64(added * len(series)))
}

// execute never closes a query, as that would recycle the result's points.
func (v evaluator) execute(ctx context.Context, query string, in operands) (promql.Matrix, error) {
	var q promql.Query
	var err error
	if first := time.UnixMilli(0); v.steps == 1 {
		q, err = engine().NewInstantQuery(ctx, in, nil, query, first)
	} else {
		q, err = engine().NewRangeQuery(ctx, in, nil, query, first, time.UnixMilli(int64(v.steps-1)), time.Millisecond)
	}
	if err != nil {
		return nil, err
	}
	done := regex.Adopt(ctx, q.Statement().(*parser.EvalStmt).Expr)
	defer done()
	result := q.Exec(ctx)
	matrix, _ := result.Value.(promql.Matrix)
	vector, _ := result.Value.(promql.Vector)
	for _, sample := range vector {
		matrix = append(matrix, promql.Series{Metric: sample.Metric, Floats: []promql.FPoint{{F: sample.F}}})
	}
	return matrix, result.Err
}

var operandNames = [2]string{"left", "right"}

// asPromQL writes e's own operator, and returns its operands in the order of operandNames.
func asPromQL(e syntax.Expr) (query string, args []syntax.Expr) {
	switch e := e.(type) {
	case syntax.Number, syntax.Vector:
		return fmt.Sprintf("vector(%v)", e), nil
	case *syntax.LabelReplace:
		return fmt.Sprintf("label_replace(left, %q, %q, %q, %q)", e.Target, e.Replacement, e.Source, e.Regexp), []syntax.Expr{e.Arg}
	case *syntax.VectorAggregation:
		switch by := clause(e.Grouping, "by", "without"); {
		case strings.HasPrefix(e.Op, "sort"):
			query = e.Op + "(left)"
		case e.K > 0:
			query = fmt.Sprintf("%s %s (%d, left)", e.Op, by, e.K)
		default:
			query = fmt.Sprintf("%s %s (left)", e.Op, by)
		}
		return query, []syntax.Expr{e.Arg}
	case *syntax.Binary:
		words := []string{operand(e.Left, 0), e.Op}
		if e.Bool {
			words = append(words, "bool")
		}
		if e.Matching != nil {
			words = append(words, clause(*e.Matching, "on", "ignoring"))
		}
		if e.Group != "" {
			words = append(words, e.Group+nameList(e.Include))
		}
		return strings.Join(append(words, operand(e.Right, 1)), " "), []syntax.Expr{e.Left, e.Right}
	}
	return "", nil
}

func operand(e syntax.Expr, side int) string {
	if n, ok := e.(syntax.Number); ok {
		return fmt.Sprintf("(%v)", n)
	}
	return operandNames[side]
}

func clause(g syntax.Grouping, by, without string) string {
	if g.Without {
		return without + nameList(g.Names)
	}
	return by + nameList(g.Names)
}

func nameList(names []string) string {
	quoted := make([]string, len(names))
	for i, name := range names {
		quoted[i] = strconv.Quote(name)
	}
	return "(" + strings.Join(quoted, ", ") + ")"
}

// operands is the storage that the engine sees: a matrix for each name.
type operands map[string]promql.Matrix

func (o operands) Querier(_, _ int64) (storage.Querier, error) {
	return operandQuerier{storage.NoopQuerier(), o}, nil
}

type operandQuerier struct {
	storage.Querier
	operands operands
}

func (q operandQuerier) Select(_ context.Context, _ bool, _ *storage.SelectHints, name ...*labels.Matcher) storage.SeriesSet {
	return &seriesSet{rest: q.operands[name[0].Value]}
}

type seriesSet struct {
	at   promql.Series
	rest promql.Matrix
}

func (s *seriesSet) Next() bool {
	if len(s.rest) == 0 {
		return false
	}
	s.at, s.rest = s.rest[0], s.rest[1:]
	return true
}

func (s *seriesSet) At() storage.Series              { return promql.NewStorageSeries(s.at) }
func (*seriesSet) Err() error                        { return nil }
func (*seriesSet) Warnings() annotations.Annotations { return nil }
