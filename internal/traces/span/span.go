// Package span says what a span is: its fields, its encoding, its identity, and what a search can see of it.
//
// A Canonicalizer gives all the encodings of one OTLP message the same bytes. A Span holds those, with its
// attributes in a shorter form (see Pair). It is read as Jaeger's tags, or as TraceQL's fields by a FieldReader.
// A Filter tests a span's fields and tags, a Window its start, and a Judge its resource.
//
// The canonical encoding and the numbers of well-known keys are stored, and a span's hashes pass between nodes,
// so none of them may change. Spans that differ only in the order of their attributes have one identity (see Identifier).
// The package does no I/O.
package span

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"encoding/hex"
	"slices"
	"time"

	"github.com/zeebo/xxh3"
	"google.golang.org/protobuf/encoding/protowire"

	"pail/internal/base/wire"
	"pail/internal/traces/proto"
	"pail/internal/traces/traceql"
)

// ID identifies a trace.
type ID [16]byte

func (id ID) String() string { return hex.EncodeToString(id[:]) }

// Trace is the distinct spans that share an ID, in order of their start.
type Trace struct {
	ID    ID
	Spans []Span
}

// Span is one OTLP span, with its resource and scope. Its bytes must not be changed.
type Span struct {
	Trace         ID
	ID, Parent    uint64 // big-endian; a root's Parent is zero
	Start, End    uint64 // Unix nanoseconds
	Name          []byte
	Kind, Status  int32 // OTLP's SpanKind and StatusCode
	Flags         uint32
	StatusMessage []byte
	Attributes    []byte // in the short form: see pair
	// Rest is the trace state, events, links and dropped counts, as canonical fields of a Span message.
	Rest []byte
	Origin
}

// Origin is where a span came from.
type Origin struct {
	// Service is the resource's service.name, or "unknown_service".
	Service []byte
	// These are canonical protobuf: a ResourceSpans and a ScopeSpans without their lists.
	RawResource, RawScope []byte
}

// Duration is zero for a span that ends before it starts.
func (s *Span) Duration() time.Duration { return traceql.Between(s.Start, s.End) }

const (
	NanosPerMilli   = 1_000_000
	MillisPerMinute = 60_000
)

func (s *Span) StartMillis() int64 { return int64(s.Start / NanosPerMilli) }

func (s *Span) Minute() int64 { return s.StartMillis() / MillisPerMinute }

// Size is about what the span takes in OTLP, its origin aside.
func (s *Span) Size() int {
	attributes, _ := SizeOfPairs(s.Attributes)
	return s.SizeWith(attributes)
}

// SizeWith is size for a caller that knows the size of the attributes.
func (s *Span) SizeWith(attributes int) int {
	const fixed = 64
	return fixed + len(s.Name) + len(s.StatusMessage) + attributes + len(s.Rest)
}

// Compare orders the spans of one trace. Equal spans are the same span.
func Compare(a, b *Span) int {
	if c := cmp.Or(cmp.Compare(a.Start, b.Start), cmp.Compare(a.ID, b.ID)); c != 0 {
		return c
	}
	return cmp.Or(cmp.Compare(a.End, b.End), cmp.Compare(a.Parent, b.Parent), bytes.Compare(a.Name, b.Name),
		cmp.Compare(a.Kind, b.Kind), cmp.Compare(a.Status, b.Status), cmp.Compare(a.Flags, b.Flags),
		bytes.Compare(a.StatusMessage, b.StatusMessage), comparePairs(a.Attributes, b.Attributes),
		bytes.Compare(a.Rest, b.Rest), bytes.Compare(a.RawResource, b.RawResource), bytes.Compare(a.RawScope, b.RawScope))
}

// Distinct sorts the spans of one trace and drops the repeats.
func Distinct(spans []*Span) []*Span {
	slices.SortFunc(spans, Compare)
	return slices.CompactFunc(spans, func(a, b *Span) bool { return Compare(a, b) == 0 })
}

// OTLP returns the trace as a TracesData message.
func (t *Trace) OTLP() (b []byte) {
	spans := slices.Clone(t.Spans)
	slices.SortStableFunc(spans, func(a, b Span) int {
		return cmp.Or(bytes.Compare(a.RawResource, b.RawResource), bytes.Compare(a.RawScope, b.RawScope))
	})
	for len(spans) > 0 {
		resource := spans[0].RawResource
		b = proto.AppendMessage(b, proto.DataResources, func(b []byte) []byte {
			b = append(b, resource...)
			for len(spans) > 0 && bytes.Equal(spans[0].RawResource, resource) {
				scope := spans[0].RawScope
				b = proto.AppendMessage(b, proto.ListField, func(b []byte) []byte {
					b = append(b, scope...)
					for len(spans) > 0 && bytes.Equal(spans[0].RawResource, resource) && bytes.Equal(spans[0].RawScope, scope) {
						b, spans = proto.AppendMessage(b, proto.ListField, spans[0].AppendOTLP), spans[1:]
					}
					return b
				})
			}
			return b
		})
	}
	return b
}

func (s *Span) AppendOTLP(b []byte) []byte {
	var id [8]byte
	b = proto.AppendBytes(b, proto.SpanTraceID, s.Trace[:])
	b = proto.AppendBytes(b, proto.SpanID, binary.BigEndian.AppendUint64(id[:0], s.ID))
	if s.Parent != 0 {
		b = proto.AppendBytes(b, proto.SpanParent, binary.BigEndian.AppendUint64(id[:0], s.Parent))
	}
	b = proto.AppendBytes(b, proto.SpanName, s.Name)
	b = proto.AppendNumber(b, proto.SpanKind, protowire.VarintType, uint64(s.Kind))
	b = proto.AppendNumber(b, proto.SpanStart, protowire.Fixed64Type, s.Start)
	b = proto.AppendNumber(b, proto.SpanEnd, protowire.Fixed64Type, s.End)
	for r := (PairReader{Rest: s.Attributes}); r.Next(); {
		b = r.AppendOTLP(b)
	}
	b = append(b, s.Rest...)
	b = proto.AppendMessage(b, proto.SpanStatus, func(b []byte) []byte {
		return proto.AppendNumber(proto.AppendBytes(b, proto.StatusMessage, s.StatusMessage), proto.StatusCode, protowire.VarintType, uint64(s.Status))
	})
	return proto.AppendNumber(b, proto.SpanFlags, protowire.Fixed32Type, uint64(s.Flags))
}

// UnknownService is the service of a resource that names none.
var UnknownService = []byte("unknown_service")

// Overhead is the bytes of memory that a span takes, besides its own.
const Overhead = 256

func (id *ID) Key(seed uint64) uint64 { return xxh3.HashSeed(id[:], seed) }

func (id ID) Write(w *wire.Writer) { w.B = append(w.B, id[:]...) }

func ReadID(r *wire.Reader) (id ID) {
	copy(id[:], r.Take(len(id)))
	return id
}
