package chunk

import (
	"errors"
	"fmt"
	"math"
	"slices"
	"sync"
	"unsafe"

	"github.com/prometheus/prometheus/model/exemplar"
	"github.com/prometheus/prometheus/model/labels"

	"pail/internal/base/keys"
	"pail/internal/base/refusal"
	"pail/internal/metrics/series"
	"pail/internal/signal"
)

// The labels of a series in the Metadata stream.
const (
	HelpLabel = "help"
	TypeLabel = "type"
	UnitLabel = "unit"
)

const (
	// A request can repeat a label or imply a point in a few bytes, so its size
	// does not bound what it expands to. These do.
	maxExpandedBytes = 256 << 20
	maxRows          = 2 << 20
	maxSymbols       = 1 << 20

	maxBlobBytes = 256 << 10
	maxPooled    = 1 << 20 // bytes of labels and values in a Builder that is kept for reuse
	absent       = math.MaxUint32
)

var (
	errTooLarge = refusal.TooLarge.Errorf("the write passes the limit of %d rows, %d distinct labels or %d MiB of labels once expanded: send smaller batches", maxRows, maxSymbols, maxExpandedBytes>>20)

	errLabel     = errors.New("a label's name is empty, or a label is too long or not UTF-8")
	errRepeated  = errors.New("a label's name is repeated")
	errNoName    = errors.New("it has no __name__")
	errLabelsMax = fmt.Errorf("it passes the limit of %d labels or %d KiB of labels", maxLabels, maxLabelBytes>>10)
	errBlobMax   = fmt.Errorf("a histogram passes the limit of %d KiB", maxBlobBytes>>10)
	errExemplar  = fmt.Errorf("an exemplar's labels are not UTF-8 or pass the limit of %d characters", exemplar.ExemplarMaxLabelSetLength)

	builders = sync.Pool{New: func() any {
		return &Builder{byKey: map[sectionKey]int{}}
	}}
)

// Builder gathers the rows of one request. Name a series, then add its points.
type Builder struct {
	src  signal.Source
	seed uint64
	symbols

	labels    []uint32   // of the current series, as given
	current   entry      // the current series
	currentID uint64     // and its series.ID, as if it had no source
	place     sectionKey // and where it goes
	problem   error      // why the current series is invalid
	service   keys.Range
	// firstPiece is that of the service's first key, and cuts are those among its keys.
	firstPiece int
	cuts       keys.Cuts
	blob       []byte
	origin

	sections []section
	byKey    map[sectionKey]int // of sections
	last     int                // the section of the last entry
	entries  []entry
	pairs    []uint32 // the entries' symbols
	points   []point
	values   []byte
	// described holds the metadata already added: job, name, help, type and unit.
	described map[[5]uint32]struct{}
	// seen holds a hash of the value of each sample of an OTLP request.
	seen  map[sampleKey]uint64
	stale staleHistograms
	// fingerprints is how many of the points are those. No sender sent them, so they count towards none of its limits on rows.
	fingerprints int
	// minTime and maxTime enclose the points that are no metadata.
	minTime, maxTime int64

	expanded int // bytes of labels read
	stored   int // and those of every series, which is what a flush writes
	besides  int // memory that a decoder holds, or the chunks do
	paid     int
	refused  error // memory
	rejected int
	reason   string
	scratch  emitter
}

// entry is consecutive points of one series.
type entry struct {
	key           uint64
	pairs, points span
	next          uint32 // the next entry of its section, or absent
}

// sectionKey says where in which chunk an entry goes.
type sectionKey struct {
	job, piece, stream, name uint32 // job and name are symbols, or absent
}

// section is a list of entries.
type section struct {
	sectionKey
	first, last  uint32
	fingerprints int
}

type point struct {
	t     int64
	value span
}

