package block

import (
	"bytes"
	"cmp"
	"context"
	"encoding/binary"
	"fmt"
	"slices"

	"pail/internal/base/refusal"
	"pail/internal/base/wire"
	"pail/internal/columns"
	"pail/internal/signal"
	"pail/internal/signal/pack"
)

// Beside its filters, a row group that a merge has written keeps what the json stage finds in its lines, a column for each field.
// A metric query then gets the few fields that it reads as if they were metadata, and neither fetches nor parses the lines.
//
// They begin with a byte for each row, its state.
// Then come all the names that the parsed rows have, each with its column, or with nothing if that was left out.
// A column is compressed by itself, and has the number of distinct values, their lengths, their bytes, and a code for each row.
const (
	maxFields = 128
	// maxFieldBytes bounds the distinct values of a field, for each row that has it.
	maxFieldBytes = 16

	noValue         = 0
	newValue        = 1
	firstKnownValue = 2
)

// The states of a row. Only the first has fields, and the others go through the json stage.
const (
	parsedRow = iota
	// unparsedRow is an object that the stage fails on, or that is too long, or has a name too many.
	unparsedRow
	// textRow is no object, so the stage gives the same without its line. A stack trace among JSON then costs little.
	textRow
)

// fields is the part of those of a row group that a query needs.
type fields struct {
	states []byte // by row
	names  [][]byte
	stored [][]byte // by name
}

func (x *directory) hasFields(rowGroup int) bool {
	return x.filters[fieldsKind] != nil && x.filters[fieldsKind][rowGroup].Length > int64(len(fieldsDue))
}

// HasFields reports whether the query can use the fields of some runs, provided that the doubts are found.
func (f *Fetched) HasFields() bool {
	return (f.query.TakesFields || f.query.testsFields()) && slices.ContainsFunc(f.runs, func(r fetchedRun) bool { return f.file.hasFields(r.rowGroup) })
}

// openFields returns nil if a name that q needs was left out.
func openFields(stored []byte, rows int, q *Query) (*fields, error) {
	var found fields
	r := wire.NewReader(stored)
	states := r.Bytes()
	for range r.Count() {
		name, column := r.Bytes(), r.Bytes()
		if !q.needsField(string(name)) {
			continue
		}
		if len(column) == 0 && r.Err() == nil {
			return nil, nil
		}
		found.names = append(found.names, name)
		found.stored = append(found.stored, column)
	}
	var err error
	if found.states, err = pack.Decompress(nil, states, rows); err == nil && len(found.states) != rows {
		err = wire.ErrMalformed
	}
	if err := cmp.Or(r.Done(), err); err != nil {
		return nil, damagedFields(err)
	}
	return &found, nil
}

func damagedFields(err error) error {
	return refusal.Damaged.Errorf("decode the fields of a log block: %w", err)
}

// readFields gives them to the runs that can use them. It changes nothing else.
func (f *Fetched) readFields(ctx context.Context) error {
	if !f.HasFields() {
		return nil
	}
	var takers []*fetchedRun
	var spans []signal.Span
	for i := range f.runs {
		if r := &f.runs[i]; !r.known && f.file.hasFields(r.rowGroup) && r.compared && (!f.query.TakesFields || f.file.takesBulk(f.query, r)) {
			takers = append(takers, r)
			spans = append(spans, f.file.filters[fieldsKind][r.rowGroup])
		}
	}
	stored, err := f.file.file.Block.Read(ctx, slices.Compact(spans)...)
	if err != nil {
		return fmt.Errorf("read the fields of a log block: %w", err)
	}
	for i, r := range takers {
		if i > 0 && takers[i-1].rowGroup == r.rowGroup {
			r.fields = takers[i-1].fields
			continue
		}
		if r.fields, err = openFields(stored[0], f.file.file.Groups[r.rowGroup].Rows, f.query); err != nil {
			return err
		}
		stored = stored[1:]
	}
	return nil
}

