package sim

import (
	"math/rand/v2"
	"net/http"
	"net/url"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pail/internal/inspect"
	"pail/internal/signal"
	"pail/internal/store/bucket"
	"pail/internal/store/catalog"
	"pail/lab/check"
)

func (s *stage) keepMatching(selector string, keep time.Duration) {
	operator := bucket.NewClient(s.Store, bucket.ClientOptions{NoHedging: true})
	defer operator.Close()
	_, err := inspect.Rule{Match: selector, Keep: keep}.Set(s.life, operator, rand.Uint64)
	require.NoError(s.t, err)
}

func TestABriefJumpOfTheBucketsClockDeletesNothingBySelector(t *testing.T) {
	playDamaged(t, func(s *stage) {
		h := s.start(both)
		s.keepMatching(`{service_name="debug"}`, 10*time.Minute)
		at := time.Now()
		for _, service := range []string{"debug", "usual"} {
			exchange, _ := writePush(s, h, service, "today", at)
			require.True(t, exchange.OK(), exchange.Text)
		}
		s.rest()

		s.SetBucketClock(7 * writeDay)
		time.Sleep(10 * time.Second)
		s.SetBucketClock(0)
		time.Sleep(2 * time.Minute)
		require.Equal(t, []string{"today"}, writeLinesAround(s, h, "debug", at))
		time.Sleep(15 * time.Minute)
		require.Empty(t, writeLinesAround(s, h, "debug", at))
		require.Equal(t, []string{"today"}, writeLinesAround(s, h, "usual", at))
		require.NoError(t, s.Fsck())
	})
}

func TestARollbackToBeforeALongerSelectorDoesNotShortenItsRetention(t *testing.T) {
	playDamaged(t, func(s *stage) {
		h := s.start(writeCalm())
		at := time.Now()
		exchange, _ := writePush(s, h, "audit", "must stay", at)
		require.True(t, exchange.OK(), exchange.Text)
		s.rest()
		s.killAll()

		old := s.backUp("catalog/", catalog.WitnessKey)
		s.keepMatching(`{service_name="audit"}`, 365*writeDay)
		s.putBack(old)
		require.Error(t, s.Fsck())
		s.salvage()

		h = s.start(writeCalm())
		require.Equal(t, []string{"must stay"}, writeLinesAround(s, h, "audit", at))
		require.GreaterOrEqual(t, s.checkpoint().Retention.Longest("default", signal.Logs), 365*writeDay)
	})
}

// The node's cache still has the samples that the blocks have lost.
func TestSamplesThatASelectorRemovedDoNotComeBack(t *testing.T) {
	playDamaged(t, func(s *stage) {
		h := s.start(both)
		count := func() string {
			query := url.Values{"query": {"count(count_over_time(check_rows[3h]))"}, "time": {"946688400"}}
			exchange, _, body := s.Client.Do(s.life, h.Door(), http.MethodGet, check.Request{Path: "/api/v1/query?" + query.Encode()})
			require.True(t, exchange.OK(), exchange.Text)
			return string(body)
		}
		nothing := count()
		s.send(h, s.batch(0, s.books[0]))
		s.rest()
		require.NotEqual(t, nothing, count())
		for _, keep := range []time.Duration{time.Second, 0} {
			s.keepMatching(`{__name__="check_rows"}`, keep)
			time.Sleep(time.Minute)
			require.Equal(t, nothing, count())
		}
	})
}

func TestALiveTailDoesNotSkipLinesThatASelectorRemoved(t *testing.T) {
	play(t, func(s *stage) {
		h := s.start(both)
		away := s.openTail(h)
		s.sendTailed(h, 0, time.Now())
		s.keepMatching(`{kind="tailed"}`, time.Minute)
		time.Sleep(200 * time.Second)
		require.ErrorContains(t, away.poll(h, signal.Strong), "older than the retention")
		s.keepMatching(`{kind="tailed"}`, 0)
		time.Sleep(200 * time.Second)
		require.ErrorContains(t, away.poll(h, signal.Strong), "without a gap")
	})
}
