package query

import (
	"context"
	"errors"
	"fmt"
	"runtime"
	"slices"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql"
	"github.com/prometheus/prometheus/promql/parser"
	"github.com/prometheus/prometheus/storage"
	"github.com/prometheus/prometheus/util/annotations"

	"pail/internal/base/refusal"
	"pail/internal/base/round"
	"pail/internal/metrics/series"
	"pail/internal/sched"
	"pail/internal/sched/regex"
	"pail/internal/signal"
)

// store is where an evaluation gets its series: one piece, or all of them.
type store interface {
	// remote reports whether calls wait for other nodes, and so are made together.
	remote() bool
	// charge accounts for memory that the evaluation is about to hold.
	charge(bytes int64) error
	selectSeries(ctx context.Context, s series.Selector) ([]*selected, error)
	// takes reports whether aggregate is better than selecting the series.
	takes(ctx context.Context, a *aggregation) bool
	aggregate(ctx context.Context, a *aggregation) (*partial, error)
}

// evaluation is one run of the engine, and the storage.Queryable that it sees.
type evaluation struct {
	storage.LabelQuerier // the engine never calls it

	query     Query
	prepared  promql.Query
	statement *parser.EvalStmt
	from      store
	// delegated holds the aggregations that the store does, by the matcher of the
	// selector that stands in for each one's input.
	delegated map[*labels.Matcher]*aggregation

	// aligns is the forecast's. With it, and without shortcuts, errIrregular cannot happen.
	aligns bool
	// paid is for the engine's memory, by this run and by earlier ones.
	paid float64
	// kinds, unless it is nil, gathers those of the selected series.
	kinds map[kind]bool
	// apart is added to each selector's matchers.
	apart   []*labels.Matcher
	senders toldApart
	// These are made by skipSubqueries.
	subqueries map[*parser.Call]*subqueryCall
	filters    map[*parser.Call]filter

	forecast *forecast
	fetches  round.Group
	notes    Notes
}

func prepare(q Query, from store) (*evaluation, error) {
	e, err := prepareOn(quickEngine(), q, from)
	if err == nil && from != nil && dwells(e.statement.Expr, q) {
		return prepareOn(watchfulEngine(), q, from)
	}
	return e, err
}

func prepareOn(engine *promql.Engine, q Query, from store) (e *evaluation, err error) {
	e = &evaluation{query: q, from: from}
	options := promql.NewPrometheusQueryOpts(false, time.Duration(q.Lookback)*time.Millisecond, nil)
	start, end := time.UnixMilli(q.Start), time.UnixMilli(q.End)
	switch {
	case q.Step < 0 || q.End < q.Start || q.Step == 0 && q.End != q.Start:
		err = errors.New("its start, end and step do not fit together")
	case q.Start < -maxTime || q.End > maxTime || q.Step > maxTime || q.Lookback > maxTime:
		err = errors.New("its times must be between the years 1678 and 2262")
	case q.steps() > MaxSteps+1:
		err = errors.New("it has too many steps")
	case q.Step == 0:
		e.prepared, err = engine.NewInstantQuery(context.Background(), e, options, q.Text, start)
	default:
		e.prepared, err = engine.NewRangeQuery(context.Background(), e, options, q.Text, start, end, time.Duration(q.Step)*time.Millisecond)
	}
	if err != nil {
		return nil, refusal.Invalid.Errorf("invalid parameter \"query\": %w", err)
	}
	e.statement = e.prepared.Statement().(*parser.EvalStmt)
	e.query.shown |= shownBy(e.statement.Expr)
	return e, nil
}

const (
	// MaxSteps is the most steps between a query's start and its end.
	MaxSteps = 11_000
	// maxTime is the last millisecond that the engine, which counts nanoseconds, can express.
	maxTime = 1<<63/1_000_000 - 1
)

func (e *evaluation) run(ctx context.Context) (Result, error) {
	if err := e.payForReplacements(); err != nil {
		return Result{}, err
	}
	done := regex.Adopt(ctx, e.statement.Expr)
	defer done()
	e.forecast = newForecast(ctx, e.statement.Expr, e.query, e.aligns, e.from.charge)
	e.forecast.root.readAt(series.Windows{End: e.query.Start, Step: e.query.Step, Width: e.statement.LookbackDelta.Milliseconds()})
	e.forecast.paid = e.paid
	e.forecast.subqueries = e.subqueries
	for call, keep := range e.filters {
		e.forecast.filter(call, keep)
	}
	defer func() { e.paid = e.forecast.paid }()
	defer e.forecast.unwatch()
	if err := e.forecast.pay(); err != nil {
		return Result{}, err
	}
	out := e.prepared.Exec(ctx)
	_ = e.fetches.Wait() // Exec has had their errors, and has cancelled any that were not needed
	if out.Err != nil {
		return Result{}, classify(ctx, out.Err)
	}
	e.notes.add(notesOf(out.Warnings.Merge(e.forecast.annotations), e.query))
	return Result{out.Value, e.notes}, nil
}

// payForReplacements charges a piece for the regular expressions that label_replace will compile.
func (e *evaluation) payForReplacements() error {
	p, isPiece := e.from.(Piece)
	if !isPiece {
		return nil // the query's own node paid as it parsed
	}
	return addReplacements(regexpsOn(&signal.Tab{Charge: p.Borrow}), e.statement.Expr)
}

