package query

import (
	"math"
	"testing"

	"github.com/prometheus/prometheus/model/histogram"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/tsdb/chunkenc"
	"github.com/stretchr/testify/require"

	"pail/internal/metrics/series"
)

func TestAStoredHistogramThatAWriteWouldRefuseIsReadWithAllItsCounts(t *testing.T) {
	stored := &histogram.FloatHistogram{
		Count: 15, ZeroThreshold: math.NaN(), PositiveBuckets: []float64{1, 2, 4, 8},
		PositiveSpans: []histogram.Span{{Offset: -1 << 30, Length: 1}, {Offset: 1<<30 - 1, Length: 1}, {Offset: math.MaxInt32, Length: 2}},
	}
	require.Error(t, series.CheckHistogram(stored))
	var list seriesWriter
	list.add(labels.EmptyLabels(), series.Points{Blobs: []series.Blob{{Data: series.AppendHistogram(nil, stored)}}})
	found, err := readSeries(nil, list.B)
	require.NoError(t, err)
	found[0].ctx = t.Context()
	found[0].term = &term{forecast: new(forecast), raw: true}
	it := found[0].Iterator(nil)
	require.Equal(t, chunkenc.ValFloatHistogram, it.Next())
	_, h := it.AtFloatHistogram(nil)
	require.NoError(t, h.Validate())
	require.NoError(t, series.CheckHistogram(h))
	require.Equal(t, []float64{1, 2, 12}, h.PositiveBuckets)
}

func TestAStoredHistogramWhoseZeroBucketHoldsEveryFloatIsAddedWithAllItsCounts(t *testing.T) {
	last := []histogram.Span{{Offset: 1023, Length: 4}}
	for _, threshold := range []float64{math.MaxFloat64, math.Inf(1)} {
		stored := &histogram.FloatHistogram{Count: 15, ZeroThreshold: threshold, PositiveSpans: last, PositiveBuckets: []float64{1, 2, 4, 8}}
		require.ErrorContains(t, series.CheckHistogram(stored), "zero threshold")
		series.MendHistogram(stored)
		require.NoError(t, series.CheckHistogram(stored))
		other := &histogram.FloatHistogram{Count: 4, PositiveSpans: last, PositiveBuckets: []float64{1, 1, 1, 1}}
		sum, _, _, err := other.Add(stored)
		require.NoError(t, err)
		counted := sum.ZeroCount
		for _, count := range sum.PositiveBuckets {
			counted += count
		}
		require.InDelta(t, 19, counted, 0)
	}
}
