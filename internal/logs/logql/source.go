package logql

import (
	"bytes"
	"context"
	"slices"
	"sync/atomic"

	"github.com/prometheus/prometheus/model/labels"

	"pail/internal/logs/logql/pipeline"
	"pail/internal/sched"
	"pail/internal/sched/regex"
)

// ServiceLabel is the stream label that decides which keys a stream's rows
// have: a selector with service_name="x", for a non-empty x, scans only
// Hasher.Service(tenant, x).
const ServiceLabel = "service_name"

// Source is the log rows of one view: exactly those of its snapshot and keys,
// each once.
type Source interface {
	// Scan hands over every row of the selected streams whose time is in
	// sel.Window. It may hand over rows outside the window, and rows that fail
	// the hints. Batches come in any order, but best roughly in sel's direction.
	//
	// Scan may work on several goroutines. Each calls newConsumer once, at any
	// time, and gives its batches to that consumer alone. Scan stops at the first
	// error, which it returns, and returns only when all its goroutines have ended.
	Scan(ctx context.Context, sel *Selection, newConsumer func() Consumer) error
	// Streams calls found, from one goroutine at a time, at least once for each
	// selected stream that has a row in sel.Window, and for no other. It ignores the hints.
	Streams(ctx context.Context, sel *Selection, found func(labels.Labels) error) error
	// Charge is signal.View.Charge. It may be called concurrently.
	Charge(bytes int64) error
}

// Consumer takes batches, one at a time. It changes nothing in a batch, and
// keeps nothing of it but Stream. The context is that of the goroutine which calls it.
type Consumer func(context.Context, *Batch) error

// Selection says which rows a scan wants, and which parts of them.
type Selection struct {
	// Matchers select streams by their labels. With none, all are selected.
	Matchers []*regex.Matcher
	Window   Window
	// Backward says that the newest rows are the most useful, and Limited that
	// the window is likely to narrow. Without Limited, order is of no use.
	Backward, Limited bool

	// Contains is a hint: a row is of no use unless its line has all of these.
	// None is empty.
	Contains []string
	// Equals is a hint: a row is of no use unless it has each of these pairs,
	// among either its stream's labels or its metadata. No value is empty.
	Equals []labels.Label
	// Clues are hints too.
	Clues []pipeline.Clue

	// Ordered says that the order of the rows of one time matters.
	Ordered bool
	// Lines says whether Batch.Lines is needed.
	Lines bool
	// OnlyLengths says that a Sorted batch may have Lengths instead.
	OnlyLengths bool
	// WholeSeconds says that rows are only counted, by some labels, in windows that end on whole seconds.
	// A row may then be given any time after the last whole second, up to the next.
	WholeSeconds bool
	// TakesFields says that a batch may be Parsed. LinesBesideFields says that it must have its lines even then.
	// Without that, a batch whose lines are no objects may lack them too.
	TakesFields, LinesBesideFields bool
	// FieldTests let storage leave out rows that have no copies. They are not set with TakesFields.
	FieldTests []pipeline.FieldTest
	// AllMetadata says that all structured metadata is needed. Otherwise only the
	// names in Metadata are, which include those of Equals. More may be given.
	AllMetadata bool
	Metadata    []string
	// SomeLabels says that a stream's labels are needed only as metadata of the
	// same names is. Batch.Stream may then lack the others.
	SomeLabels bool

	// NewErasers, unless it is nil, gives a goroutine those by which it must rank the copies of a group.
	NewErasers func() (Erasers, error)
}

// Matches reports whether a stream is selected.
func (s *Selection) Matches(ctx context.Context, stream labels.Labels) (bool, error) {
	if err := sched.Yield(ctx); err != nil { // a selector may have thousands of matchers
		return false, err
	}
	for _, m := range s.Matchers {
		if ok, err := m.Matches(ctx, stream.Get(m.Name)); !ok {
			return false, err
		}
	}
	return true, nil
}

// HasHints reports whether storage can rule out rows by their content.
func (s *Selection) HasHints() bool { return len(s.Contains)+len(s.Equals)+len(s.Clues) > 0 }

// MeetsHints reports whether no storage can rule out a row. The batch must have its lines if a hint is about them.
func (s *Selection) MeetsHints(b *Batch, row int) bool {
	if !s.HasHints() {
		return true
	}
	lacksText := func(text string) bool { return !bytes.Contains(b.Lines[row], []byte(text)) }
	has := func(is func(Pair) bool) bool {
		return slices.ContainsFunc(b.Metadata(row), is) || slices.ContainsFunc(b.Shared, is)
	}
	lacksClue := func(c pipeline.Clue) bool {
		isField := func(p Pair) bool { return string(p.Name) == c.Field }
		return c.RulesOut(b.Lines[row]) && (c.Field == "" || !has(isField) && !b.Stream.Has(c.Field))
	}
	lacksPair := func(l labels.Label) bool {
		is := func(p Pair) bool { return string(p.Name) == l.Name && string(p.Value) == l.Value }
		return !has(is) && b.Stream.Get(l.Name) != l.Value
	}
	return !slices.ContainsFunc(s.Contains, lacksText) && !slices.ContainsFunc(s.Equals, lacksPair) && !slices.ContainsFunc(s.Clues, lacksClue)
}

