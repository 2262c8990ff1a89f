// Package direct evaluates the PromQL that dashboards and rules mostly ask, one series at a time.
//
// Prometheus's engine goes step by step, and holds every series of every operand. Here a series becomes
// a line of values, passes through the operators above it while it is in the processor's cache, and is
// forgotten. Only the groups of aggregations and the smaller sides of joins are held. Each of a scan's
// workers has groups of its own, and they are joined at the end, as those of several pieces are.
//
// But for SumOfRates, it knows only floats. Compile declines what it does not know. A run that meets a histogram, or
// anything that the engine would call an error, ends with ErrIrregular. The engine then answers.
package direct

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql"
	"github.com/prometheus/prometheus/promql/parser"
	"github.com/prometheus/prometheus/util/annotations"

	"pail/internal/base/wire"
	"pail/internal/metrics/series"
	"pail/internal/sched"
)

// ErrIrregular means that a shortcut cannot promise the engine's answer.
var ErrIrregular = errors.New("the query needs evaluating in full")

// Grid is the times at which an expression is evaluated, in Unix milliseconds. Step is positive.
type Grid struct {
	Start, Step int64
	Steps       int
	// The engine selects over a whole range, which may begin so long Before the first step and end so long After the last.
	// No value depends on that, but warnings and the labels of colliding senders do.
	Before, After int64
}

func (g Grid) at(step int) int64 { return g.Start + int64(step)*g.Step }

// from returns the first step that is not before t, or Steps.
func (g Grid) from(t int64) int {
	return int(min((max(t-g.Start, 0)+g.Step-1)/g.Step, int64(g.Steps)))
}

// Store is where a plan gets its series and its memory.
type Store struct {
	// Scan is nil if the series are in several pieces. Each of the plan's Parts must then be given their replies.
	Scan   func(context.Context, series.Selector, series.VisitOn) error
	Charge func(bytes int64) error
	Keeper Keeper // or nil
}

// Plan is an expression that is ready to be run once.
type Plan struct {
	Parts []*Part
	// Annotations are those that the run has given.
	Annotations annotations.Annotations
	// ToldApart says that this holds for some series of the run, here or in a piece.
	ToldApart atomic.Bool

	store    Store
	grid     Grid
	lookback int64
	root     term
	// order arranges the answer to an instant query, which is in the order of its labels before.
	order func(promql.Vector)
	ranks bool // some operator is a topk or a bottomk
	// counting says that what is being compiled is in a subquery that a function takes for a counter.
	counting bool
	workers  []*worker
	noting   sync.Mutex
}

// Part is the most that each piece can do by itself with one selector.
type Part struct {
	Matchers []*labels.Matcher
	// Answer runs the part in a piece's own plan of the same query.
	Answer  func(ctx context.Context, w *wire.Writer, skipped int) error
	Replies [][]byte
	// Skipped is how many of the first steps the replies leave out. See Recall.
	Skipped int

	aggregation *aggregation // or nil
	held        recalled
}

// Compile returns nil unless it can evaluate an expression that the engine has prepared.
func Compile(ctx context.Context, expr parser.Expr, g Grid, lookback int64, from Store) *Plan {
	p := &Plan{store: from, grid: g, lookback: lookback, workers: make([]*worker, sched.Cores(ctx))}
	if g.Steps == 1 {
		expr, p.order = ordered(expr)
	}
	if p.root = p.whole(p.compile(expr, g)); p.root.run == nil || p.ranks && p.order == nil && g.Steps == 1 {
		return nil
	}
	return p
}

// Matrix runs the plan.
func (p *Plan) Matrix(ctx context.Context) (promql.Matrix, error) {
	matrix := promql.Matrix{}
	var lines []line // which take half the memory of points, while the scan needs its own
	memory := p.account()
	var mu sync.Mutex
	err := p.distinct(p.root).run(ctx, func(w *worker, l *line) error {
		if !slices.ContainsFunc(l.values, present) {
			return nil
		}
		set, values := w.labelsOf(l.pairs), slices.Clone(l.values)
		mu.Lock()
		defer mu.Unlock()
		matrix = append(matrix, promql.Series{Metric: set})
		lines = append(lines, line{span: span[float64]{l.first, values}})
		return memory.add(entryBytes + int(set.ByteSize()) + valueBytes*len(values))
	})
	for i := 0; i < len(lines) && err == nil; i++ {
		count := lines[i].count()
		matrix[i].Floats = lines[i].appendPoints(make([]promql.FPoint, 0, count), p.grid)
		err = cmp.Or(memory.add(series.FloatBytes*count-valueBytes*len(lines[i].values)), p.worker(ctx, 0).did(count))
		lines[i] = line{}
	}
	slices.SortFunc(matrix, func(a, b promql.Series) int { return labels.Compare(a.Metric, b.Metric) })
	for i := 1; i < len(matrix) && err == nil; i++ {
		if labels.Equal(matrix[i-1].Metric, matrix[i].Metric) { // a sender was given a label that another series was written with
			err = ErrIrregular
		}
	}
	if err != nil {
		memory.release()
		return nil, err
	}
	return matrix, nil
}

// Vector runs a plan of one step.
func (p *Plan) Vector(ctx context.Context) (promql.Vector, error) {
	matrix, err := p.Matrix(ctx)
	vector := make(promql.Vector, len(matrix))
	for i, s := range matrix {
		vector[i] = promql.Sample{Metric: s.Metric, T: s.Floats[0].T, F: s.Floats[0].F}
	}
	if p.order != nil {
		p.order(vector)
	}
	return vector, err
}

// Groups runs the plan of a sum or its like, and visits the cells of each group, from some step on.
func (p *Plan) Groups(ctx context.Context, visit func(set labels.Labels, first int, cells []Cell) error) error {
	return p.root.aggregation.groups(ctx, func(w *worker, key string, g *span[Cell]) error {
		return visit(w.labelsOf(series.SplitSet(nil, []byte(key))), g.first, g.values)
	})
}

func (p *Plan) note(notes annotations.Annotations) {
	if len(notes) > 0 {
		p.noting.Lock()
		defer p.noting.Unlock()
		p.Annotations.Merge(notes)
	}
}
