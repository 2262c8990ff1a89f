// Package protocol has the messages between a query of traces (package query) and the shards that it asks (package scan).
//
// A Request has a Verb, which says what the reply holds. A trace comes back in one of three forms: whole, as a chunk;
// as an outline, which names each span; or as a survey, which has a sketch for each Section of its outline.
//
// Nodes of two releases exchange these during an upgrade, so their encodings may not change.
// No bytes can make a decoder panic.
package protocol

import (
	"math"

	"pail/internal/base/wire"
	"pail/internal/traces/span"
	"pail/internal/traces/traceql"
)

// MaxTraces is the most traces that one query may ask for.
const MaxTraces = 2000

// Request is what the pieces are asked.
type Request struct {
	Verb   Verb
	IDs    []span.ID
	Filter span.Filter
	Limit  int
	// Only, unless it is empty, has the hashes of the only spans to find.
	Only []uint64
	// Within bounds the spans to outline.
	Within *Bounds
	// Bytes is what the sketches of a survey may take. A search that has any has been estimated, and is likely to need every
	// row group that the index leaves. It reads many at once, and this much of them whole.
	Bytes int
	// TraceQL is for the verbs of that language.
	TraceQL TraceQLRequest
}

// Verb says what a request asks for.
type Verb string

const (
	FindVerb   Verb = "find"
	SearchVerb Verb = "search"
	// These two reply with outlines in place of spans.
	OutlineVerb       Verb = "outline"
	SearchOutlineVerb Verb = "search outline"
	// These two make surveys: the first replies with no spans, and the second with sections.
	SearchIDsVerb Verb = "search ids"
	SurveyVerb    Verb = "survey"

	// These three are a search, a metric and a list of values in TraceQL.
	MatchVerb   Verb = "match"
	MeasureVerb Verb = "measure"
	ValuesVerb  Verb = "values"
	// This is a metric too, but only of CallsQuery.
	CallsVerb Verb = "calls"
	// These two read for those across tenants.
	CandidatesVerb Verb = "candidates"
	PartsVerb      Verb = "parts"
	// This replies with all the spans of a window that a query yields.
	ExportVerb Verb = "export"

	EstimateVerb   Verb = "estimate"
	ServicesVerb   Verb = "services"
	OperationsVerb Verb = "operations"
)

// TraceQLRequest is a query in that language, with what its verb needs.
type TraceQLRequest struct {
	Text string
	// Spans is how many of each spanset a search shows.
	Spans  int
	Grid   traceql.Grid
	Fields []traceql.Field
}

// TableOf returns an empty table for the request's metric. Only a query's memory limits how many services may call each other.
func (q Request) TableOf(parsed *traceql.Query, charge func(bytes int) error) *traceql.Table {
	table := parsed.Metric.Table(q.TraceQL.Grid, charge)
	if q.Verb == CallsVerb {
		table.MaxSeries = math.MaxInt
	}
	return table
}

// CallsQuery is what query.Dependencies answers. For CallsVerb a shard computes the same far more quickly.
const CallsQuery = "{ span:parentService != resource.service.name } | count_over_time() by (span:parentService, resource.service.name)"

func (q Request) Encode() []byte {
	w := new(wire.Writer)
	w.Text(string(q.Verb))
	wire.WriteList(w, q.IDs, span.ID.Write)
	q.Filter.Write(w)
	w.Int(int64(q.Limit))
	wire.WriteList(w, q.Only, func(hash uint64, w *wire.Writer) { w.Fixed(hash) })
	w.Bool(q.Within != nil)
	if q.Within != nil {
		q.Within.write(w)
	}
	w.Int(int64(q.Bytes))
	q.TraceQL.write(w)
	return w.B
}

func DecodeRequest(request []byte) (Request, error) {
	r := wire.NewReader(request)
	q := Request{Verb: Verb(r.Text()), IDs: wire.ReadList(r, span.ReadID), Filter: span.ReadFilter(r), Limit: int(r.Int())}
	q.Only = wire.ReadList(r, (*wire.Reader).Fixed)
	if r.Bool() {
		q.Within = new(readBounds(r))
	}
	q.Bytes = int(r.Int())
	q.TraceQL = readTraceQLRequest(r)
	return q, r.Done()
}

func (q TraceQLRequest) write(w *wire.Writer) {
	w.Text(q.Text)
	w.Int(int64(q.Spans))
	w.Uint(q.Grid.First)
	w.Uint(q.Grid.Step)
	w.Int(int64(q.Grid.Points))
	wire.WriteList(w, q.Fields, traceql.Field.Write)
}

func readTraceQLRequest(r *wire.Reader) TraceQLRequest {
	return TraceQLRequest{r.Text(), int(r.Int()), traceql.Grid{First: r.Uint(), Step: r.Uint(), Points: int(r.Int())}, wire.ReadList(r, traceql.ReadField)}
}
