package metrics

import (
	"maps"
	"math"
	"strconv"
	"testing"
	"time"

	"github.com/prometheus/prometheus/model/histogram"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql"
	"github.com/stretchr/testify/require"
	"go.opentelemetry.io/collector/pdata/pcommon"
	"go.opentelemetry.io/collector/pdata/pmetric"
	"pgregory.net/rapid"

	"pail/internal/base/keys"
	"pail/internal/metrics/chunk"
	"pail/internal/metrics/query"
	"pail/internal/signal"
	"pail/internal/signal/signaltest"
)

// plainHistogram is a histogram as its definition has it, with none of Prometheus's code.
// Bucket i of a side holds the magnitudes above 2^((i-1)/2^schema), up to 2^(i/2^schema).
type plainHistogram struct {
	schema          int32
	threshold, zero float64
	sides           [2]map[int32]float64 // positive and negative, without empty buckets
	// careless says that it may have counts in buckets that lie inside its zero bucket.
	careless bool
}

func newPlainHistogram(schema int32, threshold, zero float64) plainHistogram {
	return plainHistogram{schema: schema, threshold: threshold, zero: zero, sides: [2]map[int32]float64{{}, {}}}
}

func (p plainHistogram) upperBound(index int32) float64 {
	return math.Exp2(math.Ldexp(float64(index), -int(p.schema)))
}

func (p plainHistogram) count() float64 {
	count := p.zero
	for _, side := range p.sides {
		for _, n := range side {
			count += n
		}
	}
	return count
}

// plainSum takes thresholds that are bounds of buckets in every schema.
func plainSum(all []plainHistogram) plainHistogram {
	sum := newPlainHistogram(histogram.ExponentialSchemaMax, 0, 0)
	for _, p := range all {
		sum.schema = min(sum.schema, p.schema)
		sum.threshold = max(sum.threshold, p.threshold)
		sum.zero += p.zero
	}
	for _, p := range all {
		for side, counts := range p.sides {
			for index, n := range counts {
				coarse := (index-1)>>(p.schema-sum.schema) + 1
				if sum.upperBound(coarse) <= sum.threshold {
					sum.zero += n
				} else {
					sum.sides[side][coarse] += n
				}
			}
		}
	}
	return sum
}

func plainOf(h *histogram.FloatHistogram) plainHistogram {
	p := newPlainHistogram(h.Schema, h.ZeroThreshold, h.ZeroCount)
	for side, spans := range [][]histogram.Span{h.PositiveSpans, h.NegativeSpans} {
		counts := [][]float64{h.PositiveBuckets, h.NegativeBuckets}[side]
		var index int32
		for _, span := range spans {
			index += span.Offset
			for range span.Length {
				p.sides[side][index] = counts[0]
				counts = counts[1:]
				index++
			}
		}
		maps.DeleteFunc(p.sides[side], func(_ int32, n float64) bool { return n == 0 })
	}
	return p
}

func drawEmptyHistogram(t *rapid.T, finest int32) plainHistogram {
	threshold := rapid.SampledFrom([]float64{1e-128, 1e-128, 1.0 / 256, 1, 16}).Draw(t, "threshold")
	p := newPlainHistogram(rapid.Int32Range(-2, finest).Draw(t, "schema"), threshold, float64(rapid.IntRange(0, 2).Draw(t, "zero")))
	p.careless = rapid.Bool().Draw(t, "careless")
	return p
}

// drawCount fills a bucket, or leaves it empty.
func (p plainHistogram) drawCount(t *rapid.T, side int, index int32) float64 {
	n := rapid.SampledFrom([]float64{0, 0, 0, 1, 7}).Draw(t, "count")
	if n == 0 || !p.careless && p.upperBound(index) <= p.threshold {
		return 0
	}
	p.sides[side][index] = n
	return n
}

