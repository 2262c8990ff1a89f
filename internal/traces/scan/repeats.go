package scan

import (
	"bytes"
	"context"
	"slices"

	"github.com/zeebo/xxh3"

	"pail/internal/base/wire"
	"pail/internal/traces/protocol"
	"pail/internal/traces/span"
	"pail/internal/traces/traceql"
)

// The memory of a look in a set, and of one that has been seen twice.
const (
	lookBytes    = 24
	suspectBytes = 96
	// An empty set takes as much as so many looks.
	looksInEmptySet = 8
)

// A span's look is a hash of all that a query sees of it.
type looker struct {
	seed uint64
	// inTraces says whether the query is given traces, whose spans have their parents, kinds and statuses.
	inTraces bool
	seen     wire.Writer
}

func (l *looker) of(s *span.Span, values []traceql.Value) uint64 {
	w := &l.seen
	w.B = append(w.B[:0], s.Trace[:]...)
	w.Fixed(s.ID)
	w.Fixed(s.Start)
	w.Fixed(s.End)
	w.Bytes(s.Service)
	w.Bytes(s.Name)
	if l.inTraces {
		w.Int(int64(s.Status))
		w.Int(int64(s.Kind))
		w.Fixed(s.Parent)
	}
	for _, v := range values {
		w.B = v.AppendKey(w.B)
	}
	return xxh3.HashSeed(w.B, l.seed)
}

// repeats lets a query count each span once, though it reads only some columns and a span's identity is all of its content.
//
// The first span with each look counts at once. Another is nearly always a retry, but may differ in a column that
// was not read. So its trace is read again at the end, with all columns, and each further content with that look counts then.
// The scan's lock must be held for isFirst.
type repeats struct {
	*Scan
	// minutes has the looks that have been seen, by the minutes of their starts.
	minutes map[int64]map[uint64]struct{}
	// suspects has those seen twice, and whether the second reading has met them.
	suspects map[uint64]bool
	traces   map[span.ID]struct{} // of the suspects
	// held counts the looks in minutes, and paid is the most that it has been.
	held, paid int
	memory     *loan
}

func (s *Scan) newRepeats() *repeats {
	return &repeats{Scan: s, minutes: map[int64]map[uint64]struct{}{}, suspects: map[uint64]bool{}, traces: map[span.ID]struct{}{}, memory: newLoan(s.view.Charge)}
}

func (r *repeats) release() { r.memory.repay() }

func (r *repeats) isFirst(s *span.Span, look uint64) (bool, error) {
	looks := r.minutes[s.Minute()]
	if looks == nil {
		looks = map[uint64]struct{}{}
		r.minutes[s.Minute()] = looks
		r.held += looksInEmptySet
	}
	if _, seen := looks[look]; !seen {
		looks[look] = struct{}{}
		r.held++
		more := max(r.held-r.paid, 0)
		r.paid += more
		return true, r.memory.Add(more * lookBytes)
	}
	if _, known := r.suspects[look]; known {
		return false, nil
	}
	r.suspects[look] = false
	r.traces[s.Trace] = struct{}{}
	return false, r.memory.Add(suspectBytes)
}

// forgetAfter is for when no span is still to come that starts after a millisecond.
func (r *repeats) forgetAfter(millis int64) {
	for minute, looks := range r.minutes {
		if minute > millis/span.MillisPerMinute {
			r.held -= looksInEmptySet + len(looks)
			delete(r.minutes, minute)
		}
	}
}

// eachLookalike visits, with no lock held, the spans that isFirst has turned away though they are no retries.
// They have only what makes their look.
func (r *repeats) eachLookalike(ctx context.Context, w span.Window, fields *span.FieldReader, looks *looker, visit spanVisitor) error {
	hits := make([]protocol.Hit, 0, len(r.traces))
	for id := range r.traces {
		hits = append(hits, protocol.Hit{ID: id})
	}
	type lookalike struct {
		span.Span
		values []traceql.Value
	}
	var found []lookalike
	var identifier span.Identifier
	contents := map[uint64]bool{}
	err := r.seek(ctx, hits, w, func(_ int, s *span.Span) error {
		values, err := fields.Read(s)
		look := looks.of(s, values)
		met, suspect := r.suspects[look]
		if err != nil || !suspect {
			return err
		}
		content := identifier.Hash(r.seed, s)
		isFurther := met && !contents[content]
		r.suspects[look], contents[content] = true, true
		if !isFurther {
			return nil
		}
		kept := span.Span{
			Trace: s.Trace, ID: s.ID, Parent: s.Parent, Start: s.Start, End: s.End, Status: s.Status, Kind: s.Kind,
			Name: bytes.Clone(s.Name), Origin: span.Origin{Service: bytes.Clone(s.Service)},
		}
		found = append(found, lookalike{kept, slices.Clone(values)})
		return r.memory.Add(sizeSeen(len(s.Name)+len(s.Service), values))
	})
	for i := 0; i < len(found) && err == nil; i++ {
		err = visit(&found[i].Span, found[i].values)
	}
	return err
}

// sizeSeen is the memory of what a query sees of a span, with its places in indexes and spansets.
func sizeSeen(textBytes int, values []traceql.Value) int {
	size := span.Overhead + textBytes
	for _, v := range values {
		size += v.Size()
	}
	return size
}
