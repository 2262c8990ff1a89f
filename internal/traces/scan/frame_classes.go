package scan

import (
	"bytes"
	"cmp"
	"slices"

	"pail/internal/columns"
	"pail/internal/sched"
	"pail/internal/traces/block"
	"pail/internal/traces/span"
	"pail/internal/traces/traceql"
)

// columnsOf returns the columns of a block from which a field's value follows.
func columnsOf(f traceql.Field, b *block.Layout) (columns []int) {
	switch f.Intrinsic {
	case traceql.Name:
		return []int{block.NameColumn}
	case traceql.TraceID:
		return []int{block.TraceColumn}
	case traceql.SpanDuration:
		return []int{block.DurationColumn, block.StartColumn}
	case traceql.EventTimeSinceStart:
		return []int{block.RestColumn, block.StartColumn}
	case traceql.Pairs:
		columns = []int{block.ServiceColumn, block.OriginColumn, block.OtherAttributesColumn}
		for i := range b.Attributes {
			columns = append(columns, block.FixedColumns+i)
		}
		return columns
	case traceql.ParentID:
		return []int{block.SpanColumn, block.ParentBackColumn, block.ParentColumn}
	}
	if isAttribute := f.Intrinsic == traceql.Attribute || f.Intrinsic == traceql.Keys; isAttribute && (f.Scope == traceql.SpanScope || f.Scope == traceql.Unscoped) {
		columns = []int{block.OtherAttributesColumn, block.OrderColumn}
		for i, a := range b.Attributes {
			if f.Intrinsic == traceql.Attribute && a.Key == f.Key {
				columns = append(columns, block.FixedColumns+i)
			}
		}
		if f.Scope == traceql.SpanScope {
			return columns
		}
	}
	if column := block.ColumnOf(f); column != block.OriginColumn {
		return append(columns, column)
	}
	return append(columns, block.ServiceColumn, block.OriginColumn)
}

// classify returns the class of each chosen row, by some fields. It lends visit the values of each class, in the order of their numbers.
func (f *frame) classify(fields []traceql.Field, visit func(values []traceql.Value) error) ([]int32, error) {
	reader := block.PartReader{GroupReader: f.GroupReader, Projection: block.ProjectionOf(fields), Has: make([]bool, len(f.Vectors))}
	f.classes.reset(len(f.rows))
	for i, field := range fields {
		if slices.Contains(fields[:i], field) {
			continue
		}
		columns := columnsOf(field, f.Layout)
		if err := f.need(columns...); err != nil {
			return nil, err
		}
		for _, column := range columns {
			reader.Has[column] = true
		}
		f.divideBy(field, columns)
	}
	values := span.NewFieldReader(f.query.Fields, fields, f.charge)
	var span span.Span
	err := f.eachClass(func(place int) error {
		row := int(f.rows[place])
		reader.ReadSomeOfHead(row, &span)
		if err := reader.Read(row, &span); err != nil {
			return err
		}
		read, err := values.Read(&span)
		if err != nil {
			return err
		}
		return visit(read)
	})
	return f.classes.of, err
}

// eachClass visits the place, among the chosen rows, of the first of each class.
func (f *frame) eachClass(visit func(place int) error) (err error) {
	next := int32(0)
	for place := 0; int(next) < f.classes.count && err == nil; place++ {
		if f.classes.of[place] != next {
			continue
		}
		if next++; next%block.PieceRows == 0 {
			err = sched.Yield(f.ctx)
		}
		err = cmp.Or(err, visit(place))
	}
	f.tested += int(next)
	return err
}

// divideBy parts the rows that may differ in a field, which has these columns.
func (f *frame) divideBy(field traceql.Field, columns []int) {
	switch field.Intrinsic {
	case traceql.SpanDuration, traceql.SpanID, traceql.ParentID:
		f.classes.divideAll()
		return
	}
	if field.Scope == traceql.Unscoped && field.Intrinsic == traceql.Attribute && f.allHave(field.Key, columns) {
		columns = slices.DeleteFunc(columns, func(column int) bool { return column == block.ServiceColumn || column == block.OriginColumn })
	}
	holders := 0 // of an attribute of the span's
	for _, column := range columns {
		switch {
		case column == block.OrderColumn && field.Intrinsic == traceql.Attribute:
		case column == block.OtherAttributesColumn && field.Intrinsic == traceql.Attribute:
			if f.divideByOthers(field.Key) {
				holders++
			}
		case !f.block.Groups[f.group].Empty(column):
			f.divideByColumn(column)
			if column >= block.FixedColumns {
				holders++
			}
		}
	}
	if holders > 1 { // a span may repeat a key, and the first counts
		f.divideByColumn(block.OrderColumn)
	}
}

