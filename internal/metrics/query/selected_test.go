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
