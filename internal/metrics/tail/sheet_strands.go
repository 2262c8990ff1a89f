package tail

import (
	"math/bits"
	"slices"

	"github.com/zeebo/xxh3"

	"pail/internal/metrics/series"
	"pail/internal/metrics/sources"
)

// strand is what a sheet knows of the sender of a row, in a family that has strands.
type strand struct {
	// server is nil unless the source names a replica. labels is then a hash of the other labels, or zero without a source.
	server *sources.Server
	labels uint64
}

// describeStrands looks at the slots that are new.
func (s *sheet) describeStrands(g *pinnedGroup) {
	if len(s.strands) >= len(g.ids) {
		return
	}
	s.strands = slices.Grow(s.strands, len(g.ids)-len(s.strands))
	labels, servers := labelCursor{rest: g.labels}, map[string]*sources.Server{}
	var pairs []series.Pair
	var set []byte
	for slot := len(s.strands); slot < len(g.ids); slot++ {
		var one strand
		if pairs = g.pairs.appendPairs(pairs[:0], labels.of(slot)); series.HasSource(pairs) {
			set = series.AppendSet(set[:0], pairs[1:])
			one.labels = xxh3.Hash(set) | 1
			if one.server = servers[string(pairs[0])]; one.server == nil && pairs[0].NamesReplica() {
				one.server = sources.ServerOf(pairs[0])
				servers[string(pairs[0])] = one.server
			}
		}
		s.strands = append(s.strands, one)
	}
	s.count()
}

// strandSorter finds the rows of a family that share a key, as the strands of one series do.
type strandSorter struct {
	table []int32 // of places in keyed, from 1, with linear probing
	keyed []keyedRows
	// ordered is the last two servers of which the first was found to precede the second.
	ordered [2]*sources.Server
	touched int32 // keeps the compiler from leaving touchTimes out
}

// keyedRows is the first two rows that have some key, and how many there are.
type keyedRows struct {
	key, count uint32
	rows       [2]rowAt
}

// rowAt is a slot in one of the views, from 1, or with zero in a group that has none.
type rowAt struct{ view, slot int32 }

// sort leaves unmarked the rows that are whole series as they stand, and takes out the second servers that add nothing to those.
// It marks the rest as stranded. They are given to package sources.
func (s *strandSorter) sort(p *Pinned, family []pinnedGroup) {
	knownFrom, count := p.knownFrom, 0
	for i := range family {
		count += len(family[i].ids)
	}
	size := 2 << bits.Len(uint(count))
	s.table, s.keyed = slices.Grow(s.table[:0], size)[:size], s.keyed[:0]
	clear(s.table)
	for i := range family {
		g := &family[i]
		v := p.viewOf(g)
		if v != nil {
			knownFrom = max(knownFrom, v.from)
			if g.sheet.paired && p.filter.TakesRows() {
				s.touched += v.touchTimes()
			}
		}
		for slot, id := range g.ids {
			if v == nil || v.rows[slot].count > 0 || v.rows[slot].odd&lackingRow != 0 {
				s.add(p, uint32(id), rowAt{int32(g.view), int32(slot)})
			}
		}
	}
	wanted := sources.OrdinaryTraits(family[0].family.name, &p.filter.Selector)
	for i := range s.keyed {
		if k := &s.keyed[i]; !s.settle(p, k, wanted, knownFrom) {
			p.markStranded(k.rows[0])
			p.markStranded(k.rows[1])
		}
	}
}

func (s *strandSorter) add(p *Pinned, key uint32, row rowAt) {
	mask := len(s.table) - 1
	at := int(key) & mask
	for s.table[at] != 0 && s.keyed[s.table[at]-1].key != key {
		at = (at + 1) & mask
	}
	if s.table[at] == 0 {
		s.keyed = append(s.keyed, keyedRows{key: key})
		s.table[at] = int32(len(s.keyed))
	}
	k := &s.keyed[s.table[at]-1]
	if k.count++; k.count <= 2 {
		k.rows[k.count-1] = row
	} else {
		p.markStranded(row)
	}
}

// touchTimes reads the chosen rows' times in order, which is far quicker than waiting for each when its pair is looked at.
func (v *sheetView) touchTimes() (sum int32) {
	const perLine = 16
	for _, row := range v.rows {
		for at := row.end() - 1; at >= row.first; at -= perLine {
			sum += v.times[at]
		}
	}
	return sum
}

func (s *strandSorter) precedes(a, b *sources.Server) bool {
	switch s.ordered {
	case [2]*sources.Server{a, b}:
		return true
	case [2]*sources.Server{b, a}:
		return false
	}
	precedes := a.Precedes(b)
	if precedes {
		s.ordered = [2]*sources.Server{a, b}
	}
	return precedes
}

func (p *Pinned) markStranded(at rowAt) {
	if at.view != 0 {
		p.views[at.view-1].rows[at.slot].odd |= strandedRow
	}
}

// strandRow is a row of a view.
type strandRow struct {
	*sheetRow
	strand
	view *sheetView
}

func (p *Pinned) strandAt(at rowAt) strandRow {
	v := &p.views[at.view-1]
	return strandRow{&v.rows[at.slot], v.strands[at.slot], v}
}

func (r strandRow) scrapes() sources.Scrapes {
	return sources.Scrapes{Base: r.view.from, Times: r.view.times[r.first:r.end()]}
}

// settle reports whether one of the rows with some key is the whole series. It then takes out the other.
func (s *strandSorter) settle(p *Pinned, k *keyedRows, wanted series.Traits, knownFrom int64) bool {
	if k.count > 2 || k.rows[0].view == 0 || k.count == 2 && k.rows[1].view == 0 {
		return false
	}
	first := p.strandAt(k.rows[0])
	if k.count == 1 && first.server == nil {
		return true
	}
	if !p.filter.TakesRows() { // the query may show the servers, or be reading the margin
		return false
	}
	if k.count == 1 {
		return first.has(wanted) && sources.AloneSuffices(first.scrapes(), &p.filter.Selector, knownFrom)
	}
	second := p.strandAt(k.rows[1])
	if first.server == nil || second.server == nil || first.labels != second.labels || !first.has(wanted|series.Even) || !second.has(wanted|series.Even) {
		return false
	}
	if s.precedes(second.server, first.server) {
		first, second = second, first
	} else if !s.precedes(first.server, second.server) {
		return false
	}
	if (first.traits|second.traits)&series.Ended != 0 || !sources.FirstSuffices(first.scrapes(), second.scrapes(), &p.filter.Selector, knownFrom) {
		return false
	}
	second.count = 0
	return true
}
