package scan

import (
	"math"
	"strconv"
	"time"

	"pail/internal/columns"
	"pail/internal/traces/span"
	"pail/internal/traces/traceql"
)

// narrowing is what the indexes can test of a TraceQL query. Its empty fields ask nothing.
type narrowing struct {
	service, operation, trace string
	tags                      columns.Wanted
	shortest                  time.Duration
}

func narrowingOf(q *traceql.Query) (n narrowing) {
	n.shortest = q.Shortest()
	for _, clause := range q.Clauses() {
		if terms, ok := termsOf(clause); ok {
			n.tags = append(n.tags, terms)
		}
		switch only := clause[0]; {
		case len(clause) > 1:
		case only.Field == traceql.Service:
			n.service = only.Value.Text
		case only.Field.Intrinsic == traceql.Name:
			n.operation = only.Value.Text
		case only.Field.Intrinsic == traceql.TraceID:
			n.trace = only.Value.Text
		}
	}
	return n
}

// termsOf returns terms of which a row group has one if any of its spans meets a clause.
func termsOf(clause []traceql.Equality) (terms []uint64, ok bool) {
	for _, e := range clause {
		tag, ok := tagOf(e)
		if !ok {
			return nil, false
		}
		terms = append(terms, span.WantedTerms([]span.WantedTag{tag})[0]...)
	}
	return terms, true
}

// intrinsicTags has the tags that Span.Tags and Event.Tags make of texts, unless those are empty.
var intrinsicTags = map[traceql.Intrinsic]string{
	traceql.StatusMessage: "otel.status_description", traceql.EventName: "event",
	traceql.InstrumentationName: "otel.scope.name", traceql.InstrumentationVersion: "otel.scope.version",
	traceql.SpanKind: "span.kind", traceql.SpanStatus: "otel.status_code",
}

// tagOf returns a tag that every span has which meets an equality, if there is one.
func tagOf(e traceql.Equality) (tag span.WantedTag, ok bool) {
	f, v := e.Field, e.Value
	tag = span.WantedTag{Key: intrinsicTags[f.Intrinsic], Text: v.String()}
	switch v.Type {
	case traceql.Kind:
		tag.Text = string(span.KindName(int32(v.Number)))
	case traceql.Status:
		tag.Text = string(span.StatusNames[int32(v.Number)])
	case traceql.Int, traceql.Float, traceql.Duration:
		const exact = 1 << 53 // from here on, one float equals several integers
		number := v.Float()
		if math.Abs(number) >= exact {
			return tag, false
		}
		if number == math.Trunc(number) {
			tag.Text = strconv.FormatInt(int64(number), 10)
		}
	}
	if f.Intrinsic != traceql.Attribute {
		return tag, tag.Key != "" && tag.Text != ""
	}
	tag.Key = f.Key
	isMadeUp := f.Key == traceql.Service.Key && v.Text == string(span.UnknownService)
	return tag, f.Scope != traceql.LinkScope && !isMadeUp
}
