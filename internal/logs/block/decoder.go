package block

import (
	"encoding/binary"
	"slices"

	"github.com/buger/jsonparser"
	"github.com/prometheus/prometheus/model/labels"

	"pail/internal/base/refusal"
	"pail/internal/columns"
	"pail/internal/logs/group"
	"pail/internal/logs/logql"
	"pail/internal/signal/pack"
)

// Decoder turns the columns of one row group at a time back into groups, in
// memory that it reuses.
type Decoder struct {
	file    *File
	pages   *columns.Pages
	vectors []columns.Vector
	decoded []bool
	// maxBytes is how much room for strings trim leaves the vectors.
	maxBytes int64

	// The parts of a row that batches get.
	lines, shared bool
	metadata      []int // columns
	parsed        bool
	// fields are in the vectors after the block's own. plain is a buffer for them.
	fields *fields
	plain  []byte

	// sharedPairs holds the entries of sharedColumn that have been parsed, and
	// sharedOf says where each lies.
	sharedPairs []logql.Pair
	sharedOf    []sharedEntry
	builder     labels.ScratchBuilder

	batch               logql.Batch
	rows, divided, ends []int32
	kinds               []int32 // by row
	kindPairs           []logql.Pair
}

var decoders pack.Pool[Decoder]

// sharedEntry is what is known of one entry of sharedColumn.
type sharedEntry struct {
	first, end int32
	// labels holds all those of the entry's instance of stream, if that is set.
	stream *indexedStream
	labels labels.Labels
}

func resized[T any](s []T, n int) []T {
	if cap(s) < n {
		return append(s[:cap(s)], make([]T, n-cap(s))...)[:n]
	}
	return s[:n]
}

// shrink gives up the memory of the vectors of metadata once it is far more than
// one row group needs. Else each would stay as large as it was in its largest.
func shrink(vectors []columns.Vector) {
	if len(vectors) < otherNamesColumn {
		return
	}
	metadata := vectors[otherNamesColumn:]
	held := 0
	for i := range metadata {
		held += cap(metadata[i].Strings.Data)
	}
	if held > 2*maxRawBytes {
		clear(metadata)
	}
}

// trim gives up the vectors if they have grown past maxBytes, and all that points into them.
func (d *Decoder) trim() {
	vectors := d.vectors[:cap(d.vectors)]
	var held int64
	for i := range vectors {
		held += int64(cap(vectors[i].Strings.Data))
	}
	if held > d.maxBytes {
		*d = Decoder{maxBytes: d.maxBytes}
	}
}

// begin moves to a row group, of which nothing is decoded yet.
func (d *Decoder) begin(f *File, pages *columns.Pages) {
	d.file, d.pages = f, pages
	d.fields = nil
	shrink(d.vectors)
	d.vectors, d.decoded = resized(d.vectors, len(f.names)), resized(d.decoded, len(f.names))
	clear(d.decoded)
}

// release drops the references that d has to a block.
func (d *Decoder) release() {
	d.file = nil
	d.pages = nil
	d.fields = nil
	clear(d.sharedOf[:cap(d.sharedOf)])
}

func (d *Decoder) isEmpty(column int) bool { return d.file.file.Groups[d.pages.Group].Empty(column) }

func (d *Decoder) damaged(column int) error {
	return refusal.Damaged.Errorf("column %s of row group %d of a log block is malformed", d.file.file.Columns[column].Name, d.pages.Group)
}

// decode decodes those of some columns that have not been.
func (d *Decoder) decode(wanted ...int) error {
	for _, column := range wanted {
		if d.decoded[column] {
			continue
		}
		v := &d.vectors[column]
		if err := d.pages.Decode(column, v); err != nil {
			return err
		}
		d.decoded[column] = true
		if hasIndex := len(v.Index) > 0; column == lineColumn && hasIndex || column == groupColumn && !hasIndex {
			return d.damaged(column)
		}
		if column == sharedColumn {
			d.sharedPairs, d.sharedOf = d.sharedPairs[:0], resized(d.sharedOf, v.Strings.Len())
			clear(d.sharedOf)
		}
	}
	return nil
}

// prepare decodes the columns that were read, for batches that have all of them.
func (d *Decoder) prepare(read []int) error {
	d.lines, d.shared, d.metadata = false, false, d.metadata[:0]
	d.parsed = false
	for _, column := range read {
		if d.isEmpty(column) && column > lineColumn {
			continue
		}
		if err := d.decode(column); err != nil {
			return err
		}
		d.lines, d.shared = d.lines || column == lineColumn, d.shared || column == sharedColumn
		if column >= otherValuesColumn {
			d.metadata = append(d.metadata, column)
		}
		if column == otherValuesColumn && (!d.decoded[otherNamesColumn] || d.vectors[otherNamesColumn].Len() != d.vectors[column].Len()) {
			return d.damaged(column)
		}
	}
	return nil
}

// divide sorts some rows of one run by their groups.
// It returns the number of groups, whose rows rowsOf then returns.
func (d *Decoder) divide(rows []int32) (groups int) {
	return d.divideBy(d.vectors[groupColumn].Index, rows)
}

