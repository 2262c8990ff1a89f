package delivery

import (
	"cmp"
	"slices"

	"pail/internal/base/keys"
	"pail/internal/health"
	"pail/internal/store/catalog"
	"pail/internal/store/commit"
	"pail/internal/store/segment"
)

// queryNodes are those of one roster, in order. Every commit needs them, and most members are ingesters.
type queryNodes struct {
	roster  *catalog.Roster
	all     []commit.Writer
	near    []*catalog.Member // in this node's zone
	loading segment.Ranges    // what those must load from the bucket
}

func (c *Courier) queryNodes() *queryNodes {
	roster := c.Roster()
	if known := c.known.Load(); known != nil && known.roster == roster {
		return known
	}
	nodes := &queryNodes{roster: roster, loading: loadingIn(roster, c.Self.Zone)}
	for _, m := range roster.With(c.Self) {
		if m.Query {
			nodes.all = append(nodes.all, m.Writer)
		}
		if m.Query && m.Zone == c.Self.Zone {
			nodes.near = append(nodes.near, &m)
		}
	}
	c.known.Store(nodes)
	return nodes
}

// readers returns the first live query nodes of this node's zone, in the order in which they are asked to read a commit.
// There is one more than a fetch tries, since it may pass over this node.
func (c *Courier) readers(id commit.ID) []commit.Writer {
	return c.firstReaders(id, sourcesPerFetch+1, health.Alive)
}

// firstReaders returns up to so many of a commit's readers that are in no worse than some state.
func (c *Courier) firstReaders(id commit.ID, count int, worst health.State) (readers []commit.Writer) {
	type candidate struct {
		*catalog.Member
		affinity uint64
	}
	near := c.queryNodes().near
	left := make([]candidate, len(near))
	for i, m := range near {
		left[i] = candidate{m, catalog.Affinity(keys.Range{Lo: uint64(id.Lane) + id.Seq}, m.Node)}
	}
	for len(left) > 0 && len(readers) < count {
		next := slices.MinFunc(left, func(a, b candidate) int {
			return cmp.Or(catalog.FitFirst(*a.Member, *b.Member), cmp.Compare(a.affinity, b.affinity))
		})
		left = slices.DeleteFunc(left, func(m candidate) bool { return m == next })
		if c.Health.State(next.Node) <= worst {
			readers = append(readers, next.Writer)
		}
	}
	return readers
}
