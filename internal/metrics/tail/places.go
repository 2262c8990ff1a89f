package tail

import "pail/internal/metrics/series"

// fewSeries of one group need no table. Reading their ids is quicker than a miss of the processor's cache.
const fewSeries = 64

// places finds a family's series by id. It is a table with linear probing that
// holds only each series' place, plus one so that zero is free, and checks an id
// by looking in the group: about 10 bytes a series, where a map took 30.
type places struct {
	table []place
	count int
}

// home uses the high half of an id. The low half is the key, which a shard narrows.
func (p *places) home(id uint64) int { return int(id >> 32 * uint64(len(p.table)) >> 32) }

func (p *places) after(i int) int {
	if i+1 == len(p.table) {
		return 0
	}
	return i + 1
}

func (f *family) idAt(at place) series.StrandID { return f.groups[at.group()].idOf(at.slot()) }

func (f *family) isAt(id series.StrandID, at place) bool {
	g := f.groups[at.group()]
	return g.ids[at.slot()] == id.ID && g.rests[at.slot()] == id.Rest
}

// probe returns the entry of the table that holds an id, or the free one where it belongs.
func (f *family) probe(id series.StrandID) int {
	p := &f.places
	i := p.home(id.ID)
	for p.table[i] != 0 && !f.isAt(id, p.table[i]-1) {
		i = p.after(i)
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
	return f.places.table[f.probe(id)] - 1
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
	p.table[i] = at + 1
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
		if distance(p.home(f.idAt(p.table[i]-1).ID), i) >= distance(gap, i) {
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
	f.places = places{table: make([]place, 3*needed)}
	for index, g := range f.groups {
		for slot, id := range g.ids {
			f.list(id, placeOf(index, slot))
		}
	}
}
