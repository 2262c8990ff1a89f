package scan

import (
	"bytes"
	"cmp"
	"context"
	"slices"

	"pail/internal/columns"
	"pail/internal/sched"
	"pail/internal/traces/block"
	"pail/internal/traces/chunk"
	"pail/internal/traces/proto"
	"pail/internal/traces/protocol"
	"pail/internal/traces/span"
	"pail/internal/traces/tail"
)

// seeking finds the spans of some traces in the tail and the blocks.
type seeking struct {
	*Scan
	window span.Window
	parts  *block.Projection
	keys   []uint64        // sorted
	places map[span.ID]int // of each trace, among those asked for
	// take is lent each span, with its trace's place, perhaps many times. The scan's lock is held.
	take func(place int, s *span.Span) error
}

func (s *Scan) seek(ctx context.Context, hits []protocol.Hit, w span.Window, take func(place int, s *span.Span) error) error {
	return s.seekParts(ctx, hits, w, nil, take)
}

// seekParts is seek for a caller that needs only some parts of each span.
func (s *Scan) seekParts(ctx context.Context, hits []protocol.Hit, w span.Window, parts *block.Projection, take func(place int, s *span.Span) error) error {
	g := seeking{Scan: s, window: w, parts: parts, places: map[span.ID]int{}, take: take}
	for i, h := range hits {
		if s.inView(&h.ID) {
			g.places[h.ID] = i
			g.keys = append(g.keys, h.ID.Key(s.seed))
		}
	}
	if len(g.keys) == 0 {
		return nil
	}
	slices.Sort(g.keys)
	if err := g.fromTail(ctx); err != nil {
		return err
	}
	return g.locate(ctx, g.view.Blocks(w.Millis()), g.keys, parts, g.fromGroup)
}

// gathering collects the spans that are found.
type gathering struct {
	*Scan
	only     []uint64 // sorted
	outliner outliner
	spans    [][]*span.Span // with the few repeats that last misses
	// last has the span that was kept last under each key, so that a retry takes no memory.
	last   map[spanKey]*span.Span
	copies map[int32]span.Origin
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
func (s *Scan) find(ctx context.Context, hits []protocol.Hit, w span.Window, hashes ...uint64) ([]protocol.Found, error) {
	slices.Sort(hashes)
	g := s.newGathering(len(hits), hashes)
	if err := s.seek(ctx, hits, w, g.keep); err != nil {
		return nil, err
	}
	return g.encode(ctx, hits)
}

func (s *Scan) newGathering(traces int, only []uint64) *gathering {
	return &gathering{Scan: s, only: only, spans: make([][]*span.Span, traces), copies: map[int32]span.Origin{}, last: map[spanKey]*span.Span{}}
}

// encode returns those of the traces that have spans, with each span once.
func (g *gathering) encode(ctx context.Context, hits []protocol.Hit) (whole []protocol.Found, err error) {
	var e chunk.Encoder
	for i, spans := range g.spans {
		if err := sched.Yield(ctx); err != nil {
			return nil, err
		}
		if spans = span.Distinct(spans); len(g.only) == 0 { // else an outline has chosen
			spans = g.outliner.WithoutCopies(g.seed, spans)
		}
		for _, span := range spans {
			e.Add(span, g.numberOf(&span.Origin))
		}
		if len(spans) > 0 {
			whole = append(whole, protocol.Found{Hit: hits[i], Data: e.Finish()})
		}
	}
	return whole, nil
}

func (g *seeking) fromTail(ctx context.Context) error {
	c := g.newChunk(ctx)
	for _, from := range g.candidates(g.window, tail.PickKeys(g.keys)) {
		var failure error
		err := c.EachSpanOf(from.Data, g.wants, func(s *span.Span) {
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

func (g *seeking) wants(n *chunk.Run) bool {
	_, wanted := g.places[n.Trace]
	return wanted
}

func (g *seeking) fromGroup(_ context.Context, r *block.GroupReader) error {
	readRest, err := r.RowReader(g.parts)
	if err != nil {
		return err
	}
	var s span.Span
	for row := range r.Rows {
		r.ReadHead(row, &s)
		if _, wanted := g.places[s.Trace]; !wanted || !g.window.Has(s.Start) || string(r.Tenant(row)) != g.view.Tenant {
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

func (g *seeking) offer(s *span.Span) error {
	place, wanted := g.places[s.Trace]
	if !wanted || !g.window.Has(s.Start) {
		return nil
	}
	g.mu.Lock()
	defer g.mu.Unlock()
	return g.take(place, s)
}

// keep takes a copy of s, if it is wanted.
func (g *gathering) keep(place int, s *span.Span) error {
	if len(g.only) > 0 {
		if _, wanted := slices.BinarySearch(g.only, g.outliner.outline(g.seed, s).Hash); !wanted {
			return nil
		}
	}
	key := spanKey{place, s.ID, s.Start}
	if last := g.last[key]; last != nil && span.Compare(last, s) == 0 {
		return nil
	}
	kept, size := *s, int64(span.Overhead+s.Size()+len(s.Service))
	kept.Name, kept.StatusMessage = bytes.Clone(s.Name), bytes.Clone(s.StatusMessage)
	kept.Attributes, kept.Rest = bytes.Clone(s.Attributes), bytes.Clone(s.Rest)
	number := g.numberOf(&s.Origin)
	if _, ok := g.copies[number]; !ok {
		g.copies[number] = span.Origin{Service: bytes.Clone(s.Service), RawResource: bytes.Clone(s.RawResource), RawScope: bytes.Clone(s.RawScope)}
		size += 2 * int64(len(s.RawResource)+len(s.RawScope))
	}
	kept.Origin = g.copies[number]
	g.spans[place] = append(g.spans[place], &kept)
	g.last[key] = &kept
	g.bytes += size
	if g.bytes > chunk.MaxAnswerBytes {
		return protocol.ErrAnswerTooLarge
	}
	return g.view.Charge(size)
}

// numberOf gives equal origins the same number.
func (g *gathering) numberOf(o *span.Origin) int32 {
	g.origin = append(proto.AppendBytes(g.origin[:0], 1, o.RawResource), o.RawScope...)
	return g.seen.Add(g.origin)
}
