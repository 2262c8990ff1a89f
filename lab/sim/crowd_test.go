package sim

import (
	"flag"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"pail/internal/cluster/placement"
	"pail/internal/store/commit"
	"pail/internal/store/segment"
	"pail/lab/check"
)

var crowdSize = flag.Int("crowd", 78, "how many nodes the tests of a crowd start, of which 3 in 13 are query nodes")

// crowd is many nodes that were started together.
type crowd struct {
	*stage
	ingesters, queriers []*Host
	// What they have asked, since the last bill.
	asked map[string]*atomic.Int64
}

func (s *stage) crowd() *crowd {
	c := &crowd{stage: s, asked: map[string]*atomic.Int64{
		"put": s.count(requests(nil, "put", "")), "get": s.count(requests(nil, "get", "")), "list": s.count(requests(nil, "list", "")),
		"slot": s.count(requests(nil, "get", commit.CommitsFolder)), "segment": s.count(requests(nil, "get", segment.Folder)),
		"survey": s.count(requests(nil, "list", commit.LanesFolder)), "message": s.count(calls(nil)),
	}}
	for i := range *crowdSize {
		spec, hosts := ingester, &c.ingesters
		if i%13 < 3 {
			spec, hosts = querier, &c.queriers
		}
		spec.CompactInterval, spec.Sweep.Every = 30*time.Second, time.Minute
		*hosts = append(*hosts, s.Start(spec))
	}
	s.until("all are ready", func() bool { return !slices.ContainsFunc(s.Hosts(), func(h *Host) bool { return !h.Ready() }) })
	return c
}

// bill waits, and returns what has been asked since the last.
func (c *crowd) bill(what string, wait time.Duration) map[string]int {
	time.Sleep(wait)
	bill := map[string]int{}
	for kind, n := range c.asked {
		bill[kind] = int(n.Swap(0))
	}
	c.t.Logf("%s, until %.1f s: %v", what, c.Client.Now().Seconds(), bill)
	return bill
}

func (c *crowd) leader() *Host {
	id, hosts := c.checkpoint().Leader, c.Hosts()
	return hosts[slices.IndexFunc(hosts, func(h *Host) bool { return h.ID() == id })]
}

func TestACrowdStartsAndLosesItsLeaderWithoutAllSurveying(t *testing.T) {
	play(t, func(s *stage) {
		c := s.crowd()
		assert.Less(s.t, c.bill("starting", 0)["get"], 23**crowdSize)
		c.bill("settling", 10*time.Second)
		c.bill("idle", 10*time.Second)

		dead := c.leader()
		dead.Kill()
		reader := c.queriers[slices.IndexFunc(c.queriers, func(h *Host) bool { return h != dead })]
		s.sees(reader, 0, check.Strong)
		s.until("another is the leader", func() bool { return s.checkpoint().Leader != dead.ID() })
		assert.Less(s.t, c.bill("losing the leader", 2*time.Second)["survey"], 15)
	})
}

func TestACrowdLoadsAShardThatLostBothOwnersOnlyOnce(t *testing.T) {
	play(t, func(s *stage) {
		c := s.crowd()
		time.Sleep(5 * time.Second)
		var writes sync.WaitGroup
		for _, h := range c.ingesters {
			writes.Go(func() { s.send(h, s.batch(0, s.newBooks()...)) })
		}
		writes.Wait()
		s.write(c.ingesters[0], 0)
		c.bill("before", 3*time.Second)

		victims := s.roster().Shards[0][0].Owners
		for _, h := range c.queriers {
			if slices.Contains(victims, h.ID()) {
				h.Kill()
			}
		}
		s.until("another node serves the shard", func() bool {
			shard := s.roster().Shards[0][0]
			if len(shard.Serving) == 0 {
				assert.Len(s.t, shard.Loading, 1, "a second would load it from the bucket too")
			}
			return len(shard.Serving) == 1 && !slices.Contains(victims, shard.Serving[0])
		})
		time.Sleep(placement.AbsentFor)
		s.until("the shard has two new owners", func() bool {
			shard := s.roster().Shards[0][0]
			return len(shard.Serving) == 2 && !slices.Contains(victims, shard.Serving[0]) && !slices.Contains(victims, shard.Serving[1])
		})
		c.bill("recovering", 0)
		s.sees(c.ingesters[1], 1, check.Strong)
	})
}

func TestACrowdReadsACommitOnceForAllThatLostIt(t *testing.T) {
	play(t, func(s *stage) {
		const commits = 1000
		c := s.crowd()
		time.Sleep(5 * time.Second)
		defer s.Obstruct(Lose, requests(nil, "put", "blocks/")).Lift()
		var wg sync.WaitGroup
		for i := range commits {
			w := s.batch(0, s.Client.NewBook(check.Book{Signal: check.Signals[i%len(check.Signals)]}).ID)
			wg.Go(func() { s.send(c.ingesters[i%len(c.ingesters)], w) })
			time.Sleep(10 * time.Millisecond)
		}
		wg.Wait()
		tokens := s.write(c.ingesters[0], 0)
		c.bill("writing", 0)
		for _, h := range c.queriers {
			h.Kill()
		}
		for i := range c.queriers {
			c.queriers[i] = s.Start(querier)
		}
		time.Sleep(15 * time.Second)
		s.sees(c.queriers[0], 1, check.Default, tokens...)
		bill := c.bill("loading every tail", 0)
		assert.Less(s.t, bill["slot"]+bill["segment"], 5*commits, "each node alone would read every record")
	})
}