// IsWhole reports whether every part of a row is needed.
func (s *Selection) IsWhole() bool { return s.Lines && s.AllMetadata }

// Needs reports whether the structured metadata of this name is needed.
func (s *Selection) Needs(name string) bool {
	return s.AllMetadata || slices.Contains(s.Metadata, name)
}

// NeedsLabel reports whether the stream label of this name is needed.
func (s *Selection) NeedsLabel(name string) bool { return !s.SomeLabels || s.Needs(name) }

// Window is a range of times in Unix nanoseconds, both ends included. Consumers
// narrow it during a scan once they have their limit, so storage should look
// again before each piece of work. It is safe for concurrent use.
type Window struct{ minTime, maxTime atomic.Int64 }

// Set sets both ends, before a scan.
func (w *Window) Set(minTime, maxTime int64) {
	w.minTime.Store(minTime)
	w.maxTime.Store(maxTime)
}

// Bounds returns the two ends as they are now.
func (w *Window) Bounds() (minTime, maxTime int64) { return w.minTime.Load(), w.maxTime.Load() }

// Overlaps reports whether any time from minTime to maxTime is still wanted.
func (w *Window) Overlaps(minTime, maxTime int64) bool {
	return minTime <= w.maxTime.Load() && w.minTime.Load() <= maxTime
}

// HasAny reports whether any of some times is still wanted.
func (w *Window) HasAny(times []int64) bool {
	return slices.ContainsFunc(times, func(t int64) bool { return w.Overlaps(t, t) })
}

// Narrow leaves only the times that are also between minTime and maxTime.
func (w *Window) Narrow(minTime, maxTime int64) {
	for old := w.minTime.Load(); old < minTime && !w.minTime.CompareAndSwap(old, minTime); {
		old = w.minTime.Load()
	}
	for old := w.maxTime.Load(); old > maxTime && !w.maxTime.CompareAndSwap(old, maxTime); {
		old = w.maxTime.Load()
	}
}

// Pair is one item of structured metadata. Its name is a valid label name.
// An empty value is the same as no pair.
type Pair = pipeline.Pair

// Batch is some rows of one stream, in any order. Except for Stream, its memory
// is valid only during the call to the consumer.
type Batch struct {
	Stream labels.Labels
	// Group is the same for the batches that a write's retries have in this one's place, and for no other.
	Group uint64
	// Shared is the structured metadata that all the rows have.
	Shared []Pair
	// Times holds each row's time in Unix nanoseconds.
	Times []int64
	// Sorted says that they never fall, and that there are no Lines.
	Sorted bool
	// Parsed says that the json stage succeeds on every row, and that the fields which it finds, of the names in
	// Selection.Metadata, are among the pairs. Any stored pair of the same name counts instead. Every line also has all of Selection.Contains.
	Parsed bool
	// Lengths has that of each line of a Sorted batch, if Selection.Lines.
	Lengths []uint32
	// Lines holds each row's line. It may be empty unless Selection.Lines.
	Lines [][]byte
	// Pairs holds the rest of the structured metadata, row after row: that of row
	// i ends at Ends[i]. Ends may be empty if Pairs is. Of two pairs with one name
	// the later counts, and a row's own pairs come after Shared.
	Pairs []Pair
	Ends  []int32
}

// Arrival returns that of the write whose group b is of, or zero if no row says it. See pipeline.Row.Arrival.
func (b *Batch) Arrival() int64 {
	at := slices.IndexFunc(b.Pairs, func(p Pair) bool { return string(p.Name) == pipeline.DelayName })
	if at < 0 {
		return 0
	}
	row, _ := slices.BinarySearch(b.Ends, int32(at+1))
	return pipeline.Arrival(b.Times[row], b.Pairs[at:at+1])
}

// Only returns the rows that are wanted. It asks once about each, in order.
func (b *Batch) Only(wanted func(row int) bool) *Batch {
	part := &Batch{Stream: b.Stream, Group: b.Group, Shared: b.Shared, Parsed: b.Parsed}
	for row, t := range b.Times {
		if !wanted(row) {
			continue
		}
		part.Times = append(part.Times, t)
		if len(b.Lines) > 0 {
			part.Lines = append(part.Lines, b.Lines[row])
		}
		part.Pairs = append(part.Pairs, b.Metadata(row)...)
		part.Ends = append(part.Ends, int32(len(part.Pairs)))
	}
	return part
}

// Metadata returns the structured metadata of one row, without Shared.
func (b *Batch) Metadata(row int) []Pair {
	switch {
	case len(b.Pairs) == 0:
		return nil
	case row == 0:
		return b.Pairs[:b.Ends[0]]
	}
	return b.Pairs[b.Ends[row-1]:b.Ends[row]]
}
