package sim

import (
	"fmt"
	"math/rand/v2"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pail/internal/api"
	"pail/internal/signal"
	"pail/internal/store/bucket"
	"pail/internal/store/catalog"
	"pail/lab/check"
)

func TestRowsThatADeletionCoversAreRejectedUntilItIsLifted(t *testing.T) {
	covered := plainRow{number: 2}
	for kind, c := range map[signal.Kind]struct{ match, says, read, shows string }{
		signal.Metrics: {"m0", `1 rows are refused, and the other 1 are stored: a standing deletion covers 1 rows, such as those of {__name__="m0"`, "/api/v1/label/__name__/values", `"m%d"`},
		signal.Logs:    {`{service_name="s0"} |= "w0"`, "1 lines were rejected and 1 stored: a standing deletion covers 1 rows", "/loki/api/v1/query_range?query={}", "word=w%d"},
		signal.Traces:  {covered.traceID(), `"errorMessage":"a standing deletion covers 1 rows, such as span 0000000000000002 of trace`, "/api/traces?service=s0", "op0-%d"},
	} {
		t.Run(kind.String(), func(t *testing.T) {
			play(t, func(s *stage) {
				h := s.start(both)
				deletion := []string{"signal=" + kind.String(), "match[]=" + c.match}
				if kind != signal.Traces {
					deletion = append(deletion, "end=4e9")
				}
				s.must(h, "default", http.MethodPost, deletionsPath, deletion...)
				at := time.Now().Add(-time.Second)
				rows := []plainRow{{kind: kind, number: 2, at: at}, {kind: kind, choice: 1, number: 4, at: at.Add(1)}}
				shows := func(times ...int) {
					_, _, body := s.insist(h, "default", http.MethodGet, check.Request{Path: c.read})
					for choice, want := range times {
						require.Equal(t, want, strings.Count(string(body), fmt.Sprintf(c.shows, choice)), "%s", body)
					}
				}

				exchange, header, body := s.insist(h, "default", http.MethodPost, plainWrite(rows))
				require.Contains(t, exchange.Text+string(body), c.says)
				require.NotEmpty(t, header.Get(api.HeaderToken))
				shows(0, 1)
				exchange, _, body = s.insist(h, "another", http.MethodPost, plainWrite(rows))
				require.NotContains(t, exchange.Text+string(body), "deletion")

				s.awaitLift(h, 1)
				shows(0, 1)
				exchange, _, body = s.insist(h, "default", http.MethodPost, plainWrite(rows))
				require.NotContains(t, exchange.Text+string(body), "deletion")
				shows(1, 1)
			})
		})
	}
}

func TestOnlyTheOTLPPointsInADeletionsTimeAreRejected(t *testing.T) {
	play(t, func(s *stage) {
		h := s.start(both)
		end := time.Now().Truncate(time.Second)
		s.must(h, "default", http.MethodPost, deletionsPath, "signal=metrics", `match[]={__name__=~"wait_.+"}`, fmt.Sprint("end=", end.Unix()))
		const point = `{"timeUnixNano":"%d","count":1,"explicitBounds":[1],"bucketCounts":[1,0]}`
		write := check.Request{Path: "/v1/metrics", Header: http.Header{"Content-Type": {"application/json"}}}
		write.Body = fmt.Appendf(nil, `{"resourceMetrics":[{"scopeMetrics":[{"metrics":[{"name":"wait","histogram":{"aggregationTemporality":1,"dataPoints":[`+point+","+point+`]}}]}]}]}`,
			end.UnixNano(), end.Add(time.Millisecond).UnixNano())
		_, _, body := s.insist(h, "default", http.MethodPost, write)
		require.Contains(t, string(body), `"rejectedDataPoints":"1"`)
		require.Contains(t, string(s.must(h, "default", http.MethodGet, "/api/v1/query", "query=sum_over_time(wait_count[1h])")), `,"1"]`)
	})
}

func TestSeriesThatADeletionCoversTakeNoPlaceUnderTheLimit(t *testing.T) {
	play(t, func(s *stage) {
		h := s.start(both)
		s.limitSeries(50)
		s.must(h, "few", http.MethodPost, deletionsPath, "signal=metrics", "match[]=m0", "end=4e9")
		pods := func(choice, count int) (rows []plainRow) {
			for pod := range count {
				rows = append(rows, plainRow{kind: signal.Metrics, choice: choice, pod: pod, at: time.Now()})
			}
			return rows
		}
		exchange, _, _ := s.insist(h, "few", http.MethodPost, plainWrite(pods(0, 200)))
		require.Contains(t, exchange.Text, "a standing deletion covers 200 rows")
		s.sendRows(h, "few", pods(1, 10))
	})
}

func TestANodeThatMissedALiftRejectsNoRowForGood(t *testing.T) {
	play(t, func(s *stage) {
		h, cutOff := s.start(both), s.start(ingester)
		s.must(cutOff, "default", http.MethodPost, deletionsPath, "signal=metrics", "match[]=m0", "end=4e9")
		cut := s.Obstruct(Refuse, requests(cutOff, "get", catalog.CheckpointKey))
		s.awaitLift(h, 1)
		sent, _, _ := s.Client.Do(s.life, cutOff.Door(), http.MethodPost, plainWrite(rowNow(signal.Metrics)))
		require.Equal(t, http.StatusServiceUnavailable, sent.Status)
		require.Contains(t, sent.Text, "whether the tenant's deletions still stand")

		cut.Lift() // the node learns of the lift only after it has read the next write
		sent, _, _ = s.Client.Do(s.life, cutOff.Door(), http.MethodPost, plainWrite(rowNow(signal.Metrics)))
		require.Equal(t, http.StatusServiceUnavailable, sent.Status)
		require.Contains(t, sent.Text, "a deletion was lifted")
		s.sendRows(cutOff, "default", rowNow(signal.Metrics))
		require.True(t, s.showsSamples(h, time.Now()))
	})
}

func TestADeletionByANameThatOlderLinesLackMustStartAfterTheUpgrade(t *testing.T) {
	play(t, func(s *stage) {
		h := s.start(both)
		refusal := func(route, filter string, more ...string) string {
			params := append(more, "signal=logs", `match[]={service_name="s0"} | `+filter)
			exchange, _, _ := s.insist(h, "default", http.MethodPost, check.Request{Path: withParams(route, params...)})
			return exchange.Text
		}
		require.Empty(t, refusal(deletionsPath+"/preview", `имя="Иван"`), "in a store that began in format 5")

		s.killAll()
		upgraded := time.Now()
		operator := bucket.NewClient(s.Store, bucket.ClientOptions{NoHedging: true})
		defer operator.Close()
		cat, err := catalog.Open(s.life, operator)
		require.NoError(t, err)
		next := catalog.Amend(cat.Current(), cat.Current().Leader, rand.Uint64)
		next.Upgraded = upgraded.UnixNano()
		_, err = cat.Replace(s.life, cat.Current(), next)
		require.NoError(t, err)
		time.Sleep(time.Minute)
		h = s.start(both)

		after := "start=" + upgraded.Add(time.Second).UTC().Format(time.RFC3339)
		for _, route := range []string{deletionsPath + "/preview", deletionsPath} {
			for _, filter := range []string{`имя="Иван"`, `café!="x"`, `logfmt | a="b" or имя=~"И.*"`, `pail_base64_id="/w=="`} {
				require.Contains(t, refusal(route, filter), strings.TrimPrefix(after, "start="), filter)
				require.Empty(t, refusal(route, filter, after), filter)
			}
			require.Empty(t, refusal(route, `___="Иван"`))
		}
	})
}