// needsLines may turn true as doubts are found.
func (f *Fetched) needsLines(r *fetchedRun) bool {
	return !f.query.TakesFields || r.fields == nil || f.query.LinesBesideFields || len(f.query.Contains)+len(r.doubts) > 0 ||
		bytes.IndexByte(r.fields.states[r.first:r.end], unparsedRow) >= 0
}

func withoutLines(read []int) []int {
	return slices.DeleteFunc(slices.Clone(read), func(column int) bool { return column == lineColumn })
}

// batchColumns leaves out groupColumn, which a bulk does not need.
func (f *Fetched) batchColumns(withLines bool) []int {
	if withLines {
		return f.columns[1:]
	}
	return withoutLines(f.columns[1:])
}

// handOverParsed returns those of some rows that it leaves to the plain way: those without fields, and the doubts.
func (f Fetched) handOverParsed(d *Decoder, r *fetchedRun, rows []int32, to Receiver) (left []int32, err error) {
	sure, left := r.withoutDoubts(rows)
	sure = slices.DeleteFunc(sure, func(row int32) bool {
		if r.fields.states[row] == parsedRow {
			return false
		}
		left = append(left, row)
		return true
	})
	slices.Sort(left)
	if len(sure) == 0 {
		return left, nil
	}
	if err := cmp.Or(d.prepare(f.batchColumns(f.query.LinesBesideFields)), d.addFields(r.fields)); err != nil {
		return nil, err
	}
	return left, d.eachKind(f.query, r, d.inWindow(f.query, r, sure), to.Single)
}

// addFields follows prepare. The fields come first in a row's metadata, which so overrides them.
func (d *Decoder) addFields(f *fields) error {
	for i := range f.names {
		d.metadata = slices.Insert(d.metadata, 0, len(d.file.names)+i)
	}
	d.parsed = true
	return d.decodeFields(f)
}

// decodeFields makes them columns after the block's own, unless they are.
func (d *Decoder) decodeFields(f *fields) error {
	if d.fields == f {
		return nil
	}
	first := len(d.file.names)
	d.vectors = resized(d.vectors, first+len(f.names))
	for i, stored := range f.stored {
		if err := d.decodeField(stored, &d.vectors[first+i]); err != nil {
			return damagedFields(err)
		}
	}
	d.fields = f
	return nil
}

func (d *Decoder) decodeField(stored []byte, v *columns.Vector) (err error) {
	const mostForRow = maxFieldBytes + 2*binary.MaxVarintLen32
	rows := d.pages.Rows
	if d.plain, err = pack.Decompress(d.plain[:0], stored, mostForRow*(rows+1)); err != nil {
		return err
	}
	v.Reset()
	r := wire.NewReader(d.plain)
	v.Strings.Offsets = append(v.Strings.Offsets, 0)
	size := 0
	for range r.Count() {
		size += int(min(r.Uint(), uint64(len(d.plain))))
		v.Strings.Offsets = append(v.Strings.Offsets, uint32(size))
	}
	if size > len(r.B) {
		return wire.ErrMalformed
	}
	v.Strings.Data = append(v.Strings.Data, r.B[:size]...)
	if r.Err() != nil || !decodeCodes(r.B[size:], rows, v) {
		return wire.ErrMalformed
	}
	return nil
}

func decodeCodes(codes []byte, rows int, v *columns.Vector) (ok bool) {
	v.Ends = resized(v.Ends, rows)
	v.Index = resized(v.Index, rows)
	values, known := int32(0), uint64(0)
	for row := range v.Ends {
		code, n := binary.Uvarint(codes)
		if n <= 0 || code >= firstKnownValue+known {
			return false
		}
		codes = codes[n:]
		if code == newValue {
			code = firstKnownValue + known
			known++
		}
		if code != noValue {
			v.Index[values] = int32(code - firstKnownValue)
			values++
		}
		v.Ends[row] = values
	}
	v.Index = v.Index[:values]
	return len(codes) == 0 && known == uint64(v.Strings.Len())
}
