package jaeger

import (
	"encoding/base64"
	"encoding/hex"
	"math"
	"slices"
	"strconv"

	"google.golang.org/protobuf/encoding/protowire"

	"pail/internal/api"
	"pail/internal/signal/pack"
)

// OTLP's JSON is written straight from its protobuf. A decoder would build all
// of a trace first, and pdata's refuses attributes as deep as Pail takes them.

// message is the fields of one of OTLP's messages, in the order in which they are written.
type message []field

type field struct {
	num  protowire.Number
	name string
	kind fieldKind
	of   *message // if it is one
	// A repeated field is an array. One that is kept is written even if it is zero.
	repeated, kept bool
}

type fieldKind uint8

const (
	textField fieldKind = iota
	idField
	bytesField
	countField
	enumField
	flagsField
	timeField
	boolField
	intField
	doubleField
	messageField
)

func plain(num protowire.Number, name string, kind fieldKind) field {
	return field{num: num, name: name, kind: kind}
}

func choice(num protowire.Number, name string, kind fieldKind) field {
	return field{num: num, name: name, kind: kind, kept: true}
}

func one(num protowire.Number, name string, of *message) field {
	return field{num: num, name: name, kind: messageField, of: of}
}

func many(num protowire.Number, name string, of *message) field {
	return field{num: num, name: name, kind: messageField, of: of, repeated: true}
}

func texts(num protowire.Number, name string) field {
	return field{num: num, name: name, kind: textField, repeated: true}
}

// keyValue returns the message of an attribute, which holds itself.
func keyValue() *message {
	anyValue := new(message)
	pair := &message{plain(1, "key", textField), one(2, "value", anyValue)}
	*anyValue = message{
		choice(1, "stringValue", textField), choice(2, "boolValue", boolField), choice(3, "intValue", intField),
		choice(4, "doubleValue", doubleField), choice(7, "bytesValue", bytesField),
		{num: 5, name: "arrayValue", kind: messageField, of: &message{many(1, "values", anyValue)}, kept: true},
		{num: 6, name: "kvlistValue", kind: messageField, of: &message{many(1, "values", pair)}, kept: true},
	}
	return pair
}

var (
	attribute    = keyValue()
	eventMessage = &message{
		plain(1, "timeUnixNano", timeField), plain(2, "name", textField),
		many(3, "attributes", attribute), plain(4, "droppedAttributesCount", countField),
	}
	linkMessage = &message{
		plain(1, "traceId", idField), plain(2, "spanId", idField), plain(3, "traceState", textField),
		many(4, "attributes", attribute), plain(5, "droppedAttributesCount", countField), plain(6, "flags", flagsField),
	}
	spanMessage = &message{
		plain(1, "traceId", idField), plain(2, "spanId", idField), plain(3, "traceState", textField), plain(4, "parentSpanId", idField),
		plain(16, "flags", flagsField), plain(5, "name", textField), plain(6, "kind", enumField),
		plain(7, "startTimeUnixNano", timeField), plain(8, "endTimeUnixNano", timeField),
		many(9, "attributes", attribute), plain(10, "droppedAttributesCount", countField),
		many(11, "events", eventMessage), plain(12, "droppedEventsCount", countField),
		many(13, "links", linkMessage), plain(14, "droppedLinksCount", countField),
		one(15, "status", &message{plain(2, "message", textField), plain(3, "code", enumField)}),
	}
	scopeMessage = &message{
		plain(1, "name", textField), plain(2, "version", textField),
		many(3, "attributes", attribute), plain(4, "droppedAttributesCount", countField),
	}
	resourceMessage = &message{
		many(1, "attributes", attribute), plain(2, "droppedAttributesCount", countField),
		many(3, "entityRefs", &message{plain(1, "schemaUrl", textField), plain(2, "type", textField), texts(3, "idKeys"), texts(4, "descriptionKeys")}),
	}
	resourceSpans = message{
		one(1, "resource", resourceMessage),
		many(2, "scopeSpans", &message{one(1, "scope", scopeMessage), many(2, "spans", spanMessage), plain(3, "schemaUrl", textField)}),
		plain(3, "schemaUrl", textField),
	}
)

// writeResources writes the items of "resourceSpans" from a TracesData that Pail has encoded.
func writeResources(w *api.JSONWriter, commas *api.Commas, tracesData []byte) {
	for f := pack.Message(tracesData); f.Next(); {
		commas.Next(w)
		resourceSpans.write(w, f.Bytes())
	}
}

func (m message) write(w *api.JSONWriter, protobuf []byte) {
	var commas api.Commas
	w.Raw("{")
	for i := range m {
		m[i].write(w, &commas, protobuf)
	}
	w.Raw("}")
}

// write writes the field as a member of an object, if a message has it.
func (d *field) write(w *api.JSONWriter, commas *api.Commas, protobuf []byte) {
	found := false
	for f := pack.Message(protobuf); f.Next() && w.Err() == nil; {
		if f.Num != d.num {
			continue
		}
		number, bytes := d.read(&f)
		isZero := number == 0 && len(bytes) == 0
		switch {
		case isZero && !d.repeated && !d.kept:
			continue
		case found:
			w.Raw(",")
		default:
			d.begin(w, commas)
		}
		found = true
		d.writeValue(w, number, bytes)
	}
	switch {
	case found && d.repeated:
		w.Raw("]")
	case !found && d.kind == messageField && !d.repeated && !d.kept: // as other encoders write it
		d.begin(w, commas)
		w.Raw("{}")
	}
}

func (d *field) begin(w *api.JSONWriter, commas *api.Commas) {
	commas.Next(w)
	w.String(d.name)
	w.Raw(":")
	if d.repeated {
		w.Raw("[")
	}
}

func (d *field) read(f *pack.Fields) (number uint64, bytes []byte) {
	switch d.kind {
	case countField, enumField, boolField, intField:
		return f.Uint(), nil
	case flagsField:
		return uint64(f.Fixed32()), nil
	case timeField, doubleField:
		return f.Fixed64(), nil
	}
	return 0, f.Bytes()
}

func (d *field) writeValue(w *api.JSONWriter, number uint64, bytes []byte) {
	switch d.kind {
	case textField:
		w.Text(bytes)
	case idField:
		w.String(hex.EncodeToString(bytes))
	case bytesField:
		writeBase64(w, bytes)
	case countField, flagsField:
		w.Uint(number)
	case enumField:
		w.Int(int64(int32(number)))
	case timeField:
		w.String(strconv.FormatUint(number, 10))
	case boolField:
		w.Raw(strconv.FormatBool(number != 0))
	case intField:
		w.String(strconv.FormatInt(int64(number), 10))
	case doubleField:
		writeDouble(w, math.Float64frombits(number))
	case messageField:
		d.of.write(w, bytes)
	}
}

func writeDouble(w *api.JSONWriter, f float64) {
	switch {
	case math.IsNaN(f):
		w.String("NaN")
	case math.IsInf(f, 1):
		w.String("Infinity")
	case math.IsInf(f, -1):
		w.String("-Infinity")
	default:
		w.Value(f)
	}
}

func writeBase64(w *api.JSONWriter, bytes []byte) {
	const piece = 3 << 10 // a multiple of three needs no padding
	w.Raw(`"`)
	for some := range slices.Chunk(bytes, piece) {
		w.Raw(base64.StdEncoding.EncodeToString(some))
	}
	w.Raw(`"`)
}
