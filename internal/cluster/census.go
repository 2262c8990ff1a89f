package cluster

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"pail/internal/base/keys"
	"pail/internal/base/round"
	"pail/internal/base/wire"
	"pail/internal/shard"
	"pail/internal/signal"
	"pail/internal/store/catalog"
	"pail/internal/store/commit"
	"pail/internal/store/segment"
)

const (
	// askPatience is how long a survey waits for a writer before it turns to the bucket.
	askPatience = 100 * time.Millisecond
	// censusPatience is the same for a checkpoint, for which nobody is waiting.
	censusPatience = 400 * time.Millisecond
	// Both grow by patiencePerNode for each node that is asked, since the asking takes time.
	patiencePerNode = 500 * time.Microsecond
	// longestGather is how many times its patience a gathering may take in all.
	longestGather = 12
	// claimSample is how many members a node asks to learn whether it is cut off.
	claimSample = 9
	// absentAfter is how long a member may fail to answer before its shards move.
	absentAfter = 1500 * time.Millisecond
	// lateFor is the same for one that still answers pings, however late. It is probably
	// short of CPU, as the others would be once they had to load its shards.
	lateFor = 30 * time.Second
	// holdOff is how long a leader that has lost touch with most members leaves
	// the checkpoint to them, since it is probably the one that is cut off.
	holdOff = 9 * time.Second
	// newcomerFor is how long a new node is quick to replace a leader that it cannot reach.
	newcomerFor = 10 * time.Second
)

// report is what a node says of itself.
type report struct {
	catalog.Member
	lanes    commit.Frontier
	draining bool
	holdings []shard.Report
	losers   []segment.ID
}

func (c *Cluster) serveStatus(_ context.Context, r *wire.Reader, reply func([]byte) error) error {
	var holdings []shard.Report
	var losers []segment.ID
	full := r.Bool()
	if full && c.Shards != nil {
		holdings = c.Shards.Reports()
	}
	if full && c.Writer != nil {
		losers = c.Writer.Losers()
	}
	return reply(message(func(w *wire.Writer) {
		c.Self.Encode(w)
		c.Lanes.Positions(commit.Ingest, commit.Compaction).Encode(w)
		w.Bool(c.draining.Load())
		wire.WriteList(w, holdings, func(h shard.Report, w *wire.Writer) {
			w.Byte(byte(h.Kind))
			h.Keys.Encode(w)
			w.Bool(h.Ready)
			w.Int(h.Load)
			wire.WriteList(w, h.Quantiles, func(key uint64, w *wire.Writer) { w.Fixed(key) })
		})
		wire.WriteList(w, losers, segment.ID.Encode)
	}))
}

func decodeReport(r *wire.Reader) report {
	return report{catalog.DecodeMember(r), commit.DecodeFrontier(r), r.Bool(), wire.ReadList(r, func(r *wire.Reader) shard.Report {
		return shard.Report{Kind: signal.ReadKind(r), Keys: keys.DecodeRange(r), Ready: r.Bool(), Load: r.Int(), Quantiles: wire.ReadList(r, (*wire.Reader).Fixed)}
	}), wire.ReadList(r, segment.DecodeID)}
}

// gather returns the reports of the nodes that answer. It gives up once none has
// for a while: as long as answers keep coming, it is probably this node that is slow.
func (c *Cluster) gather(ctx context.Context, nodes []commit.Writer, full bool, patience time.Duration) (reports []report) {
	ctx, cancel := context.WithTimeout(ctx, longestGather*patience)
	defer cancel()
	patience += time.Duration(len(nodes)) * patiencePerNode
	quiet := time.AfterFunc(patience, cancel)
	defer quiet.Stop()
	status := request(methodStatus, func(w *wire.Writer) { w.Bool(full) })
	answers := make([]*report, len(nodes))
	var wg sync.WaitGroup
	for i, to := range nodes {
		wg.Go(func() {
			if r, err := callOnce(ctx, c, to, status, decodeReport); err == nil {
				answers[i] = &r
				quiet.Reset(patience)
			} else {
				c.doubt(to.Node)
			}
		})
	}
	wg.Wait()
	for _, r := range answers {
		if r != nil {
			reports = append(reports, *r)
		}
	}
	return reports
}

