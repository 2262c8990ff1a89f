package span

import (
	"bytes"
	"cmp"
	"encoding/binary"

	"google.golang.org/protobuf/encoding/protowire"

	"pail/internal/traces/proto"
)

// A span's attributes are held in a short form of their own, from the decoder to
// the columns of a block. It takes half the bytes of protobuf, and a flush finds a
// conventional key's column without hashing it. Equal attributes have equal bytes:
//
//	the key's number among the conventions, or a zero, the key's length and the key
//	the length of a short string and the string, or one of these forms and its value
const (
	LongTextForm = 251 + iota // a length and the string
	UuidForm                  // sixteen bytes
	IntForm                   // a varint
	DoubleForm                // eight bytes
	otherForm                 // a length and a canonical AnyValue
)

// ValueUUID stands for a string that is a UUID in lower case. It is no field of a canonical AnyValue.
const ValueUUID = proto.ValueBytes + 1

// Pair is one attribute of a span. Its value's kind is proto.ValueString, ValueUUID,
// proto.ValueInt or proto.ValueDouble, or else zero, and then its bytes are a canonical AnyValue.
type Pair struct {
	Code byte // the key's number among the conventions, or zero
	Key  []byte
	proto.Value
}

// AppendKey appends the first half of an attribute in the short form.
func AppendKey(b, key []byte) []byte {
	if code := Conventions.Number(key); code != 0 {
		return append(b, code)
	}
	return AppendOtherKey(b, validText(key))
}

// AppendOtherKey is AppendKey for a valid key that has no number.
func AppendOtherKey(b, key []byte) []byte { return protowire.AppendBytes(append(b, 0), key) }

// AppendString appends the second half of an attribute, for a valid string.
func AppendString(b, text []byte) []byte {
	var id uuid
	if id.parse(text) {
		return append(append(b, UuidForm), id[:]...)
	}
	return AppendText(b, text)
}

// AppendText is AppendString for a string that is no UUID.
func AppendText(b, text []byte) []byte {
	if len(text) >= LongTextForm {
		return protowire.AppendBytes(append(b, LongTextForm), text)
	}
	return append(append(b, byte(len(text))), text...)
}

// AppendAnyValue appends the second half of an attribute, for a canonical AnyValue.
func AppendAnyValue(b, anyValue []byte) []byte {
	var v proto.Value
	v.Read(anyValue)
	switch v.Kind {
	case proto.ValueString:
		return AppendString(b, v.Bytes)
	case proto.ValueInt:
		return binary.AppendUvarint(append(b, IntForm), v.Number)
	case proto.ValueDouble:
		return binary.LittleEndian.AppendUint64(append(b, DoubleForm), v.Number)
	}
	return protowire.AppendBytes(append(b, otherForm), anyValue)
}

// Shorten appends the short form of a canonical KeyValue.
func Shorten(b, keyValue []byte) []byte {
	key, rest := proto.CutField(keyValue)
	anyValue, _ := proto.CutField(rest)
	return AppendAnyValue(AppendKey(b, key), anyValue)
}

// PairReader reads attributes in the short form. It stops at one that is malformed.
type PairReader struct {
	Pair
	Rest []byte
}

// Next moves to the next attribute, and reports whether there is one.
func (r *PairReader) Next() bool {
	b := r.Rest
	if len(b) < 2 || int(b[0]) >= len(Conventions.Names) {
		return false
	}
	r.Code = b[0]
	r.Key = Conventions.Names[r.Code]
	b = b[1:]
	if r.Code == 0 {
		var n int
		r.Key, n = protowire.ConsumeBytes(b)
		if n < 0 || n == len(b) {
			return false
		}
		b = b[n:]
	}
	n := r.readValue(b[0], b[1:])
	if n < 0 {
		return false
	}
	r.Rest = b[1+n:]
	return true
}

