package sim

import (
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"pail/internal/base/keys"
	"pail/internal/signal"
	"pail/internal/store/catalog"
	"pail/internal/store/commit"
	"pail/internal/store/segment"
	"pail/lab/check"
	"pail/lab/known"
)

// sluggish is too little for any call to be late, or any peer suspect.
const sluggish = 30 * time.Millisecond

func TestHazard40ASlowFlusherIsRelievedUntilItIsWell(t *testing.T) {
	play(t, func(s *stage) {
		z := s.zonesAt(100*time.Millisecond, 1, 4, 1)[0]
		flusher, sender := z.ingesters[0], z.ingesters[3]
		uploads := s.count(requests(flusher, "put", segment.Folder))
		s.write(sender, 0)
		require.Positive(s.t, uploads.Load())

		flusher.SlowDown(sluggish)
		s.write(sender, 1)
		time.Sleep(3 * time.Second)
		uploads.Store(0)
		for slot := 2; slot < check.Slots-1; slot++ {
			s.write(z.ingesters[slot%4], slot)
			time.Sleep(20 * time.Second)
		}
		require.Zero(s.t, uploads.Load())

		flusher.SlowDown(0)
		time.Sleep(5 * time.Second)
		s.write(sender, check.Slots-1)
		require.Positive(s.t, uploads.Load())
		s.sees(z.queriers[0], check.Slots, check.Strong)
	})
}

func TestASlowLeaderHandsOverOnce(t *testing.T) {
	play(t, func(s *stage) {
		z := s.zones(1, 3, 3)[0]
		before := s.roster()
		hosts := s.Hosts()
		leader := hosts[slices.IndexFunc(hosts, func(h *Host) bool { return h.ID() == before.Leader })]
		leader.SlowDown(sluggish)
		time.Sleep(8 * time.Second)
		require.NotEqual(s.t, leader.ID(), s.checkpoint().Leader)
		standbys := s.roster().Standbys
		require.Equal(s.t, leader.ID(), standbys[len(standbys)-1].Node)
		s.sees(z.queriers[0], 1, check.Strong, s.write(z.ingesters[0], 0)...)
		leader.SlowDown(0)
		time.Sleep(time.Minute)
		require.Equal(s.t, before.Term+1, s.roster().Term)
	})
}

func TestASlowQueryNodeNeitherReadsForItsZoneNorIsAskedToScan(t *testing.T) {
	play(t, func(s *stage) {
		zones := s.zones(2, 1, 3)
		slow := zones[1].queriers[0]
		slow.SlowDown(sluggish)
		time.Sleep(time.Minute)
		reads := s.count(requests(slow, "get", segment.Folder))
		scans := s.count(func(hop Hop) bool { return callsOf(scanCall)(hop) && hop.Callee == slow.Name })
		for slot := range check.Slots {
			s.write(zones[0].ingesters[0], slot)
		}
		time.Sleep(time.Second)
		s.sees(zones[1].queriers[1], check.Slots, check.Default)
		require.Zero(s.t, reads.Load())
		require.Zero(s.t, scans.Load())
	})
}

func TestAStarvedIngesterSendsClientsElsewhereOnlyWhileOthersAreFit(t *testing.T) {
	play(t, func(s *stage) {
		const starved, writes = 110 * time.Millisecond, 10
		z := s.zonesAt(100*time.Millisecond, 1, 4, 1)[0]
		h := z.ingesters[2]
		refusals := func() int64 {
			var refused atomic.Int64
			var sending sync.WaitGroup
			for range writes {
				w := s.newWrite()[0]
				sending.Go(func() {
					if attempt := s.Client.Send(s.life, h.Door(), w, check.Encoding{}); !attempt.OK() {
						assert.Equal(s.t, 503, attempt.Status)
						assert.Contains(s.t, attempt.Text, "short of CPU")
						refused.Add(1)
					}
				})
				time.Sleep(5 * time.Millisecond)
			}
			sending.Wait()
			return refused.Load()
		}
		h.SlowDown(starved)
		time.Sleep(5 * time.Second)
		require.EqualValues(s.t, writes-1, refusals())
		for _, h := range z.ingesters {
			h.SlowDown(starved)
		}
		time.Sleep(40 * time.Second)
		require.Zero(s.t, refusals())
	})
}

