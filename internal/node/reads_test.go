package node_test

import (
	"fmt"
	"maps"
	"net/http"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"pail/internal/activity"
	"pail/internal/api"
	"pail/internal/audit"
	"pail/internal/base/round"
	"pail/internal/compact"
	"pail/internal/signal"
	"pail/internal/store/catalog"
)

// scale is how much is written. Every row follows from its number, so answers are worked out without Pail.
type scale struct {
	streams, lines  int // half of the lines are in one stream
	series, samples int // of each series
	spans           int // a tenth of them are in one trace
	// parts is how many writes each signal's rows are sent in, and flushes how many flushes their retries are.
	parts, flushes int
}

// quickScale is past the portions in which memory is charged, a tail's groups of series and
// its tasks, a row group of logs and of spans, and the columns that spans' attributes get.
var quickScale = scale{streams: 1000, lines: 36_000, series: 4400, samples: 12, spans: 18_000, parts: 4, flushes: 2}

const (
	services = 8
	// dataSpan reaches back past the metrics that are cached.
	dataSpan = 2 * time.Hour
)

// dataset is a scale, and the time at which its rows begin.
type dataset struct {
	scale
	start time.Time
}

func (d dataset) end() time.Time { return d.start.Add(dataSpan) }

// timeOf spreads n rows evenly over the span, in whole milliseconds.
func (d dataset) timeOf(row, n int) time.Time {
	return d.start.Add((dataSpan / time.Duration(n)).Truncate(time.Millisecond) * time.Duration(row))
}

// whole returns some parameters, with start and end around all rows.
func (d dataset) whole(params ...string) []string {
	return append(params, timeParam("start", d.start), timeParam("end", d.end()))
}

func timeParam(name string, t time.Time) string { return name + "=" + t.Format(time.RFC3339Nano) }

func serviceOf(n int) string { return "service-" + strconv.Itoa(n%services) }

// part returns the numbers, out of n, that belong to one write.
func (d dataset) part(part, n int) (from, to int) {
	return part * n / d.parts, (part + 1) * n / d.parts
}

func (d dataset) write(r *rig, part int) {
	d.writeLogs(r, part)
	d.writeMetrics(r, part)
	d.writeTraces(r, part)
}

func TestEveryReadRouteOnOneNode(t *testing.T)      { readInABubble(t, 1) }
func TestEveryReadRouteOnSeveralNodes(t *testing.T) { readInABubble(t, 3) }

func readInABubble(t *testing.T, queryNodes int) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		defer time.Sleep(time.Hour) // for the nodes' timers to run out
		readEverywhere(newRig(t, new(pipes), queryNodes), quickScale)
	})
}

// readEverywhere writes rows, and asks every route for them wherever they come to lie.
func readEverywhere(r *rig, s scale) {
	defer r.stop()
	const never, atOnce = 24 * time.Hour, 100 * time.Millisecond
	noMerges := compact.DefaultTiers
	noMerges.Full = 1
	d := dataset{s, time.Now().UTC().Truncate(time.Second).Add(-dataSpan)}

	r.restart(never, noMerges)
	for part := range d.parts {
		d.write(r, part)
	}
	d.readAll(r, "in the tails")
	require.Empty(r, slices.Collect(r.checkpoint().Blocks()))

	r.restart(atOnce, noMerges)
	r.awaitFlush()
	for part := range d.parts { // retries, which make more blocks and change no answer
		d.write(r, part)
		if (part+1)%(d.parts/d.flushes) == 0 {
			r.awaitFlush()
		}
	}
	r.restart(never, noMerges)
	d.write(r, 0)
	d.readAll(r, "in flushed blocks, with a retry in the tails")
	flushed := rowsInBlocks(r.checkpoint())

	eager := compact.DefaultTiers
	eager.Span = 4 * dataSpan
	r.restart(atOnce, eager)
	r.awaitFlush()
	// Retries may stay, if a split has come between them and their originals.
	r.awaitCheckpoint("every signal's blocks have merged as far as they can, and without their retries", func(cp *catalog.Checkpoint) bool {
		merged := map[signal.Kind]bool{}
		for b := range cp.Blocks() {
			if b.Level > 0 {
				merged[b.Kind] = true
			}
		}
		// A plan is also empty while a run waits for quiet.
		for kind, rows := range rowsInBlocks(cp) {
			if len(cp.Shards[kind]) == 1 && rows > flushed[kind]*3/4 {
				return false
			}
		}
		return len(merged) == int(signal.Kinds) && len(compact.Planner{Tiers: eager}.Plan(cp)) == 0
	})
	d.readAll(r, "in merged blocks")
}

