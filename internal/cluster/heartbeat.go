package cluster

import (
	"context"
	"fmt"
	"slices"
	"time"

	"pail/internal/base/keys"
	"pail/internal/base/round"
	"pail/internal/base/wire"
	"pail/internal/cluster/calls"
	"pail/internal/health"
	"pail/internal/ingest"
	"pail/internal/sched"
	"pail/internal/shard"
	"pail/internal/signal"
	"pail/internal/store/catalog"
	"pail/internal/store/commit"
	"pail/internal/store/segment"
)

// Each node keeps one call open to the leader: its heartbeat. The request says how the node is doing. The reply
// comes with the next roster, or else after heartbeatEvery. So the leader calls nobody, a new roster
// reaches all at once, and either side notices at once when the other's process ends.
// While the leader is dead, heartbeats go to the first standby that is not.

const (
	heartbeatEvery = time.Second
	// lateAfter is the silence after which the other side of a heartbeat is pinged.
	lateAfter = heartbeatEvery + 2*health.SuspectAfter
)

// succession returns the leader and then its standbys.
func succession(roster *catalog.Roster) []commit.Writer {
	leader, known := roster.Member(roster.Leader)
	if !known {
		return roster.Standbys
	}
	return append([]commit.Writer{leader.Writer}, roster.Standbys...)
}

// actingLeader returns the first of the succession that is not dead. If that
// one is suspect, it has the next pinged too, so that their deaths are not found one after the other.
func (c *Cluster) actingLeader() (acting commit.Writer, found bool) {
	doubted := false
	for _, node := range succession(c.Catalog.Roster()) {
		state := c.Health.State(node.Node)
		if state != health.Dead && !found {
			acting = node
			found = true
		}
		if state == health.Alive {
			if doubted {
				c.Health.Recheck(node)
			}
			break
		}
		doubted = doubted || state == health.Suspect
	}
	return acting, found
}

// follow sends heartbeats until ctx ends.
func (c *Cluster) follow(ctx context.Context) {
	for ctx.Err() == nil {
		judged := c.Health.Changed()
		changed := c.Catalog.Changed()
		to, found := c.actingLeader()
		if !found {
			round.WaitForEither(ctx, judged, changed, heartbeatEvery)
			continue
		}
		if err := c.beatWhileActing(ctx, to); err != nil {
			c.Health.Check(to)
			round.Wait(ctx, judged, health.SuspectAfter)
		}
	}
}

// beatWhileActing sends one heartbeat, and gives it up if another node should get it instead, or there is news.
func (c *Cluster) beatWhileActing(ctx context.Context, to commit.Writer) error {
	ctx, cancel := context.WithTimeout(ctx, lateAfter+health.DeadAfter)
	news := c.proposed.Next()
	in := c.heartbeat()
	in.HoldNanoseconds = int64(c.hold())
	var failure error
	done := make(chan struct{})
	round.Go(func() error { return c.beat(ctx, to, in) }, func(err error) {
		failure = err
		close(done)
	})
	defer func() {
		cancel()
		<-done
	}()
	late := time.NewTimer(lateAfter)
	defer late.Stop()
	if !c.standing.known() {
		late.Reset(health.SuspectAfter) // a new node is answered at once
	}
	for {
		judged := c.Health.Changed()
		changed := c.Catalog.Changed()
		if acting, _ := c.actingLeader(); acting != to {
			return nil
		}
		select {
		case <-done:
			return failure
		case <-news:
			return nil
		case <-late.C:
			c.Health.Check(to)
		case <-judged:
		case <-changed:
		}
	}
}

// Proposed sends a heartbeat at once, so that the next checkpoint judges what this node has just proposed.
func (c *Cluster) Proposed() { c.proposed.Notify() }

