// Package deploy tests the files in this directory against the program that they describe.
package deploy

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net/http"
	"os"
	"os/exec"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/model/rulefmt"
	"github.com/prometheus/prometheus/model/textparse"
	"github.com/prometheus/prometheus/promql/parser"
	"github.com/prometheus/prometheus/promql/promqltest"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"pail/internal/access"
	"pail/lab/launch"
	"pail/lab/launch/launchtest"
)

func TestMain(m *testing.M) { launchtest.Main(m) }

var promql = parser.NewParser(parser.Options{})

func read(t *testing.T, path string) string {
	data, err := os.ReadFile(path)
	require.NoError(t, err)
	return string(data)
}

func alerts(t *testing.T) (rules []rulefmt.Rule) {
	file, errs := rulefmt.ParseFile("monitoring/alerts.yaml", false, model.UTF8Validation, promql, slog.Default())
	require.Empty(t, errs)
	for _, group := range file.Groups {
		rules = append(rules, group.Rules...)
	}
	require.NotEmpty(t, rules)
	return rules
}

func panelQueries(t *testing.T) (queries []string) {
	var dashboard struct {
		Panels []struct{ Targets []struct{ Expr string } }
	}
	require.NoError(t, json.Unmarshal([]byte(read(t, "monitoring/dashboard.json")), &dashboard))
	for _, panel := range dashboard.Panels {
		for _, target := range panel.Targets {
			queries = append(queries, strings.ReplaceAll(target.Expr, "$__rate_interval", "1m"))
		}
	}
	require.NotEmpty(t, queries)
	return queries
}

func fetch(t *testing.T, method, url, body string) []byte {
	request, err := http.NewRequestWithContext(t.Context(), method, url, strings.NewReader(body))
	require.NoError(t, err)
	request.Header.Set("Content-Type", "application/json")
	reply, err := http.DefaultClient.Do(request)
	require.NoError(t, err)
	defer func() { _ = reply.Body.Close() }()
	data, err := io.ReadAll(reply.Body)
	require.NoError(t, err)
	require.Equal(t, http.StatusOK, reply.StatusCode, "%s", data)
	return data
}

type sample struct {
	labels.Labels
	value float64
}

func scrape(t *testing.T, node *launch.Process) (samples []sample) {
	p := textparse.NewPromParser(fetch(t, "GET", node.URL+"/metrics", ""), labels.NewSymbolTable(), false)
	for {
		entry, err := p.Next()
		if errors.Is(err, io.EOF) {
			return samples
		}
		if require.NoError(t, err); entry == textparse.EntrySeries {
			var s sample
			_, _, s.value = p.Series()
			p.Labels(&s.Labels)
			samples = append(samples, s)
		}
	}
}

// selects ignores the job, which the scraper adds, and which status is asked for, since a healthy node has only some.
func selects(matchers []*labels.Matcher, s sample) bool {
	return !slices.ContainsFunc(matchers, func(m *labels.Matcher) bool {
		if m.Name == "status" {
			return !s.Has(m.Name)
		}
		return m.Name != "job" && !m.Matches(s.Get(m.Name))
	})
}

