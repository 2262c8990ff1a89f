package sim

import (
	"encoding/json"
	"fmt"
	"net/http"
	"net/http/httptest"
	"net/url"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"pail/internal/access"
	"pail/internal/api"
	"pail/internal/store/bucket"
	"pail/internal/store/commit"
	"pail/lab/check"
)

// limitSeries sets the series limit of the tenant "few", and waits until every node knows.
func (s *stage) limitSeries(limit int64) {
	client := bucket.NewClient(s.Store, bucket.ClientOptions{})
	defer client.Close()
	_, err := access.Change(s.life, client, func(p *access.Policy) error {
		p.SetLimits("few", access.Limits{Series: limit})
		return nil
	})
	require.NoError(s.t, err)
	time.Sleep(2 * access.PollInterval)
}

// callAsFew sends a request of the tenant "few" until it is not told to try again.
func (s *stage) callAsFew(h *Host, method, target, body string) (w *httptest.ResponseRecorder) {
	s.until(target+" is answered", func() bool {
		r := httptest.NewRequestWithContext(s.life, method, target, strings.NewReader(body))
		r.Header.Set("Content-Type", api.JSON)
		r.Header.Set(api.HeaderTenant, "few")
		w = httptest.NewRecorder()
		h.serving().ServeHTTP(w, r)
		return w.Code != http.StatusServiceUnavailable
	})
	require.Equal(s.t, http.StatusOK, w.Code, w.Body.String())
	return w
}

// gauges is a write of one sample, now, for each of the series numbered from one number down to another.
func gauges(from, downTo int) string {
	var points []string
	for n := from; n >= downTo; n-- {
		points = append(points, fmt.Sprintf(`{"timeUnixNano":"%d","asDouble":%d,"attributes":[{"key":"n","value":{"intValue":"%[2]d"}}]}`, time.Now().UnixNano(), n))
	}
	return `{"resourceMetrics":[{"scopeMetrics":[{"metrics":[{"name":"depth","gauge":{"dataPoints":[` + strings.Join(points, ",") + `]}}]}]}]}`
}

// export sends a write, requires that so many of its samples are refused, and returns its token.
func (s *stage) export(h *Host, write string, refused int) string {
	s.t.Helper()
	w := s.callAsFew(h, http.MethodPost, "/v1/metrics", write)
	var reply struct {
		PartialSuccess struct {
			RejectedDataPoints int `json:",string"`
		}
	}
	require.NoError(s.t, json.Unmarshal(w.Body.Bytes(), &reply))
	require.Equal(s.t, refused, reply.PartialSuccess.RejectedDataPoints, w.Body.String())
	return w.Header().Get(api.HeaderToken)
}

func (s *stage) evaluates(h *Host, token, query string, want int) {
	s.t.Helper()
	w := s.callAsFew(h, http.MethodGet, "/api/v1/query?"+url.Values{"query": {query}, "commit_token": {token}}.Encode(), "")
	require.Contains(s.t, w.Body.String(), fmt.Sprintf(`,"%d"]`, want), query)
}

func TestHazard28AWritePassesItsSeriesLimitInPart(t *testing.T) {
	play(t, func(s *stage) {
		const samples = "sum(count_over_time(depth[1h]))"
		first, second, reader := s.start(ingester), s.start(ingester), s.start(querier)
		s.limitSeries(100)
		s.export(first, gauges(90, 1), 0)
		time.Sleep(time.Second)

		write := gauges(110, 1) // the new series come first
		token := s.export(first, write, 10)
		s.evaluates(reader, token, samples, 90+100)
		s.evaluates(reader, token, "count(count_over_time(depth[1h]) == 2)", 90)
		s.evaluates(reader, s.export(second, write, 10), samples, 90+100)

		s.rest()
		s.limitSeries(110)
		token = s.export(second, write, 0)
		s.evaluates(reader, token, samples, 90+110) // in the tail and in a block
		s.rest()
		s.evaluates(reader, token, samples, 90+110) // in two blocks
	})
}

func TestHazard28AFloodReachesANewKeeperFirst(t *testing.T) {
	play(t, func(s *stage) {
		h := s.start(both)
		s.limitSeries(100)
		s.export(h, gauges(100, 1), 0)
		for range 4 { // for longer than a series lasts unless it is renewed
			time.Sleep(7 * time.Minute)
			s.export(h, gauges(100, 1), 0)
			time.Sleep(time.Minute)
			h.Kill()
			h = s.start(both)
			s.export(h, gauges(1000, 101), 900)
		}
		s.evaluates(h, s.export(h, gauges(100, 1), 0), "count(count_over_time(depth[1h]) == 6)", 100)
	})
}

