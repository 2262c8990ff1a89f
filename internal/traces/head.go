package traces

import (
	"encoding/binary"
	"fmt"

	"github.com/zeebo/xxh3"

	"pail/internal/base/wire"
	"pail/internal/columns"
)

// run describes a run, from the head of its chunk.
type run struct {
	trace      ID
	service    []byte
	newest     int64
	stubs      []byte
	start, end int // in the body
}

// headWriter writes the head of a chunk.
type headWriter struct {
	wire.Writer
	services columns.Interner
	newest   int64 // of the last run
}

func (h *headWriter) add(n *run) {
	h.Count(n.end - n.start)
	h.B = append(h.B, n.trace[:]...)
	known := h.services.Len()
	number := int(h.services.Add(n.service))
	h.Count(number)
	if number == known {
		h.Bytes(n.service)
	}
	h.Int(n.newest - h.newest)
	h.newest = n.newest
	h.Bytes(n.stubs)
}

func (h *headWriter) reset() {
	h.B = h.B[:0]
	h.services.Reset()
	h.newest = 0
}

// readHead sets c.runs, and leaves the body packed.
func (c *chunk) readHead(data []byte) error {
	r := wire.Reader{B: data}
	if version := r.Byte(); version != chunkVersion {
		return fmt.Errorf("a chunk of spans %w", wire.OtherVersion(int(version), chunkVersion))
	}
	c.runs = c.runs[:0]
	c.services = c.services[:0]
	c.body = nil
	var next run
	for length := r.Uint(); length != 0; length = r.Uint() {
		copy(next.trace[:], r.Take(len(ID{})))
		number := r.Uint()
		if number == uint64(len(c.services)) {
			c.services = append(c.services, r.Bytes())
		}
		if length > uint64(maxBodyBytes-next.end) || number >= uint64(len(c.services)) {
			r.Fail()
			break
		}
		next.service = c.services[number]
		next.newest += r.Int()
		next.stubs = r.Bytes()
		next.start = next.end
		next.end += int(length)
		c.runs = append(c.runs, next)
	}
	c.frame = r.Bytes()
	c.plain = r.B
	if r.Err() != nil || len(c.runs) == 0 || c.bodySize()/maxRatio > len(c.frame)+len(c.plain) {
		return fmt.Errorf("read the head of a chunk of spans: %w", wire.ErrMalformed)
	}
	if c.judge != nil {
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
	start, end uint64
	mark       uint16 // of the name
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

// markOf returns thirteen bits of a hash of a span's name.
func markOf(name []byte) uint16 { return uint16(xxh3.Hash(name)) &^ idBits }

// lastNano returns the last nanosecond of a millisecond. It may wrap round, which subtraction undoes.
func lastNano(millis int64) uint64 { return uint64(millis+1)*nanosPerMilli - 1 }

// appendStubs appends the stubs of a run whose newest start is given.
func appendStubs(b []byte, stubs []stub, newest int64) []byte {
	var last stub
	for _, s := range stubs {
		flags := s.mark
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
		b = binary.AppendUvarint(b, lastNano(newest)-s.start)
		b = binary.AppendUvarint(b, s.end-s.start)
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

func (n *run) readStubs() stubReader {
	return stubReader{Reader: wire.Reader{B: n.stubs}, lastNano: lastNano(n.newest)}
}

// next moves to the next stub, and reports whether there is one.
func (r *stubReader) next() bool {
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
	r.start = r.lastNano - r.Uint()
	r.end = r.start + r.Uint()
	r.mark = flags &^ idBits
	return r.Err() == nil
}
