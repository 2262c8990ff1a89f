package series

import (
	"encoding/binary"
	"math"

	"github.com/prometheus/prometheus/model/exemplar"
	"github.com/prometheus/prometheus/model/histogram"
	"github.com/prometheus/prometheus/model/labels"

	"pail/internal/base/wire"
)

// A value on its own is a varint whose low bits say what it is.
const (
	wholeTag = iota // the rest of the varint is the number
	floatTag        // eight bytes follow
	blobTag         // the rest of the varint is the length of the bytes that follow
	tagBits  = 2
	tagMask  = 1<<tagBits - 1
)

// SameValue is a byte that begins no value, so a list of values can use it for the one before.
const SameValue = tagMask

// MaxFloatLen is the most that AppendFloat appends.
const MaxFloatLen = 9

// A blob begins with its kind.
const (
	histogramBlob = iota + 1
	exemplarBlob
	disputedBlob
	deltaBlob
)

// AppendFloat appends a float as a value on its own.
func AppendFloat(dst []byte, f float64) []byte {
	if f >= 0 && f < 1<<53 && math.Float64bits(float64(int64(f))) == math.Float64bits(f) {
		return binary.AppendUvarint(dst, uint64(int64(f))<<tagBits+wholeTag)
	}
	return binary.LittleEndian.AppendUint64(append(dst, floatTag), math.Float64bits(f))
}

// AppendBlob appends a blob's data as a value on its own.
func AppendBlob(dst, data []byte) []byte {
	return append(binary.AppendUvarint(dst, uint64(len(data))<<tagBits|blobTag), data...)
}

// ValueLen returns the length of the value at the start of b, or 0 if there is none.
func ValueLen(b []byte) int {
	head, n := binary.Uvarint(b)
	if n <= 0 {
		return 0
	}
	switch size, left := head>>tagBits, uint64(len(b)-n); head & tagMask {
	case wholeTag:
		return n
	case floatTag:
		if left >= 8 {
			return n + 8
		}
	case blobTag:
		if size > 0 && size <= left {
			return n + int(size)
		}
	}
	return 0
}

// Add appends a point whose value is at the start of b, which ValueLen has accepted.
func (p *Points) Add(t int64, b []byte) {
	if f, isFloat := FloatOf(b); isFloat {
		p.Floats = append(p.Floats, Float{T: t, F: f})
	} else {
		head, n := binary.Uvarint(b)
		p.Blobs = append(p.Blobs, Blob{t, b[n:][:head>>tagBits]})
	}
}

// FloatOf returns the value at the start of b, which ValueLen has accepted, unless that is a blob.
func FloatOf(b []byte) (f float64, isFloat bool) {
	switch head, n := binary.Uvarint(b); head & tagMask {
	case wholeTag:
		return float64(int64(head >> tagBits)), true
	case floatTag:
		return math.Float64frombits(binary.LittleEndian.Uint64(b[n:])), true
	}
	return 0, false
}

// ReadFloat reads what AppendFloat appended.
func ReadFloat(r *wire.Reader) float64 {
	head := r.Uint()
	if head&tagMask == wholeTag {
		return float64(head >> tagBits)
	}
	return math.Float64frombits(r.Fixed())
}

// AppendHistogram appends the data of a histogram's blob.
func AppendHistogram(dst []byte, h *histogram.FloatHistogram) []byte {
	w := &wire.Writer{B: append(dst, histogramBlob, byte(h.CounterResetHint))}
	float := func(f float64, w *wire.Writer) { w.B = AppendFloat(w.B, f) }
	span := func(s histogram.Span, w *wire.Writer) { w.Int(int64(s.Offset)); w.Uint(uint64(s.Length)) }
	w.Int(int64(h.Schema))
	for _, f := range [...]float64{h.Count, h.Sum, h.ZeroCount, h.ZeroThreshold} {
		float(f, w)
	}
	wire.WriteList(w, h.CustomValues, float)
	wire.WriteList(w, h.PositiveSpans, span)
	wire.WriteList(w, h.NegativeSpans, span)
	wire.WriteList(w, h.PositiveBuckets, float)
	wire.WriteList(w, h.NegativeBuckets, float)
	return w.B
}

func (b Blob) open(kind byte) *wire.Reader {
	r := wire.NewReader(b.Data)
	if r.Byte() != kind {
		r.Fail()
	}
	return r
}

// Histogram decodes a blob of the Samples stream.
func (b Blob) Histogram() (*histogram.FloatHistogram, error) {
	r := b.open(histogramBlob)
	span := func(r *wire.Reader) histogram.Span {
		return histogram.Span{Offset: int32(r.Int()), Length: uint32(r.Uint())}
	}
	h := &histogram.FloatHistogram{CounterResetHint: histogram.CounterResetHint(r.Byte()), Schema: int32(r.Int())}
	h.Count, h.Sum, h.ZeroCount, h.ZeroThreshold = ReadFloat(r), ReadFloat(r), ReadFloat(r), ReadFloat(r)
	h.CustomValues = wire.ReadList(r, ReadFloat)
	h.PositiveSpans, h.NegativeSpans = wire.ReadList(r, span), wire.ReadList(r, span)
	h.PositiveBuckets, h.NegativeBuckets = wire.ReadList(r, ReadFloat), wire.ReadList(r, ReadFloat)
	return h, r.Done()
}

// AppendExemplar appends the data of an exemplar's blob.
func AppendExemplar(dst []byte, e exemplar.Exemplar) []byte {
	w := &wire.Writer{B: AppendFloat(append(dst, exemplarBlob), e.Value)}
	WriteLabels(w, e.Labels)
	return w.B
}

// Exemplar decodes a blob of the Exemplars stream.
func (b Blob) Exemplar() (exemplar.Exemplar, error) {
	r := b.open(exemplarBlob)
	e := exemplar.Exemplar{Ts: b.T, HasTs: true, Value: ReadFloat(r)}
	e.Labels = ReadLabels(r, new(labels.ScratchBuilder))
	return e, r.Done()
}

// WriteLabels appends a label set.
func WriteLabels(w *wire.Writer, set labels.Labels) {
	count := set.Len()
	w.Grow(binary.MaxVarintLen32 + int(set.ByteSize()) + 2*count) // a length may take a byte more here
	w.Count(count)
	set.Range(func(l labels.Label) { w.Text(l.Name); w.Text(l.Value) })
}

// ReadLabels reads what WriteLabels wrote.
func ReadLabels(r *wire.Reader, b *labels.ScratchBuilder) labels.Labels {
	const longest = 1<<24 - 1 // Prometheus's labels panic beyond it
	b.Reset()
	for n := r.Count(); n > 0 && r.Err() == nil; n-- {
		if name, value := r.Bytes(), r.Bytes(); max(len(name), len(value)) <= longest {
			b.Add(borrow(name), borrow(value))
		} else {
			r.Fail()
		}
	}
	return b.Labels()
}

// Check decodes the blobs of p, which belong to a stream.
func (p *Points) Check(stream Stream) (err error) {
	for _, b := range p.Blobs {
		if stream == Exemplars {
			_, err = b.Exemplar()
		} else if b.Data = b.Value().Histogram; b.Data != nil {
			_, err = b.Histogram()
		}
		if err != nil {
			return err
		}
	}
	return nil
}