// Many ingesters have opened lanes, and none can be asked where its own end. To read them all takes CPU that the nodes and the store may share.
func TestAStarvedNodeThatLosesTheOthersSeldomReadsAllLanes(t *testing.T) {
	play(t, func(s *stage) {
		startWriters(s, 20)
		h := s.start(querier)
		time.Sleep(5 * time.Second)
		for _, h := range s.Hosts() {
			h.SlowDown(110 * time.Millisecond)
		}
		cut := s.Obstruct(Refuse, apart(h))
		lists := s.count(requests(h, "list", commit.CommitsFolder))
		s.until("the query node reads the lanes", func() bool { return lists.Load() > 0 })
		time.Sleep(6 * time.Second)
		lists.Store(0)
		time.Sleep(10 * time.Second)
		assert.Zero(s.t, lists.Load())
		cut.Lift()
		for _, h := range s.Hosts() {
			h.SlowDown(0)
		}
		time.Sleep(20 * time.Second)
		for _, h := range s.Hosts() {
			assert.True(s.t, s.ask(h, s.books[1], check.Summed, check.Strong).OK(), h.Name)
		}
	})
}

func TestTheLanesOfTheDeadAreFencedThoughLeadingMakesEachNodeSlow(t *testing.T) {
	play(t, func(s *stage) {
		startWriters(s, 20)
		s.killAll()
		dead := s.checkpoint().Lanes
		hosts := []*Host{s.Start(querier)}
		for range 20 {
			hosts = append(hosts, s.Start(ingester))
		}
		s.until("all serve", func() bool { return !slices.ContainsFunc(hosts, func(h *Host) bool { return h.serving() == nil }) })
		for began := time.Now(); time.Since(began) < 20*time.Second; time.Sleep(time.Second) {
			for _, h := range hosts {
				h.SlowDown(0)
				if h.ID() == h.Node().Roster().Leader {
					h.SlowDown(sluggish)
				}
			}
		}
		cp := s.checkpoint()
		require.Greater(s.t, len(dead), 20)
		for _, was := range dead {
			lane, _ := cp.Lane(was.Lane)
			require.True(s.t, lane.Closed)
		}
	})
}

func TestAFlusherWithASlowWayToTheBucketIsRelievedAndASlowBucketRelievesNobody(t *testing.T) {
	onStage(t, func(s *stage) {
		z := s.zonesAt(100*time.Millisecond, 1, 3, 1)[0]
		flusher, sender := z.ingesters[0], z.ingesters[1]
		slowness := s.Obstruct(Crawl, requests(flusher, "", ""))
		var late atomic.Int64
		var writes sync.WaitGroup
		for i := range 900 {
			writes.Go(func() {
				if timed(func() { pushShopLine(s, sender, "hello") }) > time.Second && i >= 700 {
					late.Add(1)
				}
			})
			time.Sleep(100 * time.Millisecond)
		}
		writes.Wait()
		assert.Zero(s.t, late.Load())

		slowness.Lift()
		noneIsSlow := func() bool { return !slices.ContainsFunc(s.roster().Members, catalog.Member.Slow) }
		s.until("none is slow", noneIsSlow)
		s.Obstruct(Crawl, requests(nil, "", ""))
		for range 60 {
			pushShopLine(s, sender, "hello")
			require.True(s.t, noneIsSlow())
		}
	})
}

