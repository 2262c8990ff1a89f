package series

import (
	"encoding/binary"
	"math"
	"slices"
	"unsafe"

	"pail/internal/base/wire"
)

// Encoded is some normal points of one series, at least one. Timestamps and
// values are apart because the series of a scrape have the same timestamps.
type Encoded struct{ Times, Values []byte }

// Len returns the number of points, if e is not malformed.
func (e Encoded) Len() int {
	n, _ := binary.Uvarint(e.Times)
	return int(min(n, MaxPoints))
}

// FirstBlob returns the data of the first point, or nil if that is a float.
func (e Encoded) FirstBlob() []byte {
	if !e.HasBlobs() {
		return nil
	}
	value := e.Values[1:][:ValueLen(e.Values[1:])]
	if head, n := binary.Uvarint(value); head&tagMask == blobTag {
		return value[n:]
	}
	return nil
}

// Values begin with a byte that gives their form.
const (
	// Up to maxDecimals, the form is a number of decimal places, and the values
	// are integers to be divided by that power of ten.
	maxDecimals = 15
	// withExceptions is added if some values are not such decimals. Each one's
	// position and bits follow the integers.
	withExceptions = 16
	bitsForm       = 32 // the values' IEEE 754 bits as integers
	mixedForm      = 33 // each value on its own
)

var powersOfTen = [maxDecimals + 1]float64{1, 1e1, 1e2, 1e3, 1e4, 1e5, 1e6, 1e7, 1e8, 1e9, 1e10, 1e11, 1e12, 1e13, 1e14, 1e15}

// Codec encodes and decodes points. It holds scratch memory, so one goroutine
// uses it at a time. The zero value is ready.
type Codec struct {
	ints       []int64
	exceptions []int
	out        Encoded
	encoded    []int64 // the timestamps in out.Times
	decoded    Timeline
	floats     []float64
}

// Encode returns the encoding of what Points.Cut returned. It is valid until the next call.
func (c *Codec) Encode(p Points) Encoded {
	if len(p.Blobs) > 0 {
		c.out.Values = c.appendMixed(c.out.Values[:0], p)
	} else {
		c.out.Values = c.appendFloats(c.out.Values[:0], p.Floats)
		for i, f := range p.Floats {
			c.ints[i] = f.T
		}
	}
	if !slices.Equal(c.ints, c.encoded) {
		c.encoded = append(c.encoded[:0], c.ints...)
		c.out.Times = appendInts(binary.AppendUvarint(c.out.Times[:0], uint64(len(c.ints))), c.ints)
	}
	return c.out
}

// appendMixed also leaves the timestamps in c.ints.
func (c *Codec) appendMixed(dst []byte, p Points) []byte {
	dst, c.ints = append(dst, mixedForm), c.ints[:0]
	for p.Len() > 0 {
		if len(p.Blobs) == 0 || len(p.Floats) > 0 && p.Floats[0].T < p.Blobs[0].T {
			dst, c.ints, p.Floats = AppendFloat(dst, p.Floats[0].F), append(c.ints, p.Floats[0].T), p.Floats[1:]
		} else {
			dst, c.ints, p.Blobs = AppendBlob(dst, p.Blobs[0].Data), append(c.ints, p.Blobs[0].T), p.Blobs[1:]
		}
	}
	return dst
}

func (c *Codec) appendFloats(dst []byte, floats []Float) []byte {
	c.ints = resize(c.ints, len(floats))
	places, ok := c.toDecimals(floats)
	switch {
	case !ok:
		for i, f := range floats {
			c.ints[i] = int64(math.Float64bits(f.F))
		}
		return appendInts(append(dst, bitsForm), c.ints)
	case len(c.exceptions) == 0:
		return appendInts(append(dst, byte(places)), c.ints)
	}
	dst = appendInts(append(dst, byte(places+withExceptions)), c.ints)
	for _, i := range c.exceptions {
		dst = binary.LittleEndian.AppendUint64(binary.AppendUvarint(dst, uint64(i)), math.Float64bits(floats[i].F))
	}
	return dst
}

// toDecimals fills c.ints and c.exceptions, unless too many values are exceptions.
func (c *Codec) toDecimals(floats []Float) (places int, ok bool) {
	c.exceptions = c.exceptions[:0]
	var last int64
	for i := 0; i < len(floats); i++ {
		if n, exact := scale(floats[i].F, places); exact {
			last = n
		} else if more := placesOf(floats[i].F, places+1); more <= maxDecimals {
			places, i, last, c.exceptions = more, -1, 0, c.exceptions[:0]
			continue
		} else if c.exceptions = append(c.exceptions, i); len(c.exceptions) > 1+i/4 || len(floats) == 1 {
			return 0, false
		}
		c.ints[i] = last
	}
	return places, true
}

// placesOf returns the fewest decimal places, from least up, that hold f
// exactly, or more than maxDecimals.
func placesOf(f float64, least int) int {
	for ; least <= maxDecimals; least++ {
		if _, exact := scale(f, least); exact {
			break
		}
	}
	return least
}

