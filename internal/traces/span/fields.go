package span

import (
	"encoding/base64"
	"encoding/binary"
	"encoding/hex"
	"iter"
	"slices"
	"sort"

	"google.golang.org/protobuf/encoding/protowire"

	"pail/internal/traces/proto"
	"pail/internal/traces/traceql"
)

// unpaidItems is how many items of arrays, events and links a FieldReader holds before it charges for them.
const unpaidItems = 1024

// FieldReader gives the values that TraceQL sees in one span after another. They share no memory with the span.
type FieldReader struct {
	fields []traceql.Field
	places []int // of those that it reads
	values []traceql.Value
	// texts has the last string of each field, which the next span often has too.
	texts []string
	place int

	charge      func(bytes int) error
	items, paid int
	err         error
}

// NewFieldReader returns a reader of the wanted ones among some fields.
func NewFieldReader(fields, wanted []traceql.Field, charge func(bytes int) error) *FieldReader {
	r := &FieldReader{fields: fields, values: make([]traceql.Value, len(fields)), texts: make([]string, len(fields)), charge: charge, paid: unpaidItems}
	for place, f := range fields {
		if f.Stored() && slices.Contains(wanted, f) {
			r.places = append(r.places, place)
		}
	}
	return r
}

// Read returns a slice that the next call overwrites.
func (r *FieldReader) Read(s *Span) ([]traceql.Value, error) {
	r.items = 0
	for _, r.place = range r.places {
		r.values[r.place] = r.Field(s, &r.fields[r.place])
	}
	return r.values, r.err
}

func (r *FieldReader) text(b []byte) traceql.Value {
	if r.texts[r.place] != string(b) {
		r.texts[r.place] = string(b)
	}
	return traceql.StringOf(r.texts[r.place])
}

func (r *FieldReader) Field(s *Span, f *traceql.Field) traceql.Value {
	switch f.Intrinsic {
	case traceql.Attribute:
		return r.attribute(s, f.Scope, f.Key)
	case traceql.Keys:
		return r.keys(s, f.Scope)
	case traceql.Pairs:
		return r.pairs(s)
	case traceql.Name:
		return r.text(s.Name)
	case traceql.SpanStatus:
		return traceql.Value{Type: traceql.Status, Number: int64(s.Status)}
	case traceql.StatusMessage:
		return r.text(s.StatusMessage)
	case traceql.SpanKind:
		return traceql.Value{Type: traceql.Kind, Number: int64(s.Kind)}
	case traceql.SpanDuration:
		return traceql.DurationOf(s.Duration())
	case traceql.SpanID:
		return spanIDValue(s.ID)
	case traceql.ParentID:
		return spanIDValue(s.Parent)
	case traceql.TraceID:
		return traceql.StringOf(s.Trace.String())
	case traceql.InstrumentationName:
		return r.text(proto.BytesOf(proto.BytesOf(s.RawScope, proto.HeadField), proto.ScopeName))
	case traceql.InstrumentationVersion:
		return r.text(proto.BytesOf(proto.BytesOf(s.RawScope, proto.HeadField), proto.ScopeVersion))
	case traceql.EventName:
		return ofEach(r, s.Events(), func(e Event) traceql.Value { return r.text(proto.BytesOf(e.message, proto.EventName)) })
	case traceql.EventTimeSinceStart:
		return ofEach(r, s.Events(), func(e Event) traceql.Value { return traceql.DurationOf(traceql.Between(s.Start, e.Time)) })
	case traceql.LinkTraceID:
		return ofEach(r, s.Links(), func(l Link) traceql.Value { return traceql.StringOf(l.Trace.String()) })
	case traceql.LinkSpanID:
		return ofEach(r, s.Links(), func(l Link) traceql.Value { return spanIDValue(l.Span) })
	}
	return traceql.Value{}
}

func spanIDValue(id uint64) traceql.Value {
	if id == 0 {
		return traceql.Value{}
	}
	return traceql.StringOf(hex.EncodeToString(binary.BigEndian.AppendUint64(nil, id)))
}

// add appends an item, which takes many times the bytes that it is stored in.
func (r *FieldReader) add(items []traceql.Value, v traceql.Value) []traceql.Value {
	if r.items++; r.items > r.paid && r.err == nil {
		r.err = r.charge(2 * unpaidItems * traceql.ValueBytes)
		r.paid += unpaidItems
	}
	if r.err != nil {
		return items
	}
	return append(items, v)
}

// ofEach returns what some events or links have: nothing, one value, or a list.
func ofEach[T any](r *FieldReader, all iter.Seq[T], value func(T) traceql.Value) traceql.Value {
	var items []traceql.Value
	for one := range all {
		for v := range value(one).Each {
			items = r.add(items, v)
		}
	}
	return traceql.OneOrList(items)
}

