package placement

import (
	"slices"
	"time"
)

const (
	// A node is slow when its timers are over tolerable late, and SlowerBy times as late as is usual for its roles.
	// So when all are overloaded none is slow, and no duty moves to a node that would do no better.
	tolerable = 5 * time.Millisecond
	SlowerBy  = 3
	// SlowFor is the least time for which it stays so. It may seem fit only because it has been relieved.
	SlowFor = 30 * time.Second
	// Stalled is the lateness of a node that cannot be relied on to load, flush or scan a shard, such as one that has lost the bucket.
	Stalled = time.Minute
)

func (n *node) stalled() bool { return n.Lateness >= Stalled }

// judgeFitness says which nodes are slow. One that was must come down to half of the bar.
// A weak node stays slow, or it would get its duties back whenever their loss had relieved it. It becomes so only while
// the others are prompt: those that fill last merely seem strong, since they have yet to learn what they get.
//
// Where cores are short, a kernel wakes an idle process sooner than a busy one. So a node with a duty must also be far
// later than the others that have one. If it were held only against idle spares, each would be slow as soon as it had taken over.
func (p *decision) judgeFitness() {
	type roles struct{ ingest, query bool }
	peers := map[roles][]time.Duration{}
	var busy []time.Duration
	for _, n := range p.nodes {
		if n.State == Late {
			continue
		}
		peers[roles{n.Ingest, n.Query}] = append(peers[roles{n.Ingest, n.Query}], n.Lateness)
		if p.hasDuty(n) {
			busy = append(busy, n.Lateness)
		}
	}
	for _, lateness := range peers {
		slices.Sort(lateness)
	}
	slices.Sort(busy)
	for _, n := range p.nodes {
		was, _ := p.Roster.Member(n.id())
		n.SlowSince = was.SlowSince
		if n.State == Late { // it may have said nothing to this leader yet
			continue
		}
		usual := lowerMedian(peers[roles{n.Ingest, n.Query}])
		if p.hasDuty(n) && len(busy) > 1 {
			usual = max(usual, lowerMedian(busy))
		}
		bar := min(max(tolerable, SlowerBy*usual), Stalled/2)
		switch {
		case !was.Slow() && (n.Lateness > bar || n.weak() && usual <= tolerable):
			n.SlowSince = p.Now.Unix()
		case was.Slow() && !n.weak() && n.Lateness <= bar/2 && p.Now.Sub(time.Unix(was.SlowSince, 0)).Abs() > SlowFor:
			n.SlowSince = 0
		}
	}
}

// hasDuty reports whether a node answers queries, flushes or leads.
func (p *decision) hasDuty(n *node) bool {
	return n.Query || p.flushes(n) || n.id() == p.Roster.Leader
}

func lowerMedian(sorted []time.Duration) time.Duration { return sorted[(len(sorted)-1)/2] }
