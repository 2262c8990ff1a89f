package query

import (
	"cmp"
	"slices"

	"pail/internal/signal"
	"pail/internal/traces/protocol"
	"pail/internal/traces/span"
)

// In a query that spans tenants, several may have spans of one trace. Each replies with its own part, and the parts are joined here.

func isFederation(sc signal.Scanner) bool {
	_, is := sc.(signal.Federation)
	return is
}

// joinParts makes one of the neighbours that join accepts.
func joinParts[T any](parts []T, join func(whole *T, part T) bool) []T {
	joined := parts[:0]
	for _, part := range parts {
		if len(joined) == 0 || !join(&joined[len(joined)-1], part) {
			joined = append(joined, part)
		}
	}
	return joined
}

func joinTrace(t *span.Trace, part span.Trace) bool {
	if t.ID != part.ID {
		return false
	}
	t.Spans = append(t.Spans, part.Spans...)
	slices.SortStableFunc(t.Spans, func(a, b span.Span) int { return cmp.Compare(a.Start, b.Start) })
	return true
}

func (o *Outline) join(part Outline) bool {
	if o.ID != part.ID {
		return false
	}
	o.Spans = append(o.Spans, part.Spans...)
	slices.SortStableFunc(o.Spans, func(a, b protocol.OutlinedSpan) int { return cmp.Compare(a.Start, b.Start) })
	return true
}

// join puts one tenant's sections after another's.
func (s *Survey) join(part Survey) bool {
	if s.ID != part.ID {
		return false
	}
	s.Sections = append(s.Sections, part.Sections...)
	return true
}

// firstOfEach keeps the first part of each trace.
func firstOfEach(parts []protocol.Found) []protocol.Found {
	seen := map[span.ID]bool{}
	return slices.DeleteFunc(parts, func(f protocol.Found) bool {
		repeated := seen[f.ID]
		seen[f.ID] = true
		return repeated
	})
}