func positions(reports []report) commit.Frontier {
	var all []commit.Position
	for _, r := range reports {
		all = append(all, r.lanes...)
	}
	return commit.NewFrontier(all...)
}

// Ask implements catalog.Writers, for proofs.
func (c *Cluster) Ask(ctx context.Context, writers []commit.Writer) commit.Frontier {
	writers = slices.DeleteFunc(slices.Clone(writers), func(w commit.Writer) bool {
		p := c.contact(w.Node)
		return p.down && p.Node == w.Node // one that is not known yet is worth a try
	})
	return positions(c.gather(ctx, writers, false, askPatience))
}

// census is what the checkpoint's leader has heard from the nodes. Only the
// checkpointer's goroutine uses it.
type census struct {
	reports map[commit.NodeID]*attendance
	taken   time.Time
	lonely  time.Time // since when most members have been missing
	// joinedBy is the generation of the claim, if any, that made this node a member. Any goroutine may read it.
	joinedBy atomic.Uint64
}

// begin starts a roll call. One from long ago, when this node was last the leader, says nothing.
func (s *census) begin() {
	if time.Since(s.taken) > 2*holdOff {
		clear(s.reports)
		s.lonely = time.Time{}
	}
	s.taken = time.Now()
}

// holdsOff reports whether a member that misses so many of some members should leave the checkpoint to them.
func (s *census) holdsOff(member bool, missing, of int) bool {
	if !member || 2*missing <= of {
		s.lonely = time.Time{}
		return false
	}
	s.lonely = cmp.Or(s.lonely, s.taken)
	return time.Since(s.lonely) < holdOff
}

// Listed reports whether a roll call has made this node a member of cp.
func (c *Cluster) Listed(cp *catalog.Checkpoint) bool {
	_, member := cp.Member(c.Self.Node)
	return member && cp.Generation != c.census.joinedBy.Load()
}

type attendance struct {
	report
	missing time.Time // since when; zero if it answered last time
}

// Steward is the part of the cluster that a checkpointer consults.
type Steward struct {
	c *Cluster
	// Discard, which may be nil, is given the losing copies of segments that a roll call hears of.
	Discard func([]segment.ID)
}

// Steward returns the Steward.
func (c *Cluster) Steward() Steward { return Steward{c: c} }

// Claim makes this node a member of a candidate, so that the others can find it.
// It returns false if it seems to be cut off from them.
func (s Steward) Claim(ctx context.Context, candidate *catalog.Checkpoint) bool {
	c, members := s.c, candidate.Members
	at, member := slices.BinarySearchFunc(members, c.Self.Node, func(m catalog.Member, id commit.NodeID) int { return cmp.Compare(m.Node, id) })
	if !member {
		candidate.Members = slices.Insert(slices.Clone(members), at, c.Self)
		c.census.joinedBy.Store(candidate.Generation)
		return true
	}
	sample := make([]commit.Writer, min(claimSample, len(members)))
	for i := range sample {
		sample[i] = members[(at+i)%len(members)].Writer // ids are random, so neighbours are a fair sample
	}
	c.census.begin()
	return !c.census.holdsOff(true, len(sample)-len(c.gather(ctx, sample, false, censusPatience)), len(sample))
}

// Insist ends this node's holding off. If most members are dead, each of the rest
// would otherwise hold off in turn, and be replaced before its time was up.
func (s Steward) Insist() {
	s.c.census.begin()
	s.c.census.lonely = s.c.census.taken.Add(-holdOff)
}

