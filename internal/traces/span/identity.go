package span

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"slices"

	"github.com/zeebo/xxh3"

	"pail/internal/traces/proto"
)

// Identifier hashes all of a span but the order of its attributes, which means nothing in OTLP and may differ in a retry.
// A span is stored as it came, so blocks may hold it in several orders. It reuses its memory.
type Identifier struct {
	Scratch, sorted []byte
	// origins has the hashes of the origins that were met lately, by a hash of their bytes as they came.
	origins map[uint64]uint64
	keys    []placedKey
}

// maxKnownOrigins is about as many as a large fleet has, and they take 2 MB.
const maxKnownOrigins = 64 << 10

var attributeFields = []Field{{num: proto.SpanAttributes, kind: pairs}}

func (i *Identifier) Hash(seed uint64, s *Span) uint64 {
	head := *s
	head.Attributes = nil
	head.Rest = nil
	i.Scratch = head.AppendOTLP(i.Scratch[:0])
	sum := xxh3.HashSeed(i.Scratch, i.OfOrigin(seed, s))
	i.Scratch = i.Scratch[:0]
	for r := (PairReader{Rest: s.Attributes}); r.Next(); {
		i.Scratch = r.AppendOTLP(i.Scratch)
	}
	return i.Add(i.Add(sum, i.Scratch, attributeFields), s.Rest, RestFields)
}

// HashForSQL is the value of block.HashColumn. It stands for what SQL cannot compare of a span: its parent, origin, attributes, events and links.
// Every span that is flushed needs one, so it is given the sum of OfPair for the attributes, where hash sorts them. The origin's seed is zero.
func (i *Identifier) HashForSQL(s *Span, ofOrigin, ofPairs uint64) uint32 {
	return uint32(i.Add(ofOrigin+s.Parent+ofPairs, s.Rest, RestFields))
}

func (i *Identifier) OfPair(p *Pair) uint64 {
	switch p.Kind {
	case proto.ValueString:
		if p.Code != 0 {
			return xxh3.HashSeed(p.Bytes, keyHashes[p.Code].ofString)
		}
		fallthrough
	case ValueUUID:
		return xxh3.HashSeed(p.Bytes, xxh3.HashSeed(p.Key, uint64(p.Kind)))
	case proto.ValueInt:
		return xxh3.HashSeed(p.Key, p.Number)
	}
	// A map's pairs may come in any order, and a NaN with any bits.
	i.Scratch = p.AppendOTLP(i.Scratch[:0])
	return i.Add(0, i.Scratch, attributeFields)
}

func (i *Identifier) OfOrigin(seed uint64, s *Span) uint64 {
	raw := xxh3.HashSeed(s.RawScope, xxh3.HashSeed(s.RawResource, seed))
	sum, known := i.origins[raw]
	if !known {
		if i.origins == nil || len(i.origins) == maxKnownOrigins {
			i.origins = map[uint64]uint64{}
		}
		sum = i.Add(i.AddResource(seed, s.RawResource), s.RawScope, ScopeFields)
		i.origins[raw] = sum
	}
	return sum
}

func (i *Identifier) Add(sum uint64, message []byte, fields []Field) uint64 {
	if len(message) == 0 {
		return xxh3.HashSeed(nil, sum)
	}
	c := Canonicalizer{sortsPairs: true}
	i.sorted = c.AppendFields(i.sorted[:0], message, fields)
	return xxh3.HashSeed(i.sorted, sum)
}

// AddResource is add for a resource. It is canonical already, so if it has only attributes that are strings, they need only be sorted.
func (i *Identifier) AddResource(sum uint64, resource []byte) uint64 {
	attributes, rest, ok := cutShortest(resource, proto.HeadField)
	i.keys = i.keys[:0]
	for left := attributes; ok && len(left) > 0; {
		var key, keyValue, anyValue []byte
		start := len(attributes) - len(left)
		keyValue, left, _ = cutShortest(left, proto.ResourceAttributes)
		key, anyValue, ok = SplitPair(keyValue)
		ok = ok && len(anyValue) > 0 && anyValue[0]>>3 == proto.ValueString
		i.keys = append(i.keys, placeKey(key, start, len(attributes)-len(left)))
	}
	if !ok {
		return i.Add(sum, resource, ResourceFields)
	}
	i.sorted = append(i.sorted[:0], resource[:len(resource)-len(rest)-len(attributes)]...)
	i.sorted = append(appendSorted(i.sorted, attributes, i.keys), rest...)
	return xxh3.HashSeed(i.sorted, sum)
}

// WithoutCopies drops those of some sorted spans that differ from one before them only in order.
func (i *Identifier) WithoutCopies(seed uint64, spans []*Span) []*Span {
	kept := spans[:0]
	for rest := spans; len(rest) > 0; {
		n := 1
		for n < len(rest) && rest[n].Start == rest[0].Start && rest[n].ID == rest[0].ID {
			n++
		}
		if n == 1 {
			kept = append(kept, rest[0])
		} else {
			kept = i.appendUnlike(kept, seed, rest[:n])
		}
		rest = rest[n:]
	}
	return kept
}

func (i *Identifier) appendUnlike(kept []*Span, seed uint64, spans []*Span) []*Span {
	seen := map[uint64]bool{}
	for _, s := range spans {
		if hash := i.Hash(seed, s); !seen[hash] {
			seen[hash] = true
			kept = append(kept, s)
		}
	}
	return kept
}

// placedKey locates a canonical field that holds a KeyValue.
type placedKey struct {
	head       uint64 // the first bytes of its key, which order most
	start, end int32
}

func placeKey(key []byte, start, end int) placedKey {
	var head [8]byte
	copy(head[:], key)
	return placedKey{binary.BigEndian.Uint64(head[:]), int32(start), int32(end)}
}

func keyOf(field []byte) []byte {
	keyValue, _ := proto.CutField(field)
	key, _ := proto.CutField(keyValue)
	return key
}

// appendSorted appends some of those fields in the order of their keys. Those of one key keep their order, since the first counts.
func appendSorted(dst, fields []byte, keys []placedKey) []byte {
	slices.SortFunc(keys, func(a, b placedKey) int {
		if a.head != b.head {
			return cmp.Compare(a.head, b.head)
		}
		return cmp.Or(bytes.Compare(keyOf(fields[a.start:]), keyOf(fields[b.start:])), cmp.Compare(a.start, b.start))
	})
	for _, k := range keys {
		dst = append(dst, fields[k.start:k.end]...)
	}
	return dst
}

// sortByKey is appendSorted in place.
func sortByKey(fields []byte) {
	keys := make([]placedKey, 0, 16)
	for rest := fields; len(rest) > 0; {
		key, start := keyOf(rest), len(fields)-len(rest)
		_, rest = proto.CutField(rest)
		keys = append(keys, placeKey(key, start, len(fields)-len(rest)))
	}
	if len(keys) > 1 {
		copy(fields, appendSorted(make([]byte, 0, len(fields)), fields, keys))
	}
}