// holders returns the messages that have a scope's attributes, and the number of that field in them. It is not for the span's own.
func (s *Span) holders(scope traceql.Scope) (iter.Seq[[]byte], protowire.Number) {
	switch scope {
	case traceql.EventScope:
		return proto.Each(s.Rest, proto.SpanEvents), proto.EventAttributes
	case traceql.LinkScope:
		return proto.Each(s.Rest, proto.SpanLinks), proto.LinkAttributes
	case traceql.InstrumentationScope:
		return proto.Each(s.RawScope, proto.HeadField), proto.ScopeAttributes
	}
	return proto.Each(s.RawResource, proto.HeadField), proto.ResourceAttributes
}

// attribute takes the first of those that repeat a key.
func (r *FieldReader) attribute(s *Span, scope traceql.Scope, key string) traceql.Value {
	switch scope {
	case traceql.Unscoped:
		if v := r.attribute(s, traceql.SpanScope, key); v.Type != traceql.Nil {
			return v
		}
		return r.attribute(s, traceql.ResourceScope, key)
	case traceql.SpanScope:
		for pairs := (PairReader{Rest: s.Attributes}); pairs.Next(); {
			if string(pairs.Key) == key {
				return r.convert(pairs.Tag().Raw)
			}
		}
		return traceql.Value{}
	case traceql.ResourceScope:
		if key == traceql.Service.Key {
			return r.text(s.Service)
		}
		return r.lookUp(s.ResourceTags(), key)
	case traceql.InstrumentationScope:
		return r.lookUp(TagsOf(proto.BytesOf(s.RawScope, proto.HeadField), proto.ScopeAttributes), key)
	}
	holders, num := s.holders(scope)
	return ofEach(r, holders, func(message []byte) traceql.Value { return r.lookUp(TagsOf(message, num), key) })
}

func (r *FieldReader) lookUp(tags iter.Seq[Tag], key string) traceql.Value {
	for t := range tags {
		if string(t.Key) == key {
			return r.convert(t.Raw)
		}
	}
	return traceql.Value{}
}

func (r *FieldReader) keys(s *Span, scope traceql.Scope) traceql.Value {
	keys := traceql.Value{Type: traceql.List}
	if scope == traceql.SpanScope {
		for pairs := (PairReader{Rest: s.Attributes}); pairs.Next(); {
			keys.Items = r.add(keys.Items, r.text(pairs.Key))
		}
		return keys
	}
	holders, num := s.holders(scope)
	for message := range holders {
		for t := range TagsOf(message, num) {
			keys.Items = r.add(keys.Items, r.text(t.Key))
		}
	}
	return keys
}

// byName sorts items that are by turns a name and its value.
type byName []traceql.Value

func (p byName) Len() int           { return len(p) / 2 }
func (p byName) Less(i, j int) bool { return p[2*i].Text < p[2*j].Text }

func (p byName) Swap(i, j int) {
	p[2*i], p[2*j] = p[2*j], p[2*i]
	p[2*i+1], p[2*j+1] = p[2*j+1], p[2*i+1]
}

func (r *FieldReader) pairs(s *Span) traceql.Value {
	pairs := traceql.Value{Type: traceql.List}
	add := func(prefix string, tags iter.Seq[Tag]) {
		first := len(pairs.Items)
		for t := range tags {
			if v := r.scalar(t.Raw); v.Type != traceql.Nil {
				pairs.Items = r.add(r.add(pairs.Items, traceql.StringOf(prefix+string(t.Key))), v)
			}
		}
		sort.Stable(byName(pairs.Items[first:])) // so that a retry in another order has the same look
	}
	add("span.", func(yield func(Tag) bool) { s.yieldAttributes(yield) })
	add("resource.", s.ResourceTags())
	return pairs
}

func (r *FieldReader) convert(v proto.Value) traceql.Value {
	if v.Kind != proto.ValueArray {
		return r.scalar(v)
	}
	list := traceql.Value{Type: traceql.List}
	for encoded := range proto.Each(v.Bytes, proto.ListValues) {
		var item proto.Value
		if item.Read(encoded); item.Kind != 0 {
			list.Items = r.add(list.Items, r.scalar(item))
		}
	}
	return list
}

// scalar gives what TraceQL has no type for as the text that a search by tag matches.
func (r *FieldReader) scalar(v proto.Value) traceql.Value {
	switch v.Kind {
	case proto.ValueString:
		return r.text(v.Bytes)
	case proto.ValueBool:
		return traceql.BoolOf(v.Number != 0)
	case proto.ValueInt:
		return traceql.IntOf(int64(v.Number))
	case proto.ValueDouble:
		return traceql.Value{Type: traceql.Float, Number: int64(oneNaN(v.Number))}
	case proto.ValueBytes:
		return traceql.StringOf(base64.StdEncoding.EncodeToString(v.Bytes))
	case proto.ValueArray, proto.ValueMap:
		return traceql.StringOf(Tag{Raw: v}.Value().(string))
	}
	return traceql.Value{}
}
