package chunk

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"fmt"
	"hash/maphash"
	"slices"
	"unicode/utf8"

	"github.com/prometheus/common/model"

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
	deltaLabel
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
	rank              uint64 // the first bytes of the name, which mostly decide its order
	role              role
	// follows is a symbol whose name is known to sort before this one's, or absent.
	follows uint32
	// table is the number of the last chunk to hold the pair, and number is the pair's there.
	table, number uint32
	// section is the last that an entry with this metric name went to.
	section uint32
}

var internSeed = maphash.MakeSeed()

// symbols numbers the labels of a request.
type symbols struct {
	all  []symbol
	text []byte
	// slots finds a symbol by linear probing. Its length is a power of two, and at most half are taken.
	slots []slot
	// compared counts the bytes of long names that have been compared, which a request can ask for in a few bytes.
	compared int
}

type slot struct {
	hash   uint32
	number uint32 // plus one, so that zero is free
}

const leastSlots = 512

func (s *symbols) reset() {
	s.all, s.text = s.all[:0], s.text[:0]
	s.clearSlots(leastSlots)
	s.compared = 0
}

func (s *symbols) clearSlots(count int) {
	s.slots = slices.Grow(s.slots[:0], count)[:count]
	clear(s.slots)
}

func (s *symbols) growSlots() {
	taken := slices.DeleteFunc(slices.Clone(s.slots), func(at slot) bool { return at.number == 0 })
	s.clearSlots(4 * len(s.slots))
	mask := uint32(len(s.slots) - 1)
	for _, moved := range taken {
		i := moved.hash
		for s.slots[i&mask].number != 0 {
			i++
		}
		s.slots[i&mask] = moved
	}
}

func (s *symbols) bytes(at span) []byte { return s.text[at.start:at.end] }

func (s *symbols) keep(text []byte) span {
	s.text = append(s.text, text...)
	return span{uint32(len(s.text) - len(text)), uint32(len(s.text))}
}

// intern returns the number of a label.
func (s *symbols) intern(name, value []byte, seed uint64) uint32 {
	hash := uint32(maphash.Bytes(internSeed, value)>>32 + maphash.Bytes(internSeed, name))
	mask := uint32(len(s.slots) - 1)
	i := hash
	for ; s.slots[i&mask].number != 0; i++ {
		if at := s.slots[i&mask]; at.hash == hash {
			if known := &s.all[at.number-1]; bytes.Equal(s.bytes(known.value), value) && bytes.Equal(s.bytes(known.name), name) {
				return at.number - 1
			}
		}
	}
	s.define(name, value, seed)
	s.slots[i&mask] = slot{hash, uint32(len(s.all))}
	if 2*len(s.all) > len(s.slots) {
		s.growSlots()
	}
	return uint32(len(s.all) - 1)
}

// define adds the symbol of a label.
func (s *symbols) define(name, value []byte, seed uint64) {
	var rank [8]byte
	copy(rank[:], name)
	s.all = append(s.all, symbol{rank: binary.BigEndian.Uint64(rank[:]), role: roleOf(name, value), follows: absent})
	added := &s.all[len(s.all)-1]
	if added.role == plainLabel {
		start := uint32(len(s.text))
		s.text = series.AppendPair(s.text, name, value)
		added.pair = span{start, uint32(len(s.text))}
		added.hash = series.Pair(s.bytes(added.pair)).Hash(seed)
	}
	if at := added.pair; at.len() == len(name)+len(value)+len(`"":""`) { // nothing is escaped
		added.name = span{at.start + 1, at.start + 1 + uint32(len(name))}
		added.value = span{at.end - 1 - uint32(len(value)), at.end - 1}
	} else {
		added.name, added.value = s.keep(name), s.keep(value)
	}
}

func roleOf(name, value []byte) role {
	switch {
	case string(name) == series.DeltaLabel:
		return deltaLabel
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
	x, y := &s.all[a], &s.all[b]
	if x.rank != y.rank {
		return cmp.Compare(x.rank, y.rank)
	}
	s.compared += min(x.name.len(), y.name.len()) / long * long
	return bytes.Compare(s.bytes(x.name), s.bytes(y.name))
}

// ordered reports whether the names of some labels strictly ascend.
func (s *symbols) ordered(labels []uint32) bool {
	all := s.all
	var rank uint64
	for i, n := range labels {
		label := &all[n]
		if label.rank <= rank && i > 0 && label.follows != labels[i-1] {
			if s.compareNames(labels[i-1], n) >= 0 {
				return false
			}
			label.follows = labels[i-1]
		}
		rank = label.rank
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
