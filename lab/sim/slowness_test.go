package sim

import (
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"pail/internal/base/hedge"
	"pail/lab/check"
)

func callsOf(number string) func(Hop) bool {
	return func(hop Hop) bool { return hop.Op == "call" && hop.Key == number && !hop.Reply }
}

func TestWhenBothReplicasAreSlowFewScansGoToBoth(t *testing.T) {
	play(t, func(s *stage) {
		const reads, burst = 1000, hedge.Burst
		reader := s.start(ingester)
		s.start(querier)
		s.start(querier)
		time.Sleep(20 * time.Second)
		scans := s.count(callsOf(scanCall))
		hedgesAmong := func(n int) int64 {
			var wg sync.WaitGroup
			for range n {
				wg.Go(func() { assert.True(s.t, s.ask(reader, s.books[1], check.Summed, check.Default).OK()) })
				time.Sleep(10 * time.Millisecond)
			}
			wg.Wait()
			return scans.Swap(0) - int64(n)
		}
		require.Zero(s.t, hedgesAmong(100))

		slow := s.Obstruct(Slow, func(hop Hop) bool { return hop.Key == scanCall && hop.Reply })
		require.EqualValues(s.t, burst, hedgesAmong(burst), "a short spell is hedged in full")
		hedgesAmong(reads / 5)
		require.LessOrEqual(s.t, hedgesAmong(reads), int64(reads/5))
		slow.Lift()

		require.Zero(s.t, hedgesAmong(reads))
		defer s.Obstruct(Slow, func(hop Hop) bool { return hop.Key == scanCall && hop.Reply }).Lift()
		require.EqualValues(s.t, burst, hedgesAmong(burst), "the quick scans have paid for another spell")
	})
}

func TestANodeThatAnswersOnlyPingsKeepsItsShardsForHalfAMinute(t *testing.T) {
	play(t, func(s *stage) {
		leader := s.start(both)
		s.start(both)
		s.start(both)
		late, silent := s.start(querier), s.start(querier)
		time.Sleep(20 * time.Second)
		require.Equal(s.t, leader.ID(), s.checkpoint().Leader)
		owns := func(h *Host) (owner bool) {
			for _, shards := range s.roster().Shards {
				for _, shard := range shards {
					owner = owner || shard.Rank(h.ID()) >= 0
				}
			}
			return owner
		}
		require.True(s.t, owns(late) && owns(silent))

		defer s.Obstruct(Lose, func(hop Hop) bool { return hop.Caller == late.Name && callsOf(heartbeatCall)(hop) }).Lift()
		defer s.Obstruct(Lose, calls(silent)).Lift()
		time.Sleep(10 * time.Second)
		require.False(s.t, owns(silent))
		for range 18 {
			require.True(s.t, owns(late))
			time.Sleep(time.Second)
		}
		time.Sleep(8 * time.Second)
		require.False(s.t, owns(late))
	})
}

func TestNobodyStandsInForOwnersUntilTheyAreLost(t *testing.T) {
	play(t, func(s *stage) {
		reader := s.start(ingester)
		s.start(querier)
		s.start(querier)
		third := s.start(querier)
		s.write(reader, 0)
		time.Sleep(20 * time.Second)
		ask := func() check.Read { return s.ask(reader, s.books[1], check.Summed, check.Default) }
		scans := s.count(func(hop Hop) bool { return hop.Callee == third.Name && callsOf(scanCall)(hop) })
		// When the first owner is slow both are asked, which shows how many scans are the third node's own.
		slow := s.Obstruct(Slow, func(hop Hop) bool { return hop.Key == scanCall && hop.Reply })
		s.shows(ask(), 1)
		slow.Lift()
		own := scans.Swap(0)
		fromOwners := func(hop Hop) bool {
			return hop.Op == "call" && hop.Reply && hop.Caller == reader.Name && hop.Callee != third.Name
		}

		late := s.Obstruct(Hold, fromOwners)
		first := meanwhile(ask)
		time.Sleep(1500 * time.Millisecond)
		second := meanwhile(ask) // by now both owners have missed a ping
		time.Sleep(time.Second)
		late.Lift()
		s.shows(first(), 1)
		s.shows(second(), 1)
		require.LessOrEqual(s.t, scans.Swap(0), 2*own)

		defer s.Obstruct(Hold, fromOwners).Lift()
		began := time.Now()
		s.shows(ask(), 1)
		require.Greater(s.t, scans.Load(), own)
		require.Less(s.t, time.Since(began), 6*time.Second)
	})
}
