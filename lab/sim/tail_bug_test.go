package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pail/internal/store/catalog"
	"pail/internal/store/segment"
	"pail/lab/known"
)

func TestALiveTailGoesOnAcrossAHoleThatOutlivesItsCheckpoint(t *testing.T) {
	tailAcrossARebuild(t, catalog.CheckpointKey)
}

func TestBugALiveTailGoesOnAcrossAHoleThatOutlivesItsWitnessToo(t *testing.T) {
	if known.Bug(t, "TAI-8", `the tail cannot go on without a gap`) {
		return
	}
	tailAcrossARebuild(t, catalog.CheckpointKey, catalog.WitnessKey)
}

func tailAcrossARebuild(t *testing.T, lost ...string) {
	playDamaged(t, func(s *stage) {
		writer, reader := s.start(ingester), s.start(querier)
		tail := s.openTail(reader)
		reader.Kill()
		s.sendTailed(writer, 0, time.Now())
		restore := s.spoil(s.Keys(segment.Folder), nil)
		s.start(querier)
		s.sendTailed(writer, 1, time.Now())
		s.until("there is a hole", func() bool { return len(s.checkpoint().Holes) == 1 })
		s.sendTailed(writer, 2, time.Now())
		time.Sleep(time.Minute)
		s.killAll()
		restore()
		for _, key := range lost {
			s.erase(key)
		}
		s.repair()

		h := s.start(both)
		s.until("the hole is mended", func() bool { return len(s.checkpoint().Holes) == 0 })
		s.rest()
		tail.catchUp(h)
		require.ElementsMatch(t, []string{"0", "1", "2"}, tail.lines)
	})
}
