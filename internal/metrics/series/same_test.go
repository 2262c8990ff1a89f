package series

import (
	"testing"

	"github.com/prometheus/prometheus/model/histogram"
	"github.com/stretchr/testify/require"
)

func TestHistogramsThatDifferOnlyInEmptyBucketsAreNotDisputed(t *testing.T) {
	sent := &histogram.FloatHistogram{Count: 5, PositiveSpans: []histogram.Span{{Length: 3}}, PositiveBuckets: []float64{2, 0, 3}}
	other := sent.Copy()
	other.PositiveBuckets = []float64{2, 3, 0}
	for second, disputed := range map[*histogram.FloatHistogram]bool{sent.Copy().Compact(0): false, other: true} {
		p := Points{Blobs: []Blob{{1, AppendHistogram(nil, sent)}, {1, AppendHistogram(nil, second)}}}
		p.normalizeBlobs()
		require.Len(t, p.Blobs, 1)
		require.Equal(t, disputed, p.Blobs[0].Wraps())
	}
}
