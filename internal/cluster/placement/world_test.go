package placement

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pail/internal/base/keys"
	"pail/internal/shard"
	"pail/internal/signal"
	"pail/internal/store/catalog"
	"pail/internal/store/commit"
)

// world is a cluster whose nodes load whatever they are given by the next round, which is a second later.
type world struct {
	cp     *catalog.Checkpoint
	roster *catalog.Roster
	nodes  []Node
	now    time.Time
	lastID commit.NodeID
	random *rand.Rand

	// writes are keys, each with an equal load, in order.
	writes [signal.Kinds][]uint64
	// cpu and memory are what a replica costs for each of its writes, and chores what flushing it does.
	cpu, chores, memory [signal.Kinds]float64
	// dear are the keys whose writes cost five times that.
	dear keys.Range
	// noise is by how much each figure that is reported may be off.
	noise float64
	// slow says which replicas do not finish loading.
	slow func(commit.NodeID, keys.Range) bool
	// slowKind, unless it is nil, is a signal of which none does.
	slowKind *signal.Kind
	// progress is what such a replica has done: most, if it has served before.
	progress map[string]float64
	// refused, which may be nil, returns the share of its scans that a replica refuses.
	refused func(commit.NodeID, signal.Kind, keys.Range) float64
	shifts  Shifts
}

func newWorld(nodes, zones int) *world {
	w := &world{cp: catalog.First(1), roster: new(catalog.Roster), now: time.Unix(1e9, 0), random: rand.New(rand.NewPCG(1, 2))}
	w.slow = func(commit.NodeID, keys.Range) bool { return false }
	w.progress = map[string]float64{}
	w.cpu = [signal.Kinds]float64{1e-3, 1e-3, 1e-3}
	for i := range nodes {
		w.add(fmt.Sprint(i % zones))
	}
	for kind := range w.writes {
		for range 4000 {
			w.writes[kind] = append(w.writes[kind], w.random.Uint64())
		}
		slices.Sort(w.writes[kind])
	}
	return w
}

// add starts a query node.
func (w *world) add(zone string) commit.NodeID {
	w.lastID++
	m := catalog.Member{Writer: commit.Writer{Node: w.lastID, Addr: w.lastID.String()}, Zone: zone, Query: true}
	w.nodes = append(w.nodes, Node{Member: m})
	return m.Node
}

func (w *world) node(id commit.NodeID) *Node {
	return &w.nodes[slices.IndexFunc(w.nodes, func(n Node) bool { return n.Node == id })]
}

func (w *world) kill(ids ...commit.NodeID) {
	w.nodes = slices.DeleteFunc(w.nodes, func(n Node) bool { return slices.Contains(ids, n.Node) })
}

func (w *world) within(kind signal.Kind, r keys.Range) []uint64 {
	from, _ := slices.BinarySearch(w.writes[kind], r.Lo)
	to, _ := slices.BinarySearch(w.writes[kind], r.Hi)
	return w.writes[kind][from:to]
}

// effort counts the writes to some keys, the dear ones five times.
func (w *world) effort(kind signal.Kind, r keys.Range) float64 {
	writes := len(w.within(kind, r))
	if r.Overlaps(w.dear) {
		writes += 4 * len(w.within(kind, r.Clip(w.dear)))
	}
	return float64(writes)
}

// shards yields what the roster says of each shard.
func (w *world) shards(yield func(signal.Kind, catalog.Replicas) bool) {
	for kind := range signal.Kinds {
		for _, s := range w.roster.Shards[kind] {
			if !yield(kind, s) {
				return
			}
		}
	}
}

func (w *world) report(id commit.NodeID, kind signal.Kind, s catalog.Replicas) shard.Report {
	r := shard.Report{Kind: kind, Keys: s.Keys}
	name := fmt.Sprint(id, kind, s.Keys)
	if w.slow(id, s.Keys) || w.slowKind != nil && *w.slowKind == kind {
		r.Progress = w.progress[name]
		return r
	}
	r.Progress = 1
	w.progress[name] = 0.9
	in := w.within(kind, s.Keys)
	measure := func(each float64) float64 {
		return each * w.effort(kind, s.Keys) * (1 + w.noise*(2*w.random.Float64()-1))
	}
	r.State = shard.Serving
	if w.refused != nil {
		r.Refused = w.refused(id, kind, s.Keys)
	}
	r.Load = int64(len(in)) << 14
	r.CPU = measure(w.cpu[kind]) * replicas / float64(max(len(s.Serving), replicas))
	r.Memory = int64(measure(w.memory[kind]))
	if s.Rank(id) == 0 {
		r.ChoreCPU = measure(w.chores[kind])
	}
	for i := 0; i < 32 && len(in) > 0; i++ {
		r.Quantiles = append(r.Quantiles, in[(2*i+1)*len(in)/64])
	}
	return r
}

