package chunk

import (
	"bytes"
	"fmt"
	"unicode/utf8"

	"github.com/prometheus/common/model"
	"github.com/zeebo/xxh3"

	"pail/internal/metrics/series"
)

// The limits on one series' labels.
const (
	maxLabels     = 128
	maxLabelBytes = 32 << 10
	// maxSetBytes leaves room for a source.
	maxSetBytes = maxLabelBytes + 4*maxScopeBytes
	// maxScopeBytes is how much is kept of the name of an instrumentation scope.
	maxScopeBytes = 256
)

type role uint8

const (
	plainLabel role = iota
	nameLabel
	jobLabel
	replicaLabel
	emptyLabel // the same as no label
	invalidLabel
)

// span is a run of bytes or of items in one of a Builder's slices.
type span struct{ start, end uint32 }

func (s span) len() int { return int(s.end - s.start) }

// symbol is a distinct label of a request, checked and escaped once.
type symbol struct {
	name, value, pair span
	hash              uint64 // of the pair
	role              role
	// follows is a symbol whose name is known to sort before this one's, or absent.
	follows uint32
	// table is the number of the last chunk to hold the pair, and number is the pair's there.
	table, number uint32
}

// symbols numbers the labels of a request.
type symbols struct {
	all    []symbol
	text   []byte
	byHash map[uint64]uint32
	// compared counts the bytes of long names that have been compared, which a request can ask for in a few bytes.
	compared int
}

func (s *symbols) reset() {
	s.all, s.text = s.all[:0], s.text[:0]
	clear(s.byHash)
	s.compared = 0
}

func (s *symbols) bytes(at span) []byte { return s.text[at.start:at.end] }

func (s *symbols) keep(text []byte) span {
	s.text = append(s.text, text...)
	return span{uint32(len(s.text) - len(text)), uint32(len(s.text))}
}

// intern returns the number of a label.
func (s *symbols) intern(name, value []byte, seed uint64) uint32 {
	hash := xxh3.HashSeed(value, xxh3.HashSeed(name, seed))
	for ; ; hash++ {
		n, found := s.byHash[hash]
		if !found {
			break
		}
		if known := &s.all[n]; bytes.Equal(s.bytes(known.value), value) && bytes.Equal(s.bytes(known.name), name) {
			return n
		}
	}
	added := symbol{name: s.keep(name), value: s.keep(value), role: roleOf(name, value), follows: absent}
	if added.role == plainLabel {
		added.pair.start = uint32(len(s.text))
		s.text = series.AppendPair(s.text, name, value)
		added.pair.end = uint32(len(s.text))
		added.hash = series.Pair(s.bytes(added.pair)).Hash(seed)
	}
	s.byHash[hash] = uint32(len(s.all))
	s.all = append(s.all, added)
	return uint32(len(s.all) - 1)
}

func roleOf(name, value []byte) role {
	switch {
	case len(name) == 0 || len(name)+len(value) > maxLabelBytes || !utf8.Valid(name) && series.SentPlace(name) < 0 || !utf8.Valid(value):
		return invalidLabel
	case len(value) == 0:
		return emptyLabel
	case string(name) == model.MetricNameLabel:
		return nameLabel
	case string(name) == model.JobLabel:
		return jobLabel
	case series.SentPlace(name) >= 0:
		return replicaLabel
	}
	return plainLabel
}

func (s *symbols) compareNames(a, b uint32) int {
	const long = 256
	s.compared += min(s.all[a].name.len(), s.all[b].name.len()) / long * long
	return bytes.Compare(s.bytes(s.all[a].name), s.bytes(s.all[b].name))
}

// ordered reports whether the names of some labels strictly ascend.
func (s *symbols) ordered(labels []uint32) bool {
	for i := 1; i < len(labels); i++ {
		if label := &s.all[labels[i]]; label.follows != labels[i-1] {
			if s.compareNames(labels[i-1], labels[i]) >= 0 {
				return false
			}
			label.follows = labels[i-1]
		}
	}
	return true
}

// describe shows the start of a label set, for an error.
func (s *symbols) describe(labels []uint32) string {
	text := []byte{'{'}
	for i, n := range labels[:min(len(labels), 12)] {
		if i > 0 {
			text = append(text, ", "...)
		}
		text = fmt.Appendf(text, "%.60q=%.60q", s.bytes(s.all[n].name), s.bytes(s.all[n].value))
	}
	return string(append(text, '}'))
}
