package tail

import (
	"slices"

	"pail/internal/metrics/chunk"
)

// batchSections is about as many as the processor can wait for at once, a few times over.
const batchSections = 48

// batch is some sections of a chunk that are added together.
//
// A section has few series, and the way to its first leads through a dozen places in memory that nothing has touched for
// seconds. So each step of that way is taken for all sections before the next, and the processor waits for many at once.
// A batch changes nothing, and what it finds is only a guess.
type batch struct {
	sections []arriving
	used     int    // of their room, since the last release
	touched  uint64 // keeps the compiler from leaving the reads out
}

// arriving is a section, and what is known of its first series.
type arriving struct {
	chunk.Section
	cursor  chunk.Cursor // stands at that series
	isEmpty bool
	family  *family
	at      place
}

// release lets go of the chunks and of the families.
func (b *batch) release() {
	all := b.sections[:b.used]
	b.used = 0
	for i := range all {
		s := &all[i]
		s.cursor.Release()
		s.Section, s.family = chunk.Section{}, nil
	}
}

// read takes the next sections, and reports whether there were any.
func (b *batch) read(r *chunk.Reader) bool {
	all := slices.Grow(b.sections[:0], batchSections)[:batchSections]
	count := 0
	for ; count < len(all) && r.Next(&all[count].Section); count++ {
		s := &all[count]
		s.cursor.Reset(s.Body)
		s.isEmpty = !s.cursor.Next()
	}
	b.sections, b.used = all[:count], max(b.used, min(count+1, len(all)))
	return count > 0
}

// locate finds the first series of each section, and reads what adding to it will need. The service is locked.
func (b *batch) locate() {
	const seriesBytes = 6 // about, in a section
	var sum uint64
	for i := range b.sections {
		f := b.sections[i].family
		sum += uint64(f.hash) + uint64(len(f.groups)+len(f.first.ids)+len(f.first.log))
	}
	for i := range b.sections {
		s := &b.sections[i]
		if p := &s.family.places; p.table != nil {
			sum += uint64(p.table[p.home(s.cursor.ID)])
		}
	}
	for i := range b.sections {
		s := &b.sections[i]
		s.at = 0
		if p := &s.family.places; p.table != nil {
			s.at = p.at(p.skip(p.home(s.cursor.ID), s.cursor.ID))
		}
	}
	for i := range b.sections {
		if s := &b.sections[i]; s.at != nowhere {
			g := s.family.groups[s.at.group()]
			sum += uint64(len(g.ids) + len(g.rests) + len(g.log))
		}
	}
	for i := range b.sections {
		if s := &b.sections[i]; s.at != nowhere {
			sum += s.family.groups[s.at.group()].touchSlots(s.at.slot(), s.Body.Len()/seriesBytes)
		}
	}
	for i := range b.sections {
		s := &b.sections[i]
		s.at = s.family.find(s.cursor.StrandID(), s.at)
	}
	for i := range b.sections {
		if s := &b.sections[i]; s.at != nowhere {
			g := s.family.groups[s.at.group()]
			if len(g.log) < cap(g.log) {
				sum += uint64(g.log[:len(g.log)+1][len(g.log)])
			}
			if g.sheet != nil {
				sum += uint64(g.sheet.asked.Load())
			}
		}
	}
	b.touched += sum
}

// touchSlots reads the ids of the slots from one on, and of about so many more.
func (g *group) touchSlots(first, more int) uint64 {
	const idsInLine = 8
	if first >= len(g.ids) {
		return 0
	}
	last := min(first+min(more, 2*idsInLine), len(g.ids)-1)
	return g.ids[first] + g.ids[(first+last)/2] + g.ids[last] + uint64(g.rests[first]+g.rests[last])
}
