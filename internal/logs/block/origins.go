package block

import (
	"cmp"
	"context"
	"encoding/base64"
	"fmt"
	"math"
	"slices"
	"sort"
	"unsafe"

	"pail/internal/base/refusal"
	"pail/internal/base/wire"
	"pail/internal/columns"
	"pail/internal/logs/group"
	"pail/internal/logs/logql"
	"pail/internal/sched"
	"pail/internal/signal"
	"pail/internal/signal/pack"
)

// A block says which commits brought each of its groups, so that a live tail can tell which are new to it.
// A row group has a list of origins for each entry of its groupColumn. The lists lie outside the columns, as
// filters do, and a key of their own in the footer says where. So SQL and older builds pass over them.
const (
	originsName = "pail.logs.origins"
	// maxOrigins is how many of a group's first lanes are remembered. A cursor can hold a later
	// one without any of those only if they all had a copy that was not flushed, at the same time.
	maxOrigins = 4096
	// A row group ends once it has fullOrigins, and a merge may add to it up to maxRowGroupOrigins.
	fullOrigins        = 2 * maxRows
	maxRowGroupOrigins = 4 * fullOrigins
	// maxOriginsBytes bounds the lists of one row group before they are compressed.
	maxOriginsBytes = maxRowGroupOrigins * 32
)

var originsFormat = wire.Format{Magic: "origins", Version: 1}

// Origins is the commits that brought the copies of a group. It is empty if one of them is not known.
//
// Commits of different lanes have no order, so a cursor may hold any of them without the others.
// Of one lane the first is enough, since a cursor that holds a later one holds that too, unless the later one lacks fewer rows.
type Origins []signal.Origin

// Join returns the origins of a group, given those of its copies. A zero Origin stands for a copy that has none.
// The result takes the place of copies.
func Join(copies []signal.Origin) Origins {
	if slices.Contains(copies, signal.Origin{}) {
		return nil
	}
	slices.SortFunc(copies, func(a, b signal.Origin) int {
		return cmp.Or(cmp.Compare(a.Lane, b.Lane), a.Compare(b), cmp.Compare(a.Lacks, b.Lacks))
	})
	first := copies[:0]
	for _, o := range copies {
		if last := len(first) - 1; last < 0 || o.Lane != first[last].Lane || o.Lacks < first[last].Lacks {
			first = append(first, o)
		}
	}
	slices.SortFunc(first, signal.Origin.Compare)
	return first[:min(len(first), maxOrigins)]
}

// appendTo adds o to the copies for a Join.
func (o Origins) appendTo(copies []signal.Origin) []signal.Origin {
	if len(o) == 0 {
		return append(copies, signal.Origin{})
	}
	return append(copies, o...)
}

// Lacking returns the origins of a copy as they are beside one that has so many rows more.
func (o Origins) Lacking(rows int) Origins {
	if rows == 0 || slices.Contains(o, signal.Origin{}) {
		return o
	}
	o = slices.Clone(o)
	for i := range o {
		o[i].Lacks += rows
	}
	return o
}

// Lacks returns how many of the group's rows the fullest copy inside a cursor lacked, or math.MaxInt if none is inside.
func (o Origins) Lacks(cursor func(signal.Origin) bool) int {
	if len(o) == 0 {
		return 0
	}
	least := math.MaxInt
	for _, origin := range o {
		if cursor(origin) {
			least = min(least, origin.Lacks)
		}
	}
	return least
}

// Inside reports whether a cursor holds some copy.
func (o Origins) Inside(cursor func(signal.Origin) bool) bool {
	return len(o) == 0 || slices.ContainsFunc(o, cursor)
}

// originList gathers the origins of a row group.
type originList struct {
	plain           wire.Writer
	lacks           wire.Writer // follows plain, and has the number and the Lacks of each origin that has any
	epochs          signal.Epochs
	groups, origins int
}

func (l *originList) add(origins Origins) {
	l.groups++
	l.plain.Count(len(origins))
	for _, o := range origins {
		l.plain.Uint(o.Epoch)
		l.plain.Fixed(o.Lane)
		l.plain.Uint(o.Seq)
		if o.Lacks > 0 {
			l.lacks.Uint(uint64(l.origins))
			l.lacks.Uint(uint64(o.Lacks))
		}
		l.origins++
		l.epochs = l.epochs.Hull(signal.Epochs{First: o.Epoch, Last: o.Epoch})
	}
}

