package scan

import (
	"cmp"
	"context"
	"encoding/hex"
	"errors"
	"slices"

	"pail/internal/sched"
	"pail/internal/signal"
	"pail/internal/traces/block"
	"pail/internal/traces/protocol"
	"pail/internal/traces/span"
	"pail/internal/traces/traceql"
)

const (
	// The traces that are evaluated together begin as few, and double while their spans take less than half of mostBytes.
	firstBatch = 32
	maxBatch   = 8192
	// metTraceBytes is the memory of a trace's place in a map.
	metTraceBytes = 64
)

var errBatchTooLarge = errors.New("the traces are too large to evaluate together")

// traceSweep evaluates a query on each whole trace in which it may yield a span of the window, once.
// A sweep finds their ids, and between its waves they are looked up, in whatever time their spans lie.
type traceSweep struct {
	sweep
	// best, unless it is nil, says which traces are still of use. Only take changes it.
	best *ranking
	take func(span.ID, *traceql.Evaluator, traceql.Result) error

	// waiting has the newest start that has been found of each trace.
	waiting map[span.ID]uint64
	done    map[span.ID]struct{}
	tab     signal.Tab
	batch   int
	// mostBytes is half of what a query may keep, or less. Only a trace by itself may take more.
	mostBytes int64
}

func (s *Scan) newTraceSweep(q *traceql.Query, w span.Window, best *ranking) *traceSweep {
	t := &traceSweep{best: best, waiting: map[span.ID]uint64{}, done: map[span.ID]struct{}{}, tab: signal.Tab{Charge: s.view.Charge}, batch: firstBatch}
	t.mostBytes = min(s.inFlight.Bytes, 64<<20)
	t.sweep = sweep{Scan: s, query: q, window: w, fields: q.Sieved(), projection: block.ProjectionOf(q.Sieved()), settle: t.evaluateWaiting}
	t.begin = func(*traceql.Evaluator) spanVisitor { return t.note }
	if best != nil {
		t.closedTo = best.closedTo
	}
	return t
}

// eachTrace needs no sweep if it is given the only traces to evaluate, or if the query names one.
func (s *Scan) eachTrace(ctx context.Context, q *traceql.Query, w span.Window, only []span.ID, best *ranking, take func(span.ID, *traceql.Evaluator, traceql.Result) error) error {
	t := s.newTraceSweep(q, w, best)
	t.take = take
	if id, err := hex.DecodeString(narrowingOf(q).trace); err == nil && len(id) == len(span.ID{}) {
		only = []span.ID{span.ID(id)}
	}
	if len(only) == 0 && s.across != nil {
		return t.sweepAcross(ctx)
	} else if len(only) == 0 {
		return t.run(ctx)
	}
	for _, id := range only {
		t.waiting[id] = w.End
	}
	return t.evaluateWaiting(ctx, 0)
}

func (t *traceSweep) isOfUse(h protocol.Hit) bool { return t.best == nil || t.best.admits(h) }

func (t *traceSweep) note(s *span.Span, _ []traceql.Value) error {
	if _, done := t.done[s.Trace]; done || !t.isOfUse(protocol.Hit{ID: s.Trace, Start: s.Start}) {
		return nil
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	newest, known := t.waiting[s.Trace]
	t.waiting[s.Trace] = max(newest, s.Start)
	if known {
		return nil
	}
	return t.tab.Add(metTraceBytes)
}

// takeWaiting returns the best first.
func (t *traceSweep) takeWaiting() []protocol.Hit {
	hits := make([]protocol.Hit, 0, len(t.waiting))
	for id, start := range t.waiting {
		hits = append(hits, protocol.Hit{ID: id, Start: start})
	}
	clear(t.waiting)
	slices.SortFunc(hits, protocol.CompareHits)
	return hits
}

func (t *traceSweep) evaluateWaiting(ctx context.Context, _ int64) error {
	for hits := t.takeWaiting(); len(hits) > 0 && t.isOfUse(hits[0]); {
		n := min(t.batch, len(hits))
		switch err := t.evaluate(ctx, hits[:n]); {
		case err == nil:
			hits = hits[n:]
		case errors.Is(err, errBatchTooLarge):
			t.batch = max(n/4, 1)
		default:
			return err
		}
	}
	return nil
}

func (t *traceSweep) evaluate(ctx context.Context, hits []protocol.Hit) error {
	memory := newLoan(t.view.Charge)
	defer memory.repay()
	traces, err := t.load(ctx, hits, memory)
	if err != nil {
		return err
	}
	t.batch = min(2*t.batch, maxBatch, 1+int(int64(len(hits))*t.mostBytes/2/(1+memory.paid)))
	for i, h := range hits {
		if err := cmp.Or(t.evaluateOne(ctx, h.ID, traces[i]), sched.Yield(ctx)); err != nil {
			return err
		}
	}
	return nil
}

func (t *traceSweep) evaluateOne(ctx context.Context, id span.ID, spans []traceql.Span) error {
	t.done[id] = struct{}{}
	if len(spans) == 0 {
		return nil
	}
	memory := newLoan(t.view.Charge)
	defer memory.repay()
	ev := t.query.Evaluator(ctx, memory.Add)
	result, err := ev.Evaluate(&traceql.Trace{Spans: spans})
	if err != nil {
		return err
	}
	return t.take(id, ev, result)
}

// load returns the distinct spans of some traces.
func (t *traceSweep) load(ctx context.Context, hits []protocol.Hit, memory *loan) ([][]traceql.Span, error) {
	if t.across != nil {
		return t.loadAcross(ctx, hits, memory)
	}
	traces := make([][]traceql.Span, len(hits))
	places := make(map[span.ID]int, len(hits))
	for i, h := range hits {
		places[h.ID] = i
	}
	keep := func(s *span.Span, values []traceql.Value) error {
		return t.keep(traces, places[s.Trace], traceql.Span{
			ID: s.ID, Parent: s.Parent, Start: s.Start, End: s.End, Name: string(s.Name), Service: string(s.Service),
			Failed: s.Status == span.StatusError, Kind: s.Kind, Values: slices.Clone(values),
		}, memory)
	}
	repeats := t.newRepeats()
	defer repeats.release()
	fields := span.NewFieldReader(t.query.Fields, t.query.Fields, memory.Add)
	looks := looker{seed: t.seed, inTraces: true}
	err := t.seekParts(ctx, hits, span.AllTime, block.ProjectionOf(t.query.Fields, block.ParentColumn, block.KindColumn, block.StatusColumn), func(_ int, s *span.Span) error {
		values, err := fields.Read(s)
		if err != nil {
			return err
		}
		if first, err := repeats.isFirst(s, looks.of(s, values)); err != nil || !first {
			return err
		}
		return keep(s, values)
	})
	if err != nil {
		return nil, err
	}
	return traces, repeats.eachLookalike(ctx, span.AllTime, fields, &looks, keep)
}

// keep adds a span to one of a batch of traces.
func (t *traceSweep) keep(traces [][]traceql.Span, place int, s traceql.Span, memory *loan) error {
	if len(traces) > 1 && memory.paid > t.mostBytes {
		return errBatchTooLarge
	}
	traces[place] = append(traces[place], s)
	return memory.Add(sizeSeen(len(s.Name)+len(s.Service), s.Values))
}
