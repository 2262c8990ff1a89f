package traces

import (
	"pail/internal/signal/pack"
	"pail/internal/traces/traceql"
)

// projection is the parts of a span that a scan reads from blocks. A nil one is all of it.
type projection struct {
	// fixed says which of the fixed columns are read, besides the head.
	fixed [fixedColumns]bool
	// keys are those of the span's own attributes.
	keys map[string]bool
	// allKeys adds the span's other attributes, but with empty texts for their values.
	allKeys bool
}

// projectionOf returns what is needed for some fields, with some more columns.
func projectionOf(fields []traceql.Field, more ...int) *projection {
	p := &projection{keys: map[string]bool{}}
	for _, f := range fields {
		ofSpan := f.Scope == traceql.SpanScope || f.Scope == traceql.Unscoped
		switch {
		case f.Intrinsic == traceql.Pairs:
			return nil
		case ofSpan && f.Intrinsic == traceql.Keys:
			p.allKeys = true
			more = append(more, orderColumn, otherAttributesColumn)
		case ofSpan && f.Intrinsic == traceql.Attribute:
			p.keys[f.Key] = true
			more = append(more, orderColumn, otherAttributesColumn)
		}
		more = append(more, columnOf(f))
	}
	for _, column := range more {
		p.fixed[column] = true
	}
	return p
}

// columnOf returns the column that has a field, if it is not among the span's own attributes. If none is needed, it returns one of the head.
func columnOf(f traceql.Field) int {
	switch f.Intrinsic {
	case traceql.SpanStatus:
		return statusColumn
	case traceql.StatusMessage:
		return statusMessageColumn
	case traceql.SpanKind:
		return kindColumn
	case traceql.SpanID:
		return spanColumn
	case traceql.ParentID:
		return parentColumn
	case traceql.InstrumentationName, traceql.InstrumentationVersion:
		return originColumn
	case traceql.EventName, traceql.EventTimeSinceStart, traceql.LinkTraceID, traceql.LinkSpanID:
		return restColumn
	case traceql.Attribute, traceql.Keys:
		if f.Scope == traceql.EventScope || f.Scope == traceql.LinkScope {
			return restColumn
		}
		if f.Scope != traceql.SpanScope && f != traceql.Service {
			return originColumn
		}
	}
	return serviceColumn
}

// columnsIn returns the columns to read of a block, in order, or nil for all.
func (p *projection) columnsIn(b *blockLayout) (columns []int) {
	if p == nil {
		return nil
	}
	for column, wanted := range p.fixed {
		forParent := p.fixed[parentColumn] && (column == spanColumn || column == parentBackColumn)
		if wanted || forParent || column < len(headColumns) {
			columns = append(columns, column)
		}
	}
	for i, a := range b.attributes {
		if p.keys[a.key] {
			columns = append(columns, fixedColumns+i)
		}
	}
	return columns
}

// rowReader returns what stands in for readRest in a row group that was fetched with a projection.
// The parts of a span that are not in it are left as they were.
func (r *groupReader) rowReader(p *projection) (func(row int, s *Span) error, error) {
	if p == nil {
		return r.readRest, nil
	}
	some := partReader{r, p, make([]bool, len(r.vectors))}
	for _, column := range p.columnsIn(r.layout)[len(headColumns):] {
		if err := r.decode(column, column+1); err != nil {
			return nil, err
		}
		some.has[column] = true
	}
	return some.read, nil
}

type partReader struct {
	*groupReader
	*projection
	has []bool // by column
}

func (r partReader) read(row int, s *Span) error {
	v := r.vectors
	if r.has[spanColumn] {
		s.ID = uint64(v[spanColumn].Ints[row])
	}
	if r.has[kindColumn] {
		s.Kind = int32(v[kindColumn].Ints[row])
	}
	if r.has[statusColumn] {
		s.Status = int32(v[statusColumn].Ints[row])
	}
	if r.has[statusMessageColumn] {
		s.statusMessage = v[statusMessageColumn].Bytes(row)
	}
	if r.has[restColumn] {
		s.rest = v[restColumn].Bytes(row)
	}
	if r.has[parentColumn] && !r.readParent(row, s) || r.has[originColumn] && !r.readOrigin(row, s) || r.has[orderColumn] && !r.readAttributes(row, s) {
		return r.disagreement(row)
	}
	return nil
}

// readAttributes is assemble for the wanted keys.
func (r partReader) readAttributes(row int, s *Span) (ok bool) {
	b := r.attributes[:0]
	other := pack.Message(r.vectors[otherAttributesColumn].Bytes(row))
	for _, column := range r.vectors[orderColumn].Bytes(row) {
		switch {
		case column == otherAttributesColumn && other.Next():
			pair := other.Bytes()
			if key, _ := cutField(pair); r.allKeys || r.keys[string(key)] {
				b = shorten(b, pair)
			}
		case column < fixedColumns || int(column) >= len(r.vectors):
			return false
		case r.has[column]:
			i, end := r.vectors[column].Row(row)
			if i == end {
				return false
			}
			b = r.layout.attributes[column-fixedColumns].appendPair(b, &r.vectors[column], i)
		case r.allKeys:
			b = appendText(append(b, r.layout.attributes[column-fixedColumns].shortKey...), nil)
		}
	}
	r.attributes, s.attributes = b, b
	return true
}
