package traces

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"slices"

	"github.com/zeebo/xxh3"
)

// identifier hashes all of a span but the order of its attributes, which means nothing in OTLP and may differ in a retry.
// A span is stored as it came, so blocks may hold it in several orders. It reuses its memory.
type identifier struct {
	otlp, sorted []byte
	// origins has the hashes of the origins that were met lately, by a hash of their bytes as they came.
	origins map[uint64]uint64
	keys    []placedKey
}

// maxKnownOrigins is about as many as a large fleet has, and they take 2 MB.
const maxKnownOrigins = 64 << 10

var attributeFields = []field{{num: spanAttributes, kind: pairs}}

func (i *identifier) hash(seed uint64, s *Span) uint64 {
	head := *s
	head.attributes = nil
	head.rest = nil
	i.otlp = head.appendOTLP(i.otlp[:0])
	sum := xxh3.HashSeed(i.otlp, i.ofOrigin(seed, s))
	i.otlp = i.otlp[:0]
	for r := (pairReader{rest: s.attributes}); r.next(); {
		i.otlp = r.appendOTLP(i.otlp)
	}
	return i.add(i.add(sum, i.otlp, attributeFields), s.rest, restFields)
}

// hashForSQL is the value of hashColumn. It stands for what SQL cannot compare of a span: its parent, origin, attributes, events and links.
// Every span that is flushed needs one, so it is given the sum of ofPair for the attributes, where hash sorts them. The origin's seed is zero.
func (i *identifier) hashForSQL(s *Span, ofOrigin, ofPairs uint64) uint32 {
	return uint32(i.add(ofOrigin+s.Parent+ofPairs, s.rest, restFields))
}

func (i *identifier) ofPair(p *pair) uint64 {
	switch p.kind {
	case valueString:
		if p.code != 0 {
			return xxh3.HashSeed(p.bytes, keyHashes[p.code].ofString)
		}
		fallthrough
	case valueUUID:
		return xxh3.HashSeed(p.bytes, xxh3.HashSeed(p.key, uint64(p.kind)))
	case valueInt:
		return xxh3.HashSeed(p.key, p.number)
	}
	// A map's pairs may come in any order, and a NaN with any bits.
	i.otlp = p.appendOTLP(i.otlp[:0])
	return i.add(0, i.otlp, attributeFields)
}

func (i *identifier) ofOrigin(seed uint64, s *Span) uint64 {
	raw := xxh3.HashSeed(s.scope, xxh3.HashSeed(s.resource, seed))
	sum, known := i.origins[raw]
	if !known {
		if i.origins == nil || len(i.origins) == maxKnownOrigins {
			i.origins = map[uint64]uint64{}
		}
		sum = i.add(i.addResource(seed, s.resource), s.scope, scopeFields)
		i.origins[raw] = sum
	}
	return sum
}

func (i *identifier) add(sum uint64, message []byte, fields []field) uint64 {
	if len(message) == 0 {
		return xxh3.HashSeed(nil, sum)
	}
	c := canonicalizer{sortsPairs: true}
	i.sorted = c.appendFields(i.sorted[:0], message, fields)
	return xxh3.HashSeed(i.sorted, sum)
}

// addResource is add for a resource. It is canonical already, so if it has only attributes that are strings, they need only be sorted.
func (i *identifier) addResource(sum uint64, resource []byte) uint64 {
	attributes, rest, ok := cutShortest(resource, headField)
	i.keys = i.keys[:0]
	for left := attributes; ok && len(left) > 0; {
		var key, keyValue, anyValue []byte
		start := len(attributes) - len(left)
		keyValue, left, _ = cutShortest(left, resourceAttributes)
		key, anyValue, ok = splitPair(keyValue)
		ok = ok && len(anyValue) > 0 && anyValue[0]>>3 == valueString
		i.keys = append(i.keys, placeKey(key, start, len(attributes)-len(left)))
	}
	if !ok {
		return i.add(sum, resource, resourceFields)
	}
	i.sorted = append(i.sorted[:0], resource[:len(resource)-len(rest)-len(attributes)]...)
	i.sorted = append(appendSorted(i.sorted, attributes, i.keys), rest...)
	return xxh3.HashSeed(i.sorted, sum)
}

// withoutCopies drops those of some sorted spans that differ from one before them only in order.
func (i *identifier) withoutCopies(seed uint64, spans []*Span) []*Span {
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

func (i *identifier) appendUnlike(kept []*Span, seed uint64, spans []*Span) []*Span {
	seen := map[uint64]bool{}
	for _, s := range spans {
		if hash := i.hash(seed, s); !seen[hash] {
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
	keyValue, _ := cutField(field)
	key, _ := cutField(keyValue)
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
		_, rest = cutField(rest)
		keys = append(keys, placeKey(key, start, len(fields)-len(rest)))
	}
	if len(keys) > 1 {
		copy(fields, appendSorted(make([]byte, 0, len(fields)), fields, keys))
	}
}