func TestAlertsAndPanelsUseSeriesThatANodeHas(t *testing.T) {
	t.Parallel()
	pail, _ := launchtest.Binaries(t)
	bucket := "file://" + t.TempDir()
	require.NoError(t, exec.Command(pail, "access", "limit", "default", "--series", "1", "--bucket", bucket).Run())
	node, err := launchtest.Start(t, launch.Config{NodeArgs: []string{"--bucket", bucket}}).Add(t.Context(), launch.Both)
	require.NoError(t, err)
	fetch(t, "POST", node.URL+"/v1/metrics", `{"resourceMetrics": [{"scopeMetrics": [{"metrics": [{"name": "a", "gauge": {"dataPoints": [{"timeUnixNano": "1700000000000000000", "asInt": "1"}]}}]}]}]}`)
	fetch(t, "POST", node.URL+"/v1/logs", "{}")
	fetch(t, "GET", node.URL+"/api/v1/query?query=up", "")
	samples := append(scrape(t, node), sample{Labels: labels.FromStrings("__name__", "up")})

	queries := panelQueries(t)
	for _, alert := range alerts(t) {
		queries = append(queries, alert.Expr)
	}
	for _, query := range queries {
		expr, err := promql.ParseExpr(query)
		require.NoError(t, err, query)
		for _, matchers := range parser.ExtractSelectors(expr) {
			assert.True(t, slices.ContainsFunc(samples, func(s sample) bool { return selects(matchers, s) }), "no series is %v", matchers)
		}
	}
}

func TestGaugesShowThatNoNodeCompacts(t *testing.T) {
	t.Parallel()
	cluster := launchtest.Start(t, launch.Config{Ingesters: 1, Queriers: 1})
	ingester := cluster.Nodes(launch.Ingest)[0]
	await := func(selector string, holds func(float64) bool) {
		matchers, err := promql.ParseMetricSelector(selector)
		require.NoError(t, err)
		require.Eventually(t, func() bool {
			return slices.ContainsFunc(scrape(t, ingester), func(s sample) bool { return selects(matchers, s) && holds(s.value) })
		}, time.Minute, 100*time.Millisecond, selector)
	}
	is := func(want float64) func(float64) bool { return func(v float64) bool { return v == want } }
	await(`pail_members{role="query"}`, is(1))
	await(`pail_unserved_shards{signal="logs"}`, is(0))
	await(`pail_compaction_backlog_epochs`, is(0))

	cluster.Nodes(launch.Query)[0].Kill()
	fetch(t, "POST", ingester.URL+"/v1/logs", `{"resourceLogs": [{"scopeLogs": [{"logRecords": [{"body": {"stringValue": "a"}}]}]}]}`)
	await(`pail_members{role="query"}`, is(0))
	await(`pail_unserved_shards{signal="logs"}`, is(1))
	await(`pail_compaction_backlog_epochs`, is(1))
	await(`pail_checkpoint_age_seconds`, func(age float64) bool { return age < 4 })

	require.NoError(t, cluster.Store.SetProfile(t.Context(), "down"))
	await(`pail_checkpoint_age_seconds`, func(age float64) bool { return age > 5 })
	await(`pail_access_age_seconds`, func(age float64) bool { return age > access.Lease.Seconds() })
}

func TestRunbookHasAnEntryForEachAlertAndNoOther(t *testing.T) {
	var names, entries []string
	for _, alert := range alerts(t) {
		names = append(names, alert.Alert)
	}
	for line := range strings.Lines(read(t, "../docs/runbook.md")) {
		if name, ok := strings.CutPrefix(line, "## "); ok {
			entries = append(entries, strings.TrimSpace(name))
		}
	}
	assert.Equal(t, append(names, "PailRuleBlind"), entries, "the last is built in")
}

func TestTheBucketsAlertHoldsWhenRequestsGetNoAnswer(t *testing.T) {
	rules := alerts(t)
	expr := rules[slices.IndexFunc(rules, func(r rulefmt.Rule) bool { return r.Alert == "PailBucketFailing" })].Expr
	for answered, want := range map[string]string{"0": "{} 1", "50": ""} {
		promqltest.RunTest(t, `
load 30s
  pail_bucket_requests_total{job="pail"} 0+100x10
  pail_bucket_failures_total{job="pail"} 0+3x10
  pail_bucket_request_seconds_count{job="pail"} 0+`+answered+`x10

eval instant at 5m `+strings.ReplaceAll(expr, "\n", " ")+`
  `+want, promqltest.NewTestEngine(t, false, 0, promqltest.DefaultMaxSamplesPerQuery))
	}
}

