package logql

import (
	"bytes"
	"cmp"
	"container/heap"
	"context"
	"math"
	"slices"
	"sync"

	"pail/internal/base/wire"
	"pail/internal/logs/logql/pipeline"
	"pail/internal/signal"
)

// Entry is a row as it left the pipeline.
type Entry struct {
	Time   int64 // in Unix nanoseconds
	Line   string
	Labels []pipeline.Label // sorted by name
	// Group is that of the row's Batch if a Follower found it, and otherwise zero.
	Group uint64
	// Ordered says that its place among the entries of its time is the one in which it was sent.
	Ordered bool
}

// packedEntry is an Entry in transit. Entries are ordered by time, then as they were sent, then by
// line, then by labels, so two that tie are the same to any reader.
type packedEntry struct {
	time         int64
	line, labels []byte
	group        uint64
	// place is pipeline.Row.Place. Unless that is zero, run stands for the row's write and stream, and keeps their lines together.
	run, place uint64
	// arrival is pipeline.Row.Arrival. Unless that is zero, stream is a hash of the row's stream, within which alone arrivals are compared.
	stream  uint64
	arrival int64
}

func (q *request) compare(a, b packedEntry) int {
	c := cmp.Compare(a.time, b.time)
	if c == 0 {
		c = cmp.Or(cmp.Compare(a.stream, b.stream), cmp.Compare(a.arrival, b.arrival), cmp.Compare(a.run, b.run), cmp.Compare(a.place, b.place),
			bytes.Compare(a.line, b.line), bytes.Compare(a.labels, b.labels))
	}
	if q.backward {
		return -c
	}
	return c
}

// best returns, in order, the entries that are within the limit.
func (q *request) best(entries []packedEntry) []packedEntry {
	slices.SortFunc(entries, q.compare)
	return entries[:min(len(entries), q.limit)]
}

func (q *request) writeEntry(e packedEntry, w *wire.Writer) {
	w.Int(e.time)
	w.Bytes(e.line)
	w.Bytes(e.labels)
	w.Uint(e.run)
	w.Uint(e.place)
	w.Uint(e.stream)
	w.Int(e.arrival)
	if q.question == askFollowed {
		w.Fixed(e.group)
	}
}

func (q *request) readEntry(r *wire.Reader) packedEntry {
	e := packedEntry{time: r.Int(), line: r.Bytes(), labels: r.Bytes(), run: r.Uint(), place: r.Uint(), stream: r.Uint(), arrival: r.Int()}
	if q.question == askFollowed {
		e.group = r.Fixed()
	}
	return e
}

// unpackedLabelBytes is what a label takes, beside its text, once it is unpacked. Packed, it takes three.
const unpackedLabelBytes = 64

func countLabels(entries []packedEntry) (n int64) {
	for _, e := range entries {
		r := wire.Reader{B: e.labels}
		n += int64(r.Count())
	}
	return n
}

func (e packedEntry) unpack() (Entry, error) {
	r := wire.NewReader(e.labels)
	labels := wire.ReadList(r, func(r *wire.Reader) pipeline.Label {
		return pipeline.Label{Name: r.Text(), Value: r.Text(), Origin: pipeline.Origin(r.Byte())}
	})
	return Entry{e.time, string(e.line), labels, e.group, e.place != 0 || e.arrival != 0}, r.Done()
}

func (s *scan) entries(ctx context.Context) ([]byte, error) {
	sel := &s.selection
	sel.Lines, sel.AllMetadata, sel.Limited, sel.Backward = true, true, true, s.backward
	sel.Ordered = true
	sel.FieldTests = pipeline.FieldTests(s.stages)
	t := &top{scan: s}
	_, err := collect(ctx, s, nil, func(w worker) *finder {
		return &finder{top: t, worker: w, memory: signal.Tab{Charge: s.source.Charge}}
	})
	if err != nil {
		return nil, err
	}
	reply := s.encodeEntries(s.best(t.kept))
	return reply, s.source.Charge(int64(len(reply)))
}

