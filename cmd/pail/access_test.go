package main

import (
	"context"
	"encoding/base64"
	"encoding/json"
	"fmt"
	"net/http"
	"net/url"
	"os"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"pail/client"
	"pail/internal/compact"
	"pail/internal/inspect"
)

const ofShop = `{service_name="shop"}`

// reads are requests whose answers show what writeAll wrote.
var reads = []string{
	"/api/v1/query?query=queue_depth",
	"/api/v1/series?match[]=queue_depth",
	"/api/v1/label/queue/values?",
	"/loki/api/v1/query_range?query=" + url.QueryEscape(ofShop),
	"/loki/api/v1/query_range?query=" + url.QueryEscape(ofShop+` | trace_id="`+traceID+`"`),
	"/api/traces/" + traceID + "?",
	"/api/v3/traces/" + traceID + "?",
	"/api/traces?service=shop",
	"/tempo/api/v2/traces/" + traceID + "?",
	"/tempo/api/search?q=%7B%7D",
	"/tempo/api/v2/search/tag/name/values?",
	"/tempo/api/metrics/query?q=" + url.QueryEscape("{} | count_over_time() by (name)"),
	"/api/services/shop/operations?",
}

func (s *site) credential(name, tenant, rights string) string {
	return s.pail("access", "add", name, "--tenant", tenant, "--rights", rights)
}

func bearer(secret string, more ...string) []string {
	return append([]string{"Authorization", "Bearer " + secret}, more...)
}

// rowsInBlocks waits until each signal's blocks hold so many rows, and returns their listing.
func (s *site) rowsInBlocks(want map[string]int64) (listing string) {
	require.EventuallyWithT(s, func(t *assert.CollectT) {
		var files inspect.FileList
		listing = s.pail("files", "--json")
		require.NoError(t, json.Unmarshal([]byte(listing), &files))
		rows := map[string]int64{}
		for _, f := range files {
			rows[f.Signal] += f.Rows
		}
		assert.Equal(t, want, rows)
	}, 30*time.Second, 200*time.Millisecond)
	return listing
}

// Two tenants write under the same service, times, trace id, span ids and idempotency key, and each tries to pass for the other.
func TestNoTenantSeesOrAffectsAnother(t *testing.T) {
	s := newSite(t)
	secrets := map[string]string{"apple": s.credential("a", "apple", "admin"), "birch": s.credential("b", "birch", "read,write")}
	outsider := s.credential("c", "default", "admin")
	nodes := []string{s.serve("--compact-interval", "3s"), s.serve("--compact-interval", "3s")}
	other, tokens := map[string]string{"apple": "birch", "birch": "apple"}, map[string]string{}
	for tenant, secret := range secrets {
		assert.Equal(t, http.StatusForbidden, s.send(nodes[0]+"/v1/logs", s.logs("astray"), bearer(secret, "X-Scope-OrgID", other[tenant])...).status)
		headers := bearer(secret, "Idempotency-Key", "same")
		tokens[tenant] = strings.Join(s.writeAll(nodes[0], tenant, headers...), ",")
		// This would be the other's retry, if tenants shared identities.
		require.Equal(t, "{}", s.send(nodes[1]+"/v1/logs", s.logs("equal"), headers...).body)
	}
	ask := func(i int, path string) {
		for tenant, secret := range secrets {
			victim := other[tenant]
			for _, tricks := range [][]string{
				{"X-Scope-OrgID", victim}, {"X-Scope-OrgID", tenant + "|" + victim}, {"X-Scope-OrgID", tenant, "X-Scope-OrgID", victim},
				{"X-Scope-OrgID", victim, "Connection", "X-Scope-OrgID"},
			} {
				assert.Equal(t, http.StatusForbidden, s.send(nodes[i%2]+path, "", bearer(secret, tricks...)...).status, path)
			}
			for _, tricks := range [][]string{{"X-Scope-OrgID", tenant}, {"X-Commit-Token", tokens[victim]}} {
				withToken := nodes[i%2] + path + "&commit_token=" + tokens[victim]
				got := s.send(withToken, "", bearer(secret, tricks...)...)
				assert.Contains(t, got.body, tenant, path)
				assert.NotContains(t, got.body, victim, path)
				got = s.send(withToken+"&tenant="+victim, "", bearer(secret, tricks...)...)
				assert.Equal(t, http.StatusBadRequest, got.status, path)
				assert.NotContains(t, got.body, victim, path)
			}
			basic := "Basic " + base64.StdEncoding.EncodeToString([]byte(victim[:1]+":"+secret))
			assert.Equal(t, http.StatusUnauthorized, s.send(nodes[0]+path, "", "Authorization", basic).status)
			assert.Equal(t, http.StatusUnauthorized, s.send(nodes[0]+path, "", "X-Scope-OrgID", tenant, "X-Commit-Token", tokens[tenant]).status)
			assert.NotRegexp(t, "apple|birch|shop", s.send(nodes[1]+path, "", bearer(outsider, "X-Commit-Token", tokens[tenant])...).body)
		}
	}
	check := func() {
		var asking sync.WaitGroup
		for i, path := range reads {
			asking.Go(func() { ask(i, path) })
		}
		asking.Wait()
		for tenant, secret := range secrets {
			for _, how := range []string{"--strong", "--follow"} {
				assert.Contains(t, s.refused("logs", ofShop, "--url", nodes[1], how, "--secret", secret, "--tenant", other[tenant]), "403")
			}
			lines := s.pail("logs", ofShop, "--url", nodes[1], "--strong", "--secret", secret)
			assert.Equal(t, []int{2, 1, 0}, []int{strings.Count(lines, tenant), strings.Count(lines, "equal"), strings.Count(lines, other[tenant])})
		}
	}
	check()
	s.rowsInBlocks(map[string]int64{"metrics": 4, "logs": 6, "traces": 4})
	for _, p := range s.cluster.Nodes() {
		require.NoError(t, p.Restart(t.Context()))
	}
	check()
	assert.NotRegexp(t, "apple|birch", s.send(nodes[0]+"/metrics", "", bearer(outsider)...).body)
}

