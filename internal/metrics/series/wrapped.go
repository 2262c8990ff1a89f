package series

import (
	"bytes"
	"encoding/binary"
	"math"
	"slices"

	"pail/internal/base/wire"
)

// Two kinds of blob wrap a float or a histogram, as a value on its own:
//
//	disputed = kind, the value that counts
//	delta    = kind, the nanoseconds of its time past the millisecond, its length, value
//
// Package sources unwraps them, so no query meets one.

// Value is a float, or a histogram's blob.
type Value struct {
	F         float64
	Histogram []byte
}

// Wrapped is what a wrapping blob holds.
type Wrapped struct {
	Value
	// Delta says that the value is the change over an interval. Otherwise another was sent for its time.
	Delta bool
	Interval
}

// Interval is that of an OTLP delta, which ends in its point's millisecond.
type Interval struct {
	Nanos  uint64 // of the end, past the millisecond
	Length uint64 // in nanoseconds, or zero if the sender did not say
}

// AppendDelta appends the data of a delta's blob, given its value on its own.
func AppendDelta(dst []byte, i Interval, value []byte) []byte {
	return append(binary.AppendUvarint(binary.AppendUvarint(append(dst, deltaBlob), i.Nanos), i.Length), value...)
}

// Wraps reports whether b is disputed or a delta.
func (b Blob) Wraps() bool { return b.Data[0] == disputedBlob || b.Data[0] == deltaBlob }

// SharesTime reports whether a series keeps every distinct blob of this kind that has one time.
func SharesTime(data []byte) bool {
	return len(data) > 0 && (data[0] == exemplarBlob || data[0] == deltaBlob)
}

// Unwrap decodes a blob that Wraps. The histogram shares its memory.
func (b Blob) Unwrap() (w Wrapped, err error) {
	r := wire.Reader{B: b.Data}
	if w.Delta = r.Byte() == deltaBlob; w.Delta {
		w.Interval = Interval{r.Uint(), r.Uint()}
	}
	if len(r.B) == 0 || ValueLen(r.B) != len(r.B) {
		return Wrapped{}, wire.ErrMalformed
	}
	if head, n := binary.Uvarint(r.B); head&tagMask != blobTag {
		w.F = ReadFloat(&r)
	} else if w.Histogram = r.B[n:]; w.Histogram[0] != histogramBlob {
		r.Fail()
	}
	return w, r.Err()
}

// AddValue appends a point.
func (p *Points) AddValue(t int64, v Value) {
	if v.Histogram != nil {
		p.Blobs = append(p.Blobs, Blob{t, v.Histogram})
	} else {
		p.Floats = append(p.Floats, Float{T: t, F: v.F})
	}
}

// differ reports whether two floats for one time contradict each other. A staleness marker, which is a NaN, contradicts nothing.
func differ(a, b float64) bool {
	return a != b && !isMarker(a) && !isMarker(b) && (!math.IsNaN(a) || !math.IsNaN(b))
}

// sameHistogram ignores empty buckets and the hint about a reset, which depend on what the sender had sent before.
func sameHistogram(a, b []byte) bool {
	const kindAndHint = 2
	if a[0] != histogramBlob || b[0] != histogramBlob {
		return false
	}
	a, _ = withOneNaN(compacted(a))
	b, _ = withOneNaN(compacted(b))
	return bytes.Equal(a[min(kindAndHint, len(a)):], b[min(kindAndHint, len(b)):])
}

// compacted returns a histogram without its empty buckets, or as it is if it is not valid.
func compacted(histogram []byte) []byte {
	h, err := Blob{Data: histogram}.Histogram()
	if err != nil || h.Validate() != nil {
		return histogram
	}
	return AppendHistogram(nil, h.Compact(0))
}

// withOneNaN gives a histogram's sum, if that is NaN, the same bits as all others. JSON does not carry them, so a retry may have other ones.
func withOneNaN(histogram []byte) (_ []byte, hasNaN bool) {
	r := wire.Reader{B: histogram}
	_, _, _, _ = r.Byte(), r.Byte(), r.Int(), ReadFloat(&r) // its kind, hint, schema and count
	before := histogram[:len(histogram)-len(r.B)]
	if !math.IsNaN(ReadFloat(&r)) {
		return histogram, false
	}
	return append(AppendFloat(slices.Clone(before), math.NaN()), r.B...), true
}

// Distinct leaves out those deltas of one millisecond that differ from another only in the bits of a NaN.
func Distinct(deltas []Wrapped) []Wrapped {
	type content struct {
		Interval
		histogram string
	}
	seen := map[content]bool{}
	return slices.DeleteFunc(deltas, func(d Wrapped) bool {
		histogram, hasNaN := withOneNaN(d.Histogram)
		if !hasNaN && !math.IsNaN(d.F) {
			return false
		}
		c := content{d.Interval, string(histogram)}
		repeats := seen[c]
		seen[c] = true
		return repeats
	})
}

// Value returns the value that counts of a sample's blob. A damaged one is taken for a histogram, which its reader refuses.
func (b Blob) Value() Value {
	if b.Wraps() {
		if w, err := b.Unwrap(); err == nil {
			return w.Value
		}
	}
	return Value{Histogram: b.Data}
}

// dispute returns the data of a blob that holds whichever of two values counts.
func dispute(a, b Value) []byte {
	if order := bytes.Compare(b.Histogram, a.Histogram); order > 0 || order == 0 && beats(b.F, a.F) {
		a = b
	}
	return a.appendTo([]byte{disputedBlob})
}

// appendTo appends v as a value on its own.
func (v Value) appendTo(dst []byte) []byte {
	if v.Histogram != nil {
		return AppendBlob(dst, v.Histogram)
	}
	return AppendFloat(dst, v.F)
}