// divideBy is divide for any small numbers that the rows have.
func (d *Decoder) divideBy(index, rows []int32) int {
	if len(rows) == 0 {
		return 0
	}
	lo, hi := index[rows[0]], index[rows[0]]
	for _, row := range rows {
		lo, hi = min(lo, index[row]), max(hi, index[row])
	}
	// ends holds the size of each group, then its start, and at last its end.
	ends := resized(d.ends, int(hi-lo)+2)
	clear(ends)
	for _, row := range rows {
		ends[index[row]-lo+1]++
	}
	start := int32(0)
	for i, size := range ends {
		ends[i], start = start, start+size
	}
	d.divided = resized(d.divided, len(rows))
	for _, row := range rows {
		end := &ends[index[row]-lo+1]
		d.divided[*end] = row
		*end++
	}
	d.ends = slices.Compact(ends)
	return len(d.ends) - 1
}

func (d *Decoder) rowsOf(group int) []int32 { return d.divided[d.ends[group]:d.ends[group+1]] }

// entryOf returns which entry of groupColumn a group has.
func (d *Decoder) entryOf(group int) int {
	return d.vectors[groupColumn].Entry(int(d.rowsOf(group)[0]))
}

// header describes some rows of one group of a run.
func (d *Decoder) header(s *Stream, r *run, rows []int32) (h group.Header, err error) {
	encoded, times := d.vectors[groupColumn].Bytes(int(rows[0])), d.vectors[timeColumn].Ints
	if len(encoded) != idBytes || len(rows) > group.MaxRows {
		return h, d.damaged(groupColumn)
	}
	h.ID = readID(s.Service, encoded)
	minTime, maxTime := times[rows[0]], times[rows[0]]
	for _, row := range rows {
		minTime, maxTime = min(minTime, times[row]), max(maxTime, times[row])
	}
	if h.MinTime, h.MaxTime, h.Rows = minTime, maxTime, len(rows); minTime < r.minTime || maxTime > r.maxTime {
		return h, d.damaged(timeColumn)
	}
	return h, nil
}

// readID reads a value of groupColumn, which has idBytes.
func readID(service uint32, encoded []byte) group.ID {
	return group.ID{Key: uint64(service)<<32 | uint64(binary.BigEndian.Uint32(encoded)), Serial: binary.BigEndian.Uint64(encoded[4:])}
}

// sharedAt returns the shared metadata of a row.
func (d *Decoder) sharedAt(row int) ([]logql.Pair, error) {
	v := &d.vectors[sharedColumn]
	place := &d.sharedOf[v.Entry(row)]
	if place.end == 0 {
		first := len(d.sharedPairs)
		err := jsonparser.ObjectEach(v.Bytes(row), func(name, value []byte, _ jsonparser.ValueType, _ int) (err error) {
			value, err = jsonparser.Unescape(value, nil)
			d.sharedPairs = append(d.sharedPairs, logql.Pair{Name: name, Value: value})
			return err
		})
		if err != nil {
			return nil, d.damaged(sharedColumn)
		}
		place.first, place.end = int32(first), int32(len(d.sharedPairs))
	}
	return d.sharedPairs[place.first:place.end], nil
}

// gather makes a batch, without its Stream, of some rows of one group.
func (d *Decoder) gather(rows []int32) (b *logql.Batch, err error) {
	b = &d.batch
	b.Shared, b.Times, b.Lines, b.Pairs, b.Ends = nil, resized(b.Times, len(rows)), b.Lines[:0], b.Pairs[:0], b.Ends[:0]
	b.Parsed = d.parsed
	times, lines := d.vectors[timeColumn].Ints, &d.vectors[lineColumn].Strings
	for i, row := range rows {
		b.Times[i] = times[row]
	}
	if d.lines {
		for _, row := range rows {
			b.Lines = append(b.Lines, lines.At(int(row)))
		}
	}
	if len(d.metadata) > 0 {
		for _, row := range rows {
			b.Pairs = d.appendPairs(b.Pairs, d.metadata, int(row))
			b.Ends = append(b.Ends, int32(len(b.Pairs)))
		}
	}
	if d.shared {
		b.Shared, err = d.sharedAt(int(rows[0]))
	}
	return b, err
}

func (d *Decoder) appendPairs(pairs []logql.Pair, metadata []int, row int) []logql.Pair {
	for _, column := range metadata {
		v := &d.vectors[column]
		for i, end := v.Row(row); i < end; i++ {
			var name []byte
			switch own := len(d.file.names); {
			case column >= own:
				name = d.fields.names[column-own]
			case column == otherValuesColumn:
				name = d.vectors[otherNamesColumn].Bytes(i)
			default:
				name = d.file.names[column]
			}
			pairs = append(pairs, logql.Pair{Name: name, Value: v.Bytes(i)})
		}
	}
	return pairs
}

// appendRange appends the rows from first up to end.
func appendRange(rows []int32, first, end int) []int32 {
	start := len(rows)
	rows = resized(rows, start+end-first)
	for i := range rows[start:] {
		rows[start+i] = int32(first + i)
	}
	return rows
}
