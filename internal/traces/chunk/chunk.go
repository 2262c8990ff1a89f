// Package chunk encodes spans for segments and for the replies of scans.
//
// An Encoder makes a chunk of spans. Pack joins the small chunks of many writes, so that they compress together.
// A Reader first reads a chunk's head, and decompresses its body only if some of its spans are wanted.
//
// A chunk's spans are of one tenant. Its head, which is not compressed, has each span's trace, service and times.
// No body is compressed more than MaxRatio times, so a chunk's size bounds the memory that it takes to read.
package chunk

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"fmt"
	"slices"

	"pail/internal/base/wire"
	"pail/internal/signal/pack"
	"pail/internal/traces/span"
)

// A chunk is a list of runs. A run is some spans that share a trace, an origin
// and a minute. The head is not compressed. It is all that a tail needs to index
// the chunk, and all that most searches need:
//
//	version
//	for each run: its length in the body, trace id, service, newest start in ms, a stub for each span
//	a zero
//	the start of the body as a zstd frame, which may be empty, and then the rest of it plain
//
// A service is a number, followed by its name the first time. In the body a run is its origin
// or the distance back to a run that has it, and then what its spans' stubs leave out. An origin is
// its resource or the distance back to it, and then its scope. So what spans share in a request they
// share here, and the bodies of several chunks can be joined as they are.
const (
	chunkVersion = 3
	// A write's chunk ends with the span that takes it past FullBytes, since
	// every scan and flush that needs any of its body decompresses all of it.
	FullBytes = 1 << 20
	// A body of less than LooseBytes is left plain, to be compressed with others: see Pack.
	LooseBytes = 16 << 10
	// MaxAnswerBytes limits the spans of one answer.
	MaxAnswerBytes = 128 << 20
	// The chunks of a reply are larger, but under MaxAnswerBytes.
	maxBodyBytes = 2 * MaxAnswerBytes
	// A flush holds its chunks decompressed, and all else counts their stored
	// bytes. So no body is compressed more than this.
	MaxRatio = 16
)

// Encoder makes chunks, one after another.
type Encoder struct {
	head    headWriter
	body    wire.Writer
	frame   []byte
	origins map[int32]int // to the starts of the runs that have them
	// The open run.
	open   Run
	origin int32
	stubs  []stub
	// The last resource that was written, and where.
	resource      []byte
	resourceStart int
}

// Size is about how many bytes the open chunk has, before compression.
func (e *Encoder) Size() int {
	const stubBytes = 24
	return len(e.head.B) + stubBytes*len(e.stubs) + len(e.body.B)
}

// Add appends a span. Spans with the same number for an origin have the same
// origin. Its bytes must not change before finish.
func (e *Encoder) Add(s *span.Span, origin int32) {
	if len(e.stubs) == 0 || s.Trace != e.open.Trace || origin != e.origin || s.Minute() != e.open.Newest/span.MillisPerMinute {
		e.closeRun()
		e.openRun(s, origin)
	}
	e.open.Newest = max(e.open.Newest, s.StartMillis())
	e.stubs = append(e.stubs, stub{s.ID, s.Parent, s.Start, s.End, MarkOf(s.Name)})
	w := &e.body
	w.Uint(uint64(uint32(s.Status)))
	w.Bytes(s.StatusMessage)
	w.Bytes(s.Rest)
	w.Uint(uint64(s.Flags))
	w.Uint(uint64(uint32(s.Kind)))
	w.Bytes(s.Name)
	w.Bytes(s.Attributes)
}

func (e *Encoder) openRun(s *span.Span, origin int32) {
	start := len(e.body.B)
	e.open = Run{Trace: s.Trace, Service: s.Service, Start: start, Stubs: e.open.Stubs}
	e.origin = origin
	if earlier, ok := e.origins[origin]; ok {
		e.body.Count(start - earlier)
		return
	}
	if e.origins == nil {
		e.origins = map[int32]int{}
	}
	e.origins[origin] = start
	e.body.Count(0)
	if e.resourceStart != 0 && bytes.Equal(e.resource, s.RawResource) {
		e.body.Count(start - e.resourceStart)
	} else {
		e.body.Count(0)
		e.resource = s.RawResource
		e.resourceStart = len(e.body.B)
		e.body.Bytes(s.RawResource)
	}
	e.body.Bytes(s.RawScope)
}

func (e *Encoder) closeRun() {
	if len(e.stubs) == 0 {
		return
	}
	e.open.End = len(e.body.B)
	e.open.Stubs = appendStubs(e.open.Stubs[:0], e.stubs, e.open.Newest)
	e.head.add(&e.open)
	e.open.Service = nil
	e.stubs = e.stubs[:0]
}

// Finish returns the chunk of the spans added since it was last called.
func (e *Encoder) Finish() []byte {
	e.closeRun()
	e.resource = nil
	e.resourceStart = 0
	clear(e.origins)
	return e.take(len(e.body.B) >= LooseBytes)
}

