package node_test

import (
	"fmt"
	"maps"
	"net/http"
	"net/url"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/klauspost/compress/s2"
	"github.com/prometheus/prometheus/prompb"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"pail/internal/api"
	"pail/internal/compact"
)

func onOneNode(t *testing.T, test func(*rig)) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		defer time.Sleep(time.Hour) // for the node's timers to run out
		r := newRig(t, new(pipes), 1)
		defer r.stop()
		r.tenant = "acme"
		r.restart(time.Hour, compact.DefaultTiers)
		test(r)
	})
}

func (r *rig) narrowTo(selector string) {
	r.header = http.Header{api.HeaderLabelPolicy: {r.tenant + ":" + url.PathEscape(selector)}}
}

func (r *rig) writeSeries(metadata []prompb.MetricMetadata, sets ...[]string) {
	request := prompb.WriteRequest{Metadata: metadata}
	for _, set := range sets {
		s := prompb.TimeSeries{Samples: []prompb.Sample{{Timestamp: time.Now().UnixMilli(), Value: 1}}}
		for pair := range slices.Chunk(set, 2) {
			s.Labels = append(s.Labels, prompb.Label{Name: pair[0], Value: pair[1]})
		}
		request.Timeseries = append(request.Timeseries, s)
	}
	body, err := request.Marshal()
	require.NoError(r, err)
	r.must(http.MethodPost, prom+"write", api.Protobuf, s2.EncodeSnappy(nil, body))
}

func TestASelectorThatNamesAnAttributeAsItWasSentHidesItsRowsInEverySignal(t *testing.T) {
	onOneNode(t, func(r *rig) {
		for _, team := range []string{"pay", "web"} {
			resource := fmt.Sprintf(`"resource":{"attributes":[{"key":"service.name","value":{"stringValue":%[1]q}},
				{"key":"k8s.namespace.name","value":{"stringValue":%[1]q}},{"key":"pail.labels","value":{"stringValue":"k8s.namespace.name"}}]}`, team)
			for path, body := range map[string]string{
				"logs":    `{"resourceLogs":[{%s,"scopeLogs":[{"logRecords":[{"timeUnixNano":"%d","body":{"stringValue":"a line"}}]}]}]}`,
				"metrics": `{"resourceMetrics":[{%s,"scopeMetrics":[{"metrics":[{"name":"up","gauge":{"dataPoints":[{"timeUnixNano":"%d","asInt":"1"}]}}]}]}]}`,
				"traces": `{"resourceSpans":[{%s,"scopeSpans":[{"spans":[{"startTimeUnixNano":"%d","name":"work",
					"traceId":"0102030405060708090a0b0c0d0e0f10","spanId":"0102030405060708"}]}]}]}`,
			} {
				r.must(http.MethodPost, "/v1/"+path, api.JSON, fmt.Appendf(nil, body, resource, time.Now().UnixNano()))
			}
			r.writeSeries(nil, []string{"__name__", "up", "job", team + "-dotted", "k8s.namespace.name", team})
		}
		time.Sleep(time.Second)
		for _, selector := range []string{`{"k8s.namespace.name"!="pay"}`, `{"k8s.namespace.name"="web"}`} {
			r.narrowTo(selector)
			assert.Equal(r, []string{"web"}, get[data[[]string]](r, "/api/services").Data, selector)
			assert.Equal(r, []string{"web"}, get[data[[]string]](r, loki+"label/service_name/values").Data, selector)
			assert.Equal(r, []string{"web", "web-dotted"}, get[data[[]string]](r, prom+"label/job/values").Data, selector)
		}
	})
}

func TestASeriesShowsANarrowedReaderNoMetadataOfAMetricThatOnlyBeginsLikeIt(t *testing.T) {
	onOneNode(t, func(r *rig) {
		var metadata []prompb.MetricMetadata
		var sets [][]string
		for _, m := range []struct {
			family, series, team string
			kind                 prompb.MetricMetadata_MetricType
		}{
			{"orders", "orders", "pay", prompb.MetricMetadata_GAUGE},
			{"orders_count", "orders_count", "web", prompb.MetricMetadata_GAUGE},
			{"refunds", "refunds_bucket", "pay", prompb.MetricMetadata_HISTOGRAM},
			{"refunds", "refunds_total", "web", prompb.MetricMetadata_COUNTER},
			{"waits", "waits_sum", "web", prompb.MetricMetadata_SUMMARY},
		} {
			metadata = append(metadata, prompb.MetricMetadata{MetricFamilyName: m.family, Type: m.kind, Help: "of " + m.team})
			sets = append(sets, []string{"__name__", m.series, "team", m.team})
		}
		r.writeSeries(metadata, sets...)
		r.narrowTo(`{team="web"}`)
		shown := get[data[map[string][]struct{ Help string }]](r, prom+"metadata").Data
		assert.Equal(r, []string{"orders_count", "refunds", "waits"}, slices.Sorted(maps.Keys(shown)))
		assert.NotContains(r, fmt.Sprint(shown), "of pay")
	})
}