// encodeEntries makes room once: a buffer that grows by itself leaves four times its size in garbage.
func (q *request) encodeEntries(entries []packedEntry) []byte {
	const numbersBytes = 68 // at most, in an entry
	size := numbersBytes
	for _, e := range entries {
		size += numbersBytes + len(e.line) + len(e.labels)
	}
	w := &wire.Writer{B: make([]byte, 0, size)}
	wire.WriteList(w, entries, q.writeEntry)
	return w.B
}

// top keeps the best entries that a scan has seen. Once it has the limit they are a heap, with
// the worst on top, and no row beyond that one is of use. All the scan's goroutines share it, or
// each would have to find the limit by itself before any could stop.
type top struct {
	*scan
	mu   sync.Mutex
	kept []packedEntry
}

// finder offers to a top the entries that one goroutine finds.
type finder struct {
	*top
	worker
	memory signal.Tab
	spare  packedEntry // the next candidate reuses its memory
}

func (t *top) Len() int           { return len(t.kept) }
func (t *top) Less(i, j int) bool { return t.compare(t.kept[i], t.kept[j]) > 0 }
func (t *top) Swap(i, j int)      { t.kept[i], t.kept[j] = t.kept[j], t.kept[i] }
func (t *top) Push(e any)         { t.kept = append(t.kept, e.(packedEntry)) }

func (t *top) Pop() any {
	last := t.kept[len(t.kept)-1]
	t.kept = t.kept[:len(t.kept)-1]
	return last
}

func (t *finder) consume(ctx context.Context, b *Batch) error {
	if !t.groups.has(b.Group) {
		return nil
	}
	t.row.Begin(ctx, b.Stream, b.Shared)
	n := len(b.Times)
	reverse := n > 0 && t.backward == (b.Times[0] < b.Times[n-1])
	for i := range n {
		if reverse {
			i = n - 1 - i
		}
		if !t.selection.Window.Overlaps(b.Times[i], b.Times[i]) {
			continue
		}
		trial := t.pipeline.FiltersParsed && t.pipeline.CanNarrow()
		kept, err := t.run(b, i, trial)
		if kept && trial && err == nil {
			kept, err = t.run(b, i, false)
		}
		if kept && err == nil {
			err = t.offer(&t.row, b)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func (t *finder) offer(row *pipeline.Row, b *Batch) error {
	const entryBytes = 96
	before := cap(t.spare.line) + cap(t.spare.labels)
	e := pack(row, t.spare)
	e.group = b.Group
	if e.place != 0 {
		e.run = b.Group>>32 + b.Stream.Hash()
	}
	if e.arrival != 0 {
		e.stream = b.Stream.Hash()
	}
	grown := cap(e.line) + cap(e.labels) - before
	var added bool
	t.spare, added = t.exchange(e)
	if added {
		grown += entryBytes
	}
	return t.memory.Add(grown)
}

// exchange takes an entry, and returns the one that is left out, unless it could add it.
func (t *top) exchange(e packedEntry) (out packedEntry, added bool) {
	t.mu.Lock()
	defer t.mu.Unlock()
	switch {
	case len(t.kept) < t.limit:
		added = true
		heap.Push(t, e)
	case t.compare(e, t.kept[0]) < 0:
		out = t.kept[0]
		t.kept[0] = e
		heap.Fix(t, 0)
	default:
		return e, false
	}
	if full := len(t.kept) == t.limit; full && t.backward {
		t.selection.Window.Narrow(t.kept[0].time, math.MaxInt64)
	} else if full {
		t.selection.Window.Narrow(math.MinInt64, t.kept[0].time)
	}
	return out, added
}

func pack(row *pipeline.Row, into packedEntry) packedEntry {
	labels := row.Labels()
	w := wire.Writer{B: into.labels[:0]}
	w.Count(len(labels))
	for _, l := range labels {
		w.Text(l.Name)
		w.Text(l.Value)
		w.Byte(byte(l.Origin))
	}
	return packedEntry{time: row.Time, line: append(into.line[:0], row.Line...), labels: w.B, place: row.Place(), arrival: row.Arrival()}
}