func rowsInBlocks(cp *catalog.Checkpoint) (rows [signal.Kinds]int64) {
	for b := range cp.Blocks() {
		rows[b.Kind] += int64(b.Rows)
	}
	return rows
}

// withoutRows matches the routes that serve Pail's own files and profiles.
var withoutRows = regexp.MustCompile(`^GET /(\{\$\}|assets/|debug/)`)

// readAll checks every route that reads, and fails if one has no case.
func (d dataset) readAll(r *rig, where string) {
	r.Log("reading the rows", where)
	r.mu.Lock()
	r.served = map[string]bool{}
	r.mu.Unlock()
	d.readLogs(r)
	d.readMetrics(r)
	d.readTraces(r)
	d.readExports(r)
	d.readRules(r)
	readRulerAPIs(r)
	readCluster(r)
	require.Zero(r, round.Panics())

	r.mu.Lock()
	defer r.mu.Unlock()
	for _, route := range r.routes {
		reads := route.Need == api.Read || strings.HasPrefix(route.Pattern, "GET ")
		if reads && !withoutRows.MatchString(route.Pattern) {
			assert.True(r, r.served[route.Pattern], "%s has no case in this test", route.Pattern)
		}
	}
}

func readCluster(r *rig) {
	overview := get[struct{ Members []struct{ Addr string } }](r, "/api/v1/cluster")
	var addrs []string
	for _, m := range overview.Members {
		addrs = append(addrs, m.Addr)
	}
	r.sameInAnyOrder(r.addrs, addrs, "the members")
	assert.Equal(r, api.DefaultTenant, get[struct{ Tenant string }](r, "/api/v1/whoami").Tenant)
	r.must(http.MethodGet, "/ready", "", nil)
	assert.JSONEq(r, `{"queries": []}`, string(r.must(http.MethodGet, "/api/v1/queries", "", nil)))
	usage := get[activity.Usage](r, "/api/v1/usage").Tenants
	assert.Len(r, usage, int(signal.Kinds))
	for _, u := range usage {
		assert.Positive(r, u.Queries, u.Signal)
	}
	for _, kind := range []string{"changes", "queries"} {
		for _, e := range get[audit.Found](r, "/api/v1/audit/"+kind).Events {
			assert.Contains(r, e.Tenants, api.DefaultTenant)
		}
	}
	assert.Empty(r, get[struct{ Deletions []any }](r, "/api/v1/deletions").Deletions)
	assert.Empty(r, get[[]any](r, "/loki/api/v1/delete"))
	assert.Contains(r, string(r.must(http.MethodGet, "/metrics", "", nil)), "\npail_panics_total 0\n")
}

