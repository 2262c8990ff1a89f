package rules

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus/testutil"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"pail/internal/base/refusal"
	"pail/internal/rules/expression"
	"pail/internal/rules/memory"
)

// numbered repeats a text, with its number in place of each #.
func numbered(count int, text string) string {
	var all strings.Builder
	for i := range count {
		all.WriteString(strings.ReplaceAll(text, "#", fmt.Sprint(i)))
	}
	return all.String()
}

func withGroupLabel(bytes, rules int) string {
	return "groups: [{name: g, labels: {a: " + strings.Repeat("x", bytes) + "}, rules: [" + numbered(rules, "{record: r#, expr: a},") + "]}]"
}

func TestAFileThatStandsForFarMoreThanItsTextIsRefused(t *testing.T) {
	long := strings.Repeat("x", 100_000)
	costly := strings.Repeat("(x|yy){1000}", 10)
	group := func(rules string) string { return "groups: [{name: g, rules: [" + rules + "]}]" }
	for name, c := range map[string]struct{ text, complaint string }{
		"group labels": {withGroupLabel(100_000, 200), "once expanded"},
		"aliased text": {group("{alert: a, expr: a, annotations: &a {a: " + long + "}}," + numbered(200, "{alert: a#, expr: a, annotations: *a},")), "once expanded"},
		"merged rules": {group("&r {record: r, expr: " + long + "}," + numbered(200, "{<<: *r, record: r#},")), "once expanded"},
		"PromQL":       {group(numbered(30, `{record: r#, expr: 'a{b=~"`+costly+`"}'},`)), "once expanded"},
		"LogQL":        {group(numbered(30, `{record: r#, expr: 'rate({a="b"} |~ "`+costly+`" [1m])'},`)), "once expanded"},
		"many keys":    {group("{alert: a, expr: a, annotations: {" + numbered(1001, "a#: b,") + "}}"), "1000 keys"},
		"equal keys":   {group("{alert: a, expr: a, annotations: {" + numbered(500, "a: b,") + "}}"), "is repeated"},
		"a cycle":      {"groups: &g [*g]", "contains itself"},
	} {
		t.Run(name, func(t *testing.T) {
			_, err := Parse(tenant, "f", []byte(c.text))
			require.Error(t, err)
			require.Less(t, len(err.Error()), 1000)
			assert.ErrorContains(t, err, c.complaint)
			assert.Equal(t, refusal.Invalid, refusal.Of(err))
		})
	}
}

func TestALargeOrdinaryFileIsTaken(t *testing.T) {
	text := "groups: [{name: g, labels: {team: shop, tier: web}, rules: [{alert: a, expr: a, annotations: &a {summary: It is down}}," +
		numbered(10_000, `{alert: a#, expr: 'up{job=~"shop-#|cart-.+"} == 0', annotations: *a},`) + "]}]"
	groups, err := Parse(tenant, "f", []byte(text))
	require.NoError(t, err)
	assert.Equal(t, "It is down", groups[0].Rules[10_000].Annotations["summary"])
}

func TestARuleIsNotTriedAgainstEveryNameOfALargeGroup(t *testing.T) {
	groups, err := Parse(tenant, "f", []byte(`groups: [{name: g, rules: [{record: a, expr: m7}, {record: b, expr: other}, {record: c, expr: '{__name__=~"x.+"}'}]}]`))
	require.NoError(t, err)
	rules := groups[0].Rules
	names := map[string]bool{}
	for i := range expression.MaxTriedNames {
		names[fmt.Sprint("m", i)] = true
	}
	assert.False(t, rules[2].mayRead(names))
	names["one_more"] = true
	assert.True(t, rules[0].mayRead(names))
	assert.False(t, rules[1].mayRead(names))
	assert.True(t, rules[2].mayRead(names))
}

// failing counts the rules that have failed for want of memory, and those that have not failed.
func (r *rig) failing(tenant string) (failed, working int) {
	statuses, err := r.newRuler().Status(r.t.Context(), tenant, func(*Group) bool { return true })
	require.NoError(r.t, err)
	for _, status := range statuses {
		for _, result := range status.Results {
			if result.Error == "" {
				working++
			} else if assert.Contains(r.t, result.Error, "raise --memory") {
				failed++
			}
		}
	}
	return failed, working
}

