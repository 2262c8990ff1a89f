package node_test

import (
	"encoding/json"
	"fmt"
	"math"
	"math/rand/v2"
	"net/http"
	"strconv"
	"time"

	"github.com/klauspost/compress/s2"
	"github.com/prometheus/prometheus/model/histogram"
	"github.com/prometheus/prometheus/model/value"
	"github.com/prometheus/prometheus/prompb"
	"github.com/stretchr/testify/require"
	"go.opentelemetry.io/collector/pdata/pcommon"
	"go.opentelemetry.io/collector/pdata/plog"
	"go.opentelemetry.io/collector/pdata/pmetric"
	"go.opentelemetry.io/collector/pdata/ptrace"

	"pail/internal/api"
)

const oddSpan = 40 * time.Minute

// oddRows draws writes with everything that an export could lose.
type oddRows struct {
	*rand.Rand
	t     require.TestingT
	start time.Time
}

// oddWrite is one request, which can be sent again.
type oddWrite struct {
	path, contentType, key string
	body                   []byte
}

func (w oddWrite) send(r *rig) {
	r.header = http.Header{"Idempotency-Key": {w.key}}
	r.must(http.MethodPost, w.path, w.contentType, w.body)
	r.header = nil
}

func oneOf[T any](o oddRows, choices ...T) T { return choices[o.IntN(len(choices))] }

// time is often that of other rows, and often a whole millisecond.
func (o oddRows) time() time.Time {
	grain := oneOf(o, 1, time.Millisecond, 10*time.Minute)
	return o.start.Add(time.Duration(o.Int64N(int64(oddSpan))).Truncate(grain) + oneOf[time.Duration](o, 0, 7))
}

func (o oddRows) stamp() pcommon.Timestamp { return pcommon.NewTimestampFromTime(o.time()) }

func (o oddRows) text() string {
	return oneOf(o, "", "same", "same", "level=error took=3", "two\nlines \"<quoted>\"\r", "太郎", "bytes \xff\xfe", `{"pailExportEnd":{}}`, fmt.Sprint("n=", o.IntN(50)))
}

func (o oddRows) number() float64 {
	return oneOf(o, float64(o.IntN(1000)), o.NormFloat64(), 1e300, 5e-324, math.Copysign(0, -1), math.Inf(-1), math.NaN(), math.Float64frombits(value.StaleNaN))
}

func (o oddRows) service() string { return serviceOf(o.IntN(3)) }

func (o oddRows) protobuf(path string, body []byte, err error) oddWrite {
	require.NoError(o.t, err)
	return oddWrite{path, api.Protobuf, oneOf(o, "", strconv.Itoa(o.Int())), body}
}

func (o oddRows) writes() []oddWrite {
	return []oddWrite{o.push(), o.logs(), o.remoteWrite(), o.otlpMetrics(), o.spans()}
}

func (o oddRows) push() oddWrite {
	var streams []any
	for range 1 + o.IntN(4) {
		var values []any
		for range o.IntN(20) {
			line := []any{strconv.FormatInt(o.time().UnixNano(), 10), o.text(), map[string]string{oneOf(o, "user", "pod", "größe", "名前"): o.text()}}
			for range oneOf(o, 1, 1, 2, 40) {
				values = append(values, line)
			}
		}
		streams = append(streams, map[string]any{"stream": map[string]string{"service_name": o.service(), oneOf(o, "pod", "部署"): "web", oneOf(o, "zone", "地域"): oneOf(o, "web", "east")}, "values": values})
	}
	body, err := json.Marshal(map[string]any{"streams": streams})
	require.NoError(o.t, err)
	return oddWrite{loki + "push", api.JSON, oneOf(o, "", strconv.Itoa(o.Int())), body}
}

func (o oddRows) logs() oddWrite {
	all := plog.NewLogs()
	resource := all.ResourceLogs().AppendEmpty()
	resource.Resource().Attributes().PutStr("service.name", o.service())
	resource.Resource().Attributes().PutStr("host.name", o.text())
	records := resource.ScopeLogs().AppendEmpty().LogRecords()
	for range 1 + o.IntN(40) {
		record := records.AppendEmpty()
		record.SetTimestamp(o.stamp())
		record.SetSeverityNumber(plog.SeverityNumber(o.IntN(20)))
		record.SetTraceID(traceID(o.IntN(5)))
		record.Body().SetStr(o.text())
		record.Attributes().PutStr(oneOf(o, "x.y", "x_y", "service_name"), o.text())
		record.Attributes().PutStr("名前", oneOf(o, "", "太郎")) // with bytes that are not UTF-8 it would gain a second name for those
		record.Attributes().PutEmptyMap("x").PutInt("y", 1)
		if o.IntN(3) == 0 {
			record.CopyTo(records.AppendEmpty())
		}
	}
	body, err := new(plog.ProtoMarshaler).MarshalLogs(all)
	return o.protobuf("/v1/logs", body, err)
}

