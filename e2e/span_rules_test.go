package e2e

import (
	"testing"
	"time"

	"github.com/prometheus/common/model"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"pail/client"
	"pail/lab/launch"
)

func TestSpansAreCountedOnceByRulesThoughTheyAreSentAgainAndANodeDies(t *testing.T) {
	t.Parallel()
	const traces = 10
	pager := newPager(t)
	r := start(t, launch.Config{Ingesters: 1, Queriers: 2, NodeArgs: []string{"--alertmanager=" + pager.url}})
	c, err := client.New(client.Config{URLs: r.URLs(launch.Ingest), RetryFor: patience})
	require.NoError(t, err)
	assert.Contains(t, r.pail("rules load ../deploy/monitoring/span-metrics.yaml"), "4 TraceQL")
	ingester := r.Nodes(launch.Ingest)[0]
	r.ask(ingester, "default", 200, "PUT", "/api/v1/rules/files/a", `groups: [{name: g, interval: 5s, rules: [{alert: Failed, expr: "{ status = error } | rate() by (resource.service.name) > 0"}]}]`)
	first := time.Now()
	for _, p := range []*launch.Process{r.Nodes(launch.Query)[0], r.Nodes(launch.Query)[1]} {
		require.NoError(t, c.WriteOTLP(t.Context(), client.Traces, hop(t, traces, 0, "web", first)))
		r.awaitPage(pager, "default Failed")
		require.NoError(t, p.Restart(r.patiently()))
	}
	value := func(query string) model.SampleValue {
		found, err := c.Query(t.Context(), client.Metrics, query, time.Now())
		if vector, _ := found.(model.Vector); err == nil && len(vector) == 1 {
			return vector[0].Value
		}
		return -1
	}
	r.await("the spans were counted", func() bool { return value(`sum(traces_spanmetrics_calls_total{service="web"})`) >= traces })
	assert.EqualValues(t, traces, value(`sum(max_over_time(traces_spanmetrics_calls_total{span_name="in web"}[5m]))`))
	assert.EqualValues(t, traces/5, value(`traces_spanmetrics_calls_total{status_code="STATUS_CODE_ERROR"}`))
	assert.InDelta(t, 2, float64(value(`histogram_quantile(0.9, sum by (le) (rate(traces_spanmetrics_latency_bucket[5m])))`)), 0.15)
	listed := r.ask(ingester, "default", 200, "GET", "/api/v1/rules?file[]=span-metrics.yaml", "")
	assert.Contains(t, listed, `"language":"traceql"`)
	assert.NotContains(t, listed, `"health":"err"`)
}
