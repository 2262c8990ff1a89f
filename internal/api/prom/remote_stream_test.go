package prom

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/klauspost/compress/s2"
	"github.com/prometheus/prometheus/model/histogram"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/model/value"
	"github.com/prometheus/prometheus/prompb"
	"github.com/prometheus/prometheus/tsdb/chunkenc"
	"github.com/stretchr/testify/require"

	"pail/internal/api"
	"pail/internal/api/apitest"
	"pail/internal/base/keys"
	"pail/internal/base/wire"
	"pail/internal/metrics"
	"pail/internal/metrics/series"
	"pail/internal/signal"
	"pail/internal/signal/signaltest"
)

var asPrometheus = []prompb.ReadRequest_ResponseType{prompb.ReadRequest_STREAMED_XOR_CHUNKS, prompb.ReadRequest_SAMPLES}

func (s server) post(path, tenants string, pageBytes int, m interface{ Marshal() ([]byte, error) }) *httptest.ResponseRecorder {
	body, err := m.Marshal()
	require.NoError(s, err)
	ctx := context.WithValue(s.Context(), pageBytesKey{}, pageBytes)
	r := httptest.NewRequestWithContext(ctx, http.MethodPost, path, bytes.NewReader(s2.EncodeSnappy(nil, body)))
	r.Header.Set("Content-Type", api.Protobuf)
	r.Header.Set("Content-Encoding", "snappy")
	r.Header.Set(api.HeaderTenant, tenants)
	w := s.do(r)
	require.Less(s, w.Code, 300, w.Body.String())
	return w
}

func describeHistogram(t int64, h *histogram.FloatHistogram) string {
	return fmt.Sprint(t, math.Float64bits(h.Sum), h.CounterResetHint == histogram.GaugeType, h.Schema, h.PositiveSpans, h.PositiveBuckets, h.Count)
}

// linesOfSamples and linesOfStream return a line for each series of a reply, with its floats before its histograms.
func (s server) linesOfSamples(w *httptest.ResponseRecorder) (lines []string) {
	body, err := s2.Decode(nil, w.Body.Bytes())
	require.NoError(s, err)
	var reply prompb.ReadResponse
	require.NoError(s, reply.Unmarshal(body))
	for i, result := range reply.Results {
		for _, one := range result.Timeseries {
			var floats, histograms []string
			for _, p := range one.Samples {
				floats = append(floats, fmt.Sprint(p.Timestamp, math.Float64bits(p.Value)))
			}
			for _, h := range one.Histograms {
				histograms = append(histograms, describeHistogram(h.Timestamp, h.ToFloatHistogram()))
			}
			lines = append(lines, fmt.Sprint(i, one.ToLabels(new(labels.ScratchBuilder), nil), floats, histograms))
		}
	}
	return lines
}

func (s server) linesOfStream(w *httptest.ResponseRecorder) (lines []string) {
	require.Equal(s, streamType, w.Header().Get("Content-Type"))
	for r := wire.NewReader(w.Body.Bytes()); len(r.B) > 0; {
		size := int(r.Uint())
		checksum, frame := r.Take(4), r.Take(size)
		require.NoError(s, r.Err())
		require.Equal(s, wire.Checksum(frame), binary.BigEndian.Uint32(checksum))
		var message prompb.ChunkedReadResponse
		require.NoError(s, message.Unmarshal(frame))
		require.Len(s, message.ChunkedSeries, 1, "Prometheus reads no more of a frame")
		var floats, histograms []string
		for _, c := range message.ChunkedSeries[0].Chunks {
			chunk, err := chunkenc.FromData(chunkenc.Encoding(c.Type), c.Data)
			require.NoError(s, err)
			var times []int64
			it := chunk.Iterator(nil)
			for kind := it.Next(); kind != chunkenc.ValNone; kind = it.Next() {
				if times = append(times, it.AtT()); kind == chunkenc.ValFloat {
					t, v := it.At()
					floats = append(floats, fmt.Sprint(t, math.Float64bits(v)))
				} else {
					histograms = append(histograms, describeHistogram(it.AtFloatHistogram(nil)))
				}
			}
			require.NoError(s, it.Err())
			require.Equal(s, []int64{c.MinTimeMs, c.MaxTimeMs}, []int64{times[0], times[len(times)-1]})
		}
		lines = append(lines, fmt.Sprint(message.QueryIndex, message.ChunkedSeries[0].ToLabels(new(labels.ScratchBuilder), nil), floats, histograms))
	}
	return lines
}

