//go:build interop

package interop

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/prometheus/prometheus/prompb"
	writev2 "github.com/prometheus/prometheus/prompb/io/prometheus/write/v2"
	"go.opentelemetry.io/collector/pdata/pcommon"
	"go.opentelemetry.io/collector/pdata/plog"
	"go.opentelemetry.io/collector/pdata/pmetric"
	"go.opentelemetry.io/collector/pdata/ptrace"
	"google.golang.org/protobuf/encoding/protowire"
)

// The names, values and lines that a decoder has to decide about.
var (
	drawnNames = []string{
		"user", "a.b", "a_b", "1st", "flags", "flags_2", "trace_id", "scope_name", "level", "levelname", "severity_text", "severity_number",
		"job", "instance", "exported_job", "le", "quantile", "名前", "住所", "имя", "код", "café", "__", "名.前", "名_前",
	}
	drawnValues = []string{"a", "b", "17", "", "drawn", "error", "SEVERE", "FINE", "INFO+2", "W", `q"\`, "太郎\n", "caf\xe9", "caf\xe8"}
	drawnLines  = []string{
		"paid", "paid", "", "a secret", "caf\xe9", "\xff\xfe", "SEVERE: no info", "level=warn", "level=FINEST an error",
		`{"level":"SEVERE","msg":"no info"}`, `{"levelname":"WARNING"}`, `{"level":"Verbose"}`,
	}
)

// drawnRequest is a write before it is compressed.
type drawnRequest struct {
	path, contentType, key string
	body                   []byte
	// service is that of gRPC, if the body can be sent there too.
	service string
	// singly has the body's lines one to a push, as a shipper may send them again.
	singly []drawnRequest
}

// drawer draws requests of every protocol. Their rows lie near a time, but for some lines.
type drawer struct {
	*rand.Rand
	at time.Time
	// keyed says that the request has an Idempotency-Key, and so may have lines without a time.
	keyed bool
}

func oneOf[T any](d *drawer, choices ...T) T { return choices[d.IntN(len(choices))] }

func (d *drawer) several() int { return 1 + d.IntN(3) }

func (d *drawer) near() time.Time {
	return d.at.Add(oneOf[time.Duration](d, 0, 0, 1, 7, time.Millisecond))
}

// lineTime may also be ahead of the clock, lack a digit, or be absent.
func (d *drawer) lineTime() int64 {
	switch n := d.IntN(12); {
	case n == 0:
		return d.near().Add(2 * time.Hour).UnixNano()
	case n == 1:
		return d.at.Truncate(10*time.Minute).UnixNano() / 10
	case n < 6 && d.keyed:
		return 0
	}
	return d.near().UnixNano()
}

func (d *drawer) pairs() (pairs [][2]string) {
	for _, i := range d.Perm(len(drawnNames))[:d.IntN(4)] {
		pairs = append(pairs, [2]string{drawnNames[i], oneOf(d, drawnValues...)})
	}
	return pairs
}

func (d *drawer) fill(attributes pcommon.Map, depth int) {
	for _, pair := range d.pairs() {
		d.setValue(attributes.PutEmpty(pair[0]), pair[1], depth)
	}
}

func (d *drawer) setValue(v pcommon.Value, text string, depth int) {
	switch n := d.IntN(16); {
	case n == 0 && depth < 2:
		d.fill(v.SetEmptyMap(), depth+1)
	case n == 1:
		v.SetEmptySlice().AppendEmpty().SetStr(text)
	case n == 2:
		v.SetEmptyBytes().FromRaw([]byte(text))
	case n == 3:
		v.SetInt(7)
	default:
		v.SetStr(text)
	}
}

func (d *drawer) resource(r pcommon.Resource) {
	d.fill(r.Attributes(), 0)
	r.Attributes().PutStr("service.name", "drawn")
	if id := oneOf(d, "", "1", "2"); id != "" {
		r.Attributes().PutStr("service.instance.id", id)
	}
	if d.IntN(4) == 0 {
		r.Attributes().PutStr("pail.labels", "user,job,имя")
	}
}

func (d *drawer) scope(s pcommon.InstrumentationScope) {
	s.SetName(oneOf(d, "", "A", "caf\xe9"))
	d.fill(s.Attributes(), 0)
}

// otlp encodes a request in one of its two ways.
func otlp[T any](d *drawer, signal, service string, data T, asProtobuf, asJSON func(T) ([]byte, error)) drawnRequest {
	r := drawnRequest{path: "/v1/" + signal, contentType: "application/json"}
	encode := asJSON
	if d.IntN(2) == 0 {
		r.contentType = "application/x-protobuf"
		r.service = "/opentelemetry.proto.collector." + service + "/Export"
		encode = asProtobuf
	}
	r.body, _ = encode(data) // all that is drawn can be encoded
	return r
}

func (d *drawer) otlpLogs() drawnRequest {
	data := plog.NewLogs()
	for range d.several() {
		resource := data.ResourceLogs().AppendEmpty()
		d.resource(resource.Resource())
		scope := resource.ScopeLogs().AppendEmpty()
		d.scope(scope.Scope())
		for range 2 * d.several() {
			record := scope.LogRecords().AppendEmpty()
			record.SetTimestamp(pcommon.Timestamp(d.lineTime()))
			record.SetSeverityText(oneOf(d, "", "", "Warn", "SEVERE", "\xe9"))
			record.SetSeverityNumber(oneOf[plog.SeverityNumber](d, 0, 0, 9, 17))
			record.SetFlags(oneOf[plog.LogRecordFlags](d, 0, 1))
			d.setValue(record.Body(), oneOf(d, drawnLines...), 0)
			d.fill(record.Attributes(), 0)
		}
	}
	return otlp(d, "logs", "logs.v1.LogsService", data, new(plog.ProtoMarshaler).MarshalLogs, new(plog.JSONMarshaler).MarshalLogs)
}

func (d *drawer) otlpTraces() drawnRequest {
	data := ptrace.NewTraces()
	resource := data.ResourceSpans().AppendEmpty()
	d.resource(resource.Resource())
	scope := resource.ScopeSpans().AppendEmpty()
	d.scope(scope.Scope())
	for range d.several() {
		span := scope.Spans().AppendEmpty()
		span.SetTraceID(pcommon.TraceID{15: byte(d.several())})
		span.SetSpanID(pcommon.SpanID{7: byte(1 + d.IntN(50))})
		span.SetName(oneOf(d, drawnValues...))
		span.SetStartTimestamp(pcommon.NewTimestampFromTime(d.near()))
		span.SetEndTimestamp(pcommon.NewTimestampFromTime(d.at.Add(time.Second)))
		span.Status().SetMessage(oneOf(d, drawnValues...))
		d.fill(span.Attributes(), 0)
		d.fill(span.Events().AppendEmpty().Attributes(), 0)
	}
	return otlp(d, "traces", "trace.v1.TraceService", data, new(ptrace.ProtoMarshaler).MarshalTraces, new(ptrace.JSONMarshaler).MarshalTraces)
}

func (d *drawer) otlpMetrics() drawnRequest {
	data := pmetric.NewMetrics()
	resource := data.ResourceMetrics().AppendEmpty()
	d.resource(resource.Resource())
	scope := resource.ScopeMetrics().AppendEmpty()
	d.scope(scope.Scope())
	for range 2 * d.several() {
		p := d.point(scope.Metrics().AppendEmpty())
		p.SetStartTimestamp(pcommon.NewTimestampFromTime(d.at.Add(-time.Second)))
		p.SetTimestamp(pcommon.NewTimestampFromTime(d.at))
		p.Attributes().PutStr(oneOf(d, "job", "instance", "le", "quantile", "user"), oneOf(d, "drawn", "1", "invoices"))
		if d.IntN(3) == 0 {
			d.fill(p.Attributes(), 0)
		}
	}
	return otlp(d, "metrics", "metrics.v1.MetricsService", data, new(pmetric.ProtoMarshaler).MarshalMetrics, new(pmetric.JSONMarshaler).MarshalMetrics)
}

type drawnPoint interface {
	Attributes() pcommon.Map
	SetStartTimestamp(pcommon.Timestamp)
	SetTimestamp(pcommon.Timestamp)
}

// point gives a metric a kind, and one point of it.
func (d *drawer) point(m pmetric.Metric) drawnPoint {
	kind := oneOf(d, "gauge", "sum", "histogram", "exponential", "summary")
	temporality := oneOf(d, pmetric.AggregationTemporalityDelta, pmetric.AggregationTemporalityCumulative)
	m.SetName(fmt.Sprint("drawn.", kind, ".", temporality))
	n := uint64(d.several())
	switch kind {
	case "gauge":
		p := m.SetEmptyGauge().DataPoints().AppendEmpty()
		p.SetIntValue(int64(n))
		return p
	case "sum":
		m.SetEmptySum().SetAggregationTemporality(temporality)
		m.Sum().SetIsMonotonic(true)
		p := m.Sum().DataPoints().AppendEmpty()
		p.SetIntValue(int64(n))
		return p
	case "histogram":
		m.SetEmptyHistogram().SetAggregationTemporality(temporality)
		p := m.Histogram().DataPoints().AppendEmpty()
		p.SetCount(n + uint64(d.IntN(2)))
		p.ExplicitBounds().Append(1)
		p.BucketCounts().Append(n, 1)
		return p
	case "exponential":
		m.SetEmptyExponentialHistogram().SetAggregationTemporality(temporality)
		p := m.ExponentialHistogram().DataPoints().AppendEmpty()
		p.SetCount(n)
		p.Positive().BucketCounts().Append(n)
		return p
	}
	p := m.SetEmptySummary().DataPoints().AppendEmpty()
	p.SetCount(n)
	p.QuantileValues().AppendEmpty().SetQuantile(0.5)
	return p
}

type drawnEntry struct {
	nanos    int64
	line     string
	metadata [][2]string
}

func (d *drawer) lokiPush() drawnRequest {
	encode := oneOf(d, pushInJSON, pushInProtobuf)
	stream := append(d.pairs(), [2]string{"service_name", "drawn"})
	entries := make([]drawnEntry, 2*d.several())
	for i := range entries {
		entries[i] = drawnEntry{d.lineTime(), oneOf(d, drawnLines...), d.pairs()}
	}
	r := encode(stream, entries)
	for _, e := range entries {
		// Only these are known again in another push.
		if isFine := e.nanos%int64(time.Millisecond) != 0; isFine && !d.keyed && e.nanos < time.Now().UnixNano() {
			r.singly = append(r.singly, encode(stream, []drawnEntry{e}))
		}
	}
	return r
}

// quoted is a JSON string that keeps the bytes which are not UTF-8.
func quoted(text string) string {
	return `"` + strings.NewReplacer(`"`, `\"`, `\`, `\\`, "\n", `\n`).Replace(text) + `"`
}

func joined(pairs [][2]string, quote func(string) string, between string) string {
	var members []string
	for _, pair := range pairs {
		members = append(members, quote(pair[0])+between+quote(pair[1]))
	}
	return "{" + strings.Join(members, ",") + "}"
}

func pushInJSON(stream [][2]string, entries []drawnEntry) drawnRequest {
	var values []string
	for _, e := range entries {
		values = append(values, fmt.Sprintf(`["%d",%s,%s]`, e.nanos, quoted(e.line), joined(e.metadata, quoted, ":")))
	}
	body := fmt.Appendf(nil, `{"streams":[{"stream":%s,"values":[%s]}]}`, joined(stream, quoted, ":"), strings.Join(values, ","))
	return drawnRequest{path: "/loki/api/v1/push", contentType: "application/json", body: body}
}

func bytesField[T string | []byte](number protowire.Number, content T) []byte {
	return protowire.AppendBytes(protowire.AppendTag(nil, number, protowire.BytesType), []byte(content))
}

func numberField(number protowire.Number, n int64) []byte {
	return protowire.AppendVarint(protowire.AppendTag(nil, number, protowire.VarintType), uint64(n))
}

func pushInProtobuf(stream [][2]string, entries []drawnEntry) drawnRequest {
	message := bytesField(1, joined(stream, strconv.Quote, "="))
	for _, e := range entries {
		entry := slices.Concat(bytesField(1, slices.Concat(numberField(1, e.nanos/1e9), numberField(2, e.nanos%1e9))), bytesField(2, e.line))
		for _, pair := range e.metadata {
			entry = append(entry, bytesField(3, slices.Concat(bytesField(1, pair[0]), bytesField(2, pair[1])))...)
		}
		message = append(message, bytesField(2, entry)...)
	}
	return drawnRequest{path: "/loki/api/v1/push", contentType: "application/x-protobuf", body: bytesField(1, message)}
}

func (d *drawer) remoteWrite() drawnRequest {
	var first prompb.WriteRequest
	second := writev2.Request{Symbols: []string{""}}
	for range d.several() {
		value := float64(d.several())
		old := prompb.TimeSeries{Samples: []prompb.Sample{{Timestamp: d.at.UnixMilli(), Value: value}}}
		numbered := writev2.TimeSeries{Samples: []writev2.Sample{{Timestamp: d.at.UnixMilli(), Value: value}}}
		for _, pair := range append(d.pairs(), [2]string{"__name__", "drawn_scraped"}) {
			old.Labels = append(old.Labels, prompb.Label{Name: pair[0], Value: pair[1]})
			numbered.LabelsRefs = append(numbered.LabelsRefs, uint32(len(second.Symbols)), uint32(len(second.Symbols)+1))
			second.Symbols = append(second.Symbols, pair[:]...)
		}
		first.Timeseries = append(first.Timeseries, old)
		second.Timeseries = append(second.Timeseries, numbered)
	}
	r := drawnRequest{path: "/api/v1/write", contentType: "application/x-protobuf"}
	r.body, _ = first.Marshal() // all that is drawn can be encoded
	if d.IntN(2) == 0 {
		r.contentType += ";proto=io.prometheus.write.v2.Request"
		r.body, _ = second.Marshal()
	}
	return r
}

// drawRequests returns some of each protocol, for each of the seconds before a time.
func drawRequests(random *rand.Rand, end time.Time, seconds int) (requests []drawnRequest) {
	d := &drawer{Rand: random}
	for i := range seconds {
		d.at = end.Add(-time.Duration(i) * time.Second)
		for _, draw := range []func() drawnRequest{d.otlpLogs, d.otlpTraces, d.otlpMetrics, d.lokiPush, d.remoteWrite} {
			d.keyed = d.IntN(3) == 0
			r := draw()
			if d.keyed {
				r.key = fmt.Sprint("key-", len(requests))
			}
			requests = append(requests, r)
		}
	}
	return requests
}
