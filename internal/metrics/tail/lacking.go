package tail

import (
	"slices"

	"pail/internal/metrics/series"
)

// lacking is the pairs of some symbols that may add to a listing.
type lacking struct {
	of     *symbols
	labels labelSet
	listed []bool // by number: whether a pair is known to add nothing
	// numbers is those pairs, in a listing of all values.
	numbers needles
	// stale says that the listing may have grown since labels and numbers were last cut down.
	stale  bool
	family *family
}

// mayBeIn moves on to a group, and reports whether any of its pairs may be lacking.
func (l *lacking) mayBeIn(g *pinnedGroup, f *series.Filter) bool {
	sought := f.Sought
	if l.of != g.symbols {
		*l = lacking{of: g.symbols, listed: l.listed[:0], numbers: l.numbers[:0]}
	}
	known := len(l.listed)
	if more := len(g.pairs.ends) - known; more > 0 {
		l.listed = append(l.listed, make([]bool, more)...)
		l.findLabels(&g.pairs, sought)
	} else if l.stale && sought.Label == "" && more == 0 {
		l.findLabels(&g.pairs, sought)
		l.stale = false
	}
	if sought.Label == "" || f.JudgesPairs() {
		return g.labelSet&l.labels != 0
	}
	for n := known; n < len(g.pairs.ends); n++ {
		if l.labels.has(g.pairs.labels[n]) && l.still(n, g, sought) {
			l.numbers = append(l.numbers, uint32(n))
		}
	}
	if l.stale && (l.family != g.family || len(l.numbers) <= groupSize) {
		l.numbers = slices.DeleteFunc(l.numbers, func(n uint32) bool { return int(n) < len(g.pairs.ends) && !l.still(int(n), g, sought) })
		l.stale = false
	}
	l.family = g.family
	return g.labelSet&l.labels != 0 && (len(l.numbers) > maxNeedles || len(l.numbers) > 0 && l.numbers.mayBeIn(g.labels))
}

func (l *lacking) findLabels(pairs *pairList, sought *series.Sought) {
	l.labels = 1 << otherLabels
	for label, pair := range pairs.eachLabel {
		if name, _ := pair.Split(); sought.Label == "" && sought.LacksPair(pair) || sought.Label != "" && string(name) == sought.Label {
			l.labels |= 1 << label
		}
	}
}

func (l *lacking) still(n int, g *pinnedGroup, sought *series.Sought) bool {
	l.listed[n] = l.listed[n] || !sought.LacksPair(g.pairs.pair(n))
	return !l.listed[n]
}

// isIn looks at a series of the current group.
func (l *lacking) isIn(numbers []byte, g *pinnedGroup, sought *series.Sought) bool {
	for n := 0; len(numbers) > 0; {
		if n, numbers = nextNumber(numbers); l.labels.has(g.pairs.labels[n]) && l.still(n, g, sought) {
			return true
		}
	}
	return false
}
