package scan

import (
	"cmp"
	"context"
	"slices"

	"pail/internal/base/wire"
	"pail/internal/sched"
	"pail/internal/traces/protocol"
	"pail/internal/traces/span"
)

const (
	// SectionSpans makes a section's outline small enough for any node.
	SectionSpans = 32 << 10
	// SectionsAtOnce is how many sections' spans one pass over the traces sorts out.
	SectionsAtOnce = 4
	// surveyedBytes is the size of a surveyed.
	surveyedBytes = 48
)

// surveyed is a span of one of the traces that are surveyed.
type surveyed struct {
	trace int // its place
	protocol.OutlinedSpan
}

func compareSurveyed(a, b surveyed) int {
	return cmp.Or(cmp.Compare(a.trace, b.trace), a.Position().Compare(b.Position()))
}

// surveying goes over some traces again and again, in one view. Each pass holds only the next of their spans.
type surveying struct {
	*Scan
	hits   []protocol.Hit
	window span.Window

	outliner outliner
	batch    []surveyed
	// done is the last span of the passes before, and limit the last that this one has room for.
	done, limit *surveyed

	sections [][]protocol.Section // by the traces' places
	count    int                  // of sections
	width    int                  // of their sketches
	bytes    int                  // that those may take
}

// survey is find for surveys, whose sketches may take so many bytes.
func (s *Scan) survey(ctx context.Context, hits []protocol.Hit, w span.Window, bytes int) (surveys []protocol.Found, err error) {
	bytes = min(bytes, protocol.SurveyBytes)
	q := surveying{Scan: s, hits: hits, window: w, sections: make([][]protocol.Section, len(hits)), width: protocol.MaxSketchWidth, bytes: bytes}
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
			wire.WriteList(&encoded, sections, protocol.Section.Write)
			surveys = append(surveys, protocol.Found{Hit: hits[i], Data: encoded.B})
		}
	}
	return surveys, nil
}

// eachSection lends use the distinct spans of one section after another.
func (q *surveying) eachSection(ctx context.Context, use func([]surveyed) error) error {
	const room = SectionSpans * (SectionsAtOnce + 1)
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
			window.Start = q.done.Start
		}
	}
	err := q.seek(ctx, q.hits[first:], window, func(place int, s *span.Span) error {
		q.take(first+place, s)
		return nil
	})
	if err := cmp.Or(err, sched.Yield(ctx)); err != nil {
		return err
	}
	q.trim()
	for rest := q.batch; len(rest) > 0; {
		n := 1
		for n < min(len(rest), SectionSpans) && rest[n].trace == rest[0].trace {
			n++
		}
		if err := use(rest[:n]); err != nil {
			return err
		}
		rest = rest[n:]
	}
	return nil
}

func (q *surveying) take(trace int, s *span.Span) {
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
	const most = SectionSpans * SectionsAtOnce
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
	for q.width > 1 && q.count*protocol.SketchBytes(q.width) > q.bytes {
		q.narrow()
	}
	section := protocol.Section{Bounds: protocol.Bounds{First: spans[0].Position(), Last: spans[len(spans)-1].Position()}, Sketch: protocol.NewSketch(q.width)}
	for _, span := range spans {
		section.Sketch.Toggle(span.Hash)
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
			sections[i].Sketch = sections[i].Sketch.WithWidth(q.width)
		}
	}
}
