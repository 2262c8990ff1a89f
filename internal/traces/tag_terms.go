package traces

import (
	"encoding/binary"
	"math"
	"strconv"

	"github.com/zeebo/xxh3"

	"pail/internal/columns"
)

// Each row group has a columns.Sieve of all the tags that a search can match.
// A writer holds at most one term for groupBytesPerTerm of the bytes that a row group may have.
const (
	groupBytesPerTerm = 16
	// tagBits lets one absent term in 4,000 pass. A day has a thousand row groups, and each takes a megabyte to read.
	tagBits = 20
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

// term returns one of the terms that wantedTerms gives for each text that the tag is.
func (t Tag) term() uint64 {
	var digits [20]byte
	switch t.value.kind {
	case valueString:
		return columns.PairTerm(t.Key, t.value.bytes)
	case valueBool:
		return columns.PairTerm(t.Key, strconv.AppendBool(digits[:0], t.value.number != 0))
	case valueInt:
		return columns.PairTerm(t.Key, strconv.AppendInt(digits[:0], int64(t.value.number), 10))
	case valueDouble:
		if f := math.Float64frombits(t.value.number); !math.IsNaN(f) {
			return numberTerm(t.Key, f)
		}
	}
	return anythingTerm(t.Key)
}

// term is that of p.tag, which would allocate for a UUID, and hash every key.
func (p *pair) term() uint64 {
	var spelt [len(uuidText)]byte
	text := p.bytes
	switch p.kind {
	case valueString:
	case valueUUID:
		spelt = (*uuid)(p.bytes).text()
		text = spelt[:]
	case valueInt:
		text = strconv.AppendInt(spelt[:0], int64(p.number), 10)
	default:
		return p.tag().term()
	}
	if p.code == 0 {
		return columns.PairTerm(p.key, text)
	}
	return xxh3.HashSeed(text, keyHashes[p.code].ofTerm)
}

func wantedTerms(tags []WantedTag) (wanted columns.Wanted) {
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

// tagGatherer collects the terms of the rows of one row group.
type tagGatherer struct {
	terms  columns.Terms
	addTag func(Tag) bool
	// origins has the hashes of the resources and scopes whose tags are among the terms. Many rows share each.
	origins         map[uint64]struct{}
	resource, scope lastHash
	plain           uint64 // has a bit for each kind and status that is among the terms
}

func newTagGatherer(groupBytes int) *tagGatherer {
	g := &tagGatherer{terms: columns.Terms{Most: groupBytes / groupBytesPerTerm, Bits: tagBits}, origins: map[uint64]struct{}{}}
	g.addTag = func(t Tag) bool { return g.terms.Add(t.term()) }
	return g
}

func (g *tagGatherer) add(r *row) {
	for p := (pairReader{rest: r.attributes}); p.next(); {
		g.terms.Add(p.term())
	}
	g.addFields(r)
	g.addOrigin(r)
}

// addFields adds what is neither an attribute nor of the origin.
func (g *tagGatherer) addFields(r *row) {
	// Most spans have nothing but a kind and a status, of which there are few.
	if len(r.statusMessage)+len(r.rest) == 0 && uint32(r.Kind|r.Status) < 8 {
		bit := uint64(1) << (8*r.Kind + r.Status)
		if g.plain&bit != 0 {
			return
		}
		g.plain |= bit
	}
	r.yieldFields(g.addTag)
	for e := range r.Events() {
		e.Tags()(g.addTag)
	}
}

func (g *tagGatherer) addOrigin(r *row) {
	if g.isNew(g.resource.of(r.resource, r.tenant.seed)) {
		r.ResourceTags()(g.addTag)
	}
	if g.isNew(g.scope.of(r.scope, ^r.tenant.seed)) {
		r.yieldScope(g.addTag)
	}
}

func (g *tagGatherer) isNew(origin uint64) bool {
	_, known := g.origins[origin]
	if !known {
		g.origins[origin] = struct{}{}
	}
	return !known
}

// endGroup returns the row group's terms, which the caller must empty.
func (g *tagGatherer) endGroup() *columns.Terms {
	clear(g.origins)
	g.plain = 0
	g.resource = lastHash{}
	g.scope = lastHash{}
	return &g.terms
}
