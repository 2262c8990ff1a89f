package span

import (
	"encoding/binary"
	"math"
	"strconv"

	"github.com/zeebo/xxh3"

	"pail/internal/columns"
	"pail/internal/traces/proto"
)

// numberTerm is for a double, which has many spellings. No text is invalid UTF-8, as this value is.
func numberTerm(key []byte, f float64) uint64 {
	if f == 0 {
		f = 0 // and not -0
	}
	value := [9]byte{0xff}
	binary.LittleEndian.PutUint64(value[1:], math.Float64bits(f))
	return columns.PairTerm(key, value[:])
}

// anythingTerm is for a value whose text would be costly to make. It passes every search for the key.
func anythingTerm(key []byte) uint64 { return columns.PairTerm(key, []byte{0xff}) }

// Term returns one of the terms that WantedTerms gives for each text that the tag is.
func (t Tag) Term() uint64 {
	var digits [20]byte
	switch t.Raw.Kind {
	case proto.ValueString:
		return columns.PairTerm(t.Key, t.Raw.Bytes)
	case proto.ValueBool:
		return columns.PairTerm(t.Key, strconv.AppendBool(digits[:0], t.Raw.Number != 0))
	case proto.ValueInt:
		return columns.PairTerm(t.Key, strconv.AppendInt(digits[:0], int64(t.Raw.Number), 10))
	case proto.ValueDouble:
		if f := math.Float64frombits(t.Raw.Number); !math.IsNaN(f) {
			return numberTerm(t.Key, f)
		}
	}
	return anythingTerm(t.Key)
}

// Term is that of p.tag, which would allocate for a UUID, and hash every key.
func (p *Pair) Term() uint64 {
	var spelt [len(uuidText)]byte
	text := p.Bytes
	switch p.Kind {
	case proto.ValueString:
	case ValueUUID:
		spelt = (*uuid)(p.Bytes).text()
		text = spelt[:]
	case proto.ValueInt:
		text = strconv.AppendInt(spelt[:0], int64(p.Number), 10)
	default:
		return p.Tag().Term()
	}
	if p.Code == 0 {
		return columns.PairTerm(p.Key, text)
	}
	return xxh3.HashSeed(text, keyHashes[p.Code].ofTerm)
}

func WantedTerms(tags []WantedTag) (wanted columns.Wanted) {
	for _, t := range tags {
		key := []byte(t.Key)
		either := []uint64{columns.PairTerm(key, []byte(t.Text)), anythingTerm(key)}
		if f, err := strconv.ParseFloat(t.Text, 64); err == nil {
			either = append(either, numberTerm(key, f))
		}
		wanted = append(wanted, either)
	}
	return wanted
}