// readValue returns how many bytes of b it took, or a negative number.
func (r *PairReader) readValue(form byte, b []byte) (n int) {
	switch form {
	case LongTextForm:
		r.Kind = proto.ValueString
		r.Bytes, n = protowire.ConsumeBytes(b)
		return n
	case IntForm:
		r.Kind = proto.ValueInt
		r.Number, n = protowire.ConsumeVarint(b)
		return n
	case DoubleForm:
		r.Kind = proto.ValueDouble
		r.Number, n = protowire.ConsumeFixed64(b)
		return n
	case otherForm:
		r.Kind = 0
		r.Bytes, n = protowire.ConsumeBytes(b)
		return n
	case UuidForm:
		r.Kind = ValueUUID
		n = len(uuid{})
	default:
		r.Kind = proto.ValueString
		n = int(form)
	}
	if n > len(b) {
		return -1
	}
	r.Bytes = b[:n:n]
	return n
}

// Size is about what the attribute takes in OTLP.
func (p *Pair) Size() int {
	const framing = 8
	switch p.Kind {
	case ValueUUID:
		return framing + len(p.Key) + len(uuidText)
	case proto.ValueInt, proto.ValueDouble:
		return framing + len(p.Key) + 8
	}
	return framing + len(p.Key) + len(p.Bytes)
}

// SizeOfPairs is about what some attributes in the short form take in OTLP. It also counts them.
func SizeOfPairs(attributes []byte) (size, count int) {
	for r := (PairReader{Rest: attributes}); r.Next(); count++ {
		size += r.Size()
	}
	return size, count
}

// AppendOTLP appends the attribute as a canonical field of a Span message.
func (p *Pair) AppendOTLP(b []byte) []byte {
	return proto.AppendMessage(b, proto.SpanAttributes, func(b []byte) []byte {
		return proto.AppendMessage(proto.AppendBytes(b, proto.PairKey, p.Key), proto.PairValue, p.appendAnyValue)
	})
}

func (p *Pair) appendAnyValue(b []byte) []byte {
	switch p.Kind {
	case proto.ValueString:
		return proto.AppendBytes(b, proto.ValueString, p.Bytes)
	case ValueUUID:
		text := (*uuid)(p.Bytes).text()
		return proto.AppendBytes(b, proto.ValueString, text[:])
	case proto.ValueInt:
		return proto.AppendNumber(b, proto.ValueInt, protowire.VarintType, p.Number)
	case proto.ValueDouble:
		return proto.AppendNumber(b, proto.ValueDouble, protowire.Fixed64Type, p.Number)
	}
	return append(b, p.Bytes...)
}

func (p *Pair) Tag() Tag {
	t := Tag{Key: p.Key, Raw: p.Value}
	switch p.Kind {
	case ValueUUID:
		text := (*uuid)(p.Bytes).text()
		t.Raw = proto.Value{Kind: proto.ValueString, Bytes: text[:]}
	case 0:
		t.Raw.Read(p.Bytes)
	}
	return t
}

// comparePairs orders lists of attributes. Blocks are sorted by it, so it does not depend on the keys' numbers.
func comparePairs(a, b []byte) int {
	if bytes.Equal(a, b) {
		return 0
	}
	x := PairReader{Rest: a}
	y := PairReader{Rest: b}
	for x.Next() {
		if !y.Next() {
			return 1
		}
		if c := x.compare(&y.Pair); c != 0 {
			return c
		}
	}
	if y.Next() {
		return -1
	}
	return 0
}

func (p *Pair) compare(o *Pair) int {
	if c := cmp.Or(bytes.Compare(p.Key, o.Key), cmp.Compare(p.Kind, o.Kind)); c != 0 {
		return c
	}
	if p.Kind == proto.ValueInt || p.Kind == proto.ValueDouble {
		return cmp.Compare(p.Number, o.Number)
	}
	return bytes.Compare(p.Bytes, o.Bytes)
}