// drawSpans returns a write in which histograms have any spans, also empty and adjacent ones.
func drawSpans(t *rapid.T, places [][2]int64) (w signal.Write, sent []plainHistogram) {
	b := chunk.NewBuilder(signal.Source{Tenant: tenant, Hasher: hasher})
	for _, place := range places {
		p := drawEmptyHistogram(t, histogram.ExponentialSchemaMax)
		var spans [2][]histogram.Span
		var counts [2][]float64
		for side := range spans {
			var index int32
			least := int32(-20)
			for range rapid.IntRange(0, 4).Draw(t, "spans") {
				span := histogram.Span{Offset: rapid.Int32Range(least, 6).Draw(t, "offset"), Length: rapid.Uint32Range(0, 3).Draw(t, "length")}
				spans[side] = append(spans[side], span)
				least = 0
				index += span.Offset
				for range span.Length {
					counts[side] = append(counts[side], p.drawCount(t, side, index))
					index++
				}
			}
		}
		b.Series(labels.FromStrings("__name__", "h", "job", "api", "i", strconv.FormatInt(place[0], 10)))
		b.Histogram(place[1], &histogram.FloatHistogram{
			CounterResetHint: histogram.GaugeType, Schema: p.schema, ZeroThreshold: p.threshold, ZeroCount: p.zero, Count: p.count(),
			PositiveSpans: spans[0], PositiveBuckets: counts[0], NegativeSpans: spans[1], NegativeBuckets: counts[1],
		})
		sent = append(sent, p)
	}
	w, err := b.Finish()
	require.NoError(t, err)
	return w, sent
}

func drawOTLP(t *rapid.T, places [][2]int64) (w signal.Write, sent []plainHistogram) {
	request := pmetric.NewMetrics()
	resource := request.ResourceMetrics().AppendEmpty()
	resource.Resource().Attributes().PutStr("service.name", "api")
	m := resource.ScopeMetrics().AppendEmpty().Metrics().AppendEmpty()
	m.SetName("h")
	m.SetEmptyExponentialHistogram().SetAggregationTemporality(pmetric.AggregationTemporalityDelta)
	for _, place := range places {
		p := drawEmptyHistogram(t, 10)
		point := m.ExponentialHistogram().DataPoints().AppendEmpty()
		point.Attributes().PutInt("i", place[0])
		point.SetTimestamp(pcommon.NewTimestampFromTime(time.UnixMilli(place[1])))
		point.SetScale(p.schema)
		point.SetZeroCount(uint64(p.zero))
		if p.threshold > 1e-128 {
			point.SetZeroThreshold(p.threshold)
		}
		for side, buckets := range []pmetric.ExponentialHistogramDataPointBuckets{point.Positive(), point.Negative()} {
			buckets.SetOffset(rapid.Int32Range(-20, 6).Draw(t, "offset"))
			for i := range rapid.Int32Range(0, 14).Draw(t, "buckets") {
				buckets.BucketCounts().Append(uint64(p.drawCount(t, side, buckets.Offset()+i+1)))
			}
		}
		point.SetCount(uint64(p.count()))
		sent = append(sent, p)
	}
	body, err := new(pmetric.ProtoMarshaler).MarshalMetrics(request)
	require.NoError(t, err)
	w, err = DecodeOTLP(signal.Source{Tenant: tenant, Hasher: hasher}, body)
	require.NoError(t, err)
	return w, sent
}

