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
	// The origin of the last span, which the next often has too.
	resource, scope []byte
	ofOrigin        uint64
}

var attributeFields = []field{{num: spanAttributes, kind: pairs}}

// hash must be given the same seed each time.
func (i *identifier) hash(seed uint64, s *Span) uint64 {
	if i.ofOrigin == 0 || !bytes.Equal(i.resource, s.resource) || !bytes.Equal(i.scope, s.scope) {
		i.resource = append(i.resource[:0], s.resource...)
		i.scope = append(i.scope[:0], s.scope...)
		i.ofOrigin = i.add(i.add(seed, s.resource, resourceFields), s.scope, scopeFields)
	}
	head := *s
	head.attributes = nil
	head.rest = nil
	i.otlp = head.appendOTLP(i.otlp[:0])
	sum := xxh3.HashSeed(i.otlp, i.ofOrigin)
	i.otlp = i.otlp[:0]
	for r := (pairReader{rest: s.attributes}); r.next(); {
		i.otlp = r.appendOTLP(i.otlp)
	}
	return i.add(i.add(sum, i.otlp, attributeFields), s.rest, restFields)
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
