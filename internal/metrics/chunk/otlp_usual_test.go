package chunk

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"go.opentelemetry.io/collector/pdata/pcommon"
	"go.opentelemetry.io/collector/pdata/pmetric"

	"pail/internal/base/keys"
	"pail/internal/metrics/series"
	"pail/internal/signal"
	"pail/internal/signal/signaltest"
)

func oneOf[T any](random *rand.Rand, all ...T) T { return all[random.IntN(len(all))] }

// drawAttributes takes an odd key or value one time in so many.
func drawAttributes(random *rand.Rand, oddEvery int, into pcommon.Map) {
	count := random.IntN(4)
	if random.IntN(20*oddEvery) == 0 {
		for i := range maxLabels - random.IntN(8) {
			into.PutStr(fmt.Sprint("k", i), oneOf(random, "", "v", "v", "v"))
		}
	}
	for range count {
		key := oneOf(random, "http.route", "http.request.method", "http.request.size", "zone", "Upper", "a")
		if random.IntN(oddEvery) == 0 {
			key = oneOf(random, "", "job", "instance", "le", "__name__", "..name..", "http_route", "_x", "__x", "1st", "...", "é", "\xff", resourceLabel,
				"service.name", "exported_job", strings.Repeat("long", 80), series.SentLabels[random.IntN(len(series.SentLabels))])
		}
		switch random.IntN(3 * oddEvery) {
		case 0:
			into.PutStr(key, oneOf(random, "", "shop", "\xff", "a\"b\\", strings.Repeat("x", maxLabelBytes-40)))
		case 1:
			into.PutEmptySlice(key).AppendEmpty().SetDouble(0.5)
		case 2:
			into.PutInt(key, random.Int64N(3))
		default:
			into.PutStr(key, oneOf(random, "one", "two", "three"))
		}
	}
}

func drawMetric(random *rand.Rand, oddEvery int, m pmetric.Metric) {
	m.SetName(oneOf(random, "http.server.duration", "queue", "queue_total", "9lives", "target_info"))
	m.SetUnit(oneOf(random, "", "s", "By", "1", "{item}/s"))
	m.SetDescription(oneOf(random, "", "Says much."))
	m.Metadata().PutStr("prometheus.type", oneOf(random, "unknown", "info", "counter")) // which names do not depend on so far
	temporality := oneOf(random, pmetric.AggregationTemporalityCumulative, pmetric.AggregationTemporalityDelta)
	if random.IntN(4*oddEvery) == 0 {
		temporality = pmetric.AggregationTemporalityUnspecified
	}
	if random.IntN(4*oddEvery) == 0 {
		m.SetName(oneOf(random, "", "...", strings.Repeat("long", 80)))
	}
	type point interface {
		Attributes() pcommon.Map
		SetTimestamp(pcommon.Timestamp)
		SetStartTimestamp(pcommon.Timestamp)
		SetFlags(pmetric.DataPointFlags)
		Exemplars() pmetric.ExemplarSlice
	}
	number := func(p pmetric.NumberDataPoint) point {
		if p.SetIntValue(random.Int64N(5) - 1); random.IntN(2) == 0 {
			p.SetDoubleValue(oneOf(random, 0, 0.25, math.NaN(), math.Inf(-1)))
		}
		return p
	}
	var next func() point
	switch random.IntN(3) {
	case 0:
		points := m.SetEmptyGauge().DataPoints()
		next = func() point { return number(points.AppendEmpty()) }
	case 1:
		sum := m.SetEmptySum()
		sum.SetAggregationTemporality(temporality)
		sum.SetIsMonotonic(random.IntN(2) == 0)
		next = func() point { return number(sum.DataPoints().AppendEmpty()) }
	default:
		m.SetEmptyHistogram().SetAggregationTemporality(temporality)
		next = func() point {
			p := m.Histogram().DataPoints().AppendEmpty()
			bounds := oneOf(random, nil, []float64{0.005, 1, 1e21}, []float64{math.Copysign(0, -1), 1}, []float64{0, 1, 1}, []float64{math.Inf(-1), 2, math.Inf(1)}, []float64{math.NaN()})
			p.ExplicitBounds().FromRaw(bounds)
			for range len(bounds) + 1 - random.IntN(2) {
				p.BucketCounts().Append(random.Uint64N(3))
			}
			if p.SetCount(oneOf[uint64](random, 0, 9)); random.IntN(4) > 0 {
				p.SetSum(float64(random.IntN(3)))
			}
			return p
		}
	}
	for range random.IntN(6) {
		p := next()
		at := otlpNow.Add(time.Duration(random.IntN(3)) * 1500 * time.Microsecond)
		p.SetTimestamp(pcommon.NewTimestampFromTime(at))
		p.SetStartTimestamp(pcommon.NewTimestampFromTime(at.Add(-oneOf(random, 0, time.Minute))))
		p.SetFlags(pmetric.DefaultDataPointFlags.WithNoRecordedValue(random.IntN(10) == 0))
		drawAttributes(random, oddEvery, p.Attributes())
		for random.IntN(3) == 0 {
			e := p.Exemplars().AppendEmpty()
			e.SetTimestamp(oneOf(random, 0, pcommon.NewTimestampFromTime(at), pcommon.NewTimestampFromTime(at.Add(-time.Second)), math.MaxUint64))
			e.SetTraceID(pcommon.TraceID{byte(random.IntN(3))})
			drawAttributes(random, oddEvery, e.FilteredAttributes())
			if random.IntN(oddEvery) > 0 {
				e.SetDoubleValue(oneOf(random, -1, 0.5, 1, 7, math.NaN()))
			}
		}
	}
}