func (o oddRows) remoteWrite() oddWrite {
	request := prompb.WriteRequest{Metadata: []prompb.MetricMetadata{{MetricFamilyName: "level", Type: prompb.MetricMetadata_GAUGE, Help: oneOf(o, "one", "two"), Unit: "m"}}}
	for range 2 + o.IntN(12) {
		name := oneOf(o, "level", "level", "spread")
		s := prompb.TimeSeries{Labels: []prompb.Label{
			{Name: "__name__", Value: name}, {Name: "job", Value: o.service()}, {Name: "pod", Value: oneOf(o, "a", "ü\"\n")},
			{Name: oneOf(o, "__replica__", "prometheus_replica"), Value: oneOf(o, "", "0", "1")},
		}}
		for range 1 + o.IntN(30) {
			at, count := o.time().UnixMilli(), float64(o.IntN(9))
			if name == "level" {
				s.Samples = append(s.Samples, prompb.Sample{Timestamp: at, Value: o.number()})
				continue
			}
			h := &histogram.FloatHistogram{
				CounterResetHint: oneOf(o, histogram.UnknownCounterReset, histogram.CounterReset, histogram.GaugeType), Count: count + 1, Sum: o.number(),
				PositiveSpans: []histogram.Span{{Offset: 1, Length: 2}}, PositiveBuckets: []float64{count, 0}, ZeroThreshold: 0.001, ZeroCount: 1,
			}
			if o.IntN(4) == 0 {
				h.Schema, h.CustomValues, h.ZeroThreshold, h.ZeroCount, h.Count = histogram.CustomBucketsSchema, []float64{1, 2.5}, 0, 0, count
			}
			s.Histograms = append(s.Histograms, prompb.FromFloatHistogram(at, h))
		}
		s.Exemplars = []prompb.Exemplar{{Labels: []prompb.Label{{Name: "trace_id", Value: traceID(o.IntN(5)).String()}}, Value: o.Float64(), Timestamp: o.time().UnixMilli()}}
		request.Timeseries = append(request.Timeseries, s)
	}
	body, err := request.Marshal()
	return o.protobuf(prom+"write", s2.EncodeSnappy(nil, body), err)
}

// otlpMetrics has senders that collide, and deltas of one interval whose points agree in some parts.
func (o oddRows) otlpMetrics() oddWrite {
	all := pmetric.NewMetrics()
	resource := all.ResourceMetrics().AppendEmpty()
	resource.Resource().Attributes().PutStr("service.name", o.service())
	resource.Resource().Attributes().PutStr("service.instance.id", "one")
	resource.Resource().Attributes().PutInt("process.pid", o.Int64N(2))
	scope := resource.ScopeMetrics().AppendEmpty()
	scope.Scope().SetName(oneOf(o, "http", "db"))
	named := func(name string) pmetric.Metric {
		m := scope.Metrics().AppendEmpty()
		m.SetName(name)
		m.SetDescription("of " + name)
		return m
	}
	total, delta := named("total").SetEmptySum(), named("delta").SetEmptySum()
	total.SetAggregationTemporality(pmetric.AggregationTemporalityCumulative)
	delta.SetAggregationTemporality(pmetric.AggregationTemporalityDelta)
	classic, native := named("classic").SetEmptyHistogram(), named("native").SetEmptyExponentialHistogram()
	classic.SetAggregationTemporality(pmetric.AggregationTemporalityDelta)
	native.SetAggregationTemporality(pmetric.AggregationTemporalityDelta)
	for range 1 + o.IntN(20) {
		end := o.stamp()
		span := func(p interface {
			SetStartTimestamp(pcommon.Timestamp)
			SetTimestamp(pcommon.Timestamp)
		}) {
			p.SetStartTimestamp(end - pcommon.Timestamp(time.Minute))
			p.SetTimestamp(end)
		}
		p := delta.DataPoints().AppendEmpty()
		span(p)
		p.SetIntValue(o.Int64N(5))
		p = total.DataPoints().AppendEmpty()
		p.SetStartTimestamp(pcommon.NewTimestampFromTime(o.start.Add(-time.Hour)))
		p.SetTimestamp(end)
		p.SetIntValue(int64(end.AsTime().Sub(o.start) / time.Second))
		buckets := classic.DataPoints().AppendEmpty()
		span(buckets)
		buckets.SetCount(1)
		buckets.SetSum(float64(o.IntN(4)))
		buckets.ExplicitBounds().FromRaw([]float64{5})
		buckets.BucketCounts().FromRaw([]uint64{1, 0})
		exponential := native.DataPoints().AppendEmpty()
		span(exponential)
		exponential.SetCount(1)
		exponential.SetSum(1.5)
		exponential.SetMax(o.Float64())
		exponential.Positive().BucketCounts().FromRaw([]uint64{1})
	}
	body, err := new(pmetric.ProtoMarshaler).MarshalMetrics(all)
	return o.protobuf("/v1/metrics", body, err)
}

