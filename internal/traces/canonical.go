package traces

import (
	"bytes"
	"math"
	"unicode/utf8"

	"google.golang.org/protobuf/encoding/protowire"

	"pail/internal/signal/pack"
)

// maxDepth limits how far arrays and maps nest in an attribute.
const maxDepth = 64

// field describes one field of a message. Its kind says how it is encoded.
type field struct {
	num    protowire.Number
	kind   fieldKind
	fields []field // of a message
}

type fieldKind uint8

const (
	count32 fieldKind = iota
	fixed32
	fixed64
	text
	traceIDBytes
	spanIDBytes
	message
	// The rest are repeated.
	texts
	messages
	pairs
)

var (
	resourceFields = []field{
		{headField, message, []field{
			{num: resourceAttributes, kind: pairs}, {num: 2, kind: count32},
			{3, messages, []field{{num: 1, kind: text}, {num: 2, kind: text}, {num: 3, kind: texts}, {num: 4, kind: texts}}}, // entities
		}},
		{num: schemaURLField, kind: text},
	}
	scopeFields = []field{
		{headField, message, []field{
			{num: scopeName, kind: text}, {num: scopeVersion, kind: text}, {num: scopeAttributes, kind: pairs}, {num: 4, kind: count32},
		}},
		{num: schemaURLField, kind: text},
	}
	restFields = []field{
		{num: spanTraceState, kind: text},
		{num: spanDroppedAttributes, kind: count32},
		{spanEvents, messages, []field{
			{num: eventTime, kind: fixed64}, {num: eventName, kind: text}, {num: eventAttributes, kind: pairs}, {num: 4, kind: count32},
		}},
		{num: spanDroppedEvents, kind: count32},
		{spanLinks, messages, []field{
			{num: linkTraceID, kind: traceIDBytes}, {num: linkSpanID, kind: spanIDBytes}, {num: 3, kind: text},
			{num: linkAttributes, kind: pairs}, {num: 5, kind: count32}, {num: 6, kind: fixed32},
		}},
		{num: spanDroppedLinks, kind: count32},
	}
)

// canonicalizer gives one encoding to all the ways of encoding a message:
// fields in order, the last of a repeated scalar, no defaults, no unknown
// fields, the shortest varints and valid UTF-8.
type canonicalizer struct {
	malformed bool   // the request is not protobuf
	flaw      string // why the current span cannot be valid
	// replaced says that some bytes were not UTF-8.
	replaced bool
	// sortsPairs puts attributes in the order of their keys too.
	sortsPairs bool
}

func (c *canonicalizer) finish(f *pack.Fields) { c.malformed = c.malformed || f.Err() != nil }

func (c *canonicalizer) appendFields(b, src []byte, fields []field) []byte {
	var present uint64 // a bit for each field that the first pass has met
	for i := range fields {
		if i > 0 && present&(1<<(fields[i].num&63)) == 0 {
			continue
		}
		start := len(b)
		f := pack.Message(src)
		for f.Next() {
			present |= 1 << (f.Num & 63)
			if f.Num != fields[i].num {
				continue
			}
			if fields[i].kind < texts {
				b = b[:start]
			}
			b = c.appendField(b, &f, &fields[i])
		}
		if c.sortsPairs && fields[i].kind == pairs {
			sortByKey(b[start:])
		}
		c.finish(&f)
	}
	return b
}

func (c *canonicalizer) appendField(b []byte, f *pack.Fields, d *field) []byte {
	var number uint64
	var value []byte
	switch d.kind {
	case count32:
		number = uint64(uint32(f.Uint()))
	case fixed32:
		number = uint64(f.Fixed32())
	case fixed64:
		number = f.Fixed64()
	case text:
		value = c.text(f.Bytes())
	case traceIDBytes:
		value = c.id(f.Bytes(), len(ID{}), "a link's trace id is not 16 bytes")
	case spanIDBytes:
		value = c.id(f.Bytes(), 8, "a link's span id is not 8 bytes")
	case texts:
		return appendBytes(b, d.num, c.text(f.Bytes()))
	case pairs:
		return c.appendPair(b, d.num, f.Bytes(), 0)
	default:
		src := f.Bytes()
		with := appendMessage(b, d.num, func(b []byte) []byte { return c.appendFields(b, src, d.fields) })
		if empty := len(with) == len(b)+2; empty && d.kind == message {
			return with[:len(b)]
		}
		return with
	}
	if number != 0 {
		return appendNumber(b, d.num, f.Type, number)
	} else if len(value) > 0 {
		return appendBytes(b, d.num, value)
	}
	return b
}

// id returns nil for an id that is absent or all zeros, which mean the same.
func (c *canonicalizer) id(id []byte, size int, flaw string) []byte {
	if len(id) != size && len(id) != 0 {
		c.flaw = flaw
		return nil
	}
	for _, b := range id {
		if b != 0 {
			return id
		}
	}
	return nil
}

