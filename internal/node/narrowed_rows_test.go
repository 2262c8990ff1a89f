package node_test

import (
	"encoding/json"
	"fmt"
	"net/http"
	"slices"
	"strconv"
	"time"

	"github.com/klauspost/compress/s2"
	"github.com/prometheus/prometheus/prompb"
	"github.com/stretchr/testify/require"
	"go.opentelemetry.io/collector/pdata/pcommon"
	"go.opentelemetry.io/collector/pdata/plog"
	"go.opentelemetry.io/collector/pdata/pmetric"
	"go.opentelemetry.io/collector/pdata/ptrace"

	"pail/internal/api"
)

// pod sends rows of every signal, with these labels. Services are shared by teams, and traces by pods, so storage mixes them.
type pod struct {
	n                          int
	tenant, service, team, env string
}

// name is in some label, line, attribute and metric's name of all that the pod sends.
func (p pod) name() string { return fmt.Sprintf("pod_%02d", p.n) }

func allPods() (pods []pod) {
	for _, tenant := range []string{"acme", "zeta"} {
		for _, team := range []string{"web", "pay", ""} {
			for _, service := range []string{"shared", "only-" + team} {
				for _, env := range []string{"prod", "dev"} {
					pods = append(pods, pod{len(pods), tenant, service, team, env})
				}
			}
		}
	}
	return pods
}

func (p pod) labels(more ...string) map[string]string {
	labels := map[string]string{"service_name": p.service, "job": p.service, "env": p.env, "pod": p.name(), "has_" + p.name(): "yes"}
	if p.team != "" {
		labels["team"] = p.team
	}
	for pair := range slices.Chunk(more, 2) {
		labels[pair[0]] = pair[1]
	}
	return labels
}

func (p pod) describe(resource pcommon.Resource) {
	attributes := resource.Attributes()
	attributes.PutStr("service.name", p.service)
	attributes.PutStr("service.instance.id", p.name())
	attributes.PutStr("env", p.env)
	attributes.PutStr("pail.labels", "team,env,service.name")
	if p.team != "" {
		attributes.PutStr("team", p.team)
	}
}

const (
	podTicks = 160
	podTick  = 15 * time.Second
)

// timeline gives each pod times of its own, so that no answer depends on how ties are broken.
type timeline struct{ start time.Time }

func (l timeline) at(p pod, tick int) time.Time {
	return l.start.Add(time.Duration(tick)*podTick + time.Duration(p.n)*time.Millisecond)
}

func (l timeline) end() time.Time { return l.start.Add(podTicks * podTick) }

// write sends some ticks of all pods, with a request for each tenant and protocol.
func (l timeline) write(r *rig, pods []pod, from, to int) {
	defer func(tenant string, header http.Header) { r.tenant, r.header = tenant, header }(r.tenant, r.header)
	r.header = bearer("writer")
	for _, r.tenant = range []string{"acme", "zeta"} {
		own := slices.DeleteFunc(slices.Clone(pods), func(p pod) bool { return p.tenant != r.tenant })
		if len(own) > 0 {
			l.remoteWrite(r, own, from, to)
			l.push(r, own, from, to)
			l.export(r, own, from, to)
		}
	}
}

func (l timeline) remoteWrite(r *rig, pods []pod, from, to int) {
	var request prompb.WriteRequest
	for _, p := range pods {
		for _, more := range [][]string{
			{"__name__", "requests_total"}, {"__name__", "of_" + p.name() + "_count"},
			{"__name__", "paired", "__replica__", "a"}, {"__name__", "paired", "__replica__", "b"},
		} {
			var s prompb.TimeSeries
			for name, value := range p.labels(more...) {
				s.Labels = append(s.Labels, prompb.Label{Name: name, Value: value})
			}
			slices.SortFunc(s.Labels, func(a, b prompb.Label) int { return slices.Compare([]byte(a.Name), []byte(b.Name)) })
			for tick := from; tick < to; tick++ {
				s.Samples = append(s.Samples, prompb.Sample{Timestamp: l.at(p, tick).UnixMilli(), Value: float64((p.n + 1) * tick)})
			}
			s.Exemplars = []prompb.Exemplar{{Labels: []prompb.Label{{Name: "by", Value: p.name()}}, Timestamp: s.Samples[0].Timestamp}}
			request.Timeseries = append(request.Timeseries, s)
		}
		request.Metadata = append(request.Metadata, prompb.MetricMetadata{MetricFamilyName: "of_" + p.name(), Type: prompb.MetricMetadata_SUMMARY, Help: "about " + p.name()})
	}
	body, err := request.Marshal()
	require.NoError(r, err)
	r.must(http.MethodPost, prom+"write", api.Protobuf, s2.EncodeSnappy(nil, body))
}

