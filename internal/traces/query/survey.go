package query

import (
	"cmp"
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

var ErrTraceChanged = refusal.Unavailable.Errorf("too many spans of a trace arrived or expired while it was being read: try again")

// Survey is for a trace whose outline is too large for one query. It divides the spans of one snapshot into
// sections, and keeps only a sketch of each. Later queries outline one section each, and the
// sketch sieves out the spans that have come since. So together they are still that snapshot.
type Survey struct {
	ID       span.ID
	Sections []Section
}

// Section stands for the spans of a trace from one position to another.
type Section struct {
	protocol.Section
	member int // of the federation, if there is one, whose spans they are
}

func readSection(r *wire.Reader) Section { return Section{Section: protocol.ReadSection(r)} }

// Outline returns the spans of one section of a trace, whose key must lie in r.
func (s *Section) Outline(ctx context.Context, sc signal.Scanner, r keys.Range, id span.ID) (Outline, error) {
	if f, ok := sc.(signal.Federation); ok {
		sc = f[s.member : s.member+1]
	}
	window := span.Window{Start: s.Bounds.First.Start, End: s.Bounds.Last.Start}
	all, err := asking{Verb: protocol.OutlineVerb, IDs: []span.ID{id}, Filter: span.Filter{Window: window}, Within: &s.Bounds}.traces(ctx, sc, r)
	if err != nil {
		return Outline{}, err
	}
	outlines, err := decodeOutlines(all)
	if err != nil {
		return Outline{}, err
	}
	if len(outlines) == 0 {
		return Outline{}, errSpansGone
	}
	spans := outlines[0].Spans
	hashes := make(map[uint64]bool, len(spans))
	for _, span := range spans {
		hashes[span.Hash] = true
	}
	if !s.Sketch.Sieve(hashes) {
		return Outline{}, ErrTraceChanged
	}
	return Outline{ID: id, Spans: slices.DeleteFunc(spans, func(span protocol.OutlinedSpan) bool { return !hashes[span.Hash] })}, nil
}

// FindSurveys is Find for surveys.
func FindSurveys(ctx context.Context, sc signal.Scanner, r keys.Range, ids []span.ID, w span.Window) ([]Survey, error) {
	f, ok := sc.(signal.Federation)
	if !ok {
		return findSurveys(ctx, sc, r, ids, w, protocol.SurveyBytes)
	}
	var parts []Survey
	for member := range f {
		own, err := findSurveys(ctx, f[member:member+1], r, ids, w, protocol.SurveyBytes/len(f))
		if err != nil {
			return nil, err
		}
		for _, s := range own {
			for i := range s.Sections {
				s.Sections[i].member = member
			}
		}
		parts = append(parts, own...)
	}
	slices.SortStableFunc(parts, func(a, b Survey) int { return slices.Compare(a.ID[:], b.ID[:]) })
	return joinParts(parts, (*Survey).join), nil
}

func findSurveys(ctx context.Context, sc signal.Scanner, r keys.Range, ids []span.ID, w span.Window, bytes int) ([]Survey, error) {
	pieces := max(min(len(sc.Pieces(r)), len(ids)), 1)
	all, err := asking{Verb: protocol.SurveyVerb, IDs: ids, Filter: span.Filter{Window: w}, Bytes: bytes / pieces}.traces(ctx, sc, r)
	if err != nil {
		return nil, err
	}
	slices.SortFunc(all, byID)
	surveys := make([]Survey, len(all))
	for i, f := range all {
		r := wire.NewReader(f.Data)
		surveys[i] = Survey{f.ID, wire.ReadList(r, readSection)}
		if r.Done() != nil {
			return nil, fmt.Errorf("read the survey of trace %s: %w", f.ID, wire.ErrMalformed)
		}
	}
	return surveys, nil
}

// SearchIDs is Search for ids. It also returns the place of each.
func SearchIDs(ctx context.Context, sc signal.Scanner, f span.Filter, limit int) ([]span.ID, map[span.ID]int, error) {
	best, err := search(ctx, sc, protocol.SearchIDsVerb, f, limit)
	ids := make([]span.ID, len(best))
	ranks := map[span.ID]int{}
	for i, f := range best {
		ids[i] = f.ID
		ranks[f.ID] = i
	}
	return ids, ranks, err
}

// SearchSurveys is Search for surveys.
func SearchSurveys(ctx context.Context, sc signal.Scanner, f span.Filter, limit int) ([]Survey, error) {
	return searchThenFind(ctx, sc, f, limit, FindSurveys, func(s Survey) span.ID { return s.ID })
}

// findFunc is Find, for any form of a trace.
type findFunc[T any] func(context.Context, signal.Scanner, keys.Range, []span.ID, span.Window) ([]T, error)

// searchThenFind is Search in two steps. So it also brings the spans of tenants in which nothing matched.
func searchThenFind[T any](ctx context.Context, sc signal.Scanner, f span.Filter, limit int, find findFunc[T], idOf func(T) span.ID) ([]T, error) {
	ids, ranks, err := SearchIDs(ctx, sc, f, limit)
	if err != nil || len(ids) == 0 {
		return nil, err
	}
	all, err := find(ctx, sc, keys.All, ids, span.AllTime)
	slices.SortFunc(all, func(a, b T) int { return cmp.Compare(ranks[idOf(a)], ranks[idOf(b)]) })
	return all, err
}