func notesOf(a annotations.Annotations, q Query) (n Notes) {
	if len(a) > 0 {
		n.Warnings, n.Infos = a.AsStrings(q.Text, 0, 0)
	}
	return n
}

// storeError marks an error as the store's on its way through the engine.
type storeError struct{ error }

func classify(ctx context.Context, err error) error {
	if stored, ok := errors.AsType[storeError](err); ok {
		return stored.error
	}
	if bug, ok := errors.AsType[runtime.Error](err); ok { // which the engine has recovered, and logged with its stack
		return round.Panicked(bug)
	}
	if stopped, ok := errors.AsType[regex.MatchError](err); ok {
		return stopped
	}
	if _, ok := errors.AsType[promql.ErrQueryTimeout](err); ok {
		return fmt.Errorf("%w (the limit is its timeout parameter, and at most %v): %w", err, Timeout, context.DeadlineExceeded)
	}
	if _, ok := errors.AsType[promql.ErrTooManySamples](err); ok {
		return refusal.OverLimit.Errorf("%w: the limit is %d", err, maxSamples)
	}
	if ctx.Err() != nil {
		return context.Cause(ctx)
	}
	return executionError(err.Error())
}

func (e *evaluation) Querier(_, _ int64) (storage.Querier, error) { return e, nil }

func (e *evaluation) Close() error { return nil }

// Select returns at once. The engine calls it for every selector before it reads any.
func (e *evaluation) Select(ctx context.Context, _ bool, hints *storage.SelectHints, matchers ...*labels.Matcher) storage.SeriesSet {
	set := &seriesSet{ctx: ctx, of: e, matchers: matchers}
	selector := series.Selector{MinTime: hints.Start, MaxTime: hints.End, Matchers: append(slices.Clip(matchers), e.apart...), Shown: e.query.shown}
	if len(matchers) > 0 && e.forecast.selectors[matchers[0]] != nil {
		t := e.forecast.selectors[matchers[0]]
		selector.Counter = t.counterOf != nil
		selector.Windows = t.windows
	}
	fetch := func(ctx context.Context) (f fetched) {
		defer round.Catch(&f.err)
		if len(matchers) == 1 && e.delegated[matchers[0]] != nil {
			f = e.fetchAggregate(ctx, e.delegated[matchers[0]])
		} else {
			f.series, f.err = e.from.selectSeries(ctx, selector)
		}
		slices.SortStableFunc(f.series, func(a, b *selected) int { return labels.Compare(a.labels, b.labels) })
		var found doubts
		for _, s := range f.series {
			if s.doubt != 0 {
				found.note(s.doubt, s.labels)
			}
		}
		f.notes.add(found.notes())
		return f
	}
	if !e.from.remote() {
		set.fetch = func() fetched { return fetch(ctx) }
		return set
	}
	done := make(chan fetched, 1)
	e.fetches.Go(func() error {
		return round.Forked(ctx, func(ctx context.Context) error {
			done <- fetch(ctx)
			return nil
		})
	})
	set.fetch = func() fetched {
		sched.Pause(ctx)
		return <-done
	}
	return set
}

func (e *evaluation) fetchAggregate(ctx context.Context, a *aggregation) fetched {
	p, err := e.from.aggregate(ctx, a)
	if err != nil {
		return fetched{err: err}
	}
	found, err := p.finish()
	return fetched{found, p.notes, err}
}

func (e *evaluation) noteKinds(found []*selected) {
	for i := 0; i < len(found) && e.kinds != nil; i++ {
		e.kinds[kindOf(found[i].labels)] = true
	}
}

type fetched struct {
	series []*selected
	notes  Notes
	err    error
}

// seriesSet is a storage.SeriesSet that waits for its series when first read.
type seriesSet struct {
	ctx      context.Context // of the engine's goroutine
	fetch    func() fetched  // called at most once
	of       *evaluation
	matchers []*labels.Matcher
	fetched
	at int // counts from 1
}

func (s *seriesSet) Next() bool {
	s.at++
	if s.at == 1 {
		s.fetched = s.fetch()
		s.of.notes.add(s.notes)
		s.of.noteKinds(s.series)
		s.of.senders.note(s.series, s.of.query.shown)
		if s.err == nil {
			s.err = s.of.forecast.selected(s.matchers, s.series)
		}
	}
	_ = sched.Yield(s.ctx) // the engine watches the context itself
	return s.err == nil && s.at <= len(s.series)
}

func (s *seriesSet) At() storage.Series {
	one := s.series[s.at-1]
	one.ctx = s.ctx
	return one
}

func (s *seriesSet) Warnings() annotations.Annotations { return nil }

func (s *seriesSet) Err() error {
	if s.err != nil {
		return storeError{s.err}
	}
	return nil
}

// setsOrder reports whether an expression may put its result in an order of its own.
func setsOrder(expr parser.Expr) (found bool) {
	parser.Inspect(expr, func(node parser.Node, _ []parser.Node) error {
		switch n := node.(type) {
		case *parser.Call:
			found = found || sorts(n)
		case *parser.AggregateExpr:
			found = found || n.Op == parser.TOPK || n.Op == parser.BOTTOMK
		}
		return nil
	})
	return found
}

func sortVector(v promql.Vector) {
	slices.SortFunc(v, func(a, b promql.Sample) int { return labels.Compare(a.Metric, b.Metric) })
}
