package direct

import (
	"container/list"
	"context"
	"math"
	"math/bits"
	"sync"
	"sync/atomic"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/prometheus/promql/parser"
	"github.com/zeebo/xxh3"

	"pail/internal/base/wire"
	"pail/internal/sched"
)

// A graph of many shards is mostly the same as when it was last asked for. So the node that joins the replies holds the
// joined groups, and asks only for the last steps. Nobody has to remember which snapshot or replica the others came from:
//
//  1. A cell has a digest, of its group, its time and its contents. Digests are added up, so their order does not matter.
//  2. A reply has the digest of each step that it sends. The asker holds the sum of those beside the groups.
//  3. A piece computes its whole part as ever. For the steps that it need not send, it sends one digest.
//  4. If those add up to what the asker holds for the same steps, all their cells are the same. If not, it asks again for all.
//
// So a late row, a deletion, a split or an older snapshot may cost a second round of scans, but changes no answer.
// journal/cheap-graphs.md has the figures.

const (
	// minHeldSteps is the fewest that a reply may leave out. The digests of a shorter graph are not computed.
	minHeldSteps = 32
	// unsettled is how long before the end of a held graph late rows are expected.
	unsettled = 4 * 60_000
	// maxHeldBytes is for all graphs. Each may take a quarter.
	maxHeldBytes = 16 << 20
)

// Held is the graphs that one node has lately joined. The zero value is ready.
type Held struct {
	mu     sync.Mutex
	byKey  map[heldKey]*list.Element
	recent list.List // of *heldGraph, the last one joined first
	bytes  int64
	// These count the parts for which the pieces have sent all steps, the last ones, and the last ones in vain.
	whole, short, again atomic.Int64
}

// Collectors returns the counters.
func (h *Held) Collectors() (all []prometheus.Collector) {
	for steps, count := range map[string]*atomic.Int64{"all": &h.whole, "last": &h.short, "last_then_all": &h.again} {
		all = append(all, prometheus.NewCounterFunc(prometheus.CounterOpts{
			Name: "pail_graphs_joined_total", ConstLabels: prometheus.Labels{"steps": steps},
			Help: "Aggregations over time that this node has asked of several shards, by the steps that it asked for.",
		}, func() float64 { return float64(count.Load()) }))
	}
	return all
}

type heldKey struct{ tenant, query string }

// heldGraph never changes.
type heldGraph struct {
	heldKey
	bytes   int64
	grid    Grid
	groups  table[span[Cell]]
	digests []uint64 // by step
	// shaky says that the one before it had other cells at settled steps, as in a backfill. All steps are then asked for.
	shaky bool
}

func (h *Held) find(key heldKey) *heldGraph {
	h.mu.Lock()
	defer h.mu.Unlock()
	if found := h.byKey[key]; found != nil {
		return found.Value.(*heldGraph)
	}
	return nil
}

func (h *Held) put(g *heldGraph, room int64) {
	h.mu.Lock()
	defer h.mu.Unlock()
	if h.byKey == nil {
		h.byKey = map[heldKey]*list.Element{}
	}
	if old := h.byKey[g.heldKey]; old != nil {
		h.drop(old)
	}
	if g.bytes <= room/4 {
		h.byKey[g.heldKey] = h.recent.PushFront(g)
		h.bytes += g.bytes
	}
	for h.bytes > room {
		h.drop(h.recent.Back())
	}
}

func (h *Held) drop(e *list.Element) {
	g := h.recent.Remove(e).(*heldGraph)
	delete(h.byKey, g.heldKey)
	h.bytes -= g.bytes
}

// recalled is what the asker of a part holds of it.
type recalled struct {
	from *Held
	key  heldKey
	// graph, unless it is nil, has so many settled steps of the part, which begin at its step shift.
	graph          *heldGraph
	shift, settled int
}

// Recall sets Skipped to the number of steps that the pieces need not send. The joined groups will be held for the next time.
func (p *Part) Recall(held *Held, tenant string) {
	a := p.aggregation
	if held == nil || a == nil || a.steps.Steps <= minHeldSteps {
		return
	}
	query, _ := a.key()
	p.held = recalled{from: held, key: heldKey{tenant, query}}
	g := held.find(p.held.key)
	if g == nil || g.grid.Start > a.steps.Start {
		return
	}
	settled := min(a.steps.from(g.grid.at(g.grid.Steps-1)-unsettled), a.steps.Steps-1)
	if settled < max(minHeldSteps, a.steps.Steps/4) {
		return
	}
	p.held.graph, p.held.shift, p.held.settled = g, int((a.steps.Start-g.grid.Start)/a.steps.Step), settled
	if !g.shaky {
		p.Skipped = settled
	}
}

// Confirm reports whether the replies vouch for the skipped steps. If not, all steps must be asked for.
func (p *Part) Confirm() bool {
	held := p.held.from
	if p.Skipped == 0 {
		if held != nil {
			held.whole.Add(1)
		}
		return true
	}
	var digest uint64
	for _, reply := range p.Replies {
		digest += wire.NewReader(reply).Fixed()
	}
	if digest != sumOf(p.held.settledDigests()) {
		held.again.Add(1)
		p.Skipped = 0
		return false
	}
	held.short.Add(1)
	return true
}

func (r *recalled) settledDigests() []uint64 { return r.graph.digests[r.shift:][:r.settled] }

func sumOf(digests []uint64) (sum uint64) {
	for _, d := range digests {
		sum += d
	}
	return sum
}

// hold is given the groups and digests of all steps.
func (r *recalled) hold(ctx context.Context, g *heldGraph) {
	if r.from == nil {
		return
	}
	g.heldKey = r.key
	g.bytes += int64(entryBytes + len(r.key.query) + 8*len(g.digests))
	g.shaky = r.graph != nil && sumOf(g.digests[:r.settled]) != sumOf(r.settledDigests())
	r.from.put(g, min(sched.From(ctx).TaskBytes()/32, maxHeldBytes))
}

// addDigests adds that of each of a group's cells to its step's. Replicas add up series in different
// orders, so it is taken of what does not depend on that.
func (a *aggregation) addDigests(digests []uint64, key string, g *span[Cell]) {
	group, at := xxh3.HashString(key), a.steps.at(g.first)
	sums, counts := a.op == parser.SUM || a.op == parser.AVG, a.op == parser.COUNT || a.op == parser.GROUP
	digests = digests[g.first:g.end()]
	for i, c := range g.values {
		if sum, rest := AddExactly(c.Value, c.Lost); sums && Finite(sum) {
			c.Value, c.Lost = sum, rest
		} else if counts {
			c.Value = 0
		}
		if c.Count > 0 {
			digest := mix(group + uint64(at))
			digest = mix(digest ^ math.Float64bits(c.Count))
			digest = mix(digest ^ math.Float64bits(c.Value))
			digest = mix(digest ^ math.Float64bits(c.Lost))
			digests[i] += mix(digest)
		}
		at += a.steps.Step
	}
}

// mix folds a product with an odd number that has no pattern, which is the fraction of the golden ratio.
func mix(x uint64) uint64 {
	high, low := bits.Mul64(x, 0x9e3779b97f4a7c15)
	return high ^ low
}