// Samples are refused only once, just after 5m. The alert fires if it holds from the next scrape for all of its `for`.
func TestTheSeriesAlertFiresForOneRefusal(t *testing.T) {
	rules := alerts(t)
	rule := rules[slices.IndexFunc(rules, func(r rulefmt.Rule) bool { return r.Alert == "PailSeriesRefused" })]
	script := `
load 1m
  pail_tenant_refused_rows_total{job="pail", tenant="a", limit="series"} 0x5 100x60
`
	for after := time.Duration(0); after <= time.Duration(rule.For)+time.Minute; after += time.Minute {
		script += "\neval instant at " + (6*time.Minute + after).String() + " count(" + rule.Expr + ")\n  {} 1\n"
	}
	promqltest.RunTest(t, script, promqltest.NewTestEngine(t, false, 0, promqltest.DefaultMaxSamplesPerQuery))
}

func TestTheAlertsBeforeALimitFireAboveFourFifthsOfIt(t *testing.T) {
	t.Parallel()
	pail, _ := launchtest.Binaries(t)
	bucket := "file://" + t.TempDir()
	require.NoError(t, exec.Command(pail, "access", "limit", "*", "--series", "100", "--rate", "1000", "--bucket", bucket).Run())
	cluster := launchtest.Start(t, launch.Config{NodeArgs: []string{"--bucket", bucket}})
	for range 2 {
		_, err := cluster.Add(t.Context(), launch.Both)
		require.NoError(t, err)
	}
	rules, written := alerts(t), 0
	// firing has two real nodes take ten rows of each of some series between them, and returns the alerts if they did that every second.
	firing := func(series int) (names []string) {
		before := map[string]float64{}
		script := "load 1m\n"
		for _, node := range cluster.Nodes() {
			for _, s := range scrape(t, node) {
				before[node.URL+s.String()] = s.value
			}
		}
		for _, node := range cluster.Nodes() {
			var points []string
			for i := range 5 * series {
				written++
				points = append(points, fmt.Sprintf(`{"timeUnixNano": "%d", "asInt": "1", "attributes": [{"key": "n", "value": {"intValue": "%d"}}]}`,
					time.Now().Add(time.Duration(written)*time.Millisecond).UnixNano(), i%series))
			}
			fetch(t, "POST", node.URL+"/v1/metrics", `{"resourceMetrics": [{"scopeMetrics": [{"metrics": [{"name": "a", "gauge": {"dataPoints": [`+strings.Join(points, ",")+`]}}]}]}]}`)
		}
		for _, node := range cluster.Nodes() {
			for _, s := range scrape(t, node) {
				name, first, step := s.Get("__name__"), s.value, 0.0
				if strings.HasSuffix(name, "_total") {
					step = 60 * (s.value - before[node.URL+s.String()])
				}
				if strings.HasPrefix(name, "pail_tenant_") {
					script += fmt.Sprintf("  %s %g+%gx10\n", labels.NewBuilder(s.Labels).Set("job", "pail").Set("instance", node.URL).Labels(), first, step)
				}
			}
		}
		storage, engine := promqltest.LoadedStorage(t, script), promqltest.NewTestEngine(t, false, 0, promqltest.DefaultMaxSamplesPerQuery)
		for _, rule := range rules {
			query, err := engine.NewInstantQuery(t.Context(), storage, nil, rule.Expr, time.Unix(600, 0))
			require.NoError(t, err)
			found, err := query.Exec(t.Context()).Vector()
			require.NoError(t, err)
			if strings.HasSuffix(rule.Alert, "NearLimit") && len(found) > 0 {
				names = append(names, rule.Alert+found[0].Metric.String())
			}
		}
		return names
	}
	assert.Empty(t, firing(75))
	assert.Equal(t, []string{`PailSeriesNearLimit{tenant="default"}`, `PailRateNearLimit{tenant="default"}`}, firing(85))
}