// Its tenant's series are read from the bucket by the keeper, then by its own node, and only then is it committed.
func TestAWriteThatWaitsForItsSeriesLimitIsRefusedInTime(t *testing.T) {
	for _, held := range []time.Duration{9 * time.Second, 19 * time.Second, time.Minute} {
		t.Run(held.String(), func(t *testing.T) {
			playDamaged(t, func(s *stage) {
				hosts := []*Host{s.start(both), s.start(both), s.start(both)}
				s.limitSeries(10)
				defer s.Obstruct(Lose, requests(nil, "put", commit.CommitsFolder)).Lift()
				lift := sync.OnceFunc(s.Obstruct(Hold, requests(nil, "get", "quota/")).Lift)
				defer lift()
				defer time.AfterFunc(held, lift).Stop()
				header := http.Header{"Content-Type": {api.JSON}}
				header.Set(api.HeaderTenant, "few")
				var writes sync.WaitGroup
				for _, h := range hosts {
					writes.Go(func() {
						request := check.Request{Path: "/v1/metrics", Header: header.Clone(), Body: []byte(gauges(1, 1))}
						exchange, _, _ := s.Client.Do(s.life, h.Door(), http.MethodPost, request)
						assert.Equal(t, http.StatusServiceUnavailable, exchange.Status, exchange.Text)
						assert.Contains(t, exchange.Text, "bucket")
						assert.Less(t, exchange.End-exchange.Start, 16*time.Second)
					})
				}
				writes.Wait()
			})
		})
	}
}

func TestEstablishedSeriesThatTheKeeperDoesNotKnowAreNotRefusedAsNew(t *testing.T) {
	established := func() string {
		return strings.Replace(gauges(1002, 1001), `{"scopeMetrics"`, `{"resource":{"attributes":[{"key":"service.name","value":{"stringValue":"shop"}}]},"scopeMetrics"`, 1)
	}
	for name, forget := range map[string]func(*stage, *Host) *Host{
		"the limit is new": func(s *stage, h *Host) *Host {
			s.export(h, established(), 0)
			s.limitSeries(100)
			return h
		},
		"its senders collide": func(s *stage, h *Host) *Host {
			for range 3 {
				for _, scope := range []string{"a", "b"} {
					s.export(h, strings.Replace(established(), `{"metrics"`, `{"scope":{"name":"`+scope+`"},"metrics"`, 1), 0)
				}
				time.Sleep(10 * time.Second)
			}
			s.limitSeries(100)
			return h
		},
	} {
		t.Run(name, func(t *testing.T) {
			onStage(t, func(s *stage) {
				const refused = 202
				h := forget(s, s.start(both))
				s.export(h, gauges(300, 1), refused)
				s.export(h, established(), 0)
				time.Sleep(15 * time.Minute)
				s.export(h, gauges(300, 1), refused)
				s.export(h, established(), 0)
			})
		})
	}
}

func TestWhatARemovedRuleRecordedTakesNoPlaces(t *testing.T) {
	onStage(t, func(s *stage) {
		h := s.start(both)
		s.limitSeries(100)
		s.export(h, gauges(50, 1), 0)
		s.callAsFew(h, http.MethodPut, "/api/v1/rules/files/f", `groups: [{name: g, interval: 10s, rules: [{record: twice, expr: depth * 2}]}]`)
		time.Sleep(time.Minute)
		s.callAsFew(h, http.MethodDelete, "/api/v1/rules/files/f", "")
		s.export(h, gauges(110, 1), 10)
	})
}

// crashAtTheLimit kills a keeper some time after it has given away the last two places. A flood then comes before those series do.
func crashAtTheLimit(s *stage, after time.Duration, refused int) {
	h := s.start(both)
	s.limitSeries(100)
	s.export(h, gauges(98, 1), 0)
	time.Sleep(time.Second)
	s.export(h, gauges(1002, 1001), 0)
	time.Sleep(after)
	h.Kill()
	h = s.start(both)
	s.export(h, gauges(300, 1), refused)
	s.export(h, gauges(1002, 1001), 0)
	time.Sleep(15 * time.Minute)
	s.export(h, gauges(300, 1), refused)
	s.export(h, gauges(1002, 1001), 0)
}

func TestTheSeriesLimitIsExactThroughACrashSomeSecondsAfterItWasReached(t *testing.T) {
	onStage(t, func(s *stage) { crashAtTheLimit(s, 2*time.Second, 202) })
}

func TestTheSeriesLimitIsExactThroughACrashJustAfterItWasReached(t *testing.T) {
	onStage(t, func(s *stage) { crashAtTheLimit(s, 0, 202) })
}

func TestANewLimitRefusesNoEstablishedReplica(t *testing.T) {
	onStage(t, func(s *stage) {
		replica := func(name string) string {
			return strings.ReplaceAll(gauges(20, 1), `"attributes":[`, `"attributes":[{"key":"prometheus_replica","value":{"stringValue":"`+name+`"}},`)
		}
		h := s.start(both)
		s.export(h, replica("a"), 0)
		s.export(h, replica("b"), 0)
		s.limitSeries(4)
		s.export(h, replica("a"), 0)
		s.export(h, replica("b"), 0)
		s.export(h, replica("c"), 20)
	})
}

