package block

import (
	"pail/internal/signal/pack"
	"pail/internal/traces/proto"
	"pail/internal/traces/span"
	"pail/internal/traces/traceql"
)

// Projection is the parts of a span that a scan reads from blocks. A nil one is all of it.
type Projection struct {
	// fixed says which of the fixed columns are read, besides the head.
	fixed [FixedColumns]bool
	// keys are those of the span's own attributes.
	keys map[string]bool
	// allKeys adds the span's other attributes, but with empty texts for their values.
	allKeys bool
}

// ProjectionOf returns what is needed for some fields, with some more columns.
func ProjectionOf(fields []traceql.Field, more ...int) *Projection {
	p := &Projection{keys: map[string]bool{}}
	for _, f := range fields {
		ofSpan := f.Scope == traceql.SpanScope || f.Scope == traceql.Unscoped
		switch {
		case f.Intrinsic == traceql.Pairs:
			return nil
		case ofSpan && f.Intrinsic == traceql.Keys:
			p.allKeys = true
			more = append(more, OrderColumn, OtherAttributesColumn)
		case ofSpan && f.Intrinsic == traceql.Attribute:
			p.keys[f.Key] = true
			more = append(more, OrderColumn, OtherAttributesColumn)
		}
		more = append(more, ColumnOf(f))
	}
	for _, column := range more {
		p.fixed[column] = true
	}
	return p
}

// ColumnOf returns the column that has a field, if it is not among the span's own attributes. If none is needed, it returns one of the head.
func ColumnOf(f traceql.Field) int {
	switch f.Intrinsic {
	case traceql.SpanStatus:
		return StatusColumn
	case traceql.StatusMessage:
		return statusMessageColumn
	case traceql.SpanKind:
		return KindColumn
	case traceql.SpanID:
		return SpanColumn
	case traceql.ParentID:
		return ParentColumn
	case traceql.InstrumentationName, traceql.InstrumentationVersion:
		return OriginColumn
	case traceql.EventName, traceql.EventTimeSinceStart, traceql.LinkTraceID, traceql.LinkSpanID:
		return RestColumn
	case traceql.Attribute, traceql.Keys:
		if f.Scope == traceql.EventScope || f.Scope == traceql.LinkScope {
			return RestColumn
		}
		if f.Scope != traceql.SpanScope && f != traceql.Service {
			return OriginColumn
		}
	}
	return ServiceColumn
}

// SpanColumns returns all that a span is made from, which HashColumn is not among.
func (b *Layout) SpanColumns() []int {
	columns := make([]int, FixedColumns+len(b.Attributes))
	for i := range columns {
		columns[i] = i
	}
	return columns
}

// ColumnsIn returns the columns to read of a block, in order, or nil for all.
func (p *Projection) ColumnsIn(b *Layout) (columns []int) {
	if p == nil {
		return nil
	}
	for column, wanted := range p.fixed {
		forParent := p.fixed[ParentColumn] && (column == SpanColumn || column == ParentBackColumn)
		if wanted || forParent || column < len(HeadColumns) {
			columns = append(columns, column)
		}
	}
	for i, a := range b.Attributes {
		if p.keys[a.Key] {
			columns = append(columns, FixedColumns+i)
		}
	}
	return columns
}

// RowReader returns what stands in for ReadRest in a row group that was fetched with a projection.
// The parts of a span that are not in it are left as they were.
func (r *GroupReader) RowReader(p *Projection) (func(row int, s *span.Span) error, error) {
	if p == nil {
		return r.ReadRest, nil
	}
	some := PartReader{r, p, make([]bool, len(r.Vectors))}
	for _, column := range p.ColumnsIn(r.Layout)[len(HeadColumns):] {
		if err := r.DecodeColumns(column, column+1); err != nil {
			return nil, err
		}
		some.Has[column] = true
	}
	return some.Read, nil
}

// PartReader reads the parts of spans that are in a projection.
type PartReader struct {
	*GroupReader
	*Projection
	Has []bool // by column
}

func (r PartReader) Read(row int, s *span.Span) error {
	v := r.Vectors
	if r.Has[SpanColumn] {
		s.ID = uint64(v[SpanColumn].Ints[row])
	}
	if r.Has[KindColumn] {
		s.Kind = int32(v[KindColumn].Ints[row])
	}
	if r.Has[StatusColumn] {
		s.Status = int32(v[StatusColumn].Ints[row])
	}
	if r.Has[statusMessageColumn] {
		s.StatusMessage = v[statusMessageColumn].Bytes(row)
	}
	if r.Has[RestColumn] {
		s.Rest = v[RestColumn].Bytes(row)
	}
	if r.Has[ParentColumn] && !r.ReadParent(row, s) || r.Has[OriginColumn] && !r.ReadOrigin(row, s) || r.Has[OrderColumn] && !r.readAttributes(row, s) {
		return r.Disagreement(row)
	}
	return nil
}

// readAttributes is assemble for the wanted keys.
func (r PartReader) readAttributes(row int, s *span.Span) (ok bool) {
	b := r.Attributes[:0]
	other := pack.Message(r.Vectors[OtherAttributesColumn].Bytes(row))
	for _, column := range r.Vectors[OrderColumn].Bytes(row) {
		switch {
		case column == OtherAttributesColumn && other.Next():
			pair := other.Bytes()
			if key, _ := proto.CutField(pair); r.allKeys || r.keys[string(key)] {
				b = span.Shorten(b, pair)
			}
		case column < FixedColumns || int(column) >= len(r.Vectors):
			return false
		case r.Has[column]:
			i, end := r.Vectors[column].Row(row)
			if i == end {
				return false
			}
			b = r.Layout.Attributes[column-FixedColumns].AppendPair(b, &r.Vectors[column], i)
		case r.allKeys:
			b = span.AppendText(append(b, r.Layout.Attributes[column-FixedColumns].shortKey...), nil)
		}
	}
	r.Attributes, s.Attributes = b, b
	return true
}

// ReadSomeOfHead is readHead for the columns that r has.
func (r PartReader) ReadSomeOfHead(row int, s *span.Span) {
	v := r.Vectors
	if r.Has[TraceColumn] {
		copy(s.Trace[:], v[TraceColumn].Bytes(row))
	}
	if r.Has[ServiceColumn] {
		s.Service = v[ServiceColumn].Bytes(row)
	}
	if r.Has[NameColumn] {
		s.Name = v[NameColumn].Bytes(row)
	}
	if r.Has[StartColumn] {
		s.Start = uint64(v[StartColumn].Ints[row])
	}
	if r.Has[DurationColumn] {
		s.End = s.Start + uint64(v[DurationColumn].Ints[row])
	}
}
