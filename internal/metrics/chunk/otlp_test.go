package chunk

import (
	"errors"
	"fmt"
	"runtime"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.opentelemetry.io/collector/pdata/pcommon"
	"go.opentelemetry.io/collector/pdata/pmetric"
	"pgregory.net/rapid"

	"pail/internal/metrics/series"
	"pail/internal/signal"
	"pail/internal/signal/signaltest"
)

var otlpNow = time.Unix(1_800_000_000, 0)

func addShop(request pmetric.Metrics) (pcommon.Map, pmetric.MetricSlice) {
	resource := request.ResourceMetrics().AppendEmpty()
	attributes := resource.Resource().Attributes()
	attributes.PutStr("service.name", "shop")
	attributes.PutStr("host.name", "a")
	return attributes, resource.ScopeMetrics().AppendEmpty().Metrics()
}

func addOne(points pmetric.NumberDataPointSlice, at time.Time) pmetric.NumberDataPoint {
	point := points.AppendEmpty()
	point.SetTimestamp(pcommon.NewTimestampFromTime(at))
	point.SetIntValue(1)
	return point
}

func decodeOTLP(t *testing.T, request pmetric.Metrics, memory func(int64) error) (signal.Write, error) {
	body, err := new(pmetric.ProtoMarshaler).MarshalMetrics(request)
	require.NoError(t, err)
	return DecodeOTLP(signal.Source{Tenant: "default", Hasher: signaltest.Hasher, Memory: memory}, body)
}

// A collector's batch from a service with a long command line, and one point that is left out.
func TestOneBadPointDoesNotCostItsOTLPBatch(t *testing.T) {
	const batch = 8192
	request := pmetric.NewMetrics()
	attributes, metrics := addShop(request)
	attributes.PutStr("process.command_line", "java -cp "+strings.Repeat("/app/libs/some-library-1.2.3.jar:", 400))
	good := metrics.AppendEmpty()
	good.SetName("good")
	good.SetEmptyGauge()
	for i := range batch {
		addOne(good.Gauge().DataPoints(), otlpNow).Attributes().PutInt("i", int64(i))
	}
	w, err := decodeOTLP(t, request, nil)
	require.NoError(t, err)
	require.Zero(t, w.Rejected)

	bad := metrics.AppendEmpty()
	bad.SetName("without_temporality")
	addOne(bad.SetEmptySum().DataPoints(), otlpNow)
	w, err = decodeOTLP(t, request, nil)
	require.NoError(t, err, "the valid points must be stored")
	require.Equal(t, 1, w.Rejected)
	require.GreaterOrEqual(t, w.Rows, batch)
}

// An exemplar is a row of its own. One that is invalid must not take samples with it.
func TestABadExemplarDoesNotCostItsOTLPPoint(t *testing.T) {
	samples := func(withBadExemplar bool) int {
		request := pmetric.NewMetrics()
		attributes, metrics := addShop(request)
		attributes.Remove("host.name") // so that there is no target_info
		m := metrics.AppendEmpty()
		m.SetName("latency")
		m.SetEmptyHistogram().SetAggregationTemporality(pmetric.AggregationTemporalityCumulative)
		point := m.Histogram().DataPoints().AppendEmpty()
		point.SetTimestamp(pcommon.NewTimestampFromTime(otlpNow))
		point.SetCount(3)
		point.SetSum(3)
		point.ExplicitBounds().FromRaw([]float64{1, 2})
		point.BucketCounts().FromRaw([]uint64{1, 1, 1})
		if withBadExemplar {
			point.Exemplars().AppendEmpty() // it has no value
		}
		w, err := decodeOTLP(t, request, nil)
		require.NoError(t, err)
		counts, err := Count(w.Chunks...)
		require.NoError(t, err)
		return counts.Samples
	}
	require.Equal(t, samples(false), samples(true), "_sum, _count and three buckets")
}

