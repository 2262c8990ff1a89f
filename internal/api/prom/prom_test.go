package prom

import (
	"bytes"
	"net/http"
	"net/http/httptest"
	"net/url"
	"strings"
	"testing"

	"github.com/klauspost/compress/s2"
	"github.com/prometheus/prometheus/prompb"
	writev2 "github.com/prometheus/prometheus/prompb/io/prometheus/write/v2"
	"github.com/stretchr/testify/require"

	"pail/internal/api"
	"pail/internal/api/apitest"
	"pail/internal/base/keys"
	"pail/internal/base/unixtime"
	"pail/internal/metrics"
	"pail/internal/signal"
	"pail/internal/signal/signaltest"
)

type server struct {
	*testing.T
	handler http.Handler
}

func newServer(t *testing.T) server {
	store := signaltest.New(metrics.New(signaltest.Hasher), keys.Cuts{1 << 63})
	s := apitest.NewServer(map[signal.Kind]*signaltest.Store{signal.Metrics: store})
	Register(s)
	return server{t, s}
}

func (s server) do(r *http.Request) *httptest.ResponseRecorder {
	w := httptest.NewRecorder()
	s.handler.ServeHTTP(w, r)
	return w
}

func (s server) write(contentType string, m interface{ Marshal() ([]byte, error) }) *httptest.ResponseRecorder {
	body, err := m.Marshal()
	require.NoError(s, err)
	r := httptest.NewRequest(http.MethodPost, "/api/v1/write", bytes.NewReader(s2.EncodeSnappy(nil, body)))
	r.Header.Set("Content-Type", contentType)
	r.Header.Set("Content-Encoding", "snappy")
	return s.do(r)
}

// expect asks by GET and by POST. params are names and values in turn.
func (s server) expect(status int, want, path string, params ...string) {
	s.Helper()
	form := url.Values{}
	for ; len(params) > 0; params = params[2:] {
		form.Add(params[0], params[1])
	}
	post := httptest.NewRequest(http.MethodPost, "/api/v1/"+path, strings.NewReader(form.Encode()))
	post.Header.Set("Content-Type", "application/x-www-form-urlencoded")
	for _, r := range []*http.Request{httptest.NewRequest(http.MethodGet, "/api/v1/"+path+"?"+form.Encode(), nil), post} {
		w := s.do(r)
		require.Equal(s, status, w.Code, w.Body.String())
		if status == http.StatusOK {
			require.JSONEq(s, `{"status":"success","data":`+want+`}`, w.Body.String())
		} else {
			require.Contains(s, w.Body.String(), `"errorType":"`+want+`"`)
		}
	}
}

func timeSeries(value float64, pairs ...string) prompb.TimeSeries {
	s := prompb.TimeSeries{Samples: []prompb.Sample{{Timestamp: 1000, Value: value}, {Timestamp: 61_500, Value: 2 * value}}}
	for ; len(pairs) > 0; pairs = pairs[2:] {
		s.Labels = append(s.Labels, prompb.Label{Name: pairs[0], Value: pairs[1]})
	}
	return s
}

func loaded(t *testing.T) server {
	s := newServer(t)
	w := s.write(api.Protobuf, &prompb.WriteRequest{
		Timeseries: []prompb.TimeSeries{
			timeSeries(1, "__name__", "up", "job", "api", "a.b", `"é"`),
			timeSeries(0.25, "job", "db", "__name__", "up", "empty", ""),
			timeSeries(3, "__name__", "down", "job", "db"),
		},
		Metadata: []prompb.MetricMetadata{{MetricFamilyName: "up", Type: prompb.MetricMetadata_GAUGE, Help: "Whether it is up."}},
	})
	require.Equal(t, http.StatusNoContent, w.Code, w.Body.String())
	require.NotEmpty(t, w.Header().Get(api.HeaderToken))
	return s
}

