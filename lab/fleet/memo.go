package fleet

import "sync"

// rememberedInstances is the fewest that a graph must select to be worth its memory.
const rememberedInstances = 200

// Memo checks large graphs without computing their old steps each time. An hour's graph of all
// services has 17 million points at scale 1, and comes 30 times a second. The zero value is ready.
type Memo struct {
	graphs sync.Map // from a graphKey to a *grid, whose checked steps are the settled ones
}

type graphKey struct {
	first    *service
	services int
	family   int
}

// Check is query.Check. All the histories that one Memo is given must agree
// on the writes that are, for both, of a second before settled.
func (m *Memo) Check(query Query, body []byte, h History, settled int) error {
	q, ok := query.(*metricQuery)
	if !ok || !q.repeats || len(q.services) == 1 && len(q.services[0].instances) < rememberedInstances {
		return query.Check(body, h)
	}
	isSettled := func(step int) bool { return q.fleet.secondAt(q.timeOf(step))+lateSeconds < settled }
	key, g := graphKey{q.services[0], len(q.services), q.family}, q.newGrid()
	known := make([]bool, q.steps)
	if earlier, ok := m.graphs.Load(key); ok {
		known = g.copyFrom(earlier.(*grid), isSettled)
	}
	q.addBounds(g, h, func(step int) bool { return g.checks(step) && !known[step] })

	kept := q.newGrid()
	g.checked = make([]bool, q.steps)
	for step := range g.checked {
		g.checked[step] = known[step] || kept.checks(step)
	}
	kept.checked = kept.copyFrom(g, isSettled)
	m.graphs.Store(key, kept)
	g.checked = q.checked
	return g.check(body)
}

// copyFrom takes the bounds of the wanted steps that another grid has, and marks those steps.
func (g *grid) copyFrom(other *grid, wanted func(step int) bool) (copied []bool) {
	shift := int((g.firstMs - other.firstMs) / g.stepMs)
	copied = make([]bool, g.steps)
	for step := max(0, -shift); step < min(g.steps, other.steps-shift); step++ {
		copied[step] = other.checks(step+shift) && wanted(step)
	}
	for value, bounds := range other.groups {
		group := g.group(value)
		for step := range group {
			if copied[step] {
				group[step] = bounds[step+shift]
			}
		}
	}
	return copied
}
