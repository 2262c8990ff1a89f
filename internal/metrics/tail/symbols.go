package tail

import (
	"bytes"
	"encoding/binary"
	"hash/maphash"

	"pail/internal/metrics/series"
)

var symbolSeed = maphash.MakeSeed()

// symbols numbers the pairs of a service. It only grows: once many series have
// gone, the service begins a new one and its groups move over.
type symbols struct {
	pairList
	byHash map[uint64]uint32
	// last is the pairs of the series that was interned last. The next one has most of them too.
	last []uint32
	// stranded says that some pair makes a series a strand.
	stranded bool
	// paired says that some source names a replica.
	paired bool
}

// pairList is the part of symbols that a scan needs. A copy stays valid.
type pairList struct {
	text []byte
	ends []int
	// labels has the number of each pair's label.
	labels []uint8
	// names has a pair with some short value for each label, after its length. A scan of many jobs reads them all, so they lie together.
	names []byte
}

// otherLabels is the number that all labels share for which a labelSet has no room.
const otherLabels = 63

// labelSet has a bit for each number of a label.
type labelSet uint64

func (s labelSet) has(label uint8) bool { return s>>(label%64)&1 != 0 }

// eachLabel yields the number of each label, and a pair that has its name.
func (l *pairList) eachLabel(yield func(uint8, series.Pair) bool) {
	for label, rest := uint8(0), l.names; len(rest) > 0; label++ {
		var name []byte
		if name, rest = nextBytes(rest); !yield(label, name) {
			return
		}
	}
}

// findLabel returns the number that a pair's label has, or would get.
func (l *pairList) findLabel(p series.Pair) (number uint8, known bool) {
	name := nameOf(p)
	for label, other := range l.eachLabel {
		if bytes.HasPrefix(other, name) {
			return label, true
		}
		number++
	}
	return number, number == otherLabels
}

// nameOf returns it with its quotes.
func nameOf(p series.Pair) []byte { return p[:min(len(p), 2+bytes.IndexByte(p[min(1, len(p)):], '"'))] }

func (l *pairList) pair(number int) series.Pair {
	start := 0
	if number > 0 {
		start = l.ends[number-1]
	}
	return l.text[start:l.ends[number]]
}

// appendPairs appends the pairs of a series, given their numbers.
func (l *pairList) appendPairs(dst []series.Pair, numbers []byte) []series.Pair {
	for n := 0; len(numbers) > 0; {
		n, numbers = nextNumber(numbers)
		dst = append(dst, l.pair(n))
	}
	return dst
}

// numbersOf interns the pairs of a series, and returns their numbers until the next call.
func (s *symbols) numbersOf(pairs []series.Pair) []uint32 {
	for i, p := range pairs {
		if i == len(s.last) {
			s.last = append(s.last, s.intern(p))
		} else if !bytes.Equal(s.pair(int(s.last[i])), p) {
			s.last[i] = s.intern(p)
		}
	}
	return s.last[:len(pairs)]
}

// strandsOf looks at one series.
func (s *symbols) strandsOf(numbers []uint32) series.Strands {
	if !s.stranded {
		return series.NoStrands
	}
	pairs := make([]series.Pair, 0, 16)
	for i := 0; i < len(numbers) && !series.HasSource(pairs); i++ {
		pairs = append(pairs, s.pair(int(numbers[i])))
	}
	return series.StrandsOf(pairs)
}

// find returns a pair's number, or else the hash under which it would be listed.
func (s *symbols) find(p series.Pair) (number uint32, hash uint64, known bool) {
	for hash = maphash.Bytes(symbolSeed, p); ; hash++ {
		number, known = s.byHash[hash]
		if !known || bytes.Equal(s.pair(int(number)), p) {
			return number, hash, known
		}
	}
}

func (s *symbols) intern(p series.Pair) uint32 {
	number, hash, known := s.find(p)
	if known {
		return number
	}
	if s.byHash == nil {
		s.byHash = map[uint64]uint32{}
	}
	s.byHash[hash] = uint32(len(s.ends))
	s.stranded = s.stranded || p.IsSource() || p.IsReplica()
	s.paired = s.paired || p.NamesReplica()
	label, known := s.findLabel(p)
	if name := nameOf(p); !known {
		const anyValue = `:"x"`
		s.names = append(append(binary.AppendUvarint(s.names, uint64(len(name)+len(anyValue))), name...), anyValue...)
	}
	s.labels = append(s.labels, label)
	s.text = append(s.text, p...)
	s.ends = append(s.ends, len(s.text))
	return uint32(len(s.ends) - 1)
}

func (s *symbols) size() int {
	const perHash = 26
	return cap(s.text) + 8*cap(s.ends) + cap(s.labels) + cap(s.names) + perHash*len(s.byHash)
}