func anyOf[T any](r *rand.Rand, from ...T) T { return from[r.IntN(len(from))] }

func drawSeries(r *rand.Rand) (s prompb.TimeSeries) {
	set := labels.NewBuilder(labels.FromStrings("__name__", anyOf(r, "up", "up_total", "heat", "é"), "job", anyOf(r, "a", "b", "c", "d")))
	set.Set("pod", anyOf(r, "", "x", "x-1", "x-10", "y", strings.Repeat("long", 40)+fmt.Sprint(r.IntN(3))))
	set.Set(anyOf(r, "Zone", "__a", "__tenant_id__", "__replica__", "code", "code", "code"), anyOf(r, "", "", "1", "2"))
	s.Labels = prompb.FromLabels(set.Labels(), nil)
	histograms := anyOf(r, 0, 0, 0, 50, 100) // in a hundred
	first, spans := r.Int64N(20), []histogram.Span{{Length: 2}}
	for i := range anyOf[int64](r, 1, 5, 130, 300) {
		t, count := (first+i)*15_000, float64(i%50)
		if r.IntN(20) == 0 {
			spans = []histogram.Span{{Offset: r.Int32N(3), Length: 2}}
		}
		switch {
		case r.IntN(30) == 0:
			s.Samples = append(s.Samples, prompb.Sample{Timestamp: t, Value: math.Float64frombits(value.StaleNaN)})
		case r.IntN(100) < histograms:
			h := &histogram.FloatHistogram{Count: 2*count + 1, Sum: count, PositiveSpans: spans, PositiveBuckets: []float64{count, count + 1}}
			h.CounterResetHint = anyOf(r, histogram.GaugeType, histogram.CounterReset, 0, 0, 0, 0, 0, 0, 0, 0)
			s.Histograms = append(s.Histograms, prompb.FromFloatHistogram(t, h))
		default:
			s.Samples = append(s.Samples, prompb.Sample{Timestamp: t, Value: anyOf(r, count, r.Float64())})
		}
	}
	return s
}

func drawQuery(r *rand.Rand) *prompb.Query {
	q := &prompb.Query{StartTimestampMs: anyOf[int64](r, 0, 200_000), EndTimestampMs: anyOf[int64](r, 250_000, 1e7), Hints: &prompb.ReadHints{Func: anyOf(r, "", "rate")}}
	q.Matchers = []*prompb.LabelMatcher{anyOf(r,
		&prompb.LabelMatcher{Type: prompb.LabelMatcher_RE, Name: "__name__", Value: anyOf(r, ".+", ".+", "up.*", "none")},
		&prompb.LabelMatcher{Type: prompb.LabelMatcher_RE, Name: anyOf(r, "__replica__", "__tenant_id__"), Value: ".*"},
		&prompb.LabelMatcher{Name: "job", Value: "b"})}
	return q
}

