package logql

import (
	"cmp"
	"context"
	"encoding/binary"
	"fmt"
	"math"
	"slices"
	"unsafe"

	"github.com/prometheus/prometheus/model/labels"

	"pail/internal/base/wire"
	"pail/internal/columns"
	"pail/internal/sched"
	"pail/internal/signal"
)

// table holds a partial aggregate for each series and slice that has rows.
// Each goroutine of a scan fills one, and they are merged at the shard and
// again at the front end.
type table struct {
	fold      fold
	anySeries bool
	// distinct says that no series will be given twice, so that none need be looked for.
	distinct bool
	memory   signal.Tab
	charged  int64
	keys     columns.Interner // of each series, as Row.AppendSeries makes them
	latest   []int32          // for each series, the cell it last used
	// cellByPlace lacks the cells of series that have only one.
	cellByPlace map[uint64]int32
	cells       []storedCell
	details     []detail // by cell, unless the fold is of counts or bytes
	values      [][]float64
}

// storedCell is the half of a cell that a count needs, and detail is the other.
type storedCell struct {
	series int32
	slice  slice
	count  int64
	value  float64
}

type detail struct {
	fine          float64
	time, arrival int64
}

func (t *table) cell(i int32) cell {
	stored := &t.cells[i]
	var d detail
	if t.fold > foldBytes {
		d = t.details[i]
	}
	return cell{stored.series, stored.slice, partial{stored.count, stored.value, d.fine, d.time, d.arrival}}
}

func (t *table) set(i int32, p partial) {
	t.cells[i].count = p.count
	t.cells[i].value = p.value
	if t.fold > foldBytes {
		t.details[i] = detail{p.fine, p.time, p.arrival}
	}
}

func newTable(q *request, charge func(int64) error) *table {
	t := &table{fold: q.fold, anySeries: q.anySeries, cellByPlace: map[uint64]int32{}}
	t.memory.Charge = func(bytes int64) error {
		t.charged += bytes
		return charge(bytes)
	}
	return t
}

// drain encodes t and empties it for good. Of its memory, only that of the encoding stays charged.
func (t *table) drain() []byte {
	encoded := t.encode()
	_ = t.memory.Charge(min(int64(cap(encoded))-t.charged, 0)) // giving back cannot fail
	*t = table{}
	return encoded
}

// reset empties t, which has no lists of values. It keeps its room, which is paid for again as it fills.
func (t *table) reset() {
	_ = t.memory.Charge(-t.charged) // giving back cannot fail
	t.memory.Unpaid = 0
	t.keys.Reset()
	clear(t.cellByPlace)
	t.latest = t.latest[:0]
	t.cells = t.cells[:0]
	t.details = t.details[:0]
}

// withRoom adds half to a slice that is full. Append adds only a quarter to a large one, and so copies it twice as often.
func withRoom[T any](s []T) []T {
	if len(s) < cap(s) {
		return s
	}
	return slices.Grow(s, len(s)/2)
}

// series returns the number of a series, which it adds if need be. One that passes a limit has none, and gets -1.
func (t *table) series(key []byte) (int32, error) {
	const seriesBytes = 40
	if len(key) > maxSeriesBytes {
		return -1, overLimit(maxSeriesBytes, "bytes of labels in one series")
	}
	id := int32(t.keys.Len())
	if t.distinct {
		t.keys.Append(key)
	} else {
		id = t.keys.Add(key)
	}
	switch {
	case int(id) < len(t.latest):
		return id, nil
	case id >= MaxSeries && !t.anySeries:
		return -1, overLimit(MaxSeries, "series")
	case len(t.keys.Data) > maxQueryBytes:
		return -1, overLimit(maxQueryBytes, "bytes of series")
	}
	t.latest = append(t.latest, -1)
	return id, t.memory.Add(seriesBytes + len(key)*3/2)
}

// cellOf returns the cell of a series and slice, which it adds if need be.
func (t *table) cellOf(series int32, s slice) (int32, error) {
	const cellBytes, placeBytes = 32, 32 // with room to grow
	placeOf := func(s slice) uint64 { return uint64(series)<<32 | uint64(s.first)<<16 | uint64(s.last) }
	i, bytes := t.latest[series], cellBytes
	if i >= 0 && t.fold != foldNone {
		if t.cells[i].slice == s {
			return i, nil
		}
		if known, ok := t.cellByPlace[placeOf(s)]; ok {
			t.latest[series] = known
			return known, nil
		}
		t.cellByPlace[placeOf(t.cells[i].slice)] = i
		t.cellByPlace[placeOf(s)] = int32(len(t.cells))
		bytes += placeBytes
	}
	if len(t.cells) == maxPoints && !t.anySeries {
		return 0, overLimit(maxPoints, "samples")
	}
	t.latest[series] = int32(len(t.cells))
	t.cells = append(withRoom(t.cells), storedCell{series: series, slice: s})
	if t.fold > foldBytes {
		t.details = append(t.details, detail{})
		bytes += cellBytes
	}
	return t.latest[series], t.memory.Add(bytes)
}

const valueBytes, listBytes = 12, 32 // with room to grow

// put adds some rows. Under foldValues they must be one.
func (t *table) put(series int32, s slice, p partial) error {
	i, err := t.cellOf(series, s)
	if err != nil {
		return err
	}
	if t.fold == foldCount {
		t.cells[i].count += p.count
		return nil
	}
	if t.fold != foldValues {
		c := t.cell(i)
		t.fold.merge(&c.partial, p)
		t.set(i, c.partial)
		return nil
	}
	bytes := valueBytes
	list := &t.details[i].time
	if t.cells[i].count++; t.cells[i].count == 1 {
		*list = int64(len(t.values))
		t.values = append(t.values, nil)
		bytes += listBytes
	}
	t.values[*list] = append(withRoom(t.values[*list]), p.value)
	return t.memory.Add(bytes)
}

