package pipeline

import (
	"context"
	"encoding/binary"
	"slices"
	"strconv"
	"strings"
	"time"
	"unsafe"

	"github.com/prometheus/prometheus/model/labels"

	"pail/internal/logs/logql/syntax"
)

// The labels that a stage sets on a row that it cannot process.
const (
	ErrorLabel   = "__error__"
	DetailsLabel = "__error_details__"
)

// The metadata that orders lines of one time. No sender's name has a hyphen, and no query sees these.
const (
	// PlaceName numbers the lines which one write has for one stream and time.
	PlaceName = "sent-order"
	// DelayName has the microseconds from a line's time to the arrival of its write.
	DelayName = "sent-after"
)

// EnclosedMark begins the place of a line with a fine time, if its write has earlier and later lines of its stream. It does not change the number.
const EnclosedMark = "0"

// IsHidden reports whether a name is one of those.
func IsHidden(name string) bool { return name == PlaceName || name == DelayName }

const (
	// clashSuffix is added to a name that the row already has from another origin.
	clashSuffix = "_extracted"
	maxLabels   = 1000
	// maxSearched is the most labels among which a search for each is quicker than a map.
	maxSearched = 128
)

// Pair is one item of structured metadata.
type Pair struct{ Name, Value []byte }

// Origin says where a label came from.
type Origin uint8

// The origins.
const (
	Stream Origin = iota
	Metadata
	Parsed
)

// Label is a label of a row.
type Label struct {
	Name, Value string
	Origin      Origin
}

// Row is a log line on its way through a pipeline. Its strings are views of
// the batch and of its own scratch space, valid until the next Reset.
//
// Until a stage changes a label or asks for all of them, labels are looked up
// where storage put them, so a filter or a "by" costs only the labels it names.
type Row struct {
	Time  int64
	Line  string
	Value float64 // set by unwrap

	stream      labels.Labels
	shared, own []Pair
	loaded      bool
	labels      []Label // all of them, once loaded
	scratch     []byte
	lower       []byte    // for a search that folds case
	narrow      *Pipeline // during its RunNarrow
	usage
}

// Begin sets what the following rows have in common.
// The context is that of the goroutine which will use the row.
func (r *Row) Begin(ctx context.Context, stream labels.Labels, shared []Pair) {
	r.ctx = ctx
	r.stream = stream
	r.shared = shared
}

// Reset starts a row.
func (r *Row) Reset(time int64, line []byte, own []Pair) {
	r.Time, r.Line, r.own = time, view(line), own
	r.loaded, r.scratch, r.spent = false, r.scratch[:0], 0
}

func view(b []byte) string { return unsafe.String(unsafe.SliceData(b), len(b)) }

// readOnly returns the bytes of s, which must not be changed.
func readOnly(s string) []byte { return unsafe.Slice(unsafe.StringData(s), len(s)) }

// join concatenates strings in the scratch space.
func (r *Row) join(parts ...string) string {
	start := len(r.scratch)
	for _, part := range parts {
		if r.makeRoom(len(part)) {
			r.scratch = append(r.scratch, part...)
		}
	}
	return view(r.scratch[start:])
}

// Get returns a label's value, which is empty if the row lacks it.
func (r *Row) Get(name string) string {
	if !r.loaded && !MayBeRenamed(name) {
		if value := r.stream.Get(name); value != "" {
			return value
		}
		if value := lastValue(r.own, name); value != "" {
			return value
		}
		return lastValue(r.shared, name)
	}
	if i := r.index(name); i >= 0 {
		return r.labels[i].Value
	}
	return ""
}

// MayBeRenamed reports whether a label of this name may stand for one of another, which the row had twice.
func MayBeRenamed(name string) bool { return strings.HasSuffix(name, clashSuffix) }

func lastValue(pairs []Pair, name string) string {
	for i := len(pairs) - 1; i >= 0; i-- {
		if p := &pairs[i]; string(p.Name) == name && len(p.Value) > 0 {
			return view(p.Value)
		}
	}
	return ""
}

// Place returns the row's number under PlaceName, or zero.
func (r *Row) Place() (place uint64) {
	if text := lastValue(r.own, PlaceName); text != "" {
		place, _ = strconv.ParseUint(text, 10, 64) // only Pail writes it
	}
	return place
}

// Arrival returns the Unix microsecond at which the row's write arrived, or zero if it has no DelayName.
func (r *Row) Arrival() int64 { return Arrival(r.Time, r.own) }

// Arrival is Row.Arrival for a row's time and own metadata.
func Arrival(nanos int64, own []Pair) int64 {
	text := lastValue(own, DelayName)
	if text == "" {
		return 0
	}
	delay, _ := strconv.ParseInt(text, 10, 64) // only Pail writes it
	return nanos/int64(time.Microsecond) + delay
}

// Failed reports whether a stage has marked the row with ErrorLabel.
func (r *Row) Failed() bool {
	if !r.loaded {
		return false
	}
	i := r.index(ErrorLabel)
	return i >= 0 && r.labels[i].Origin == Parsed && r.labels[i].Value != ""
}

// Labels returns the labels that an answer shows of the row, sorted by name.
func (r *Row) Labels() []Label {
	r.load()
	r.labels = withoutBlankTwins(r.labels)
	slices.SortFunc(r.labels, func(a, b Label) int { return strings.Compare(a.Name, b.Name) })
	return r.labels
}

