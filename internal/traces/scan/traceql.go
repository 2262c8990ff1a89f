package scan

import (
	"context"

	"pail/internal/base/wire"
	"pail/internal/sched/regex"
	"pail/internal/signal"
	"pail/internal/traces/block"
	"pail/internal/traces/protocol"
	"pail/internal/traces/span"
	"pail/internal/traces/traceql"
)

// answerTraceQL is one piece's part of MatchTraces, Measure and Values.
func (s *Scan) answerTraceQL(ctx context.Context, request *protocol.Request) ([]byte, error) {
	asked, w := request.TraceQL, request.Filter.Window
	q, err := traceql.Parse(asked.Text, regex.OfTask(ctx))
	if err != nil {
		return nil, err
	}
	places := make([]int, len(asked.Fields))
	for i, f := range asked.Fields {
		places[i] = q.Place(f)
	}
	switch {
	case request.Verb == protocol.CandidatesVerb:
		candidates, err := s.candidateTraces(ctx, q, w, request.Limit)
		return replyOf(candidates, protocol.Found.Write, err)
	case request.Verb == protocol.ExportVerb:
		return s.export(ctx, q, w, request.Bytes)
	case request.Verb == protocol.PartsVerb:
		return s.parts(ctx, q, request.IDs, request.Bytes)
	case request.Verb == protocol.ValuesVerb:
		lists, err := s.values(ctx, q, w, places)
		return replyOf(lists, traceql.WriteValues, err)
	case q.Metric != nil:
		return s.measure(ctx, q, request)
	}
	matches, err := s.match(ctx, q, w, request.IDs, min(max(request.Limit, 1), protocol.MaxTraces), asked.Spans)
	return replyOf(matches, protocol.Match.Encode, err)
}

// replyOf encodes what a scan has found, unless it has failed. What it found may then be far more than it has paid for.
func replyOf[T any](found []T, write func(T, *wire.Writer), failure error) ([]byte, error) {
	if failure != nil {
		return nil, failure
	}
	var reply wire.Writer
	wire.WriteList(&reply, found, write)
	return reply.B, nil
}

func (s *Scan) match(ctx context.Context, q *traceql.Query, w span.Window, only []span.ID, limit, spans int) ([]protocol.Match, error) {
	const copies = 3 // of a summary: itself, in the encoder and in the reply
	best := ranking{limit: limit}
	summaries := map[span.ID]*traceql.Summary{}
	err := s.eachTrace(ctx, q, w, only, &best, func(id span.ID, _ *traceql.Evaluator, r traceql.Result) error {
		h, found := protocol.Hit{ID: id}, false
		for span := range r.Spans() {
			if w.Has(span.Start) {
				h.Start, found = max(h.Start, span.Start), true
			}
		}
		if !found || !best.admits(h) {
			return nil
		}
		summaries[id] = new(r.Summary(spans))
		growth := summaries[id].Size()
		if len(best.hits) == limit {
			last := best.hits[limit-1].ID
			growth -= summaries[last].Size()
			delete(summaries, last)
		}
		best.offer(h)
		return s.view.Charge(copies * int64(growth))
	})
	matches := make([]protocol.Match, len(best.hits))
	for i, h := range best.hits {
		matches[i] = protocol.Match{ID: h.ID, Newest: h.Start, Summary: *summaries[h.ID]}
	}
	return matches, err
}

// resultVisitor is lent the start and the values of a span that a query yields. No lock is held.
type resultVisitor func(start uint64, values []traceql.Value) error

// spanUse is what a query does with the spans that it yields. Both ways must come to the same.
type spanUse struct {
	// begin returns what takes them one by one, in one goroutine.
	begin func(*traceql.Evaluator) resultVisitor
	// rows takes those that are chosen of a row group.
	rows func(*frame) error
	// lookalike, unless it is nil, takes in place of begin a span that has the id and the start of another.
	lookalike func(*span.Span) error
	// once says that no span may be given twice.
	once bool
}

// ByRowsKey is for a context's value that keeps queries off the columns. Tests compare the two ways.
type ByRowsKey struct{}

func (s *Scan) useResults(ctx context.Context, q *traceql.Query, w span.Window, use spanUse) error {
	if !q.SpanBySpan() || ctx.Value(ByRowsKey{}) != nil {
		return s.eachResult(ctx, q, w, use.begin)
	}
	return s.sweepColumns(ctx, q, w, use)
}

