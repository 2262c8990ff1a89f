package direct

import (
	"encoding/binary"
	"math"
	"math/bits"
	"unsafe"

	"github.com/prometheus/prometheus/promql/parser"

	"pail/internal/base/wire"
)

// The cells of a group travel as three columns: values, what rounding has lost, and counts. A column is its first float,
// and then of each float those bytes in which any differs from that. So all have one width, and are read without a branch.

// fewCells are not worth columns, and travel one by one.
const fewCells = 4

func writeCells(w *wire.Writer, cells []Cell) {
	if len(cells) <= fewCells {
		for i := range cells {
			cells[i].Write(w)
		}
		return
	}
	const fields = cellBytes / 8
	words := unsafe.Slice((*uint64)(unsafe.Pointer(&cells[0])), fields*len(cells))
	for field := range fields {
		writeColumn(w, words[field:], fields)
	}
}

// writeColumn writes the words that are a stride apart.
func writeColumn(w *wire.Writer, words []uint64, stride int) {
	first := words[0]
	var differing uint64
	for i := 0; i < len(words); i += stride {
		differing |= words[i] ^ first
	}
	shift := uint(bits.TrailingZeros64(differing)) % 64
	width := (bits.Len64(differing>>shift) + 7) / 8
	w.Uint(bits.ReverseBytes64(first))
	if w.Byte(byte(width)); width == 0 {
		return
	}
	w.Byte(byte(shift))
	w.Grow(width*(len(words)/stride+1) + 8)
	data, at := w.B[:cap(w.B)], len(w.B)
	for i := 0; i < len(words); i += stride {
		binary.LittleEndian.PutUint64(data[at:at+8], (words[i]^first)>>shift)
		at += width
	}
	w.B = data[:at]
}

// readColumn fills a list with what writeColumn wrote.
func readColumn(r *wire.Reader, floats []float64) {
	first, width := bits.ReverseBytes64(r.Uint()), int(r.Byte())
	if width == 0 {
		fill(floats, math.Float64frombits(first))
		return
	}
	shift, mask := uint(r.Byte())%64, uint64(1)<<(8*width)-1
	data, size := r.B, len(floats)*width
	if r.Take(size); r.Err() != nil {
		return
	}
	if len(data) < size+8 { // a whole word is read at the last float's first byte
		data = append(data[:size:size], make([]byte, 8)...)
	}
	for i := range floats {
		at := i * width
		floats[i] = math.Float64frombits(first ^ binary.LittleEndian.Uint64(data[at:at+8:at+8])&mask<<shift)
	}
}

// joinCells reads what writeCells wrote, and has as many cells take it in. It needs three floats of scratch for each.
func joinCells(r *wire.Reader, op parser.ItemType, cells []Cell, scratch []float64) {
	n := len(cells)
	if n <= fewCells {
		for i := range cells {
			cells[i].Join(op, ReadCell(r))
		}
		return
	}
	values, lost, counts := scratch[:n], scratch[n:][:n], scratch[2*n:][:n]
	readColumn(r, values)
	readColumn(r, lost)
	readColumn(r, counts)
	if op != parser.SUM && op != parser.AVG {
		for i := range cells {
			cells[i].Join(op, Cell{values[i], lost[i], counts[i]})
		}
		return
	}
	for i := range cells { // an empty one adds nothing
		c := &cells[i]
		sum, more := AddExactly(c.Value, values[i])
		*c = Cell{sum, c.Lost + more + lost[i], c.Count + counts[i]}
	}
}
