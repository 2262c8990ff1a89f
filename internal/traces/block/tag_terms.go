package block

import (
	"pail/internal/columns"
	"pail/internal/traces/span"
)

// Each row group has a columns.Sieve of all the tags that a search can match.
// A writer holds at most one term for GroupBytesPerTerm of the bytes that a row group may have.
const (
	GroupBytesPerTerm = 16
	// tagBits lets one absent term in 4,000 pass. A day has a thousand row groups, and each takes a megabyte to read.
	tagBits = 20
)

// tagGatherer collects the terms of the rows of one row group.
type tagGatherer struct {
	terms  columns.Terms
	addTag func(span.Tag) bool
	// origins has the hashes of the resources and scopes whose tags are among the terms. Many rows share each.
	origins         map[uint64]struct{}
	resource, scope lastHash
	plain           uint64 // has a bit for each kind and status that is among the terms
}

func newTagGatherer(groupBytes int) *tagGatherer {
	g := &tagGatherer{terms: columns.Terms{Most: groupBytes / GroupBytesPerTerm, Bits: tagBits}, origins: map[uint64]struct{}{}}
	g.addTag = func(t span.Tag) bool { return g.terms.Add(t.Term()) }
	return g
}

func (g *tagGatherer) add(r *row) {
	for p := (span.PairReader{Rest: r.Attributes}); p.Next(); {
		g.terms.Add(p.Term())
	}
	g.addFields(r)
	g.addOrigin(r)
}

// addFields adds what is neither an attribute nor of the origin.
func (g *tagGatherer) addFields(r *row) {
	// Most spans have nothing but a kind and a status, of which there are few.
	if len(r.StatusMessage)+len(r.Rest) == 0 && uint32(r.Kind|r.Status) < 8 {
		bit := uint64(1) << (8*r.Kind + r.Status)
		if g.plain&bit != 0 {
			return
		}
		g.plain |= bit
	}
	r.YieldFields(g.addTag)
	for e := range r.Events() {
		e.Tags()(g.addTag)
	}
}

func (g *tagGatherer) addOrigin(r *row) {
	if g.isNew(g.resource.of(r.RawResource, r.tenant.seed)) {
		r.ResourceTags()(g.addTag)
	}
	if g.isNew(g.scope.of(r.RawScope, ^r.tenant.seed)) {
		r.YieldScope(g.addTag)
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
