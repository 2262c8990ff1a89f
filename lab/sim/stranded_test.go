package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestANodeIsNotReadyWhileItReachesNeitherTheBucketNorAPeer(t *testing.T) {
	for lost, name := range []string{"the leader", "an ingester", "a query node"} {
		t.Run(name, func(t *testing.T) {
			onStage(t, func(s *stage) {
				hosts := []*Host{s.start(both), s.start(ingester), s.start(querier)}
				cuts := []interface{ Lift() }{s.Obstruct(Lose, requests(hosts[lost], "", "")), s.Obstruct(Lose, apart(hosts[lost]))}
				for _, wait := range []time.Duration{30 * time.Second, 5 * time.Minute} {
					time.Sleep(wait)
					for i, h := range hosts {
						require.Equal(t, i == lost, h.Node().Stranded() != nil, "node %d", i)
					}
				}
				for _, cut := range cuts {
					cut.Lift()
				}
				time.Sleep(30 * time.Second)
				require.NoError(t, hosts[lost].Node().Stranded())
			})
		})
	}
}

// They answer `any` reads, and no other node could do more.
func TestNodesStayReadyInAnOutageOfTheBucket(t *testing.T) {
	for _, others := range []int{0, 2} {
		onStage(t, func(s *stage) {
			s.start(both)
			for range others {
				s.start(ingester)
			}
			s.Obstruct(Lose, requests(nil, "", ""))
			for range 120 {
				time.Sleep(time.Second)
				for _, h := range s.Hosts() {
					require.NoError(t, h.Node().Stranded())
				}
			}
		})
	}
}

func TestAnIngesterThatAloneLacksTheBucketIsNotReady(t *testing.T) {
	onStage(t, func(s *stage) {
		other, h := s.start(both), s.start(ingester)
		cut := s.Obstruct(Lose, requests(h, "", ""))
		time.Sleep(30 * time.Second)
		require.Error(t, h.Node().Stranded())
		require.NoError(t, other.Node().Stranded())
		cut.Lift()
		time.Sleep(30 * time.Second)
		require.NoError(t, h.Node().Stranded())
	})
}
