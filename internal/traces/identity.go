package traces

import (
	"bytes"
	"cmp"
	"slices"

	"github.com/zeebo/xxh3"
)

// identifier hashes all of a span but the order of its attributes, which means nothing in OTLP and may differ in a retry.
// A span is stored as it came, so blocks may hold it in several orders. It reuses its memory.
type identifier struct {
	otlp, sorted []byte
	// origins has the hashes of the origins that were met lately, by a hash of their bytes as they came.
	origins map[uint64]uint64
}

const maxKnownOrigins = 4096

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
// Every span that is flushed needs one, so it adds up the attributes' hashes, where hash sorts them.
func (i *identifier) hashForSQL(s *Span) uint32 {
	sum := i.ofOrigin(0, s) + s.Parent
	for r := (pairReader{rest: s.attributes}); r.next(); {
		switch r.kind {
		case valueString, valueUUID:
			sum += xxh3.HashSeed(r.bytes, xxh3.HashSeed(r.key, uint64(r.kind)))
		case valueInt:
			sum += xxh3.HashSeed(r.key, r.number)
		default: // a map's pairs may come in any order, and a NaN with any bits
			i.otlp = r.appendOTLP(i.otlp[:0])
			sum += i.add(0, i.otlp, attributeFields)
		}
	}
	return uint32(i.add(sum, s.rest, restFields))
}

func (i *identifier) ofOrigin(seed uint64, s *Span) uint64 {
	raw := xxh3.HashSeed(s.scope, xxh3.HashSeed(s.resource, seed))
	sum, known := i.origins[raw]
	if !known {
		if i.origins == nil || len(i.origins) == maxKnownOrigins {
			i.origins = map[uint64]uint64{}
		}
		sum = i.add(i.add(seed, s.resource, resourceFields), s.scope, scopeFields)
		i.origins[raw] = sum
	}
	return sum
}

func (i *identifier) add(sum uint64, message []byte, fields []field) uint64 {
	c := canonicalizer{sortsPairs: true}
	i.sorted = c.appendFields(i.sorted[:0], message, fields)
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

// sortByKey orders canonical fields that each hold a KeyValue. Those of one key keep their order, since the first counts.
func sortByKey(fields []byte) {
	keyAt := func(start int32) []byte {
		keyValue, _ := cutField(fields[start:])
		key, _ := cutField(keyValue)
		return key
	}
	starts := make([]int32, 0, 32)
	for rest := fields; len(rest) > 0; _, rest = cutField(rest) {
		starts = append(starts, int32(len(fields)-len(rest)))
	}
	slices.SortFunc(starts, func(a, b int32) int { return cmp.Or(bytes.Compare(keyAt(a), keyAt(b)), cmp.Compare(a, b)) })
	if slices.IsSorted(starts) {
		return
	}
	sorted := make([]byte, 0, len(fields))
	for _, start := range starts {
		_, rest := cutField(fields[start:])
		sorted = append(sorted, fields[start:len(fields)-len(rest)]...)
	}
	copy(fields, sorted)
}