func TestAShardWhoseOwnersLackTheBucketIsLoadedByAnotherNode(t *testing.T) {
	for name, secondDies := range map[string]bool{"both lack it": false, "the second is dead": true} {
		t.Run(name, func(t *testing.T) {
			play(t, func(s *stage) {
				z := s.zones(1, 1, 4)[0]
				s.write(z.ingesters[0], 0)
				s.calm()
				owners := s.roster().Replicas(signal.Logs, keys.All).Owners
				var reader *Host
				for _, h := range z.queriers {
					switch rank := slices.Index(owners, h.ID()); {
					case rank < 0:
						reader = h
					case rank == 1 && secondDies:
						h.Kill()
					default:
						defer s.Obstruct(Refuse, requests(h, "", "")).Lift()
					}
				}
				tokens := s.write(z.ingesters[0], 1)
				time.Sleep(time.Minute)
				require.Equal(s.t, s.checkpoint().Epoch, s.checkpoint().LowWatermark())
				s.sees(reader, 2, check.Default, tokens...)
			})
		})
	}
}

func TestAQueryNodePassesNoWriteToAnIngesterThatHasLostTheBucket(t *testing.T) {
	onStage(t, func(s *stage) {
		_, near, door := s.startIn("b", ingester), s.startIn("a", ingester), s.startIn("a", querier)
		s.Obstruct(Refuse, requests(near, "", ""))
		time.Sleep(30 * time.Second)
		pushShopLine(s, door, "hello")
	})
}

func TestBugASlowLeaderHandsOverThoughManyLanesAreSilent(t *testing.T) {
	if known.Bug(t, "W88", `Should not be: 0x`) {
		return
	}
	play(t, func(s *stage) {
		startWriters(s, 20)
		s.killAll()
		for range 5 {
			s.start(both)
		}
		leader := s.leader()
		leader.SlowDown(sluggish)
		time.Sleep(4 * time.Second)
		member, _ := s.roster().Member(leader.ID())
		require.True(s.t, member.Slow())
		require.NotEqual(s.t, leader.ID(), s.roster().Leader)
	})
}

func TestQueryNodesPassWritesToAnotherZoneWhenTheirIngesterCannotPut(t *testing.T) {
	play(t, func(s *stage) {
		s.startIn("a", ingester)
		unable, door := s.startIn("b", ingester), s.startIn("b", querier)
		time.Sleep(10 * time.Second)
		defer s.Obstruct(Refuse, requests(unable, "put", "")).Lift()
		s.Client.Send(s.life, door.Door(), s.newWrite()[0], check.Encoding{})
		time.Sleep(30 * time.Second)
		s.sees(door, 1, check.Default, s.write(door, 0)...)
	})
}

func TestASlowNodeHasAnotherAnswerItsClientsUnlessNoneCan(t *testing.T) {
	play(t, func(s *stage) {
		z := s.zones(1, 1, 4)[0]
		slow := z.queriers[3]
		slow.SlowDown(sluggish)
		time.Sleep(20 * time.Second)
		from := func(call string) func(Hop) bool {
			return func(hop Hop) bool { return callsOf(call)(hop) && hop.Caller == slow.Name }
		}
		scans := s.count(from(scanCall))
		s.sees(slow, 1, check.Default, s.write(z.ingesters[0], 0)...)
		require.Zero(s.t, scans.Load())

		s.Obstruct(Refuse, from(readCall))
		s.sees(slow, 2, check.Default, s.write(z.ingesters[0], 1)...)
		require.Positive(s.t, scans.Load())
	})
}

func TestANodeThatWasSlowForAMomentAnswersItsOwnClients(t *testing.T) {
	play(t, func(s *stage) {
		z := s.zones(1, 1, 4)[0]
		slow := z.queriers[3]
		slow.SlowDown(sluggish)
		time.Sleep(5 * time.Second)
		slow.SlowDown(0)
		member, _ := s.roster().Member(slow.ID())
		require.True(s.t, member.Slow())
		delegated := s.count(callsOf(readCall))
		s.sees(slow, 1, check.Default, s.write(z.ingesters[0], 0)...)
		require.Zero(s.t, delegated.Load())
	})
}
