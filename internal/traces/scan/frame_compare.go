package scan

import (
	"pail/internal/signal/pack"
	"pail/internal/traces/block"
	"pail/internal/traces/span"
	"pail/internal/traces/traceql"
)

// pairsReader returns by turns the names and the values that a row has in one or two columns.
type pairsReader func(row int) ([]traceql.Value, error)

// compare is measure for the function of that name. It counts each attribute by itself, so it takes a column at a time.
func (f *frame) compare(m *traceql.Metric, table *traceql.Table) error {
	sides, err := f.findSides(m)
	if err != nil {
		return err
	}
	count := func(read pairsReader, columns ...int) {
		if err == nil {
			err = f.countPairs(table, sides, read, columns)
		}
	}
	var one span.Span
	fields := span.NewFieldReader([]traceql.Field{{Intrinsic: traceql.Pairs}}, []traceql.Field{{Intrinsic: traceql.Pairs}}, f.charge)
	pairsOf := func(s span.Span) ([]traceql.Value, error) {
		values, err := fields.Read(&s)
		return values[0].Items, err
	}
	for _, field := range m.Grouped() {
		column := columnsOf(field, f.Layout)[0]
		reader := block.PartReader{GroupReader: f.GroupReader, Projection: nil, Has: make([]bool, len(f.Vectors))}
		reader.Has[column] = true
		count(func(row int) ([]traceql.Value, error) {
			reader.ReadSomeOfHead(row, &one)
			err := reader.Read(row, &one)
			return []traceql.Value{traceql.StringOf(field.String()), fields.Field(&one, &field)}, err
		}, column)
	}
	count(func(row int) ([]traceql.Value, error) {
		if one.Service = f.Vectors[block.ServiceColumn].Bytes(row); !f.ReadOrigin(row, &one) {
			return nil, f.Disagreement(row)
		}
		return pairsOf(span.Span{Origin: one.Origin})
	}, block.ServiceColumn, block.OriginColumn)
	count(func(row int) ([]traceql.Value, error) {
		f.Attributes = f.Attributes[:0]
		for other := pack.Message(f.Vectors[block.OtherAttributesColumn].Bytes(row)); other.Next(); {
			f.Attributes = span.Shorten(f.Attributes, other.Bytes())
		}
		return pairsOf(span.Span{Attributes: f.Attributes})
	}, block.OtherAttributesColumn)
	for i := range f.Layout.Attributes {
		v := &f.Vectors[block.FixedColumns+i]
		count(func(row int) ([]traceql.Value, error) {
			f.Attributes = f.Attributes[:0]
			if first, end := v.Row(row); first < end {
				f.Attributes = f.Layout.Attributes[i].AppendPair(f.Attributes, v, first)
			}
			return pairsOf(span.Span{Attributes: f.Attributes})
		}, block.FixedColumns+i)
	}
	return err
}

// findSides returns the side of each chosen row.
func (f *frame) findSides(m *traceql.Metric) ([]int32, error) {
	if err := f.need(block.StartColumn); err != nil {
		return nil, err
	}
	classes, err := f.test(m.Measured())
	if err != nil {
		return nil, err
	}
	f.measured = resized(f.measured, len(f.rows))
	for place, row := range f.rows {
		f.measured[place] = int32(m.SideOf(f.passing[classes[place]], uint64(f.Vectors[block.StartColumn].Ints[row])))
	}
	return f.measured, nil
}

// countPairs counts the chosen rows of each side by each of their pairs in some columns.
func (f *frame) countPairs(table *traceql.Table, sides []int32, read pairsReader, columns []int) error {
	if err := f.need(columns...); err != nil {
		return err
	}
	f.classes.reset(len(f.rows))
	f.classes.divide(sides, int(traceql.Sides))
	for _, column := range columns {
		f.divideByColumn(column)
	}
	f.subtotal.Reset(table, len(f.rows))
	defer f.subtotal.Release()
	f.ends = append(f.ends[:0], 0) // of each class's groups
	err := f.eachClass(func(place int) error {
		pairs, err := read(int(f.rows[place]))
		f.ends = append(f.ends, f.ends[len(f.ends)-1]+int32(len(pairs)/2))
		for ; len(pairs) > 1 && err == nil; pairs = pairs[2:] {
			err = f.subtotal.AddGroup([]traceql.Value{pairs[0], traceql.Side(sides[place]).Value(), pairs[1]})
		}
		return err
	})
	if err != nil {
		return err
	}
	for place, class := range f.classes.of {
		for group := f.ends[class]; group < f.ends[class+1]; group++ {
			f.subtotal.Add(group, uint64(f.Vectors[block.StartColumn].Ints[f.rows[place]]), 0)
		}
		if err := f.pace(int(f.ends[class+1] - f.ends[class])); err != nil {
			return err
		}
	}
	return f.subtotal.Flush()
}
