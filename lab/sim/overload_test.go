package sim

import (
	"context"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"pail/internal/base/keys"
	"pail/internal/metrics/query"
	"pail/internal/signal"
	"pail/internal/store/catalog"
	"pail/internal/store/commit"
	"pail/lab/check"
)

// flood sends a new write every 40 ms for some time, and returns how many were refused.
func (s *stage) flood(h *Host, span time.Duration) int64 {
	var refused atomic.Int64
	var wg sync.WaitGroup
	for end := time.Now().Add(span); time.Now().Before(end); time.Sleep(40 * time.Millisecond) {
		w := s.batch(0, s.Client.NewBook(check.Book{Signal: check.Signals[0]}).ID)[0]
		wg.Go(func() {
			if reply := s.Client.Send(s.life, h.Door(), w, check.Encoding{}); reply.Refused() {
				assert.Equal(s.t, http.StatusServiceUnavailable, reply.Status)
				assert.Regexp(s.t, "writes faster|CPU for|not keeping up", reply.Text, "only a want of room may refuse it")
				refused.Add(1)
			}
		})
	}
	wg.Wait()
	return refused.Load()
}

// slowlyFed has every commit take a second to reach a host.
func slowlyFed(s *stage, h *Host) {
	s.Obstruct(Crawl, func(hop Hop) bool { return hop.Key == fetchCall && hop.Reply && hop.Caller == h.Name })
}

func TestWritesAreRefusedWhileMostQueryNodesLag(t *testing.T) {
	play(t, func(s *stage) {
		reader := querier
		reader.CompactInterval = time.Hour
		writer, a, b, _ := s.startIn("a", ingester), s.startIn("a", reader), s.startIn("a", reader), s.startIn("a", reader)
		time.Sleep(20 * time.Second)
		segments := s.count(requests(nil, "get", "segments/"))

		slowlyFed(s, a)
		s.flood(writer, 1500*time.Millisecond)
		time.Sleep(20 * time.Second)
		require.Zero(s.t, segments.Load(), "a node must not fetch what its feed is about to bring")
		require.Zero(s.t, s.flood(writer, 8*time.Second), "one slow node of three must not stop the writes")
		time.Sleep(20 * time.Second)

		slowlyFed(s, b)
		require.NotZero(s.t, s.flood(writer, 8*time.Second))
		time.Sleep(20 * time.Second)
		s.sees(a, 1, check.Default, s.write(writer, 0)...)
	})
}

func TestAScanWaitsForAFeedThatIsMerelyBehind(t *testing.T) {
	play(t, func(s *stage) {
		reader := querier
		reader.CompactInterval = time.Hour
		writer, owner := s.startIn("a", ingester), s.startIn("a", reader)
		time.Sleep(20 * time.Second)
		segments := s.count(requests(nil, "get", "segments/"))
		slowlyFed(s, owner)
		s.flood(writer, 400*time.Millisecond)
		s.sees(owner, 1, check.Default, s.write(writer, 0)...)
		require.Zero(s.t, segments.Load())
	})
}

func TestATenantThatFillsAShardDoesNotShutOutItsRules(t *testing.T) {
	play(t, func(s *stage) {
		a, b, owner := s.start(ingester), s.start(ingester), s.start(querier)
		time.Sleep(20 * time.Second)
		stuck := s.Obstruct(Hold, func(hop Hop) bool { return hop.Caller == owner.Name }) // so that its scans wait for the write
		tokens := s.send(a, s.batch(0, s.books[1]))
		var flood sync.WaitGroup
		for i := range 1100 {
			flood.Go(func() { s.ask([]*Host{a, b}[i%2], s.books[1], check.Whole, check.Default, tokens...) })
		}
		time.Sleep(200 * time.Millisecond)

		statement, err := query.Parse(query.Instant("up", time.Now()))
		require.NoError(s.t, err)
		read := func(rulesOf string) error {
			q := signal.Query{Tenant: "default", Kind: signal.Metrics, Keys: keys.All, RulesOf: rulesOf}
			_, err := a.Node().Read(s.life, q, func(ctx context.Context, scanner signal.Scanner) error {
				_, err := query.Client{Scanner: scanner, Hasher: a.Node().Hasher(), Tenant: q.Tenant}.Evaluate(ctx, statement)
				return err
			})
			return err
		}
		began := time.Now()
		require.NoError(s.t, read("default"))
		require.Less(s.t, time.Since(began), time.Second, "the rule must not wait for the tenant's other reads")
		stuck.Lift()
		flood.Wait()
	})
}

// Every survey reads every lane that is open and silent. If those were fenced only by
// a leader that lasts, slow surveys would depose the leaders, and grow ever slower.
func TestDeadLanesAreClosedThoughNoLeaderLasts(t *testing.T) {
	play(t, func(s *stage) {
		hosts, doomed := []*Host{s.start(querier), s.start(querier)}, s.start(ingester)
		s.write(doomed, 0)
		time.Sleep(10 * time.Second)
		open := func() bool {
			return slices.ContainsFunc(s.checkpoint().Lanes, func(l catalog.Lane) bool { return l.Kind == commit.Ingest && !l.Closed })
		}
		require.True(s.t, open())
		doomed.Kill()
		for turn := 0; open(); turn++ {
			require.Less(s.t, turn, 6, "the dead writer's lanes are still open")
			deposed := s.Obstruct(Refuse, requests(hosts[turn%2], "put", "catalog/"))
			time.Sleep(9 * time.Second)
			deposed.Lift()
		}
	})
}
