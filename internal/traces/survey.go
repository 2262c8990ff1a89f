package traces

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	"pail/internal/base/keys"
	"pail/internal/base/refusal"
	"pail/internal/base/wire"
	"pail/internal/sched"
	"pail/internal/signal"
)

const (
	// sectionSpans makes a section's outline small enough for any node.
	sectionSpans = 32 << 10
	// sectionsAtOnce is how many sections' spans one pass over the traces sorts out.
	sectionsAtOnce = 4
	// surveyBytes is what the sketches of all of a query's sections take together.
	surveyBytes = 1 << 20
	// surveyedBytes is the size of a surveyed.
	surveyedBytes = 48
)

var errTraceChanged = refusal.Unavailable.Errorf("too many spans of a trace arrived or expired while it was being read: try again")

// Survey is for a trace whose outline is too large for one query. It divides the spans of one snapshot into
// sections, and keeps only a sketch of each. Later queries outline one section each, and the
// sketch sieves out the spans that have come since. So together they are still that snapshot.
type Survey struct {
	ID       ID
	Sections []Section
}

// Section stands for the spans of a trace from one position to another.
type Section struct {
	bounds  bounds
	sketch  sketch
	Largest OutlinedSpan
	member  int // of the federation, if there is one, whose spans they are
}

// position orders the spans of a trace.
type position struct{ Start, ID, Hash uint64 }

func (p position) compare(o position) int {
	return cmp.Or(cmp.Compare(p.Start, o.Start), cmp.Compare(p.ID, o.ID), cmp.Compare(p.Hash, o.Hash))
}

// bounds are two positions, both included. Nil bounds have every span.
type bounds struct{ First, Last position }

func (b *bounds) has(p position) bool {
	return b == nil || b.First.compare(p) <= 0 && p.compare(b.Last) <= 0
}

func (s Section) write(w *wire.Writer) {
	s.bounds.write(w)
	s.sketch.write(w)
	s.Largest.write(w)
}

func readSection(r *wire.Reader) Section {
	return Section{bounds: readBounds(r), sketch: readSketch(r), Largest: readOutlinedSpan(r)}
}

// Outline returns the spans of one section of a trace, whose key must lie in r.
func (s *Section) Outline(ctx context.Context, sc signal.Scanner, r keys.Range, id ID) (Outline, error) {
	if f, ok := sc.(signal.Federation); ok {
		sc = f[s.member : s.member+1]
	}
	window := Window{s.bounds.First.Start, s.bounds.Last.Start}
	all, err := scanRequest{Verb: outlineVerb, IDs: []ID{id}, Filter: Filter{Window: window}, Within: &s.bounds}.traces(ctx, sc, r)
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
		hashes[span.hash] = true
	}
	if !s.sketch.sieve(hashes) {
		return Outline{}, errTraceChanged
	}
	return Outline{ID: id, Spans: slices.DeleteFunc(spans, func(span OutlinedSpan) bool { return !hashes[span.hash] })}, nil
}