func drawExport(random *rand.Rand) pmetric.Metrics {
	request, oddEvery := pmetric.NewMetrics(), oneOf(random, 2, 8, 100)
	for range 1 + random.IntN(3) {
		resource := request.ResourceMetrics().AppendEmpty()
		attributes := resource.Resource().Attributes()
		drawAttributes(random, oddEvery, attributes)
		for _, key := range identityKeys {
			if random.IntN(3) > 0 {
				attributes.PutStr(key, oneOf(random, "shop", "shop", "till", ""))
			}
		}
		if random.IntN(3) == 0 {
			attributes.PutStr(signal.PromotionKey, oneOf(random, "zone", "service.name,Upper", "http.route,http_route,instance,job,le,...,__name__,a"))
		}
		for range 1 + random.IntN(2) {
			scope := resource.ScopeMetrics().AppendEmpty()
			scope.Scope().SetName(oneOf(random, "", "library"))
			for range random.IntN(5) {
				drawMetric(random, oddEvery, scope.Metrics().AppendEmpty())
			}
		}
	}
	return request
}

func TestUsualPointsBecomeWhatTheTranslatorMakesOfThem(t *testing.T) {
	synctest.Test(t, func(t *testing.T) { // metadata is stamped with the time
		time.Sleep(time.Until(otlpNow))
		known := newKnownNames()
		for seed := range uint64(3000) {
			random := rand.New(rand.NewPCG(seed, 1))
			body := marshalOTLP(t, drawExport(random))
			shop := signaltest.Hasher.Service("default", "shop")
			src := signal.Source{Tenant: "default", Hasher: signaltest.Hasher, Cuts: oneOf(random, nil, keys.Cuts{shop.Lo, shop.Lo + 1<<31, shop.Hi})}
			want, err := decodeOTLPWith(src, slices.Clone(body), nil)
			require.NoError(t, err)
			got, err := decodeOTLPWith(src, body, known)
			require.NoError(t, err)
			require.ElementsMatch(t, want.Chunks, got.Chunks, "seed %d", seed)
			require.ElementsMatch(t, want.Services, got.Services, "seed %d", seed)
			want.Chunks, got.Chunks, want.Services, got.Services = nil, nil, nil, nil
			require.Equal(t, want, got, "seed %d", seed)
		}
		require.NotEmpty(t, known.labels, "no point was taken for a usual one")
	})
}
