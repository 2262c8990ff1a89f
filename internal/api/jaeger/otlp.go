package jaeger

import (
	"encoding/base64"
	"encoding/hex"
	"math"
	"slices"
	"strconv"

	"pail/internal/api"
	"pail/internal/api/otlp/schema"
	"pail/internal/signal/pack"
)

// OTLP's JSON is written straight from its protobuf. A decoder would build all
// of a trace first, and pdata's refuses attributes as deep as Pail takes them.

// Spelling is a way to write OTLP's ids and enums in JSON.
type Spelling uint8

// The spellings.
const (
	AsOTLP     Spelling = iota // hexadecimal and numbers
	AsProtobuf                 // base64 and names
)

var resourceSpans = *schema.Traces[0].Of

// WriteOTLP writes a TracesData that Pail has encoded as OTLP's JSON.
func WriteOTLP(w *api.JSONWriter, tracesData []byte) {
	w.Raw(`{"resourceSpans":[`)
	AsOTLP.writeResources(w, new(api.Commas), tracesData)
	w.Raw("]}")
}

// writeResources writes the items of "resourceSpans" from a TracesData that Pail has encoded.
func (s Spelling) writeResources(w *api.JSONWriter, commas *api.Commas, tracesData []byte) {
	for f := pack.Message(tracesData); f.Next(); {
		commas.Next(w)
		s.writeMessage(w, resourceSpans, f.Bytes())
	}
}

func (s Spelling) writeMessage(w *api.JSONWriter, m schema.Message, protobuf []byte) {
	var commas api.Commas
	w.Raw("{")
	for i := range m {
		field{&m[i], s}.write(w, &commas, protobuf)
	}
	w.Raw("}")
}

type field struct {
	*schema.Field
	spelling Spelling
}

// write writes the field as a member of an object, if a message has it.
func (d field) write(w *api.JSONWriter, commas *api.Commas, protobuf []byte) {
	found := false
	for f := pack.Message(protobuf); f.Next() && w.Err() == nil; {
		if f.Num != d.Num {
			continue
		}
		number, bytes := d.read(&f)
		isZero := number == 0 && len(bytes) == 0
		switch {
		case isZero && !d.Repeated && !d.Choice:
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
	case found && d.Repeated:
		w.Raw("]")
	case !found && d.Kind == schema.Nested && !d.Repeated && !d.Choice: // as other encoders write it
		d.begin(w, commas)
		w.Raw("{}")
	}
}

func (d field) begin(w *api.JSONWriter, commas *api.Commas) {
	commas.Next(w)
	w.String(d.Name)
	w.Raw(":")
	if d.Repeated {
		w.Raw("[")
	}
}

func (d field) read(f *pack.Fields) (number uint64, bytes []byte) {
	switch d.Kind {
	case schema.Uint32, schema.Enum, schema.Bool, schema.Int64:
		return f.Uint(), nil
	case schema.Fixed32:
		return uint64(f.Fixed32()), nil
	case schema.Fixed64, schema.Double:
		return f.Fixed64(), nil
	}
	return 0, f.Bytes()
}

func (d field) writeValue(w *api.JSONWriter, number uint64, bytes []byte) {
	switch d.Kind {
	case schema.Text:
		w.Text(bytes)
	case schema.TraceID, schema.SpanID:
		if d.spelling == AsProtobuf {
			writeBase64(w, bytes)
		} else {
			w.String(hex.EncodeToString(bytes))
		}
	case schema.Bytes:
		writeBase64(w, bytes)
	case schema.Uint32, schema.Fixed32:
		w.Uint(number)
	case schema.Enum:
		if d.spelling == AsProtobuf && number < uint64(len(d.Names)) {
			w.String(d.Prefix + d.Names[number])
		} else {
			w.Int(int64(int32(number)))
		}
	case schema.Fixed64:
		w.String(strconv.FormatUint(number, 10))
	case schema.Bool:
		w.Raw(strconv.FormatBool(number != 0))
	case schema.Int64:
		w.String(strconv.FormatInt(int64(number), 10))
	case schema.Double:
		w.Double(math.Float64frombits(number))
	case schema.Nested:
		d.spelling.writeMessage(w, *d.Of, bytes)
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