// NewBuilder returns an empty Builder, which ends with Finish.
func NewBuilder(src signal.Source) *Builder {
	b := builders.Get().(*Builder)
	b.reset()
	clear(b.described)
	clear(b.byKey)
	clear(b.seen)
	*b = Builder{
		src: src, seed: src.Hasher.Seed(src.Tenant), symbols: b.symbols, labels: b.labels[:0], blob: b.blob,
		entries: b.entries[:0], pairs: b.pairs[:0], points: b.points[:0], values: b.values[:0], described: b.described, seen: b.seen, scratch: b.scratch,
		sections: b.sections[:0], byKey: b.byKey, place: sectionKey{job: absent},
		origin: origin{sender: absent}, minTime: math.MaxInt64, maxTime: math.MinInt64,
	}
	b.enterService(nil)
	return b
}

func (b *Builder) enterService(job []byte) {
	b.service = b.src.Hasher.Service(b.src.Tenant, string(job))
	b.firstPiece = b.src.Cuts.Piece(b.service.Lo)
	end := b.firstPiece
	for end < len(b.src.Cuts) && b.src.Cuts[end] <= b.service.Hi {
		end++
	}
	b.cuts = b.src.Cuts[b.firstPiece:end]
}

// full reports whether the request has passed a limit, so that the rest need not be read.
func (b *Builder) full() bool {
	bytes := max(b.expanded+b.compared, b.stored) + len(b.text) + len(b.values)
	return bytes > maxExpandedBytes || b.rows() > maxRows || len(b.all) > maxSymbols || b.refused != nil
}

func (b *Builder) rows() int { return len(b.points) - b.fingerprints }

// pay charges for what the Builder has grown by, and for as much again, since a slice grows by being copied.
func (b *Builder) pay() {
	const pointBytes, entryBytes, symbolBytes, sectionBytes, step = 16, 32, 96, 96, 256 << 10
	size := b.besides + len(b.text) + len(b.values) + 4*len(b.pairs) +
		pointBytes*len(b.points) + entryBytes*len(b.entries) + symbolBytes*len(b.all) + sectionBytes*len(b.sections)
	if size > b.paid+step && b.refused == nil {
		b.refused, b.paid = b.src.Charge(2*(size-b.paid)), size
	}
}

// textSymbol is symbol for strings.
func (b *Builder) textSymbol(name, value string) uint32 {
	borrow := func(s string) []byte { return unsafe.Slice(unsafe.StringData(s), len(s)) }
	return b.symbol(borrow(name), borrow(value))
}

func (b *Builder) symbol(name, value []byte) uint32 {
	if b.expanded += len(name) + len(value); b.full() {
		name, value = nil, nil
	}
	known := len(b.all)
	n := b.intern(name, value, b.seed)
	if len(b.all) > known {
		b.pay()
	}
	return n
}

// Series makes set the current series. It need not have a name.
func (b *Builder) Series(set labels.Labels) { b.seriesWith(set) }

func (b *Builder) seriesWith(set labels.Labels, more ...labels.Label) {
	b.labels = b.labels[:0]
	add := func(l labels.Label) { b.labels = append(b.labels, b.textSymbol(l.Name, l.Value)) }
	set.Range(add)
	for _, l := range more {
		add(l)
	}
	b.problem = b.identify()
}

// namedSeries makes b.labels the current series, which must have a name.
func (b *Builder) namedSeries() {
	if b.problem = b.identify(); b.problem == nil && b.place.name == absent {
		b.problem = errNoName
	}
}