// readRules has one alert fire for each series of a job, and one for each stream of a service.
func (d dataset) readRules(r *rig) {
	name := fmt.Sprintf("rules-%d", r.asked)
	file := fmt.Sprintf(`groups:
- name: metrics
  interval: 3s
  rules:
  - alert: Series
    expr: requests_total{job="service-1"} @ %d
    annotations: {summary: "{{ $labels.instance }}"}
- name: logs
  interval: 3s
  rules:
  - alert: Stream
    expr: sum by (pod) (count_over_time({namespace="prod", service_name="service-1"} |= "" [6h]))
    annotations: {summary: "{{ $labels.pod }}"}
`, d.timeOf(1, d.samples).Unix()+1)
	var want []string
	for series := 1; series < d.series; series += services {
		want = append(want, fmt.Sprint(instanceOf(series), " ", valueOf(series, 1)))
	}
	lines := tally{}
	for l := range d.eachLine {
		if serviceOf(l.stream) == "service-1" {
			lines[podOf(l.stream)]++
		}
	}
	want = append(want, lines.list()...)

	type alert struct {
		Annotations struct{ Summary string }
		Value       string
	}
	describe := func(alerts []alert) (list []string) {
		for _, a := range alerts {
			value, err := strconv.ParseFloat(a.Value, 64)
			require.NoError(r, err)
			list = append(list, fmt.Sprint(a.Annotations.Summary, " ", int64(value)))
		}
		return list
	}
	r.must(http.MethodPut, "/api/v1/rules/files/"+name, "application/yaml", []byte(file))
	assert.Equal(r, file, string(r.must(http.MethodGet, "/api/v1/rules/files/"+name, "", nil)))
	assert.Contains(r, string(r.must(http.MethodGet, "/api/v1/rules/files", "", nil)), name)
	type rule struct {
		Health, LastError string
		Alerts            []alert
	}
	var rules []rule
	r.await("the rules have been evaluated", func() bool {
		rules = nil
		for _, g := range get[data[struct{ Groups []struct{ Rules []rule } }]](r, "/api/v1/rules").Data.Groups {
			rules = append(rules, g.Rules...)
		}
		return len(rules) == 2 && rules[0].Health != "unknown" && rules[1].Health != "unknown"
	})
	require.Empty(r, rules[0].LastError+rules[1].LastError)
	r.sameInAnyOrder(want, describe(slices.Concat(rules[0].Alerts, rules[1].Alerts)), "the rules' alerts")
	r.sameInAnyOrder(want, describe(get[data[struct{ Alerts []alert }]](r, "/api/v1/alerts").Data.Alerts), "the alerts")
	assert.Empty(r, get[data[[]any]](r, "/api/v1/silences").Data)
	r.must(http.MethodDelete, "/api/v1/rules/files/"+name, "", nil)
}

// tally is an answer that is being worked out: a number for each key.
type tally map[string]int64

func (t tally) list() (list []string) {
	for _, key := range slices.Sorted(maps.Keys(t)) {
		list = append(list, key+" "+strconv.FormatInt(t[key], 10))
	}
	return list
}

// pointKey is the key of a point in a tally: the value of one label, and the time.
func pointKey(label string, t time.Time) string {
	return label + " " + strconv.FormatInt(t.UnixMilli(), 10)
}

// points asks for a vector or a matrix, and lists its points as a tally does, by one label.
func (r *rig) points(path, label string, params ...string) (list []string) {
	r.Helper()
	type series struct {
		Metric map[string]string
		Value  []any
		Values [][]any
	}
	for _, s := range getAndPost[data[struct{ Result []series }]](r, path, params...).Data.Result {
		if s.Value != nil {
			s.Values = append(s.Values, s.Value)
		}
		for _, p := range s.Values {
			list = append(list, pointKey(s.Metric[label], time.UnixMilli(int64(p[0].(float64)*1000+0.5)))+" "+p[1].(string))
		}
	}
	return list
}

// expect requires that the points of an answer are those of a tally.
func (r *rig) expect(want tally, path, label string, params ...string) {
	r.Helper()
	r.sameInAnyOrder(want.list(), r.points(path, label, params...), fmt.Sprint(path, params))
}

// expectRefusal requires that a query is refused with the name of a limit.
func (r *rig) expectRefusal(limit, path string, params ...string) {
	r.Helper()
	status, reply := r.send(http.MethodGet, path+"?"+form(params...), "", nil)
	assert.Equal(r, http.StatusUnprocessableEntity, status)
	assert.Contains(r, string(reply[:min(len(reply), 500)]), limit)
}