func TestAStreamHasWhatSamplesHaveWhateverItsPages(t *testing.T) {
	found := 0
	for seed := range uint64(10) {
		r := rand.New(rand.NewPCG(seed, 0))
		store := signaltest.New(metrics.New(signaltest.Hasher), anyOf(r, nil, keys.Cuts{1 << 62, 1 << 63}))
		handler := apitest.NewServer(map[signal.Kind]*signaltest.Store{signal.Metrics: store})
		Register(handler)
		s := server{t, handler}
		var sent []prompb.TimeSeries
		for range 4 {
			for range 1 + r.IntN(25) {
				sent = append(sent, drawSeries(r))
			}
			s.post("/api/v1/write", anyOf(r, "a", "a", "b"), 0, &prompb.WriteRequest{Timeseries: sent[r.IntN(len(sent)):]}) // so some are sent again
			if r.IntN(2) == 0 {
				require.NoError(t, store.Flush(t.Context()))
				require.NoError(t, store.Restart(t.Context(), anyOf(r, nil, keys.Cuts{1 << 63}), r.IntN(2) == 0))
			}
			request, tenants := prompb.ReadRequest{Queries: []*prompb.Query{drawQuery(r), drawQuery(r)}}, anyOf(r, "a", "a|b")
			want := s.linesOfSamples(s.post("/api/v1/read", tenants, 0, &request))
			request.AcceptedResponseTypes = asPrometheus
			for _, pageBytes := range []int{0, 1, 1000 + r.IntN(20_000)} {
				require.Equal(t, want, s.linesOfStream(s.post("/api/v1/read", tenants, pageBytes, &request)), "seed %d, pages of %d", seed, pageBytes)
			}
			found += len(want)
		}
	}
	require.Greater(t, found, 500)
}

func TestAnImportGetsSamplesUnlessItTakesOnlyChunks(t *testing.T) {
	s := withTargets(t)
	asSent := &prompb.LabelMatcher{Type: prompb.LabelMatcher_RE, Name: series.AsSent.Name, Value: series.AsSent.Value}
	request := prompb.ReadRequest{Queries: []*prompb.Query{{EndTimestampMs: 1e6, Matchers: []*prompb.LabelMatcher{asSent}}}, AcceptedResponseTypes: asPrometheus}
	want := s.linesOfSamples(s.post("/api/v1/read", "default", 1, &request))
	require.Len(t, want, 3)
	request.AcceptedResponseTypes = slices.Clone(asPrometheus[:1])
	require.Equal(t, want, s.linesOfStream(s.post("/api/v1/read", "default", 1, &request)))
}

// overtaking fails one scan, and then starts its read again, as compaction makes the core do.
type overtaking struct {
	api.Backend
	scansLeft *atomic.Int64
}

type overtakenScanner struct {
	signal.Scanner
	scansLeft *atomic.Int64
}

var errOvertaken = errors.New("overtaken")

func (o overtaking) Read(ctx context.Context, q signal.Query, run func(context.Context, signal.Scanner) error) ([]string, error) {
	warnings, err := o.Backend.Read(ctx, q, func(ctx context.Context, sc signal.Scanner) error { return run(ctx, overtakenScanner{sc, o.scansLeft}) })
	if errors.Is(err, errOvertaken) {
		return o.Backend.Read(ctx, q, run)
	}
	return warnings, err
}

func (s overtakenScanner) Scan(ctx context.Context, r keys.Range, request []byte) ([][]byte, error) {
	if s.scansLeft.Add(-1) == 0 {
		return nil, errOvertaken
	}
	return s.Scanner.Scan(ctx, r, request)
}

func TestAStreamStartsAgainOnlyUntilItHasBegun(t *testing.T) {
	handler := apitest.NewServer(map[signal.Kind]*signaltest.Store{signal.Metrics: signaltest.New(metrics.New(signaltest.Hasher), nil)})
	scansLeft := new(atomic.Int64)
	handler.Backend = overtaking{handler.Backend, scansLeft}
	Register(handler)
	s := server{t, handler}
	var sent prompb.WriteRequest
	for i := range 3 * pagesAtOnce {
		sent.Timeseries = append(sent.Timeseries, timeSeries(1, "__name__", "up", "pod", fmt.Sprint(i)))
	}
	s.write("", &sent)
	read := func() []string {
		return s.linesOfStream(s.post("/api/v1/read", "default", 1, &prompb.ReadRequest{Queries: []*prompb.Query{{EndTimestampMs: 1e6}}, AcceptedResponseTypes: asPrometheus}))
	}
	const beforeTheFirstWrite = 2 + pagesAtOnce
	for scan := range int64(beforeTheFirstWrite) {
		scansLeft.Store(1 + scan)
		require.Len(t, read(), len(sent.Timeseries))
	}
	scansLeft.Store(1 + beforeTheFirstWrite)
	require.PanicsWithValue(t, http.ErrAbortHandler, func() { read() }, "no client may take a part for the whole")
}
