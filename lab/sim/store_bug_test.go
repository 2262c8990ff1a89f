package sim

import (
	"testing"

	"github.com/stretchr/testify/require"

	"pail/internal/store/commit"
	"pail/lab/known"
)

func TestBugRepairKeepsTheIntactSegmentOfADamagedRecord(t *testing.T) {
	if known.Bug(t, "WRI-9") {
		return
	}
	playDamaged(t, func(s *stage) {
		require.True(t, bucketPush(s, s.start(ingester), "intact"))
		s.until("the record is counted", func() bool { return s.checkpoint().Epoch > 0 })
		s.killAll()
		s.spoil(s.Keys(commit.CommitsFolder), nil)
		s.repair()
		lines, exchange := bucketLines(s, s.start(querier))
		require.Equal(t, []string{"intact"}, lines, exchange.Text)
	})
}

func TestBugAStrongReadAtOnceSeesALaneWhoseRegistrationVanished(t *testing.T) {
	if known.Bug(t, "BUC-3") {
		return
	}
	playDamaged(t, func(s *stage) {
		loseRegistrations(s, "kept")
		defer s.Obstruct(Refuse, requests(nil, "put", commit.LanesFolder)).Lift() // as before the sweeper has come by
		reader := s.start(querier)
		if lines, exchange := bucketLines(s, reader); exchange.OK() {
			require.Equal(t, []string{"kept"}, lines)
		}
	})
}
