package protocol

import (
	"bytes"
	"cmp"

	"pail/internal/base/refusal"
	"pail/internal/base/wire"
	"pail/internal/traces/chunk"
	"pail/internal/traces/span"
	"pail/internal/traces/traceql"
)

// Hit is a trace, and the start of its newest matching span.
type Hit struct {
	ID    span.ID
	Start uint64
}

// CompareHits puts the better hit first.
func CompareHits(a, b Hit) int {
	return cmp.Or(cmp.Compare(b.Start, a.Start), bytes.Compare(a.ID[:], b.ID[:]))
}

// Found is a trace in a reply, as a chunk, an outline or a survey.
type Found struct {
	Hit
	Data []byte
}

func (f Found) Write(w *wire.Writer) {
	f.ID.Write(w)
	w.Fixed(f.Start)
	w.Bytes(f.Data)
}

func ReadFound(r *wire.Reader) (f Found) {
	f.ID = span.ReadID(r)
	f.Start, f.Data = r.Fixed(), r.Bytes()
	return f
}

// Match is a trace that a TraceQL search has found.
type Match struct {
	ID span.ID
	// Newest is the latest start in the window among the spans that the query yields.
	Newest uint64
	traceql.Summary
}

func (m Match) Encode(w *wire.Writer) {
	m.ID.Write(w)
	w.Fixed(m.Newest)
	m.Write(w)
}

func ReadMatch(r *wire.Reader) Match { return Match{span.ReadID(r), r.Fixed(), traceql.ReadSummary(r)} }

var ErrAnswerTooLarge = refusal.OverLimit.Errorf("the traces found pass the limit of %d MiB for one answer: ask for fewer, or for part of a trace's time", chunk.MaxAnswerBytes>>20)
