package peer

import (
	"errors"

	"github.com/klauspost/compress/s2"
	"google.golang.org/grpc/mem"

	"pail/internal/base/spare"
)

// kind is the first byte of a message.
type kind byte

const (
	_         kind = iota // a request or a reply
	farPlain              // one that crosses between zones
	farPacked             // one that does so as an S2 block
	succeeded             // the handler has returned
	failed                // plus the refusal.Class of the error, whose text follows

	asksRoom kind = 255 // for a large request, whose size follows
)

// Bytes between zones are billed, so messages between these sizes are compressed. A larger one would need much memory twice.
const (
	leastPacked = 256
	mostPacked  = 1 << 20
)

var errMalformed = errors.New("a message between nodes is malformed")

type outgoing struct {
	kind kind
	body mem.Buffer
}

// messageOf returns a request or a reply, whose body must be freed. sent, which may be nil, is closed once gRPC has let go of a large one too.
// The body is a copy, since gRPC may still send a message after its call has ended, unless it is so large that nothing uses its bytes again.
func messageOf(body []byte, far bool, sent chan struct{}) (m outgoing) {
	if far {
		m.kind = farPlain
	}
	if len(body) > spare.Most {
		m.body = mem.NewBuffer(&body, owner{sent: sent})
		return m
	}
	var own []byte
	if far && len(body) >= leastPacked && len(body) <= mostPacked {
		m.kind, own = farPacked, s2.Encode(spare.Get(s2.MaxEncodedLen(len(body))), body)
	} else {
		own = append(spare.Get(len(body))[:0], body...)
	}
	m.body = mem.NewBuffer(&own, owner{sent: sent, spare: true})
	return m
}

// owner is the pool of one buffer.
type owner struct {
	sent  chan struct{}
	spare bool
}

func (owner) Get(length int) *[]byte { return new(make([]byte, length)) }

func (o owner) Put(b *[]byte) {
	if o.spare {
		spare.Put(*b)
	}
	if o.sent != nil {
		close(o.sent)
	}
}

type incoming struct {
	loan *spare.Loan // if the caller has one, it will put the body back
	kind kind
	far  bool
	body []byte
}

type codec struct{}

func (codec) Name() string { return "pail" }

func (codec) Marshal(v any) (mem.BufferSlice, error) {
	m := v.(outgoing)
	m.body.Ref() // which gRPC frees
	return mem.BufferSlice{mem.SliceBuffer{byte(m.kind)}, m.body}, nil
}

func (codec) Unmarshal(data mem.BufferSlice, v any) error {
	m := v.(*incoming)
	r := data.Reader()
	defer func() { _ = r.Close() }() // which cannot fail
	first, err := r.ReadByte()
	if err != nil {
		return errMalformed
	}
	m.kind = kind(first)
	m.far = m.kind == farPlain || m.kind == farPacked
	if m.kind != farPacked {
		m.body = m.loan.Get(r.Remaining())
		_, _ = r.Read(m.body) // which takes all that is left
		return nil
	}
	block := spare.Get(r.Remaining())
	defer spare.Put(block)
	_, _ = r.Read(block)
	size, err := s2.DecodedLen(block)
	if err != nil || size > mostPacked {
		return errMalformed
	}
	m.body, err = s2.Decode(m.loan.Get(size), block)
	return err
}