func (o oddRows) spans() oddWrite {
	all := ptrace.NewTraces()
	for range 1 + o.IntN(3) {
		resource := all.ResourceSpans().AppendEmpty()
		resource.Resource().Attributes().PutStr("service.name", o.service())
		resource.SetSchemaUrl(oneOf(o, "", "https://example.com/1"))
		scope := resource.ScopeSpans().AppendEmpty()
		scope.Scope().SetName(oneOf(o, "", "http"))
		for range 1 + o.IntN(25) {
			s := scope.Spans().AppendEmpty()
			s.SetTraceID(traceID(o.IntN(oddTraces)))
			s.SetSpanID(span{n: o.IntN(6)}.id())
			s.SetParentSpanID(oneOf(o, pcommon.SpanID{}, span{n: 0}.id()))
			s.SetName(o.text())
			s.SetKind(ptrace.SpanKind(o.IntN(6)))
			s.SetStartTimestamp(o.stamp())
			s.SetEndTimestamp(s.StartTimestamp() + pcommon.Timestamp(o.IntN(1e9)))
			s.Status().SetCode(ptrace.StatusCode(o.IntN(3)))
			s.SetFlags(o.Uint32())
			s.TraceState().FromRaw(oneOf(o, "", "a=b"))
			s.Attributes().PutDouble("number", o.number())
			s.Attributes().PutInt("whole", o.Int64())
			s.Attributes().PutEmptyBytes("bytes").FromRaw([]byte(o.text()))
			s.Attributes().PutEmptyMap("map").PutEmptySlice("list").AppendEmpty()
			event := s.Events().AppendEmpty()
			event.SetName(o.text())
			event.SetTimestamp(o.stamp())
			link := s.Links().AppendEmpty()
			link.SetTraceID(traceID(o.IntN(oddTraces)))
			link.SetSpanID(span{n: 1}.id())
			link.Attributes().PutBool("sure", o.IntN(2) == 0)
		}
	}
	body, err := new(ptrace.ProtoMarshaler).MarshalTraces(all)
	return o.protobuf("/v1/traces", body, err)
}

const oddTraces = 12

// answers returns what users see of all the rows, by the routes that are no export.
func (o oddRows) answers(r *rig) map[string]string {
	all := map[string]string{}
	ask := func(path string, params ...string) {
		params = append(params, timeParam("start", o.start.Add(-time.Minute)), timeParam("end", o.start.Add(oddSpan+time.Minute)))
		status, reply := r.send(http.MethodGet, path+"?"+form(params...), "", nil)
		var decoded struct{ Data, Trace any } // a warning that two values were sent is not exported
		if status != http.StatusNotFound {
			require.Equal(r, http.StatusOK, status, "%s", reply)
			require.NoError(r, json.Unmarshal(reply, &decoded))
		}
		if inner, ok := decoded.Data.(map[string]any); ok {
			delete(inner, "stats")
			if inner["resultType"] == "streams" {
				inner["result"] = lineByLine(inner["result"].([]any))
			}
		}
		all[fmt.Sprint(path, params[:len(params)-2])] = sortedJSON(decoded.Data) + sortedJSON(decoded.Trace)
	}
	for _, query := range []string{
		`{job=~".+"}`, `count_over_time(level[3m])`, `level{__replica__="1"}`, `increase(spread[10m])`, `increase(total[10m])`, `total{otel_scope_name="db"}`,
		`increase(delta[5m])`, `increase(classic_count[5m])`, `rate(classic_bucket[7m])`, `increase(native[5m])`,
	} {
		ask(prom+"query_range", "query="+query, "step=47")
	}
	ask(prom+"query_exemplars", "query=level")
	ask(prom + "metadata")
	ask(loki+"query_range", "query={}", "limit=100000")
	ask(loki+"query_range", `query=sum by (detected_level) (count_over_time({} | 名前="太郎" [5m]))`, "step=300")
	ask(loki+"series", "match[]={}")
	for trace := range oddTraces {
		ask("/tempo/api/v2/traces/" + traceID(trace).String())
	}
	return all
}

// lineByLine gives each line its labels, since the order of ties decides where an answer begins a stream again.
func lineByLine(streams []any) (lines []any) {
	for _, s := range streams {
		for _, line := range s.(map[string]any)["values"].([]any) {
			lines = append(lines, []any{s.(map[string]any)["stream"], line})
		}
	}
	return lines
}