func TestACrowdPollsTheLanesOfTheDeadWithinABudget(t *testing.T) {
	play(t, func(s *stage) {
		c := s.crowd()
		c.bill("before", 5*time.Second)
		for _, h := range c.ingesters[:len(c.ingesters)*6/10] {
			h.Kill()
		}
		assert.Less(s.t, c.bill("after the kill", 10*time.Second)["slot"], 13_000)
	})
}

// apart matches the calls between some hosts and the rest.
func apart(hosts ...*Host) func(Hop) bool {
	inside := func(name string) bool {
		return slices.ContainsFunc(hosts, func(h *Host) bool { return h.Name == name })
	}
	return func(hop Hop) bool { return hop.Op == "call" && inside(hop.Caller) != inside(hop.Callee) }
}

func TestAFewThatAreCutOffFromACrowdSendTheirClientsToIt(t *testing.T) {
	play(t, func(s *stage) {
		c := s.crowd()
		time.Sleep(5 * time.Second)
		s.write(c.ingesters[0], 0)
		other := func(hosts []*Host) *Host {
			return hosts[slices.IndexFunc(hosts, func(h *Host) bool { return h != c.leader() })]
		}
		writer, reader := other(c.ingesters[1:]), other(c.queriers[1:])
		cut := s.Obstruct(Lose, apart(writer, reader))

		began := time.Now()
		var writes sync.WaitGroup // the first is flushed at once, and the others are relayed
		for _, book := range s.books {
			w := s.batch(1, book)
			writes.Go(func() { s.send(writer, w) })
			time.Sleep(10 * time.Millisecond)
		}
		writes.Wait()
		assert.Less(s.t, time.Since(began), 2*time.Second, "a write must not wait for members that are silent")

		time.Sleep(15 * time.Second)
		c.bill("cut", 0)
		began = time.Now()
		for _, h := range []*Host{writer, reader} {
			assert.Contains(s.t, s.ask(h, s.books[1], check.Summed, check.Default).Text, "cut off")
			assert.ErrorContains(s.t, h.Node().Room(""), "cut off")
		}
		assert.Less(s.t, time.Since(began), 100*time.Millisecond)
		s.sees(c.queriers[0], 2, check.Strong)

		cut.Lift()
		time.Sleep(10 * time.Second)
		s.sees(reader, 3, check.Default, s.write(writer, 2)...)
	})
}

func TestACrowdWithEveryLinkCutServesThroughTheBucket(t *testing.T) {
	play(t, func(s *stage) {
		c := s.crowd()
		time.Sleep(5 * time.Second)
		defer s.Obstruct(Refuse, calls(nil)).Lift()
		time.Sleep(45 * time.Second)
		s.sees(c.queriers[0], 1, check.Default, s.write(c.ingesters[0], 0)...)
	})
}

func TestAnIngesterThatHasLostItsPoolRefusesBeforeTheCheckpointTellsIt(t *testing.T) {
	play(t, func(s *stage) {
		c := s.crowd()
		time.Sleep(5 * time.Second)
		writer := c.ingesters[slices.IndexFunc(c.ingesters, func(h *Host) bool { return h != c.leader() })]
		defer s.Obstruct(Lose, requests(writer, "get", "catalog/")).Lift()
		defer s.Obstruct(Lose, apart(writer)).Lift()
		var writes sync.WaitGroup
		for range 100 {
			w := s.batch(0, s.Client.NewBook(check.Book{Signal: check.Signals[0]}).ID)
			writes.Go(func() { s.send(writer, w) })
			time.Sleep(7 * time.Millisecond)
		}
		writes.Wait()
		assert.NoError(s.t, writer.Node().Room(""), "members that are only late do not count")
		time.Sleep(4 * time.Second)
		assert.ErrorContains(s.t, writer.Node().Room(""), "cut off")
	})
}

// Each survey calls every writer, so surveys by all the ingesters would connect every pair of them.
func TestIngestersThatReachNoLeaderLeaveSurveysToTheQueryNodes(t *testing.T) {
	play(t, func(s *stage) {
		c := s.crowd()
		time.Sleep(5 * time.Second)
		roster := c.leader().Node().Roster()
		ranked := func(h *Host) bool {
			return h.ID() == roster.Leader || slices.ContainsFunc(roster.Standbys, func(w commit.Writer) bool { return w.Node == h.ID() })
		}
		readers := slices.DeleteFunc(slices.Clone(c.ingesters), ranked)[:10]
		defer s.Obstruct(Refuse, apart(slices.DeleteFunc(slices.Clone(s.Hosts()), ranked)...)).Lift()
		time.Sleep(15 * time.Second)
		s.write(readers[0], 0)

		for _, h := range readers {
			surveys := s.count(requests(h, "list", commit.LanesFolder))
			s.sees(h, 1, check.Strong)
			assert.Zero(s.t, surveys.Load())
		}
	})
}
