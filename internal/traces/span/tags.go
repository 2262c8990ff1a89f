package span

import (
	"bytes"
	"encoding/base64"
	"encoding/json"
	"iter"
	"math"
	"slices"
	"strconv"

	"google.golang.org/protobuf/encoding/protowire"

	"pail/internal/signal/pack"
	"pail/internal/traces/proto"
)

// Tag is an attribute, or another field shown as one, as OpenTelemetry maps
// spans to formats that have only tags. Searches match tags.
type Tag struct {
	Key []byte
	Raw proto.Value
}

// Value returns a string, bool, int64, float64 or []byte. An array or a map is
// a string of JSON, and a tag without a value has the empty string.
func (t Tag) Value() any {
	if t.Raw.Kind == proto.ValueArray || t.Raw.Kind == proto.ValueMap {
		var text valueText
		text.encoder = json.NewEncoder(&text.Buffer)
		text.encoder.SetEscapeHTML(false)
		text.write(t.Raw, 0)
		return text.String()
	}
	if v := scalarOf(t.Raw); v != nil {
		return v
	}
	return ""
}

func scalarOf(v proto.Value) any {
	switch v.Kind {
	case proto.ValueString:
		return string(v.Bytes)
	case proto.ValueBool:
		return v.Number != 0
	case proto.ValueInt:
		return int64(v.Number)
	case proto.ValueBytes:
		return v.Bytes
	case proto.ValueDouble:
		f := math.Float64frombits(v.Number)
		if math.IsNaN(f) || math.IsInf(f, 0) {
			return strconv.FormatFloat(f, 'g', -1, 64)
		}
		return f
	}
	return nil
}

// valueText makes JSON of a value without building it first, which would take many times its bytes.
type valueText struct {
	bytes.Buffer
	encoder *json.Encoder
}

func (t *valueText) write(v proto.Value, depth int) {
	switch {
	case v.Kind == proto.ValueArray && depth < MaxDepth:
		t.writeArray(v.Bytes, depth+1)
	case v.Kind == proto.ValueMap && depth < MaxDepth:
		t.writeMap(v.Bytes, depth+1)
	default:
		t.writeScalar(scalarOf(v))
	}
}

func (t *valueText) writeScalar(v any) {
	_ = t.encoder.Encode(v) // scalarOf returns nothing that JSON lacks
	t.Truncate(t.Len() - len("\n"))
}

func (t *valueText) writeArray(list []byte, depth int) {
	t.WriteByte('[')
	start := t.Len()
	for item := range proto.Each(list, proto.ListValues) {
		if t.Len() > start {
			t.WriteByte(',')
		}
		var v proto.Value
		v.Read(item)
		t.write(v, depth)
	}
	t.WriteByte(']')
}

// writeMap sorts the keys. Of two that are equal the later counts.
func (t *valueText) writeMap(list []byte, depth int) {
	byKey := func(a, b []byte) int {
		aKey, _ := proto.CutField(a)
		bKey, _ := proto.CutField(b)
		return bytes.Compare(aKey, bKey)
	}
	pairs := slices.AppendSeq(make([][]byte, 0, proto.CountFields(list, proto.ListValues)), proto.Each(list, proto.ListValues))
	slices.Reverse(pairs)
	slices.SortStableFunc(pairs, byKey)
	t.WriteByte('{')
	for i, pair := range slices.CompactFunc(pairs, func(a, b []byte) bool { return byKey(a, b) == 0 }) {
		if i > 0 {
			t.WriteByte(',')
		}
		var v proto.Value
		t.writeScalar(string(v.ReadPair(pair)))
		t.WriteByte(':')
		t.write(v, depth)
	}
	t.WriteByte('}')
}

// is reports whether the tag has this key, and a value that reads as text. Tag.term must agree with it.
func (t Tag) is(key, text string) bool {
	if string(t.Key) != key {
		return false
	}
	if t.Raw.Kind == proto.ValueString {
		return string(t.Raw.Bytes) == text
	}
	switch v := t.Value().(type) {
	case bool:
		return strconv.FormatBool(v) == text
	case int64:
		return strconv.FormatInt(v, 10) == text
	case float64:
		want, err := strconv.ParseFloat(text, 64)
		return err == nil && want == v
	case []byte:
		return base64.StdEncoding.EncodeToString(v) == text
	default:
		return v == text
	}
}

func TagsOf(message []byte, num protowire.Number) iter.Seq[Tag] {
	return func(yield func(Tag) bool) {
		for pair := range proto.Each(message, num) {
			var t Tag
			if t.Key = t.Raw.ReadPair(pair); !yield(t) {
				return
			}
		}
	}
}