// text is validText, and notes whether that has replaced any bytes.
func (c *canonicalizer) text(b []byte) []byte {
	if utf8.Valid(b) {
		return b
	}
	c.replaced = true
	return validText(b)
}

func validText(b []byte) []byte {
	if utf8.Valid(b) {
		return b
	}
	return bytes.ToValidUTF8(b, []byte("\uFFFD"))
}

// splitPair splits a KeyValue that has its two fields in order, in the shortest encoding.
func splitPair(src []byte) (key, anyValue []byte, ok bool) {
	key, rest, ok := cutShortest(src, pairKey)
	if !ok {
		return nil, nil, false
	}
	anyValue, rest, ok = cutShortest(rest, pairValue)
	return key, anyValue, ok && len(rest) == 0
}

// plainText returns the string of an AnyValue, if it has one and is canonical already.
func plainText(anyValue []byte) (text []byte, ok bool) {
	text, rest, ok := cutShortest(anyValue, valueString)
	return text, ok && len(rest) == 0 && utf8.Valid(text)
}

// plainInt returns the number of an AnyValue that has nothing but an integer.
func plainInt(anyValue []byte) (number uint64, ok bool) {
	if len(anyValue) == 0 || anyValue[0] != valueInt<<3|byte(protowire.VarintType) {
		return 0, false
	}
	number, n := protowire.ConsumeVarint(anyValue[1:])
	return number, n == len(anyValue)-1
}

// cutShortest splits off the first field of b, if it has this number, and a length of one or two bytes that could not be shorter.
func cutShortest(b []byte, num byte) (content, rest []byte, ok bool) {
	if len(b) < 2 || b[0] != num<<3|byte(protowire.BytesType) {
		return nil, nil, false
	}
	size := int(b[1])
	b = b[2:]
	if size >= 0x80 {
		if len(b) == 0 || b[0] == 0 || b[0] >= 0x80 {
			return nil, nil, false
		}
		size = size&0x7f | int(b[0])<<7
		b = b[1:]
	}
	if size > len(b) {
		return nil, nil, false
	}
	return b[:size], b[size:], true
}

// appendPair appends a KeyValue, always with both of its fields.
func (c *canonicalizer) appendPair(b []byte, num protowire.Number, src []byte, depth int) []byte {
	if key, anyValue, ok := splitPair(src); ok && utf8.Valid(key) {
		if _, ok := plainText(anyValue); ok {
			return appendBytes(b, num, src) // as nearly all are
		}
	}
	return c.rewritePair(b, num, src, depth)
}

func (c *canonicalizer) rewritePair(b []byte, num protowire.Number, src []byte, depth int) []byte {
	var key, value []byte
	f := pack.Message(src)
	for f.Next() {
		switch f.Num {
		case pairKey:
			key = f.Bytes()
		case pairValue:
			value = f.Bytes()
		}
	}
	c.finish(&f)
	return appendMessage(b, num, func(b []byte) []byte {
		return c.appendValue(appendBytes(b, pairKey, c.text(key)), pairValue, value, depth)
	})
}

// appendValue appends an AnyValue.
func (c *canonicalizer) appendValue(b []byte, num protowire.Number, src []byte, depth int) []byte {
	return appendMessage(b, num, func(b []byte) []byte {
		start := len(b)
		f := pack.Message(src)
		for f.Next() {
			switch num := f.Num; num {
			case valueString:
				b = appendBytes(b[:start], num, c.text(f.Bytes()))
			case valueBytes:
				b = appendBytes(b[:start], num, f.Bytes())
			case valueBool:
				b = appendNumber(b[:start], num, protowire.VarintType, min(f.Uint(), 1))
			case valueInt:
				b = appendNumber(b[:start], num, protowire.VarintType, f.Uint())
			case valueDouble:
				b = appendNumber(b[:start], num, protowire.Fixed64Type, oneNaN(f.Fixed64()))
			case valueArray, valueMap:
				b = c.appendList(b[:start], num, f.Bytes(), depth+1)
			}
		}
		c.finish(&f)
		return b
	})
}

// appendList appends an ArrayValue or a KeyValueList.
func (c *canonicalizer) appendList(b []byte, num protowire.Number, src []byte, depth int) []byte {
	if depth > maxDepth {
		c.flaw = "an attribute is nested more than 64 deep"
		return b
	}
	return appendMessage(b, num, func(b []byte) []byte {
		start := len(b)
		f := pack.Message(src)
		for f.Next() {
			if f.Num == listValues && num == valueArray {
				b = c.appendValue(b, listValues, f.Bytes(), depth)
			} else if f.Num == listValues {
				b = c.appendPair(b, listValues, f.Bytes(), depth)
			}
		}
		if c.sortsPairs && num == valueMap {
			sortByKey(b[start:])
		}
		c.finish(&f)
		return b
	})
}

// oneNaN gives every NaN the bits that most senders give it. JSON does not carry them.
func oneNaN(bits uint64) uint64 {
	if math.IsNaN(math.Float64frombits(bits)) {
		return 0x7FF8 << 48
	}
	return bits
}
