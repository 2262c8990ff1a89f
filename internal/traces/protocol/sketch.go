package protocol

import "pail/internal/base/wire"

// sketch stands for a set of hashes in a fixed size. Given a larger set, it tells which of its hashes
// are the additional ones, as long as they are fewer than about two for each cell of a row.
//
// Each hash is XORed into one cell of every row. Taking out the larger set leaves the additional
// hashes alone, and a cell that then equals a hash has only that one, which frees its other cells.
type sketch [3][]uint64

const (
	// MaxSketchWidth is the most cells of a row. Every width is a power of two.
	MaxSketchWidth = 4096
	cellBytes      = 8
)

func NewSketch(width int) (s sketch) {
	for row := range s {
		s[row] = make([]uint64, width)
	}
	return s
}

func SketchBytes(width int) int { return len(sketch{}) * width * cellBytes }

func (s sketch) cell(row int, hash uint64) *uint64 {
	const bitsForRow = 21
	return &s[row][hash>>(row*bitsForRow)%uint64(len(s[row]))]
}

// Toggle puts a hash in, or takes it out.
func (s sketch) Toggle(hash uint64) {
	for row := range s {
		*s.cell(row, hash) ^= hash
	}
}

// WithWidth returns a sketch of the same set, which is no wider than s.
func (s sketch) WithWidth(width int) sketch {
	narrow := NewSketch(width)
	for row, cells := range s {
		for i, cell := range cells {
			narrow[row][i%width] ^= cell
		}
	}
	return narrow
}

// Sieve deletes from hashes those that are not in the sketch's set. It reports whether exactly that set is left.
func (s sketch) Sieve(hashes map[uint64]bool) bool {
	rest := s.WithWidth(len(s[0]))
	for hash := range hashes {
		rest.Toggle(hash)
	}
	for {
		before := len(hashes)
		clean := true
		for row, cells := range rest {
			for i := range cells {
				if hash := cells[i]; hashes[hash] && rest.cell(row, hash) == &cells[i] {
					rest.Toggle(hash)
					delete(hashes, hash)
				}
				clean = clean && cells[i] == 0
			}
		}
		if len(hashes) == before {
			return clean
		}
	}
}

func (s sketch) write(w *wire.Writer) {
	w.Count(len(s[0]))
	for _, cells := range s {
		for _, cell := range cells {
			w.Fixed(cell)
		}
	}
}

func readSketch(r *wire.Reader) sketch {
	width := r.Count()
	if width < 1 || width > MaxSketchWidth {
		r.Fail()
		return sketch{}
	}
	s := NewSketch(width)
	for _, cells := range s {
		for i := range cells {
			cells[i] = r.Fixed()
		}
	}
	return s
}
