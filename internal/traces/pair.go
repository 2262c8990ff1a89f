package traces

import (
	"bytes"
	"cmp"
	"encoding/binary"

	"google.golang.org/protobuf/encoding/protowire"
)

// A span's attributes are held in a short form of their own, from the decoder to
// the columns of a block. It takes half the bytes of protobuf, and a flush finds a
// conventional key's column without hashing it. Equal attributes have equal bytes:
//
//	the key's number among the conventions, or a zero, the key's length and the key
//	the length of a short string and the string, or one of these forms and its value
const (
	longTextForm = 251 + iota // a length and the string
	uuidForm                  // sixteen bytes
	intForm                   // a varint
	doubleForm                // eight bytes
	otherForm                 // a length and a canonical AnyValue
)

// valueUUID stands for a string that is a UUID in lower case. It is no field of a canonical AnyValue.
const valueUUID = valueBytes + 1

// pair is one attribute of a span. Its value's kind is valueString, valueUUID,
// valueInt or valueDouble, or else zero, and then its bytes are a canonical AnyValue.
type pair struct {
	code byte // the key's number among the conventions, or zero
	key  []byte
	value
}

// appendKey appends the first half of an attribute in the short form.
func appendKey(b, key []byte) []byte {
	if code := conventions.Number(key); code != 0 {
		return append(b, code)
	}
	return appendOtherKey(b, validText(key))
}

// appendOtherKey is appendKey for a valid key that has no number.
func appendOtherKey(b, key []byte) []byte { return protowire.AppendBytes(append(b, 0), key) }

// appendString appends the second half of an attribute, for a valid string.
func appendString(b, text []byte) []byte {
	var id uuid
	if id.parse(text) {
		return append(append(b, uuidForm), id[:]...)
	}
	return appendText(b, text)
}

// appendText is appendString for a string that is no UUID.
func appendText(b, text []byte) []byte {
	if len(text) >= longTextForm {
		return protowire.AppendBytes(append(b, longTextForm), text)
	}
	return append(append(b, byte(len(text))), text...)
}

// appendAnyValue appends the second half of an attribute, for a canonical AnyValue.
func appendAnyValue(b, anyValue []byte) []byte {
	var v value
	v.read(anyValue)
	switch v.kind {
	case valueString:
		return appendString(b, v.bytes)
	case valueInt:
		return binary.AppendUvarint(append(b, intForm), v.number)
	case valueDouble:
		return binary.LittleEndian.AppendUint64(append(b, doubleForm), v.number)
	}
	return protowire.AppendBytes(append(b, otherForm), anyValue)
}

// shorten appends the short form of a canonical KeyValue.
func shorten(b, keyValue []byte) []byte {
	key, rest := cutField(keyValue)
	anyValue, _ := cutField(rest)
	return appendAnyValue(appendKey(b, key), anyValue)
}

// pairReader reads attributes in the short form. It stops at one that is malformed.
type pairReader struct {
	pair
	rest []byte
}

// next moves to the next attribute, and reports whether there is one.
func (r *pairReader) next() bool {
	b := r.rest
	if len(b) < 2 || int(b[0]) >= len(conventions.Names) {
		return false
	}
	r.code = b[0]
	r.key = conventions.Names[r.code]
	b = b[1:]
	if r.code == 0 {
		var n int
		r.key, n = protowire.ConsumeBytes(b)
		if n < 0 || n == len(b) {
			return false
		}
		b = b[n:]
	}
	n := r.readValue(b[0], b[1:])
	if n < 0 {
		return false
	}
	r.rest = b[1+n:]
	return true
}

// readValue returns how many bytes of b it took, or a negative number.
func (r *pairReader) readValue(form byte, b []byte) (n int) {
	switch form {
	case longTextForm:
		r.kind = valueString
		r.bytes, n = protowire.ConsumeBytes(b)
		return n
	case intForm:
		r.kind = valueInt
		r.number, n = protowire.ConsumeVarint(b)
		return n
	case doubleForm:
		r.kind = valueDouble
		r.number, n = protowire.ConsumeFixed64(b)
		return n
	case otherForm:
		r.kind = 0
		r.bytes, n = protowire.ConsumeBytes(b)
		return n
	case uuidForm:
		r.kind = valueUUID
		n = len(uuid{})
	default:
		r.kind = valueString
		n = int(form)
	}
	if n > len(b) {
		return -1
	}
	r.bytes = b[:n:n]
	return n
}

// size is about what the attribute takes in OTLP.
func (p *pair) size() int {
	const framing = 8
	switch p.kind {
	case valueUUID:
		return framing + len(p.key) + len(uuidText)
	case valueInt, valueDouble:
		return framing + len(p.key) + 8
	}
	return framing + len(p.key) + len(p.bytes)
}

// sizeOfPairs is about what some attributes in the short form take in OTLP. It also counts them.
func sizeOfPairs(attributes []byte) (size, count int) {
	for r := (pairReader{rest: attributes}); r.next(); count++ {
		size += r.size()
	}
	return size, count
}

// appendOTLP appends the attribute as a canonical field of a Span message.
func (p *pair) appendOTLP(b []byte) []byte {
	return appendMessage(b, spanAttributes, func(b []byte) []byte {
		return appendMessage(appendBytes(b, pairKey, p.key), pairValue, p.appendAnyValue)
	})
}

func (p *pair) appendAnyValue(b []byte) []byte {
	switch p.kind {
	case valueString:
		return appendBytes(b, valueString, p.bytes)
	case valueUUID:
		text := (*uuid)(p.bytes).text()
		return appendBytes(b, valueString, text[:])
	case valueInt:
		return appendNumber(b, valueInt, protowire.VarintType, p.number)
	case valueDouble:
		return appendNumber(b, valueDouble, protowire.Fixed64Type, p.number)
	}
	return append(b, p.bytes...)
}

func (p *pair) tag() Tag {
	t := Tag{Key: p.key, value: p.value}
	switch p.kind {
	case valueUUID:
		text := (*uuid)(p.bytes).text()
		t.value = value{kind: valueString, bytes: text[:]}
	case 0:
		t.value.read(p.bytes)
	}
	return t
}

// comparePairs orders lists of attributes. Blocks are sorted by it, so it does not depend on the keys' numbers.
func comparePairs(a, b []byte) int {
	if bytes.Equal(a, b) {
		return 0
	}
	x := pairReader{rest: a}
	y := pairReader{rest: b}
	for x.next() {
		if !y.next() {
			return 1
		}
		if c := x.compare(&y.pair); c != 0 {
			return c
		}
	}
	if y.next() {
		return -1
	}
	return 0
}

func (p *pair) compare(o *pair) int {
	if c := cmp.Or(bytes.Compare(p.key, o.key), cmp.Compare(p.kind, o.kind)); c != 0 {
		return c
	}
	if p.kind == valueInt || p.kind == valueDouble {
		return cmp.Compare(p.number, o.number)
	}
	return bytes.Compare(p.bytes, o.bytes)
}