// finish empties l.
func (l *originList) finish() storedOrigins {
	stored := storedOrigins{epochs: l.epochs, groups: l.groups, origins: l.origins}
	if l.epochs.Last != 0 {
		stored.bytes = slices.Clone(pack.Compress(nil, append(l.plain.B, l.lacks.B...)))
	}
	*l = originList{plain: wire.Writer{B: l.plain.B[:0]}}
	return stored
}

// storedOrigins is the origins of one row group. It has no bytes if none is known.
type storedOrigins struct {
	bytes   []byte
	epochs  signal.Epochs
	groups  int
	origins int // in all lists; only a writer needs it
}

func (s storedOrigins) decode() ([]Origins, error) {
	lists := make([]Origins, s.groups)
	if len(s.bytes) == 0 {
		return lists, nil
	}
	plain, err := pack.Decompress(nil, s.bytes, maxOriginsBytes)
	if err == nil {
		err = s.read(wire.NewReader(plain), lists)
	}
	if err != nil {
		return nil, refusal.Damaged.Errorf("decode the origins of a log block: %w", err)
	}
	return lists, nil
}

func (s storedOrigins) read(r *wire.Reader, lists []Origins) error {
	all := make(Origins, 0, len(lists))
	for i := range lists {
		first := len(all)
		for range min(r.Count(), maxOrigins) {
			o := signal.Origin{Epoch: r.Uint(), Lane: r.Fixed(), Seq: r.Uint()}
			if !s.epochs.Overlaps(signal.Epochs{First: o.Epoch, Last: o.Epoch}) {
				r.Fail()
			}
			all = append(all, o)
		}
		lists[i] = all[first:]
	}
	for len(r.B) > 0 && r.Err() == nil {
		number := r.Uint()
		if number >= uint64(len(all)) {
			return wire.ErrMalformed
		}
		all[number].Lacks = int(min(r.Uint(), math.MaxInt32))
	}
	for i, list := range lists { // all has moved as it grew
		lists[i] = slices.Clip(all[:len(list)])
		all = all[len(list):]
	}
	return r.Done()
}

// originsIndex says, by row group, where the origins lie and what epochs they span.
type originsIndex struct {
	spans  []signal.Span
	epochs []signal.Epochs
}

func (x *originsIndex) encode() string {
	return base64.StdEncoding.EncodeToString(originsFormat.Seal(func(w *wire.Writer) {
		end := int64(0)
		for i, s := range x.spans {
			w.Int(s.Offset - end)
			w.Int(s.Length)
			w.Uint(x.epochs[i].First)
			w.Uint(x.epochs[i].Last - x.epochs[i].First)
			end = s.Offset + s.Length
		}
	}))
}

// readOriginsIndex gives the block of an older build empty spans.
func readOriginsIndex(f columns.File) (x originsIndex, err error) {
	x.spans = make([]signal.Span, len(f.Groups))
	x.epochs = make([]signal.Epochs, len(f.Groups))
	text, found := f.Metadata[originsName]
	if !found {
		return x, nil
	}
	encoded, err := base64.StdEncoding.DecodeString(text)
	if err != nil {
		return x, err
	}
	return x, originsFormat.Open(encoded, func(r *wire.Reader) {
		end := int64(0)
		for i := range x.spans {
			x.spans[i] = readSpan(r, f, end)
			end = x.spans[i].Offset + x.spans[i].Length
			x.epochs[i].First = r.Uint()
			x.epochs[i].Last = x.epochs[i].First + r.Uint()
		}
	})
}

// originsWriter holds back the origins of a block's last row groups. A merge copies a row group before it
// has met the other copies of its groups, and can add their origins for as long as it is on that stream.
type originsWriter struct {
	index  originsIndex
	open   originList
	held   []heldOrigins
	later  []laterCopy
	groups int // in the row groups that have ended
	bytes  int64
}

type heldOrigins struct {
	storedOrigins
	first int // the number in the block of its first group
}

type laterCopy struct {
	group  int
	origin signal.Origin
}

// next returns the number that the next group will have.
func (w *originsWriter) next() int { return w.groups + w.open.groups }

func (w *originsWriter) endRowGroup(stored storedOrigins) {
	w.held = append(w.held, heldOrigins{stored, w.groups})
	w.groups += stored.groups
	w.bytes += int64(len(stored.bytes))
}

// addCopy adds origins to a group of the last stream, whose row group has ended. It reports false if that has no room.
func (w *originsWriter) addCopy(group int, origins Origins) bool {
	h := &w.held[sort.Search(len(w.held), func(i int) bool { return w.held[i].first > group })-1]
	added := origins.appendTo(nil)
	if h.origins+len(added) > maxRowGroupOrigins {
		return false
	}
	h.origins += len(added)
	for _, o := range added {
		w.later = append(w.later, laterCopy{group, o})
		w.bytes += int64(unsafe.Sizeof(laterCopy{}))
	}
	return true
}

