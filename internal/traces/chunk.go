package traces

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"fmt"
	"slices"

	"pail/internal/base/wire"
	"pail/internal/signal/pack"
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
	// A write's chunk ends with the span that takes it past chunkBytes, since
	// every scan and flush that needs any of its body decompresses all of it.
	chunkBytes = 1 << 20
	// A body of less than looseBytes is left plain, to be compressed with others: see Pack.
	looseBytes = 16 << 10
	// The chunks of a reply are larger, but under maxAnswerBytes.
	maxBodyBytes = 2 * maxAnswerBytes
	// A flush holds its chunks decompressed, and all else counts their stored
	// bytes. So no body is compressed more than this.
	maxRatio = 16
)

// chunkEncoder makes chunks, one after another.
type chunkEncoder struct {
	head    headWriter
	body    wire.Writer
	frame   []byte
	origins map[int32]int // to the starts of the runs that have them
	// The open run.
	open   run
	origin int32
	stubs  []stub
	// The last resource that was written, and where.
	resource      []byte
	resourceStart int
}

// size is about how many bytes the open chunk has, before compression.
func (e *chunkEncoder) size() int {
	const stubBytes = 24
	return len(e.head.B) + stubBytes*len(e.stubs) + len(e.body.B)
}

// add appends a span. Spans with the same number for an origin have the same
// origin. Its bytes must not change before finish.
func (e *chunkEncoder) add(s *Span, origin int32) {
	if len(e.stubs) == 0 || s.Trace != e.open.trace || origin != e.origin || s.minute() != e.open.newest/millisPerMinute {
		e.closeRun()
		e.openRun(s, origin)
	}
	e.open.newest = max(e.open.newest, s.startMillis())
	e.stubs = append(e.stubs, stub{s.ID, s.Parent, s.Start, s.End, markOf(s.Name)})
	w := &e.body
	w.Uint(uint64(uint32(s.Status)))
	w.Bytes(s.statusMessage)
	w.Bytes(s.rest)
	w.Uint(uint64(s.Flags))
	w.Uint(uint64(uint32(s.Kind)))
	w.Bytes(s.Name)
	w.Bytes(s.attributes)
}

func (e *chunkEncoder) openRun(s *Span, origin int32) {
	start := len(e.body.B)
	e.open = run{trace: s.Trace, service: s.Service, start: start, stubs: e.open.stubs}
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
	if e.resourceStart != 0 && bytes.Equal(e.resource, s.resource) {
		e.body.Count(start - e.resourceStart)
	} else {
		e.body.Count(0)
		e.resource = s.resource
		e.resourceStart = len(e.body.B)
		e.body.Bytes(s.resource)
	}
	e.body.Bytes(s.scope)
}

func (e *chunkEncoder) closeRun() {
	if len(e.stubs) == 0 {
		return
	}
	e.open.end = len(e.body.B)
	e.open.stubs = appendStubs(e.open.stubs[:0], e.stubs, e.open.newest)
	e.head.add(&e.open)
	e.open.service = nil
	e.stubs = e.stubs[:0]
}

// finish returns the chunk of the spans added since it was last called.
func (e *chunkEncoder) finish() []byte {
	e.closeRun()
	e.resource = nil
	e.resourceStart = 0
	clear(e.origins)
	return e.take(len(e.body.B) >= looseBytes)
}

// take returns the chunk that has e.head and e.body, and empties them.
func (e *chunkEncoder) take(compress bool) []byte {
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
func (e *chunkEncoder) compress() (plain []byte) {
	body := e.body.B
	e.frame = pack.Compress(e.frame[:0], body)
	switch {
	case len(e.frame) >= len(body):
		e.frame = e.frame[:0]
		return body
	case len(e.frame)*maxRatio < len(body):
		cut := len(body) - len(body)/maxRatio
		e.frame = pack.Compress(e.frame[:0], body[:cut])
		return body[cut:]
	}
	return nil
}

// chunk is a chunk being read. It reuses its memory for the next.
type chunk struct {
	runs         []run
	services     [][]byte
	frame, plain []byte
	body         []byte // nil until it is unpacked; then plain or buffer
	buffer       []byte
	// judge, unless it is nil, decides which runs the chunk has.
	judge *resourceJudge
}

// bodySize follows readHead.
func (c *chunk) bodySize() int { return c.runs[len(c.runs)-1].end }

// unpack follows readHead, and sets c.body unless it is set.
func (c *chunk) unpack() (err error) {
	if c.body != nil {
		return nil
	}
	body := c.plain
	if len(c.frame) > 0 {
		const slack = 16 // which the decompressor wants
		c.buffer, err = pack.Decompress(slices.Grow(c.buffer[:0], c.bodySize()+slack), c.frame, c.bodySize())
		if err != nil {
			return fmt.Errorf("decompress a chunk of spans: %w", err)
		}
		c.buffer = append(c.buffer, c.plain...)
		body = c.buffer
	}
	if len(body) != c.bodySize() {
		return fmt.Errorf("decompress a chunk of spans: %w", wire.ErrMalformed)
	}
	c.body = body
	return nil
}

// forget lets go of the last chunk's bytes.
func (c *chunk) forget() {
	clear(c.runs)
	clear(c.services)
	*c = chunk{runs: c.runs[:0], services: c.services[:0], buffer: c.buffer, judge: c.judge}
}

// eachSpan is run.eachSpan for a whole chunk.
func (c *chunk) eachSpan(data []byte, visit func(*Span)) error {
	return c.eachSpanOf(data, func(*run) bool { return true }, visit)
}

// eachSpanOf is eachSpan for the runs that are wanted. It decompresses nothing if there is none.
func (c *chunk) eachSpanOf(data []byte, wanted func(*run) bool, visit func(*Span)) error {
	if err := c.readHead(data); err != nil {
		return err
	}
	var s Span
	for i := range c.runs {
		if !wanted(&c.runs[i]) {
			continue
		}
		if err := c.unpack(); err != nil {
			return err
		}
		if err := c.runs[i].eachSpan(c.body, &s, visit); err != nil {
			return err
		}
	}
	return nil
}

// open returns the run's origin, and a reader of its spans, which has failed if the origin is malformed.
func (n *run) open(body []byte) (Origin, wire.Reader) {
	spans := wire.Reader{B: body[n.start:n.end]}
	var earlierOrigin, earlierResource wire.Reader
	origin := &spans
	start := uint64(n.start)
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
	o := Origin{Service: n.service, resource: resource.Bytes(), scope: origin.Bytes()}
	if origin.Err() != nil || resource.Err() != nil {
		spans.Fail()
	}
	return o, spans
}

// eachSpan reads each span in turn into s, and calls visit with it. Its bytes are those of the chunk and its body.
func (n *run) eachSpan(body []byte, s *Span, visit func(*Span)) error {
	origin, r := n.open(body)
	s.Trace = n.trace
	s.Origin = origin
	stubs := n.readStubs()
	for stubs.next() {
		s.ID = stubs.id
		s.Parent = stubs.parent
		s.Start = stubs.start
		s.End = stubs.end
		s.Status = int32(r.Uint())
		s.statusMessage = r.Bytes()
		s.rest = r.Bytes()
		s.Flags = uint32(r.Uint())
		s.Kind = int32(r.Uint())
		s.Name = r.Bytes()
		s.attributes = r.Bytes()
		if r.Err() != nil {
			break
		}
		visit(s)
	}
	if err := cmp.Or(stubs.Done(), r.Done()); err != nil {
		return fmt.Errorf("read the spans of trace %s from a chunk: %w", n.trace, err)
	}
	return nil
}