// take returns the chunk that has e.head and e.body, and empties them.
func (e *Encoder) take(compress bool) []byte {
	plain := e.body.B
	e.frame = e.frame[:0]
	if compress {
		plain = e.compress()
	}
	data := make([]byte, 0, 2+len(e.head.B)+binary.MaxVarintLen32+len(e.frame)+len(plain))
	w := wire.Writer{B: append(append(data, chunkVersion), e.head.B...)}
	w.Count(0)
	w.Bytes(e.frame)
	w.B = append(w.B, plain...)
	e.head.reset()
	e.body.B = e.body.B[:0]
	return w.B
}

// compress sets e.frame, and returns the end of the body that is not in it.
func (e *Encoder) compress() (plain []byte) {
	body := e.body.B
	e.frame = pack.Compress(e.frame[:0], body)
	switch {
	case len(e.frame) >= len(body):
		e.frame = e.frame[:0]
		return body
	case len(e.frame)*MaxRatio < len(body):
		cut := len(body) - len(body)/MaxRatio
		e.frame = pack.Compress(e.frame[:0], body[:cut])
		return body[cut:]
	}
	return nil
}

// Reader is a chunk being read. It reuses its memory for the next.
type Reader struct {
	Runs         []Run
	services     [][]byte
	frame, plain []byte
	Body         []byte // nil until it is unpacked; then plain or buffer
	Buffer       []byte
	// Judge, unless it is nil, decides which runs the chunk has.
	Judge *span.Judge
}

// BodySize follows readHead.
func (c *Reader) BodySize() int { return c.Runs[len(c.Runs)-1].End }

// Unpack follows readHead, and sets c.body unless it is set.
func (c *Reader) Unpack() (err error) {
	if c.Body != nil {
		return nil
	}
	body := c.plain
	if len(c.frame) > 0 {
		const slack = 16 // which the decompressor wants
		c.Buffer, err = pack.Decompress(slices.Grow(c.Buffer[:0], c.BodySize()+slack), c.frame, c.BodySize())
		if err != nil {
			return fmt.Errorf("decompress a chunk of spans: %w", err)
		}
		c.Buffer = append(c.Buffer, c.plain...)
		body = c.Buffer
	}
	if len(body) != c.BodySize() {
		return fmt.Errorf("decompress a chunk of spans: %w", wire.ErrMalformed)
	}
	c.Body = body
	return nil
}

// Forget lets go of the last chunk's bytes.
func (c *Reader) Forget() {
	clear(c.Runs)
	clear(c.services)
	*c = Reader{Runs: c.Runs[:0], services: c.services[:0], Buffer: c.Buffer, Judge: c.Judge}
}

// EachSpan is Run.EachSpan for a whole chunk.
func (c *Reader) EachSpan(data []byte, visit func(*span.Span)) error {
	return c.EachSpanOf(data, func(*Run) bool { return true }, visit)
}

// EachSpanOf is EachSpan for the runs that are wanted. It decompresses nothing if there is none.
func (c *Reader) EachSpanOf(data []byte, wanted func(*Run) bool, visit func(*span.Span)) error {
	if err := c.ReadHead(data); err != nil {
		return err
	}
	var s span.Span
	for i := range c.Runs {
		if !wanted(&c.Runs[i]) {
			continue
		}
		if err := c.Unpack(); err != nil {
			return err
		}
		if err := c.Runs[i].EachSpan(c.Body, &s, visit); err != nil {
			return err
		}
	}
	return nil
}

// Open returns the run's origin, and a reader of its spans, which has failed if the origin is malformed.
func (n *Run) Open(body []byte) (span.Origin, wire.Reader) {
	spans := wire.Reader{B: body[n.Start:n.End]}
	var earlierOrigin, earlierResource wire.Reader
	origin := &spans
	start := uint64(n.Start)
	if back := spans.Uint(); back != 0 {
		start -= back
		earlierOrigin.B = body[min(start+1, uint64(len(body))):] // after its zero
		origin = &earlierOrigin
	}
	resource := origin
	if back := origin.Uint(); back != 0 {
		earlierResource.B = body[min(start-back, uint64(len(body))):]
		resource = &earlierResource
	}
	o := span.Origin{Service: n.Service, RawResource: resource.Bytes(), RawScope: origin.Bytes()}
	if origin.Err() != nil || resource.Err() != nil {
		spans.Fail()
	}
	return o, spans
}

// EachSpan reads each span in turn into s, and calls visit with it. Its bytes are those of the chunk and its body.
func (n *Run) EachSpan(body []byte, s *span.Span, visit func(*span.Span)) error {
	origin, r := n.Open(body)
	s.Trace = n.Trace
	s.Origin = origin
	stubs := n.ReadStubs()
	for stubs.Next() {
		s.ID = stubs.id
		s.Parent = stubs.parent
		s.Start = stubs.Start
		s.End = stubs.End
		s.Status = int32(r.Uint())
		s.StatusMessage = r.Bytes()
		s.Rest = r.Bytes()
		s.Flags = uint32(r.Uint())
		s.Kind = int32(r.Uint())
		s.Name = r.Bytes()
		s.Attributes = r.Bytes()
		if r.Err() != nil {
			break
		}
		visit(s)
	}
	if err := cmp.Or(stubs.Done(), r.Done()); err != nil {
		return fmt.Errorf("read the spans of trace %s from a chunk: %w", n.Trace, err)
	}
	return nil
}