func TestQueries(t *testing.T) {
	s := loaded(t)
	s.expect(200, `{"resultType":"vector","result":[{"metric":{"__name__":"up","a.b":"\"é\"","job":"api"},"value":[70.25,"2"]}]}`, "query", "query", `up{job="api"}`, "time", "70.25")
	s.expect(200, `{"resultType":"matrix","result":[{"metric":{},"values":[[10,"1.25"],[70,"2.5"]]}]}`, "query_range", "query", "sum(up)", "start", "1970-01-01T00:00:10Z", "end", "70", "step", "1m")
	s.expect(200, `{"resultType":"matrix","result":[{"metric":{"__name__":"down","job":"db"},"values":[[1,"3"],[61.5,"6"]]}]}`, "query", "query", "down[5m]", "time", "62")
	s.expect(200, `{"resultType":"vector","result":[]}`, "query", "query", "down", "time", "100", "lookback_delta", "10")
	s.expect(200, `{"resultType":"scalar","result":[5,"2"]}`, "query", "query", "1+1", "time", "5")
	s.expect(200, `{"resultType":"string","result":[5,"a"]}`, "query", "query", `"a"`, "time", "5")
	s.expect(200, `{"resultType":"vector","result":[{"metric":{},"value":[70,"1"]}]},"infos":["PromQL info: metric might not be a counter, name does not end in _total/_sum/_count/_bucket: \"down\" (1:12)"]`, "query", "query", "count(rate(down[5m]))", "time", "70")
	s.expect(200, `{"resultType":"vector","result":[{"metric":{"job":"api"},"value":[70,"2"]}]},"warnings":["results truncated due to limit"]`, "query", "query", "sum by (job) (up)", "time", "70", "limit", "1")
	s.expect(200, `"sum by (job) (up)"`, "format_query", "query", "sum(up)by(job)")
}

func TestListings(t *testing.T) {
	s := loaded(t)
	s.expect(200, `["__name__","a.b","job"]`, "labels")
	s.expect(200, `["__name__","job"]`, "labels", "match[]", "down", "start", unixtime.Earliest, "end", unixtime.Latest)
	s.expect(200, `[]`, "labels", "start", "2", "end", "60")
	s.expect(200, `["down","up"]`, "label/__name__/values", "limit", "2")
	s.expect(200, `["api"],"warnings":["results truncated due to limit"]`, "label/job/values", "limit", "1")
	s.expect(200, `["\"é\""]`, "label/U__a_2e_b/values")
	s.expect(200, `[{"__name__":"down","job":"db"},{"__name__":"up","job":"db"}]`, "series", "match[]", `{job="db"}`, "match[]", "down")
	s.expect(200, `{"up":[{"type":"gauge","help":"Whether it is up.","unit":""}]}`, "metadata", "limit", "-1")
	s.expect(200, `{}`, "metadata", "metric", "down")
}

func TestErrors(t *testing.T) {
	s := loaded(t)
	s.expect(400, "bad_data", "query", "query", "up{")
	s.expect(400, "bad_data", "query", "query", "up", "time", "noon")
	s.expect(400, "bad_data", "query", "query", "up", "time", "1e15")
	s.expect(400, "bad_data", "query_range", "query", "up", "start", "0", "end", "100000", "step", "1")
	s.expect(400, "bad_data", "query_range", "query", "up", "start", "0", "end", "10", "step", "0")
	s.expect(400, "bad_data", "query_range", "query", "up[1m]", "start", "0", "end", "10", "step", "1")
	s.expect(400, "bad_data", "series")
	s.expect(400, "bad_data", "series", "match[]", `{a=""}`)
	s.expect(422, "execution", "query", "query", `-{job="db"}`, "time", "70")
	s.expect(422, "execution", "query", "query", `sum(-{job=~".b"})`, "time", "70")
	s.expect(422, "execution", "query", "query", strings.Repeat("up+", 600)+"up")
	s.expect(422, "execution", "query", "query", strings.Repeat("-", 1<<20)+"1")
	s.expect(422, "execution", "format_query", "query", strings.Repeat("1+", 1000)+"1")
	s.expect(503, "timeout", "query", "query", "up", "timeout", "0")
}