func (p pod) line(tick int) string {
	return fmt.Sprintf("by=%s took=%d %s=yes", p.name(), p.n+tick, p.name())
}

func (l timeline) push(r *rig, pods []pod, from, to int) {
	var streams []any
	for _, p := range pods {
		var values []any
		for tick := from; tick < to; tick++ {
			values = append(values, []any{strconv.FormatInt(l.at(p, tick).UnixNano(), 10), p.line(tick), map[string]string{"user": fmt.Sprint("user-", tick%40)}})
		}
		streams = append(streams, map[string]any{"stream": p.labels(), "values": values})
	}
	body, err := json.Marshal(map[string]any{"streams": streams})
	require.NoError(r, err)
	r.must(http.MethodPost, loki+"push", api.JSON, body)
}

func (l timeline) export(r *rig, pods []pod, from, to int) {
	spans, lines, points := ptrace.NewTraces(), plog.NewLogs(), pmetric.NewMetrics()
	for _, p := range pods {
		ofSpans, ofLines, ofPoints := spans.ResourceSpans().AppendEmpty(), lines.ResourceLogs().AppendEmpty(), points.ResourceMetrics().AppendEmpty()
		p.describe(ofSpans.Resource())
		p.describe(ofLines.Resource())
		p.describe(ofPoints.Resource())
		ownSpans, ownLines := ofSpans.ScopeSpans().AppendEmpty().Spans(), ofLines.ScopeLogs().AppendEmpty().LogRecords()
		metric := ofPoints.ScopeMetrics().AppendEmpty().Metrics().AppendEmpty()
		metric.SetName("queued")
		metric.SetDescription("as " + p.service + " sees it")
		gauge := metric.SetEmptyGauge()
		for tick := from; tick < to; tick++ {
			at := pcommon.NewTimestampFromTime(l.at(p, tick).Add(time.Second))
			p.fillSpan(ownSpans.AppendEmpty(), tick, at)
			line := ownLines.AppendEmpty()
			line.SetTimestamp(at)
			line.Body().SetStr(p.line(tick))
			point := gauge.DataPoints().AppendEmpty()
			point.SetTimestamp(at)
			point.SetIntValue(int64(p.n))
		}
	}
	post := func(path string) func([]byte, error) {
		return func(body []byte, err error) {
			require.NoError(r, err)
			r.must(http.MethodPost, path, api.Protobuf, body)
		}
	}
	post("/v1/traces")(new(ptrace.ProtoMarshaler).MarshalTraces(spans))
	post("/v1/logs")(new(plog.ProtoMarshaler).MarshalLogs(lines))
	post("/v1/metrics")(new(pmetric.ProtoMarshaler).MarshalMetrics(points))
}

// fillSpan gives each tick a trace, in which the pods call each other in a chain that begins with another pod each time.
// At every tenth tick each pod has a trace of its own instead.
func (p pod) fillSpan(out ptrace.Span, tick int, start pcommon.Timestamp) {
	count := len(allPods())
	out.SetTraceID(traceID(tick))
	out.SetSpanID(span{n: p.n}.id())
	if tick%10 == 0 {
		out.SetTraceID(traceID(1000 + 100*tick + p.n))
	} else if p.n != tick%count {
		out.SetParentSpanID(span{n: (p.n + count - 5) % count}.id())
	}
	out.SetName("work of " + p.name())
	out.SetStartTimestamp(start)
	out.SetEndTimestamp(start + pcommon.Timestamp(time.Duration(1+p.n)*time.Second))
	out.Attributes().PutStr("by", p.name())
	out.Attributes().PutStr("team", "web") // which is the span's, and does not count
	out.Attributes().PutInt(p.name(), int64(tick))
	if p.n%3 == 0 {
		out.Status().SetCode(ptrace.StatusCodeError)
	}
}
