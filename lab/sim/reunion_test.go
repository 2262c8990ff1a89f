package sim

import (
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"pail/internal/store/catalog"
	"pail/lab/check"
	"pail/lab/faults"
)

// collapseReads sends each host ten ordinary reads a second for some time. It does not wait for the last answers.
func collapseReads(s *stage, hosts []*Host, span time.Duration, reads *sync.WaitGroup) (answered []atomic.Int64) {
	answered = make([]atomic.Int64, len(hosts))
	for end := time.Now().Add(span); time.Now().Before(end); time.Sleep(100 * time.Millisecond) {
		for i, h := range hosts {
			reads.Go(func() {
				if s.ask(h, s.books[1], check.Summed, check.Default).OK() {
					answered[i].Add(1)
				}
			})
		}
	}
	return answered
}

// Four nodes have no links to each other, and a request to the store takes about a quarter of a second. They answer
// every read through the bucket, as promised. Then the store is down for 40 s. They must answer again afterwards.
func TestNodesWithoutPeersServeAgainAfterAnOutage(t *testing.T) {
	play(t, func(s *stage) {
		hosts := []*Host{s.start(both), s.start(both), s.start(both), s.start(both)}
		s.write(hosts[0], 0)
		time.Sleep(10 * time.Second)
		defer s.Obstruct(Refuse, calls(nil)).Lift()
		defer s.Obstruct(Slow, func(hop Hop) bool { return hop.Callee == Bucket }).Lift()
		time.Sleep(30 * time.Second)

		var reads sync.WaitGroup
		defer reads.Wait()
		before := collapseReads(s, hosts, 20*time.Second, &reads)
		collapseReads(s, hosts, 10*time.Second, &reads)
		for i, h := range hosts {
			require.EqualValues(s.t, 200, before[i].Load(), "reads that %s answered before the outage", h.Name)
		}

		s.Model.SetProfile(faults.Down)
		collapseReads(s, hosts, 40*time.Second, &reads)
		s.Model.SetProfile(faults.S3)
		collapseReads(s, hosts, time.Minute, &reads)
		after := collapseReads(s, hosts, 4*time.Minute, &reads)
		reads.Wait()
		for i, h := range hosts {
			assert.Greater(s.t, after[i].Load(), int64(2300), "of 2,400 reads that %s got from 1 to 5 minutes after the outage", h.Name)
		}
	})
}

// Two sides of a partition each have a leader. The links are mended, but nobody can use the stored roster any more.
func TestLeadersFindEachOtherWithoutTheBucket(t *testing.T) {
	play(t, func(s *stage) {
		var hosts []*Host
		side := map[string]int{}
		for i := range 7 {
			hosts = append(hosts, s.start(both))
			side[hosts[i].Name] = min(i, 1) // the first leads, and the others will turn to a standby
		}
		leaders := func() (leading int) {
			for _, h := range hosts {
				if h.Node().Roster().Leader == h.ID() {
					leading++
				}
			}
			return leading
		}
		time.Sleep(10 * time.Second)
		cut := s.Obstruct(Refuse, func(hop Hop) bool { return hop.Op == "call" && side[hop.Caller] != side[hop.Callee] })
		s.Obstruct(Refuse, requests(nil, "", catalog.RosterKey))
		s.until("each side has a leader", func() bool { return leaders() == 2 })
		time.Sleep(20 * time.Second)
		require.Equal(s.t, 2, leaders())

		cut.Lift()
		time.Sleep(10 * time.Second)
		require.Equal(s.t, 1, leaders())
		for _, h := range hosts {
			assert.Len(s.t, h.Node().Roster().Members, len(hosts), h.Name)
		}
	})
}

// Some nodes can call the others or be called by them, but not both. The leaders must not depose each other over and over.
func TestLeadersKeepStillWhileACutGoesOneWay(t *testing.T) {
	for _, few := range []int{1, 3} {
		for _, inward := range []bool{false, true} {
			for _, effect := range []Effect{Refuse, Lose} {
				t.Run(fmt.Sprint(few, inward, effect), func(t *testing.T) {
					play(t, func(s *stage) { cutOneWay(s, few, inward, effect) })
				})
			}
		}
	}
}

// cutOneWay cuts off the first few of seven hosts, the leader among them, while nobody can use the stored roster.
func cutOneWay(s *stage, few int, inward bool, effect Effect) {
	var hosts []*Host
	apart := map[string]bool{}
	for i := range 7 {
		hosts = append(hosts, s.start(both))
		apart[hosts[i].Name] = i < few
	}
	time.Sleep(10 * time.Second)
	defer s.Obstruct(Refuse, requests(nil, "", catalog.RosterKey)).Lift()
	cut := s.Obstruct(effect, func(hop Hop) bool {
		return hop.Op == "call" && apart[hop.Callee] == inward && apart[hop.Caller] != inward
	})
	time.Sleep(30 * time.Second)
	term := hosts[6].Node().Roster().Term
	time.Sleep(30 * time.Second)
	assert.LessOrEqual(s.t, hosts[6].Node().Roster().Term, term+1)
	s.sees(hosts[6], 1, check.Default, s.write(hosts[0], 0)...)

	cut.Lift()
	time.Sleep(15 * time.Second)
	for _, h := range hosts {
		assert.Equal(s.t, hosts[0].Node().Roster().Leader, h.Node().Roster().Leader, h.Name)
		assert.Len(s.t, h.Node().Roster().Members, len(hosts), h.Name)
	}
}