// yieldText yields a tag unless its text is empty.
func yieldText(yield func(Tag) bool, key string, text []byte) bool {
	return len(text) == 0 || yield(Tag{[]byte(key), proto.Value{Kind: proto.ValueString, Bytes: text}})
}

func yieldAll(yield func(Tag) bool, tags iter.Seq[Tag]) bool {
	for t := range tags {
		if !yield(t) {
			return false
		}
	}
	return true
}

const statusOK, StatusError = 1, 2

var kindNames = [...][]byte{1: []byte("internal"), 2: []byte("server"), 3: []byte("client"), 4: []byte("producer"), 5: []byte("consumer")}

func KindName(kind int32) []byte {
	if kind < 0 || int(kind) >= len(kindNames) {
		return nil
	}
	return kindNames[kind]
}

var StatusNames = map[int32][]byte{statusOK: []byte("OK"), StatusError: []byte("ERROR")}

// Tags yields the span's attributes, then its scope, kind, status and trace state.
func (s *Span) Tags() iter.Seq[Tag] {
	return func(yield func(Tag) bool) {
		_ = s.yieldAttributes(yield) && s.YieldScope(yield) && s.YieldFields(yield)
	}
}

func (s *Span) yieldAttributes(yield func(Tag) bool) bool {
	for r := (PairReader{Rest: s.Attributes}); r.Next(); {
		if !yield(r.Tag()) {
			return false
		}
	}
	return true
}

func (o *Origin) YieldScope(yield func(Tag) bool) bool {
	scope := proto.BytesOf(o.RawScope, proto.HeadField)
	return yieldText(yield, "otel.scope.name", proto.BytesOf(scope, proto.ScopeName)) &&
		yieldText(yield, "otel.scope.version", proto.BytesOf(scope, proto.ScopeVersion)) &&
		yieldAll(yield, TagsOf(scope, proto.ScopeAttributes))
}

func (s *Span) YieldFields(yield func(Tag) bool) bool {
	return yieldText(yield, "span.kind", KindName(s.Kind)) &&
		yieldText(yield, "otel.status_code", StatusNames[s.Status]) &&
		(s.Status != StatusError || yield(Tag{[]byte("error"), proto.Value{Kind: proto.ValueBool, Number: 1}})) &&
		yieldText(yield, "otel.status_description", s.StatusMessage) &&
		yieldText(yield, "w3c.tracestate", proto.BytesOf(s.Rest, proto.SpanTraceState))
}

// ResourceTags yields the attributes of the resource.
func (o *Origin) ResourceTags() iter.Seq[Tag] {
	return TagsOf(proto.BytesOf(o.RawResource, proto.HeadField), proto.ResourceAttributes)
}

// Resource returns bytes that are equal only for equal resources.
func (o *Origin) Resource() []byte { return o.RawResource }

// Event is an event of a span.
type Event struct {
	Time    uint64 // in Unix nanoseconds
	message []byte
}

// Events yields the span's events.
func (s *Span) Events() iter.Seq[Event] {
	return func(yield func(Event) bool) {
		for message := range proto.Each(s.Rest, proto.SpanEvents) {
			e := Event{message: message}
			if f := pack.Message(message); f.Next() && f.Num == proto.EventTime {
				e.Time = f.Fixed64()
			}
			if !yield(e) {
				return
			}
		}
	}
}

// Tags yields the event's name as "event", then its attributes.
func (e Event) Tags() iter.Seq[Tag] {
	return func(yield func(Tag) bool) {
		if yieldText(yield, "event", proto.BytesOf(e.message, proto.EventName)) {
			yieldAll(yield, TagsOf(e.message, proto.EventAttributes))
		}
	}
}

// Link is a span's reference to another.
type Link struct {
	Trace ID
	Span  uint64
	// ChildOf is set by OpenTracing's attribute for a link to a further parent.
	ChildOf bool
}

// Links yields the span's links.
func (s *Span) Links() iter.Seq[Link] {
	return func(yield func(Link) bool) {
		for message := range proto.Each(s.Rest, proto.SpanLinks) {
			link := Link{Span: proto.SpanNumber(proto.BytesOf(message, proto.LinkSpanID))}
			copy(link.Trace[:], proto.BytesOf(message, proto.LinkTraceID))
			for t := range TagsOf(message, proto.LinkAttributes) {
				link.ChildOf = link.ChildOf || t.is("opentracing.ref_type", "child_of")
			}
			if !yield(link) {
				return
			}
		}
	}
}
