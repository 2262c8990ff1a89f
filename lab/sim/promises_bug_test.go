package sim

import (
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pail/lab/known"
)

func TestBugAnAnyReadOfAnUncachedBlockIsAnsweredInAnOutage(t *testing.T) {
	if known.Bug(t, "CHK-5") {
		return
	}
	readStage(t, func(s *stage) {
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
