package cluster

import (
	"context"
	"slices"
	"sync"
	"time"

	"pail/internal/base/round"
	"pail/internal/cluster/placement"
	"pail/internal/health"
	"pail/internal/store/catalog"
	"pail/internal/store/commit"
)

// The leader is whoever the newest roster names. It revises the roster, writes the checkpoints, lends
// proofs and sweeps. That saves work and nothing else: two leaders give the same answers as one.
//
// A node makes itself the leader in one of three ways.
//
//  1. It is the first standby that is alive, the leader is dead, and most members have turned to it.
//     That needs no request to the bucket. See arrange.
//  2. The leader is dead, and the checkpoint has stood still, so this node is not merely cut off. It
//     then wins the stored roster by If-Match. That is also how a new store gets its first leader. See keepRoster.
//  3. It is a standby, and has written the checkpoints that a living leader failed to. See WriteCheckpoints.

const (
	// takeOverAfter is how long the checkpoint may stand still before the first standby steps in. The second waits twice that, and so on.
	takeOverAfter = 5 * time.Second
	// dearTakeOverAfter is how much longer each later standby waits instead, while many lanes are silent.
	dearTakeOverAfter = 6 * takeOverAfter
)

// revisionGap is the least time between two rosters. It keeps the rate at which the leader sends them the same at any size.
func revisionGap(roster *catalog.Roster) time.Duration {
	return health.SuspectAfter/3 + time.Duration(len(roster.Members))*time.Millisecond
}

// Leads reports whether this node is the leader, as far as it knows.
func (c *Cluster) Leads() bool { return c.Catalog.Roster().Leader == c.Self.Node }

// Listed reports whether this node is a member.
func (c *Cluster) Listed() bool {
	_, member := c.Catalog.Roster().Member(c.Self.Node)
	return member
}

// leaderIsDead is true too of a roster that has no leader, or does not say where that is.
func (c *Cluster) leaderIsDead(roster *catalog.Roster) bool {
	_, member := roster.Member(roster.Leader)
	return !member || c.Health.State(roster.Leader) == health.Dead
}

// standbysAhead returns how many standbys that may be alive rank above this node, and whether it is a standby itself.
func (c *Cluster) standbysAhead(roster *catalog.Roster) (ahead int, standby bool) {
	for _, node := range roster.Standbys {
		if node.Node == c.Self.Node {
			return ahead, true
		}
		if c.Health.State(node.Node) != health.Dead {
			ahead++
		}
	}
	return ahead, false
}

// mayStepIn reports whether the checkpoint has stood still for so long that this node may try to lead.
// One that is no standby may try only when the leader and all standbys are dead.
func (c *Cluster) mayStepIn(roster *catalog.Roster) bool {
	generation := c.Catalog.Current().Generation
	if !c.leaderIsDead(roster) && generation == c.standing.newest()+1 {
		generation-- // a checkpoint that the leader has not read back may be the last that reached the bucket
	}
	c.standing.observe(roster.Term, generation)
	ahead, standby := c.standbysAhead(roster)
	if c.draining.Load() || !standby && (ahead > 0 || !c.leaderIsDead(roster)) {
		return false
	}
	return c.standing.stillFor()/takeOverAfter > time.Duration(ahead)
}

// arrange does all that a leader or a standby can do without the bucket, until ctx ends.
func (c *Cluster) arrange(ctx context.Context) {
	prepared := false
	for ctx.Err() == nil {
		news := c.followers.news.Next()
		judged := c.Health.Changed()
		changed := c.Catalog.Changed()
		roster := c.Catalog.Roster()
		apart := c.apart(roster)
		dropped := &catalog.Roster{Members: c.noteDroppedQueryNodes(roster)}
		c.Health.Retain(func(id commit.NodeID) bool {
			return concerns(roster, id) || concerns(c.crewRoster(), id) || concerns(dropped, id) || apart && roster.IsAbsent(id)
		})
		ahead, standby := c.standbysAhead(roster)
		gap := health.SuspectAfter / 3
		switch {
		case roster.Leader == c.Self.Node:
			if c.revise(roster) {
				gap = revisionGap(roster)
			}
		case standby && ahead == 0 && c.leaderIsDead(roster) && !c.draining.Load() && c.mostHaveTurned(roster):
			c.lead(c.succeeding(roster, roster.Term), "most members have turned to it")
			continue
		default:
			c.followers.forgetLate()
			next := c.isNext(roster)
			if next && !prepared {
				c.pingQueryNodes(roster)
			}
			prepared = next
		}
		round.Sleep(ctx, gap)
		var tick <-chan time.Time
		if standby || roster.Leader == c.Self.Node {
			tick = time.After(heartbeatEvery / 2)
		}
		select {
		case <-news:
		case <-judged:
		case <-changed:
		case <-tick:
		case <-ctx.Done():
		}
	}
}

// mostHaveTurned reports whether most members follow this node. If the leader has dropped it, so must most
// that were dropped: when a cut of every link ends, each standby is soon followed by more than that leader has left.
func (c *Cluster) mostHaveTurned(roster *catalog.Roster) bool {
	if roster.IsAbsent(c.Self.Node) && 2*c.followers.count() <= len(roster.Absent) {
		return false
	}
	return c.followers.outnumber(roster, c.Self.Node)
}

