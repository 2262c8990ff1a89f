package sim

import (
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"pail/internal/store/commit"
	"pail/lab/check"
)

// pingCall is the Key of a ping's Hop.
const pingCall = "0"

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