// Left to make target_info, the translator walks from a resource's first point to its last, 150 s at a time, and
// calls the appender only for the times that no earlier resource with the same labels had.
func TestDecodingOTLPCanBeStopped(t *testing.T) {
	const stride, strides, idle = 900 * 150 * time.Second, 300, 400
	start := otlpNow.Add(-strides * stride)
	request := pmetric.NewMetrics()
	for i := range strides + idle {
		_, metrics := addShop(request)
		m := metrics.AppendEmpty()
		m.SetName("m")
		points := m.SetEmptySum().DataPoints() // without a temporality, so its points never reach the appender
		if i < strides {
			points = m.SetEmptyGauge().DataPoints()
		}
		addOne(points, start)
		addOne(points, start.Add(time.Duration(min(i+1, strides))*stride))
	}
	// The API learns that a request has ended, and offers the core to others, only in Source.Charge.
	var longest time.Duration
	last := time.Now()
	charge := func(int64) error {
		longest, last = max(longest, time.Since(last)), time.Now()
		if longest > 2*time.Second {
			return errors.New("the client has gone")
		}
		return nil
	}
	_, _ = decodeOTLP(t, request, charge)
	require.NoError(t, charge(0), "decoding could not be stopped for %v", longest.Round(time.Second))
}

// A key without an ASCII letter or digit has no name in Prometheus. Only target_info needs it.
func TestStoredOTLPPointsAreNotReportedAsRejected(t *testing.T) {
	const points = 100
	request := pmetric.NewMetrics()
	attributes, metrics := addShop(request)
	attributes.PutStr("环境", "prod")
	m := metrics.AppendEmpty()
	m.SetName("m")
	m.SetEmptyGauge()
	for i := range points {
		addOne(m.Gauge().DataPoints(), otlpNow).Attributes().PutInt("i", int64(i))
	}
	w, err := decodeOTLP(t, request, nil)
	require.NoError(t, err)
	counts, err := Count(w.Chunks...)
	require.NoError(t, err)
	require.GreaterOrEqual(t, counts.Samples, points)
	require.LessOrEqual(t, w.Rejected, 1, "all %d points are stored. The reason given: %s", points, w.Reason)
}

func TestAGaugesExemplarIsStoredOrReported(t *testing.T) {
	request := pmetric.NewMetrics()
	_, metrics := addShop(request)
	m := metrics.AppendEmpty()
	m.SetName("m")
	e := addOne(m.SetEmptyGauge().DataPoints(), otlpNow).Exemplars().AppendEmpty()
	e.SetTimestamp(pcommon.NewTimestampFromTime(otlpNow))
	e.SetTraceID(pcommon.TraceID{1})
	e.SetIntValue(1)
	w, err := decodeOTLP(t, request, nil)
	require.NoError(t, err)
	counts, err := Count(w.Chunks...)
	require.NoError(t, err)
	require.Equal(t, 1, counts.Exemplars+w.Rejected)
}

func addDelta(metrics pmetric.MetricSlice, value int64) pmetric.NumberDataPoint {
	m := metrics.AppendEmpty()
	m.SetName("m")
	m.SetEmptySum().SetAggregationTemporality(pmetric.AggregationTemporalityDelta)
	point := addOne(m.Sum().DataPoints(), time.UnixMilli(5))
	point.SetIntValue(value)
	return point
}

func TestAResourceWithoutAnIDGetsTheSameOneInEveryRequest(t *testing.T) {
	rows := func(own string, attributes ...string) []string {
		request := pmetric.NewMetrics()
		resource, metrics := addShop(request)
		resource.Remove("host.name")
		for i := 0; i < len(attributes); i += 2 {
			resource.PutStr(attributes[i], attributes[i+1])
		}
		addDelta(metrics, 1).Attributes().PutStr("instance", own)
		w, err := DecodeOTLP(source, marshalOTLP(t, request))
		require.NoError(t, err)
		require.Zero(t, w.Rejected, w.Reason)
		return rowsOf(t, w, series.Samples)
	}
	require.Equal(t, []string{
		`{__name__="m", instance="3c8b618ea02f05a1", job="shop"} 5 1`,
		`{__name__="target_info", instance="3c8b618ea02f05a1", job="shop", pod="a", zone="z"} 5 1`,
	}, rows("", "pod", "a", "zone", "z"))
	require.Equal(t, rows("", "pod", "a", "zone", "z"), rows("", "zone", "z", instanceKey, "", "pod", "a"))
	require.NotEqual(t, rows("", "pod", "a", "zone", "z")[0], rows("", "pod", "z", "zone", "a")[0])
	require.Equal(t, `{__name__="m", instance="db", job="shop", otel_resource_id="3c8b618ea02f05a1"} 5 1`, rows("db", "pod", "a", "zone", "z")[0])
	require.Equal(t, `{__name__="m", instance="i", job="shop"} 5 1`, rows("", "pod", "a", instanceKey, "i")[0])
	require.Equal(t, []string{`{__name__="m", job="shop"} 5 1`}, rows(""))
}

