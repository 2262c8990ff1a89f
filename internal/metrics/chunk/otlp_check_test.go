package chunk

import (
	"bytes"
	"math"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.opentelemetry.io/collector/pdata/pcommon"
	"go.opentelemetry.io/collector/pdata/pmetric"

	"pail/internal/metrics/series"
)

func TestAnExemplarsMalformedIDDoesNotCostItsBatch(t *testing.T) {
	request, metrics := otlpRequest()
	m := metrics.AppendEmpty()
	m.SetName("g")
	e := addOne(m.SetEmptyGauge().DataPoints(), time.Unix(1700000000, 0)).Exemplars().AppendEmpty()
	e.SetIntValue(1)
	e.SetSpanID(pcommon.SpanID([]byte("8 bytes!")))
	// The span's id becomes a trace's, which is too short.
	body := bytes.Replace(marshalOTLP(t, request), []byte("\x22\x088 bytes!"), []byte("\x2a\x088 bytes!"), 1)
	require.NotEqual(t, marshalOTLP(t, request), body)

	w, err := DecodeOTLP(source, body)
	require.NoError(t, err)
	require.Zero(t, w.Rejected)
	require.Len(t, rowsOf(t, w, series.Exemplars), 1)
}

func TestAHistogramsBucketsAreKeptOrReported(t *testing.T) {
	decode := func(count uint64, bounds []float64, counts ...uint64) (rows []string, rejected int) {
		request, metrics := otlpRequest()
		m := metrics.AppendEmpty()
		m.SetName("h")
		m.SetEmptyHistogram().SetAggregationTemporality(pmetric.AggregationTemporalityCumulative)
		p := m.Histogram().DataPoints().AppendEmpty()
		p.SetTimestamp(1700000000e9)
		p.SetCount(count)
		p.ExplicitBounds().FromRaw(bounds)
		p.BucketCounts().FromRaw(counts)
		w, err := DecodeOTLP(source, marshalOTLP(t, request))
		require.NoError(t, err)
		return rowsOf(t, w, series.Samples), w.Rejected
	}
	want, rejected := decode(6, []float64{1, 2}, 1, 2, 3)
	require.Zero(t, rejected)
	got, _ := decode(0, []float64{1, 2}, 1, 2, 3)
	require.Equal(t, want, got, "a count that was left out is that of the buckets")
	for _, bounds := range [][]float64{{2, 1}, {1}} {
		got, rejected = decode(6, bounds, 1, 2, 3)
		require.Empty(t, got)
		require.Equal(t, 1, rejected)
	}
	for _, counts := range [][]uint64{{1, 3, 6}, {1, 2, 4}, {7}, {math.MaxUint64, 2, 3}} {
		got, rejected = decode(6, []float64{1, 2}, counts...)
		require.Empty(t, got, "the buckets hold more than the count")
		require.Equal(t, 1, rejected)
	}
	got, _ = decode(6, []float64{1, 2}, 1, 2)
	require.Equal(t, want, got, "the last bucket is what the count leaves")
}

func TestADeltasStartInAnotherUnitIsAsIfAbsent(t *testing.T) {
	decode := func(start pcommon.Timestamp) []byte {
		request, metrics := otlpRequest()
		m := metrics.AppendEmpty()
		m.SetName("d")
		m.SetEmptySum().SetAggregationTemporality(pmetric.AggregationTemporalityDelta)
		addOne(m.Sum().DataPoints(), time.Unix(1700000010, 0)).SetStartTimestamp(start)
		w, err := DecodeOTLP(source, marshalOTLP(t, request))
		require.NoError(t, err)
		return w.Chunks[0].Data
	}
	require.Equal(t, decode(0), decode(1700000000e3))
	require.NotEqual(t, decode(0), decode(1700000000e9))
}
