package tail

import (
	"context"
	"slices"

	"pail/internal/metrics/series"
)

// tallier is a scanner's memory for a filter that has a series.Tally.
type tallier struct {
	numbered series.NumberedTally
	// tallied are the symbols that numbered is using, or nil, and talliedPairs is how many pairs they had then.
	tallied      *symbols
	talliedPairs int
	inFamily     int // how many series the present family has
	pairNumbers  []uint32
	timeline     series.Timeline
}

// tallyGroup is eachOfGroup for such a filter. It decodes no values, and spells out no labels.
func (sc *scanner) tallyGroup(ctx context.Context, p *Pinned, g *pinnedGroup, family *series.TalliedFamily) error {
	if sc.tallied != g.symbols || sc.talliedPairs < len(g.pairs.ends) {
		sc.numbered.Flush()
		sc.tallied, sc.talliedPairs = g.symbols, len(g.pairs.ends)
		sc.numbered.Use(p.filter.Tally, len(g.pairs.ends), func(number uint32) series.Pair { return g.pairs.pair(int(number)) })
	}
	var present [groupSize]bool
	if err := sc.findPresent(p, g, present[:len(g.ids)]); err != nil {
		return err
	}
	err := sc.eachSlot(ctx, p, g, func(slot int, numbers []byte) error {
		if !present[slot] {
			return nil
		}
		sc.pairNumbers = sc.pairNumbers[:0]
		for n := 0; len(numbers) > 0; {
			n, numbers = nextNumber(numbers)
			sc.pairNumbers = append(sc.pairNumbers, uint32(n))
		}
		sc.numbered.Add(family, g.strands, g.ids[slot], sc.pairNumbers)
		return nil
	})
	if err != nil {
		return err
	}
	return p.filter.Tally.Pay()
}

// findPresent marks the slots that have a point in the filter's span.
func (t *tallier) findPresent(p *Pinned, g *pinnedGroup, present []bool) error {
	minTime, maxTime := max(p.filter.MinTime, p.runsFrom), p.filter.MaxTime
	missing := len(present)
	mark := func(slot int) {
		if !present[slot] {
			present[slot] = true
			missing--
		}
	}
	for slot := range g.last {
		if g.last.within(slot, minTime, maxTime) {
			mark(slot)
		}
	}
	for _, rec := range slices.Backward(g.records) {
		for slot, points := 0, []byte(rec[recordHeader:]); len(points) > 0 && missing > 0; {
			slot, _, points = nextPoint(points)
			mark(slot)
		}
	}
	var c runCursor
	for i := len(g.runs) - 1; i >= 0 && missing > 0; i-- {
		r := &g.runs[i]
		if r.maxTime < minTime || maxTime < r.minTime {
			continue
		}
		for c.reset(r); c.slot < groupSize; c.next() {
			has := present[c.slot] || minTime <= r.minTime && r.maxTime <= maxTime
			if !has {
				var err error
				if has, err = t.timeline.HasBetween(c.Times, minTime, maxTime); err != nil {
					return err
				}
			}
			if has {
				mark(c.slot)
			}
		}
	}
	return nil
}