// hold returns how long the leader may keep a heartbeat. A node that is loading will soon have news.
func (c *Cluster) hold() time.Duration {
	roster := c.Catalog.Roster()
	loading := func(r catalog.Replicas) bool { return slices.Contains(r.Loading, c.Self.Node) }
	for _, shards := range roster.Shards {
		if c.Self.Query && slices.ContainsFunc(shards, loading) {
			return min(2*revisionGap(roster), heartbeatEvery)
		}
	}
	return heartbeatEvery
}

// beat sends a heartbeat and takes in the reply. The detector is not told of the call, whose silence is normal.
func (c *Cluster) beat(ctx context.Context, to commit.Writer, in *calls.Heartbeat) error {
	var out calls.Lead
	request := appendFrame([]byte{byte(methodHeartbeat)}, in, nil)
	read := func(reply []byte) error {
		_, err := readFrame(wire.NewReader(reply), &out)
		return err
	}
	var err error
	if to.Node == c.Self.Node {
		err = c.handle(ctx, request, read)
	} else {
		err = c.send(ctx, to, request, read)
	}
	if err != nil {
		return err
	}
	if err := c.adoptEncoded(out.Roster); err != nil {
		return err
	}
	c.Guard.PeerAuthenticated(out.Authenticated)
	if out.Behind && len(in.Roster) == 0 {
		return c.tell(ctx, to)
	}
	if roster := c.Catalog.Roster(); to.Node == roster.Leader {
		c.standing.answered(out.Generation)
		if _, listed := roster.Member(c.Self.Node); listed {
			c.listing.Store(roster)
		}
	}
	c.standing.observe(c.Catalog.Roster().Term, out.Generation)
	return nil
}

// tell sends this node's roster to one that has an older.
func (c *Cluster) tell(ctx context.Context, to commit.Writer) error {
	in := c.heartbeat()
	in.Roster = c.encoded.of(c.Catalog.Roster())
	return c.beat(ctx, to, in)
}

func (c *Cluster) adoptEncoded(encoded []byte) error {
	if len(encoded) == 0 {
		return nil
	}
	roster, err := catalog.DecodeRoster(encoded)
	if err != nil {
		return fmt.Errorf("decode a peer's roster: %w", err)
	}
	c.strangers.Adopt(roster)
	return nil
}

// heartbeat returns what this node has to say of itself.
func (c *Cluster) heartbeat() *calls.Heartbeat {
	version := c.Catalog.Roster().RosterVersion
	in := &calls.Heartbeat{
		Node: nodeMessage(c.Self.Writer), Zone: c.Self.Zone, Ingest: c.Self.Ingest, Query: c.Self.Query, Silent: c.Self.Silent, Format: uint64(c.Self.Format),
		Term: version.Term, Leader: uint64(version.Leader), Change: version.Change,
		Generation:      c.standing.newest(),
		Leaving:         c.draining.Load(),
		Lanes:           c.positions(),
		ScanNanoseconds: int64(c.oldestScan.age()),
		Authenticated:   c.Guard.Authenticated(),
		LateNanoseconds: int64(c.lateness()),
		Capacity:        float32(sched.From(c.life).Capacity()),
	}
	if c.Shards != nil {
		c.recovery.observe(c.Catalog.Roster(), c.Self.Node)
		for _, r := range c.Shards.Reports() {
			in.Replicas = append(in.Replicas, replicaMessage(r))
		}
	}
	if c.Writer != nil {
		in.Intake, in.LinkSpeed = float32(c.Writer.Intake()), float32(c.Client.LinkSpeed())
		pace := c.Writer.Pace()
		in.FlushNanoseconds, in.FlushBytes = int64(pace.Took), pace.Bytes
		in.Losers = message(func(w *wire.Writer) { wire.WriteList(w, c.Writer.Losers(), segment.ID.Encode) })
	}
	return in
}

