//go:build large

package main

import (
	"fmt"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pail/lab/known"
	"pail/lab/launch"
)

// SEC-10. The tenant's series have 2 MB of labels in all.
func TestBugSecurityInfoStaysWithinTheMemory(t *testing.T) {
	if known.Bug(t, "SEC-10") {
		return
	}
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

// SEC-10. 200 histograms have 500 buckets each, none of them in common.
func TestBugSecuritySumsOfHistogramsStayWithinTheMemory(t *testing.T) {
	if known.Bug(t, "SEC-10") {
		return
	}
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