// write writes all that is held.
func (w *originsWriter) write(file *columns.Writer) error {
	slices.SortFunc(w.later, func(a, b laterCopy) int { return cmp.Compare(a.group, b.group) })
	for _, h := range w.held {
		own := sort.Search(len(w.later), func(i int) bool { return w.later[i].group >= h.first+h.groups })
		stored, err := h.with(w.later[:own])
		if err != nil {
			return err
		}
		w.later = w.later[own:]
		span, err := file.WriteRaw(stored.bytes)
		if err != nil {
			return err
		}
		w.index.spans = append(w.index.spans, span)
		w.index.epochs = append(w.index.epochs, stored.epochs)
	}
	w.held = nil
	w.later = nil
	w.bytes = 0
	return nil
}

func (h heldOrigins) with(copies []laterCopy) (storedOrigins, error) {
	if len(copies) == 0 {
		return h.storedOrigins, nil
	}
	lists, err := h.decode()
	if err != nil {
		return storedOrigins{}, err
	}
	var joined originList
	var all []signal.Origin
	for i, list := range lists {
		all = list.appendTo(all[:0])
		for len(copies) > 0 && copies[0].group == h.first+i {
			all = append(all, copies[0].origin)
			copies = copies[1:]
		}
		joined.add(Join(all))
	}
	return joined.finish(), nil
}

// EachGroup calls visit for the groups that the query wants, whose headers are whole only if it has no hints. It gives
// their origins only if the query has a step, and they may not be inside the step's first cursor.
func (f Fetched) EachGroup(ctx context.Context, borrow func(int64) error, visit func(*group.Header, Origins) error) error {
	return f.withDecoder(ctx, func(d *Decoder) error { return f.eachGroup(ctx, d, borrow, visit) })
}

func (f Fetched) eachGroup(ctx context.Context, d *Decoder, borrow func(int64) error, visit func(*group.Header, Origins) error) error {
	var lists []Origins
	for _, r := range f.runs {
		if err := sched.Yield(ctx); err != nil {
			return err
		}
		if f.moveTo(d, r.rowGroup) {
			var err error
			lists, err = f.originsOf(ctx, d, borrow)
			if err != nil {
				return err
			}
		}
		rows, err := d.candidates(ctx, f.query, r.selected, true)
		if err != nil {
			return err
		}
		for i := range d.divide(rows) {
			h, err := d.header(&r.stream.Stream, r.run, d.rowsOf(i))
			if err == nil && f.query.wants(&h) {
				err = visit(&h, lists[d.entryOf(i)])
			}
			if err != nil {
				return err
			}
		}
	}
	return nil
}

// ScanCopies is Scan, for the groups that Query.Copies chooses.
func (f Fetched) ScanCopies(ctx context.Context, borrow func(int64) error, to Receiver) error {
	if f.query.Copies == nil {
		return f.Scan(ctx, to)
	}
	chosen := map[group.ID]bool{}
	err := f.EachGroup(ctx, borrow, func(h *group.Header, origins Origins) error {
		chosen[h.ID] = chosen[h.ID] || f.query.Copies(origins)
		return nil
	})
	if err != nil {
		return err
	}
	return f.Scan(ctx, Receiver{Unchecked: func(h *group.Header, b *logql.Batch) error {
		if !chosen[h.ID] {
			return nil
		}
		return to.Unchecked(h, b)
	}})
}

// originsOf returns the origins that EachGroup gives for d's row group.
func (f Fetched) originsOf(ctx context.Context, d *Decoder, borrow func(int64) error) ([]Origins, error) {
	if err := d.decode(groupColumn, timeColumn); err != nil {
		return nil, err
	}
	rowGroup := d.pages.Group
	stored := storedOrigins{epochs: f.file.origins.epochs[rowGroup], groups: d.vectors[groupColumn].Strings.Len()}
	if step := f.query.Step; step != nil && stored.epochs.Last >= step.Epochs.First {
		s := sheetOf(f.file.originSheets, rowGroup)
		data, err := f.file.readSheet(ctx, s, borrow)
		if err != nil {
			return nil, fmt.Errorf("read the origins of a log block: %w", err)
		}
		stored.bytes = s.part(data, f.file.origins.spans[rowGroup])
	}
	return stored.decode()
}
