package tail

import (
	"slices"

	"pail/internal/metrics/chunk"
)

// numbering finds each of a chunk's pairs in its service's symbols once, however many new series have it.
type numbering struct {
	from *chunk.Reader
	in   *symbols
	// known has each pair's number in those, plus one. It is empty until a series is new.
	known   []uint32
	numbers []uint32
}

func (n *numbering) begin(from *chunk.Reader, in *symbols) {
	n.from, n.in, n.known = from, in, n.known[:0]
}

// release keeps only such memory as an ordinary chunk needs.
func (n *numbering) release() {
	const ordinary = 4096
	if n.in = nil; cap(n.known) > ordinary {
		n.known = nil
	}
}

// numbersOf is symbols.numbersOf for a cursor's series.
func (n *numbering) numbersOf(c *chunk.Cursor, in *symbols) []uint32 {
	if in != n.in { // its group has not moved over yet
		return in.numbersOf(c.Pairs())
	}
	if count := n.from.PairCount(); len(n.known) < count {
		n.known = slices.Grow(n.known, count)[:count]
		clear(n.known)
	}
	numbers := n.numbers[:0]
	for _, own := range c.Numbers() {
		if n.known[own] == 0 {
			n.known[own] = in.intern(n.from.Pair(own)) + 1
		}
		numbers = append(numbers, n.known[own]-1)
	}
	n.numbers = numbers
	return numbers
}
