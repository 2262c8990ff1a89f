package rules

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"os"
	"slices"
	"testing"
	"time"

	"github.com/prometheus/prometheus/promql"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"go.opentelemetry.io/collector/pdata/pcommon"
	"go.opentelemetry.io/collector/pdata/ptrace"

	"pail/internal/signal"
	"pail/internal/store/catalog"
	"pail/internal/traces"
)

type testSpan struct {
	trace      uint64
	id, parent byte
	service    string
	kind       ptrace.SpanKind
	start      time.Time
	lasts      time.Duration
	failed     bool
	code       any // the attribute http.code, unless it is nil
}

func (r *rig) span(s testSpan) {
	all := ptrace.NewTraces()
	resource := all.ResourceSpans().AppendEmpty()
	resource.Resource().Attributes().PutStr("service.name", s.service)
	span := resource.ScopeSpans().AppendEmpty().Spans().AppendEmpty()
	span.SetTraceID(pcommon.TraceID(binary.BigEndian.AppendUint64([]byte{7: 1}, s.trace)))
	span.SetSpanID(pcommon.SpanID{7: s.id + 1})
	if s.id > 0 {
		span.SetParentSpanID(pcommon.SpanID{7: s.parent + 1})
	}
	span.SetName("pay")
	span.SetKind(s.kind)
	span.SetStartTimestamp(pcommon.NewTimestampFromTime(s.start))
	span.SetEndTimestamp(pcommon.NewTimestampFromTime(s.start.Add(s.lasts)))
	if s.failed {
		span.Status().SetCode(ptrace.StatusCodeError)
	}
	if s.code != nil {
		assert.NoError(r.t, span.Attributes().PutEmpty("http.code").FromRaw(s.code))
	}
	body, err := new(ptrace.ProtoMarshaler).MarshalTraces(all)
	assert.NoError(r.t, err)
	w, err := traces.DecodeOTLP(store{r}.source(tenant, signal.Traces), body)
	assert.NoError(r.t, err)
	r.accept(w)
}

func traceQLRule(t *testing.T, expr string) (*Rule, error) {
	groups, err := Parse(tenant, "f", fmt.Appendf(nil, "groups: [{name: g, interval: 10s, rules: [{record: r, expr: %q}]}]", expr))
	if err != nil {
		return nil, err
	}
	require.Equal(t, "traceql", groups[0].Rules[0].Language())
	return groups[0].Rules[0], nil
}

func byLabelText(found promql.Vector) map[string]float64 {
	all := map[string]float64{}
	for _, s := range found {
		all[s.Metric.String()] = s.F
	}
	return all
}

func TestWhatTraceQLARuleCannotHaveIsRefusedByName(t *testing.T) {
	for expr, cause := range map[string]string{
		`{ status = error }`:                                 "needs numbers",
		`{ status = eror } | rate()`:                         "nor TraceQL",
		`{} | compare({ status = error })`:                   "compare",
		`{} | histogram_over_time(span.size)`:                "of a duration",
		`{} | histogram_over_time(duration) > 1`:             "nothing but by",
		`{} | rate() by (span.zone, resource.zone)`:          `"zone", which is taken`,
		`{} | histogram_over_time(duration) by (span.le)`:    `"le", which is taken`,
		`{} | rate() offset soon`:                            "its offset",
		`{} | rate() offset 100y`:                            "its offset",
		`{ name = " offset 5m" } | rate() by (resource.x) +`: "nor TraceQL",
	} {
		_, err := traceQLRule(t, expr)
		assert.ErrorContains(t, err, cause, expr)
	}
}

