package series

import (
	"encoding/binary"
	"math/bits"
)

// Splitter finds the pairs in which each set differs from the one before. In a block those are one or two.
type Splitter struct {
	set   []byte
	ends  []int // of its pairs
	spare []int
}

// Next calls changed with each pair of a set that the last one did not have in the same place, and returns how many pairs there are.
// The set must stay as it is until the next call.
func (s *Splitter) Next(set []byte, changed func(place int, p Pair)) int {
	before, old, ends := s.set, s.ends, s.spare[:0]
	for at := 0; at < len(set)-1; { // at a brace or a comma
		if place := len(ends); place < len(old) {
			from := 0
			if place > 0 {
				from = old[place-1]
			}
			shift := at - from
			for same := from + CommonPrefix(set[at:], before[from:]); place < len(old) && old[place] <= same; place++ {
				at = old[place] + shift
				ends = append(ends, at)
			}
		}
		size := pairLen(set[min(at+1, len(set)):])
		if size < 0 {
			break
		}
		changed(len(ends), set[at+1:at+1+size])
		at += 1 + size
		ends = append(ends, at)
	}
	s.set, s.ends, s.spare = set, ends, old
	return len(ends)
}

// Reset forgets the last set.
func (s *Splitter) Reset() { s.set, s.ends = nil, s.ends[:0] }

// CommonPrefix returns how many bytes a and b begin with alike.
func CommonPrefix(a, b []byte) int {
	size := min(len(a), len(b))
	a, b = a[:size], b[:size]
	n := 0
	for le := binary.LittleEndian; n+32 <= size; n += 32 {
		x, y := (*[32]byte)(a[n:]), (*[32]byte)(b[n:])
		if (le.Uint64(x[:])^le.Uint64(y[:]))|(le.Uint64(x[8:])^le.Uint64(y[8:]))|(le.Uint64(x[16:])^le.Uint64(y[16:]))|(le.Uint64(x[24:])^le.Uint64(y[24:])) != 0 {
			break
		}
	}
	for ; n+8 <= size; n += 8 {
		if differ := binary.LittleEndian.Uint64(a[n:n+8]) ^ binary.LittleEndian.Uint64(b[n:n+8]); differ != 0 {
			return n + bits.TrailingZeros64(differ)/8
		}
	}
	if size >= 8 { // the last word overlaps bytes that are known to be equal
		return size - 8 + bits.TrailingZeros64(binary.LittleEndian.Uint64(a[size-8:])^binary.LittleEndian.Uint64(b[size-8:]))/8
	}
	for n < size && a[n] == b[n] {
		n++
	}
	return n
}
