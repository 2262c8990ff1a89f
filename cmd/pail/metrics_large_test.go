//go:build large

package main

import (
	"bytes"
	"compress/gzip"
	"fmt"
	"net/http"
	"net/url"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/klauspost/compress/snappy"
	writev2 "github.com/prometheus/prometheus/prompb/io/prometheus/write/v2"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"pail/lab/launch"
)

// extremeMetrics is what one tenant writes: some requests, each of many series.
type extremeMetrics struct {
	tenant                    string
	requests, series, samples int
	labels                    []string // besides i, which tells the series apart
}

func (e extremeMetrics) body(t *testing.T, request int, end time.Time) string {
	symbols := writev2.NewSymbolTable()
	var shared []uint32
	for _, text := range e.labels {
		shared = append(shared, symbols.Symbolize(text))
	}
	var r writev2.Request
	for i := range e.series {
		own := []uint32{symbols.Symbolize("i"), symbols.Symbolize(strconv.Itoa(request*e.series + i))}
		series := writev2.TimeSeries{LabelsRefs: append(own, shared...)}
		for n := range e.samples {
			series.Samples = append(series.Samples, writev2.Sample{Timestamp: end.UnixMilli() - int64(e.samples-n), Value: 1})
		}
		r.Timeseries = append(r.Timeseries, series)
	}
	r.Symbols = symbols.Symbols()
	body, err := r.Marshal()
	require.NoError(t, err)
	return string(snappy.Encode(nil, body))
}

func TestHazard24ANodeStoresExtremeMetricsWithinItsMemory(t *testing.T) {
	long := strings.Repeat("a", 32_000)
	many := []string{"__name__", "m"}
	for i := range 126 {
		many = append(many, fmt.Sprint("label_", i), "value")
	}
	all := []extremeMetrics{
		{"name", 8, 4000, 1, []string{"__name__", long}},
		{"job", 8, 4000, 1, []string{"__name__", "m", "job", long}},
		{"value", 8, 4000, 1, []string{"__name__", "m", "a", long}},
		{"labels", 8, 10_000, 1, many},
		{"series", 20, 50_000, 1, []string{"__name__", "m"}},
		{"samples", 8, 1, 500_000, []string{"__name__", "m"}},
	}
	s := newSite(t)
	node := s.boundedNode(512, "--compact-interval", "1s")
	rows := 0
	for _, e := range all {
		for request := range e.requests {
			got := s.store(node+"/api/v1/write", e.body(t, request, s.epoch), "X-Scope-OrgID", e.tenant,
				"Content-Type", "application/x-protobuf;proto=io.prometheus.write.v2.Request", "Content-Encoding", "snappy")
			require.Equal(t, http.StatusNoContent, got.status, got.body)
			rows += e.series * e.samples
		}
	}
	s.mergedInto("metrics", int64(rows), 6)
	s.pail("fsck")
	for _, e := range all {
		form := url.Values{"query": {`sum(count_over_time({i=~"[0-7]"}[1h]))`}, "time": {s.epoch.Format(time.RFC3339Nano)}}
		got := s.sendForm(node+"/api/v1/query", form, "X-Scope-OrgID", e.tenant)
		assert.Contains(t, got.body, fmt.Sprintf(`"%d"`, 8*e.samples), e.tenant)
	}
}

func TestADottedNameDoesNotLiftTheLimitsOfPromQL(t *testing.T) {
	times := strings.Repeat
	for name, query := range map[string]string{
		"tokens":  "a.b-" + times("abs("+times("-", 95), 30_000) + "b" + times(")", 30_000),
		"regexps": "a.b{" + secList(10, `x=~"`+times(".{1000}", 3000)+`"`) + "}",
	} {
		t.Run(name, func(t *testing.T) {
			n := secStart(newSite(t), launch.Both, 512)
			t.Log(n.query(time.Minute, "greedy", secPromQL, query))
			n.watch(0)
		})
	}
}

// Each body has 31 KB as it is sent.
func TestOTLPMetricsStayWithinTheMemory(t *testing.T) {
	times := strings.Repeat
	attribute := nest(nest("k", 1)+nest(times("\x01", 31_000_000), 2, 5, 1, 1), 7)
	for name, body := range map[string]string{
		"keys of an entity": nest(times(nest("", 3), 16_000_000), 1, 1, 3),
		"an array as JSON":  nest(nest("m", 1)+nest(attribute+"\x21"+times("\x00", 8), 5, 1), 1, 2, 2),
	} {
		t.Run(name, func(t *testing.T) {
			n := secStart(newSite(t), launch.Both, 256)
			var zipped bytes.Buffer
			w := gzip.NewWriter(&zipped)
			_, _ = w.Write([]byte(body)) // a Buffer takes everything
			require.NoError(t, w.Close())
			t.Log(n.try(time.Minute, http.MethodPost, "/v1/metrics", zipped.String(), "Content-Type", "application/x-protobuf", "Content-Encoding", "gzip"))
			n.watch(0)
		})
	}
}

// The tenant's series have 2 MB of labels in all.
func TestInfoStaysWithinTheMemory(t *testing.T) {
	n := secStart(newSite(t), launch.Both, 512)
	gauge := func(name string, points int, label func(int) (name, value string)) string {
		rows := make([]string, points)
		for i := range rows {
			key, value := label(i)
			rows[i] = fmt.Sprintf(`{"timeUnixNano":"%d","asDouble":1,"attributes":[{"key":%q,"value":{"stringValue":%q}}]}`, n.epoch.UnixNano(), key, value)
		}
		return fmt.Sprintf(`{"name":%q,"gauge":{"dataPoints":[%s]}}`, name, strings.Join(rows, ","))
	}
	metrics := []string{gauge("base", 3000, func(i int) (string, string) { return "n", fmt.Sprint(i) })}
	for i := range 500 {
		metrics = append(metrics, gauge(fmt.Sprintf("x%d_info", i), 1, func(int) (string, string) { return fmt.Sprint("l", i), strings.Repeat("v", 4000) }))
	}
	require.Equal(t, "{}", n.send(n.url+"/v1/metrics", export("Metrics", "metrics", "shop", metrics)).body)
	t.Log(n.query(time.Minute, "default", secPromQL, `count(info(base, {__name__=~"x.+_info"}))`))
	n.watch(0)
}

// 200 histograms have 500 buckets each, none of them in common.
func TestSumsOfHistogramsStayWithinTheMemory(t *testing.T) {
	n := secStart(newSite(t), launch.Both, 512)
	points := make([]string, 200)
	for i := range points {
		points[i] = fmt.Sprintf(`{"timeUnixNano":"%d","count":500,"scale":8,"attributes":[{"key":"n","value":{"intValue":%d}}],"positive":{"offset":%d,"bucketCounts":[%s]}}`,
			n.epoch.UnixNano(), i, 500*i, secList(500, "1"))
	}
	metric := `{"name":"h","exponentialHistogram":{"aggregationTemporality":2,"dataPoints":[` + strings.Join(points, ",") + `]}}`
	require.Equal(t, "{}", n.send(n.url+"/v1/metrics", export("Metrics", "metrics", "shop", []string{metric})).body)
	at := n.epoch.Unix()
	var asking sync.WaitGroup
	for range 4 {
		asking.Go(func() {
			t.Log(n.query(time.Minute, "default", "/api/v1/query_range", fmt.Sprintf("histogram_quantile(0.5, sum(h @ %d) * time())", at),
				"start", fmt.Sprint(at), "end", fmt.Sprint(at+450), "step", "1"))
		})
	}
	asking.Wait()
	n.watch(0)
}
