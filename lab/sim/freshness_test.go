package sim

import (
	"context"
	"net/http"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"pail/internal/base/keys"
	"pail/internal/query"
	"pail/internal/signal"
	"pail/internal/store/catalog"
	"pail/lab/check"
)

func TestHazard22ABorrowedProofKeepsItsAge(t *testing.T) {
	play(t, func(s *stage) {
		lender, borrower, writer := s.start(querier), s.start(querier), s.start(ingester)
		time.Sleep(3 * time.Second)
		require.Equal(s.t, lender.ID(), s.checkpoint().Leader)
		s.Obstruct(Refuse, calls(writer))
		s.Obstruct(Refuse, requests(lender, "", ""))
		s.Obstruct(Refuse, requests(borrower, "", ""))
		time.Sleep(500 * time.Millisecond)
		logs := s.books[1]
		s.send(writer, s.batch(0, logs))
		s.shows(s.ask(borrower, logs, check.Whole, check.Bounded), 0) // which is allowed, so soon

		time.Sleep(query.Staleness)
		require.True(s.t, s.ask(borrower, logs, check.Whole, check.Bounded).Refused())
	})
}

func TestHazard22AProofHoldsALaneOpenedAMomentAgo(t *testing.T) {
	play(t, func(s *stage) {
		reader := s.start(querier)
		s.Obstruct(Refuse, calls(nil))
		s.Obstruct(Refuse, requests(nil, "put", catalog.CheckpointKey))
		writer := s.Start(ingester)
		s.until("it has opened the store", func() bool { return writer.Node() != nil })
		s.write(writer, 0)
		s.sees(reader, 1, check.Strong)
	})
}

// get requires an answer, and returns it.
func (s *stage) get(h *Host, path string, tokens ...string) string {
	s.t.Helper()
	e, _, body := s.Client.Do(s.life, h.Door(), http.MethodGet, check.Request{Path: path, Header: http.Header{check.TokenHeader: tokens}})
	require.True(s.t, e.OK(), "%s: %d %s", path, e.Status, e.Text)
	return string(body)
}

func TestHazard23NothingFromBeforeAWriteAnswersItsToken(t *testing.T) {
	const span = "start=946670000&end=946690000"
	paths := []string{
		"/api/v1/query?time=946690000&query=sum(count_over_time(check_rows[6h]))",
		"/api/v1/query_range?step=600&query=count_over_time(check_rows[1h])&" + span,
		"/api/v1/label/job/values?" + span,
		"/api/v1/series?match[]=check_rows&" + span,
		`/loki/api/v1/query?time=946690000&query=sum(count_over_time({service_name=~".%2B"}[6h]))`,
		`/loki/api/v1/query_range?limit=1000&query={service_name=~".%2B"}&` + span,
		"/loki/api/v1/label/service_name/values?" + span,
		`/loki/api/v1/series?match[]={service_name=~".%2B"}&` + span,
		`/loki/api/v1/index/stats?query={service_name=~".%2B"}&` + span,
		`/loki/api/v1/index/volume?query={service_name=~".%2B"}&` + span,
		"/api/services?",
		"/api/operations?service=check-5-0",
		"/api/traces?service=check-5-0&start=946670000000000&end=946690000000000",
	}
	play(t, func(s *stage) {
		writer, reader := s.start(ingester), s.start(querier)
		tokens := s.write(writer, 0)
		s.rest()
		before := map[string]string{}
		for _, path := range paths {
			before[path] = s.get(reader, path, tokens...)
		}

		s.Obstruct(Refuse, calls(nil)) // only the token tells the reader of the write
		s.Obstruct(Refuse, requests(nil, "put", "blocks/"))
		tokens = s.send(writer, s.batch(0, s.newBooks()...))
		after := map[string]string{}
		for _, path := range paths {
			after[path] = s.get(reader, path, tokens...)
		}
		unspoilt := s.start(querier)
		for _, path := range paths {
			require.NotEqual(s.t, before[path], after[path], path)
			require.Equal(s.t, s.get(unspoilt, path, tokens...), after[path], path)
		}
	})
}

