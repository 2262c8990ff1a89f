package span

import (
	"bytes"
	"math"
	"unicode/utf8"

	"google.golang.org/protobuf/encoding/protowire"

	"pail/internal/signal/pack"
	"pail/internal/traces/proto"
)

// MaxDepth limits how far arrays and maps nest in an attribute.
const MaxDepth = 64

// Field describes one field of a message. Its kind says how it is encoded.
type Field struct {
	num    protowire.Number
	kind   fieldKind
	fields []Field // of a message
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
	ResourceFields = []Field{
		{proto.HeadField, message, []Field{
			{num: proto.ResourceAttributes, kind: pairs}, {num: 2, kind: count32},
			{3, messages, []Field{{num: 1, kind: text}, {num: 2, kind: text}, {num: 3, kind: texts}, {num: 4, kind: texts}}}, // entities
		}},
		{num: proto.SchemaURLField, kind: text},
	}
	ScopeFields = []Field{
		{proto.HeadField, message, []Field{
			{num: proto.ScopeName, kind: text}, {num: proto.ScopeVersion, kind: text}, {num: proto.ScopeAttributes, kind: pairs}, {num: 4, kind: count32},
		}},
		{num: proto.SchemaURLField, kind: text},
	}
	RestFields = []Field{
		{num: proto.SpanTraceState, kind: text},
		{num: proto.SpanDroppedAttributes, kind: count32},
		{proto.SpanEvents, messages, []Field{
			{num: proto.EventTime, kind: fixed64}, {num: proto.EventName, kind: text}, {num: proto.EventAttributes, kind: pairs}, {num: 4, kind: count32},
		}},
		{num: proto.SpanDroppedEvents, kind: count32},
		{proto.SpanLinks, messages, []Field{
			{num: proto.LinkTraceID, kind: traceIDBytes}, {num: proto.LinkSpanID, kind: spanIDBytes}, {num: 3, kind: text},
			{num: proto.LinkAttributes, kind: pairs}, {num: 5, kind: count32}, {num: 6, kind: fixed32},
		}},
		{num: proto.SpanDroppedLinks, kind: count32},
	}
)

// Canonicalizer gives one encoding to all the ways of encoding a message:
// fields in order, the last of a repeated scalar, no defaults, no unknown
// fields, the shortest varints and valid UTF-8.
type Canonicalizer struct {
	Malformed bool   // the request is not protobuf
	Flaw      string // why the current span cannot be valid
	// Replaced says that some bytes were not UTF-8.
	Replaced bool
	// sortsPairs puts attributes in the order of their keys too.
	sortsPairs bool
}

func (c *Canonicalizer) Finish(f *pack.Fields) { c.Malformed = c.Malformed || f.Err() != nil }

func (c *Canonicalizer) AppendFields(b, src []byte, fields []Field) []byte {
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
		c.Finish(&f)
	}
	return b
}

func (c *Canonicalizer) appendField(b []byte, f *pack.Fields, d *Field) []byte {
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
		value = c.Text(f.Bytes())
	case traceIDBytes:
		value = c.ID(f.Bytes(), len(ID{}), "a link's trace id is not 16 bytes")
	case spanIDBytes:
		value = c.ID(f.Bytes(), 8, "a link's span id is not 8 bytes")
	case texts:
		return proto.AppendBytes(b, d.num, c.Text(f.Bytes()))
	case pairs:
		return c.AppendPair(b, d.num, f.Bytes(), 0)
	default:
		src := f.Bytes()
		with := proto.AppendMessage(b, d.num, func(b []byte) []byte { return c.AppendFields(b, src, d.fields) })
		if empty := len(with) == len(b)+2; empty && d.kind == message {
			return with[:len(b)]
		}
		return with
	}
	if number != 0 {
		return proto.AppendNumber(b, d.num, f.Type, number)
	} else if len(value) > 0 {
		return proto.AppendBytes(b, d.num, value)
	}
	return b
}

// ID returns nil for an id that is absent or all zeros, which mean the same.
func (c *Canonicalizer) ID(id []byte, size int, flaw string) []byte {
	if len(id) != size && len(id) != 0 {
		c.Flaw = flaw
		return nil
	}
	for _, b := range id {
		if b != 0 {
			return id
		}
	}
	return nil
}

