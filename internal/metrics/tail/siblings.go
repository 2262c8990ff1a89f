package tail

import (
	"math/bits"
	"slices"
)

// siblings finds the series of a family that may share their key with another, as the strands of one series do.
// Most strands have none, and a scan that knows it need not hold them.
type siblings struct {
	of          *family
	once, twice []uint64 // a bit for each key, or for a few
}

// find looks at the groups of a family.
func (s *siblings) find(groups []pinnedGroup) {
	s.of = groups[0].family
	count := 0
	for i := range groups {
		count += len(groups[i].ids)
	}
	words := 1 << bits.Len(uint(count))
	s.once, s.twice = slices.Grow(s.once[:0], words)[:words], slices.Grow(s.twice[:0], words)[:words]
	clear(s.once)
	clear(s.twice)
	for i := range groups {
		for _, id := range groups[i].ids {
			word, bit := s.place(id)
			s.twice[word] |= s.once[word] & bit
			s.once[word] |= bit
		}
	}
}

func (s *siblings) place(id uint64) (word int, bit uint64) {
	return int(uint32(id)/64) & (len(s.once) - 1), 1 << (id % 64)
}

func (s *siblings) mayHave(id uint64) bool {
	word, bit := s.place(id)
	return s.twice[word]&bit != 0
}
