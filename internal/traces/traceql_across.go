package traces

import (
	"context"
	"errors"
	"slices"

	"pail/internal/base/keys"
	"pail/internal/base/refusal"
	"pail/internal/base/wire"
	"pail/internal/sched"
	"pail/internal/signal"
	"pail/internal/traces/traceql"
)

// The tenants' parts of a trace lie in different pieces, so a query that spans tenants and needs whole traces is evaluated
// at the node that was asked. It takes the steps of a traceSweep, and the pieces do the two that read: they list
// the traces in which it may yield a span, and give what it sees of their parts of those.

// acrossBytes is about the most that such a query holds of its traces at once.
const acrossBytes = 32 << 20

// answerAcross returns what one piece with all the spans of sc would reply.
func answerAcross(ctx context.Context, sc signal.Scanner, request scanRequest) ([]byte, error) {
	s := &scan{view: signal.View{Charge: sc.Charge}, across: &pieces{sc, request}}
	s.inFlight.bytes = min(sched.From(ctx).TaskBytes()/8, acrossBytes)
	return s.answerTraceQL(ctx, &request)
}

// isOfOlderNode reports whether a failure may be that of a node which lacks those verbs. Each piece then answers for its own parts.
func isOfOlderNode(err error) bool { return err != nil && refusal.Of(err) == refusal.Invalid }

// pieces reads for a traceSweep that has no view.
type pieces struct {
	sc      signal.Scanner
	request scanRequest
}

// sweepAcross asks for ever more candidates, until the rest can be of no use. A limit of zero asks for all.
func (t *traceSweep) sweepAcross(ctx context.Context) error {
	request, limits := t.across.request, []int{0}
	request.Verb = candidatesVerb
	if t.best != nil {
		limits = slices.Compact([]int{t.best.limit, MaxTraces, 0})
	}
	for _, request.Limit = range limits {
		var lasts []hit // of the pieces that may have more
		var count int
		err := request.ask(ctx, t.across.sc, keys.All, func(r *wire.Reader) {
			hits := wire.ReadList(r, readFound)
			for _, h := range hits {
				if _, done := t.done[h.id]; !done {
					t.waiting[h.id] = max(t.waiting[h.id], h.start)
				}
			}
			if count += len(hits); len(hits) == request.Limit && len(hits) > 0 {
				lasts = append(lasts, hits[len(hits)-1].hit)
			}
		})
		if err == nil {
			err = t.tab.Add(count * metTraceBytes)
		}
		if err == nil {
			err = t.evaluateWaiting(ctx, 0)
		}
		if err != nil || !slices.ContainsFunc(lasts, t.isOfUse) {
			return err
		}
	}
	return nil
}

// candidateTraces is a piece's part of sweepAcross. They are in order, if there is a limit.
func (s *scan) candidateTraces(ctx context.Context, q *traceql.Query, w Window, limit int) (all []found, err error) {
	var best *ranking
	if limit > 0 {
		best = &ranking{limit: min(limit, MaxTraces)}
	}
	t := s.newTraceSweep(q, w, best)
	t.settle = func(context.Context, int64) error {
		if best != nil {
			for _, h := range t.takeWaiting() {
				best.offer(h)
			}
		}
		return nil
	}
	err = t.run(ctx)
	hits := t.takeWaiting()
	if best != nil {
		hits = best.hits
	}
	for _, h := range hits {
		all = append(all, found{hit: h})
	}
	return all, err
}

// loadAcross is load. It gives back what the replies cost, since a query may have hundreds of batches.
func (t *traceSweep) loadAcross(ctx context.Context, hits []hit, memory *loan) ([][]traceql.Span, error) {
	request := t.across.request
	request.Verb = partsVerb
	request.Bytes = int(t.mostBytes)
	request.IDs = nil
	for _, h := range hits {
		request.IDs = append(request.IDs, h.id)
	}
	replies, err := t.across.sc.Scan(ctx, keys.All, request.encode())
	if err != nil {
		return nil, err
	}
	var replied int64
	for _, reply := range replies {
		replied += int64(len(reply))
	}
	defer func() { _ = t.view.Charge(-signal.ReplyCost * replied) }() // giving back cannot fail
	traces := make([][]traceql.Span, len(hits))
	for _, reply := range replies {
		r := wire.NewReader(reply)
		if isTooLarge := r.Bool(); isTooLarge {
			return nil, errBatchTooLarge
		}
		for len(r.B) > 0 {
			place, span := r.Uint(), traceql.ReadSpan(r)
			if r.Err() != nil || place >= uint64(len(hits)) || len(span.Values) != len(t.query.Fields) {
				return nil, wire.ErrMalformed
			}
			if err := t.keep(traces, int(place), span, memory); err != nil {
				return nil, err
			}
		}
		if err := sched.Yield(ctx); err != nil {
			return nil, err
		}
	}
	return traces, nil
}

// parts is a piece's part of loadAcross.
func (s *scan) parts(ctx context.Context, q *traceql.Query, ids []ID, bytes int) ([]byte, error) {
	t := s.newTraceSweep(q, AllTime, nil)
	t.mostBytes = min(t.mostBytes, int64(bytes))
	hits := make([]hit, len(ids))
	for i, id := range ids {
		hits[i].id = id
	}
	traces, err := t.load(ctx, hits, newLoan(s.view.Charge))
	if err != nil && !errors.Is(err, errBatchTooLarge) {
		return nil, err
	}
	var reply wire.Writer
	if reply.Bool(err != nil); err != nil {
		return reply.B, nil
	}
	for place, spans := range traces {
		for i := range spans {
			reply.Uint(uint64(place))
			spans[i].Write(&reply)
		}
	}
	return reply.B, s.view.Charge(int64(cap(reply.B)))
}