// round places once, and returns how many replicas were given to a node that did not have their keys.
func (w *world) round() (loads int) {
	w.now = w.now.Add(time.Second)
	for i := range w.nodes {
		n := &w.nodes[i]
		n.Reports = nil
		for kind, s := range w.shards {
			if s.Rank(n.Node) >= 0 {
				n.Reports = append(n.Reports, w.report(n.Node, kind, s))
			}
		}
	}
	epoch := w.cp.Epoch
	w.cp.Epoch = 0
	w.cp, _ = catalog.Next(w.cp, 1, nil, w.random.Uint64)
	w.cp.Epoch = epoch
	before := w.roster
	facts := Facts{Roster: before, Checkpoint: w.cp, Nodes: w.nodes, Now: w.now, Phase: w.shifts.Phase(w.now)}
	Split(facts)
	w.roster = Next(facts)
	if !w.roster.Same(before) {
		w.shifts.Note(before, w.roster, w.now)
	}
	for kind, s := range w.shards {
		for _, id := range slices.Concat(s.Serving, s.Loading) {
			if before.Replicas(kind, s.Keys).Rank(id) < 0 {
				loads++
			}
		}
	}
	return loads
}

func (w *world) run(d time.Duration) (loads int) {
	for range int(d / time.Second) {
		loads += w.round()
	}
	return loads
}

// settle runs until nothing has changed for longer than costs take to be steady, and returns the loads.
func (w *world) settle(t *testing.T) (loads int) {
	t.Helper()
	began := w.now
	for loads = w.round(); min(w.now.Sub(w.shifts.Last), w.now.Sub(began)) < 65*time.Second; {
		loads += w.round()
		require.Less(t, w.now.Sub(began), 15*time.Minute, "placement does not settle")
	}
	return loads
}

// places returns each of a node's places among the owners.
func (w *world) places(id commit.NodeID) (places []string) {
	for kind, s := range w.shards {
		if rank := slices.Index(s.Owners, id); rank >= 0 {
			places = append(places, fmt.Sprint(kind, s.Keys, rank))
		}
	}
	return places
}

func (w *world) copies() (n int) {
	for range w.shards {
		n += replicas
	}
	return n
}

// spread returns the true cost of the least and the most burdened node, as multiples of the mean.
func (w *world) spread(each, chores [signal.Kinds]float64) (least, most float64) {
	cost := map[commit.NodeID]float64{}
	var total float64
	for kind, s := range w.shards {
		writes := w.effort(kind, s.Keys)
		cost[s.Serving[0]] += writes * chores[kind]
		total += writes * chores[kind]
		for _, id := range s.Serving {
			cost[id] += writes * each[kind]
			total += writes * each[kind]
		}
	}
	byCost := func(a, b Node) int { return cmp.Compare(cost[a.Node], cost[b.Node]) }
	mean := total / float64(len(w.nodes))
	return cost[slices.MinFunc(w.nodes, byCost).Node] / mean, cost[slices.MaxFunc(w.nodes, byCost).Node] / mean
}

// heaviest returns the CPU of the busiest node, as a multiple of the mean.
func (w *world) heaviest() float64 {
	_, most := w.spread(w.cpu, w.chores)
	return most
}

// requireWhole requires that every shard is served by its two owners, and that those are apart if they can be.
func (w *world) requireWhole(t *testing.T) {
	t.Helper()
	zoned := slices.ContainsFunc(w.nodes, func(n Node) bool { return n.Zone != w.nodes[0].Zone })
	for _, s := range w.shards {
		require.Len(t, s.Owners, min(replicas, len(w.nodes)))
		require.Equal(t, s.Owners, s.Serving)
		require.Empty(t, s.Loading)
		if zoned {
			require.NotEqual(t, w.node(s.Owners[0]).Zone, w.node(s.Owners[1]).Zone)
		}
	}
}
