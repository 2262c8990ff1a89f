package logs

import (
	"sync/atomic"

	"pail/internal/columns"
	"pail/internal/logs/grams"
	"pail/internal/logs/group"
)

// A search for rare text decompresses every line of its service's tail, and a busy service is searched many
// times before a line is flushed. So the second search that passes over a stripe of groups gives it the filters
// that a row group has, for about the cost of one more search. A service that nobody searches pays nothing.
const (
	stripeGroups = 64
	stripeRows   = 4096
	// A stripe with fewer rows is not worth filters, which then take a few percent of what its chunks do.
	minFilteredRows = 512
	// maxFilteredBytes bounds the lines that are held while filters are made.
	maxFilteredBytes = 2 << 20
)

// stripe is some consecutive groups of one service.
type stripe struct {
	groups, rows int // guarded by the tail's mu
	closed       atomic.Bool
	searches     atomic.Int32 // since it was closed
	filters      atomic.Pointer[stripeFilters]
}

type stripeFilters struct {
	// covered has a bit for each group that the filters know. The search that made them may not have seen all.
	covered    uint64
	words, ids []byte
}

// addToStripe returns the stripe of a service's next group, and the group's place in it.
func (s *serviceGroups) addToStripe(rows int) (*stripe, uint8) {
	if s.open == nil || s.open.closed.Load() {
		s.open = new(stripe)
	}
	open := s.open
	open.groups++
	open.rows += rows
	if open.groups == stripeGroups || open.rows >= stripeRows {
		open.closed.Store(true)
	}
	return open, uint8(open.groups - 1)
}

// ruledOut returns a bit for each of the stripe's groups that cannot have what probe needs.
func (s *stripe) ruledOut(probe *grams.Probe) uint64 {
	f := s.filters.Load()
	if f == nil || probe.PassesWords(f.words) && probe.PassesIDs(f.ids) {
		return 0
	}
	return f.covered
}

// wantsFilters counts a search, and reports whether that is the one to make the filters.
func (s *stripe) wantsFilters() bool {
	return s.closed.Load() && s.rows >= minFilteredRows && s.searches.Add(1) == 2
}

// filterMaker makes the filters of one stripe after another.
type filterMaker struct {
	grams grams.Builder
	lines columns.Strings
}

// filter gives a stripe the filters of some of its groups.
func (m *filterMaker) filter(d *group.Decoder, groups []*entry) error {
	f := new(stripeFilters)
	m.lines.Reset()
	for _, g := range groups {
		if len(m.lines.Data) >= maxFilteredBytes {
			break
		}
		batch, err := d.Decode(&g.Group, &group.Wanted{Lines: true})
		if err != nil {
			return err
		}
		for _, line := range batch.Lines {
			m.lines.Append(line)
		}
		f.covered |= 1 << g.place
	}
	f.words = m.grams.AppendWords(nil, m.lines.Data, uint32(groups[0].Serial))
	f.ids = m.grams.AppendIDs(nil, &m.lines)
	groups[0].stripe.filters.Store(f)
	return nil
}