func TestAResourcePromotesTheAttributesThatItLists(t *testing.T) {
	rows := func(lists ...any) []string {
		request := pmetric.NewMetrics()
		for i, list := range lists {
			resource, metrics := addShop(request)
			resource.PutStr("k8s.pod.name", "p")
			resource.PutInt("shard", int64(i))
			resource.PutStr("zone", "resource's")
			if list != nil {
				require.NoError(t, resource.PutEmpty(signal.PromotionKey).FromRaw(list))
			}
			addDelta(metrics, 1).Attributes().PutStr("zone", "own")
		}
		w, err := DecodeOTLP(source, marshalOTLP(t, request))
		require.NoError(t, err)
		require.Zero(t, w.Rejected, w.Reason)
		return rowsOf(t, w, series.Samples)
	}
	// Its instance and its target_info stay as they were, and so does the next resource.
	plain, first := rows(nil, nil), rows(nil)[0]
	require.Equal(t, plain, rows("", "absent"))
	want := slices.Clone(plain)
	want[slices.Index(want, first)] = strings.Replace(first, `zone="own"`, `k8s_pod_name="p", service_name="shop", shard="0", zone="own"`, 1)
	for _, list := range []any{
		"k8s.pod.name,service.name,shard,zone,absent",
		" zone; shard  k8s_pod_name,\nservice_name, shard, pail.labels",
		[]any{"k8s.pod.name", "service.name", "shard"},
	} {
		require.ElementsMatch(t, want, rows(list, nil), list)
	}
}

func TestResourcesThatDifferInAnyValueGetDifferentIDs(t *testing.T) {
	values := []any{
		nil, "", "1", 1, 2, 1.5, true, []byte("1"), []any{}, []any{1, 2}, []any{2, 1}, []any{[]any{1}, 2}, []any{1, []any{2}},
		map[string]any{}, map[string]any{"a": 1, "b": 2}, map[string]any{"a": 2, "b": 1},
	}
	ids := map[string]bool{}
	for _, value := range values {
		others := pcommon.NewMap()
		require.NoError(t, others.PutEmpty("key").FromRaw(value))
		ids[resourceID(pcommon.NewMap(), others)] = true
	}
	require.Len(t, ids, len(values))
}

func TestOTLPPointsThatBecomeOneSampleAreReported(t *testing.T) {
	for name, c := range map[string]struct {
		change   func(second pmetric.NumberDataPoint)
		rejected int
	}{
		"equal deltas":        {func(pmetric.NumberDataPoint) {}, 1},
		"the resource's job":  {func(p pmetric.NumberDataPoint) { p.Attributes().PutStr("job", "shop") }, 1},
		"a job of its own":    {func(p pmetric.NumberDataPoint) { p.Attributes().PutStr("job", "backup") }, 0},
		"one millisecond":     {func(p pmetric.NumberDataPoint) { p.SetTimestamp(p.Timestamp() + 1) }, 0},
		"another millisecond": {func(p pmetric.NumberDataPoint) { p.SetTimestamp(p.Timestamp() + 1e6) }, 0},
		"another attribute":   {func(p pmetric.NumberDataPoint) { p.Attributes().PutStr("instance", "db") }, 0},
	} {
		request := pmetric.NewMetrics()
		_, one := addShop(request)
		_, other := addShop(request)
		addDelta(one, 3)
		c.change(addDelta(other, 3))
		w, err := decodeOTLP(t, request, nil)
		require.NoError(t, err)
		require.Equal(t, c.rejected, w.Rejected, name)
	}
	request, metrics := otlpRequest()
	m := metrics.AppendEmpty()
	m.SetName("gauge")
	m.SetEmptyGauge()
	for _, value := range []int64{1, 1, 2} {
		addOne(m.Gauge().DataPoints(), otlpNow).SetIntValue(value)
	}
	w, err := decodeOTLP(t, request, nil)
	require.NoError(t, err)
	require.Equal(t, 1, w.Rejected, "a repeated value loses nothing")
}

func TestTargetInfoIsNearEveryPointOfItsResource(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		times := rapid.SliceOfN(rapid.Int64Range(0, 10*infoInterval), 1, 50).Draw(t, "times")
		picked := infoTimes(slices.Clone(times))
		require.Subset(t, times, picked)
		require.LessOrEqual(t, len(picked), 21)
		for _, at := range times {
			require.True(t, slices.ContainsFunc(picked, func(p int64) bool { return at-infoInterval <= p && p <= at }), at)
			require.True(t, slices.ContainsFunc(picked, func(p int64) bool { return at <= p && p <= at+infoInterval }), at)
		}
	})
}