// isNext reports whether this node is a standby, and all that rank above it are suspect or dead.
func (c *Cluster) isNext(roster *catalog.Roster) bool {
	nodes := succession(roster)
	first := slices.IndexFunc(nodes, func(w commit.Writer) bool { return c.Health.State(w.Node) == health.Alive })
	return first > 0 && nodes[first].Node == c.Self.Node
}

// pingQueryNodes lets a standby find those that have died with the leader in the same time as it finds the leader dead.
func (c *Cluster) pingQueryNodes(roster *catalog.Roster) {
	for _, m := range roster.Members {
		if m.Query {
			c.Health.Check(m.Writer)
		}
	}
}

// concerns reports whether the health of a node is still worth knowing.
func concerns(roster *catalog.Roster, id commit.NodeID) bool {
	_, member := roster.Member(id)
	return member || slices.ContainsFunc(roster.Standbys, func(w commit.Writer) bool { return w.Node == id })
}

// succeeding returns a roster in which this node begins the term after the given one, and nothing else has changed.
func (c *Cluster) succeeding(roster *catalog.Roster, term uint64) *catalog.Roster {
	next := *roster
	next.RosterVersion = catalog.RosterVersion{Term: term + 1, Leader: c.Self.Node}
	next.Standbys = slices.DeleteFunc(slices.Clone(roster.Standbys), func(w commit.Writer) bool { return w.Node == c.Self.Node })
	next.Members = roster.With(c.Self)
	return &next
}

func (c *Cluster) lead(roster *catalog.Roster, why string) {
	if c.Catalog.Adopt(roster) {
		c.Log.Info("this node is the leader now", "term", roster.Term, "why", why)
	}
}

// facts returns what placement goes by, with a checkpoint or a candidate.
func (c *Cluster) facts(roster *catalog.Roster, cp *catalog.Checkpoint) placement.Facts {
	nodes := c.followers.running(roster, c.Self, c.Health)
	return placement.Facts{
		Roster: roster, Checkpoint: cp, Nodes: nodes,
		Now: time.Now(), Phase: c.standing.phase(), Surging: c.standing.surges(nodes),
	}
}

// revise publishes the next roster, and reports whether that differs. A leader that is leaving or slow names its successor in it.
func (c *Cluster) revise(roster *catalog.Roster) bool {
	facts := c.facts(roster, c.Catalog.Current())
	next := placement.Next(facts)
	next.Change++
	heir := slices.IndexFunc(next.Standbys, func(w commit.Writer) bool {
		return slices.ContainsFunc(facts.Nodes, func(n placement.Node) bool { return n.Writer == w && n.State != placement.Late })
	})
	switch {
	case heir >= 0 && c.givesWay(next, next.Standbys[heir].Node):
		next.RosterVersion = catalog.RosterVersion{Term: roster.Term + 1, Leader: next.Standbys[heir].Node}
		next.Standbys = slices.Delete(next.Standbys, heir, heir+1)
	case next.Same(roster):
		return false
	}
	for kind, shards := range next.Shards {
		if !slices.EqualFunc(shards, roster.Shards[kind], catalog.Replicas.Equal) {
			c.standing.unsettle(roster, next)
		}
	}
	return c.Catalog.Adopt(next)
}

// givesWay reports whether this leader hands over. A slow one does not while many lanes are silent: its heir
// would read them all again, and wait from the start to fence them. So with each new leader they would stay for longer.
func (c *Cluster) givesWay(roster *catalog.Roster, heir commit.NodeID) bool {
	return c.draining.Load() || fitter(roster, heir, c.Self.Node) && c.tidyTerm.Load() == roster.Term
}

// fitter reports whether one member is fit and another slow.
func fitter(roster *catalog.Roster, one, other commit.NodeID) bool {
	a, _ := roster.Member(one)
	b, _ := roster.Member(other)
	return catalog.FitFirst(a, b) < 0
}

// Leave tells the leader that this node is shutting down. It returns when another has taken over whatever
// only this node had, or when there is nobody who could, or after a while. Its place is kept for its replacement.
func (c *Cluster) Leave(ctx context.Context) {
	c.draining.Store(true)
	ctx, cancel := context.WithTimeout(ctx, 2*takeOverAfter)
	defer cancel()
	if to, found := c.actingLeader(); found {
		telling, cancel := context.WithTimeout(ctx, heartbeatEvery)
		err := c.beat(telling, to, c.heartbeat())
		cancel()
		if err != nil {
			return // the others will find out as after a crash
		}
	}
	for {
		changed := c.Catalog.Changed()
		roster := c.Catalog.Roster()
		others := slices.ContainsFunc(succession(roster), func(w commit.Writer) bool {
			return w.Node != c.Self.Node && !roster.IsAbsent(w.Node) && c.Health.State(w.Node) == health.Alive
		})
		if !c.Listed() || !others || c.leaderIsDead(roster) || !round.Wait(ctx, changed, health.SuspectAfter) {
			return
		}
	}
}

// encodedRoster spares the leader encoding a roster for each follower.
type encodedRoster struct {
	mu     sync.Mutex
	roster *catalog.Roster
	bytes  []byte
}

func (e *encodedRoster) of(roster *catalog.Roster) []byte {
	e.mu.Lock()
	defer e.mu.Unlock()
	if e.roster != roster {
		e.roster = roster
		e.bytes = roster.Encode()
	}
	return e.bytes
}
