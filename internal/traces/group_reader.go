package traces

import (
	"pail/internal/base/refusal"
	"pail/internal/columns"
	"pail/internal/signal/pack"
)

var groupReaders pack.Pool[groupReader]

// groupReader turns the rows of a row group back into spans, whose bytes stay
// valid until it reads another. It decodes most columns only if they are needed.
type groupReader struct {
	columns.Pages
	layout     *blockLayout
	origins    *directory // needed by readRest
	vectors    []columns.Vector
	hasRest    bool
	attributes []byte
	// hidden is empty unless the scan is narrowed.
	hidden []bool
}

func (r *groupReader) release() {
	r.Pages, r.layout, r.origins = columns.Pages{}, nil, nil
	groupReaders.Put(r)
}

func (r *groupReader) start(b *block, pages columns.Pages) error {
	r.standOn(b, pages)
	return r.decode(0, len(headColumns))
}

// standOn is start, but decodes no column.
func (r *groupReader) standOn(b *block, pages columns.Pages) {
	r.Pages, r.layout, r.hasRest = pages, b.blockLayout, false
	r.hidden = r.hidden[:0]
	shrink(r.vectors[:cap(r.vectors)], b.Groups[pages.Group].Size)
	read := fixedColumns + len(b.attributes) // all but hashColumn
	for r.vectors = r.vectors[:cap(r.vectors)]; len(r.vectors) < read; {
		r.vectors = append(r.vectors, columns.Vector{})
	}
	r.vectors = r.vectors[:read]
}

// shrink drops the strings of some vectors if they have room for far more than a row
// group's bytes. Each group could otherwise leave another column at its largest.
func shrink(vectors []columns.Vector, groupBytes int64) {
	var room int64
	for i := range vectors {
		room += int64(cap(vectors[i].Strings.Data))
	}
	if room <= 2*groupBytes+minGroupBytes {
		return
	}
	for i := range vectors {
		vectors[i].Strings.Data = nil
	}
}

func (r *groupReader) decode(first, end int) error {
	for column := first; column < end; column++ {
		if err := r.Decode(column, &r.vectors[column]); err != nil {
			return err
		}
	}
	return nil
}

// tenant must be asked about every row that adds to an answer. One that is hidden from the scan has none.
func (r *groupReader) tenant(row int) []byte {
	if row < len(r.hidden) && r.hidden[row] {
		return nil
	}
	return r.vectors[tenantColumn].Bytes(row)
}

// readHead sets the span's trace, service, name and times.
func (r *groupReader) readHead(row int, s *Span) {
	v := r.vectors
	copy(s.Trace[:], v[traceColumn].Bytes(row))
	s.Service, s.Name = v[serviceColumn].Bytes(row), v[nameColumn].Bytes(row)
	s.Start = uint64(v[startColumn].Ints[row])
	s.End = s.Start + uint64(v[durationColumn].Ints[row])
}

// readRest follows readHead, and sets all that it does not.
func (r *groupReader) readRest(row int, s *Span) error {
	if !r.hasRest {
		if err := r.decode(len(headColumns), len(r.vectors)); err != nil {
			return err
		}
		r.hasRest = true
	}
	v := r.vectors
	var ok bool
	r.attributes, ok = assemble(r.attributes[:0], r.layout.attributes, v, row)
	if !ok || !r.readOrigin(row, s) || !r.readParent(row, s) {
		return r.disagreement(row)
	}
	s.ID = uint64(v[spanColumn].Ints[row])
	s.Kind, s.Status, s.Flags = int32(v[kindColumn].Ints[row]), int32(v[statusColumn].Ints[row]), uint32(v[flagsColumn].Ints[row])
	s.statusMessage, s.attributes, s.rest = v[statusMessageColumn].Bytes(row), r.attributes, v[restColumn].Bytes(row)
	return nil
}

func (r *groupReader) disagreement(row int) error {
	return refusal.Damaged.Errorf("the columns of a block of spans disagree at row %d of group %d", row, r.Group)
}

func (r *groupReader) readOrigin(row int, s *Span) (ok bool) {
	s.resource, s.scope, ok = r.origins.origin(s.Service, r.vectors[originColumn].Ints[row])
	return ok
}

func (r *groupReader) readParent(row int, s *Span) (ok bool) {
	v := r.vectors
	back := v[parentBackColumn].Ints[row]
	if uint64(back) > uint64(row) {
		return false
	}
	s.Parent = 0
	if i, end := v[parentColumn].Row(row); i < end {
		s.Parent = uint64(v[parentColumn].Ints[i])
	} else if back > 0 {
		s.Parent = uint64(v[spanColumn].Ints[row-int(back)])
	}
	return true
}