func TestInvalidRowsAreReportedAndTheRestStored(t *testing.T) {
	s := newServer(t)
	w := s.write(api.Protobuf, &prompb.WriteRequest{Timeseries: []prompb.TimeSeries{
		timeSeries(1, "job", "nameless"),
		timeSeries(1, "__name__", "good"),
		timeSeries(1, "__name__", "twice", "a", "1", "a", "2"),
		timeSeries(1, "__name__", "binary", "a", "\xff"),
	}})
	require.Equal(t, http.StatusBadRequest, w.Code)
	require.Contains(t, w.Body.String(), `6 rows are refused, and the other 2 are stored: series {"job"="nameless"}: it has no __name__`)
	require.NotEmpty(t, w.Header().Get(api.HeaderToken))
	s.expect(200, `["good"]`, "label/__name__/values")
	require.Equal(t, http.StatusUnsupportedMediaType, s.write(api.Protobuf+";proto=other", &prompb.WriteRequest{}).Code)
}

func TestRemoteWrite2(t *testing.T) {
	s := newServer(t)
	w := s.write(api.Protobuf+";proto=io.prometheus.write.v2.Request", &writev2.Request{
		Symbols: []string{"", "__name__", "latency", "trace_id", "abc", "How long.", "seconds", "size_count"},
		Timeseries: []writev2.TimeSeries{{
			LabelsRefs: []uint32{1, 2},
			Histograms: []writev2.Histogram{{
				Timestamp: 1000, Count: &writev2.Histogram_CountInt{CountInt: 3}, Sum: 4, Schema: -53, CustomValues: []float64{1, 5},
				PositiveSpans: []writev2.BucketSpan{{Offset: 1, Length: 1}}, PositiveDeltas: []int64{3},
			}},
			Exemplars: []writev2.Exemplar{{LabelsRefs: []uint32{3, 4}, Value: 1.5, Timestamp: 900}, {LabelsRefs: []uint32{3, 4}, Value: 2, Timestamp: 900}},
			Metadata:  writev2.Metadata{Type: writev2.Metadata_METRIC_TYPE_HISTOGRAM, HelpRef: 5, UnitRef: 6},
		}, {
			LabelsRefs: []uint32{1, 7},
			Samples:    []writev2.Sample{{Timestamp: 1000, Value: 9, StartTimestamp: 1}},
			Metadata:   writev2.Metadata{Type: writev2.Metadata_METRIC_TYPE_SUMMARY},
		}},
	})
	require.Equal(t, http.StatusNoContent, w.Code, w.Body.String())
	for kind, count := range map[string]string{"Samples": "1", "Histograms": "1", "Exemplars": "2"} {
		require.Equal(t, count, w.Header().Get("X-Prometheus-Remote-Write-"+kind+"-Written"))
	}
	s.expect(200, `{"resultType":"vector","result":[{"metric":{"__name__":"latency"},"histogram":[2,{"count":"3","sum":"4","buckets":[[0,"1","5","3"]]}]}]}`, "query", "query", "latency", "time", "2")
	s.expect(200, `[{"seriesLabels":{"__name__":"latency"},"exemplars":[{"labels":{"trace_id":"abc"},"value":"2","timestamp":0.9},{"labels":{"trace_id":"abc"},"value":"1.5","timestamp":0.9}]}]`,
		"query_exemplars", "query", "rate(latency[1m]) / latency", "start", "0", "end", "1")
	s.expect(200, `{"latency":[{"type":"histogram","help":"How long.","unit":"seconds"}],"size":[{"type":"summary","help":"","unit":""}]}`, "metadata")
}

func TestRemoteWriteIsReadWhateverItsMediaType(t *testing.T) {
	s := newServer(t)
	for _, media := range []string{"text/plain", "application/x-www-form-urlencoded", api.JSON, ";"} {
		w := s.write(media, &prompb.WriteRequest{Timeseries: []prompb.TimeSeries{timeSeries(1, "__name__", "good")}})
		require.Equal(t, http.StatusNoContent, w.Code, media)
	}
	s.expect(200, `["good"]`, "label/__name__/values")
}
