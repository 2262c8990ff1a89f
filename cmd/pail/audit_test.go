package main

import (
	"encoding/json"
	"fmt"
	"net/http"
	"net/url"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"pail/internal/activity"
	"pail/internal/audit"
)

func (s *site) eventsIn(text string) []audit.Event {
	var found audit.Found
	require.NoError(s, json.Unmarshal([]byte(text), &found), text)
	return found.Events
}

func thisMonth() string { return time.Now().UTC().Format(activity.MonthLayout) }

// summaryOf has the oldest first.
func summaryOf(events []audit.Event) (lines []string) {
	for _, e := range events {
		by, _, _ := strings.Cut(e.By, "@")
		if strings.HasPrefix(by, "bucket:") {
			by = "bucket"
		}
		lines = append([]string{fmt.Sprintf("%v %s %s: %s", e.Tenants, by, e.Action, e.Outcome)}, lines...)
	}
	return lines
}

func TestEachChangeIsAnEventThatOnlyItsTenantSeesAndNoneCanDelete(t *testing.T) {
	s := newSite(t)
	sre := s.withIssuer().Token(nil)
	birch, reader := s.credential("b", "birch", "manage"), s.credential("r", "acme", "read")
	node := s.serve()
	s.writeAll(node, "apple", bearer(sre)...)
	file := filepath.Join(t.TempDir(), "shop.yaml")
	require.NoError(t, os.WriteFile(file, []byte("groups: [{name: g, rules: [{record: r, expr: up}]}]"), 0o600))
	s.pail("rules", "load", file, "--tenant", "acme")
	s.pail("rules", "list", "--tenant", "acme")
	s.refused("rules", "delete", "absent", "--tenant", "acme")
	s.pail("access", "limit", "birch", "--series", "10")
	s.pail("retention")
	s.refused("retention", "--tenant", "acme", "1ms")
	s.pail("retention", "--tenant", "acme", "1s", "--apply")
	s.pail("repair", "--apply")
	require.Equal(t, http.StatusAccepted, s.send(node+"/prometheus/config/v1/rules/ns", "{name: g, rules: [{record: q, expr: up}]}", bearer(birch)...).status)
	asForm := bearer(sre, "Content-Type", "application/x-www-form-urlencoded")
	deletion := url.Values{"signal": {"logs"}, "match[]": {ofShop}}.Encode()
	for _, path := range []string{"/preview", ""} {
		require.Equal(t, http.StatusOK, s.send(node+"/api/v1/deletions"+path, deletion, asForm...).status)
	}
	require.Equal(t, http.StatusBadRequest, s.send(node+"/api/v1/deletions", "signal=none", asForm...).status)
	require.Equal(t, http.StatusOK, s.send(node+"/api/v1/deletions", "signal=whole-tenant", asForm...).status)

	ofAcme := s.eventsIn(s.send(node+"/api/v1/audit/changes", "", bearer(sre)...).body)
	assert.Equal(t, []string{
		"[acme] bucket pail access group add: ok",
		"[acme] bucket pail access add: ok",
		"[acme] bucket pail rules load: ok",
		"[acme] bucket pail retention: ok",
		"[acme] person:ada POST /api/v1/deletions: 200",
		"[acme] person:ada POST /api/v1/deletions: 400",
		"[acme] person:ada POST /api/v1/deletions: 200",
	}, summaryOf(ofAcme))
	assert.Equal(t, []string{"1815", "signal=logs", "1s --tenant=acme --apply=true"}, []string{ofAcme[2].Subject, ofAcme[2].Detail, ofAcme[3].Detail})
	assert.Equal(t, []string{
		"[birch] bucket pail access add: ok", "[birch] bucket pail access limit: ok", "[birch] credential:b POST /prometheus/config/v1/rules/ns: 202",
	}, summaryOf(s.eventsIn(s.send(node+"/api/v1/audit/changes", "", bearer(birch)...).body)))
	assert.Equal(t, http.StatusForbidden, s.send(node+"/api/v1/audit/changes", "", bearer(reader)...).status)
	assert.Equal(t, http.StatusBadRequest, s.send(node+"/api/v1/audit/changes?tenant=acme", "", bearer(birch)...).status)
	all := s.pail("audit", "--json")
	assert.Len(t, s.eventsIn(all), 11, "with the issuer's, which is no tenant's")
	assert.NotContains(t, all, birch)
	assert.Contains(t, s.pail("audit", "--limit", "1"), "add --end 2")

	backups, restored := "file://"+t.TempDir(), "file://"+t.TempDir()
	require.NoError(t, s.cluster.Nodes()[0].Terminate(t.Context()))
	s.pail("backup", "--to", backups)
	s.pail("backup", "--to", backups, "--verify")
	s.pail("restore", "--from", backups, "--bucket", restored)
	assert.Equal(t, append(summaryOf(s.eventsIn(all)), "[] bucket pail restore: ok"), summaryOf(s.eventsIn(s.pail("audit", "--json", "--bucket", restored))))
	assert.Regexp(t, `acme +logs +2 `, s.pail("usage", "--month", thisMonth(), "--bucket", restored))
	s.pail("fsck", "--bucket", restored)
}

