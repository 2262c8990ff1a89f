package pack

import (
	"encoding/binary"
	"errors"
	"math"

	"google.golang.org/protobuf/encoding/protowire"
)

// ErrProtobuf means that a message is cut short or has a field of the wrong type.
var ErrProtobuf = errors.New("malformed protobuf")

// Fields walks the fields of one protobuf message without allocating:
//
//	f := pack.Message(b)
//	for f.Next() {
//		switch f.Num {
//		case 1:
//			name = f.Bytes()
//		}
//	}
//	return f.Err()
//
// Asking for a field as the wrong wire type returns zero and ends the walk with
// an error. Groups, which no protocol of Pail's has, are an error too.
type Fields struct {
	Num  protowire.Number
	Type protowire.Type

	message    []byte
	start, end int    // of the current field, its tag included
	value      uint64 // the number, or the length of the bytes
	failed     bool
}

// Message returns a Fields that stands before the first field of b.
func Message(b []byte) Fields { return Fields{message: b} }

// Next moves to the next field, and reports whether there is one.
func (f *Fields) Next() bool {
	b := f.message[f.end:]
	if len(b) == 0 {
		return false
	}
	f.start = f.end
	if len(b) < 2 || b[0] < 8 {
		return f.nextOfAnyShape(b)
	}
	// Most fields have a low number, and a time, a small number or a length of one or two bytes.
	value, size := uint64(b[1]), 2
	if value >= 0x80 && len(b) > 2 {
		value, size = value&0x7f|uint64(b[2])<<7, 3
	}
	switch t, isSmall := protowire.Type(b[0]&0x87), b[size-1] < 0x80; {
	case t == protowire.BytesType && isSmall && int(value) <= len(b)-size:
		size += int(value)
	case t == protowire.Fixed64Type && len(b) > 8:
		value, size = binary.LittleEndian.Uint64(b[1:]), 9
	case t != protowire.VarintType || !isSmall:
		return f.nextOfAnyShape(b)
	}
	f.Num, f.Type, f.value = protowire.Number(b[0]>>3), protowire.Type(b[0]&7), value
	f.end += size
	return true
}

func (f *Fields) nextOfAnyShape(b []byte) bool {
	var tagSize int
	if f.Num, f.Type, tagSize = protowire.ConsumeTag(b); tagSize < 0 {
		f.Fail()
		return false
	}
	size := -1
	switch b = b[tagSize:]; f.Type {
	case protowire.VarintType:
		f.value, size = protowire.ConsumeVarint(b)
	case protowire.Fixed64Type:
		f.value, size = protowire.ConsumeFixed64(b)
	case protowire.Fixed32Type:
		var v uint32
		v, size = protowire.ConsumeFixed32(b)
		f.value = uint64(v)
	case protowire.BytesType:
		b, size = protowire.ConsumeBytes(b)
		f.value = uint64(len(b))
	}
	if size < 0 {
		f.Fail()
		return false
	}
	f.end += tagSize + size
	return true
}

// Fail ends the walk with an error.
func (f *Fields) Fail() { *f = Fields{failed: true} }

// Err returns ErrProtobuf if the walk has failed.
func (f *Fields) Err() error {
	if f.failed {
		return ErrProtobuf
	}
	return nil
}

func (f *Fields) as(t protowire.Type) uint64 {
	if f.Type != t {
		f.Fail()
	}
	return f.value
}

// Bytes returns a string, bytes, message or packed field, without copying it.
func (f *Fields) Bytes() []byte {
	n := int(f.as(protowire.BytesType))
	return f.message[f.end-n : f.end : f.end]
}

// Uint returns a varint field: an int, uint, bool or enum.
func (f *Fields) Uint() uint64 { return f.as(protowire.VarintType) }

// Fixed64 returns a fixed64 or sfixed64 field.
func (f *Fields) Fixed64() uint64 { return f.as(protowire.Fixed64Type) }

// Fixed32 returns a fixed32 field.
func (f *Fields) Fixed32() uint32 { return uint32(f.as(protowire.Fixed32Type)) }

// Double returns a double field.
func (f *Fields) Double() float64 { return math.Float64frombits(f.Fixed64()) }

// Raw returns the whole field as it was encoded, its tag included.
func (f *Fields) Raw() []byte { return f.message[f.start:f.end:f.end] }

// ScopesField returns the field in which an OTLP resource has its scopes. Senders from before OTLP
// was stable use another, and for a while they filled both with the same rows.
func ScopesField(resource []byte) protowire.Number {
	const scopes, instrumentationLibraries = 2, 1000
	for f := Message(resource); f.Next(); {
		if f.Num == scopes {
			return scopes
		}
	}
	return instrumentationLibraries
}
