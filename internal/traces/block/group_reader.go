package block

import (
	"pail/internal/base/refusal"
	"pail/internal/columns"
	"pail/internal/signal/pack"
	"pail/internal/traces/span"
)

var GroupReaders pack.Pool[GroupReader]

// GroupReader turns the rows of a row group back into spans, whose bytes stay
// valid until it reads another. It decodes most columns only if they are needed.
type GroupReader struct {
	columns.Pages
	Layout     *Layout
	Origins    *Directory // needed by ReadRest
	Vectors    []columns.Vector
	hasRest    bool
	Attributes []byte
	// hidden is empty unless the scan is narrowed.
	hidden []bool
}

func (r *GroupReader) Release() {
	r.Pages, r.Layout, r.Origins = columns.Pages{}, nil, nil
	GroupReaders.Put(r)
}

func (r *GroupReader) start(b *Reader, pages columns.Pages) error {
	r.StandOn(b, pages)
	return r.DecodeColumns(0, len(HeadColumns))
}

// StandOn is start, but decodes no column.
func (r *GroupReader) StandOn(b *Reader, pages columns.Pages) {
	r.Pages, r.Layout, r.hasRest = pages, b.Layout, false
	r.hidden = r.hidden[:0]
	shrink(r.Vectors[:cap(r.Vectors)], b.Groups[pages.Group].Size)
	read := FixedColumns + len(b.Attributes) // all but HashColumn
	for r.Vectors = r.Vectors[:cap(r.Vectors)]; len(r.Vectors) < read; {
		r.Vectors = append(r.Vectors, columns.Vector{})
	}
	r.Vectors = r.Vectors[:read]
}

// shrink drops the strings of some vectors if they have room for far more than a row
// group's bytes. Each group could otherwise leave another column at its largest.
func shrink(vectors []columns.Vector, groupBytes int64) {
	var room int64
	for i := range vectors {
		room += int64(cap(vectors[i].Strings.Data))
	}
	if room <= 2*groupBytes+MinGroupBytes {
		return
	}
	for i := range vectors {
		vectors[i].Strings.Data = nil
	}
}

func (r *GroupReader) DecodeColumns(first, end int) error {
	for column := first; column < end; column++ {
		if err := r.Decode(column, &r.Vectors[column]); err != nil {
			return err
		}
	}
	return nil
}

// Tenant must be asked about every row that adds to an answer. One that is hidden from the scan has none.
func (r *GroupReader) Tenant(row int) []byte {
	if row < len(r.hidden) && r.hidden[row] {
		return nil
	}
	return r.Vectors[TenantColumn].Bytes(row)
}

// ReadHead sets the span's trace, service, name and times.
func (r *GroupReader) ReadHead(row int, s *span.Span) {
	v := r.Vectors
	copy(s.Trace[:], v[TraceColumn].Bytes(row))
	s.Service, s.Name = v[ServiceColumn].Bytes(row), v[NameColumn].Bytes(row)
	s.Start = uint64(v[StartColumn].Ints[row])
	s.End = s.Start + uint64(v[DurationColumn].Ints[row])
}

// ReadRest follows readHead, and sets all that it does not.
func (r *GroupReader) ReadRest(row int, s *span.Span) error {
	if !r.hasRest {
		if err := r.DecodeColumns(len(HeadColumns), len(r.Vectors)); err != nil {
			return err
		}
		r.hasRest = true
	}
	v := r.Vectors
	var ok bool
	r.Attributes, ok = assemble(r.Attributes[:0], r.Layout.Attributes, v, row)
	if !ok || !r.ReadOrigin(row, s) || !r.ReadParent(row, s) {
		return r.Disagreement(row)
	}
	s.ID = uint64(v[SpanColumn].Ints[row])
	s.Kind, s.Status, s.Flags = int32(v[KindColumn].Ints[row]), int32(v[StatusColumn].Ints[row]), uint32(v[flagsColumn].Ints[row])
	s.StatusMessage, s.Attributes, s.Rest = v[statusMessageColumn].Bytes(row), r.Attributes, v[RestColumn].Bytes(row)
	return nil
}

func (r *GroupReader) Disagreement(row int) error {
	return refusal.Damaged.Errorf("the columns of a block of spans disagree at row %d of group %d", row, r.Group)
}

func (r *GroupReader) ReadOrigin(row int, s *span.Span) (ok bool) {
	s.RawResource, s.RawScope, ok = r.Origins.origin(s.Service, r.Vectors[OriginColumn].Ints[row])
	return ok
}

func (r *GroupReader) ReadParent(row int, s *span.Span) (ok bool) {
	v := r.Vectors
	back := v[ParentBackColumn].Ints[row]
	if uint64(back) > uint64(row) {
		return false
	}
	s.Parent = 0
	if i, end := v[ParentColumn].Row(row); i < end {
		s.Parent = uint64(v[ParentColumn].Ints[i])
	} else if back > 0 {
		s.Parent = uint64(v[SpanColumn].Ints[row-int(back)])
	}
	return true
}
