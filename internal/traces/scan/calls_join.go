package scan

import (
	"cmp"
	"slices"

	"pail/internal/columns"
	"pail/internal/traces/span"
)

// callCounts counts pairs of services, each the parent's number above the child's.
type callCounts struct {
	places columns.Numbering
	pairs  []uint64
	counts []int
}

func (c *callCounts) add(pair uint64) {
	c.places.Reserve(1)
	place := int(c.places.Add(pair, int32(len(c.pairs))))
	if place == len(c.pairs) {
		c.pairs, c.counts = append(c.pairs, pair), append(c.counts, 0)
	}
	c.counts[place]++
}

// callJoiner finds the parents in one whole trace after another, with no lock.
type callJoiner struct {
	services columns.Numbering // by the ids of one trace's spans
	traces   []joinedTrace
	pairs    []uint64
}

type joinedTrace struct {
	id         span.ID
	start      uint64
	first, end int // of its pairs
	isOdd      bool
}

func (j *callJoiner) join(w span.Window, id span.ID, calls []call) {
	if len(calls) == 0 {
		return
	}
	t := joinedTrace{id: id, start: calls[0].start, first: len(j.pairs)}
	j.services.Reset(len(calls))
	for _, s := range calls {
		t.isOdd = j.services.Add(s.id, s.service) != s.service || t.isOdd
	}
	if j.services.Len() < len(calls) {
		order := func(a, b call) int { return cmp.Or(cmp.Compare(a.id, b.id), cmp.Compare(a.start, b.start)) }
		slices.SortFunc(calls, order)
		calls = slices.CompactFunc(calls, func(a, b call) bool { return order(a, b) == 0 })
	}
	for _, s := range calls {
		if parent := j.services.Find(s.parent); parent >= 0 && parent != s.service && w.Has(s.start) {
			j.pairs = append(j.pairs, uint64(parent)<<32|uint64(s.service))
		}
	}
	t.end = len(j.pairs)
	j.traces = append(j.traces, t)
}
