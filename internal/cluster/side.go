package cluster

import (
	"cmp"
	"context"
	"slices"

	"pail/internal/base/round"
	"pail/internal/compact"
	"pail/internal/health"
	"pail/internal/signal"
	"pail/internal/store/catalog"
	"pail/internal/store/commit"
)

// The nodes that a partition parts from the leader read its roster in the bucket, and are not in it.
// They serve their own clients. If the leader has no query node left, they also do the whole store's work.

// apart reports whether the leader does not list this node, and cannot be reached. A new node first gives a successor time to take over.
func (c *Cluster) apart(roster *catalog.Roster) bool {
	if _, listed := roster.Member(c.Self.Node); listed || !c.leaderIsDead(roster) {
		return false
	}
	return roster.IsAbsent(c.Self.Node) || c.listing.Load() != nil || c.Catalog.Current().Generation > c.firstGeneration+apartAfter
}

// apartAfter is how many checkpoints a new node lets pass before it takes their writer to be out of its reach.
const apartAfter = uint64(3 * takeOverAfter / compact.CheckpointInterval)

// side returns the nodes that this one can probably reach, in order, itself among them. If it is apart, those are the others that were dropped.
func (c *Cluster) side(roster *catalog.Roster) []catalog.Member {
	if !c.apart(roster) {
		return roster.With(c.Self)
	}
	dropped := slices.DeleteFunc(slices.Clone(c.crewRoster().With(c.Self)), func(m catalog.Member) bool {
		_, listed := roster.Member(m.Node)
		return listed
	})
	for _, a := range roster.Absent {
		dropped = append(dropped, a.Member)
	}
	return inOrder(dropped)
}

// queryNodes returns those of this node's side. If that has none, it returns those that the leader
// has dropped, since only the leader's own links to them may be cut.
func (c *Cluster) queryNodes(roster *catalog.Roster) []catalog.Member {
	nodes := slices.DeleteFunc(slices.Clone(c.side(roster)), func(m catalog.Member) bool { return !m.Query })
	if dropped := c.droppedQueryNodes.Load(); len(nodes) == 0 && dropped != nil {
		return *dropped
	}
	return nodes
}

// noteDroppedQueryNodes remembers and returns the absent query nodes of a roster that lists none, also once the leader has forgotten them.
func (c *Cluster) noteDroppedQueryNodes(roster *catalog.Roster) (dropped []catalog.Member) {
	if !hasQueryNode(roster) {
		if earlier := c.droppedQueryNodes.Load(); earlier != nil {
			dropped = slices.Clone(*earlier)
		}
		for _, a := range roster.Absent {
			if a.Query {
				dropped = append(dropped, a.Member)
			}
		}
	}
	dropped = inOrder(dropped)
	c.droppedQueryNodes.Store(&dropped)
	return dropped
}

func inOrder(members []catalog.Member) []catalog.Member {
	slices.SortStableFunc(members, func(a, b catalog.Member) int { return cmp.Compare(a.Node, b.Node) })
	return slices.CompactFunc(members, func(a, b catalog.Member) bool { return a.Node == b.Node })
}

// bothSides returns the members, and the nodes of this one's side. Only its link to the leader may be cut.
func (c *Cluster) bothSides(roster *catalog.Roster) []catalog.Member {
	if !c.apart(roster) {
		return roster.With(c.Self)
	}
	return inOrder(slices.Concat(roster.Members, c.side(roster)))
}

func hasQueryNode(roster *catalog.Roster) bool {
	return slices.ContainsFunc(roster.Members, func(m catalog.Member) bool { return m.Query })
}

// standIns returns the query nodes of this side that may be alive, if this node is one and the members cannot evaluate rules.
// That takes a query node and an ingester.
func (c *Cluster) standIns(roster *catalog.Roster) []catalog.Member {
	hasIngester := slices.ContainsFunc(roster.Members, func(m catalog.Member) bool { return m.Ingest })
	if !c.Self.Query || !c.apart(roster) || hasQueryNode(roster) && hasIngester {
		return nil
	}
	return slices.DeleteFunc(slices.Clone(c.side(roster)), func(m catalog.Member) bool { return !m.Query || c.Health.State(m.Node) == health.Dead })
}

// holders returns the nodes that hold a shard: those that the roster names, or else, if it has no query node, the first two stand-ins.
// Stand-ins that cannot reach each other each come first, which wastes work and is safe.
func (c *Cluster) holders(kind signal.Kind, s catalog.Shard) catalog.Replicas {
	roster := c.Catalog.Roster()
	replicas := roster.Replicas(kind, s.Keys)
	if hasQueryNode(roster) {
		return replicas
	}
	standIns := c.standIns(roster)
	if len(standIns) == 0 {
		return replicas
	}
	before, affinity := c.crewRoster().Replicas(kind, s.Keys), catalog.ByAffinity(replicas.Keys)
	slices.SortFunc(standIns, func(a, b catalog.Member) int {
		return cmp.Or(cmp.Compare(uint(before.Rank(a.Node)), uint(before.Rank(b.Node))), affinity(a.Node, b.Node)) // no rank comes last
	})
	replicas.Serving = []commit.NodeID{}
	for _, m := range standIns[:min(len(standIns), 2)] {
		replicas.Serving = append(replicas.Serving, m.Node)
	}
	return replicas
}

// watchStandIns has the other stand-ins pinged, since no leader says which have died.
func (c *Cluster) watchStandIns(ctx context.Context) {
	for round.Rest(ctx, health.DeadAfter) {
		for _, m := range c.standIns(c.Catalog.Roster()) {
			c.Health.Recheck(m.Writer)
		}
	}
}

// Workers is the catalog as those see it who share out the query nodes' work.
type Workers struct {
	*catalog.Catalog
	cluster *Cluster
}

// Workers returns the catalog with a roster that lists the stand-ins too.
func (c *Cluster) Workers() Workers { return Workers{c.Catalog, c} }

// Roster returns the roster, with the stand-ins among its members.
func (w Workers) Roster() *catalog.Roster {
	roster := w.Catalog.Roster()
	standIns := w.cluster.standIns(roster)
	if len(standIns) == 0 {
		return roster
	}
	with := *roster
	with.Members = inOrder(slices.Concat(roster.Members, standIns))
	return &with
}
