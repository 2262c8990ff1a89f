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
type answer struct {
	ids []traces.ID
	// held is the traces that are in memory whole.
	held map[traces.ID]*traces.Trace

	call      *call
	outlines  []traces.Outline // by ids
	pageBytes int
	page      sched.Unsent // the memory of the last page
}

type query[T any] func(context.Context, signal.Scanner) ([]T, error)

// answer runs a query, or if that is too large its outlines. The caller must free the answer, unless there is an error.
func (c *call) answer(whole query[traces.Trace], outlined query[traces.Outline]) (*answer, error) {
	began := time.Now()
	found, err := read(c, whole)
	if refusal.Of(err) == refusal.OverLimit && time.Since(began) < tryPagesWithin {
		return c.answerInPages(outlined)
	}
	a := &answer{held: traces.ByID(found)}
	for _, t := range found {
		a.ids = append(a.ids, t.ID)
	}
	return a, err
}

func (c *call) answerInPages(outlined query[traces.Outline]) (*answer, error) {
	outlines, err := read(c, outlined)
	if err != nil {
		return nil, err
	}
	a := &answer{call: c, outlines: outlines, pageBytes: maxPageBytes}
	for _, o := range a.outlines {
		a.ids = append(a.ids, o.ID)
	}
	defer a.free()
	return a, a.tryLargestSpan()
}

func (a *answer) free() {
	a.held = nil
	a.page.Free()
}

// tryLargestSpan finds out, while the reply can still say so, whether a span is too large for any page.
func (a *answer) tryLargestSpan() error {
	var largest traces.Outline
	for _, o := range a.outlines {
		for i, s := range o.Spans {
			if largest.Spans == nil || s.Bytes > largest.Spans[0].Bytes {
				largest = traces.Outline{ID: o.ID, Spans: o.Spans[i : i+1]}
			}
		}
	}
	if largest.Spans == nil {
		return nil
	}
	_, err := a.fetch([]traces.Outline{largest})
	return err
}

// pages yields the spans of the answer's trace i, in order. Each page is valid until the next.
func (a *answer) pages(i int) iter.Seq2[*traces.Trace, error] {
	return func(yield func(*traces.Trace, error) bool) {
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

// pageFrom returns some spans of trace i, from one of them on.
func (a *answer) pageFrom(i, first int) (*traces.Trace, error) {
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
func (a *answer) plan(i, first int) (page []traces.Outline, bytes int) {
	o := a.outlines[i]
	n, bytes := fit(o.Spans[first:], a.pageBytes)
	page = append(page, traces.Outline{ID: o.ID, Spans: o.Spans[first : first+n]})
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
func fit(spans []traces.OutlinedSpan, room int) (n, bytes int) {
	for n < len(spans) && (n == 0 || bytes+spans[n].Bytes <= room) {
		bytes += spans[n].Bytes
		n++
	}
	return n, bytes
}

// fetch reads a page in place of the last.
func (a *answer) fetch(page []traces.Outline) (fetched map[traces.ID]*traces.Trace, err error) {
	a.free()
	c := a.call
	ids := make([]traces.ID, len(page))
	for i, o := range page {
		ids[i] = o.ID
	}
	q := c.query
	q.Keys = c.keysOf(ids)
	if q.Consistency == signal.Strong {
		q.Consistency = signal.Latest
	}
	_, err = c.server.Backend.Read(a.page.Context(c.r.Context()), q, func(ctx context.Context, sc signal.Scanner) (err error) {
		fetched, err = traces.Fetch(ctx, sc, q.Keys, page)
		return err
	})
	return fetched, err
}

// keysOf returns the keys from the least of some traces' to the greatest.
func (c *call) keysOf(ids []traces.ID) (hull keys.Range) {
	for i, id := range ids {
		key := keys.One(traces.Key(c.server.Backend.Hasher(), c.query.Tenant, id))
		if i == 0 {
			hull = key
		}
		hull = hull.Hull(key)
	}
	return hull
}
