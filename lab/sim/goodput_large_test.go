//go:build large

package sim

import (
	"context"
	"fmt"
	"math/rand/v2"
	"net/http"
	"net/url"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pail/lab/check"
)

// retrying are clients that ask about many services, and come back after a refusal as the benchmark's do.
type retrying struct {
	*stage
	nodes  []*Host
	random *rand.Rand
	asking sync.WaitGroup
	began  time.Time

	mu             sync.Mutex
	answered       []timedRead // at is when each was due
	slowestRefusal time.Duration
}

func (r *retrying) offer(perSecond int, span time.Duration) {
	for end := time.Now().Add(span); time.Now().Before(end); time.Sleep(time.Second / time.Duration(perSecond)) {
		random := rand.New(rand.NewPCG(r.random.Uint64(), 0))
		r.asking.Go(func() { r.ask(random) })
	}
}

func (r *retrying) ask(random *rand.Rand) {
	query := url.Values{"query": {fmt.Sprintf(`sum(up{job="job%d"})`, random.IntN(1000))}}
	due := time.Now()
	ctx, giveUp := context.WithTimeout(r.life, 30*time.Second)
	defer giveUp()
	for backoff := 25 * time.Millisecond; ctx.Err() == nil; backoff = min(2*backoff, time.Second) {
		e, _, _ := r.Client.Do(ctx, r.nodes[random.IntN(len(r.nodes))].Door(), http.MethodGet, check.Request{Path: "/api/v1/query?" + query.Encode()})
		r.mu.Lock()
		if e.OK() {
			r.answered = append(r.answered, timedRead{due.Sub(r.began), time.Since(due)})
		} else if e.Refused() {
			r.slowestRefusal = max(r.slowestRefusal, e.End-e.Start)
		}
		r.mu.Unlock()
		if e.OK() {
			return
		}
		time.Sleep(backoff)
	}
}

// Six query nodes of one core can answer about 190 reads a second, and get 280 for 40 s.
func TestLargeWhenEveryNodeIsFullReadsGoOnAtCapacityThoughClientsRetry(t *testing.T) {
	parallel(t)
	onStage(t, func(s *stage) {
		const capacity, excessFor, window = 190, 40 * time.Second, 5 * time.Second
		r := &retrying{stage: s, random: rand.New(rand.NewPCG(1, 0))}
		for i := range 6 {
			spec := querier
			spec.Zone = fmt.Sprint(i % 3)
			spec.Cores = 1
			spec.Costs = Costs{Request: 300 * time.Microsecond, Message: 100 * time.Microsecond, ShortScan: 30 * time.Millisecond}
			r.nodes = append(r.nodes, s.Start(spec))
		}
		time.Sleep(20 * time.Second)
		r.began = time.Now()
		r.offer(280, excessFor)
		r.offer(capacity/2, excessFor)
		r.asking.Wait()

		ended := make([]int, (2*excessFor+30*time.Second)/window+1)
		slowest := make([]time.Duration, len(ended))
		for _, read := range r.answered {
			ended[(read.at+read.took)/window]++
			slowest[read.at/window] = max(slowest[read.at/window], read.took)
		}
		s.t.Logf("answered in each %s: %v; the slowest that was due in it: %v; the slowest refusal: %s", window, ended, slowest, r.slowestRefusal)
		require.Greater(s.t, slices.Min(ended[1:excessFor/window]), capacity*int(window/time.Second)*8/10)
		require.Less(s.t, r.slowestRefusal, 3200*time.Millisecond)
		require.Less(s.t, slowest[2*excessFor/window-1], 5*time.Second, "once the clients have given up on the excess")
	})
}
