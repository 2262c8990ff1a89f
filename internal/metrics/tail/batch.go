package tail

import (
	"pail/internal/metrics/chunk"
	"pail/internal/metrics/series"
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
	touched  uint64 // keeps the compiler from leaving the reads out
}

// arriving is a section, and what is known of its first series.
type arriving struct {
	chunk.Section
	family *family
	id     series.StrandID
	at     place
	group  *group // of that place, or nil
}

func (b *batch) reset() {
	clear(b.sections)
	b.sections = b.sections[:0]
}

// read takes the next sections, and reports whether there were any.
func (b *batch) read(r *chunk.Reader, c *chunk.Cursor) bool {
	b.reset()
	var section chunk.Section
	for len(b.sections) < batchSections && r.Next(&section) {
		c.Reset(section.Body)
		c.Next() // whoever adds the section finds what is wrong with it
		b.sections = append(b.sections, arriving{Section: section, id: c.StrandID()})
	}
	return len(b.sections) > 0
}

// locate finds the first series of each section, and reads what adding to it will need. The service is locked.
func (b *batch) locate() {
	var sum uint64
	for i := range b.sections {
		f := b.sections[i].family
		sum += uint64(f.hash) + uint64(len(f.groups)+len(f.first.ids)+len(f.first.log))
	}
	for i := range b.sections {
		s := &b.sections[i]
		if p := &s.family.places; p.table != nil {
			s.at = p.table[p.home(s.id.ID)] - 1
		}
	}
	for i := range b.sections {
		if s := &b.sections[i]; s.at != nowhere {
			s.group = s.family.groups[s.at.group()]
		}
	}
	for i := range b.sections {
		if g := b.sections[i].group; g != nil {
			sum += uint64(len(g.ids) + len(g.rests) + len(g.log))
		}
	}
	for i := range b.sections {
		if s := &b.sections[i]; s.group != nil {
			sum += s.group.touchSlots(s.at.slot())
		}
	}
	for i := range b.sections {
		s := &b.sections[i]
		s.at = s.family.find(s.id, s.at)
	}
	for i := range b.sections {
		if s := &b.sections[i]; s.at != nowhere {
			g := s.family.groups[s.at.group()]
			if sum += g.touchSlots(s.at.slot()); len(g.log) < cap(g.log) {
				sum += uint64(g.log[:len(g.log)+1][len(g.log)])
			}
			if g.sheet != nil {
				sum += uint64(g.sheet.asked.Load())
			}
		}
	}
	b.touched += sum
}

// touchSlots reads the ids of some slots from one on.
func (g *group) touchSlots(first int) uint64 {
	const idsInLine = 8
	last := len(g.ids) - 1
	if first > last {
		return 0
	}
	return g.ids[first] + g.ids[min(first+idsInLine, last)] + g.ids[min(first+2*idsInLine, last)] + uint64(g.rests[first]+g.rests[min(first+2*idsInLine, last)])
}
