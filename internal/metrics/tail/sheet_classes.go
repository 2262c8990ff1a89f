package tail

import (
	"encoding/binary"
	"slices"

	"pail/internal/metrics/series"
)

// classes sorts a sheet's rows by the values of some labels. A scan then matches and groups each class once, and reads no row's labels.
// It only grows, so a copy stays valid.
type classes struct {
	labels labelSet
	of     []uint16 // by slot
	// A class has the numbers of its pairs up to its end, from the end of the one before.
	numbers []byte
	ends    []uint32
}

// maxClasses is by how many sets of labels a sheet is sorted at a time.
const maxClasses = 12

func (c *classes) size() int { return sizeOf(c.of) + sizeOf(c.numbers) + sizeOf(c.ends) }

func (c *classes) numbersOf(class int) []byte {
	if class == 0 {
		return c.numbers[:c.ends[0]]
	}
	return c.numbers[c.ends[class-1]:c.ends[class]]
}

// classesBy returns the classes of a group's slots. The labels that were used longest ago make way.
func (s *sheet) classesBy(labels labelSet, g *pinnedGroup) classes {
	labels &= g.labelSet
	s.mu.Lock()
	defer s.mu.Unlock()
	found := classes{labels: labels}
	if at := slices.IndexFunc(s.classes, func(c classes) bool { return c.labels == labels }); at >= 0 {
		found = s.classes[at]
		s.classes = slices.Delete(s.classes, at, at+1)
	} else if len(s.classes) == maxClasses {
		s.classes = slices.Delete(s.classes, 0, 1)
	}
	grows := len(found.of) < len(g.ids)
	if grows {
		found.extend(g)
	}
	if s.classes = append(s.classes, found); grows {
		s.count()
	}
	return found
}

// extend sorts the slots that are new. Their source is no label.
func (c *classes) extend(g *pinnedGroup) {
	known := make(map[string]uint16, len(c.ends))
	for class := range c.ends {
		known[string(c.numbersOf(class))] = uint16(class)
	}
	c.of = slices.Grow(c.of, len(g.ids)-len(c.of))
	labels := labelCursor{rest: g.labels}
	var own []byte
	for slot := len(c.of); slot < len(g.ids); slot++ {
		own = own[:0]
		for n, numbers := 0, labels.of(slot); len(numbers) > 0; {
			if n, numbers = nextNumber(numbers); c.labels.has(g.pairs.labels[n]) && !g.pairs.pair(n).IsSource() {
				own = binary.AppendUvarint(own, uint64(n))
			}
		}
		class, found := known[string(own)]
		if !found {
			class = uint16(len(c.ends))
			known[string(own)] = class
			c.numbers = append(c.numbers, own...)
			c.ends = append(c.ends, uint32(len(c.numbers)))
		}
		c.of = append(c.of, class)
	}
}

// labelCursor finds the labels of some of a group's slots, in order.
type labelCursor struct {
	rest []byte
	next int
}

func (c *labelCursor) of(slot int) (numbers []byte) {
	for ; c.next <= slot; c.next++ {
		numbers, c.rest = nextBytes(c.rest)
	}
	return numbers
}

// labeled is a series.Classes.
type labeled struct {
	classes
	pairs *pairList
}

func (l *labeled) Len() int { return len(l.ends) }

func (l *labeled) AppendPairs(dst []series.Pair, class int32) []series.Pair {
	return l.pairs.appendPairs(dst, l.numbersOf(int(class)))
}

// chosenLabels remembers which labels of some symbols a scan cares about.
type chosenLabels struct {
	of     *symbols
	count  int
	labels labelSet
}

// in returns those of a group. All that share a number count as chosen.
func (c *chosenLabels) in(g *pinnedGroup, chooses func(series.Pair) bool) labelSet {
	if c.of != g.symbols || c.count != len(g.pairs.names) {
		*c = chosenLabels{g.symbols, len(g.pairs.names), 1 << otherLabels}
		for label, name := range g.pairs.eachLabel {
			if chooses(name) {
				c.labels |= 1 << label
			}
		}
	}
	return c.labels
}
