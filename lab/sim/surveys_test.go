package sim

import (
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"pail/internal/store/commit"
	"pail/lab/check"
)

// These are the Keys of the Hops of a ping, and of a request for a proof.
const (
	pingCall  = "0"
	proofCall = "6"
)

// startWriters returns a query node, which leads, and some ingesters that each have lanes.
func startWriters(s *stage, writers int) []*Host {
	hosts := []*Host{s.start(querier)}
	for range writers {
		hosts = append(hosts, s.start(ingester))
	}
	s.write(hosts[1], 0)
	time.Sleep(10 * time.Second)
	return hosts
}

// Short of CPU, each node suspects some of the others. If it then turned to the first standby
// that it did not suspect, all of them would survey, and each survey is a call to every writer.
func TestSuspicionsDoNotSetAllTheStandbysSurveying(t *testing.T) {
	play(t, func(s *stage) {
		hosts := startWriters(s, 11)
		rank := map[string]int{hosts[0].Name: 0}
		for i, standby := range hosts[0].Node().Roster().Standbys {
			rank[standby.Addr] = i + 1
		}
		defer s.Obstruct(Crawl, func(hop Hop) bool {
			r, ranked := rank[hop.Callee]
			return hop.Op == "call" && hop.Key == pingCall && ranked && r < 4
		}).Lift()
		surveys := s.count(func(hop Hop) bool {
			return requests(nil, "list", commit.LanesFolder)(hop) && rank[hop.Caller] > 1
		})
		defer s.Obstruct(Slow, func(hop Hop) bool { return hop.Callee == Bucket }).Lift()
		var reads sync.WaitGroup
		for range 20 {
			for _, h := range hosts {
				reads.Go(func() { assert.True(s.t, s.ask(h, s.books[1], check.Summed, check.Strong).OK()) })
			}
			time.Sleep(time.Second)
		}
		reads.Wait()
		assert.Zero(s.t, surveys.Load(), "by others than the leader and the first standby")
	})
}

// Writers that are short of CPU answer late, and become suspect. To read their lanes instead would overload the store too.
func TestASurveyWaitsForWritersWhenManyAreSlow(t *testing.T) {
	play(t, func(s *stage) {
		hosts := startWriters(s, 20)
		leader := hosts[0]
		defer s.Obstruct(Crawl, func(hop Hop) bool { return hop.Op == "call" && hop.Caller == leader.Name && hop.Reply }).Lift()
		probes := s.count(requests(leader, "list", commit.CommitsFolder))
		surveys := s.count(requests(leader, "list", commit.LanesFolder))
		time.Sleep(30 * time.Second)
		assert.Greater(s.t, surveys.Load(), int64(10))
		assert.LessOrEqual(s.t, probes.Load(), 10*surveys.Load(), "of 40 lanes")
		s.sees(hosts[5], 1, check.Strong)
	})
}

// While the store is slow for all, no standby is quicker than the leader. Calls to each of them only take the CPU that the survey needs.
func TestSlowSurveysDoNotMultiplyTheRequestsForProofs(t *testing.T) {
	play(t, func(s *stage) {
		const reads = 600
		hosts := startWriters(s, 11)
		standbys := hosts[0].Node().Roster().Standbys
		others := slices.DeleteFunc(slices.Clone(hosts[1:]), func(h *Host) bool {
			return slices.ContainsFunc(standbys, func(w commit.Writer) bool { return w.Addr == h.Name })
		})
		asker := others[0]
		defer s.Obstruct(Crawl, func(hop Hop) bool { return hop.Callee == Bucket }).Lift()
		calls := s.count(func(hop Hop) bool {
			return hop.Op == "call" && hop.Key == proofCall && hop.Caller == asker.Name && !hop.Reply
		})
		var reading sync.WaitGroup
		var answered atomic.Int64
		for range reads {
			reading.Go(func() {
				if s.ask(asker, s.books[1], check.Summed, check.Strong).OK() {
					answered.Add(1)
				}
			})
			time.Sleep(time.Second / 10)
		}
		reading.Wait()
		s.t.Logf("%d calls for %d answers", calls.Load(), answered.Load())
		assert.Less(s.t, calls.Load(), int64(3*reads))
		assert.Greater(s.t, answered.Load(), int64(reads/3))
	})
}

// After a restart of all nodes, the lanes of the dead must be read until they are fenced. That keeps the checkpoint
// still and proofs late, which is what brings in the standbys. But they share the store, and are no quicker.
func TestTheStandbysLeaveTheLanesOfTheDeadToTheLeaderOfASlowStore(t *testing.T) {
	play(t, func(s *stage) {
		startWriters(s, 30)
		s.killAll()
		defer s.Ration(100, requests(nil, "", "")).Lift()
		began := time.Now()
		hosts := []*Host{s.Start(querier)}
		for range 11 {
			hosts = append(hosts, s.Start(ingester))
		}
		s.until("all serve", func() bool { return !slices.ContainsFunc(hosts, func(h *Host) bool { return h.serving() == nil }) })
		var reads sync.WaitGroup
		var answered atomic.Int64
		for time.Since(began) < time.Minute {
			late := time.Since(began) > 45*time.Second
			h := hosts[int(time.Since(began)/(time.Second/4))%len(hosts)]
			reads.Go(func() {
				if s.ask(h, s.books[1], check.Summed, check.Strong).OK() && late {
					answered.Add(1)
				}
			})
			time.Sleep(time.Second / 4)
		}
		reads.Wait()
		assert.Greater(s.t, answered.Load(), int64(50), "of the 60 reads after 45 s")
	})
}
