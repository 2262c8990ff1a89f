package cluster

import (
	"cmp"
	"context"
	"slices"
	"time"

	"pail/internal/base/refusal"
	"pail/internal/base/round"
	"pail/internal/health"
	"pail/internal/store/catalog"
	"pail/internal/store/commit"
)

const (
	// maxSides is how many sides of a partition may go on through the bucket at once. Each makes commits
	// of its own and loads every shard that it is asked about, so this bounds the requests, at any size.
	maxSides = 32
	// reachSample is how many members stand for all. Pinging all would take a connection between every two nodes.
	reachSample = 8
)

var (
	errCutOff   = refusal.Unavailable.Errorf("this node is cut off from nearly all the others: try another")
	errShutOut  = refusal.Unavailable.Errorf("this ingester cannot reach the bucket, and other nodes can: try another")
	errStranded = refusal.Unavailable.Errorf("this node reaches neither the bucket nor another node: try another")
)

// CutOff returns an error if this node reaches less than one in maxSides of the members, itself included.
//
// It then sends its clients to the others. If those are in fact dead, or every link
// is cut, they soon cease to be members, and these refusals end.
func (c *Cluster) CutOff() error {
	if c.cutOff.Load() && !c.draining.Load() {
		return errCutOff
	}
	return nil
}

// CutOffFromCrew is CutOff for a write. One that goes to a flusher of its zone makes no commit of its own, wherever the others are.
func (c *Cluster) CutOffFromCrew() error {
	err := c.CutOff()
	if err == nil || c.Writer == nil {
		return err
	}
	crew := zone{c}.Crew()
	if slices.ContainsFunc(crew.Ranking[:crew.Size], func(w commit.Writer) bool { return c.Health.State(w.Node) != health.Dead }) {
		return nil
	}
	return err
}

// Stranded returns an error if this node has nothing to offer a client: it refuses both reads and writes for being cut off,
// or it reaches neither the bucket nor a peer, or it is an ingester that lacks the bucket while others have it.
// A store's only node still answers from its shards, and no other could.
func (c *Cluster) Stranded() error {
	if err := c.CutOffFromCrew(); err != nil || !c.lacksBucket() {
		return err
	}
	if c.Writer != nil && c.aloneLacksBucket() {
		return errShutOut
	}
	sample, _ := sampleOf(c.Catalog.Roster().Members, c.Self.Node, reachSample)
	reached := func(m catalog.Member) bool { return c.Health.State(m.Node) != health.Dead }
	hadPeers := c.hadPeers.Load() // a leader that is cut off drops them all
	onlyNode := hadPeers == nil || time.Since(*hadPeers) > c.Catalog.Unread()
	if onlyNode && c.Shards != nil || c.hearsLeader() || slices.ContainsFunc(sample, reached) {
		return nil
	}
	return errStranded
}

// watchReach keeps CutOff true to what the detector knows. That is only of the peers that have
// been called. So while nobody answers this node, it has the sample pinged: a few at first, and two more for each that is silent.
func (c *Cluster) watchReach(ctx context.Context) {
	for round.Sleep(ctx, health.SuspectAfter) {
		changed := c.Health.Changed()
		if c.Health.AllAlive() {
			c.cutOff.Store(false)
			round.Wait(ctx, changed, time.Hour)
			continue
		}
		roster := c.Catalog.Roster()
		sample, others := sampleOf(roster.Members, c.Self.Node, reachSample)
		pings := 0
		few := others < maxSides // and so they can afford to find their dead sooner
		if c.Health.Unheard() && (few || !c.hearsLeader()) {
			pings = reachSample / 4
		}
		check := c.Health.Recheck
		if few {
			check = c.Health.Check
		}
		reached := 1.0
		for _, m := range sample {
			state := c.Health.State(m.Node)
			if state != health.Dead {
				reached += float64(others) / float64(len(sample))
			}
			switch {
			case pings == 0:
			case state == health.Alive:
				check(m.Writer)
				pings--
			default:
				pings += 2
			}
		}
		tooFew := func(reached float64) bool { return reached*maxSides < float64(others+1) }
		c.cutOff.Store(tooFew(reached) && tooFew(c.searchSide(roster)))
	}
}

// searchSide estimates how many nodes this one reaches, itself included, when all of its sample are dead. Those may
// be on the other side by chance, and surely are once the leader has dropped this side. So it has more pinged, of those who may be on it.
func (c *Cluster) searchSide(roster *catalog.Roster) (reached float64) {
	sample, others := sampleOf(c.side(roster), c.Self.Node, maxSides)
	for _, m := range sample {
		if c.Health.State(m.Node) == health.Alive {
			c.Health.Recheck(m.Writer)
			reached += float64(others) / float64(len(sample))
		}
	}
	return reached + 1
}

// hearsLeader reports whether another node leads, and answers the heartbeats in time.
func (c *Cluster) hearsLeader() bool {
	leader := c.Catalog.Roster().Leader
	return leader != c.Self.Node && c.Health.State(leader) == health.Alive && c.standing.sinceReply() < lateAfter
}

// sampleOf returns so many of the members that follow a node, and how many there are besides it. Ids are random, so that is a fair sample.
func sampleOf(members []catalog.Member, self commit.NodeID, size int) (sample []catalog.Member, others int) {
	next, listed := slices.BinarySearchFunc(members, self, func(m catalog.Member, id commit.NodeID) int { return cmp.Compare(m.Node, id) })
	others = len(members)
	if listed {
		next++
		others--
	}
	for i := range min(others, size) {
		sample = append(sample, members[(next+i)%len(members)])
	}
	return sample, others
}
