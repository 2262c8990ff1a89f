package sim

import (
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pail/lab/known"
)

func TestBugAnAnyReadOfAnUncachedBlockIsAnsweredInAnOutage(t *testing.T) {
	if known.Bug(t, "CHK-5", `expected: 200 actual : 503 .* read a block's footer`) {
		return
	}
	onStage(t, func(s *stage) {
		first := s.start(both)
		readPush(s, first, "shop")
		s.rest()
		first.Kill()
		h := s.start(both) // which has no block in its cache
		time.Sleep(30 * time.Second)
		s.Obstruct(Lose, requests(nil, "", ""))

		reply, took := readAsk(s, h, "GET", readLogsOf("shop"), "", "X-Read-Consistency", "any")
		require.Equal(t, http.StatusOK, reply.Code, "after %s: %s", took, reply.Body)
	})
}

func TestBugARateHoldsAcrossARestartOfAllNodes(t *testing.T) {
	if known.Bug(t, "CHK-8", `is not less than or equal to`) {
		return
	}
	onStage(t, func(s *stage) {
		first := s.start(both)
		s.limitRate()
		began := time.Now()
		taken := s.writeAsFew([]*Host{first}, 50, 10*time.Millisecond)
		first.Kill()
		taken += s.writeAsFew([]*Host{s.start(both)}, 50, 10*time.Millisecond)
		require.LessOrEqual(t, float64(taken), fewRate*(time.Since(began).Seconds()+5)+fewRows)
	})
}
