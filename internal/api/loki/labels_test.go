package loki_test

import (
	"fmt"
	"net/http"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"pail/internal/logs/logql"
)

func TestIndexEndpointsSeeDerivedAndInstanceLabelsInTailsAndBlocks(t *testing.T) {
	f := newReadFixture()
	f.load(t, `{"streams": [
		{"stream": {"app": "cart", "k8s_pod_name": "cart-1"}, "values": [["1700000001000000000", "ERROR a"]]},
		{"stream": {"app": "cart", "k8s_pod_name": "cart-2"}, "values": [["1700000002000000000", "INFO b"]]},
		{"stream": {"container": "db"}, "values": [["1700000002000000000", "c"]]}]}`)
	check := func() {
		for _, c := range [][3]string{
			{"labels", `query={service_name="cart"}`, data(`["app", "k8s_pod_name", "service_name"]`)},
			{"label/service_name/values", "query=", data(`["cart", "db"]`)},
			{"label/k8s_pod_name/values", `query={k8s_pod_name!="cart-1"}`, data(`["cart-2"]`)},
			{"series", `match[]={k8s_pod_name="cart-1"}`, data(`[{"app": "cart", "k8s_pod_name": "cart-1", "service_name": "cart"}]`)},
			{"index/stats", `query={service_name="cart"}`, `{"streams": 2, "chunks": 2, "entries": 2, "bytes": 13}`},
			{"index/volume", "targetLabels=k8s_pod_name", result("vector", `[
				{"metric": {"k8s_pod_name": "cart-1"}, "value": [1700000004, "7"]},
				{"metric": {"k8s_pod_name": "cart-2"}, "value": [1700000004, "6"]}]`)},
			{"detected_labels", "query=", `{"detectedLabels": [{"label": "app", "cardinality": 1}, {"label": "container", "cardinality": 1},
				{"label": "k8s_pod_name", "cardinality": 2}, {"label": "service_name", "cardinality": 2}]}`},
			{"detected_field/detected_level/values", "query={}", `{"limit": 1000, "values": ["error", "info", "unknown"]}`},
		} {
			_, body := f.ask(http.MethodGet, c[0], c[1], "start=1700000000", "end=1700000004")
			assert.JSONEq(t, c[2], body, c[0])
		}
	}
	check()
	require.NoError(t, f.store.Flush(t.Context()))
	f.store.Trim()
	check()
}

func TestVolumeOfAServiceWithMorePodsThanAQueryMayHaveSeries(t *testing.T) {
	const pods = logql.MaxSeries + 1
	streams := make([]string, pods)
	for i := range streams {
		streams[i] = fmt.Sprintf(`{"stream": {"app": "job", "k8s_pod_name": "%d"}, "values": [["1700000001000000000", "x"]]}`, i)
	}
	f := newReadFixture()
	f.load(t, `{"streams": [`+strings.Join(streams, ",")+`]}`)
	_, body := f.ask(http.MethodGet, "index/volume", `query={service_name=~".+"}`, "start=1700000000", "end=1700000004")
	assert.JSONEq(t, result("vector", fmt.Sprintf(`[{"metric": {"service_name": "job"}, "value": [1700000004, "%d"]}]`, pods)), body)
}

func TestSeriesLooksBackAsFarAsLabelsDo(t *testing.T) {
	f := newReadFixture()
	f.load(t, `{"streams": [{"stream": {"service_name": "nightly"}, "values": [["1700000000000000000", "x"]]}]}`)
	_, body := f.ask(http.MethodGet, "series", "end=1700020000")
	assert.JSONEq(t, data(`[{"service_name": "nightly"}]`), body)
}
