package query

import (
	"context"
	"slices"
	"time"

	"pail/internal/base/keys"
	"pail/internal/base/refusal"
	"pail/internal/sched/regex"
	"pail/internal/signal"
	"pail/internal/traces/protocol"
	"pail/internal/traces/span"
	"pail/internal/traces/traceql"
)

// ExportPace cuts at whole minutes, since a block has each minute's spans in the order of their keys.
func ExportPace(pageBytes int) signal.Pace {
	const spanBytes = 1 << 10
	return signal.Pace{Rows: 1 + int64(pageBytes/spanBytes), Grain: time.Minute.Milliseconds(), PerMilli: int64(time.Millisecond)}
}

// ParseExport parses a query that judges each span by itself.
func ParseExport(text string, regexps *regex.Budget) (*traceql.Query, error) {
	q, err := traceql.Parse(text, regexps)
	if err == nil && (q.Metric != nil || !q.SpanBySpan()) {
		return nil, refusal.Invalid.Errorf(`an export takes conditions on single spans, such as {resource.service.name="api"}, and none on whole traces, and no function`)
	}
	return q, err
}

// Export reads all the spans of a query in pages. A page has the spans of some keys that start in a stretch of time.
type Export struct {
	query     *traceql.Query
	pageBytes int
	left      []exportPart
}

type exportPart struct {
	signal.Stretch
	keys keys.Range
}

// isLeast reports whether a part cannot be divided.
func (p exportPart) isLeast() bool { return p.keys.Lo == p.keys.Hi && p.First == p.Last }

// NewExport returns an Export of some stretches, in pages of about so many bytes.
func NewExport(q *traceql.Query, stretches []signal.Stretch, pageBytes int) *Export {
	e := &Export{query: q, pageBytes: pageBytes}
	for _, s := range stretches {
		e.left = append(e.left, exportPart{s, keys.All})
	}
	return e
}

// Done reports whether every span has been returned.
func (e *Export) Done() bool { return len(e.left) == 0 }

// Shrink makes the next page smaller, if it can. It divides the time down to a minute, then the keys, and then the time of a single trace.
func (e *Export) Shrink() bool {
	low, high := e.left[0], e.left[0]
	pace := ExportPace(e.pageBytes)
	switch all := low.keys; {
	case low.isLeast():
		return false
	case all.Lo < all.Hi && pace.IsGrain(low.Stretch):
		low.keys.Hi = all.Lo + (all.Hi-all.Lo)/2
		high.keys.Lo = low.keys.Hi + 1
	default:
		low.Stretch, high.Stretch = pace.Halves(low.Stretch)
	}
	e.left = slices.Replace(e.left, 0, 1, low, high)
	return true
}

// Next returns the next spans, perhaps none, as small parts of traces. If it fails, it changes nothing.
func (e *Export) Next(ctx context.Context, sc signal.Scanner) (parts []span.Trace, err error) {
	part := e.left[0]
	window := span.Window{Start: uint64(part.First), End: uint64(part.Last)}
	request := asking{Verb: protocol.ExportVerb, Filter: span.Filter{Window: window}, TraceQL: protocol.TraceQLRequest{Text: e.query.Text}}
	if !part.isLeast() {
		request.Bytes = 1 + e.pageBytes/len(sc.Pieces(part.keys))
	}
	all, err := request.traces(ctx, sc, part.keys)
	if err != nil {
		return nil, err
	}
	page, err := decodeFound(ctx, sc, all)
	if err != nil {
		return nil, err
	}
	e.left = e.left[1:]
	for _, t := range page {
		parts = appendParts(parts, t)
	}
	return parts, nil
}

// appendParts appends a trace in parts, each of which makes a small write.
func appendParts(parts []span.Trace, t span.Trace) []span.Trace {
	const partBytes = 128 << 10
	first, bytes := 0, 0
	for i := range t.Spans {
		s := &t.Spans[i]
		if bytes += s.Size() + len(s.RawResource) + len(s.RawScope); bytes >= partBytes || i == len(t.Spans)-1 {
			parts = append(parts, span.Trace{ID: t.ID, Spans: t.Spans[first : i+1]})
			first, bytes = i+1, 0
		}
	}
	return parts
}
