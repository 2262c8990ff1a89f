package series

import (
	"cmp"
	"slices"

	"pail/internal/base/wire"
)

// Delta is an OTLP delta of a series that package sources has read. Those that end in one millisecond are one sample, their sum.
type Delta struct {
	T int64
	// Length is that of its interval in milliseconds, or zero.
	Length float64
	// Part is the sum of those of its millisecond that are as long, and which share it. It is nil if that is the whole sample.
	Part *Value
}

// Shares reports whether two deltas have one value, their sum.
func (d Delta) Shares(o Delta) bool { return d.T == o.T && d.Part == o.Part }

// SortDeltas orders them by their ends, and then by their lengths.
func SortDeltas(deltas []Delta) {
	slices.SortStableFunc(deltas, func(a, b Delta) int { return cmp.Or(cmp.Compare(a.T, b.T), cmp.Compare(a.Length, b.Length)) })
}

// FirstDelta returns the index of the first of some ordered deltas that ends at a time or later.
func FirstDelta(deltas []Delta, t int64) int {
	at, _ := slices.BinarySearchFunc(deltas, t, func(d Delta, t int64) int { return cmp.Compare(d.T, t) })
	return at
}

// WriteDeltas appends ordered deltas as points: a float for each length, and a blob for each part, whose interval counts its deltas.
func (c *Codec) WriteDeltas(w *wire.Writer, deltas []Delta) {
	p := Points{Floats: make([]Float, len(deltas))}
	first := 0
	for i, d := range deltas {
		p.Floats[i] = Float{T: d.T, F: d.Length}
		if i+1 < len(deltas) && d.Shares(deltas[i+1]) {
			continue
		}
		if d.Part != nil {
			p.Blobs = append(p.Blobs, Blob{d.T, d.Part.appendTo(AppendDelta(nil, Interval{Length: uint64(i + 1 - first)}, nil))})
		}
		first = i + 1
	}
	c.Write(w, p)
}

// ReadDeltas appends what WriteDeltas wrote.
func (c *Codec) ReadDeltas(dst []Delta, written []byte) ([]Delta, error) {
	var p Points
	if err := c.Read(written, &p); err != nil {
		return nil, err
	}
	part := new(Wrapped)
	for _, f := range p.Floats {
		if part.Length == 0 && len(p.Blobs) > 0 && p.Blobs[0].T == f.T {
			next, err := p.Blobs[0].Unwrap()
			if err != nil {
				return nil, err
			}
			part, p.Blobs = &next, p.Blobs[1:]
		}
		d := Delta{T: f.T, Length: f.F}
		if part.Length > 0 {
			d.Part = &part.Value
			part.Length--
		}
		dst = append(dst, d)
	}
	return dst, nil
}
