package traces

import (
	"bytes"
	"cmp"
	"context"
	"slices"

	"pail/internal/base/refusal"
	"pail/internal/columns"
	"pail/internal/sched"
)

const (
	maxAnswerBytes = 128 << 20
	spanOverhead   = 256 // bytes of memory, besides a span's own
)

var errAnswerTooLarge = refusal.OverLimit.Errorf("the traces found pass the limit of %d MiB for one answer: ask for fewer, or for part of a trace's time", maxAnswerBytes>>20)

// seeking finds the spans of some traces in the tail and the blocks.
type seeking struct {
	*scan
	window Window
	parts  *projection
	keys   []uint64   // sorted
	places map[ID]int // of each trace, among those asked for
	// take is lent each span, with its trace's place, perhaps many times. The scan's lock is held.
	take func(place int, s *Span) error
}

func (s *scan) seek(ctx context.Context, hits []hit, w Window, take func(place int, s *Span) error) error {
	return s.seekParts(ctx, hits, w, nil, take)
}

// seekParts is seek for a caller that needs only some parts of each span.
func (s *scan) seekParts(ctx context.Context, hits []hit, w Window, parts *projection, take func(place int, s *Span) error) error {
	g := seeking{scan: s, window: w, parts: parts, places: map[ID]int{}, take: take}
	for i, h := range hits {
		if s.inView(&h.id) {
			g.places[h.id] = i
			g.keys = append(g.keys, h.id.key(s.seed))
		}
	}
	if len(g.keys) == 0 {
		return nil
	}
	slices.Sort(g.keys)
	if err := g.fromTail(ctx); err != nil {
		return err
	}
	return g.locate(ctx, g.view.Blocks(w.millis()), g.keys, parts, g.fromGroup)
}

// gathering collects the spans that are found.
type gathering struct {
	*scan
	only     []uint64 // sorted
	outliner outliner
	spans    [][]*Span // with the few repeats that last misses
	// last has the span that was kept last under each key, so that a retry takes no memory.
	last   map[spanKey]*Span
	copies map[int32]Origin
	seen   columns.Interner // numbers the origins
	origin []byte
	bytes  int64 // of all that has been kept
}

type spanKey struct {
	trace     int // its place
	id, start uint64
}

// find returns those of the traces that have spans in the view and the window, in the order given.
// If there are hashes, it returns only the spans that have them.
func (s *scan) find(ctx context.Context, hits []hit, w Window, hashes ...uint64) (whole []found, err error) {
	slices.Sort(hashes)
	g := gathering{scan: s, only: hashes, spans: make([][]*Span, len(hits)), copies: map[int32]Origin{}, last: map[spanKey]*Span{}}
	if err := s.seek(ctx, hits, w, g.keep); err != nil {
		return nil, err
	}
	var e chunkEncoder
	for i, spans := range g.spans {
		if err := sched.Yield(ctx); err != nil {
			return nil, err
		}
		if spans = distinct(spans); len(hashes) == 0 { // else an outline has chosen
			spans = g.outliner.withoutCopies(s.seed, spans)
		}
		for _, span := range spans {
			e.add(span, g.numberOf(&span.Origin))
		}
		if len(spans) > 0 {
			whole = append(whole, found{hits[i], e.finish()})
		}
	}
	return whole, nil
}

func (g *seeking) fromTail(ctx context.Context) error {
	c := g.newChunk(ctx)
	for _, from := range g.candidates(g.window, pickKeys(g.keys)) {
		var failure error
		err := c.eachSpanOf(from.data, g.wants, func(s *Span) {
			if failure == nil {
				failure = g.offer(s)
			}
		})
		if err := cmp.Or(err, failure, sched.Yield(ctx)); err != nil {
			return err
		}
	}
	return nil
}

func (g *seeking) wants(n *run) bool {
	_, wanted := g.places[n.trace]
	return wanted
}

func (g *seeking) fromGroup(_ context.Context, r *groupReader) error {
	readRest, err := r.rowReader(g.parts)
	if err != nil {
		return err
	}
	var s Span
	for row := range r.Rows {
		r.readHead(row, &s)
		if _, wanted := g.places[s.Trace]; !wanted || !g.window.has(s.Start) || string(r.tenant(row)) != g.view.Tenant {
			continue
		}
		if err := readRest(row, &s); err != nil {
			return err
		}
		if err := g.offer(&s); err != nil {
			return err
		}
	}
	return nil
}

func (g *seeking) offer(s *Span) error {
	place, wanted := g.places[s.Trace]
	if !wanted || !g.window.has(s.Start) {
		return nil
	}
	g.mu.Lock()
	defer g.mu.Unlock()
	return g.take(place, s)
}

// keep takes a copy of s, if it is wanted.
func (g *gathering) keep(place int, s *Span) error {
	if len(g.only) > 0 {
		if _, wanted := slices.BinarySearch(g.only, g.outliner.outline(g.seed, s).hash); !wanted {
			return nil
		}
	}
	key := spanKey{place, s.ID, s.Start}
	if last := g.last[key]; last != nil && compareSpans(last, s) == 0 {
		return nil
	}
	kept, size := *s, int64(spanOverhead+s.size()+len(s.Service))
	kept.Name, kept.statusMessage = bytes.Clone(s.Name), bytes.Clone(s.statusMessage)
	kept.attributes, kept.rest = bytes.Clone(s.attributes), bytes.Clone(s.rest)
	number := g.numberOf(&s.Origin)
	if _, ok := g.copies[number]; !ok {
		g.copies[number] = Origin{bytes.Clone(s.Service), bytes.Clone(s.resource), bytes.Clone(s.scope)}
		size += 2 * int64(len(s.resource)+len(s.scope))
	}
	kept.Origin = g.copies[number]
	g.spans[place] = append(g.spans[place], &kept)
	g.last[key] = &kept
	g.bytes += size
	if g.bytes > maxAnswerBytes {
		return errAnswerTooLarge
	}
	return g.view.Charge(size)
}

// numberOf gives equal origins the same number.
func (g *gathering) numberOf(o *Origin) int32 {
	g.origin = append(appendBytes(g.origin[:0], 1, o.resource), o.scope...)
	return g.seen.Add(g.origin)
}