// allHave reports whether every row has a value in one of an attribute's columns, so that its resource's cannot show.
func (f *frame) allHave(key string, columns []int) bool {
	stored := &f.block.Groups[f.group]
	mayBeEmptyBefore := bytes.Contains(f.Vectors[block.OtherAttributesColumn].Strings.Data, []byte(key))
	return !mayBeEmptyBefore && slices.ContainsFunc(columns, func(column int) bool { return column >= block.FixedColumns && stored.Values(column) == f.Rows })
}

func (f *frame) divideByColumn(column int) {
	if f.classes.count == len(f.rows) {
		return
	}
	v := &f.Vectors[column]
	f.entries = resized(f.entries, len(f.rows))
	// First each row gets the place of its value plus one, or zero for none.
	for place, row := range f.rows {
		if len(v.Ends) == 0 {
			f.entries[place] = row + 1
		} else if first, end := v.Row(int(row)); first < end {
			f.entries[place] = int32(end)
		} else {
			f.entries[place] = 0
		}
	}
	count := v.Strings.Len()
	if len(v.Ints) > 0 {
		count = f.classes.numberInts(f.entries, v.Ints)
	} else if len(v.Index) > 0 {
		for place, value := range f.entries {
			if value > 0 {
				f.entries[place] = v.Index[value-1] + 1
			}
		}
	}
	f.classes.divide(f.entries, count+1)
}

// divideByOthers parts the rows by those of their attributes that have no column, if a key may be among them. It reports whether it may be in any.
func (f *frame) divideByOthers(key string) bool {
	v, text := &f.Vectors[block.OtherAttributesColumn], []byte(key)
	if len(v.Strings.Data) == 0 || !bytes.Contains(v.Strings.Data, text) {
		return false
	}
	mayHave := make([]bool, v.Strings.Len())
	for entry := range mayHave {
		mayHave[entry] = bytes.Contains(v.Strings.At(entry), text)
	}
	f.entries = resized(f.entries, len(f.rows))
	for place, row := range f.rows {
		f.entries[place] = 0
		if entry := v.Entry(int(row)); mayHave[entry] {
			f.entries[place] = int32(entry + 1)
		}
	}
	f.classes.divide(f.entries, len(mayHave)+1)
	return true
}

// classes divides some rows into ever more classes, which it numbers in the order of their first rows.
type classes struct {
	of    []int32 // each row
	count int

	dense     []int32 // a class plus one, by an earlier class and an entry
	numbering columns.Numbering
}

// reset puts so many rows in one class.
func (c *classes) reset(rows int) {
	c.of, c.count = resized(c.of, rows), min(rows, 1)
	clear(c.of)
}

// divideAll gives each row a class of its own.
func (c *classes) divideAll() {
	for row := range c.of {
		c.of[row] = int32(row)
	}
	c.count = len(c.of)
}

// divide parts the rows whose entries differ. Those are below a bound.
func (c *classes) divide(entries []int32, bound int) {
	count := int32(0)
	if pairs := c.count * bound; pairs <= 4*len(c.of) {
		c.dense = resized(c.dense, pairs)
		clear(c.dense)
		for row, entry := range entries {
			class := &c.dense[int(c.of[row])*bound+int(entry)]
			if *class == 0 {
				count++
				*class = count
			}
			c.of[row] = *class - 1
		}
	} else {
		c.numbering.Reset(len(c.of))
		for row, entry := range entries {
			c.of[row] = c.numbering.Add(uint64(c.of[row])<<32|uint64(entry), count)
			count = max(count, c.of[row]+1)
		}
	}
	c.count = int(count)
}

// numberInts replaces each entry, which is zero or a place in ints plus one, by one that is the same for equal integers. It returns the greatest.
func (c *classes) numberInts(entries []int32, ints []int64) int {
	least, greatest := slices.Min(ints), slices.Max(ints)
	isNarrow := uint64(greatest-least) < uint64(len(entries))
	if !isNarrow {
		c.numbering.Reset(len(entries))
	}
	for row, place := range entries {
		switch {
		case place == 0:
		case isNarrow:
			entries[row] = int32(ints[place-1]-least) + 1
		default:
			entries[row] = c.numbering.Add(uint64(ints[place-1]), int32(c.numbering.Len())) + 1
		}
	}
	if isNarrow {
		return int(greatest-least) + 1
	}
	return c.numbering.Len()
}
