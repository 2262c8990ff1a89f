// Package placement decides the next roster: who the members and the standbys are, and which nodes hold each shard.
// All of it is a pure function of the last roster, the checkpoint and what the nodes have reported.
//
// A failure moves nothing. An owner that is absent keeps its place for a while, and its replacement inherits that.
// Meanwhile a shard that has a replica on a fit node is left alone, and one that has none is loaded by one node.
// Only while nothing is missing do shards split, or move to keep a service's parts apart and to even out what they cost.
// A shard that takes far more than its share of the writes cannot wait for that: it is split, and its parts are dealt out, unless many shards are loading.
package placement

import (
	"cmp"
	"slices"
	"time"

	"pail/internal/shard"
	"pail/internal/signal"
	"pail/internal/store/catalog"
	"pail/internal/store/commit"
)

const (
	// replicas is how many owners each shard has.
	replicas = 2
	// AbsentFor is how long a node keeps its place, for itself or for its replacement.
	AbsentFor = 3 * time.Minute
	// stuckAfter is how many epochs behind a shard is when it is no longer waited for.
	stuckAfter = 150
	// stuckFor is about how long those take. A node that came later has not had as long to flush them.
	stuckFor = 5 * time.Minute
)

// State is how a running node stands with the leader.
type State uint8

// The states.
const (
	// Present nodes report on time.
	Present State = iota
	// Joining nodes have only just come, and others may be about to. Nothing is moved to them yet.
	Joining
	// Late nodes have missed a report, but are not known to be dead. They keep what they have, and get nothing more.
	Late
	// Leaving nodes are shutting down. They stay members only while they have the last replica of some shard.
	Leaving
)

// Node is a running node, and what it last reported.
type Node struct {
	catalog.Member
	State   State
	Reports []shard.Report
	// Joined is when it came, or zero if that was before this leader did.
	Joined time.Time
	// Lateness is that of its timers.
	Lateness time.Duration
	// Capacity is the cores that it really gets, or zero if it has not said.
	Capacity float64
	// Intake is the bytes a second that its clients write, and LinkSpeed those that it can upload, or zero if it does not know.
	Intake, LinkSpeed float64
	// FlushTime and FlushBytes are its ingest.Pace.
	FlushTime  time.Duration
	FlushBytes int64
}

// Facts are all that placement goes by.
type Facts struct {
	Roster     *catalog.Roster
	Checkpoint *catalog.Checkpoint
	// Nodes, in order, are all that are not known to be dead.
	Nodes []Node
	Now   time.Time
	Phase Phase
	// Surging is what Surge.Lasts says.
	Surging bool
}

// Next returns the roster that should follow, with the same version.
func Next(f Facts) *catalog.Roster {
	p := newDecision(f)
	p.judgeFitness()
	p.nameCrews()
	newcomers := p.newcomers()
	p.staff()
	p.shareUnloaded(newcomers)
	p.relieve()
	if !p.shortage() {
		p.separateZones()
		p.separateParts()
		p.rebalance()
	}
	p.nameHolders()

	next := &catalog.Roster{RosterVersion: f.Roster.RosterVersion, Absent: p.absent}
	for _, s := range p.shards {
		next.Shards[s.kind] = append(next.Shards[s.kind], s.Replicas)
	}
	for _, n := range p.nodes {
		if n.State != Leaving || n.needed || n.id() == f.Roster.Leader {
			next.Members = append(next.Members, n.Member)
		}
	}
	next.Standbys = p.standbys()
	return next
}

// decision is the state of one placement.
type decision struct {
	Facts
	nodes   []*node
	byID    map[commit.NodeID]*node
	holders []*node // the query nodes that are not leaving
	absent  []catalog.Absence
	shards  []*placed // in the order of their signals and keys
	// written is a node's share of each signal's load, if every shard had one replica.
	written [signal.Kinds]float64
}

type node struct {
	Node
	// power is its fair burden, as a part of that of the strongest node.
	power    float64
	owns     []*placed
	burden   float64
	bySignal [signal.Kinds]float64 // of its burden
	loading  int                   // replicas that it has been told to load, and does not serve yet, and parts of one that has been split
	// colds counts what it has left to load of the shards that nobody serves. For each signal, coldsOf counts that and cold weighs it.
	colds   float64
	coldsOf [signal.Kinds]float64
	cold    [signal.Kinds]float64
	needed  bool // it is leaving, but has the last replica of some shard
}

