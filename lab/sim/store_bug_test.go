package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pail/internal/store/commit"
	"pail/lab/known"
)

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

func TestBugLateRowsAreKeptByANodeThatStartsWhileTheBucketsClockIsBehind(t *testing.T) {
	if known.Bug(t, "WRI-19") {
		return
	}
	playDamaged(t, func(s *stage) {
		h := s.start(writeCalm())
		time.Sleep(time.Minute)
		s.SetBucketClock(-35 * writeDay)
		require.True(t, bucketPush(s, h, "timely"))
		s.rest()
		s.killAll()

		h = s.start(writeCalm())
		at := time.Now().Add(-33 * writeDay)
		exchange, token := writePush(s, h, "backlog", "33 days old", at)
		require.True(t, exchange.OK(), exchange.Text)
		s.rest()
		s.SetBucketClock(0)
		time.Sleep(75 * time.Minute)
		require.Equal(t, []string{"33 days old"}, writeLinesAround(s, h, "backlog", at, token))
	})
}
