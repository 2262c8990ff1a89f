package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pail/internal/cluster/placement"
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
