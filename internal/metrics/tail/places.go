package tail

import (
	"math/bits"

	"pail/internal/metrics/series"
)

// fewSeries of one group need no table. Reading their ids is quicker than a miss of the processor's cache.
const fewSeries = 64

// places finds a family's series by id. It is a table with linear probing that
// holds only each series' place, plus one so that zero is free, and checks an id
// by looking in the group: about 10 bytes a series, where a map took 30.
//
// The bits of an entry that no place needs have some of the id, so the groups of other series are seldom looked in.
type places struct {
	table []uint32
	count int
	// placeMask has the bits of an entry that are for the place.
	placeMask uint32
}

// home uses the high half of an id. The low half is the key, which a shard narrows.
func (p *places) home(id uint64) int { return int(id >> 32 * uint64(len(p.table)) >> 32) }

// mark returns the bits of an id that its entry has. They are those that matter least to home.
func (p *places) mark(id uint64) uint32 { return uint32(id>>32) * (p.placeMask + 1) }

func (p *places) at(i int) place { return place(p.table[i]&p.placeMask) - 1 }

func (p *places) after(i int) int {
	if i+1 == len(p.table) {
		return 0
	}
	return i + 1
}

// skip returns the first entry from one on that is free, or has an id's mark.
func (p *places) skip(i int, id uint64) int {
	for mark := p.mark(id); p.table[i] != 0 && p.table[i]&^p.placeMask != mark; {
		i = p.after(i)
	}
	return i
}

func (f *family) idAt(at place) series.StrandID { return f.groups[at.group()].idOf(at.slot()) }

// probe returns the entry of the table that holds an id, or the free one where it belongs.
func (f *family) probe(id series.StrandID) int {
	p := &f.places
	i := p.skip(p.home(id.ID), id.ID)
	for p.table[i] != 0 && f.idAt(p.at(i)) != id {
		i = p.skip(p.after(i), id.ID)
	}
	return i
}

// find returns where a series is, or nowhere. It tries a likely place first, which may be any.
func (f *family) find(id series.StrandID, likely place) place {
	if likely.group() < len(f.groups) {
		if g := f.groups[likely.group()]; likely.slot() < len(g.ids) && g.idOf(likely.slot()) == id {
			return likely
		}
	}
	if f.places.table == nil {
		for slot, own := range f.first.ids {
			if own == id.ID && f.first.idOf(slot) == id {
				return place(slot)
			}
		}
		return nowhere
	}
	return f.places.at(f.probe(id))
}

// list enters a series that is in its group, and not yet in the table. There must be room.
func (f *family) list(id uint64, at place) {
	p := &f.places
	if p.count++; p.table == nil {
		return
	}
	i := p.home(id)
	for p.table[i] != 0 {
		i = p.after(i)
	}
	p.table[i] = p.mark(id) | uint32(at+1)
}

// unlist removes a series that is still in its group, and closes the gap.
func (f *family) unlist(id series.StrandID) {
	p := &f.places
	if p.count--; p.table == nil {
		return
	}
	gap := f.probe(id)
	distance := func(from, to int) int { return (to - from + len(p.table)) % len(p.table) }
	for i := p.after(gap); p.table[i] != 0; i = p.after(i) {
		if distance(p.home(f.idAt(p.at(i)).ID), i) >= distance(gap, i) {
			p.table[gap], gap = p.table[i], i
		}
	}
	p.table[gap] = 0
}

// fitPlaces makes room for one more series, and gives back a table that is mostly free.
func (f *family) fitPlaces() {
	needed := f.places.count + 1
	if size := len(f.places.table); 5*needed <= 3*size && size <= 12*needed || size == 0 && needed <= fewSeries {
		return
	}
	// A family gets another group only once all are full, and a new table before this one is.
	mostPlaces := (len(f.groups)+1)*groupSize + 3*needed
	f.places = places{table: make([]uint32, 3*needed), placeMask: uint32(uint64(1)<<bits.Len(uint(mostPlaces)) - 1)}
	for index, g := range f.groups {
		for slot, id := range g.ids {
			f.list(id, placeOf(index, slot))
		}
	}
}
