package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pail/internal/store/commit"
	"pail/lab/check"
	"pail/lab/known"
)

// The record holds one tenant's log line. Another tenant's metrics cannot need it.
func TestBugADamagedRecordStopsNoOtherTenantOrSignal(t *testing.T) {
	if known.Bug(t, "WRI-9") {
		return
	}
	flipped := func(b []byte) []byte {
		b[len(b)/2] ^= 1
		return b
	}
	for name, change := range map[string]func([]byte) []byte{"corrupt": flipped, "missing": nil} {
		t.Run(name, func(t *testing.T) {
			playDamaged(t, func(s *stage) {
				writer := s.start(ingester)
				exchange, _ := writePush(s, writer, "shop", "lost", time.Now(), "X-Scope-OrgID", "victim")
				require.True(t, exchange.OK(), exchange.Text)
				s.until("the record is counted", func() bool { return s.checkpoint().Epoch > 0 })
				s.spoil(slices.Clone(s.Keys(commit.CommitsFolder)), change)

				metrics := s.books[0]
				tokens := s.send(writer, s.batch(0, metrics))
				reader := s.Start(querier)
				time.Sleep(2 * time.Minute)
				s.shows(s.ask(reader, metrics, check.Whole, check.Default, tokens...), 1)
			})
		})
	}
}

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
