//go:build large

package main

import (
	"context"
	"fmt"
	"net/http"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"pail/lab/launch"
)

// With this name, the unkeyed xxh3 of tenant evil, file f and the group equals that of acme, alerts.yaml and api.
// xxh3 is not made to resist that, and such a name can be computed for any group.
func TestARuleGroupCannotPassForAnotherTenants(t *testing.T) {
	const twin = "xzwptzxxqcxjjaxxjxcqqzxxdekkjaxxwvppqzxxjtzlkaxxqgaopzxxsybccaxxhbyxxzxxmzzobaxxnaalyzxxqimbaaxxjrnyzzxxbrpkaaxxyikpzzxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxx"
	s := newSite(t)
	acme, evil := s.credential("a", "acme", "admin"), s.credential("e", "evil", "admin")
	n := secStart(s, launch.Both, 512)
	load := func(secret, file, group, expr string) {
		text := fmt.Sprintf("groups: [{name: %s, interval: 1s, rules: [{alert: Down, expr: '%s'}]}]", group, expr)
		status, said := n.try(time.Minute, http.MethodPut, "/api/v1/rules/files/"+file, text, bearer(secret)...)
		require.Equal(t, http.StatusOK, status, said)
	}
	alerts := func(secret string) string { return s.send(n.url+"/api/v1/alerts", "", bearer(secret)...).body }
	require.Equal(t, "{}", s.send(n.url+"/v1/metrics", s.metrics(point{"acme-private", 0, 1}), bearer(acme)...).body)
	load(acme, "alerts.yaml", "api", "queue_depth > 0")
	require.Eventually(t, func() bool { return strings.Contains(alerts(acme), "acme-private") }, 20*time.Second, 200*time.Millisecond)

	load(evil, "f", twin, "nothing > 0")
	var seen string
	silenced, looks := 0, 0
	for end := time.Now().Add(45 * time.Second); time.Now().Before(end); time.Sleep(500 * time.Millisecond) {
		if got := alerts(evil); strings.Contains(got, "acme-private") {
			seen = got
		}
		if looks++; !strings.Contains(alerts(acme), "acme-private") {
			silenced++
		}
	}
	assert.Empty(t, seen, "what the tenant evil was shown")
	assert.Zero(t, silenced, "of %d looks, those in which acme's alert was gone though its cause held", looks)
}

// The second node only loads what the first has accepted.
func TestStoredRulesStayWithinTheMemory(t *testing.T) {
	manyGroups := func(int) string {
		return "groups: [" + secList(10_000, "{name: g#, rules: [{record: r, expr: up}]}") + "]"
	}
	manyRegexps := func(int) string {
		expr := `count_over_time({a="b"} |~ ` + strings.Repeat(`"."or`, 25_000) + `"." [1m])`
		return "groups:\n- name: g\n  interval: 7d\n  rules:\n  - {record: r, expr: &e '" + expr + "'}\n" + strings.Repeat("  - {record: r, expr: *e}\n", 20)
	}
	for name, c := range map[string]struct {
		files int
		text  func(int) string
	}{"100,000 groups": {10, manyGroups}, "two files of 126 KB": {2, manyRegexps}} {
		t.Run(name, func(t *testing.T) {
			s := newSite(t)
			door := secStart(s, launch.Ingest, 2048)
			for file := range c.files {
				t.Log(door.putRules(fmt.Sprint(file), c.text(file)))
			}
			door.process.Kill()
			secStart(s, launch.Both, 256).watch(30 * time.Second)
		})
	}
}

// The groups are 10 s behind when the query node starts. Each of their rules gives 5,000 series, in 5 MB.
func TestRulesThatCatchUpStayWithinTheMemory(t *testing.T) {
	s := newSite(t)
	door := secStart(s, launch.Ingest, 512)
	points := make([]point, 5000)
	for i := range points {
		points[i].queue = fmt.Sprintf("%01000d", i)
	}
	require.Equal(t, "{}", s.send(door.url+"/v1/metrics", s.metrics(points...)).body)
	rules := "{record: a#, expr: queue_depth}, {record: b#, expr: queue_depth}, {record: c#, expr: queue_depth}, {record: d#, expr: queue_depth}"
	status, said := door.putRules("a", "groups: ["+secList(100, "{name: g#, interval: 5s, rules: ["+rules+"]}")+"]")
	require.Equal(t, http.StatusOK, status, said)
	time.Sleep(10 * time.Second)
	secStart(s, launch.Query, 512).watch(45 * time.Second)
}

// One tenant asks for its alerts from 500 clients. The other asks five times a second.
func TestOneTenantsListsOfAlertsLeaveOthersRoom(t *testing.T) {
	n := secStart(newSite(t), launch.Both, 512)
	for tenant, groups := range map[string]int{"greedy": 1000, "other": 1} {
		text := "groups: [" + secList(groups, "{name: g#, interval: 1s, rules: [{alert: A#, expr: 'vector(1)'}]}") + "]"
		status, said := n.try(time.Minute, http.MethodPut, "/api/v1/rules/files/f", text, "X-Scope-OrgID", tenant)
		require.Equal(t, http.StatusOK, status, said)
	}
	time.Sleep(8 * time.Second)
	flood, stop := context.WithTimeout(t.Context(), time.Minute)
	var asking sync.WaitGroup
	defer asking.Wait()
	defer stop()
	for range 500 {
		asking.Go(func() {
			for ; flood.Err() == nil; time.Sleep(10 * time.Millisecond) {
				n.tryUntil(flood, http.MethodGet, "/api/v1/alerts", "", "X-Scope-OrgID", "greedy")
			}
		})
	}
	for look := 1; flood.Err() == nil; look++ {
		status, text := n.try(25*time.Second, http.MethodGet, "/api/v1/alerts", "", "X-Scope-OrgID", "other")
		require.Equal(t, http.StatusOK, status, "the other tenant's look %d: %s", look, text)
		time.Sleep(200 * time.Millisecond)
	}
}

// The rules are ordinary: 10,000 of them, in 7 MB. Their readers are slow.
func TestListingRulesStaysWithinTheMemory(t *testing.T) {
	n := secStart(newSite(t), launch.Both, 512)
	for file := range 4 {
		text := "groups:\n- name: g\n  interval: 7d\n  rules:\n"
		for i := range 2500 {
			text += fmt.Sprintf("  - {alert: a%d, expr: 'up{job=\"j%[1]d\"} == 0', annotations: {summary: %s}}\n", i, strings.Repeat("x", 600))
		}
		status, said := n.putRules(fmt.Sprint(file), text)
		require.Equal(t, http.StatusOK, status, said)
	}
	for range 100 {
		n.open("GET /api/v1/rules HTTP/1.1\r\nHost: localhost\r\n\r\n")
	}
	n.watch(20 * time.Second)
}
