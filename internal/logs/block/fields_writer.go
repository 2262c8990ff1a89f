package block

import (
	"bytes"
	"context"
	"encoding/binary"

	"pail/internal/base/wire"
	"pail/internal/columns"
	"pail/internal/logs/logql/pipeline"
	"pail/internal/signal/pack"
)

// fieldsDue is what a flush, which spends nothing on parsing, stores for a row group that has JSON. The first merge replaces it.
var fieldsDue = []byte{0}

// hasJSON looks only at how the lines begin. Missing some costs only speed.
func hasJSON(lines *columns.Strings) bool {
	for row := range lines.Len() {
		if line := lines.At(row); len(line) > 0 && line[0] == '{' {
			return true
		}
	}
	return false
}

// fieldsWriter makes the fields of one row group after another.
type fieldsWriter struct {
	reader pipeline.FieldReader
	names  columns.Interner
	fields []fieldWriter // by name
	// last has the numbers of the last line's names, which the next is likely to repeat.
	last   []int32
	states []byte // by row
	plain  []byte
}

// fieldWriter has the distinct values of one field, and a code for each row up to the last that has it.
type fieldWriter struct {
	values      columns.Interner
	codes       []byte
	rows, count int
	isLeftOut   bool
}

// isLarge says that storing the field would store much of its lines twice, as for an id, a time, or a message with numbers in it.
func (f *fieldWriter) isLarge() bool { return len(f.values.Data) > maxFieldBytes*f.count }

func (f *fieldWriter) add(row int, value string) {
	// A field whose values repeat has shown that long before this.
	const trialValues = 2048
	f.endRows(row)
	known := f.values.Len()
	code := uint64(f.values.Add([]byte(value))) + firstKnownValue
	if f.values.Len() > known {
		code = newValue
	}
	f.codes = binary.AppendUvarint(f.codes, code)
	f.rows++
	f.count++
	f.isLeftOut = f.count >= trialValues && 2*len(f.values.Data) >= 3*maxFieldBytes*f.count
}

func (f *fieldWriter) endRows(rows int) {
	for ; f.rows < rows; f.rows++ {
		f.codes = append(f.codes, noValue)
	}
}

// encode takes the rows in their stored order, and the entries of sharedColumn. It returns nothing if no line is an object.
func (w *fieldsWriter) encode(ctx context.Context, lines *columns.Strings, shared []byte) ([]byte, error) {
	if !hasJSON(lines) {
		return nil, nil
	}
	defer w.shrink()
	w.names.Reset()
	w.fields = w.fields[:0]
	w.last = w.last[:0]
	w.states = resized(w.states, lines.Len())
	for row := range w.states {
		var err error
		if w.states[row], err = w.addLine(ctx, row, lines.At(row)); err != nil {
			return nil, err
		}
	}
	if bytes.IndexByte(w.states, parsedRow) < 0 {
		return nil, nil
	}
	var out wire.Writer
	out.Bytes(pack.Compress(nil, w.states))
	out.Count(len(w.fields))
	for i := range w.fields {
		f, name := &w.fields[i], w.names.At(i)
		out.Bytes(name)
		// Shared metadata must override a field, but comes before it in a batch.
		if f.isLeftOut || f.isLarge() || bytes.Contains(shared, []byte(`"`+string(name)+`":`)) {
			out.Bytes(nil)
		} else {
			out.Bytes(w.compress(f, lines.Len()))
		}
	}
	return out.B, nil
}

// number sets last to the numbers of a line's names. It reports false if one can get none.
func (w *fieldsWriter) number(fields []pipeline.Label) bool {
	for i, l := range fields {
		if i < len(w.last) && string(w.names.At(int(w.last[i]))) == l.Name {
			continue
		}
		n := w.names.Find([]byte(l.Name))
		if n < 0 && (len(w.fields) == maxFields || len(l.Name) > maxNameBytes) {
			return false
		}
		if n < 0 {
			n = w.names.Add([]byte(l.Name))
			w.fields = resized(w.fields, int(n)+1)
			f := &w.fields[n]
			f.values.Reset()
			*f = fieldWriter{values: f.values, codes: f.codes[:0]}
		}
		w.last = resized(w.last, max(len(w.last), i+1))
		w.last[i] = n
	}
	return true
}

func (w *fieldsWriter) addLine(ctx context.Context, row int, line []byte) (state byte, err error) {
	if !pipeline.OpensObject(line) {
		return textRow, nil
	}
	fields, ok, err := w.reader.Fields(ctx, line)
	if !ok || !w.number(fields) {
		return unparsedRow, err
	}
	for i, l := range fields {
		if f := &w.fields[w.last[i]]; !f.isLeftOut && l.Value != "" {
			f.add(row, l.Value)
		}
	}
	return parsedRow, nil
}

func (w *fieldsWriter) compress(f *fieldWriter, rows int) []byte {
	f.endRows(rows)
	w.plain = binary.AppendUvarint(w.plain[:0], uint64(f.values.Len()))
	for i := range f.values.Len() {
		w.plain = binary.AppendUvarint(w.plain, uint64(len(f.values.At(i))))
	}
	lengths := len(w.plain)
	w.plain = append(append(w.plain, f.values.Data...), f.codes...)
	return pack.Fast.Compress(nil, w.plain, lengths, lengths+len(f.values.Data))
}

// shrink gives up the memory of one row group with many large fields.
func (w *fieldsWriter) shrink() {
	var held int64
	all := w.fields[:cap(w.fields)]
	for i := range all {
		held += all[i].values.Size() + int64(cap(all[i].codes))
	}
	if held > maxRawBytes {
		*w = fieldsWriter{}
	}
}

// fieldsOf returns those of c's row group, which is about to be copied.
func (w *fieldsWriter) fieldsOf(ctx context.Context, c *cursor, stored []byte) ([]byte, error) {
	if !bytes.Equal(stored, fieldsDue) {
		return stored, nil
	}
	if err := c.decoder.decode(lineColumn, sharedColumn); err != nil {
		return nil, err
	}
	return w.encode(ctx, &c.decoder.vectors[lineColumn].Strings, c.decoder.vectors[sharedColumn].Strings.Data)
}