func TestTheFirstCredentialShutsARunningStoreAndRulesNeedNoAdmin(t *testing.T) {
	s := newSite(t)
	node := s.serve()
	secret := s.credential("ruler", "acme", "rules")
	assert.Equal(t, http.StatusUnauthorized, s.send(node+reads[0], "").status)
	assert.Equal(t, http.StatusUnauthorized, s.send(node+"/v1/logs", s.logs("a stranger's")).status)

	load := func(secret string) int {
		file := strings.NewReader("groups:\n- name: g\n  rules:\n  - {alert: A, expr: vector(1)}\n")
		request, err := http.NewRequestWithContext(t.Context(), http.MethodPut, node+"/api/v1/rules/files/a.yaml", file)
		require.NoError(t, err)
		request.Header.Set("Authorization", "Bearer "+secret)
		reply, err := http.DefaultClient.Do(request)
		require.NoError(t, err)
		require.NoError(t, reply.Body.Close())
		return reply.StatusCode
	}
	assert.Less(t, load(secret), 300)
	assert.Contains(t, s.send(node+"/api/v1/rules/files", "", bearer(secret)...).body, "a.yaml")
	for _, path := range []string{"/metrics", "/api/v1/cluster", "/debug/pprof/heap"} {
		assert.Equal(t, http.StatusForbidden, s.send(node+path, "", bearer(secret)...).status, path)
	}
}

func TestCredentialsChangeUnderARunningNode(t *testing.T) {
	s := newSite(t)
	old, writer := s.credential("old", "acme", "read"), s.credential("agent", "acme", "write")
	node := s.serve()
	s.send(node+"/v1/logs", s.logs("acme's"), bearer(writer)...)
	assert.Contains(t, s.refused("query", "up", "--url", node, "--secret", writer), "403 Forbidden")
	assert.Regexp(t, `(?s)is on.*old +acme +read\nagent +acme +write`, s.pail("access"))
	assert.NotRegexp(t, "hash|salt", s.pail("access", "list", "--json"))

	tailer, err := client.New(client.Config{URLs: []string{node}, Secret: old, Tenant: "acme", Strong: true})
	require.NoError(t, err)
	ctx, cancel := context.WithTimeout(t.Context(), 30*time.Second)
	defer cancel()
	removal := s.command(ctx, "access", "remove", "old")
	err = tailer.Follow(ctx, ofShop, s.epoch, 1, func(l client.Line) error {
		assert.Equal(t, "acme's", l.Text)
		return removal.Start() // the tail must go on reading while the command waits
	})
	assert.ErrorContains(t, err, "the node ended the tail: the credential is not valid")
	require.NoError(t, removal.Wait())
	assert.Equal(t, http.StatusUnauthorized, s.send(node+reads[0], "", bearer(old)...).status)
	assert.Equal(t, http.StatusOK, s.send(node+reads[0], "", bearer(s.credential("new", "acme", "read"))...).status)

	s.pail("fsck")
	require.NoError(t, os.WriteFile(strings.TrimPrefix(s.bucket, "file://")+"/access", []byte("{}"), 0o600))
	assert.Contains(t, s.refused("fsck"), "DAMAGED access")
	assert.Contains(t, s.refused("serve", "--listen", "127.0.0.1"+s.sparePort()), "run pail fsck")
}