func (r *Row) load() {
	if r.loaded {
		return
	}
	r.loaded, r.labels = true, r.labels[:0]
	r.stream.Range(func(l labels.Label) { r.labels = append(r.labels, Label{l.Name, l.Value, Stream}) })
	var places map[string]int // of the labels, if they are many. A valid row may have 200,000 pairs.
	if most := len(r.labels) + len(r.shared) + len(r.own); most > maxSearched {
		places = make(map[string]int, most)
		for i, l := range r.labels {
			places[l.Name] = i
		}
	}
	var clashing []Label
	for _, pairs := range [2][]Pair{r.shared, r.own} {
		for _, p := range pairs {
			l := Label{view(p.Name), view(p.Value), Metadata}
			if l.Value != "" && !IsHidden(l.Name) && !r.addMetadata(l, places) {
				clashing = append(clashing, l)
			}
		}
	}
	r.addClashing(clashing, places)
}

// placeOf is index, with the help of places unless that is nil.
func (r *Row) placeOf(name string, places map[string]int) int {
	if places == nil {
		return r.index(name)
	}
	if i, ok := places[name]; ok {
		return i
	}
	return -1
}

// addMetadata reports false, and does nothing, if the stream has a label of that name.
func (r *Row) addMetadata(l Label, places map[string]int) bool {
	i := r.placeOf(l.Name, places)
	if i >= 0 && r.labels[i].Origin == Stream {
		return false
	}
	if i < 0 && places != nil {
		places[l.Name] = len(r.labels)
	}
	r.put(i, l)
	return true
}

// addClashing adds the metadata that is named like labels of the stream, each with clashSuffix as often as it
// takes to hide nothing. Shorter names go first, so what a name holds does not depend on the order of the pairs, nor on longer names.
func (r *Row) addClashing(clashing []Label, places map[string]int) {
	if len(clashing) == 0 {
		return
	}
	slices.SortStableFunc(clashing, func(a, b Label) int { return strings.Compare(a.Name, b.Name) })
	reached := map[string]string{} // from a name without suffixes to the last that was made of it
	for i, l := range clashing {
		if i+1 < len(clashing) && clashing[i+1].Name == l.Name {
			continue // the later counts
		}
		root := l.Name
		for more := true; more; {
			root, more = strings.CutSuffix(root, clashSuffix)
		}
		l.Name = max(l.Name, reached[root])
		for r.placeOf(l.Name, places) >= 0 {
			l.Name += clashSuffix
		}
		reached[root] = l.Name
		r.addMetadata(l, places)
	}
}

func (r *Row) index(name string) int {
	r.load()
	for i := range r.labels {
		if r.labels[i].Name == name {
			return i
		}
	}
	return -1
}

// put replaces the label at i, or if i is negative adds one.
func (r *Row) put(i int, l Label) {
	if i >= 0 {
		r.labels[i] = l
	} else {
		r.labels = append(r.labels, l)
	}
}

func (r *Row) set(name, value string) { r.put(r.index(name), Label{name, value, Parsed}) }

func (r *Row) remove(name string) {
	if i := r.index(name); i >= 0 {
		r.labels = slices.Delete(r.labels, i, i+1)
	}
}

// extract adds what a parser found. Stored labels keep their names, and of two
// extracted values the first is kept.
func (r *Row) extract(name, value string) {
	if !r.needs(name) {
		return
	}
	r.load()
	if !r.work(nameWork*len(r.labels) + len(name)) {
		return
	}
	if len(r.labels) >= maxLabels && r.countParsed() >= maxLabels {
		r.mark("TooManyLabelsErr", "the line passes the limit of 1000 labels")
		return
	}
	i := r.index(name)
	if i >= 0 && r.labels[i].Origin != Parsed {
		name = r.join(name, clashSuffix)
		i = r.index(name)
	}
	if i < 0 || r.labels[i].Value == "" {
		r.put(i, Label{name, value, Parsed})
	}
}

// countParsed leaves out the stored labels, since storage may or may not give those that no stage reads.
func (r *Row) countParsed() (n int) {
	for _, l := range r.labels {
		if l.Origin == Parsed {
			n++
		}
	}
	return n
}

// mark records the row's first error.
func (r *Row) mark(kind, details string) {
	if !r.Failed() {
		r.set(ErrorLabel, kind)
		r.set(DetailsLabel, details)
	}
}

// labelName turns a key into a label's name, under a prefix if it is nested.
func (r *Row) labelName(prefix, key string) string {
	if prefix == "" && syntax.IsLabelName(key) {
		return key
	}
	if !r.makeRoom(len(prefix) + 1 + len(key)) {
		return ""
	}
	start := len(r.scratch)
	r.scratch = append(r.scratch, prefix...)
	if key = strings.TrimSpace(key); prefix != "" || key == "" || '0' <= key[0] && key[0] <= '9' {
		r.scratch = append(r.scratch, '_')
	}
	for _, c := range key {
		if letter := c | 0x20; (letter < 'a' || letter > 'z') && (c < '0' || c > '9') {
			c = '_'
		}
		r.scratch = append(r.scratch, byte(c))
	}
	return view(r.scratch[start:])
}

// AppendSeries appends the labels that g keeps: each name and non-empty value
// after its length, in the order of the names. Look at Err afterwards.
func (r *Row) AppendSeries(key []byte, g syntax.Grouping) []byte {
	if !g.Without {
		for _, name := range g.Names {
			if r.step() {
				key = appendLabel(key, name, r.Get(name))
			}
		}
		return key
	}
	for _, l := range r.Labels() {
		if _, leftOut := slices.BinarySearch(g.Names, l.Name); !leftOut {
			key = appendLabel(key, l.Name, l.Value)
		}
	}
	return key
}

func appendLabel(key []byte, name, value string) []byte {
	if value == "" {
		return key
	}
	key = append(binary.AppendUvarint(key, uint64(len(name))), name...)
	return append(binary.AppendUvarint(key, uint64(len(value))), value...)
}