func (c *Cluster) serveHeartbeat(ctx context.Context, r *wire.Reader, reply func([]byte) error) error {
	var in calls.Heartbeat
	if _, err := readFrame(r, &in); err != nil {
		return err
	}
	if err := c.adoptEncoded(in.Roster); err != nil {
		return err
	}
	heard, err := followerOf(&in)
	if err != nil {
		return err
	}
	c.followers.record(heard, c.Catalog.Roster())
	c.strangers.VouchedFor(heard.Node) // the original of a copy never hears of the copy's nodes
	c.Health.Greeted(heard.Node)
	c.Guard.PeerAuthenticated(in.Authenticated)
	if len(in.Losers) > 0 && c.Discard != nil {
		c.Discard(wire.ReadList(wire.NewReader(in.Losers), segment.DecodeID))
	}

	known := versionOf(&in)
	var out calls.Lead
	until := time.Now().Add(min(time.Duration(in.HoldNanoseconds), heartbeatEvery))
	for {
		changed := c.Catalog.Changed()
		if roster := c.Catalog.Roster(); roster.After(known) {
			out.Roster = c.encoded.of(roster)
			break
		}
		if time.Until(until) <= 0 || in.Query && c.Catalog.Current().Generation > in.Generation {
			break
		}
		if !round.Wait(ctx, changed, time.Until(until)) {
			c.followers.hungUp(heard)
			return context.Cause(ctx)
		}
	}
	out.Generation = c.Catalog.Current().Generation
	out.Authenticated = c.Guard.Authenticated()
	out.Behind = known.After(c.Catalog.Roster().RosterVersion)
	return reply(appendFrame(nil, &out, nil))
}

func versionOf(in *calls.Heartbeat) catalog.RosterVersion {
	return catalog.RosterVersion{Term: in.Term, Leader: commit.NodeID(in.Leader), Change: in.Change}
}

func followerOf(in *calls.Heartbeat) (*follower, error) {
	lanes := wire.NewReader(in.Lanes)
	f := &follower{
		Member:    catalog.Member{Writer: nodeOf(in.Node), Zone: in.Zone, Ingest: in.Ingest, Query: in.Query, Silent: in.Silent, Format: catalog.Format(in.Format)},
		leaving:   in.Leaving,
		lanes:     commit.DecodeFrontier(lanes),
		scanning:  time.Duration(in.ScanNanoseconds),
		lateness:  time.Duration(in.LateNanoseconds),
		capacity:  float64(in.Capacity),
		intake:    float64(in.Intake),
		linkSpeed: float64(in.LinkSpeed),
		pace:      ingest.Pace{Took: time.Duration(in.FlushNanoseconds), Bytes: in.FlushBytes},
	}
	for _, m := range in.Replicas {
		if m.Keys == nil || m.Keys.Signal >= uint32(signal.Kinds) || m.Keys.Lo > m.Keys.Hi {
			return nil, fmt.Errorf("this node does not know the keys %v: finish the upgrade", m.Keys)
		}
		f.reports = append(f.reports, shard.Report{
			Kind: signal.Kind(m.Keys.Signal), Keys: keys.Range{Lo: m.Keys.Lo, Hi: m.Keys.Hi}, State: shard.State(m.State),
			CPU: float64(m.Cpu), ChoreCPU: float64(m.ChoreCpu), Memory: m.MemoryBytes, Load: m.LoadBytes, Quantiles: m.Quantiles,
			Refused: float64(m.Refused), Progress: float64(m.Progress),
		})
	}
	return f, lanes.Done()
}

func replicaMessage(r shard.Report) *calls.Replica {
	return &calls.Replica{
		Keys: &calls.Range{Signal: uint32(r.Kind), Lo: r.Keys.Lo, Hi: r.Keys.Hi}, State: uint32(r.State),
		Cpu: float32(r.CPU), ChoreCpu: float32(r.ChoreCPU), MemoryBytes: r.Memory, LoadBytes: r.Load, Quantiles: r.Quantiles,
		Refused: float32(r.Refused), Progress: float32(r.Progress),
	}
}
