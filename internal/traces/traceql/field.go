package traceql

import (
	"slices"
	"strconv"
	"strings"
)

// Field is an intrinsic, or else an attribute.
type Field struct {
	Intrinsic Intrinsic
	Scope     Scope
	Key       string
}

// Scope says whose attribute a field is.
type Scope string

// The scopes. An attribute without one is the span's, or if that has none, the resource's.
const (
	Unscoped             Scope = ""
	SpanScope            Scope = "span"
	ResourceScope        Scope = "resource"
	EventScope           Scope = "event"
	LinkScope            Scope = "link"
	InstrumentationScope Scope = "instrumentation"
)

// Scopes lists those that have names.
var Scopes = []Scope{ResourceScope, SpanScope, EventScope, LinkScope, InstrumentationScope}

// Service is the field that names a span's service.
var Service = Field{Scope: ResourceScope, Key: "service.name"}

// Intrinsic is a field that is not an attribute.
type Intrinsic uint8

// The intrinsics.
const (
	Attribute Intrinsic = iota // none
	Name
	SpanStatus
	StatusMessage
	SpanKind
	SpanDuration
	SpanID
	ParentID
	TraceID
	EventName
	EventTimeSinceStart
	LinkTraceID
	LinkSpanID
	InstrumentationName
	InstrumentationVersion
	// Keys has the keys of all the attributes in the field's scope. No query can spell it.
	Keys
	// Pairs has by turns the name and the value of each attribute of the span and its resource. Nor can a query spell this.
	Pairs
	// The rest follow from other spans of the trace.
	traceDuration
	rootName
	rootService
	childCount
	parentService
)

// intrinsics has the type and the spellings of each. Answers use the first.
var intrinsics = [...]struct {
	yields Type
	names  []string
}{
	Name:                   {String, []string{"name", "span:name"}},
	SpanStatus:             {Status, []string{"status", "span:status"}},
	StatusMessage:          {String, []string{"statusMessage", "span:statusMessage"}},
	SpanKind:               {Kind, []string{"kind", "span:kind"}},
	SpanDuration:           {Duration, []string{"duration", "span:duration"}},
	SpanID:                 {String, []string{"span:id"}},
	ParentID:               {String, []string{"span:parentID"}},
	TraceID:                {String, []string{"trace:id"}},
	EventName:              {String, []string{"event:name"}},
	EventTimeSinceStart:    {Duration, []string{"event:timeSinceStart"}},
	LinkTraceID:            {String, []string{"link:traceID"}},
	LinkSpanID:             {String, []string{"link:spanID"}},
	InstrumentationName:    {String, []string{"instrumentation:name"}},
	InstrumentationVersion: {String, []string{"instrumentation:version"}},
	traceDuration:          {Duration, []string{"traceDuration", "trace:duration"}},
	rootName:               {String, []string{"rootName", "trace:rootName"}},
	rootService:            {String, []string{"rootServiceName", "trace:rootService"}},
	childCount:             {Int, []string{"span:childCount"}},
	parentService:          {String, []string{"span:parentService"}},
}

// idDigits has the length of each intrinsic that is an id in hexadecimal.
var idDigits = map[Intrinsic]int{SpanID: 16, ParentID: 16, LinkSpanID: 16, TraceID: 32, LinkTraceID: 32}

// IntrinsicNames returns every spelling of every intrinsic, sorted.
func IntrinsicNames() (names []string) {
	for _, in := range intrinsics {
		names = append(names, in.names...)
	}
	slices.Sort(names)
	return names
}

func intrinsicNamed(name string) (Field, bool) {
	for i, in := range intrinsics {
		if slices.Contains(in.names, name) {
			return Field{Intrinsic: Intrinsic(i)}, true
		}
	}
	return Field{}, false
}

// FieldNamed returns the field that the name of a tag stands for. Its key needs no quotes, and without a scope no dot.
func FieldNamed(name string) Field {
	if f, ok := intrinsicNamed(name); ok {
		return f
	}
	scope, key, dotted := strings.Cut(name, ".")
	if !dotted || scope != "" && !slices.Contains(Scopes, Scope(scope)) {
		return Field{Key: name}
	}
	if unquoted, err := strconv.Unquote(key); err == nil {
		key = unquoted
	}
	return Field{Scope: Scope(scope), Key: key}
}

// Stored reports whether the field is in the span itself. The others are worked out from its trace.
func (f Field) Stored() bool { return f.Intrinsic <= Pairs }

func (f Field) String() string {
	if names := intrinsics[f.Intrinsic].names; len(names) > 0 {
		return names[0]
	}
	return string(f.Scope) + "." + f.Key
}

// isOfParts reports whether each of a span's events or links may have the field.
func (f Field) isOfParts() bool {
	return f.Scope == EventScope || f.Scope == LinkScope || slices.Contains([]Intrinsic{EventName, EventTimeSinceStart, LinkTraceID, LinkSpanID}, f.Intrinsic)
}