// Ask implements catalog.Writers, and calls the roll of all known nodes too.
func (s Steward) Ask(ctx context.Context, writers []commit.Writer) commit.Frontier {
	c, census := s.c, &s.c.census
	census.begin()
	writers = slices.Clone(writers)
	for _, m := range c.members() {
		writers = append(writers, m.Writer)
	}
	slices.SortFunc(writers, func(a, b commit.Writer) int { return cmp.Compare(a.Node, b.Node) })
	reports := c.gather(ctx, slices.Compact(writers), true, censusPatience)

	present := map[commit.NodeID]*attendance{}
	for _, m := range c.Catalog.Current().Members {
		a := cmp.Or(census.reports[m.Node], &attendance{report: report{Member: m}})
		a.missing = cmp.Or(a.missing, census.taken)
		present[m.Node] = a
	}
	for _, r := range reports {
		present[r.Node] = &attendance{report: r}
		if s.Discard != nil {
			s.Discard(r.losers)
		}
	}
	census.reports = present
	return positions(reports)
}

// Arrange sets a candidate's members and shards from the last roll call. It
// returns false if this node should leave the checkpoint to another for now.
func (s Steward) Arrange(candidate *catalog.Checkpoint) bool {
	c, census := s.c, &s.c.census
	missing, addrs := 0, map[string]bool{}
	for _, a := range census.reports {
		if a.missing.IsZero() {
			addrs[a.Addr] = true
		} else {
			missing++
		}
	}
	if census.holdsOff(c.Listed(c.Catalog.Current()), missing, len(candidate.Members)) {
		return false
	}
	var nodes []attendance
	for _, a := range census.reports {
		// A node is surely gone if another has its address.
		away := census.taken.Sub(a.missing)
		gone := !a.missing.IsZero() && (away >= absentAfter && c.contact(a.Node).lost || away >= lateFor || addrs[a.Addr])
		if !gone && (!a.draining || a.Node == c.Self.Node) {
			nodes = append(nodes, *a)
		}
	}
	slices.SortFunc(nodes, func(a, b attendance) int { return cmp.Compare(a.Node, b.Node) })
	candidate.Members = nil
	for _, a := range nodes {
		candidate.Members = append(candidate.Members, a.Member)
	}
	place(candidate, nodes)
	return true
}

// Announce tells all of a checkpoint that has changed the members, and the query nodes of one that has changed the owners.
func (s Steward) Announce(before, after *catalog.Checkpoint) {
	sameMembers := slices.Equal(before.Members, after.Members)
	same := sameMembers
	for kind := range after.Shards {
		same = same && slices.EqualFunc(before.Shards[kind], after.Shards[kind], func(a, b catalog.Shard) bool {
			return slices.Equal(a.Owners, b.Owners) && slices.Equal(a.Serving, b.Serving)
		})
	}
	for _, m := range after.Members {
		if !same && (m.Query || !sameMembers) && m.Node != s.c.Self.Node {
			go s.c.hello(m.Writer, true)
		}
	}
}

// Impatient reports whether this node should not wait long for the leader to
// write: it has just started, has seen no checkpoint written, and the leader does not answer it.
func (s Steward) Impatient(cp *catalog.Checkpoint) bool {
	// The first leader of a store may have a crowd to greet, and nothing shows that yet.
	leader := s.c.contact(cp.Leader)
	return time.Since(s.c.started) < newcomerFor && cp.Generation == s.c.found && (leader.gone || leader.down && len(cp.Lanes) > 0)
}

// Alive reports whether the leader of cp may be running, as far as this node knows.
func (s Steward) Alive(cp *catalog.Checkpoint) bool { return !s.c.contact(cp.Leader).gone }

// Pause waits for d, or for less if the next checkpoint has a member to add or
// an owner to declare ready.
func (s Steward) Pause(ctx context.Context, d time.Duration) {
	met, cp := s.c.Met(), s.c.Catalog.Current()
	unsettled := slices.ContainsFunc(s.c.reachable(func(catalog.Member) bool { return true }), func(m catalog.Member) bool {
		_, listed := cp.Member(m.Node)
		return !listed && s.c.contact(m.Node).met.After(s.c.census.taken)
	})
	for _, shards := range cp.Shards {
		unsettled = unsettled || slices.ContainsFunc(shards, func(s catalog.Shard) bool { return len(s.Owners) > 0 && len(s.Serving) == 0 })
	}
	soon := min(d, 400*time.Millisecond)
	if round.Sleep(ctx, soon) && !unsettled {
		round.Wait(ctx, met, d-soon)
	}
}