// FindSurveys is Find for surveys.
func FindSurveys(ctx context.Context, sc signal.Scanner, r keys.Range, ids []ID, w Window) ([]Survey, error) {
	f, ok := sc.(signal.Federation)
	if !ok {
		return findSurveys(ctx, sc, r, ids, w, surveyBytes)
	}
	var parts []Survey
	for member := range f {
		own, err := findSurveys(ctx, f[member:member+1], r, ids, w, surveyBytes/len(f))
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

func findSurveys(ctx context.Context, sc signal.Scanner, r keys.Range, ids []ID, w Window, bytes int) ([]Survey, error) {
	pieces := max(min(len(sc.Pieces(r)), len(ids)), 1)
	all, err := scanRequest{Verb: surveyVerb, IDs: ids, Filter: Filter{Window: w}, Bytes: bytes / pieces}.traces(ctx, sc, r)
	if err != nil {
		return nil, err
	}
	slices.SortFunc(all, byID)
	surveys := make([]Survey, len(all))
	for i, f := range all {
		r := wire.NewReader(f.chunk)
		surveys[i] = Survey{f.id, wire.ReadList(r, readSection)}
		if r.Done() != nil {
			return nil, fmt.Errorf("read the survey of trace %s: %w", f.id, wire.ErrMalformed)
		}
	}
	return surveys, nil
}

// searchIDs is Search for ids. It also returns the place of each.
func searchIDs(ctx context.Context, sc signal.Scanner, f Filter, limit int) ([]ID, map[ID]int, error) {
	best, err := search(ctx, sc, searchIDsVerb, f, limit)
	ids := make([]ID, len(best))
	ranks := map[ID]int{}
	for i, f := range best {
		ids[i] = f.id
		ranks[f.id] = i
	}
	return ids, ranks, err
}

// SearchSurveys is Search for surveys.
func SearchSurveys(ctx context.Context, sc signal.Scanner, f Filter, limit int) ([]Survey, error) {
	return searchThenFind(ctx, sc, f, limit, FindSurveys, func(s Survey) ID { return s.ID })
}

// findFunc is Find, for any form of a trace.
type findFunc[T any] func(context.Context, signal.Scanner, keys.Range, []ID, Window) ([]T, error)

// searchThenFind is Search in two steps. So it also brings the spans of tenants in which nothing matched.
func searchThenFind[T any](ctx context.Context, sc signal.Scanner, f Filter, limit int, find findFunc[T], idOf func(T) ID) ([]T, error) {
	ids, ranks, err := searchIDs(ctx, sc, f, limit)
	if err != nil || len(ids) == 0 {
		return nil, err
	}
	all, err := find(ctx, sc, keys.All, ids, AllTime)
	slices.SortFunc(all, func(a, b T) int { return cmp.Compare(ranks[idOf(a)], ranks[idOf(b)]) })
	return all, err
}

// surveyed is a span of one of the traces that are surveyed.
type surveyed struct {
	trace int // its place
	OutlinedSpan
}

func compareSurveyed(a, b surveyed) int {
	return cmp.Or(cmp.Compare(a.trace, b.trace), a.position().compare(b.position()))
}

// surveying goes over some traces again and again, in one view. Each pass holds only the next of their spans.
type surveying struct {
	*scan
	hits   []hit
	window Window

	outliner outliner
	batch    []surveyed
	// done is the last span of the passes before, and limit the last that this one has room for.
	done, limit *surveyed

	sections [][]Section // by the traces' places
	count    int         // of sections
	width    int         // of their sketches
	bytes    int         // that those may take
}

// survey is find for surveys, whose sketches may take so many bytes.
func (s *scan) survey(ctx context.Context, hits []hit, w Window, bytes int) (surveys []found, err error) {
	bytes = min(bytes, surveyBytes)
	q := surveying{scan: s, hits: hits, window: w, sections: make([][]Section, len(hits)), width: maxSketchWidth, bytes: bytes}
	err = q.eachSection(ctx, func(spans []surveyed) error {
		q.addSection(spans)
		return nil
	})
	if err != nil {
		return nil, err
	}
	for i, sections := range q.sections {
		if len(sections) > 0 {
			var encoded wire.Writer
			wire.WriteList(&encoded, sections, Section.write)
			surveys = append(surveys, found{hits[i], encoded.B})
		}
	}
	return surveys, nil
}

// eachSection lends use the distinct spans of one section after another.
func (q *surveying) eachSection(ctx context.Context, use func([]surveyed) error) error {
	const room = sectionSpans * (sectionsAtOnce + 1)
	memory := int64(room*surveyedBytes + 2*q.bytes)
	if err := q.view.Borrow(memory); err != nil {
		return err
	}
	defer func() { _ = q.view.Borrow(-memory) }() // giving back cannot fail
	q.batch = make([]surveyed, 0, room)
	for more := true; more; more = q.limit != nil {
		if err := q.pass(ctx, use); err != nil {
			return err
		}
	}
	return nil
}

func (q *surveying) pass(ctx context.Context, use func([]surveyed) error) error {
	q.done = q.limit
	q.limit = nil
	q.batch = q.batch[:0]
	first := 0
	window := q.window
	if q.done != nil {
		first = q.done.trace
		if first == len(q.hits)-1 {
			window.Start = q.done.start
		}
	}
	err := q.seek(ctx, q.hits[first:], window, func(place int, s *Span) error {
		q.take(first+place, s)
		return nil
	})
	if err := cmp.Or(err, sched.Yield(ctx)); err != nil {
		return err
	}
	q.trim()
	for rest := q.batch; len(rest) > 0; {
		n := 1
		for n < min(len(rest), sectionSpans) && rest[n].trace == rest[0].trace {
			n++
		}
		if err := use(rest[:n]); err != nil {
			return err
		}
		rest = rest[n:]
	}
	return nil
}

func (q *surveying) take(trace int, s *Span) {
	span := surveyed{trace, q.outliner.outline(q.seed, s)}
	if q.done != nil && compareSurveyed(span, *q.done) <= 0 || q.limit != nil && compareSurveyed(span, *q.limit) > 0 {
		return
	}
	q.batch = append(q.batch, span)
	if len(q.batch) == cap(q.batch) {
		q.trim()
	}
}

// trim sorts the batch, drops its repeats, and leaves to the next pass what is too much for this one.
func (q *surveying) trim() {
	const most = sectionSpans * sectionsAtOnce
	slices.SortFunc(q.batch, compareSurveyed)
	var copies copyFinder
	q.batch = slices.DeleteFunc(q.batch, func(s surveyed) bool { return copies.isCopy(s.OutlinedSpan) })
	if len(q.batch) > most {
		q.batch = q.batch[:most]
		q.limit = new(q.batch[most-1])
	}
}

func (q *surveying) addSection(spans []surveyed) {
	q.count++
	for q.width > 1 && q.count*sketchBytes(q.width) > q.bytes {
		q.narrow()
	}
	section := Section{bounds: bounds{spans[0].position(), spans[len(spans)-1].position()}, sketch: newSketch(q.width)}
	for _, span := range spans {
		section.sketch.toggle(span.hash)
		if span.Bytes > section.Largest.Bytes {
			section.Largest = span.OutlinedSpan
		}
	}
	trace := spans[0].trace
	q.sections[trace] = append(q.sections[trace], section)
}

func (q *surveying) narrow() {
	q.width /= 2
	for _, sections := range q.sections {
		for i := range sections {
			sections[i].sketch = sections[i].sketch.withWidth(q.width)
		}
	}
}