func TestTheResultsOfAllGroupsShareTheNodesMemory(t *testing.T) {
	pad := strings.Repeat("x", 10_000)
	for name, c := range map[string]struct {
		groups          string
		failed, working int
	}{
		// The tenant has 1 MiB for series and 8 MiB for alerts. A rule's 30 series take 0.3 MB, and its alerts 3 MB.
		"one group":   {"{name: g, interval: 10s, rules: [" + numbered(10, "{record: r#, expr: m, labels: {pad: "+pad+"}},") + "]}", 7, 3},
		"many groups": {numbered(10, "{name: g#, interval: 10s, rules: [{record: r#, expr: m, labels: {pad: "+pad+"}}]},"), 7, 3},
		"alerts":      {numbered(4, "{name: g#, interval: 10s, rules: [{alert: a#, expr: m, for: 1h, annotations: {pad: "+strings.Repeat(pad, 10)+"}}]},"), 2, 2},
	} {
		t.Run(name, func(t *testing.T) {
			withRig(t, func(r *rig) {
				r.allowBlind(reasonFailed)
				load := func(tenant, groups string) {
					require.NoError(r.t, r.library.Change(r.t.Context(), tenant, map[string][]byte{"f": []byte("groups: [" + groups + "]")}))
					until(time.Now(), 31)
				}
				for i := range 30 {
					r.write(time.Now(), 1, "m", "i", fmt.Sprint(i))
				}
				cfg := r.newRuler().Config
				cfg.Memory = 4 << 20
				ruler := NewRuler(cfg)
				r.run(ruler)
				load(tenant, c.groups)
				load("blue", "{name: g, interval: 10s, rules: [{record: r, expr: vector(1)}, {alert: a, expr: vector(1)}]}")
				failed, working := r.failing(tenant)
				assert.Equal(r.t, c.failed, failed)
				assert.Equal(r.t, c.working, working)
				_, working = r.failing("blue")
				assert.Equal(r.t, 2, working)

				load(tenant, "")
				for _, b := range []*memory.Budget{ruler.series, ruler.alerts} {
					_, tenants := b.Usage()
					assert.NotContains(r.t, tenants, tenant)
				}
			})
		})
	}
}

func TestAPassThatCatchesUpIsFullByItsBytesToo(t *testing.T) {
	withRig(t, func(r *rig) {
		p := &pass{store: store{r}, group: &Group{Tenant: tenant}, contents: contents{state: &state{}}}
		for i := range 1000 {
			series := labels.FromStrings("__name__", "m", "pad", numbered(3000, fmt.Sprint(i, "-#")))
			require.NoError(r.t, p.write(promql.Vector{{Metric: series}}, nil, 0))
		}
		assert.True(r.t, p.full())
	})
}

// Whoever can put 40 KB in one log line can keep the rule from firing for anybody.
func TestOneSeriesThatCannotBeStoredSilencesNoOtherAlert(t *testing.T) {
	withRig(t, func(r *rig) {
		t0 := r.load(`alert: Denied, expr: 'sum by (user) (count_over_time({service_name="shop"} |= "denied" | logfmt [1m]))'`)
		r.log(plus(t0, 1), "denied user="+strings.Repeat("x", 40_000))
		r.log(plus(t0, 1), "denied user=root")
		r.start()
		until(t0, 15)
		failure := r.results()[0].Error
		until(t0, 300)
		assert.True(r.t, slices.ContainsFunc(r.take(), func(s sent) bool { return s.firing() && s.Labels.Get("user") == "root" }),
			"the alert for root was never sent: %.200s", failure)
	})
}

