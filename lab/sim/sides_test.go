package sim

import (
	"cmp"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"pail/internal/cluster/placement"
	"pail/internal/health"
	"pail/internal/store/commit"
	"pail/lab/check"
)

func TestQueryNodesThatTheLeaderCannotReachCompact(t *testing.T) {
	for name, replaced := range map[string]bool{"both run": false, "both are replaced during the cut": true} {
		t.Run(name, func(t *testing.T) {
			play(t, func(s *stage) {
				writer, _, _ := s.start(ingester), s.start(ingester), s.start(ingester)
				reader, other := s.start(querier), s.start(querier)
				time.Sleep(10 * time.Second)
				defer s.Obstruct(Refuse, calls(nil)).Lift()
				time.Sleep(20 * time.Second)
				if replaced {
					reader.Kill()
					other.Kill()
					reader = s.Start(querier)
					defer s.barred(reader).Lift() // so that it cannot take the lead
					s.until("it is ready", reader.Ready)
				}
				for slot := range 3 {
					s.write(writer, slot)
					time.Sleep(10 * time.Second)
					s.until("all is flushed", s.hasNoBacklog)
					s.sees(reader, slot+1, check.Default)
					time.Sleep(placement.AbsentFor / 2)
				}
				_, listed := s.roster().Member(reader.ID())
				require.False(s.t, listed)
			})
		})
	}
}

func TestQueryNodesThatTheLeaderCannotReachEvaluateRules(t *testing.T) {
	onStage(t, func(s *stage) {
		for range 3 {
			s.start(ingester)
		}
		door, other := s.start(both), s.start(querier)
		loadOopsGroups(s, door)
		time.Sleep(10 * time.Second)
		s.Obstruct(Refuse, apart(door, other))
		allOopsFire(s, door)
		_, listed := s.roster().Member(door.ID())
		require.False(s.t, listed)
	})
}

func TestTheSmallerSideOfAPartitionPassesRequestsOnToItsOwnNodes(t *testing.T) {
	play(t, func(s *stage) {
		s.startIn("a", ingester)
		s.startIn("a", ingester)
		s.startIn("a", querier)
		writer, reader := s.startIn("b", ingester), s.startIn("b", querier)
		time.Sleep(10 * time.Second)
		defer s.Obstruct(Refuse, apart(writer, reader)).Lift()
		for slot, wait := range []time.Duration{30 * time.Second, placement.AbsentFor} {
			time.Sleep(wait)
			s.sees(writer, slot+1, check.Default, s.write(reader, slot)...)
		}
	})
}

func TestANodeLeadsWithinAMinuteThoughThreeStandbysHaveLostTheBucketToo(t *testing.T) {
	onStage(t, func(s *stage) {
		for range 20 {
			readPush(s, s.start(ingester), "shop")
		}
		time.Sleep(10 * time.Second)
		before := s.roster()
		for _, h := range s.Hosts() {
			switch place := slices.IndexFunc(before.Standbys, func(w commit.Writer) bool { return w.Node == h.ID() }); {
			case h.ID() == before.Leader:
				defer time.AfterFunc(4*time.Second, func() { s.Obstruct(Refuse, requests(h, "", "")) }).Stop()
			case place < 0:
				h.Kill()
			case place < 3:
				s.Obstruct(Refuse, requests(h, "", ""))
			}
		}
		time.Sleep(4*time.Second + time.Minute)
		require.NotEqual(s.t, before.Leader, s.checkpoint().Leader)
	})
}

func TestEveryNodeOfALargeSideOfAPartitionAnswers(t *testing.T) {
	onStage(t, func(s *stage) {
		s.startForty()
		time.Sleep(10 * time.Second)
		hosts := s.Hosts()
		slices.SortFunc(hosts, func(a, b *Host) int { return cmp.Compare(a.ID(), b.ID()) })
		tokens := s.write(hosts[0], 0)
		side := slices.DeleteFunc(hosts[:12], func(h *Host) bool { return h.ID() == s.roster().Leader })
		s.Obstruct(Lose, apart(side...))
		time.Sleep(5 * time.Second)
		for range 10 {
			s.sees(side[len(side)-1], 1, check.Default, tokens...) // the nodes that follow it are all on the other side
			time.Sleep(2 * time.Second)
		}
	})
}

func TestALargeSideThatTheLeaderOfACrowdHasDroppedGoesOn(t *testing.T) {
	play(t, func(s *stage) {
		c := s.crowd()
		time.Sleep(5 * time.Second)
		leader := c.leader()
		isLeader := func(h *Host) bool { return h == leader }
		writers, readers := slices.DeleteFunc(slices.Clone(c.ingesters[:12]), isLeader), slices.DeleteFunc(slices.Clone(c.queriers[:4]), isLeader)
		defer s.Obstruct(Refuse, apart(slices.Concat(writers, readers)...)).Lift()
		time.Sleep(20 * time.Second)
		require.True(s.t, s.roster().IsAbsent(readers[0].ID()))
		s.sees(readers[0], 1, check.Default, s.write(writers[0], 0)...)
	})
}

func TestANodeThatIsApartFindsAtOnceWhichOthersAreSilent(t *testing.T) {
	onStage(t, func(s *stage) {
		s.startForty()
		s.Obstruct(Lose, calls(nil))
		time.Sleep(20 * time.Second)
		var reads sync.WaitGroup
		for _, h := range s.Hosts() {
			reads.Go(func() {
				took := timed(func() { assert.True(s.t, s.ask(h, s.books[1], check.Whole, check.Any).OK()) })
				assert.Less(s.t, took, 4*health.DeadAfter)
			})
		}
		reads.Wait()
	})
}

func TestIngestersReadFromQueryNodesThatOnlyTheLeaderCannotReach(t *testing.T) {
	play(t, func(s *stage) {
		leader, reader, _ := s.start(ingester), s.start(ingester), s.start(ingester)
		one, other := s.start(querier), s.start(querier)
		time.Sleep(10 * time.Second)
		require.Equal(s.t, leader.ID(), s.roster().Leader)
		defer s.Obstruct(Lose, func(hop Hop) bool { return calls(leader)(hop) && apart(one, other)(hop) }).Lift()
		for slot, wait := range []time.Duration{30 * time.Second, placement.AbsentFor} {
			time.Sleep(wait)
			s.sees(reader, slot+1, check.Default, s.write(reader, slot)...)
		}
	})
}

func TestQueryNodesEvaluateRulesWhileTheLeadersSideHasNoIngester(t *testing.T) {
	onStage(t, func(s *stage) {
		leader, _ := s.start(querier), s.start(querier)
		door := s.start(both)
		loadOopsGroups(s, door)
		time.Sleep(10 * time.Second)
		s.Obstruct(Refuse, apart(door))
		time.Sleep(20 * time.Second)
		allOopsFire(s, door)
		require.Equal(s.t, leader.ID(), s.roster().Leader)
	})
}