func TestATraceQLRuleIsOfItsIntervalAndHasTheUsualLabels(t *testing.T) {
	withRig(t, func(r *rig) {
		now := time.Now()
		for i, s := range []testSpan{
			{start: plus(now, -10), code: 500},
			{start: plus(now, -10).Add(1), code: 200, lasts: time.Second, failed: true},
			{start: now, code: "200", lasts: 3 * time.Second},
			{start: now, lasts: 20 * time.Second},
			{start: now.Add(1), code: 404},
		} {
			s.trace, s.service, s.kind = uint64(i), "shop", ptrace.SpanKindServer
			r.span(s)
			r.span(s)
		}
		r.reveal()
		for expr, want := range map[string]map[string]float64{
			`{} | rate()`:                                           {"{}": 0.3},
			`{ name = "none" } | rate()`:                            {"{}": 0},
			`{} | count_over_time() by (span.http.code)`:            {"{}": 1, `{http_code="200"}`: 2},
			`{} | count_over_time() by (.http.code) offset 10s`:     {`{http_code="500"}`: 1},
			`{} | max_over_time(duration) > 30s`:                    {},
			`{ duration = 1s } | quantile_over_time(duration, 0.5)`: {`{p="0.5"}`: 1},
			`{ status = error } | sum_over_time(duration) by (resource.service.name, span:name, kind, status)`: {
				`{service="shop", span_kind="SPAN_KIND_SERVER", span_name="pay", status_code="STATUS_CODE_ERROR"}`: 1,
			},
		} {
			rule, err := traceQLRule(r.t, expr)
			require.NoError(r.t, err)
			found, err := store{r}.evaluate(r.t.Context(), tenant, rule, now, nil)
			require.NoError(r.t, err)
			assert.Equal(r.t, want, byLabelText(found), expr)
			found, err = store{r}.evaluate(r.t.Context(), "blue", rule, now, nil)
			require.NoError(r.t, err)
			assert.Zero(r.t, byLabelText(found)["{}"], "another tenant has no spans")
		}
		rule, err := traceQLRule(r.t, `{} | histogram_over_time(duration)`)
		require.NoError(r.t, err)
		found, err := store{r}.evaluate(r.t.Context(), tenant, rule, now, nil)
		require.NoError(r.t, err)
		require.Len(r.t, found, 15)
		assert.Subset(r.t, byLabelText(found), map[string]float64{
			`{le="0.002097152"}`: 0, `{le="0.536870912"}`: 0, `{le="1.073741824"}`: 1, `{le="4.294967296"}`: 2, `{le="17.179869184"}`: 2, `{le="+Inf"}`: 3,
		})
	})
}

func TestARangeOfATraceQLRuleEqualsItsSingleEvaluations(t *testing.T) {
	for seed := range uint64(10) {
		withRig(t, func(r *rig) {
			random, now := rand.New(rand.NewPCG(seed, 0)), time.Now()
			for i := range uint64(random.IntN(60)) {
				r.span(testSpan{
					trace: i, service: oneOf(random, "a", "b", "c"), start: plus(now, random.IntN(120)-20),
					lasts: time.Duration(random.IntN(5000)) * time.Millisecond, code: oneOf[any](random, nil, 200, "200", 500),
				})
			}
			r.reveal()
			for _, function := range []string{
				"rate()", "rate() < 0.2", "count_over_time() by (.http.code) offset 7s", "count_over_time() by (resource.service.name) < 2",
				"max_over_time(duration) by (resource.service.name)", "histogram_over_time(duration) by (.http.code)", "quantile_over_time(duration, .5, .9)",
			} {
				rule, err := traceQLRule(r.t, "{} | "+function)
				require.NoError(r.t, err)
				matrix, err := store{r}.measure(r.t.Context(), tenant, rule.Spans, now.UnixMilli(), plus(now, 90).UnixMilli(), 10_000)
				require.NoError(r.t, err)
				steps := map[int64]promql.Vector{}
				for _, series := range matrix {
					for _, s := range samplesOf(series) {
						steps[s.T] = append(steps[s.T], s)
					}
				}
				for at := now; !at.After(plus(now, 90)); at = plus(at, 10) {
					single, err := store{r}.evaluate(r.t.Context(), tenant, rule, at, nil)
					require.NoError(r.t, err)
					require.Equal(r.t, byLabelText(single), byLabelText(steps[at.UnixMilli()]), "seed %d: %s", seed, function)
				}
			}
		})
	}
}

func TestSpansFireAnAlertOnceWhetherTheyAreRetriedOrLate(t *testing.T) {
	for _, late := range []int{0, 70, 600} {
		withRig(t, func(r *rig) {
			t0 := r.load(`alert: Twice, expr: "{ status = error } | count_over_time() > 1"`, `alert: Failed, expr: "{ status = error } | count_over_time() by (name) > 0"`)
			r.start()
			until(t0, 25+late)
			for range 2 {
				r.span(testSpan{service: "shop", start: plus(t0, 24), failed: true})
			}
			until(t0, 1500)
			assert.Equal(r.t, []string{"Failed true", "Failed false"}, r.story(), "%d s late", late)
		})
	}
}

func TestADeletionOfSpansConcernsOnlyRulesInTraceQL(t *testing.T) {
	groups, err := Parse(tenant, "f", []byte(`groups: [{name: g, rules: [{alert: A, expr: "{} | rate() < 1"}, {alert: B, expr: absent(up)}]}]`))
	require.NoError(t, err)
	spans, samples := groups[0].Rules[0], groups[0].Rules[1]
	for kind, want := range map[signal.Kind][2]bool{signal.Traces: {true, false}, signal.Metrics: {false, true}, signal.Logs: {}, signal.WholeTenant: {true, true}} {
		assert.Equal(t, want, [2]bool{spans.mayReadChosen(kind, nil), samples.mayReadChosen(kind, nil)}, kind)
	}
	log := deletionLog{last: catalog.Deletions{Standing: []catalog.Deletion{{Deletion: signal.Deletion{Tenant: tenant, Kind: signal.Traces}, ID: 2}}}}
	assert.Len(t, log.between(tenant, edition{Unseen: 2}, edition{Unseen: 3}), 1)
}

