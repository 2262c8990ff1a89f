package jaeger

import (
	"context"
	"iter"
	"time"

	"pail/internal/base/keys"
	"pail/internal/base/refusal"
	"pail/internal/sched"
	"pail/internal/signal"
	"pail/internal/traces"
	"pail/internal/traces/query"
	"pail/internal/traces/span"
)

const (
	// maxPageBytes is the size that pages begin with. It is halved until they fit in a query.
	maxPageBytes = 32 << 20
	// A query that was refused later than this is not tried again in pages, since its time was likely the reason.
	tryPagesWithin = time.Minute
)

// answer is the traces that a query has found.
//
// Nearly always one query has brought them whole. If that passes a limit, a second brings
// their outlines, and further queries bring the spans as they are sent, a page at a time.
// If even the outlines pass a limit, a third brings surveys, and each of their sections is an answer in pages.
type answer struct {
	ids []span.ID
	// held is the traces that are in memory whole.
	held map[span.ID]*span.Trace

	call      *call
	outlines  []query.Outline // by ids
	pageBytes int
	page      sched.Unsent // the memory of the last page

	surveys []query.Survey // by ids, in place of outlines
	// section is the one that was read last, and part its answer.
	section *query.Section
	part    *answer
	// outline is the memory of a part's outline.
	outline sched.Unsent
}

type form[T any] func(context.Context, signal.Scanner) ([]T, error)

// question is one query in its three forms.
type question struct {
	whole    form[span.Trace]
	outlined form[query.Outline]
	surveyed form[query.Survey]
}

// answer asks a question in the first form that is not too large. The caller must free the answer, unless there is an error.
func (c *call) answer(q question) (*answer, error) {
	began := time.Now()
	tooLarge := func(err error) bool {
		return refusal.Of(err) == refusal.OverLimit && time.Since(began) < tryPagesWithin
	}
	found, err := read(c, q.whole)
	if !tooLarge(err) {
		a := &answer{held: query.ByID(found)}
		for _, t := range found {
			a.ids = append(a.ids, t.ID)
		}
		return a, err
	}
	a := &answer{call: c, pageBytes: maxPageBytes}
	a.outlines, err = read(c, q.outlined)
	if tooLarge(err) {
		a.surveys, err = read(c, q.surveyed)
	}
	if err != nil {
		return nil, err
	}
	for _, o := range a.outlines {
		a.ids = append(a.ids, o.ID)
	}
	for _, s := range a.surveys {
		a.ids = append(a.ids, s.ID)
	}
	defer a.free()
	return a, a.tryLargestSpan()
}

func (a *answer) free() {
	a.freePage()
	a.outline.Free()
	if a.part != nil {
		a.part.free()
	}
	a.section = nil
	a.part = nil
}

func (a *answer) freePage() {
	a.held = nil
	a.page.Free()
}

// tryLargestSpan finds out, while the reply can still say so, whether a span is too large for any page.
func (a *answer) tryLargestSpan() error {
	var largest query.Outline
	offer := func(id span.ID, s query.OutlinedSpan) {
		if largest.Spans == nil || s.Bytes > largest.Spans[0].Bytes {
			largest = query.Outline{ID: id, Spans: []query.OutlinedSpan{s}}
		}
	}
	for _, o := range a.outlines {
		for _, s := range o.Spans {
			offer(o.ID, s)
		}
	}
	for _, s := range a.surveys {
		for i := range s.Sections {
			offer(s.ID, s.Sections[i].Largest)
		}
	}
	if largest.Spans == nil {
		return nil
	}
	_, err := a.fetch([]query.Outline{largest})
	return err
}

// pages yields the spans of the answer's trace i, in order. Each page is valid until the next.
func (a *answer) pages(i int) iter.Seq2[*span.Trace, error] {
	if a.surveys != nil {
		return a.pagesOfSections(&a.surveys[i])
	}
	return func(yield func(*span.Trace, error) bool) {
		if t := a.held[a.ids[i]]; t != nil {
			yield(t, nil)
			return
		}
		for first := 0; first < len(a.outlines[i].Spans); {
			t, err := a.pageFrom(i, first)
			if !yield(t, err) || err != nil {
				return
			}
			first += len(t.Spans)
		}
	}
}

