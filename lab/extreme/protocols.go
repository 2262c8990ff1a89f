package extreme

import (
	"fmt"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/prometheus/prometheus/prompb"
	"go.opentelemetry.io/collector/pdata/pcommon"
	"go.opentelemetry.io/collector/pdata/pmetric"
	"google.golang.org/protobuf/encoding/protowire"
)

const (
	protobufType = "application/x-protobuf"
	jsonType     = "application/json"
)

// AnyWrite returns a write of any shape, in any protocol that takes its signal.
// Its samples may have become histograms, and may have exemplars.
func (h Hostile) AnyWrite(now time.Time) (Request, error) {
	shape := Shapes[h.IntN(len(Shapes))]
	w := Write{Shape: shape.Name, Bytes: 4096 * h.Size(2000), Serial: h.IntN(hostileSerials), Base: now}
	l := w.layout()
	switch shape.Signal + " " + h.Pick("own", "other", "OTLP", "JSON") {
	case "metrics other":
		body, err := l.remoteWrite1(h.buckets(l))
		return Request{"/api/v1/write", protobufType, true, body}, err
	case "metrics OTLP":
		body, err := new(pmetric.ProtoMarshaler).MarshalMetrics(l.otlpMetrics(h.buckets(l)))
		return Request{"/v1/metrics", protobufType, false, body}, err
	case "metrics JSON":
		body, err := new(pmetric.JSONMarshaler).MarshalMetrics(l.otlpMetrics(h.buckets(l)))
		return Request{"/v1/metrics", jsonType, false, body}, err
	case "logs other":
		return Request{"/loki/api/v1/push", protobufType, true, l.lokiProtobuf()}, nil
	case "logs OTLP":
		return Request{"/v1/logs", protobufType, false, l.otlp(dotted, logRecord)}, nil
	case "logs JSON":
		return Request{"/v1/logs", jsonType, false, l.otlpJSON("Logs", "logRecords", dotted, logRecordJSON)}, nil
	case "traces JSON":
		return Request{"/v1/traces", jsonType, false, l.otlpJSON("Spans", "spans", slices.Clone, l.spanJSON)}, nil
	}
	return w.Request()
}

// buckets draws how many buckets each sample of a write has. With none it is a number.
func (h Hostile) buckets(l layout) int {
	if h.IntN(2) == 0 {
		return 0
	}
	return h.Size(min(l.Bytes/l.rows, 100_000))
}

func (l layout) remoteWrite1(buckets int) ([]byte, error) {
	var request prompb.WriteRequest
	deltas := make([]int64, max(buckets, 1))
	deltas[0] = 1
	for r, newSeries := range l.all() {
		if newSeries {
			var labels []prompb.Label
			for _, p := range r.labels {
				labels = append(labels, prompb.Label{Name: p.name, Value: p.value})
			}
			exemplar := prompb.Exemplar{Labels: []prompb.Label{{Name: "trace_id", Value: strconv.Itoa(r.index)}}, Timestamp: r.time}
			request.Timeseries = append(request.Timeseries, prompb.TimeSeries{Labels: labels, Exemplars: []prompb.Exemplar{exemplar}})
			request.Metadata = append(request.Metadata, prompb.MetricMetadata{MetricFamilyName: r.labels[0].value, Help: strconv.Itoa(r.index)})
		}
		series := &request.Timeseries[len(request.Timeseries)-1]
		if buckets == 0 {
			series.Samples = append(series.Samples, prompb.Sample{Timestamp: r.time, Value: r.value})
			continue
		}
		series.Histograms = append(series.Histograms, prompb.Histogram{
			Timestamp:      r.time,
			Count:          &prompb.Histogram_CountInt{CountInt: uint64(buckets)},
			Schema:         8,
			PositiveSpans:  []prompb.BucketSpan{{Offset: int32(r.index % 1000), Length: uint32(buckets)}},
			PositiveDeltas: deltas,
		})
	}
	return request.Marshal()
}

// otlpMetrics makes an odd number of buckets a classic histogram, and an even number an exponential one.
func (l layout) otlpMetrics(buckets int) pmetric.Metrics {
	all := pmetric.NewMetrics()
	counts := slices.Repeat([]uint64{1}, buckets)
	bounds := make([]float64, max(buckets-1, 0))
	for i := range bounds {
		bounds[i] = float64(i)
	}
	var metric pmetric.Metric
	for r, newSeries := range l.all() {
		if newSeries {
			resource := all.ResourceMetrics().AppendEmpty()
			resource.Resource().Attributes().PutStr("service.name", r.labels[1].value)
			metric = resource.ScopeMetrics().AppendEmpty().Metrics().AppendEmpty()
			metric.SetName(r.labels[0].value)
		}
		p := addPoint(metric, newSeries, counts, bounds)
		p.SetTimestamp(pcommon.Timestamp(r.time * 1e6))
		for _, label := range r.labels[2:] {
			p.Attributes().PutStr(label.name, label.value)
		}
	}
	return all
}

