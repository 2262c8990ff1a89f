package block

import (
	"cmp"
	"slices"

	"pail/internal/traces/span"
)

// WithOrigins adds what a judge needs to the columns of a read.
func WithOrigins(columns []int) []int {
	return slices.Compact(slices.Sorted(slices.Values(append([]int{ServiceColumn, OriginColumn}, columns...))))
}

// Hide follows StandOn, in a row group that was read WithOrigins.
func (r *GroupReader) Hide(judge *span.Judge) error {
	if err := cmp.Or(r.DecodeColumns(ServiceColumn, ServiceColumn+1), r.DecodeColumns(OriginColumn, OriginColumn+1)); err != nil {
		return err
	}
	var s span.Span
	for row := range r.Rows {
		s.Service = r.Vectors[ServiceColumn].Bytes(row)
		if !r.ReadOrigin(row, &s) {
			return r.Disagreement(row)
		}
		admitted, err := judge.Admits(&s.Origin)
		if err != nil {
			return err
		}
		r.hidden = append(r.hidden, !admitted)
	}
	return nil
}

// AddAdmitted adds the services that have an admitted resource in a part of the directory of origins.
func (d *Directory) AddAdmitted(services map[string]bool, j *span.Judge) error {
	for n := range d.Owners.Len() {
		o := span.Origin{Service: d.Owners.At(n)}
		first, end := d.List(o.Service)
		for place := 0; place < end-first && !services[string(o.Service)]; place++ {
			o.RawResource, _, _ = d.origin(o.Service, int64(place)) // a scan of the rows reports damage
			admitted, err := j.Admits(&o)
			if err != nil {
				return err
			}
			if admitted {
				services[string(o.Service)] = true
			}
		}
	}
	return nil
}