// scale returns f in units of a decimal place, and whether decoding gives f back.
func scale(f float64, places int) (n int64, exact bool) {
	scaled := math.RoundToEven(f * powersOfTen[places])
	if !(math.Abs(scaled) < 1<<53) {
		return 0, false
	}
	n = int64(scaled)
	back := float64(n)
	if places > 0 {
		back /= powersOfTen[places]
	}
	return n, math.Float64bits(back) == math.Float64bits(f)
}

// Write appends any number of normal points.
func (c *Codec) Write(w *wire.Writer, p Points) {
	for p.Len() > 0 {
		e := c.Encode(p.Cut())
		w.Bytes(e.Times)
		w.Bytes(e.Values)
	}
}

// ReadSome appends to p the first points that Write wrote.
func (c *Codec) ReadSome(r *wire.Reader, p *Points) {
	if c.Decode(p, Encoded{Times: r.Bytes(), Values: r.Bytes()}) != nil {
		r.Fail()
	}
}

// Read appends to p all that Write wrote.
func (c *Codec) Read(written []byte, p *Points) error {
	r := wire.Reader{B: written}
	for len(r.B) > 0 {
		c.ReadSome(&r, p)
	}
	return r.Err()
}

// Timeline decodes timestamps, and remembers the last ones for the next series.
type Timeline struct {
	encoded  []byte
	times    []int64
	spacings differences // of times
}

// Decode returns the timestamps in Encoded.Times, valid until the next call.
func (t *Timeline) Decode(encoded []byte) ([]int64, error) {
	if len(encoded) > 0 && string(encoded) == string(t.encoded) {
		return t.times, nil
	}
	t.encoded = t.encoded[:0]
	r := wire.Reader{B: encoded}
	n := r.Uint()
	if n == 0 || n > MaxPoints {
		return nil, wire.ErrMalformed
	}
	t.times = resize(t.times, int(n))
	t.spacings = readInts(&r, t.times)
	if err := r.Done(); err != nil {
		return nil, err
	}
	t.encoded = append(t.encoded, encoded...)
	return t.times, nil
}

// Decode appends the points of e to p. Blobs share e's memory.
func (c *Codec) Decode(p *Points, e Encoded) error {
	times, err := c.decoded.Decode(e.Times)
	if err != nil {
		return err
	}
	return c.DecodeValues(p, times, e.Values)
}

// DecodeValues is Decode for timestamps that are decoded already.
func (c *Codec) DecodeValues(p *Points, times []int64, values []byte) error {
	return c.decodeSome(p, times, values, 0, len(times))
}

// decodeSome appends only the points from one place up to another.
func (c *Codec) decodeSome(p *Points, times []int64, encoded []byte, first, end int) error {
	if len(encoded) > 0 && encoded[0] == mixedForm {
		return decodeMixed(p, times, encoded[1:], first, end)
	}
	values, err := c.decodeFloats(len(times), encoded)
	if err != nil {
		return err
	}
	times, values = times[first:end], values[first:end]
	p.Floats = resize(p.Floats, len(p.Floats)+len(times))
	floats := p.Floats[len(p.Floats)-len(times):]
	for i, t := range times {
		floats[i] = Float{T: t, F: values[i]}
	}
	return nil
}

// decodeFloats returns so many values, until the next call.
func (c *Codec) decodeFloats(count int, encoded []byte) ([]float64, error) {
	r := wire.Reader{B: encoded}
	form := r.Byte()
	if form > bitsForm {
		return nil, wire.ErrMalformed
	}
	c.floats = resize(c.floats, count)
	if form == bitsForm {
		readInts(&r, unsafe.Slice((*int64)(unsafe.Pointer(unsafe.SliceData(c.floats))), count))
	} else {
		readInts(&r, c.floats)
		divide(c.floats, c.floats, powersOfTen[form%withExceptions])
	}
	for form&withExceptions != 0 && len(r.B) > 0 {
		i, bits := r.Uint(), r.Fixed()
		if i >= uint64(count) {
			return nil, wire.ErrMalformed
		}
		c.floats[i] = math.Float64frombits(bits)
	}
	return c.floats, r.Done()
}

func decodeMixed(p *Points, times []int64, values []byte, first, end int) error {
	for i, t := range times {
		n := ValueLen(values)
		if n == 0 {
			return wire.ErrMalformed
		}
		if first <= i && i < end {
			p.Add(t, values)
		}
		values = values[n:]
	}
	if len(values) > 0 {
		return wire.ErrMalformed
	}
	return nil
}

func resize[T any](s []T, n int) []T {
	if n > cap(s) {
		s = slices.Grow(s, n-len(s))
	}
	return s[:n]
}

// HasBetween reports whether any of some encoded times lies between two, both included.
func (t *Timeline) HasBetween(encoded []byte, minTime, maxTime int64) (bool, error) {
	times, err := t.Decode(encoded)
	first, _ := slices.BinarySearch(times, minTime)
	return first < len(times) && times[first] <= maxTime, err
}
