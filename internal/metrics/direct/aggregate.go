package direct

import (
	"cmp"
	"context"
	"math"
	"slices"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/promql/parser"

	"pail/internal/metrics/series"
)

type groupVisit = func(w *worker, key string, g *span[Cell]) error

// aggregation is a sum or its like.
type aggregation struct {
	*Plan
	expr      *parser.AggregateExpr
	steps     Grid
	inCounter bool // Plan.counting, as it was for this one
	op        parser.ItemType
	grouping  choice
	input     term
	part      *Part // if the pieces aggregate
}

func (p *Plan) aggregate(n *parser.AggregateExpr, g Grid) term {
	switch n.Op {
	case parser.SUM, parser.AVG, parser.COUNT, parser.GROUP, parser.MIN, parser.MAX:
	case parser.TOPK, parser.BOTTOMK:
		return p.rank(n, g)
	default:
		return term{}
	}
	a := &aggregation{Plan: p, expr: n, steps: g, inCounter: p.counting, op: n.Op, grouping: groupingOf(!n.Without, n.Grouping)}
	ranks := p.ranks
	if a.compileInput(); a.input.run == nil {
		return term{}
	}
	p.ranks = ranks // no order below an aggregation shows in the answer
	if a.part = p.leave(a.input, a.answer); a.part != nil {
		a.part.aggregation = a
	}
	t := term{run: a.run, aggregation: a}
	if !n.Without && slices.Contains(n.Grouping, model.MetricNameLabel) {
		t.name, t.mixed = a.input.name, a.input.mixed
	}
	return t
}

func (a *aggregation) compileInput() {
	a.input = a.compile(a.expr.Expr, a.steps)
	if a.input.selector != nil {
		a.input.selector.Needs = func(p series.Pair) bool { return a.grouping.lists(p) == a.grouping.only || isKind(p) }
	}
}

func (a *aggregation) run(ctx context.Context, out sink) error {
	memory := a.account()
	defer memory.release()
	groups, err := a.gather(ctx, memory)
	if err != nil {
		return err
	}
	type buffer struct {
		line
		set []byte
	}
	buffers := newEach[buffer](a.Plan)
	return groups.onAllWorkers(ctx, a.Plan, int(memory.held.Load())/cellBytes, func(w *worker, key string, g *span[Cell]) error {
		b := buffers.of(w)
		b.set = append(b.set[:0], key...)
		b.pairs = series.SplitSet(b.pairs[:0], b.set)
		b.values = slices.Grow(b.values[:0], len(g.values))[:len(g.values)]
		pairs, values := b.pairs, b.values
		for i := range values {
			switch c := &g.values[i]; {
			case c.Count == 0:
				values[i] = absent
			case a.op == parser.GROUP:
				values[i] = 1
			default:
				values[i] = c.Result(a.op)
			}
		}
		return w.pass(&line{pairs, span[float64]{g.first, values}}, out)
	})
}

func (a *aggregation) groups(ctx context.Context, visit groupVisit) error {
	memory := a.account()
	defer memory.release()
	groups, err := a.gather(ctx, memory)
	if err != nil {
		return err
	}
	return groups.inOrder(a.worker(ctx, 0), visit)
}

func (a *aggregation) gather(ctx context.Context, memory *account) (table[span[Cell]], error) {
	if a.part != nil {
		return a.fromReplies(ctx, memory)
	}
	if a.store.Keeper != nil && a.input.selector != nil && a.steps.Steps >= minKeptSteps {
		return a.fromKept(ctx, memory)
	}
	return a.fromLines(ctx, memory)
}

// cellsOf returns those of a group at some steps.
func cellsOf(groups *table[span[Cell]], key []byte, first, end int, memory *account) ([]Cell, error) {
	g, err := groups.at(key, memory)
	if g.values == nil {
		*g = span[Cell]{first, make([]Cell, end-first)}
		return g.values, cmp.Or(err, memory.add(cellBytes*len(g.values)))
	}
	err = cmp.Or(err, memory.add(cellBytes*g.cover(first, end, Cell{})))
	return g.between(first, end), err
}

func (a *aggregation) fromLines(ctx context.Context, memory *account) (table[span[Cell]], error) {
	tables := newShares[table[span[Cell]]](a.Plan, memory)
	if a.input.selector != nil && a.input.rows != nil {
		a.input.rows.take = func(w *worker, v *rowValues) error { return a.addRows(w, v, tables, memory) }
	}
	err := a.input.run(ctx, func(w *worker, l *line) error {
		if a.op == parser.AVG && slices.ContainsFunc(l.values, mayOverflow) {
			return ErrIrregular // the engine can average what it cannot add up
		}
		key := w.keyOf(a.grouping, l.pairs)
		own := tables.lock(w, key)
		defer own.Unlock()
		cells, err := cellsOf(&own.value, key, l.first, l.end(), memory)
		addAll(a.op, cells, l.values)
		return err
	})
	var all table[span[Cell]]
	w := a.worker(ctx, 0)
	for groups := range tables.all {
		if all == nil {
			all = *groups
			continue
		}
		for key, g := range *groups {
			if err != nil {
				return nil, err
			}
			err = cmp.Or(a.joinGroup(all, key, g, memory), w.did(len(g.values)))
		}
	}
	return all, err
}

func (a *aggregation) joinGroup(all table[span[Cell]], key string, g *span[Cell], memory *account) error {
	known := all[key]
	if known == nil {
		all[key] = g
		return nil
	}
	grown := known.cover(g.first, g.end(), Cell{})
	cells := known.between(g.first, g.end())
	for i := range cells {
		cells[i].Join(a.op, g.values[i])
	}
	return memory.add(cellBytes * grown)
}

func mayOverflow(f float64) bool { return math.Abs(f) > 1e290 && Finite(f) }