// Each span is sent up to three times, some up to 14 minutes late, while nodes are killed and reads and commits fail.
func TestTheShippedSpanMetricsAreCountersThatCountEachSpanOnce(t *testing.T) {
	text, err := os.ReadFile("../../deploy/monitoring/span-metrics.yaml")
	require.NoError(t, err)
	withRig(t, func(r *rig) {
		random := rand.New(rand.NewPCG(1, 2))
		r.span(testSpan{trace: 1 << 20, service: "before", start: time.Now().Add(-5 * time.Minute)})
		loadFile(r, string(text))
		t0, kill := time.Now(), r.start()
		want := map[string]float64{}
		for trace := range uint64(60) {
			start, queued := plus(t0, 20+random.IntN(200)), random.IntN(4) == 0
			caller := testSpan{trace: trace, service: "web", kind: ptrace.SpanKindClient, start: start, lasts: 4 * time.Second, failed: random.IntN(5) == 0}
			callee := testSpan{trace: trace, id: 1, service: "cart", kind: ptrace.SpanKindServer, start: start, lasts: oneOf(random, time.Second, 3*time.Second), failed: random.IntN(5) == 0}
			edge := `{client="web", server="cart", connection_type=""}`
			if queued {
				caller.kind, callee.kind, edge = ptrace.SpanKindProducer, ptrace.SpanKindConsumer, `{client="web", server="cart", connection_type="messaging_system"}`
			}
			for _, s := range []testSpan{caller, callee} {
				for range 1 + random.IntN(3) {
					time.AfterFunc(time.Until(plus(start, oneOf(random, 5, 5, 40, 300, 840))), func() { r.span(s) })
				}
				want["traces_spanmetrics_calls_total"]++
				want["traces_spanmetrics_latency_sum"] += s.lasts.Seconds()
				if s.failed {
					want[fmt.Sprintf(`traces_spanmetrics_latency_count{service=%q, span_name="pay", status_code="STATUS_CODE_ERROR"}`, s.service)]++
				}
			}
			want["traces_service_graph_request_total"+edge]++
			want["traces_service_graph_request_server_seconds_sum"+edge] += callee.lasts.Seconds()
			if caller.failed || callee.failed {
				want["traces_service_graph_request_failed_total"+edge]++
			}
			if callee.lasts == time.Second {
				want[`traces_spanmetrics_latency_bucket{le="1.073741824"}`]++
				want[`traces_service_graph_request_server_seconds_bucket{le="1.073741824"}`]++
			}
		}
		for _, second := range []int{70, 200, 980} {
			until(t0, second)
			r.noCommits.Store(true)
			until(t0, second+20)
			kill()
			r.noCommits.Store(false)
			r.noReads.Store(true)
			kill = r.start()
			until(t0, second+50)
			r.noReads.Store(false)
		}
		until(t0, 1260)
		for selector, count := range want {
			assert.Equal(r.t, []float64{count}, r.values("sum("+selector+")"), selector)
			assert.Equal(r.t, []float64{0}, r.values("sum(resets("+selector+"[1h]) + min_over_time("+selector+"[1h]))"), "%s only rises, from 0", selector)
		}
		until(t0, 2200)
		assert.Empty(r.t, r.values(`{__name__=~"traces_.+"}`), "idle series end")
	})
}

// Spans come unevenly and on time, so a counter is exact only if the evaluations before and after an edit tile the time.
func TestTheShippedSpanMetricsCountEachSpanOnceAcrossEdits(t *testing.T) {
	text, err := os.ReadFile("../../deploy/monitoring/span-metrics.yaml")
	require.NoError(t, err)
	text, _, _ = bytes.Cut(text, []byte("  # A call is"))
	for name, edit := range map[string]map[string][]byte{
		"a rule is added":      {"f": append(slices.Clone(text), "      - {record: other, expr: vector(1)}\n"...)},
		"the group is renamed": {"f": bytes.Replace(text, []byte("name: span-metrics"), []byte("name: spans"), 1)},
		"the file is renamed":  {"f": nil, "other": text},
	} {
		t.Run(name, func(t *testing.T) {
			withRig(t, func(r *rig) {
				random := rand.New(rand.NewPCG(3, 4))
				loadFile(r, string(text))
				t0 := time.Now()
				r.start()
				for trace := range uint64(100) {
					s := testSpan{trace: trace, service: "web", start: plus(t0, 20+random.IntN(150)), lasts: time.Second}
					time.AfterFunc(time.Until(plus(s.start, 2)), func() { r.span(s) })
				}
				until(t0, 120)
				require.NoError(r.t, r.library.Change(r.t.Context(), tenant, edit))
				for _, second := range []int{300, 1200} {
					until(t0, second)
					assert.Equal(r.t, []float64{100}, r.values("sum(traces_spanmetrics_calls_total)"), "after %d s", second)
				}
			})
		})
	}
}
