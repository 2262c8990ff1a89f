package traces

import (
	"context"
	"fmt"
	"slices"

	"github.com/zeebo/xxh3"

	"pail/internal/base/keys"
	"pail/internal/base/refusal"
	"pail/internal/base/wire"
	"pail/internal/sched"
	"pail/internal/signal"
)

// outlineBytes is about the memory that an outline takes for a span, with what is made of it.
const outlineBytes = 64

var errSpansGone = refusal.Unavailable.Errorf("some spans of a trace expired while it was being read: try again")

// Outline names the spans that a trace has in one snapshot, in order of their start.
// Spans never change, so an answer that is too large for one query can be fetched a part at a
// time, by later queries, and still be exactly that of the outline's snapshot.
type Outline struct {
	ID    ID
	Spans []OutlinedSpan
}

// OutlinedSpan is a span without its content.
type OutlinedSpan struct {
	start, id uint64
	hash      uint64 // of all of it, as it came
	identity  uint64 // see identifier; it is not sent to other nodes
	// Bytes is about how much memory it takes, its resource and scope aside.
	Bytes int
}

func (o OutlinedSpan) position() position { return position{o.start, o.id, o.hash} }

func (o OutlinedSpan) write(w *wire.Writer) {
	w.Fixed(o.start)
	w.Fixed(o.hash)
	w.Count(o.Bytes)
}

func readOutlinedSpan(r *wire.Reader) OutlinedSpan {
	return OutlinedSpan{start: r.Fixed(), hash: r.Fixed(), Bytes: int(uint32(r.Uint()))}
}

// outliner outlines spans, in memory that it reuses.
type outliner struct{ identifier }

func (o *outliner) outline(seed uint64, s *Span) OutlinedSpan {
	identity := o.hash(seed, s)
	o.otlp = s.appendOTLP(o.otlp[:0])
	hash := xxh3.HashSeed(o.otlp, xxh3.HashSeed(s.scope, xxh3.HashSeed(s.resource, seed)))
	return OutlinedSpan{start: s.Start, id: s.ID, hash: hash, identity: identity, Bytes: len(o.otlp) + spanOverhead}
}

// copyFinder is shown spans in order of position.
type copyFinder struct {
	first OutlinedSpan // of those with the last start and id
	// others has the identities of the rest of them.
	others map[uint64]bool
}

// isCopy reports whether it has been shown the span before, in any order of its attributes.
func (f *copyFinder) isCopy(s OutlinedSpan) bool {
	switch {
	case s.start != f.first.start || s.id != f.first.id:
		*f = copyFinder{first: s}
		return false
	case s.identity == f.first.identity || f.others[s.identity]:
		return true
	case f.others == nil:
		f.others = map[uint64]bool{}
	}
	f.others[s.identity] = true
	return false
}

// outline is find for outlines.
func (s *scan) outline(ctx context.Context, hits []hit, w Window, within *bounds) (outlines []found, err error) {
	var outliner outliner
	spans := make([][]OutlinedSpan, len(hits))
	tab := signal.Tab{Charge: s.view.Charge}
	err = s.seek(ctx, hits, w, func(place int, span *Span) error {
		outlined := outliner.outline(s.seed, span)
		if !within.has(outlined.position()) {
			return nil
		}
		spans[place] = append(spans[place], outlined)
		return tab.Add(outlineBytes)
	})
	if err != nil {
		return nil, err
	}
	for i, list := range spans {
		if len(list) == 0 {
			continue
		}
		if err := sched.Yield(ctx); err != nil {
			return nil, err
		}
		slices.SortFunc(list, func(a, b OutlinedSpan) int { return a.position().compare(b.position()) })
		var encoded wire.Writer
		wire.WriteList(&encoded, slices.DeleteFunc(list, new(copyFinder).isCopy), OutlinedSpan.write)
		outlines = append(outlines, found{hits[i], encoded.B})
	}
	return outlines, nil
}

// decodeOutlines charges nothing: they take less than the copies of a reply that its scan has paid for.
func decodeOutlines(all []found) ([]Outline, error) {
	outlines := make([]Outline, len(all))
	for i, f := range all {
		r := wire.NewReader(f.chunk)
		outlines[i] = Outline{f.id, wire.ReadList(r, readOutlinedSpan)}
		if r.Done() != nil || len(outlines[i].Spans) == 0 {
			return nil, fmt.Errorf("read the outline of trace %s: %w", f.id, wire.ErrMalformed)
		}
	}
	return joinParts(outlines, (*Outline).join), nil
}

// FindOutlines is Find for outlines.
func FindOutlines(ctx context.Context, sc signal.Scanner, r keys.Range, ids []ID, w Window) ([]Outline, error) {
	all, err := scanRequest{Verb: outlineVerb, IDs: ids, Filter: Filter{Window: w}}.traces(ctx, sc, r)
	if err != nil {
		return nil, err
	}
	slices.SortStableFunc(all, byID)
	return decodeOutlines(all)
}

// SearchOutlines is Search for outlines.
func SearchOutlines(ctx context.Context, sc signal.Scanner, f Filter, limit int) ([]Outline, error) {
	if isFederation(sc) {
		return searchThenFind(ctx, sc, f, limit, FindOutlines, func(o Outline) ID { return o.ID })
	}
	best, err := search(ctx, sc, searchOutlineVerb, f, limit)
	if err != nil {
		return nil, err
	}
	return decodeOutlines(best)
}

// Fetch returns exactly the spans of some outlines, or of parts of them, by trace. Their keys must lie in r.
func Fetch(ctx context.Context, sc signal.Scanner, r keys.Range, outlines []Outline) (map[ID]*Trace, error) {
	q := scanRequest{Verb: findVerb, Filter: Filter{Window: Window{Start: AllTime.End}}}
	for _, o := range outlines {
		q.IDs = append(q.IDs, o.ID)
		for _, s := range o.Spans {
			q.Only = append(q.Only, s.hash)
			q.Filter.Start = min(q.Filter.Start, s.start)
			q.Filter.End = max(q.Filter.End, s.start)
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
func ByID(all []Trace) map[ID]*Trace {
	indexed := make(map[ID]*Trace, len(all))
	for i := range all {
		indexed[all[i].ID] = &all[i]
	}
	return indexed
}
