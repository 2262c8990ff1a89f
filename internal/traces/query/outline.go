package query

import (
	"context"
	"fmt"
	"slices"

	"pail/internal/base/keys"
	"pail/internal/base/refusal"
	"pail/internal/base/wire"
	"pail/internal/signal"
	"pail/internal/traces/protocol"
	"pail/internal/traces/span"
)

var errSpansGone = refusal.Unavailable.Errorf("some spans of a trace expired while it was being read: try again")

// Outline names the spans that a trace has in one snapshot, in order of their start.
// Spans never change, so an answer that is too large for one query can be fetched a part at a
// time, by later queries, and still be exactly that of the outline's snapshot.
type Outline struct {
	ID    span.ID
	Spans []protocol.OutlinedSpan
}

// decodeOutlines charges nothing: they take less than the copies of a reply that its scan has paid for.
func decodeOutlines(all []protocol.Found) ([]Outline, error) {
	outlines := make([]Outline, len(all))
	for i, f := range all {
		r := wire.NewReader(f.Data)
		outlines[i] = Outline{f.ID, wire.ReadList(r, protocol.ReadOutlinedSpan)}
		if r.Done() != nil || len(outlines[i].Spans) == 0 {
			return nil, fmt.Errorf("read the outline of trace %s: %w", f.ID, wire.ErrMalformed)
		}
	}
	return joinParts(outlines, (*Outline).join), nil
}

// FindOutlines is Find for outlines.
func FindOutlines(ctx context.Context, sc signal.Scanner, r keys.Range, ids []span.ID, w span.Window) ([]Outline, error) {
	all, err := asking{Verb: protocol.OutlineVerb, IDs: ids, Filter: span.Filter{Window: w}}.traces(ctx, sc, r)
	if err != nil {
		return nil, err
	}
	slices.SortStableFunc(all, byID)
	return decodeOutlines(all)
}

// SearchOutlines is Search for outlines.
func SearchOutlines(ctx context.Context, sc signal.Scanner, f span.Filter, limit int) ([]Outline, error) {
	if isFederation(sc) {
		return searchThenFind(ctx, sc, f, limit, FindOutlines, func(o Outline) span.ID { return o.ID })
	}
	best, err := search(ctx, sc, protocol.SearchOutlineVerb, f, limit)
	if err != nil {
		return nil, err
	}
	return decodeOutlines(best)
}

// Fetch returns exactly the spans of some outlines, or of parts of them, by trace. Their keys must lie in r.
func Fetch(ctx context.Context, sc signal.Scanner, r keys.Range, outlines []Outline) (map[span.ID]*span.Trace, error) {
	q := asking{Verb: protocol.FindVerb, Filter: span.Filter{Window: span.Window{Start: span.AllTime.End}}}
	for _, o := range outlines {
		q.IDs = append(q.IDs, o.ID)
		for _, s := range o.Spans {
			q.Only = append(q.Only, s.Hash)
			q.Filter.Start = min(q.Filter.Start, s.Start)
			q.Filter.End = max(q.Filter.End, s.Start)
		}
	}
	all, err := q.traces(ctx, sc, r)
	if err != nil {
		return nil, err
	}
	slices.SortStableFunc(all, byID)
	decoded, err := decodeFound(ctx, sc, all)
	if err != nil {
		return nil, err
	}
	fetched := ByID(decoded)
	for _, o := range outlines {
		if t := fetched[o.ID]; t == nil || len(t.Spans) != len(o.Spans) {
			return nil, errSpansGone
		}
	}
	return fetched, nil
}

// ByID indexes some traces.
func ByID(all []span.Trace) map[span.ID]*span.Trace {
	indexed := make(map[span.ID]*span.Trace, len(all))
	for i := range all {
		indexed[all[i].ID] = &all[i]
	}
	return indexed
}