// eachResult visits, once each, the spans of a window that a query yields. It calls begin for each goroutine's visitor.
func (s *Scan) eachResult(ctx context.Context, q *traceql.Query, w span.Window, begin func(*traceql.Evaluator) resultVisitor) error {
	if q.SpanBySpan() {
		return s.eachSpan(ctx, q, w, begin)
	}
	return s.eachTrace(ctx, q, w, nil, nil, resultsIn(w, begin))
}

// resultsIn returns what visits the spans of a window that a trace has yielded.
func resultsIn(w span.Window, begin func(*traceql.Evaluator) resultVisitor) func(span.ID, *traceql.Evaluator, traceql.Result) error {
	return func(_ span.ID, ev *traceql.Evaluator, r traceql.Result) error {
		visit := begin(ev)
		for span := range r.Spans() {
			if !w.Has(span.Start) {
				continue
			}
			if err := visit(span.Start, span.Values); err != nil {
				return err
			}
		}
		return nil
	}
}

// eachSpan is eachResult for a query that needs no traces.
func (s *Scan) eachSpan(ctx context.Context, q *traceql.Query, w span.Window, begin func(*traceql.Evaluator) resultVisitor) error {
	repeats := s.newRepeats()
	defer repeats.release()
	spans := sweep{Scan: s, query: q, window: w, fields: q.Fields, projection: block.ProjectionOf(q.Fields, block.SpanColumn)}
	spans.begin = func(ev *traceql.Evaluator) spanVisitor {
		visit := begin(ev)
		looks := looker{seed: s.seed}
		return func(span *span.Span, values []traceql.Value) error {
			look := looks.of(span, values)
			s.mu.Lock()
			first, err := repeats.isFirst(span, look)
			s.mu.Unlock()
			if err != nil || !first {
				return err
			}
			return visit(span.Start, values)
		}
	}
	spans.settle = func(_ context.Context, horizon int64) error {
		repeats.forgetAfter(horizon)
		return nil
	}
	if err := spans.run(ctx); err != nil {
		return err
	}
	visit := begin(q.Evaluator(ctx, repeats.memory.Add))
	fields := span.NewFieldReader(q.Fields, q.Fields, repeats.memory.Add)
	return repeats.eachLookalike(ctx, w, fields, &looker{seed: s.seed}, func(span *span.Span, values []traceql.Value) error {
		return visit(span.Start, values)
	})
}

func (s *Scan) measure(ctx context.Context, q *traceql.Query, request *protocol.Request) ([]byte, error) {
	tab := signal.Tab{Charge: s.view.Charge}
	table, w := request.TableOf(q, tab.Add), request.Filter.Window
	use := spanUse{once: q.Metric.CountsRepeats()}
	use.begin = func(ev *traceql.Evaluator) resultVisitor {
		var sample traceql.Sample
		return func(start uint64, values []traceql.Value) error {
			if err := ev.Sample(&sample, values); err != nil {
				return err
			}
			return table.Add(start, &sample)
		}
	}
	use.rows = func(f *frame) error { return f.measure(q.Metric, table) }
	var err error
	if request.Verb == protocol.CallsVerb && s.across == nil && ctx.Value(ByRowsKey{}) == nil {
		err = s.countCalls(ctx, q, w, table, use.begin)
	} else {
		err = s.useResults(ctx, q, w, use)
	}
	if err != nil {
		return nil, err
	}
	return table.Encode(ctx)
}

func (s *Scan) values(ctx context.Context, q *traceql.Query, w span.Window, places []int) ([][]traceql.Value, error) {
	found := protocol.NewValueSets(len(places), s.view.Charge)
	add := func(list int, values []traceql.Value) error {
		s.mu.Lock()
		defer s.mu.Unlock()
		return found.Add(list, values[places[list]].Each)
	}
	visit := func(_ uint64, values []traceql.Value) (err error) {
		for list := 0; list < len(places) && err == nil; list++ {
			err = add(list, values)
		}
		return err
	}
	rows := func(f *frame) (err error) {
		for list := 0; list < len(places) && err == nil; list++ {
			place := places[list]
			_, err = f.classify(q.Fields[place:place+1], func(values []traceql.Value) error { return add(list, values) })
		}
		return err
	}
	err := s.useResults(ctx, q, w, spanUse{begin: func(*traceql.Evaluator) resultVisitor { return visit }, rows: rows})
	return found.Lists, err
}
