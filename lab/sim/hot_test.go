package sim

import (
	"context"
	"fmt"
	"net/http"
	"net/url"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pail/internal/signal"
	"pail/internal/store/commit"
	"pail/lab/check"
)

// hotStage has twelve ingesters, which clients call, and eight query nodes of three cores. One of them has only one.
type hotStage struct {
	*stage
	fronts []*Host
	slow   *Host
	// hot is a service of the slow node, and cool one that has no node in common with it.
	hot, cool string

	asking sync.WaitGroup
	mu     sync.Mutex
	began  time.Time
	took   map[string][]timedRead // by query
}

type timedRead struct{ at, took time.Duration }

func newHotStage(s *stage) *hotStage {
	h := &hotStage{stage: s, took: map[string][]timedRead{}}
	for i := range 8 {
		spec := querier
		spec.Zone = fmt.Sprint(i % 2)
		spec.Cores = 3
		spec.CompactInterval = 30 * time.Second
		spec.Costs = Costs{ShortScan: 15 * time.Millisecond}
		if i == 0 {
			spec.Cores = 1
		}
		s.Start(spec)
	}
	h.slow = s.Hosts()[0]
	for range 12 {
		h.fronts = append(h.fronts, s.Start(ingester))
	}
	s.until("all are ready", func() bool { return !slices.ContainsFunc(s.Hosts(), func(h *Host) bool { return !h.Ready() }) })
	time.Sleep(20 * time.Second)

	roster := s.roster()
	serviceWhose := func(test func(nodes []commit.NodeID) bool) (string, []commit.NodeID) {
		for i := range 1000 {
			name := fmt.Sprint("job", i)
			nodes := roster.Replicas(signal.Metrics, h.slow.Node().Hasher().Service("default", name)).Serving
			if test(nodes) {
				return fmt.Sprintf("sum(up{job=%q})", name), nodes
			}
		}
		require.FailNow(s.t, "there is no such service")
		return "", nil
	}
	var owners []commit.NodeID
	h.hot, owners = serviceWhose(func(nodes []commit.NodeID) bool { return slices.Contains(nodes, h.slow.ID()) })
	h.cool, _ = serviceWhose(func(nodes []commit.NodeID) bool {
		return !slices.ContainsFunc(nodes, func(id commit.NodeID) bool { return slices.Contains(owners, id) })
	})
	h.began = time.Now()
	return h
}

// offer asks a query so often for some time. Like the benchmark's clients, each tries again until it has waited 30 s.
func (h *hotStage) offer(query string, perSecond int, span time.Duration) {
	request := check.Request{Path: "/api/v1/query?" + url.Values{"query": {query}}.Encode()}
	h.asking.Go(func() {
		for i := 0; time.Since(h.began) < span; i++ {
			h.asking.Go(func() {
				due := time.Now()
				ctx, giveUp := context.WithTimeout(h.life, 30*time.Second)
				defer giveUp()
				for attempt := i; ctx.Err() == nil; attempt++ {
					if e, _, _ := h.Client.Do(ctx, h.fronts[attempt%len(h.fronts)].Door(), http.MethodGet, request); e.OK() {
						break
					}
					time.Sleep(500 * time.Millisecond)
				}
				h.mu.Lock()
				defer h.mu.Unlock()
				h.took[query] = append(h.took[query], timedRead{due.Sub(h.began), time.Since(due)})
			})
			time.Sleep(time.Second / time.Duration(perSecond))
		}
	})
}

// p99 is that of the askings of a query that were due after some time.
func (h *hotStage) p99(query string, after time.Duration) time.Duration {
	var took []time.Duration
	for _, t := range h.took[query] {
		if t.at >= after {
			took = append(took, t.took)
		}
	}
	slices.Sort(took)
	return took[len(took)*99/100]
}

// The hot service needs 4.5 cores, and its two owners have four.
func TestAHotServiceWithASlowOwnerSlowsOnlyItselfAndNotForLong(t *testing.T) {
	play(t, func(s *stage) {
		const span, all = 50 * time.Second, "sum(up)"
		h := newHotStage(s)
		h.offer(h.hot, 300, span)
		h.offer(h.cool, 20, span)
		h.offer(all, 5, span)
		h.asking.Wait()
		for _, query := range []string{h.hot, h.cool, all} {
			s.t.Logf("%s: a p99 of %s, and %s after 30 s", query, h.p99(query, 0), h.p99(query, 30*time.Second))
		}
		require.Less(s.t, h.p99(h.cool, 0), 250*time.Millisecond)
		require.Less(s.t, h.p99(h.hot, 30*time.Second), 250*time.Millisecond)
		require.Less(s.t, h.p99(all, 30*time.Second), 250*time.Millisecond)
	})
}
