package scan

import (
	"cmp"
	"context"
	"errors"
	"slices"

	"github.com/zeebo/xxh3"

	"pail/internal/base/keys"
	"pail/internal/base/wire"
	"pail/internal/sched"
	"pail/internal/signal"
	"pail/internal/traces/protocol"
	"pail/internal/traces/span"
	"pail/internal/traces/traceql"
)

// The tenants' parts of a trace lie in different pieces, so a query that spans tenants and needs whole traces is evaluated
// at the node that was asked. It takes the steps of a traceSweep, and the pieces do the two that read: they list
// the traces in which it may yield a span, and give what it sees of their parts of those.

// acrossBytes is about the most that such a query holds of its traces at once.
const acrossBytes = 32 << 20

// AnswerAcross returns what one piece with all the spans of sc would reply.
func AnswerAcross(ctx context.Context, sc signal.Scanner, request protocol.Request) ([]byte, error) {
	s := &Scan{view: signal.View{Charge: sc.Charge}, across: &pieces{sc, request}}
	s.inFlight.Bytes = min(sched.From(ctx).TaskBytes()/8, acrossBytes)
	return s.answerTraceQL(ctx, &request)
}

// pieces reads for a traceSweep that has no view.
type pieces struct {
	sc      signal.Scanner
	request protocol.Request
}

// ask calls read with each reply, and then gives back what they cost, since a query may ask hundreds of times.
func (p *pieces) ask(ctx context.Context, request protocol.Request, read func(*wire.Reader) error) error {
	replies, err := p.sc.Scan(ctx, keys.All, request.Encode())
	for _, reply := range replies {
		if r := wire.NewReader(reply); err == nil {
			err = cmp.Or(read(r), r.Done(), sched.Yield(ctx))
		}
		_ = p.sc.Charge(-signal.ReplyCost * int64(len(reply))) // giving back cannot fail
	}
	return err
}

// sweepAcross asks for ever more candidates, until the rest can be of no use. A limit of zero asks for all.
func (t *traceSweep) sweepAcross(ctx context.Context) error {
	request := t.across.request
	request.Verb = protocol.CandidatesVerb
	request.Limit = 0
	if t.best != nil {
		request.Limit = t.best.limit
	}
	for ; ; request.Limit = max(2*request.Limit, protocol.MaxTraces) {
		var lasts []protocol.Hit // of the pieces that may have more
		err := t.across.ask(ctx, request, func(r *wire.Reader) error {
			hits, before := wire.ReadList(r, protocol.ReadFound), len(t.waiting)
			for _, h := range hits {
				if _, done := t.done[h.ID]; !done {
					t.waiting[h.ID] = max(t.waiting[h.ID], h.Start)
				}
			}
			if len(hits) == request.Limit && len(hits) > 0 {
				lasts = append(lasts, hits[len(hits)-1].Hit)
			}
			return t.tab.Add((len(t.waiting) - before) * metTraceBytes)
		})
		if err == nil {
			err = t.evaluateWaiting(ctx, 0)
		}
		if err != nil || !slices.ContainsFunc(lasts, t.isOfUse) {
			return err
		}
	}
}

// candidateTraces is a piece's part of sweepAcross. They are in order, if there is a limit.
func (s *Scan) candidateTraces(ctx context.Context, q *traceql.Query, w span.Window, limit int) (all []protocol.Found, err error) {
	var best *ranking
	if limit > 0 {
		best = &ranking{limit: limit}
	}
	t := s.newTraceSweep(q, w, best)
	t.settle = func(context.Context, int64) error {
		if best != nil {
			hits := t.takeWaiting()
			best.hits = hits[:min(len(hits), limit)]
			for _, h := range best.hits {
				t.waiting[h.ID] = h.Start
			}
		}
		return nil
	}
	err = t.run(ctx)
	for _, h := range t.takeWaiting() {
		all = append(all, protocol.Found{Hit: h})
	}
	return all, err
}

// loadAcross is load. Spans that look alike count as often as in the tenant that has most, so one that was sent to several counts once.
func (t *traceSweep) loadAcross(ctx context.Context, hits []protocol.Hit, memory *loan) ([][]traceql.Span, error) {
	request := t.across.request
	request.Verb = protocol.PartsVerb
	request.Bytes = int(t.mostBytes)
	request.IDs = nil
	for _, h := range hits {
		request.IDs = append(request.IDs, h.ID)
	}
	traces := make([][]traceql.Span, len(hits))
	kept := map[uint64]int{}
	return traces, t.across.ask(ctx, request, func(r *wire.Reader) error {
		if isTooLarge := r.Bool(); isTooLarge {
			return errBatchTooLarge
		}
		inReply := map[uint64]int{}
		for rest := r.B; len(rest) > 0; rest = r.B {
			place, span := r.Uint(), traceql.ReadSpan(r)
			if r.Err() != nil || place >= uint64(len(hits)) || len(span.Values) != len(t.query.Fields) {
				return wire.ErrMalformed
			}
			look := xxh3.Hash(rest[:len(rest)-len(r.B)])
			if inReply[look]++; inReply[look] <= kept[look] {
				continue
			}
			kept[look]++
			if err := t.keep(traces, int(place), span, memory); err != nil {
				return err
			}
		}
		return nil
	})
}

// parts is a piece's part of loadAcross.
func (s *Scan) parts(ctx context.Context, q *traceql.Query, ids []span.ID, bytes int) ([]byte, error) {
	t := s.newTraceSweep(q, span.AllTime, nil)
	t.mostBytes = min(t.mostBytes, int64(bytes))
	hits := make([]protocol.Hit, len(ids))
	for i, id := range ids {
		hits[i].ID = id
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