// placed is one shard of the checkpoint.
type placed struct {
	catalog.Replicas
	kind    signal.Kind
	stuck   bool
	reports []report
	cost
}

// report is what a node says of a replica that covers a shard.
type report struct {
	shard.Report
	from *node
}

func newDecision(f Facts) *decision {
	p := &decision{Facts: f, byID: make(map[commit.NodeID]*node, len(f.Nodes))}
	for _, n := range f.Nodes {
		p.nodes = append(p.nodes, &node{Node: n, power: 1})
		p.byID[n.Node] = p.nodes[len(p.nodes)-1]
		if n.Query && n.State != Leaving {
			p.holders = append(p.holders, p.byID[n.Node])
		}
	}
	for kind := range signal.Kinds {
		p.addShards(kind)
	}
	p.weigh()
	p.weighNodes()
	p.noteAbsences()
	p.inherit()
	for _, s := range p.shards {
		s.Owners = slices.DeleteFunc(s.Owners, func(id commit.NodeID) bool { return p.byID[id] == nil && p.absence(id) < 0 })
		p.charge(s, 1)
		for _, id := range s.Loading {
			if n := p.byID[id]; n != nil && !p.serves(id, s) {
				n.loading++
			}
		}
		for _, r := range s.reports {
			if r.Keys != s.Keys && float64(r.Load) > clearly*p.hot(s.kind) { // its burden does not show that it still carries the whole
				r.from.loading++
			}
		}
	}
	return p
}

// addShards adds a signal's shards. The parts of one that has been split start with the replicas of the whole.
func (p *decision) addShards(kind signal.Kind) {
	first := len(p.shards)
	settled := slices.ContainsFunc(p.holders, func(n *node) bool { return p.Now.Sub(n.Joined) >= stuckFor })
	for _, s := range p.Checkpoint.Shards[kind] {
		was := p.Roster.Replicas(kind, s.Keys)
		was.Keys = s.Keys
		was.Owners = slices.Clone(was.Owners)
		p.shards = append(p.shards, &placed{Replicas: was, kind: kind, stuck: p.Checkpoint.Epoch >= s.Watermark+stuckAfter && settled})
	}
	cuts := p.Checkpoint.Cuts(kind)
	for _, n := range p.nodes {
		for _, r := range n.Reports {
			if r.Kind != kind {
				continue
			}
			for _, s := range p.shards[first+cuts.Piece(r.Keys.Lo) : first+cuts.Piece(r.Keys.Hi)+1] {
				if r.Keys.Covers(s.Keys) {
					s.reports = append(s.reports, report{r, n})
				}
			}
		}
	}
}

// serves reports whether a node can answer for a shard at once. One that is late is as it was.
func (p *decision) serves(id commit.NodeID, s *placed) bool {
	n := p.byID[id]
	if n != nil && n.State == Late {
		return slices.Contains(s.Serving, id)
	}
	return slices.ContainsFunc(s.reports, func(r report) bool {
		return r.from == n && (r.State == shard.Serving || r.State == shard.Draining && slices.Contains(s.Serving, id))
	})
}

func (p *decision) served(s *placed) bool {
	return slices.ContainsFunc(slices.Concat(s.Owners, s.Serving, s.Loading), func(id commit.NodeID) bool { return p.serves(id, s) })
}

// shortage reports whether an owner is missing or a shard is not served. Then some costs are
// unknown or inflated, and splitting or moving shards would only add to what the nodes have to load.
func (p *decision) shortage() bool {
	return p.ownerMissing() || slices.ContainsFunc(p.shards, func(s *placed) bool { return !s.stuck && !p.served(s) })
}

func (p *decision) ownerMissing() bool {
	missing := func(id commit.NodeID) bool {
		n := p.byID[id]
		return n == nil || n.State == Late && !n.weak() || n.State == Leaving // a weak one may be late until it is relieved
	}
	return slices.ContainsFunc(p.shards, func(s *placed) bool { return slices.ContainsFunc(s.Owners, missing) })
}

// heaviestFirst returns the shards in the order in which they are best shared out.
func heaviestFirst(shards []*placed) []*placed {
	return slices.SortedStableFunc(slices.Values(shards), func(a, b *placed) int { return cmp.Compare(b.weight(0), a.weight(0)) })
}