func TestTheLimitOnReplicasDoesNotSplitAHistogram(t *testing.T) {
	onStage(t, func(s *stage) {
		h := s.start(both)
		s.limitSeries(4)
		for i, refused := range []int{0, 0, 0, 0, 0, 3} {
			replica := fmt.Sprintf(`"attributes":[{"key":"prometheus_replica","value":{"intValue":%d}},`, i+1)
			s.export(h, strings.NewReplacer(`"attributes":[`, replica, "depth", "wait_bucket", `"n"`, `"le"`).Replace(gauges(3, 1)), refused)
		}
	})
}

func TestALimitThatIsRemovedAndSetAgainRefusesNoSeriesThatBeganMeanwhile(t *testing.T) {
	onStage(t, func(s *stage) {
		hosts := []*Host{s.start(both), s.start(both)}
		s.limitSeries(10)
		s.export(hosts[0], gauges(20, 1), 10)
		s.limitSeries(0)
		s.export(hosts[0], gauges(20, 1), 0)
		s.limitSeries(10)
		for _, h := range hosts {
			s.export(h, gauges(25, 1), 5)
		}
	})
}

func TestANewLimitKeepsPlacesForEstablishedSeriesButNotForRecordedOnes(t *testing.T) {
	onStage(t, func(s *stage) {
		h := s.start(both)
		s.export(h, gauges(1030, 1001), 0)
		s.callAsFew(h, http.MethodPut, "/api/v1/rules/files/f", `groups: [{name: g, interval: 10s, rules: [{record: twice, expr: depth * 2}]}]`)
		s.callAsFew(h, http.MethodPut, "/api/v1/rules/files/gone", `groups: [{name: g, interval: 10s, rules: [{record: thrice, expr: depth * 3}]}]`)
		time.Sleep(time.Minute)
		s.callAsFew(h, http.MethodPut, "/api/v1/rules/files/f", `groups: [{name: g, interval: 10s, rules: [{record: renamed, expr: depth * 2}]}]`)
		s.callAsFew(h, http.MethodDelete, "/api/v1/rules/files/gone", "")
		time.Sleep(2 * time.Minute)
		s.export(h, gauges(1030, 1001), 0)
		s.callAsFew(h, http.MethodPut, "/api/v1/rules/files/other", `groups: [{name: g, rules: [{alert: a, expr: depth > 0}]}]`)
		time.Sleep(2 * time.Minute)
		s.limitSeries(100)
		s.export(h, gauges(300, 1), 230)
		s.export(h, gauges(1030, 1001), 0)
	})
}

func TestANewLimitRefusesNoEstablishedSeriesOfAMetricThatIsTooLargeToList(t *testing.T) {
	onStage(t, func(s *stage) {
		ofShop := func(write string) string {
			return strings.Replace(write, `{"scopeMetrics"`, `{"resource":{"attributes":[{"key":"service.name","value":{"stringValue":"shop"}}]},"scopeMetrics"`, 1)
		}
		h := s.start(both)
		s.export(h, gauges(5000, 1), 0)
		s.export(h, ofShop(gauges(5000, 1)), 0)
		client := bucket.NewClient(s.Store, bucket.ClientOptions{})
		defer client.Close()
		_, err := access.Change(s.life, client, func(p *access.Policy) error {
			p.SetLimits("few", access.Limits{Series: 10, QueryBytes: 200 << 10})
			return nil
		})
		require.NoError(s.t, err)
		time.Sleep(access.Lease)
		s.export(h, gauges(5100, 1), 100)
		s.export(h, ofShop(gauges(5100, 1)), 100)
	})
}

func TestAKeeperWhoseClockIsAheadRefusesNoEstablishedSeries(t *testing.T) {
	onStage(t, func(s *stage) {
		const ahead = 21 * time.Minute
		s.SetBucketClock(-ahead)
		established := func() string {
			now := time.Now()
			return strings.ReplaceAll(gauges(10, 1), fmt.Sprint(now.UnixNano()), fmt.Sprint(now.Add(-ahead).UnixNano()))
		}
		h := s.start(both)
		s.export(h, established(), 0)
		s.limitSeries(10) // so the keeper knows no places, as if they had expired by its clock
		s.export(h, gauges(110, 101), 10)
		s.export(h, established(), 0)
	})
}

func TestANodeThatHasLostOnlyTheBucketTakesNewSeriesThoughItIsTheirKeeper(t *testing.T) {
	onStage(t, func(s *stage) {
		hosts := []*Host{s.start(both), s.start(ingester), s.start(ingester)}
		s.limitSeries(100)
		s.export(hosts[0], gauges(1, 1), 0)
		for i, h := range hosts {
			cut := s.Obstruct(Lose, requests(h, "", "quota/"))
			reply, took := readAsk(s, h, http.MethodPost, "/v1/metrics", gauges(i+2, 1), api.HeaderTenant, "few")
			assert.Equal(s.t, http.StatusOK, reply.Code, "after %s: %s", took, reply.Body)
			cut.Lift()
		}
	})
}