func TestSumsOfHistogramsAreThoseOfAPlainModel(t *testing.T) {
	// Each histogram has a series and a time.
	sums := map[string][][2]int64{
		`sum(h)`:                           {{0, epoch}, {1, epoch}, {2, epoch}},
		`avg(h) * 2`:                       {{0, epoch}, {1, epoch}},
		`h{i="0"} + ignoring (i) h{i="1"}`: {{0, epoch}, {1, epoch}},
		`avg_over_time(h[1m]) * 2`:         {{0, epoch}, {0, epoch - 1}},
		`idelta(h[1m]) + 2 * first_over_time(h[1m])`: {{0, epoch}, {0, epoch - 1}},
		`sum_over_time(h[1m])`:                       {{0, epoch}, {0, epoch - 1}, {0, epoch - 2}},
		`sum(sum_over_time(h[1m]))`:                  {{0, epoch}, {0, epoch - 1}, {1, epoch}, {1, epoch - 1}},
		`h{i="0"} - ignoring (i) (h{i="1"} * -1)`:    {{0, epoch}, {1, epoch}},
	}
	for text, places := range sums {
		for name, draw := range map[string]func(*rapid.T, [][2]int64) (signal.Write, []plainHistogram){"spans": drawSpans, "OTLP": drawOTLP} {
			t.Run(name+" "+text, rapid.MakeCheck(func(t *rapid.T) {
				w, sent := draw(t, places)
				require.Zero(t, w.Rejected, w.Reason)
				store := signaltest.New(atEpoch(), rapid.SampledFrom([]keys.Cuts{nil, cutsWithin(3, "api")}).Draw(t, "cuts"))
				_, err := store.Commit(w)
				require.NoError(t, err)
				statement, err := query.Parse(query.Instant(text, time.UnixMilli(epoch)))
				require.NoError(t, err)
				result, err := clientOf(store, tenant).Evaluate(t.Context(), statement)
				require.NoError(t, err)
				require.Len(t, result.Value, 1)
				require.Equal(t, plainSum(sent), plainOf(result.Value.(promql.Vector)[0].H))
			}))
		}
	}
}

// The thresholds here lie inside the buckets of coarser schemas, so where a count ends up is open. But it must be in one place.
func TestAddingHistogramsCountsNothingTwice(t *testing.T) {
	texts := []string{
		`sum(h)`, `avg by (job) (h)`, `sum without (i) (sum_over_time(h[1m]))`, `avg_over_time(h[1m])`, `sum(rate(h[1m]))`, `irate(h[1m])`, `delta(h[1m])`, `idelta(h[1m])`, `increase(h[1m])`,
		`h{i="0"} + ignoring (i) h{i="1"}`, `h - on () group_left h{i="2"}`, `h{i="0"} + on () group_right h`, `sum_over_time(sum(h)[3ms:1ms])`,
	}
	var places [][2]int64
	for i := range int64(9) {
		places = append(places, [2]int64{i / 3, epoch - i%3})
	}
	rapid.Check(t, func(t *rapid.T) {
		b := chunk.NewBuilder(signal.Source{Tenant: tenant, Hasher: hasher})
		for _, place := range places {
			p := newPlainHistogram(rapid.Int32Range(-2, 2).Draw(t, "schema"), rapid.SampledFrom([]float64{0, 0, 0.3, 2, 3}).Draw(t, "threshold"), 1)
			p.careless = rapid.Bool().Draw(t, "careless")
			var counts [2][]float64
			for i := range int32(16) {
				counts[i%2] = append(counts[i%2], p.drawCount(t, int(i%2), i/2-3))
			}
			b.Series(labels.FromStrings("__name__", "h", "job", "api", "i", strconv.FormatInt(place[0], 10)))
			b.Histogram(place[1], &histogram.FloatHistogram{
				Schema: p.schema, ZeroThreshold: p.threshold, ZeroCount: p.zero, Count: p.count(), PositiveBuckets: counts[0], NegativeBuckets: counts[1],
				PositiveSpans: []histogram.Span{{Offset: -3, Length: 8}}, NegativeSpans: []histogram.Span{{Offset: -3, Length: 8}},
			})
		}
		w, err := b.Finish()
		require.NoError(t, err)
		store := signaltest.New(atEpoch(), rapid.SampledFrom([]keys.Cuts{nil, cutsWithin(3, "api")}).Draw(t, "cuts"))
		_, err = store.Commit(w)
		require.NoError(t, err)
		for _, text := range texts {
			statement, err := query.Parse(query.Instant(text, time.UnixMilli(epoch)))
			require.NoError(t, err)
			result, err := clientOf(store, tenant).Evaluate(t.Context(), statement)
			require.NoError(t, err, text)
			require.NotEmpty(t, result.Value, text)
			for _, s := range result.Value.(promql.Vector) {
				require.InDelta(t, s.H.Count, plainOf(s.H).count(), 1e-6, text)
			}
		}
	})
}
