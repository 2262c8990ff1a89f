// Package wire holds the primitives of Pail's binary formats: varints, strings,
// and the envelope that gives an object its version and checksum.
// A Reader never panics or over-allocates, whatever its input.
package wire

import (
	"encoding/binary"
	"errors"
	"math/bits"
	"slices"
)

// ErrMalformed means that the bytes ended early or held an impossible value.
var ErrMalformed = errors.New("malformed data")

// Writer appends values to B.
type Writer struct{ B []byte }

// Grow makes room for n bytes more, and at least doubles a buffer that lacks it.
// One that grows by itself adds only a quarter, and so leaves four times its size in garbage.
func (w *Writer) Grow(n int) {
	if n > cap(w.B)-len(w.B) {
		w.B = append(make([]byte, 0, len(w.B)+max(n, len(w.B))), w.B...)
	}
}

// Byte appends one byte.
func (w *Writer) Byte(v byte) { w.B = append(w.B, v) }

// Bool appends one byte.
func (w *Writer) Bool(v bool) {
	if v {
		w.Byte(1)
	} else {
		w.Byte(0)
	}
}

// Uint appends a varint.
func (w *Writer) Uint(v uint64) { w.B = binary.AppendUvarint(w.B, v) }

// Int appends a zigzag varint.
func (w *Writer) Int(v int64) { w.B = binary.AppendVarint(w.B, v) }

// Count appends the length of a list.
func (w *Writer) Count(n int) { w.Uint(uint64(n)) }

// Fixed appends eight bytes, for values that are not usually small.
func (w *Writer) Fixed(v uint64) { w.B = binary.LittleEndian.AppendUint64(w.B, v) }

// Bytes appends v after its length.
func (w *Writer) Bytes(v []byte) { w.Count(len(v)); w.B = append(w.B, v...) }

// Text appends v after its length.
func (w *Writer) Text(v string) { w.Count(len(v)); w.B = append(w.B, v...) }

// Texts appends a list of strings. It makes room once: a buffer that grows by itself leaves four times its size in garbage.
func (w *Writer) Texts(v []string) {
	size := countBytes(len(v))
	for _, s := range v {
		size += countBytes(len(s)) + len(s)
	}
	w.B = slices.Grow(w.B, size)
	WriteList(w, v, func(s string, w *Writer) { w.Text(s) })
}

// countBytes returns how many bytes Count appends.
func countBytes(n int) int { return (bits.Len(uint(n)|1) + 6) / 7 }

// WriteList appends the length of items, then each item.
func WriteList[T any](w *Writer, items []T, write func(T, *Writer)) {
	w.Count(len(items))
	for _, item := range items {
		write(item, w)
	}
}

// Reader takes values from the front of B. After a failure it returns zeros,
// so a decoder checks Err or Done once, at its end.
type Reader struct {
	B      []byte
	failed bool
}

// NewReader returns a Reader of b.
func NewReader(b []byte) *Reader { return &Reader{B: b} }

// Fail marks the input as malformed.
func (r *Reader) Fail() { r.B, r.failed = nil, true }

// Err returns ErrMalformed if any read has failed.
func (r *Reader) Err() error {
	if r.failed {
		return ErrMalformed
	}
	return nil
}

// Done is Err, and also fails if bytes are left over.
func (r *Reader) Done() error {
	if len(r.B) > 0 {
		r.Fail()
	}
	return r.Err()
}

// Take returns the next n bytes without copying them.
func (r *Reader) Take(n int) []byte {
	if n < 0 || n > len(r.B) {
		r.Fail()
		return nil
	}
	v := r.B[:n:n]
	r.B = r.B[n:]
	return v
}

// Byte reads one byte.
func (r *Reader) Byte() byte {
	if v := r.Take(1); v != nil {
		return v[0]
	}
	return 0
}

// Bool reads one byte.
func (r *Reader) Bool() bool { return r.Byte() != 0 }

// Uint reads a varint.
func (r *Reader) Uint() uint64 {
	if len(r.B) > 0 && r.B[0] < 0x80 {
		v := r.B[0]
		r.B = r.B[1:]
		return uint64(v)
	}
	v, n := binary.Uvarint(r.B)
	if n <= 0 {
		r.Fail()
		return 0
	}
	r.B = r.B[n:]
	return v
}

// Int reads a zigzag varint.
func (r *Reader) Int() int64 {
	v := r.Uint()
	return int64(v>>1) ^ -int64(v&1)
}

// Count reads the length of a list whose items take at least a byte each.
func (r *Reader) Count() int {
	n := r.Uint()
	if n > uint64(len(r.B)) {
		r.Fail()
		return 0
	}
	return int(n)
}

// Fixed reads eight bytes.
func (r *Reader) Fixed() uint64 {
	if v := r.Take(8); v != nil {
		return binary.LittleEndian.Uint64(v)
	}
	return 0
}

// Bytes reads what Writer.Bytes wrote, without copying it.
func (r *Reader) Bytes() []byte {
	if b := r.B; len(b) > 0 && b[0] < 0x80 && int(b[0]) < len(b) {
		end := 1 + int(b[0])
		r.B = b[end:]
		return b[1:end:end]
	}
	return r.Take(r.Count())
}

// Text reads what Writer.Text wrote.
func (r *Reader) Text() string { return string(r.Bytes()) }

// Texts reads what Writer.Texts wrote.
func (r *Reader) Texts() []string { return ReadList(r, (*Reader).Text) }

// ReadList reads what WriteList wrote. An empty list is nil.
func ReadList[T any](r *Reader, read func(*Reader) T) []T {
	n := r.Count()
	if n == 0 {
		return nil
	}
	items := make([]T, 0, min(n, 4096))
	for ; n > 0 && !r.failed; n-- {
		items = append(items, read(r))
	}
	return items
}
