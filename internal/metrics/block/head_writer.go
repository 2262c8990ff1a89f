package block

import (
	"cmp"
	"maps"
	"slices"

	"github.com/prometheus/common/model"

	"pail/internal/base/wire"
	"pail/internal/columns"
	"pail/internal/metrics/series"
	"pail/internal/signal"
)

// A merged block has a head for each tenant with many samples in it, which answers listings that have no selector.
// It is a section that lists the names of the labels, and for each of those one that lists its values. Every item
// has the times of the first and the last point that has it. The footer says where each tenant's names are.
const (
	headsKey = "pail.metrics.heads"
	// minHeadRows are as quick to list from their directory.
	minHeadRows = 1024
	// maxHeadBytes bounds the memory of a head that is being made. Past it, the label with the most goes without its values.
	maxHeadBytes  = 6 << 20
	headItemBytes = 32
)

// seen is the times of the first and the last point that have something.
type seen struct{ first, last int64 }

func (s *seen) cover(o seen) { s.first, s.last = min(s.first, o.first), max(s.last, o.last) }

type headLabel struct {
	name string
	seen
	values columns.Interner
	times  []seen // by value
	bytes  int
	// unlisted says that it had too many values.
	unlisted bool
}

// headWriter gathers the labels of one tenant's rows.
type headWriter struct {
	tenant      string
	rows, bytes int
	labels      map[string]*headLabel
	// before has the name, the job and the pairs of the row before. Most are those of the next too.
	before   []headItem
	splitter series.Splitter
	sets     [2][]byte // copies for it, used by turns
}

type headItem struct {
	text   []byte // of the name or the job
	label  *headLabel
	number int32
}

// noteRow is told of each row before its group is written.
func (w *writer) noteRow(f *series.Family, set []byte, times seen) {
	if f.Tenant != w.head.tenant {
		w.endHead()
		w.head.tenant = f.Tenant
	}
	w.head.add(f, set, times, w.sizes.MaxHeadBytes)
}

func (h *headWriter) add(f *series.Family, set []byte, times seen, maxBytes int) {
	const lifted = 2 // the name and the job
	if f.Stream != series.Samples || h.bytes > maxBytes {
		return
	}
	h.rows++
	if h.before == nil {
		h.before = make([]headItem, lifted)
	}
	for i, l := range [...][2]string{{model.MetricNameLabel, f.Name}, {model.JobLabel, f.Job}} {
		if item := &h.before[i]; string(item.text) != l[1] {
			item.text = append(item.text[:0], l[1]...)
			h.find(item, []byte(l[0]), item.text, times)
		}
	}
	own := &h.sets[h.rows%2]
	*own = append((*own)[:0], set...)
	count := h.splitter.Next(*own, func(place int, p series.Pair) {
		if lifted+place == len(h.before) {
			h.before = append(h.before, headItem{})
		}
		name, value := p.Split()
		h.find(&h.before[lifted+place], name, value, times)
	})
	for i := range lifted + count {
		item := &h.before[i]
		if l := item.label; l != nil {
			if l.cover(times); !l.unlisted {
				l.times[item.number].cover(times)
			}
		}
	}
	h.shrink(maxBytes)
}

func (h *headWriter) find(item *headItem, name, value []byte, times seen) {
	if item.label = nil; len(name) == 0 || len(value) == 0 {
		return
	}
	l := h.labels[string(name)]
	if l == nil {
		if h.labels == nil {
			h.labels = map[string]*headLabel{}
		}
		l = &headLabel{name: string(name), seen: times}
		h.labels[l.name] = l
		h.bytes += 32*headItemBytes + len(name)
	}
	if item.label = l; l.unlisted {
		return
	}
	if item.number = l.values.Add(value); int(item.number) == len(l.times) {
		l.times = append(l.times, times)
		l.bytes += headItemBytes + len(value)
		h.bytes += headItemBytes + len(value)
	}
}

// largestFirst puts the small sections beside the names, and so perhaps in the same read.
func (h *headWriter) largestFirst() []*headLabel {
	return slices.SortedFunc(maps.Values(h.labels), func(a, b *headLabel) int { return cmp.Or(b.bytes-a.bytes, cmp.Compare(a.name, b.name)) })
}

// shrink leaves the head too large only if its names alone are. It is then not written.
func (h *headWriter) shrink(maxBytes int) {
	if h.bytes <= maxBytes {
		return
	}
	for _, l := range h.largestFirst() {
		if h.bytes <= maxBytes*7/8 {
			return
		}
		h.bytes -= l.bytes
		*l = headLabel{name: l.name, seen: l.seen, unlisted: true}
	}
}

// endHead writes the head of the current tenant. Errors come from later calls.
func (w *writer) endHead() {
	h := w.head
	w.head = headWriter{}
	if h.rows < w.sizes.MinHeadRows || h.bytes > w.sizes.MaxHeadBytes {
		return
	}
	w.begin()
	var names []headEntry
	for _, l := range h.largestFirst() {
		name := headEntry{text: []byte(l.name), seen: l.seen}
		if !l.unlisted {
			values := make([]headEntry, len(l.times))
			for i, times := range l.times {
				values[i] = headEntry{text: l.values.At(i), seen: times}
			}
			name.values = w.writeSection(values)
		}
		names = append(names, name)
	}
	w.heads.Text(h.tenant)
	writeSpan(&w.heads, w.writeSection(names))
}

func (w *writer) writeSection(entries []headEntry) signal.Span {
	var section wire.Writer
	var before seen
	wire.WriteList(&section, entries, func(e headEntry, w *wire.Writer) {
		w.Bytes(e.text)
		w.Int(e.first - before.first)
		w.Int(e.last - before.last)
		writeSpan(w, e.values)
		before = e.seen
	})
	span, _ := w.file.WriteRaw(w.level.Compress(nil, section.B)) // the file keeps the error
	return span
}

func writeSpan(w *wire.Writer, s signal.Span) {
	w.Int(s.Offset)
	w.Int(s.Length)
}
