package scan

import (
	"bytes"
	"context"
	"slices"

	"pail/internal/base/refusal"
	"pail/internal/traces/protocol"
	"pail/internal/traces/span"
	"pail/internal/traces/traceql"
)

var errLongPage = refusal.OverLimit.Errorf("a page of an export has too many spans")

// export replies with the spans of a window that a query yields. It stops once they pass so many bytes, unless that is zero.
func (s *Scan) export(ctx context.Context, q *traceql.Query, w span.Window, most int) ([]byte, error) {
	g := s.newGathering(0, nil)
	var hits []protocol.Hit
	places := map[span.ID]int{}
	keep := func(found *span.Span, _ []traceql.Value) error {
		s.mu.Lock()
		defer s.mu.Unlock()
		place, known := places[found.Trace]
		if !known {
			place = len(hits)
			places[found.Trace] = place
			hits = append(hits, protocol.Hit{ID: found.Trace})
			g.spans = append(g.spans, nil)
		}
		if err := g.keep(place, found); err != nil || most == 0 || g.bytes <= int64(most) {
			return err
		}
		return errLongPage
	}
	spans := sweep{Scan: s, query: q, window: w, fields: q.Fields}
	spans.begin = func(*traceql.Evaluator) spanVisitor { return keep }
	spans.settle = func(context.Context, int64) error { return nil }
	if err := spans.run(ctx); err != nil {
		return nil, err
	}
	whole, err := g.encode(ctx, hits)
	slices.SortFunc(whole, func(a, b protocol.Found) int { return bytes.Compare(a.ID[:], b.ID[:]) })
	return replyOf(whole, protocol.Found.Write, err)
}