// Text is validText, and notes whether that has replaced any bytes.
func (c *Canonicalizer) Text(b []byte) []byte {
	if utf8.Valid(b) {
		return b
	}
	c.Replaced = true
	return validText(b)
}

func validText(b []byte) []byte {
	if utf8.Valid(b) {
		return b
	}
	return bytes.ToValidUTF8(b, []byte("\uFFFD"))
}

// SplitPair splits a KeyValue that has its two fields in order, in the shortest encoding.
func SplitPair(src []byte) (key, anyValue []byte, ok bool) {
	key, rest, ok := cutShortest(src, proto.PairKey)
	if !ok {
		return nil, nil, false
	}
	anyValue, rest, ok = cutShortest(rest, proto.PairValue)
	return key, anyValue, ok && len(rest) == 0
}

// PlainText returns the string of an AnyValue, if it has one and is canonical already.
func PlainText(anyValue []byte) (text []byte, ok bool) {
	text, rest, ok := cutShortest(anyValue, proto.ValueString)
	return text, ok && len(rest) == 0 && utf8.Valid(text)
}

// PlainInt returns the number of an AnyValue that has nothing but an integer.
func PlainInt(anyValue []byte) (number uint64, ok bool) {
	if len(anyValue) == 0 || anyValue[0] != proto.ValueInt<<3|byte(protowire.VarintType) {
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

// AppendPair appends a KeyValue, always with both of its fields.
func (c *Canonicalizer) AppendPair(b []byte, num protowire.Number, src []byte, depth int) []byte {
	if key, anyValue, ok := SplitPair(src); ok && utf8.Valid(key) {
		if _, ok := PlainText(anyValue); ok {
			return proto.AppendBytes(b, num, src) // as nearly all are
		}
	}
	return c.RewritePair(b, num, src, depth)
}

func (c *Canonicalizer) RewritePair(b []byte, num protowire.Number, src []byte, depth int) []byte {
	var key, value []byte
	f := pack.Message(src)
	for f.Next() {
		switch f.Num {
		case proto.PairKey:
			key = f.Bytes()
		case proto.PairValue:
			value = f.Bytes()
		}
	}
	c.Finish(&f)
	return proto.AppendMessage(b, num, func(b []byte) []byte {
		return c.AppendValue(proto.AppendBytes(b, proto.PairKey, c.Text(key)), proto.PairValue, value, depth)
	})
}

// AppendValue appends an AnyValue.
func (c *Canonicalizer) AppendValue(b []byte, num protowire.Number, src []byte, depth int) []byte {
	return proto.AppendMessage(b, num, func(b []byte) []byte {
		start := len(b)
		f := pack.Message(src)
		for f.Next() {
			switch num := f.Num; num {
			case proto.ValueString:
				b = proto.AppendBytes(b[:start], num, c.Text(f.Bytes()))
			case proto.ValueBytes:
				b = proto.AppendBytes(b[:start], num, f.Bytes())
			case proto.ValueBool:
				b = proto.AppendNumber(b[:start], num, protowire.VarintType, min(f.Uint(), 1))
			case proto.ValueInt:
				b = proto.AppendNumber(b[:start], num, protowire.VarintType, f.Uint())
			case proto.ValueDouble:
				b = proto.AppendNumber(b[:start], num, protowire.Fixed64Type, oneNaN(f.Fixed64()))
			case proto.ValueArray, proto.ValueMap:
				b = c.appendList(b[:start], num, f.Bytes(), depth+1)
			}
		}
		c.Finish(&f)
		return b
	})
}

// appendList appends an ArrayValue or a KeyValueList.
func (c *Canonicalizer) appendList(b []byte, num protowire.Number, src []byte, depth int) []byte {
	if depth > MaxDepth {
		c.Flaw = "an attribute is nested more than 64 deep"
		return b
	}
	return proto.AppendMessage(b, num, func(b []byte) []byte {
		start := len(b)
		f := pack.Message(src)
		for f.Next() {
			if f.Num == proto.ListValues && num == proto.ValueArray {
				b = c.AppendValue(b, proto.ListValues, f.Bytes(), depth)
			} else if f.Num == proto.ListValues {
				b = c.AppendPair(b, proto.ListValues, f.Bytes(), depth)
			}
		}
		if c.sortsPairs && num == proto.ValueMap {
			sortByKey(b[start:])
		}
		c.Finish(&f)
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
