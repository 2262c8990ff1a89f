package peer

import (
	"cmp"
	"encoding/binary"
	"errors"
	"io"
	"math"
	"slices"

	"github.com/klauspost/compress/s2"

	"pail/internal/base/spare"
)

// A message crosses in pieces, between which those of other calls may come. Each piece follows
// a header, which has the message's kind, the number of its call, how many of its bytes are left,
// and the length of the piece if that is an S2 block.
const (
	headerBytes  = 1 + 8 + 4 + 2
	leastPacked  = 256
	pieceBytes   = 56 << 10
	mostMessage  = math.MaxInt32
	sizeFieldLen = 8
)

// kind says what a message means.
type kind byte

const (
	data      kind = iota // a request or a reply
	asksRoom              // for a large one, whose size follows
	hasRoom               // answers that
	gaveUp                // the caller has gone
	ping                  // asks for a pong, and belongs to no call
	pong                  // answers that
	far                   // the caller is in another zone
	wrongNode             // another process has the address
	succeeded             // the handler has returned
	failed                // plus the refusal.Class of the error, whose text follows
)

var (
	errMalformed = errors.New("a message between nodes is malformed")
	errTooLarge  = errors.New("a message between nodes may have 2 GiB at most")
)

type header struct {
	kind   kind
	call   uint64
	left   int
	packed int
}

func (h header) appendTo(b []byte) []byte {
	b = binary.BigEndian.AppendUint64(append(b, byte(h.kind)), h.call)
	return binary.BigEndian.AppendUint16(binary.BigEndian.AppendUint32(b, uint32(h.left)), uint16(h.packed))
}

// pack returns a piece as an S2 block in a buffer, or nil if that is no shorter.
func pack(piece []byte, buffer *[]byte) []byte {
	*buffer = s2.Encode((*buffer)[:cap(*buffer)], piece)
	if len(*buffer) >= len(piece) {
		return nil
	}
	return *buffer
}

// sizeOf returns the body of the message that asks room for another.
func sizeOf(message []byte) []byte { return binary.BigEndian.AppendUint64(nil, uint64(len(message))) }

type message struct {
	kind kind
	call uint64
	body []byte
}

// assembler puts the messages of one connection together.
type assembler struct {
	from   io.Reader
	header [headerBytes]byte
	// wanted returns nil if the call has ended.
	wanted func(header) *partial
}

// partial is what has come so far of a call's next message. Only the assembler uses it.
type partial struct {
	bytes []byte
	loan  *spare.Loan // if the caller has one, it will put the buffer back
}

// next returns the next message that is whole and wanted.
func (a *assembler) next() (message, error) {
	for {
		if _, err := io.ReadFull(a.from, a.header[:]); err != nil {
			return message{}, err
		}
		left := binary.BigEndian.Uint32(a.header[9:])
		if left > mostMessage {
			return message{}, errMalformed
		}
		h := header{kind(a.header[0]), binary.BigEndian.Uint64(a.header[1:]), int(left), int(binary.BigEndian.Uint16(a.header[13:]))}
		body, whole, err := a.piece(h)
		if whole || err != nil {
			return message{h.kind, h.call, body}, err
		}
	}
}

// piece reads what follows a header.
func (a *assembler) piece(h header) (body []byte, whole bool, err error) {
	if h.kind != data && h.kind < failed { // a few bytes, which may cut its call's data short
		if h.left > sizeFieldLen {
			return nil, false, errMalformed
		}
		body = make([]byte, h.left)
		_, err = io.ReadFull(a.from, body)
		return body, true, err
	}
	size := min(h.left, pieceBytes)
	part := a.wanted(h)
	if part == nil {
		_, err = io.CopyN(io.Discard, a.from, int64(cmp.Or(h.packed, size)))
		return nil, false, err
	}
	if body = part.bytes; body == nil {
		body = part.loan.Get(h.left)[:0]
	}
	if h.left > cap(body)-len(body) {
		return nil, false, errMalformed
	}
	body = body[:len(body)+size]
	err = a.unpack(h, body[len(body)-size:])
	if part.bytes = body; size == h.left {
		part.bytes = nil
	}
	return body, size == h.left, err
}

func (a *assembler) unpack(h header, piece []byte) error {
	if h.packed == 0 {
		_, err := io.ReadFull(a.from, piece)
		return err
	}
	block := newBuffer()
	defer buffers.Put(block)
	*block = slices.Grow(*block, h.packed)[:h.packed]
	if _, err := io.ReadFull(a.from, *block); err != nil {
		return err
	}
	if size, err := s2.DecodedLen(*block); err != nil || size != len(piece) {
		return errMalformed
	}
	_, err := s2.Decode(piece, *block)
	return err
}