// identify sets b.current from b.labels.
func (b *Builder) identify() error {
	if err := b.orderLabels(); err != nil {
		return err
	}
	e, place := entry{pairs: span{start: uint32(len(b.pairs))}, next: absent}, sectionKey{job: absent, name: absent}
	var sum uint64
	size := 0 // of the set, but for a brace
	source := b.sender
	b.pairs = slices.Grow(b.pairs, len(b.labels)+1)
	pairs, count := b.pairs[len(b.pairs):cap(b.pairs)], 0
	for _, n := range b.labels {
		s := &b.all[n]
		if s.role == plainLabel {
			sum += s.hash
			size += s.pair.len() + 1
			pairs[count] = n
			count++
			continue
		}
		switch s.role {
		case nameLabel:
			place.name = n
		case jobLabel:
			place.job = n
		case replicaLabel:
			source = b.withReplica(source, n)
		case deltaLabel:
			sent, ok := series.ParseSentDelta(string(b.valueOf(n)))
			if !ok {
				return errLabel
			}
			b.delta, b.sentPoint = &sent.Interval, sent.Point
		case invalidLabel:
			b.expanded += min(size, maxSetBytes)
			return errLabel
		}
	}
	if size > maxLabelBytes {
		b.expanded += min(size, maxSetBytes)
		return errLabelsMax
	}
	if source != absent {
		copy(pairs[1:], pairs[:count])
		pairs[0] = source
		count++
		size += b.all[source].pair.len() + 1
	}
	b.pairs = b.pairs[:len(b.pairs)+count]
	size = max(size, 1)
	b.expanded += size
	if size > maxSetBytes || len(b.pairs)-int(e.pairs.start) > maxLabels {
		return errLabelsMax
	}
	b.stored += size + len(b.valueOf(place.name)) + len(b.valueOf(place.job))
	if place.job != b.place.job {
		b.enterService(b.valueOf(place.job))
	}
	e.pairs.end = uint32(len(b.pairs))
	b.currentSource = source
	b.currentID = series.IDOfSum(sum, b.seed)
	e.key = series.Key(b.service, b.currentID)
	place.piece = uint32(b.firstPiece + b.cuts.Piece(e.key))
	b.current, b.place = e, place
	return nil
}

func (b *Builder) orderLabels() error {
	if len(b.labels) > maxLabels {
		return errLabelsMax
	}
	if !b.ordered(b.labels) {
		if slices.SortFunc(b.labels, b.compareNames); !b.ordered(b.labels) {
			return errRepeated
		}
	}
	return nil
}

func (b *Builder) valueOf(symbol uint32) []byte {
	if symbol == absent {
		return nil
	}
	return b.bytes(b.all[symbol].value)
}

// reject counts a row of the current series that can never be valid.
func (b *Builder) reject(why error) {
	if b.rejected++; b.rejected == 1 {
		b.reason = fmt.Sprintf("series %s: %v", b.describe(b.labels), why)
	}
}

// add ends a point of the current series, whose value is in b.values from start.
func (b *Builder) add(stream series.Stream, t int64, start int) {
	if b.pay(); b.problem != nil || b.rows() > maxRows || b.refused != nil {
		b.values = b.values[:start]
		b.reject(b.problem)
		return
	}
	if stream != series.Metadata {
		b.minTime = min(b.minTime, t)
		b.maxTime = max(b.maxTime, t)
	}
	e, at := &b.current, uint32(len(b.points))
	b.points = append(b.points, point{t, span{uint32(start), uint32(len(b.values))}})
	if e.points.len() > 0 && b.place.stream == uint32(stream) {
		b.entries[len(b.entries)-1].points.end++
	} else {
		b.place.stream, e.points = uint32(stream), span{at, at + 1}
		b.entries = append(b.entries, *e)
		b.link(uint32(len(b.entries) - 1))
	}
	if series.IsFingerprint(b.values[start:]) {
		b.sections[b.last].fingerprints++
		b.fingerprints++
	}
}

// link adds an entry to the section of the current series.
func (b *Builder) link(e uint32) {
	if !b.isAt(b.last) {
		likely := new(uint32)
		if b.place.name != absent {
			likely = &b.all[b.place.name].section
		}
		if b.last = int(*likely); !b.isAt(b.last) {
			var known bool
			if b.last, known = b.byKey[b.place]; !known {
				b.last, b.byKey[b.place] = len(b.sections), len(b.sections)
				b.sections = append(b.sections, section{sectionKey: b.place, first: e, last: e})
			}
			if *likely = uint32(b.last); !known {
				return
			}
		}
	}
	s := &b.sections[b.last]
	b.entries[s.last].next, s.last = e, e
}

// isAt reports whether the current series goes to some section.
func (b *Builder) isAt(section int) bool {
	return section < len(b.sections) && b.sections[section].sectionKey == b.place
}
