package sim

import (
	"testing"
	"time"

	"pail/lab/check"
	"pail/lab/known"
)

func TestBugTheSmallerSideOfAPartitionFindsAQueryNodeThatHasRestarted(t *testing.T) {
	if known.Flaky(t, "tally-2", `: 503 `) {
		return
	}
	play(t, func(s *stage) {
		s.startIn("a", ingester)
		s.startIn("a", ingester)
		s.startIn("a", querier)
		writer, reader := s.startIn("b", ingester), s.startIn("b", querier)
		time.Sleep(10 * time.Second)
		cut := s.Obstruct(Refuse, apart(writer, reader))
		time.Sleep(30 * time.Second)
		reader.Kill()
		spec := querier
		spec.Zone = "b"
		reader = s.Start(spec)
		defer s.Obstruct(Refuse, apart(writer, reader)).Lift()
		defer s.barred(reader).Lift() // so that it cannot take the lead
		cut.Lift()
		time.Sleep(time.Minute)
		s.sees(writer, 1, check.Default, s.write(writer, 0)...)
	})
}

func TestBugIngestersFindAQueryNodeThatRestartedOutOfTheLeadersReach(t *testing.T) {
	if known.Flaky(t, "tally-4", `: 503 `) {
		return
	}
	play(t, func(s *stage) {
		leader, reader, _ := s.start(ingester), s.start(ingester), s.start(ingester)
		old := s.start(querier)
		time.Sleep(10 * time.Second)
		old.Kill()
		next := s.Start(querier)
		defer s.Obstruct(Refuse, func(hop Hop) bool { return calls(leader)(hop) && calls(next)(hop) }).Lift()
		defer s.barred(next).Lift() // so that it cannot take the lead
		time.Sleep(time.Minute)
		s.sees(reader, 1, check.Default, s.write(reader, 0)...)
	})
}
