package prom

import (
	"bytes"
	"context"
	"math"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/klauspost/compress/s2"
	"github.com/prometheus/prometheus/model/histogram"
	"github.com/prometheus/prometheus/model/value"
	"github.com/prometheus/prometheus/prompb"
	"github.com/stretchr/testify/require"

	"pail/internal/base/keys"
	"pail/internal/base/refusal"
	"pail/internal/metrics/query"
	"pail/internal/signal"
	"pail/internal/signal/signaltest"
)

func (s server) remoteRead(queries ...*prompb.Query) *httptest.ResponseRecorder {
	body, err := (&prompb.ReadRequest{Queries: queries}).Marshal()
	require.NoError(s, err)
	r := httptest.NewRequest(http.MethodPost, "/api/v1/read", bytes.NewReader(s2.EncodeSnappy(nil, body)))
	r.Header.Set("Content-Type", "application/x-protobuf")
	return s.do(r)
}

func withTargets(t *testing.T) server {
	s := newServer(t)
	s.write("", &prompb.WriteRequest{Timeseries: []prompb.TimeSeries{
		timeSeries(1, "__name__", "up", "job", "b"), timeSeries(3, "__name__", "up", "job", "a"), timeSeries(5, "__name__", "heat", "job", "a"),
	}})
	return s
}

func TestRemoteReadAnswersEachQueryWithItsSamples(t *testing.T) {
	s := withTargets(t)
	named := func(kind prompb.LabelMatcher_Type, name string, end int64) *prompb.Query {
		return &prompb.Query{EndTimestampMs: end, Matchers: []*prompb.LabelMatcher{{Type: kind, Name: "__name__", Value: name}}}
	}
	w := s.remoteRead(named(prompb.LabelMatcher_RE, "u.", 61_500), named(prompb.LabelMatcher_NEQ, "up", 61_499))
	body, err := s2.Decode(nil, w.Body.Bytes())
	require.NoError(t, err, w.Body.String())
	var reply prompb.ReadResponse
	require.NoError(t, reply.Unmarshal(body))
	heat := timeSeries(5, "__name__", "heat", "job", "a")
	heat.Samples = heat.Samples[:1]
	require.Equal(t, []*prompb.QueryResult{
		{Timeseries: []*prompb.TimeSeries{new(timeSeries(3, "__name__", "up", "job", "a")), new(timeSeries(1, "__name__", "up", "job", "b"))}},
		{Timeseries: []*prompb.TimeSeries{&heat}},
	}, reply.Results)

	require.Equal(t, http.StatusBadRequest, s.remoteRead(named(prompb.LabelMatcher_RE, "(", 0)).Code)
	require.Equal(t, http.StatusBadRequest, s.remoteRead(named(9, "up", 0)).Code)
	require.Equal(t, http.StatusRequestEntityTooLarge, s.remoteRead(named(prompb.LabelMatcher_EQ, strings.Repeat("x", 1<<20), 0)).Code)
}

// fullNode refuses each scan after a while.
type fullNode struct {
	signal.Scanner
	scans atomic.Int64
}

func (n *fullNode) Scan(context.Context, keys.Range, []byte) ([][]byte, error) {
	n.scans.Add(1)
	time.Sleep(time.Second)
	return nil, refusal.OverLimit.Errorf("no memory")
}

func TestARemoteReadBeginsNoQueryAfterOneThatDoesNotFit(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var node fullNode
		_, err := resultsOf(t.Context(), query.Client{Scanner: &node, Hasher: signaltest.Hasher}, make([]query.Match, 400))
		require.ErrorContains(t, err, "no memory")
		require.EqualValues(t, 1, node.scans.Load())
	})
}

func TestTheStatusCountsSeriesByNameAndLabel(t *testing.T) {
	withTargets(t).expect(http.StatusOK, `{
		"headStats": {"numSeries": 3, "numLabelPairs": 4, "chunkCount": 0, "minTime": -3500000, "maxTime": 100000},
		"seriesCountByMetricName": [{"name": "up", "value": 2}, {"name": "heat", "value": 1}],
		"labelValueCountByLabelName": [{"name": "__name__", "value": 2}, {"name": "job", "value": 2}],
		"memoryInBytesByLabelName": [{"name": "__name__", "value": 32}, {"name": "job", "value": 12}],
		"seriesCountByLabelValuePair": [{"name": "__name__=up", "value": 2}, {"name": "job=a", "value": 2}]
	}`, "status/tsdb", "end", "100", "limit", "2")
}

func (s server) readSeries(name, function string) *prompb.TimeSeries {
	w := s.remoteRead(&prompb.Query{EndTimestampMs: 1e6, Matchers: []*prompb.LabelMatcher{{Name: "__name__", Value: name}}, Hints: &prompb.ReadHints{Func: function}})
	body, err := s2.Decode(nil, w.Body.Bytes())
	require.NoError(s, err, w.Body.String())
	var reply prompb.ReadResponse
	require.NoError(s, reply.Unmarshal(body))
	return reply.Results[0].Timeseries[0]
}

func TestRemoteReadEndsAHistogramWithAHistogram(t *testing.T) {
	s := newServer(t)
	sent := prompb.TimeSeries{Labels: []prompb.Label{{Name: "__name__", Value: "wait"}}}
	for i, sum := range []float64{1, math.Float64frombits(value.StaleNaN), 2} {
		sent.Histograms = append(sent.Histograms, prompb.FromFloatHistogram(int64(1+i)*15_000, &histogram.FloatHistogram{Sum: sum}))
	}
	s.write("", &prompb.WriteRequest{Timeseries: []prompb.TimeSeries{sent}})
	got := s.readSeries("wait", "")
	require.Empty(t, got.Samples)
	require.Len(t, got.Histograms, 3)
	require.True(t, value.IsStaleNaN(got.Histograms[1].Sum))
}

func TestRemoteReadBridgesAPairsCountersForARate(t *testing.T) {
	s := newServer(t)
	for replica, scrapes := range map[string]int64{"a": 10, "b": 20} {
		sent := prompb.TimeSeries{Labels: []prompb.Label{{Name: "__name__", Value: "own_total"}, {Name: "__replica__", Value: replica}}}
		for k := range scrapes {
			sent.Samples = append(sent.Samples, prompb.Sample{Timestamp: (1 + k) * 15_000, Value: float64(1000 / scrapes)})
		}
		s.write("", &prompb.WriteRequest{Timeseries: []prompb.TimeSeries{sent}})
	}
	require.EqualValues(t, 50, s.readSeries("own_total", "").Samples[19].Value)
	require.EqualValues(t, 100, s.readSeries("own_total", "rate").Samples[19].Value)
}
