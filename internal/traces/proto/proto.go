// Package proto has the field numbers of OTLP's messages for traces, and reads and appends single fields.
//
// Its readers are for messages that are already canonical (see span.Canonicalizer). They report no errors.
package proto

import (
	"encoding/binary"
	"iter"
	"math"

	"google.golang.org/protobuf/encoding/protowire"

	"pail/internal/signal/pack"
)

// The field numbers of OTLP's messages.
const (
	DataResources = 1 // of TracesData, and of an export request

	// ResourceSpans and ScopeSpans have one shape.
	HeadField, ListField, SchemaURLField = 1, 2, 3

	ResourceAttributes      = 1
	ScopeName, ScopeVersion = 1, 2
	ScopeAttributes         = 3

	SpanTraceID, SpanID, SpanTraceState, SpanParent = 1, 2, 3, 4
	SpanName, SpanKind, SpanStart, SpanEnd          = 5, 6, 7, 8
	SpanAttributes, SpanDroppedAttributes           = 9, 10
	SpanEvents, SpanDroppedEvents                   = 11, 12
	SpanLinks, SpanDroppedLinks                     = 13, 14
	SpanStatus, SpanFlags                           = 15, 16

	StatusMessage, StatusCode               = 2, 3
	EventTime, EventName, EventAttributes   = 1, 2, 3
	LinkTraceID, LinkSpanID, LinkAttributes = 1, 2, 4

	PairKey, PairValue = 1, 2
	ListValues         = 1 // of ArrayValue and KeyValueList

	ValueString, ValueBool, ValueInt, ValueDouble = 1, 2, 3, 4
	ValueArray, ValueMap, ValueBytes              = 5, 6, 7
)

func AppendBytes(b []byte, num protowire.Number, value []byte) []byte {
	return protowire.AppendBytes(protowire.AppendTag(b, num, protowire.BytesType), value)
}

func AppendNumber(b []byte, num protowire.Number, t protowire.Type, value uint64) []byte {
	switch b = protowire.AppendTag(b, num, t); t {
	case protowire.Fixed32Type:
		return protowire.AppendFixed32(b, uint32(value))
	case protowire.Fixed64Type:
		return protowire.AppendFixed64(b, value)
	}
	return protowire.AppendVarint(b, value)
}

// AppendMessage appends a field whose content fill appends.
func AppendMessage(b []byte, num protowire.Number, fill func([]byte) []byte) []byte {
	return appendSized(protowire.AppendTag(b, num, protowire.BytesType), fill)
}

// appendSized appends the length of what fill appends, and then that.
func appendSized(b []byte, fill func([]byte) []byte) []byte {
	start := len(b) + 1
	b = fill(append(b, 0))
	size := len(b) - start
	if size >= 0x80 {
		extra := protowire.SizeVarint(uint64(size)) - 1
		b = append(b, make([]byte, extra)...)
		copy(b[start+extra:], b[start:])
	}
	binary.PutUvarint(b[start-1:], uint64(size))
	return b
}

// Each yields every occurrence of a field of a canonical message.
func Each(message []byte, num protowire.Number) iter.Seq[[]byte] {
	return func(yield func([]byte) bool) {
		for f := pack.Message(message); f.Next(); {
			if f.Num == num && !yield(f.Bytes()) {
				return
			}
		}
	}
}

// BytesOf returns a field of a canonical message, or nil.
func BytesOf(message []byte, num protowire.Number) []byte {
	for b := range Each(message, num) {
		return b
	}
	return nil
}

// Value is a canonical AnyValue.
type Value struct {
	Kind   protowire.Number // the field that is set, or zero
	Number uint64
	Bytes  []byte
}

// CutField splits off the first field of b, which has a one-byte tag and a length.
// It is for bytes that are known to be canonical, and gives nothing for others.
func CutField(b []byte) (content, rest []byte) {
	if len(b) < 2 {
		return nil, nil
	}
	size, start := int(b[1]), 2
	if size >= 0x80 {
		long, n := binary.Uvarint(b[1:])
		size, start = int(min(long, math.MaxInt32)), 1+max(n, 1)
	}
	if size > len(b)-start {
		return nil, nil
	}
	return b[start : start+size], b[start+size:]
}

// Read sets v from an AnyValue.
func (v *Value) Read(b []byte) {
	if len(b) == 0 {
		v.Kind = 0
		return
	}
	switch v.Kind = protowire.Number(b[0] >> 3); v.Kind {
	case ValueBool, ValueInt:
		v.Number, _ = binary.Uvarint(b[1:])
	case ValueDouble:
		v.Number, _ = protowire.ConsumeFixed64(b[1:])
	default:
		v.Bytes, _ = CutField(b)
	}
}

// ReadPair sets v from a canonical KeyValue, which has both fields in order, and returns the key.
func (v *Value) ReadPair(pair []byte) []byte {
	key, rest := CutField(pair)
	anyValue, _ := CutField(rest)
	v.Read(anyValue)
	return key
}

// CountFields counts the fields at the end of a path of messages.
func CountFields(message []byte, path ...protowire.Number) (n int) {
	for f := pack.Message(message); f.Next(); {
		if f.Num == path[0] && len(path) == 1 {
			n++
		} else if f.Num == path[0] {
			n += CountFields(f.Bytes(), path[1:]...)
		}
	}
	return n
}

func SpanNumber(id []byte) uint64 {
	if len(id) != 8 {
		return 0
	}
	return binary.BigEndian.Uint64(id)
}