func TestUsageAndQueriesOutlastTheirNodes(t *testing.T) {
	s := newSite(t)
	apple, both := s.credential("a", "apple", "manage"), s.credential("ab", "apple,birch", "manage")
	s.pail("access", "limit", "apple", "--series", "50")
	nodes := []string{s.serve("--compact-interval", "1s"), s.serve("--compact-interval", "1s")}
	s.writeAll(nodes[0], "first", bearer(apple)...)
	s.rowsInBlocks(map[string]int64{"logs": 2, "metrics": 2, "traces": 2})
	s.awaitRoster(nodes)
	lines := func(node string, headers ...string) string {
		return s.send(node+reads[3], "", append(headers, "X-Read-Consistency", "strong")...).body
	}
	require.Contains(t, lines(nodes[0], bearer(apple)...), "first")
	require.Contains(t, lines(nodes[0], bearer(both)...), "first")
	require.Eventually(t, func() bool { return len(s.eventsIn(s.pail("audit", "--queries", "--json"))) == 2 }, time.Minute, time.Second)
	s.cluster.Nodes()[0].Kill()

	require.Equal(t, "{}", s.send(nodes[1]+"/v1/logs", s.logs("second"), bearer(apple)...).body)
	s.send(nodes[1]+"/api/v1/query?query=up%7B", "", bearer(apple)...)
	require.NoError(t, s.cluster.Nodes()[1].Terminate(t.Context()))
	assert.Regexp(t, `(?s)apple +metrics +2 .* 1 of 50\n.*apple +logs +3 +0 +shop`, s.pail("usage", "--month", thisMonth()), "with no node")

	node := s.serve()
	var usage activity.Usage
	require.NoError(t, json.Unmarshal([]byte(s.send(node+"/api/v1/usage?month="+thisMonth(), "", bearer(apple)...).body), &usage))
	for _, u := range usage.Tenants {
		if u.Signal == "logs" {
			assert.Equal(t, []int64{3, 2}, []int64{u.Rows, u.Queries})
			assert.Positive(t, u.QueryBlockBytes)
		}
	}
	assert.Len(t, usage.Tenants, 3)
	assert.NotContains(t, s.pail("usage", "--month", "2020-01"), "apple")
	assert.Contains(t, s.refused("usage", "--month", "2020-13"), "such as 2027-01")

	queries := func(secret string) []audit.Event {
		return s.eventsIn(s.send(node+"/api/v1/audit/queries", "", bearer(secret)...).body)
	}
	own := queries(apple)
	require.Equal(t, []string{"[apple] credential:a GET /loki/api/v1/query_range: 200", "[apple] credential:a GET /api/v1/query: 400"}, summaryOf(own))
	assert.Equal(t, ofShop, own[1].Detail)
	assert.Positive(t, own[1].BlockBytes)
	assert.Positive(t, own[1].ReplyBytes)
	assert.Len(t, queries(both), 3)
}

// Objects of events are compressed, so a search of the bucket's bytes would not find it.
func TestNoEventHasAValueThatWasSearchedFor(t *testing.T) {
	s := newSite(t)
	node := s.serve()
	s.writeAll(node, "hunter2")
	asked := []string{
		"/loki/api/v1/query_range?query=" + url.QueryEscape(ofShop+` |= "hunter2"`),
		"/loki/api/v1/query_range?query=hunter2",
		"/api/v1/query?query=" + url.QueryEscape(`queue_depth{queue='hunter2'}`),
		"/api/v1/series?match[]=" + url.QueryEscape("queue_depth{queue=`hunter2`}"),
		"/tempo/api/search?q=" + url.QueryEscape(`{name="hunter2"}`),
		"/tempo/api/search?tags=" + url.QueryEscape(`password=hunter2`),
		"/api/traces?service=shop&tags=" + url.QueryEscape(`{"password":"hunter2"}`),
	}
	for _, path := range asked {
		s.send(node+path, "")
	}
	s.send(node+"/loki/api/v1/tail?query=hunter2", "", "Upgrade", "websocket", "Connection", "Upgrade")
	require.NoError(t, s.cluster.Nodes()[0].Terminate(t.Context()))
	all := s.pail("audit", "--queries", "--json")
	assert.NotContains(t, all, "hunter2")
	var details []string
	for _, e := range slices.Backward(s.eventsIn(all)) {
		details = append(details, e.Detail)
	}
	require.Greater(t, len(details), len(asked))
	assert.Equal(t, []string{ofShop + " |= ?", "", "queue_depth{queue=?}", "queue_depth{queue=?}", "{name=?}", "tags", "service tags"}, details[:len(asked)])
}