func TestEachGaugePointKeepsItsOwnExemplars(t *testing.T) {
	request, metrics := otlpRequest()
	m := metrics.AppendEmpty()
	m.SetName("m")
	m.SetUnit("1")
	m.SetEmptyGauge()
	for i := range int64(3) {
		point := addOne(m.Gauge().DataPoints(), time.UnixMilli(5+i))
		point.Exemplars().AppendEmpty() // it has no value
		if i != 1 {
			point.Exemplars().AppendEmpty().SetIntValue(i)
		}
	}
	w, err := DecodeOTLP(source, marshalOTLP(t, request))
	require.NoError(t, err)
	require.Equal(t, 3, w.Rejected)
	const set = `{__name__="m_ratio", instance="c1", job="cart"}`
	require.Equal(t, []string{set + " 5 0 {}", set + " 7 2 {}"}, rowsOf(t, w, series.Exemplars))
}

func TestALongHelpTextCostsALargeBatchOneRow(t *testing.T) {
	request, metrics := otlpRequest()
	m := metrics.AppendEmpty()
	m.SetName("m")
	m.SetDescription(strings.Repeat("x", 1<<20))
	m.SetEmptyGauge()
	for i := range int64(10_000) {
		addOne(m.Gauge().DataPoints(), otlpNow).Attributes().PutInt("i", i)
	}
	w, err := decodeOTLP(t, request, nil)
	require.NoError(t, err)
	require.Equal(t, 1, w.Rejected)
	require.Greater(t, w.Rows, 10_000)
}

func TestDecodingOTLPAllocatesLittleMoreThanItPaysFor(t *testing.T) {
	long := strings.Repeat("\x01", 4<<20)
	array := func(to pcommon.Map, key string) { to.PutEmptySlice(key).AppendEmpty().SetStr(long) }
	for name, change := range map[string]func(pcommon.Map, pmetric.Metric, pmetric.NumberDataPoint){
		"an attribute": func(_ pcommon.Map, _ pmetric.Metric, p pmetric.NumberDataPoint) { array(p.Attributes(), "a") },
		"a resource":   func(r pcommon.Map, _ pmetric.Metric, _ pmetric.NumberDataPoint) { array(r, "a") },
		"a job":        func(r pcommon.Map, _ pmetric.Metric, _ pmetric.NumberDataPoint) { array(r, "service.name") },
		"a promoted attribute": func(r pcommon.Map, _ pmetric.Metric, _ pmetric.NumberDataPoint) {
			array(r, "a")
			r.PutStr(signal.PromotionKey, "a")
		},
		"what to promote": func(r pcommon.Map, _ pmetric.Metric, _ pmetric.NumberDataPoint) { array(r, signal.PromotionKey) },
		"a name": func(_ pcommon.Map, m pmetric.Metric, _ pmetric.NumberDataPoint) {
			m.SetName(strings.Repeat("a.", 2<<20))
		},
		"an exemplar": func(_ pcommon.Map, _ pmetric.Metric, p pmetric.NumberDataPoint) {
			e := p.Exemplars().AppendEmpty()
			e.SetIntValue(1)
			array(e.FilteredAttributes(), "a")
		},
	} {
		request := pmetric.NewMetrics()
		resource, metrics := addShop(request)
		point := addDelta(metrics, 1)
		change(resource, metrics.At(0), point)
		body := marshalOTLP(t, request)
		var paid int64
		src := source
		src.Memory = func(bytes int64) error {
			paid += bytes
			return nil
		}
		var before, after runtime.MemStats
		runtime.ReadMemStats(&before)
		_, err := DecodeOTLP(src, body)
		runtime.ReadMemStats(&after)
		require.NoError(t, err)
		require.Less(t, int64(after.TotalAlloc-before.TotalAlloc), 2*paid, name)
	}
}

func BenchmarkOTLP(b *testing.B) {
	request, metrics := otlpRequest()
	for i := range 100 {
		m := metrics.AppendEmpty()
		m.SetName(fmt.Sprint("http.server.thing", i))
		m.SetUnit("s")
		m.SetEmptyGauge()
		for j := range int64(20) {
			attributes := addOne(m.Gauge().DataPoints(), otlpNow).Attributes()
			attributes.PutInt("http.status", j)
			attributes.PutStr("http.route", "/cart/items")
		}
	}
	body := marshalOTLP(b, request)
	for b.Loop() {
		_, err := DecodeOTLP(source, body)
		require.NoError(b, err)
	}
}