func TestAnOpenStoreIsNotServedBeyondLoopback(t *testing.T) {
	s := newSite(t)
	assert.Regexp(t, "pail access add.*--insecure", s.refused("serve", "--listen", s.sparePort()))
}

func TestAnOpenStoreBeyondLoopbackTakesNoDeletion(t *testing.T) {
	s := newSite(t)
	port := s.sparePort()
	serving := s.command(s.Context(), "serve", "--insecure", "--listen", port, "--advertise", "127.0.0.1"+port)
	require.NoError(t, serving.Start())
	t.Cleanup(func() { _ = serving.Wait() })
	node := "http://127.0.0.1" + port
	s.pail("delete", "--url", node, "--metrics", "m") // which only counts, and tries until the node is up

	assert.Contains(t, s.refused("delete", "--url", node, "--whole-tenant", "--tenant", "acme", "--apply"), "pail access add")
	assert.Contains(t, s.refused("delete", "--url", node, "--lift", "1"), "pail access add")
	paths := []string{"/api/v1/admin/tsdb/delete_series?match[]=m", "/loki/api/v1/delete?start=0&query=" + url.QueryEscape(ofShop)}
	for _, path := range paths {
		assert.Equal(t, http.StatusForbidden, s.send(node+path, "{}").status, path)
	}
	assert.Equal(t, http.StatusNoContent, s.send(node+paths[0], "{}", bearer(s.credential("boss", "acme", "admin"))...).status)
}

func TestLimitsHoldAcrossNodes(t *testing.T) {
	s := newSite(t)
	s.pail("access", "limit", "few", "--series", "4")
	s.pail("access", "limit", "slow", "--rate", "1")
	assert.Regexp(t, `few +- +4 +-\nslow +1 +- +100 B\n`, s.pail("access", "limit", "slow", "--query-size", "100B"))
	nodes := []string{s.serve(), s.serve(), s.serve()}
	// A node picks a keeper among those that it knows, and a checkpoint lists them all.
	require.Eventually(t, func() bool { return strings.Count(s.pail("status", "--window", "1ms"), "true    true") == 3 }, 30*time.Second, 200*time.Millisecond)
	time.Sleep(2 * compact.CheckpointInterval)

	series := func(node int, queues ...string) reply {
		var points []point
		for _, q := range queues {
			points = append(points, point{q, 0, float64(node)})
		}
		return s.send(nodes[node]+"/v1/metrics", s.metrics(points...), "X-Scope-OrgID", "few")
	}
	for node := range nodes {
		assert.Equal(t, http.StatusOK, series(node, fmt.Sprint(node)).status)
	}
	for node := range nodes {
		got := series(node, "x", fmt.Sprint("y", node), "0")
		assert.Equal(t, http.StatusOK, got.status)
		assert.Contains(t, got.body, "series limit of 4, so 1 new series were refused")
	}
	assert.Equal(t, "{}  4", s.pail("query", "count(queue_depth)", "--url", nodes[0], "--tenant", "few", "--strong"))
	assert.Equal(t, "{}", series(1, "0", "1", "2", "x").body)

	hundred := s.logs(slices.Repeat([]string{"line"}, 100)...)
	assert.Equal(t, http.StatusOK, s.send(nodes[0]+"/v1/logs", hundred, "X-Scope-OrgID", "slow").status)
	for _, node := range nodes {
		got := s.send(node+"/v1/traces", s.spans("a"), "X-Scope-OrgID", "slow")
		assert.Equal(t, http.StatusTooManyRequests, got.status)
		assert.Contains(t, got.body, "write rate limit of 1 rows a second")
		assert.Contains(t, s.send(node+"/metrics", "").body, `pail_tenant_refused_rows_total{limit="rate",tenant="slow"} 1`)
		assert.Contains(t, s.refused("logs", ofShop, "--url", node, "--tenant", "slow", "--strong"), "query size limit of 100 B")
		assert.Equal(t, http.StatusOK, s.send(node+"/v1/logs", hundred).status)
		assert.Equal(t, http.StatusOK, s.send(node+reads[3], "").status)
	}
	assert.Contains(t, s.refused("trace", traceID, "--url", nodes[0], "--tenant", "slow", "--strong"), "not found")
}
