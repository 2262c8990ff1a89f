package metrics

import (
	"strconv"
	"strings"
	"testing"

	"github.com/prometheus/prometheus/model/histogram"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/stretchr/testify/require"

	"pail/internal/metrics/chunk"
	"pail/internal/signal"
	"pail/lab/known"
)

// writeHistograms writes so many series of h, each with one histogram.
func (b *bench) writeHistograms(count int, of func(i int) *histogram.FloatHistogram) {
	builder := chunk.NewBuilder(signal.Source{Tenant: tenant, Hasher: hasher})
	for i := range count {
		builder.Series(labels.FromStrings("__name__", "h", "job", "api", "i", strconv.Itoa(i)))
		builder.Histogram(epoch-10, of(i))
	}
	w, err := builder.Finish()
	require.NoError(b, err)
	_, err = b.Commit(w)
	require.NoError(b, err)
}

func (b *bench) requireSteadyAnswer(text string) {
	first := b.overSteps(text).String()
	for range 10 {
		require.Equal(b, first, b.overSteps(text).String())
	}
}

func TestBugLimitkPicksTheSameSumsOfAlignedHistograms(t *testing.T) {
	if known.Bug(t, "PQL-4") {
		return
	}
	b := newBench(t, nil)
	b.writeHistograms(100, func(i int) *histogram.FloatHistogram {
		return &histogram.FloatHistogram{
			Schema: int32(-i % 2), ZeroThreshold: float64(i % 2 * 2), Count: 1,
			PositiveSpans: []histogram.Span{{Offset: 1, Length: 1}}, PositiveBuckets: []float64{1},
		}
	})
	b.requireSteadyAnswer("limitk(3, sum by (i) (h))")
}

func TestBugLimitkPicksTheSameSeriesAboveALargeLabelReplace(t *testing.T) {
	if known.Bug(t, "PQL-4") {
		return
	}
	b := newBench(t, nil)
	b.write(equalSeries(100, "host:"))
	b.requireSteadyAnswer(`limitk(3, label_replace(m, "a", "b", "at", "` + strings.Repeat("b", 300) + `"))`)
}

// Each histogram has an observation between 1 and 2, which its zero bucket should hold.
func TestBugASumKeepsTheCountsOfBucketsInsideTheirOwnZeroBucket(t *testing.T) {
	if known.Bug(t, "PQL-5") {
		return
	}
	b := newBench(t, nil)
	b.writeHistograms(3, func(int) *histogram.FloatHistogram {
		return &histogram.FloatHistogram{ZeroThreshold: 4, Count: 1, PositiveSpans: []histogram.Span{{Offset: 1, Length: 1}}, PositiveBuckets: []float64{1}}
	})
	for _, s := range b.overSteps("sum(h)") {
		sum := s.Histograms[0].H
		require.InDelta(t, sum.Count, plainOf(sum).count(), 0)
	}
}
