package chunk

import (
	"encoding/binary"
	"fmt"

	"github.com/zeebo/xxh3"

	"pail/internal/base/wire"
	"pail/internal/columns"
	"pail/internal/traces/span"
)

// Run describes a run, from the head of its chunk.
type Run struct {
	Trace      span.ID
	Service    []byte
	Newest     int64
	Stubs      []byte
	Start, End int // in the body
}

// headWriter writes the head of a chunk.
type headWriter struct {
	wire.Writer
	services columns.Interner
	newest   int64 // of the last run
}

func (h *headWriter) add(n *Run) {
	h.Count(n.End - n.Start)
	h.B = append(h.B, n.Trace[:]...)
	known := h.services.Len()
	number := int(h.services.Add(n.Service))
	h.Count(number)
	if number == known {
		h.Bytes(n.Service)
	}
	h.Int(n.Newest - h.newest)
	h.newest = n.Newest
	h.Bytes(n.Stubs)
}

func (h *headWriter) reset() {
	h.B = h.B[:0]
	h.services.Reset()
	h.newest = 0
}

// ReadHead sets c.runs, and leaves the body packed.
func (c *Reader) ReadHead(data []byte) error {
	r := wire.Reader{B: data}
	if version := r.Byte(); version != chunkVersion {
		return fmt.Errorf("a chunk of spans %w", wire.OtherVersion(int(version), chunkVersion))
	}
	c.Runs = c.Runs[:0]
	c.services = c.services[:0]
	c.Body = nil
	var next Run
	for length := r.Uint(); length != 0; length = r.Uint() {
		copy(next.Trace[:], r.Take(len(span.ID{})))
		number := r.Uint()
		if number == uint64(len(c.services)) {
			c.services = append(c.services, r.Bytes())
		}
		if length > uint64(maxBodyBytes-next.End) || number >= uint64(len(c.services)) {
			r.Fail()
			break
		}
		next.Service = c.services[number]
		next.Newest += r.Int()
		next.Stubs = r.Bytes()
		next.Start = next.End
		next.End += int(length)
		c.Runs = append(c.Runs, next)
	}
	c.frame = r.Bytes()
	c.plain = r.B
	if r.Err() != nil || len(c.Runs) == 0 || c.BodySize()/MaxRatio > len(c.frame)+len(c.plain) {
		return fmt.Errorf("read the head of a chunk of spans: %w", wire.ErrMalformed)
	}
	if c.Judge != nil {
		return c.dropHidden()
	}
	return nil
}

// stub is what the head of a chunk has of a span: the fields that do not compress,
// and with them all that a search needs to pass over a span that it does not want.
//
//	two bytes: the name's mark, and which ids are those of the span before
//	the other ids, the time from its start to the end of the run's newest millisecond, its duration
type stub struct {
	id, parent uint64
	Start, End uint64
	Mark       uint16 // of the name
}

// Where a stub's ids are. SDKs send a parent after its children, and a reply has it before them.
const (
	noParent = iota
	parentFollows
	parentIsLastParent
	parentIsLastID

	parentBits     = 3
	idIsLastParent = 4
	idBits         = parentBits | idIsLastParent
)

// MarkOf returns thirteen bits of a hash of a span's name.
func MarkOf(name []byte) uint16 { return uint16(xxh3.Hash(name)) &^ idBits }

// lastNano returns the last nanosecond of a millisecond. It may wrap round, which subtraction undoes.
func lastNano(millis int64) uint64 { return uint64(millis+1)*span.NanosPerMilli - 1 }

// appendStubs appends the stubs of a run whose newest start is given.
func appendStubs(b []byte, stubs []stub, newest int64) []byte {
	var last stub
	for _, s := range stubs {
		flags := s.Mark
		switch s.parent {
		case 0:
		case last.parent:
			flags |= parentIsLastParent
		case last.id:
			flags |= parentIsLastID
		default:
			flags |= parentFollows
		}
		if s.id == last.parent {
			flags |= idIsLastParent
		}
		b = binary.LittleEndian.AppendUint16(b, flags)
		if flags&idIsLastParent == 0 {
			b = binary.LittleEndian.AppendUint64(b, s.id)
		}
		if flags&parentBits == parentFollows {
			b = binary.LittleEndian.AppendUint64(b, s.parent)
		}
		b = binary.AppendUvarint(b, lastNano(newest)-s.Start)
		b = binary.AppendUvarint(b, s.End-s.Start)
		last = s
	}
	return b
}

// stubReader reads the stubs of one run.
type stubReader struct {
	stub
	wire.Reader
	lastNano uint64
}

func (n *Run) ReadStubs() stubReader {
	return stubReader{Reader: wire.Reader{B: n.Stubs}, lastNano: lastNano(n.Newest)}
}

// Next moves to the next stub, and reports whether there is one.
func (r *stubReader) Next() bool {
	if len(r.B) < 2 {
		return false
	}
	flags := binary.LittleEndian.Uint16(r.Take(2))
	lastID := r.id
	if flags&idIsLastParent == 0 {
		r.id = r.Fixed()
	} else {
		r.id = r.parent
	}
	switch flags & parentBits {
	case noParent:
		r.parent = 0
	case parentFollows:
		r.parent = r.Fixed()
	case parentIsLastID:
		r.parent = lastID
	}
	r.Start = r.lastNano - r.Uint()
	r.End = r.Start + r.Uint()
	r.Mark = flags &^ idBits
	return r.Err() == nil
}

// dropHidden follows readHead, and may leave no run.
func (c *Reader) dropHidden() error {
	if err := c.Unpack(); err != nil {
		return err
	}
	c.Judge.Forget()
	kept := c.Runs[:0]
	for _, n := range c.Runs {
		origin, spans := n.Open(c.Body)
		if spans.Err() != nil {
			return fmt.Errorf("read a resource from a chunk of spans: %w", wire.ErrMalformed)
		}
		admitted, err := c.Judge.Admits(&origin)
		if err != nil {
			return err
		}
		if admitted {
			kept = append(kept, n)
		}
	}
	c.Runs = kept
	return nil
}
