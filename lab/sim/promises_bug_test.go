package sim

import (
	"net/http"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pail/internal/access"
	"pail/internal/api"
	"pail/internal/store/bucket"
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

// The keeper of the tenant's rate is alive, and answers every call a second late.
func TestBugARateHoldsWhileItsKeeperIsSlow(t *testing.T) {
	if known.Bug(t, "CHK-6") {
		return
	}
	readStage(t, func(s *stage) {
		const rate, rows = 100, 50
		hosts := []*Host{s.start(both), s.start(both), s.start(both)}
		client := bucket.NewClient(s.Store, bucket.ClientOptions{})
		defer client.Close()
		_, err := access.Change(s.life, client, func(p *access.Policy) error {
			p.SetLimits("few", access.Limits{RowsPerSecond: rate})
			return nil
		})
		require.NoError(t, err)
		time.Sleep(2 * access.PollInterval)
		s.Obstruct(Crawl, func(hop Hop) bool { return hop.Op == "call" && !hop.Reply })

		began := time.Now()
		var taken atomic.Int64
		var writes sync.WaitGroup
		for i := range 150 {
			writes.Go(func() {
				reply, _ := readAsk(s, hosts[i%len(hosts)], "POST", "/v1/metrics", gauges(rows, 1), api.HeaderTenant, "few")
				if reply.Code == http.StatusOK {
					taken.Add(rows)
				}
			})
			time.Sleep(100 * time.Millisecond)
		}
		writes.Wait()
		require.Positive(t, taken.Load())
		require.LessOrEqual(t, float64(taken.Load()), rate*(time.Since(began).Seconds()+5)+rows)
	})
}