func TestAnswersAreRightWithEveryLinkCut(t *testing.T) {
	for _, effect := range []Effect{Refuse, Lose} {
		t.Run(string(effect), func(t *testing.T) {
			play(t, func(s *stage) {
				hosts := []*Host{s.start(both), s.start(both), s.start(both), s.start(both)}
				s.write(hosts[0], 0)
				s.Obstruct(effect, calls(nil))
				for i, writer := range hosts {
					tokens := s.write(writer, i+1)
					s.sees(hosts[(i+1)%len(hosts)], i+2, check.Default, tokens...)
					s.sees(hosts[(i+2)%len(hosts)], i+2, check.Strong)
					time.Sleep(query.Staleness)
					s.sees(hosts[(i+3)%len(hosts)], i+2, check.Bounded)
				}
				s.rest()
			})
		})
	}
}

// In other zones a commit is read from the bucket, but no token read may depend on that or on any other request.
func TestATokenReadInAnotherZoneWaitsForNoBucketRequest(t *testing.T) {
	play(t, func(s *stage) {
		for _, spec := range []Spec{querier, querier, both, ingester} {
			spec.CompactInterval = time.Hour
			s.start(spec)
		}
		time.Sleep(20 * time.Second)
		hosts := s.Hosts()
		for slot, reader := range hosts {
			unread := s.Obstruct(Hold, requests(nil, "get", "segments/"))
			tokens := s.write(hosts[len(hosts)-1-slot%2], slot)
			unreachable := s.Obstruct(Hold, requests(nil, "", ""))
			began := time.Now()
			s.sees(reader, slot+1, check.Default, tokens...)
			require.Less(s.t, time.Since(began), 100*time.Millisecond)
			unreachable.Lift()
			unread.Lift()
			time.Sleep(3 * time.Second)
		}
	})
}

func TestATokenReadMakesNoBucketRequest(t *testing.T) {
	play(t, func(s *stage) {
		for _, spec := range []Spec{querier, querier, both, ingester} {
			spec.CompactInterval = time.Hour
			s.startIn("a", spec)
		}
		time.Sleep(20 * time.Second)
		hosts, segments := s.Hosts(), s.count(requests(nil, "get", "segments/"))
		for slot, reader := range hosts {
			tokens := s.write(hosts[len(hosts)-1-slot%2], slot)
			unreachable := s.Obstruct(Hold, requests(nil, "", ""))
			s.sees(reader, slot+1, check.Default, tokens...)
			unreachable.Lift()
			time.Sleep(3 * time.Second)
		}
		require.Zero(s.t, segments.Load())
	})
}

func TestStrongReadsShareTheirBucketRequests(t *testing.T) {
	play(t, func(s *stage) {
		const span, reads = 6 * time.Second, 6000
		hosts := []*Host{s.start(both), s.start(both), s.start(querier), s.start(ingester)}
		time.Sleep(20 * time.Second)
		sent := s.count(requests(nil, "", ""))
		time.Sleep(span)
		idle := sent.Swap(0)

		var wg sync.WaitGroup
		for i := range reads {
			wg.Go(func() {
				q := signal.Query{Tenant: "default", Keys: keys.All, Consistency: signal.Strong}
				_, err := hosts[i%len(hosts)].Node().Read(s.life, q, func(context.Context, signal.Scanner) error { return nil })
				assert.NoError(s.t, err)
			})
			time.Sleep(span / reads)
		}
		wg.Wait()
		// One node surveys for all, about once in 40 ms: a listing, two gets each of the roll and the checkpoint, and some hedges.
		s.t.Logf("%d requests when idle, and %d with %d strong reads", idle, sent.Load(), reads)
		require.Less(s.t, sent.Load()-idle, int64(6*span/(40*time.Millisecond)))
	})
}