// The last rule fires first, then the one before it, and so on. docs/rules.md: a group's active alerts may have 4 MiB.
func TestAGroupsAlertsStayWithinTheirLimit(t *testing.T) {
	withRig(t, func(r *rig) {
		var rules []string
		for i := range 3 {
			rules = append(rules, fmt.Sprintf("alert: A%d, expr: heat > %d, annotations: {says: %s}", i, 3-i, strings.Repeat("x", 10_000)))
		}
		t0 := r.load(append(rules, "alert: Fire, expr: smoke > 0")...)
		for oven := range 250 {
			for step := range 3 {
				r.write(plus(t0, 10*step), float64(2+step), "heat", "oven", fmt.Sprint(oven))
			}
		}
		r.write(t0, 1, "smoke")
		r.write(plus(t0, 30), 0, "smoke")
		r.start()
		until(t0, 65)
		results, size := r.results(), 0
		for _, result := range results {
			size += alertBytes(result.Alerts)
		}
		assert.LessOrEqual(r.t, size, maxAlertBytes, "bytes of active alerts")
		assert.Empty(r.t, len(results[3].Alerts), "Fire still fires though its cause has ended: %s", results[3].Error)
	})
}

func TestFilesThatANodeHasNoMemoryForFailAndTheOthersGoOn(t *testing.T) {
	withRig(t, func(r *rig) {
		r.allowBlind(reasonFailed)
		t0 := r.load("alert: Hot, expr: vector(1)")
		cfg := r.newRuler().Config
		cfg.Memory = minMemory
		node := NewRuler(cfg)
		r.run(node)
		until(t0, 5)
		require.NoError(r.t, r.library.Change(r.t.Context(), tenant, map[string][]byte{
			"entries": []byte("groups: []" + strings.Repeat("\n", 100_000)),
			"rules":   []byte("groups: [{name: g, interval: 7d, rules: [" + numbered(20_000, "{record: r#, expr: up},") + "]}]"),
		}))
		until(t0, 125)
		statuses, err := node.Status(r.t.Context(), tenant, func(*Group) bool { return true })
		require.NoError(r.t, err)
		require.Len(r.t, statuses, 3)
		assert.Contains(r.t, statuses[0].Results[0].Error, "too many entries")
		assert.Empty(r.t, statuses[1].Results[0].Error)
		assert.Contains(r.t, statuses[2].Results[0].Error, "more than their share")
		assert.Positive(r.t, testutil.ToFloat64(node.meters.failures))
		assert.Equal(r.t, []string{"Hot true"}, slices.Compact(r.story()))
	})
}

func TestManyLongValuesSilenceNoOtherAlert(t *testing.T) {
	withRig(t, func(r *rig) {
		t0 := r.load(`alert: Denied, expr: 'sum by (user) (count_over_time({service_name="shop"} | logfmt [1m]))', annotations: {who: "{{ $labels.user }}"}`)
		for i := range 150 {
			r.log(plus(t0, 1), fmt.Sprint("user=", strings.Repeat("x", 20_000), i))
		}
		r.log(plus(t0, 1), "user=root")
		r.start()
		until(t0, 16)
		got := r.take()
		assert.Len(r.t, got, 151)
		assert.True(r.t, slices.ContainsFunc(got, func(s sent) bool { return s.Labels.Get("user") == "root" }))
	})
}

func TestAnEditThroughANodeWithoutRoomForTheFileKeepsItsAlerts(t *testing.T) {
	file := func(threshold int) []byte {
		alerts := groupWith("g", 10, 0, fmt.Sprintf("{alert: A, for: 1m, expr: vector(9) > %d}", threshold))
		return []byte(ruleFile(alerts, groupWith("h", 86400, 0, numbered(200, "{record: r#, expr: up},"))))
	}
	withRig(t, func(r *rig) {
		t0 := loadFile(r, string(file(5)))
		kill := r.start()
		until(t0, 101)
		kill()
		small := r.newLibrary()
		small.memory = memory.NewBudget("rule files", 100<<10, nil)
		require.NoError(r.t, small.Change(r.t.Context(), tenant, map[string][]byte{"f": file(6)}))
		r.start()
		until(t0, 300)
		assert.Equal(r.t, 1, episodesIn(r.take()))
	})
}