type point interface {
	SetTimestamp(pcommon.Timestamp)
	Attributes() pcommon.Map
}

func addPoint(metric pmetric.Metric, first bool, counts []uint64, bounds []float64) point {
	switch {
	case len(counts) == 0:
		if first {
			metric.SetEmptyGauge()
		}
		p := metric.Gauge().DataPoints().AppendEmpty()
		p.SetIntValue(1)
		return p
	case len(counts)%2 == 1:
		if first {
			metric.SetEmptyHistogram().SetAggregationTemporality(pmetric.AggregationTemporalityCumulative)
		}
		p := metric.Histogram().DataPoints().AppendEmpty()
		p.SetCount(uint64(len(counts)))
		p.BucketCounts().FromRaw(counts)
		p.ExplicitBounds().FromRaw(bounds)
		return p
	}
	if first {
		metric.SetEmptyExponentialHistogram().SetAggregationTemporality(pmetric.AggregationTemporalityCumulative)
	}
	p := metric.ExponentialHistogram().DataPoints().AppendEmpty()
	p.SetCount(uint64(len(counts)))
	p.SetScale(8)
	p.Positive().BucketCounts().FromRaw(counts)
	return p
}

// The numbers of the fields of a Loki push.
const (
	pushStreams   = 1
	streamLabels  = 1
	streamEntries = 2
	entryTime     = 1
	entryLine     = 2
	entryMetadata = 3
	timeSeconds   = 1
	timeNanos     = 2
	pairName      = 1
	pairValue     = 2
)

func (l layout) lokiProtobuf() (body []byte) {
	var stream []byte
	for r, newStream := range l.all() {
		if newStream && r.index > 0 {
			body = appendField(body, pushStreams, stream)
		}
		if newStream {
			var labels []string
			for _, p := range r.labels {
				labels = append(labels, p.name+`="`+p.value+`"`)
			}
			stream = appendField(stream[:0], streamLabels, []byte("{"+strings.Join(labels, ",")+"}"))
		}
		at := appendNumber(appendNumber(nil, timeSeconds, r.time/1e9), timeNanos, r.time%1e9)
		entry := appendField(appendField(nil, entryTime, at), entryLine, []byte(r.text))
		for _, p := range r.attributes {
			both := appendField(appendField(nil, pairName, []byte(p.name)), pairValue, []byte(p.value))
			entry = appendField(entry, entryMetadata, both)
		}
		stream = appendField(stream, streamEntries, entry)
	}
	return appendField(body, pushStreams, stream)
}

func appendNumber(message []byte, field protowire.Number, n int64) []byte {
	return protowire.AppendVarint(protowire.AppendTag(message, field, protowire.VarintType), uint64(n))
}

// otlpJSON writes logs or spans, which differ in the names of their lists.
func (l layout) otlpJSON(signal, rows string, resourceOf func(labels []pair) []pair, encode func(row) string) []byte {
	body := fmt.Appendf(nil, `{"resource%s":[`, signal)
	for r, newResource := range l.all() {
		if newResource && r.index > 0 {
			body = append(body, `]}]},`...)
		}
		if newResource {
			body = fmt.Appendf(body, `{"resource":{"attributes":[%s]},"scope%s":[{"%s":[`, attributesJSON(resourceOf(r.labels)), signal, rows)
		} else {
			body = append(body, ',')
		}
		body = append(body, encode(r)...)
	}
	return append(body, `]}]}]}`...)
}

func attributesJSON(pairs []pair) string {
	items := make([]string, len(pairs))
	for i, p := range pairs {
		items[i] = fmt.Sprintf(`{"key":"%s","value":{"stringValue":"%s"}}`, p.name, p.value)
	}
	return strings.Join(items, ",")
}

func logRecordJSON(r row) string {
	return fmt.Sprintf(`{"timeUnixNano":"%d","body":{"stringValue":"%s"},"attributes":[%s]}`, uint64(r.time), r.text, attributesJSON(r.attributes))
}

func (l layout) spanJSON(r row) string {
	return fmt.Sprintf(`{"traceId":"%x","spanId":"%x","name":"%s","startTimeUnixNano":"%d","endTimeUnixNano":"%[4]d","attributes":[%s]}`,
		l.traceID(r), spanID(r), r.text, uint64(r.time), attributesJSON(r.attributes))
}
