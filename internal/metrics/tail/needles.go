package tail

import (
	"bytes"
	"encoding/binary"
	"slices"

	"pail/internal/metrics/series"
)

// A tail has no index of labels, which every write would pay for. A scan for a few pairs searches the bytes of the
// series' labels for their numbers, which takes about a nanosecond a series. A full group has a sieve that mostly saves that.

const (
	maxNeedles = 4
	// maxSievedNeedles is for the pairs that begin alike, of which few are in any one group.
	maxSievedNeedles = 32
)

// sieve has a bit for the number of each pair of a group, and for some others.
type sieve [1024]byte

func sieveOf(g *group) *sieve {
	s := new(sieve)
	for numbers, rest := []byte(nil), g.labels; len(rest) > 0; {
		numbers, rest = nextBytes(rest)
		for n := 0; len(numbers) > 0; {
			n, numbers = nextNumber(numbers)
			s[n/8%len(s)] |= 1 << (n % 8)
		}
	}
	return s
}

// through returns those that pass a sieve, which may be nil.
func (n needles) through(s *sieve) needles {
	if n == nil || s == nil {
		return n
	}
	passed := needles{}
	for _, number := range n {
		if s[int(number)/8%len(s)]&(1<<(number%8)) != 0 {
			passed = append(passed, number)
		}
	}
	return passed
}

// needles is the numbers of some pairs, of which a series must have one. If it is nil, any series will do.
type needles []uint32

// mayBeIn looks at the labels of a series, or of a group.
func (n needles) mayBeIn(labels []byte) bool {
	var varint [binary.MaxVarintLen32]byte
	for _, number := range n {
		if bytes.Contains(labels, binary.AppendUvarint(varint[:0], uint64(number))) {
			return true
		}
	}
	return n == nil
}

// needlesFor chooses the label whose pairs were numbered last, since the common ones come early.
func (s *symbols) needlesFor(f *series.Filter) (rarest needles) {
	var pair []byte
	f.EachOnly(func(label string, values []string) {
		if values == nil || len(values) > maxNeedles || slices.Contains(values, "") {
			return
		}
		found := needles{}
		for _, value := range values {
			pair = series.AppendPair(pair[:0], []byte(label), []byte(value))
			if number, _, known := s.find(pair); known {
				found = append(found, number)
			}
		}
		if rarest == nil || len(found) == 0 || len(rarest) > 0 && slices.Min(found) > slices.Min(rarest) {
			rarest = found
		}
	})
	for _, c := range f.Others() {
		if c.Beginning != nil && rarest == nil {
			rarest = s.beginningWith(c.Beginning)
		}
	}
	return rarest
}

// beginningWith returns nil if the pairs are many.
func (l *pairList) beginningWith(text []byte) needles {
	const mostSearched = 1 << 18 // since the service is locked
	if len(l.labels) > mostSearched {
		return nil
	}
	found := needles{}
	label, _ := l.findLabel(text)
	for number := 0; len(found) <= maxSievedNeedles; number++ {
		skipped := bytes.IndexByte(l.labels[number:], label)
		if skipped < 0 {
			return found
		}
		if number += skipped; bytes.HasPrefix(l.pair(number), text) {
			found = append(found, uint32(number))
		}
	}
	return nil
}