func (t *table) encode() []byte {
	const usualCellBytes = 8
	size := len(t.keys.Data) + t.keys.Len() + usualCellBytes*len(t.cells) + 2*binary.MaxVarintLen64
	for _, list := range t.values {
		size += 8 * len(list)
	}
	w := &wire.Writer{B: make([]byte, 0, size)}
	w.Count(t.keys.Len())
	for i := range t.keys.Len() {
		w.Bytes(t.keys.At(i))
	}
	w.Count(len(t.cells))
	for i := range int32(len(t.cells)) {
		c := t.cell(i)
		w.Uint(uint64(c.series))
		w.Uint(uint64(c.slice.first))
		w.Uint(uint64(c.slice.last))
		w.Int(c.count)
		if t.fold == foldValues {
			for _, value := range t.values[c.time] {
				w.Fixed(math.Float64bits(value))
			}
		} else if t.fold != foldCount {
			w.Fixed(math.Float64bits(c.value))
		}
		if t.fold == foldSum || t.fold >= foldFirst {
			w.Fixed(math.Float64bits(c.fine))
		}
		if t.fold >= foldFirst {
			w.Int(c.time)
			w.Int(c.arrival)
		}
	}
	return w.B
}

// absorb merges into t an encoded table of these windows, or several that follow each other.
func (t *table) absorb(ctx context.Context, encoded []byte, w windows) error {
	r := wire.NewReader(encoded)
	if t.distinct && t.anySeries && t.fold <= foldBytes { // the keys are then most of the bytes
		t.keys.Data = slices.Grow(t.keys.Data, len(encoded))
	}
	for more := true; more; more = len(r.B) > 0 && r.Err() == nil {
		if err := t.absorbOne(ctx, r, w); err != nil {
			return err
		}
	}
	return replyError(r.Done())
}

func (t *table) absorbOne(ctx context.Context, r *wire.Reader, w windows) (err error) {
	ids := make([]int32, r.Count())
	for i := range ids {
		if ids[i], err = t.series(r.Bytes()); err != nil {
			return err
		}
		if err := yieldSometimes(ctx, i); err != nil {
			return err
		}
	}
	for i := range r.Count() {
		series, first, last := r.Uint(), r.Uint(), r.Uint()
		p := t.readPartial(r)
		if series >= uint64(len(ids)) || first > last || last >= uint64(w.count) || p.count < 1 || !w.has(slice{int16(first), int16(last)}) {
			r.Fail()
			break
		}
		s := slice{int16(first), int16(last)}
		err := cmp.Or(t.put(ids[series], s, p), yieldSometimes(ctx, i))
		if t.fold == foldValues && err == nil {
			err = t.readValues(r, t.latest[ids[series]], p.count-1)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// readValues adds some to a cell that has one.
func (t *table) readValues(r *wire.Reader, cell int32, count int64) error {
	if count > int64(len(r.B)/8) {
		r.Fail()
		return nil
	}
	if err := t.memory.Add(valueBytes * int(count)); err != nil {
		return err
	}
	t.cells[cell].count += count
	list := &t.values[t.details[cell].time]
	*list = slices.Grow(*list, int(count))
	for range count {
		*list = append(*list, math.Float64frombits(r.Fixed()))
	}
	return nil
}

// yieldSometimes is sched.Yield for turn i of a loop whose turns are short.
func yieldSometimes(ctx context.Context, i int) error {
	if i%256 != 0 {
		return nil
	}
	return sched.Yield(ctx)
}

func replyError(err error) error {
	if err != nil {
		return fmt.Errorf("read a log scan's reply: %w", err)
	}
	return nil
}

func (t *table) readPartial(r *wire.Reader) partial {
	p := partial{count: r.Int()}
	if t.fold != foldCount {
		p.value = math.Float64frombits(r.Fixed())
	}
	if t.fold == foldSum || t.fold >= foldFirst {
		p.fine = math.Float64frombits(r.Fixed())
	}
	if t.fold >= foldFirst {
		p.time = r.Int()
		p.arrival = r.Int()
	}
	return p
}

// each calls visit with every series and its cells in order of time.
func (t *table) each(visit func(key []byte, cells []cell) error) error {
	order := make([]int32, len(t.cells))
	for i := range order {
		order[i] = int32(i)
	}
	slices.SortFunc(order, func(a, b int32) int { return int(t.cells[a].series - t.cells[b].series) })
	var cells []cell
	for len(order) > 0 {
		series, room := t.cells[order[0]].series, cap(cells)
		for cells = cells[:0]; len(order) > 0 && t.cells[order[0]].series == series; order = order[1:] {
			cells = append(cells, t.cell(order[0]))
		}
		if err := t.memory.Add((cap(cells) - room) * int(unsafe.Sizeof(cell{}))); err != nil {
			return err
		}
		slices.SortFunc(cells, func(a, b cell) int { return cmp.Or(a.slice.order()-b.slice.order(), a.compare(&b.partial)) })
		if err := visit(t.keys.At(int(series)), cells); err != nil {
			return err
		}
	}
	return nil
}

// readLabels reads what Row.AppendSeries wrote.
func readLabels(key []byte) (labels.Labels, error) {
	var pairs []string
	r := wire.NewReader(key)
	for len(r.B) > 0 {
		pairs = append(pairs, r.Text(), r.Text())
	}
	return labels.FromStrings(pairs...), replyError(r.Done())
}
