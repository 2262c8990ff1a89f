package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pail/internal/query"
	"pail/internal/signal"
	"pail/internal/store/catalog"
	"pail/lab/check"
)

// allSee writes a slot at one host, and requires that every host shows it: by its token, and to a strong read.
func (s *stage) allSee(writer *Host, slot int) {
	s.t.Helper()
	tokens := s.write(writer, slot)
	for _, h := range s.Hosts() {
		s.sees(h, slot+1, check.Default, tokens...)
		s.sees(h, slot+1, check.Strong)
	}
}

func TestHazard33OwnershipRunsAheadOfTheCheckpoint(t *testing.T) {
	play(t, func(s *stage) {
		ingesters, queriers := s.team()
		s.allSee(ingesters[0], 0)
		frozen := s.Obstruct(Refuse, requests(nil, "put", catalog.CheckpointKey))
		time.Sleep(time.Second)
		generation := s.checkpoint().Generation
		for slot, h := range queriers {
			h.Kill()
			if slot%2 == 1 {
				s.startIn(h.Zone, querier)
			}
			s.allSee(ingesters[slot], slot+1)
		}
		for _, shard := range s.roster().Shards[signal.Logs] {
			require.False(s.t, slices.ContainsFunc(queriers, func(h *Host) bool { return shard.Rank(h.ID()) >= 0 }))
		}
		require.Equal(s.t, generation, s.checkpoint().Generation)
		frozen.Lift()
		s.rest()
		s.allSee(ingesters[0], len(queriers)+1)
	})
}

func TestHazard33OwnershipFallsBehindTheCheckpoint(t *testing.T) {
	play(t, func(s *stage) {
		leader := s.start(ingester)
		stale := s.start(both)
		s.allSee(leader, 0)
		// It hears of no later roster, so it goes on flushing and serving all keys while they are split and given to others.
		defer s.Obstruct(Lose, func(hop Hop) bool { return hop.Caller == stale.Name && hop.Key == heartbeatCall && hop.Reply }).Lift()
		defer s.Obstruct(Refuse, requests(stale, "", catalog.RosterKey)).Lift()
		for slot := range 4 {
			s.start(querier)
			time.Sleep(10 * time.Second)
			s.allSee(stale, slot+1)
		}
		require.Len(s.t, stale.Node().Roster().Shards[signal.Logs], 1)
		require.Greater(s.t, len(s.checkpoint().Shards[signal.Logs]), 1)
		s.rest()
		s.allSee(leader, 5)
	})
}

func TestHazard33TwoLeadersWriteByTurns(t *testing.T) {
	play(t, func(s *stage) {
		var hosts []*Host
		for range 7 {
			hosts = append(hosts, s.start(both))
		}
		s.allSee(hosts[0], 0)
		time.Sleep(10 * time.Second)
		// The leader keeps two followers, and neither side can read the other's roster.
		few := append(s.leaders(), without(hosts, s.leaders()...)[:2]...)
		blind := s.Obstruct(Refuse, requests(nil, "", catalog.RosterKey))
		cut := s.Obstruct(Refuse, apart(few...))
		s.until("there are two leaders", func() bool { return len(s.leaders()) == 2 })
		turns := 0
		for slot, writer := range hosts[:6] {
			for range 50 {
				was := s.checkpoint().Leader
				time.Sleep(query.Staleness / 100)
				if s.checkpoint().Leader != was {
					turns++
				}
			}
			s.allSee(writer, slot+1)
		}
		require.Len(s.t, s.leaders(), 2)
		require.Greater(s.t, turns, 10)
		s.rest()

		blind.Lift()
		cut.Lift()
		s.within(15*time.Second, "one of them has given way", func() bool { return agreed(hosts) })
		s.allSee(hosts[0], 7)
	})
}

func TestHazard33AnOldRosterIsPutBack(t *testing.T) {
	play(t, func(s *stage) {
		ingesters, queriers := s.team()
		old := s.backUp(catalog.RosterKey)
		s.allSee(ingesters[0], 0)
		s.leaders()[0].Kill()
		queriers[0].Kill()
		time.Sleep(3 * time.Second)
		s.putBack(old)
		s.startIn(queriers[0].Zone, querier)
		s.allSee(queriers[1], 1)
		s.within(15*time.Second, "all agree with the bucket", func() bool {
			return agreed(s.Hosts()) && s.roster().Leader == s.leaders()[0].ID() && len(s.roster().Members) == len(s.Hosts())
		})
	})
}