func (a *answer) pagesOfSections(s *query.Survey) iter.Seq2[*span.Trace, error] {
	return func(yield func(*span.Trace, error) bool) {
		for i := range s.Sections {
			if err := a.turnTo(s.ID, &s.Sections[i]); err != nil {
				yield(nil, err)
				return
			}
			for page, err := range a.part.pages(0) {
				if !yield(page, err) || err != nil {
					return
				}
			}
			a.pageBytes = a.part.pageBytes
		}
	}
}

// turnTo makes a.part the answer of one section.
func (a *answer) turnTo(id span.ID, section *query.Section) error {
	if a.section == section {
		return nil
	}
	a.free()
	part := &answer{call: a.call, ids: []span.ID{id}, pageBytes: a.pageBytes}
	a.part = part
	err := a.call.readMore(&part.outline, part.ids, func(ctx context.Context, sc signal.Scanner, r keys.Range) error {
		outline, err := section.Outline(ctx, sc, r, id)
		part.outlines = []query.Outline{outline}
		return err
	})
	if err == nil {
		a.section = section
	}
	return err
}

// pageFrom returns some spans of trace i, from one of them on.
func (a *answer) pageFrom(i, first int) (*span.Trace, error) {
	for {
		page, bytes := a.plan(i, first)
		fetched, err := a.fetch(page)
		if refusal.Of(err) == refusal.OverLimit && (len(page) > 1 || len(page[0].Spans) > 1) {
			a.pageBytes = bytes / 2
			continue
		}
		if len(page[0].Spans) == len(a.outlines[i].Spans) {
			a.held = fetched
		}
		return fetched[a.ids[i]], err
	}
}

// plan returns as many spans of trace i as fit in a page, and at least one. If that is
// all of the trace, it adds those of the next traces that fit whole.
func (a *answer) plan(i, first int) (page []query.Outline, bytes int) {
	o := a.outlines[i]
	n, bytes := fit(o.Spans[first:], a.pageBytes)
	page = append(page, query.Outline{ID: o.ID, Spans: o.Spans[first : first+n]})
	if n < len(o.Spans) {
		return page, bytes
	}
	for _, next := range a.outlines[i+1:] {
		n, more := fit(next.Spans, a.pageBytes-bytes)
		if n < len(next.Spans) || bytes+more > a.pageBytes {
			break
		}
		page = append(page, next)
		bytes += more
	}
	return page, bytes
}

// fit returns how many of some spans fit in so many bytes, or else one, and their bytes.
func fit(spans []query.OutlinedSpan, room int) (n, bytes int) {
	for n < len(spans) && (n == 0 || bytes+spans[n].Bytes <= room) {
		bytes += spans[n].Bytes
		n++
	}
	return n, bytes
}

// fetch reads a page in place of the last.
func (a *answer) fetch(page []query.Outline) (fetched map[span.ID]*span.Trace, err error) {
	a.freePage()
	ids := make([]span.ID, len(page))
	for i, o := range page {
		ids[i] = o.ID
	}
	err = a.call.readMore(&a.page, ids, func(ctx context.Context, sc signal.Scanner, r keys.Range) (err error) {
		fetched, err = query.Fetch(ctx, sc, r, page)
		return err
	})
	return fetched, err
}

// readMore runs a further query about some traces of the answer, and leaves its memory to unsent.
func (c *call) readMore(unsent *sched.Unsent, ids []span.ID, run func(context.Context, signal.Scanner, keys.Range) error) error {
	q := c.about(ids)
	if q.Consistency == signal.Strong {
		q.Consistency = signal.Latest
	}
	_, err := c.server.Backend.Read(unsent.Context(c.r.Context()), q, func(ctx context.Context, sc signal.Scanner) error {
		return run(ctx, sc, q.Keys)
	})
	return err
}

// about returns the call's query, narrowed to the keys from the least of some traces' to the greatest.
func (c *call) about(ids []span.ID) signal.Query {
	q := c.query
	q.Narrow(func(tenant string) (hull keys.Range) {
		for i, id := range ids {
			key := keys.One(traces.Key(c.server.Backend.Hasher(), tenant, id))
			if i == 0 {
				hull = key
			}
			hull = hull.Hull(key)
		}
		return hull
	})
	return q
}
