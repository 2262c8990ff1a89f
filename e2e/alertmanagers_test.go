package e2e

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"pail/lab/alerttest"
	"pail/lab/check"
	"pail/lab/launch"
	"pail/lab/launch/launchtest"
)

// pager is an Alertmanager that notes whose alerts it is sent.
type pager struct {
	url   string
	mu    sync.Mutex
	pages []string
}

func newPager(t *testing.T) *pager {
	p := new(pager)
	p.url = alerttest.Direct(t, func(page alerttest.Page) {
		p.mu.Lock()
		defer p.mu.Unlock()
		p.pages = append(p.pages, page.Labels["pail_tenant"]+" "+page.Labels["alertname"])
	})
	return p
}

func (p *pager) all() []string {
	p.mu.Lock()
	defer p.mu.Unlock()
	return slices.Clone(p.pages)
}

func (p *pager) distinct() []string { return slices.Compact(slices.Sorted(slices.Values(p.all()))) }

func (r rig) awaitPage(p *pager, page string) {
	r.t.Helper()
	r.await(page+" was sent", func() bool { return slices.Contains(p.all(), page) })
}

// ask makes a request of a node for a tenant, and requires a status.
func (r rig) ask(p *launch.Process, tenant string, status int, method, path, body string) string {
	r.t.Helper()
	e, _, reply := r.client.Do(r.t.Context(), node(p), method, check.Request{Path: path, Body: []byte(body), Header: http.Header{"X-Scope-Orgid": {tenant}}})
	require.Equal(r.t, status, e.Status, "%s %s: %s", method, path, reply)
	return string(reply)
}

// pail runs a command on the bucket, and returns all that it prints.
func (r rig) pail(args string) string {
	binary, _ := launchtest.Binaries(r.t)
	return r.shell(fmt.Sprintf("AWS_ACCESS_KEY_ID=lab AWS_SECRET_ACCESS_KEY=lab %q %s --bucket %q 2>&1", binary, args, r.BucketURL()))
}

func alwaysFiring(name string) string {
	return fmt.Sprintf("groups: [{name: g, interval: 1s, rules: [{alert: %s, expr: vector(1)}]}]", name)
}

func TestATenantsAlertsFollowItsAlertmanagerThroughAPauseAndALostPolicy(t *testing.T) {
	t.Parallel()
	shared, first, second := newPager(t), newPager(t), newPager(t)
	silent := httptest.NewServer(http.HandlerFunc(func(http.ResponseWriter, *http.Request) { <-t.Context().Done() }))
	t.Cleanup(silent.Close)
	r := start(t, launch.Config{Ingesters: 1, Queriers: 2, NodeArgs: []string{"--alertmanager=" + shared.url}})
	ingester, queriers := r.Nodes(launch.Ingest)[0], r.Nodes(launch.Query)
	withSecrets := func(url string) string { return "'" + strings.Replace(url, "//", "//user:hush@", 1) + "?key=hush'" }
	shown := r.pail("access alertmanager set red " + withSecrets(first.url))
	shown += r.pail("access alertmanager set green " + withSecrets(silent.URL))
	for _, tenant := range []string{"red", "green", "blue"} {
		r.ask(ingester, tenant, 200, "PUT", "/api/v1/rules/files/a", alwaysFiring("A"))
	}
	r.awaitPage(first, "red A")
	r.awaitPage(shared, "blue A")

	// One node sleeps through the change, and is then the only one left.
	queriers[0].Pause()
	r.pail("access alertmanager set red " + second.url)
	r.awaitPage(second, "red A")
	toFirst := first.all()
	r.ask(ingester, "red", 200, "PUT", "/api/v1/rules/files/b", alwaysFiring("B"))
	queriers[1].Kill()
	queriers[0].Resume()
	r.awaitPage(second, "red B")

	shown += r.pail("access") + r.pail("access --json") + r.pail("audit") + queriers[0].LogTail() + queriers[1].LogTail()
	assert.Contains(t, shown, "pail access alertmanager set")
	assert.Contains(t, shown, silent.URL)
	assert.NotContains(t, shown, "hush")
	assert.ErrorContains(t, r.RunPail(t.Context(), "access", "alertmanager", "set", "red", "host:9093", "--bucket", r.BucketURL()), "must be like")

	queriers[0].Kill()
	r.object(http.MethodDelete, "access", nil)
	fresh := r.add(launch.Query)
	r.ask(fresh, "red", 200, "PUT", "/api/v1/rules/files/a", strings.Replace(alwaysFiring("A"), "rules: [", "rules: [{alert: C, expr: vector(1)}, ", 1))
	r.await("the rules said that nobody is told", func() bool {
		_, _, reply := r.client.Do(t.Context(), node(fresh), "GET", check.Request{Path: "/api/v1/rules?rule_name[]=C", Header: http.Header{"X-Scope-Orgid": {"red"}}})
		return strings.Contains(string(reply), "has lost the tenant's Alertmanager") && strings.Contains(string(reply), `"state":"firing"`)
	})
	assert.Equal(t, []string{"blue A"}, shared.distinct())
	r.pail("access alertmanager remove red")
	r.awaitPage(shared, "red C")
	assert.Equal(t, toFirst, first.all())
	assert.Equal(t, []string{"red A", "red B"}, second.distinct())
}

func TestOnlyATenantWithoutAnAlertmanagerHearsThatNobodyIsTold(t *testing.T) {
	t.Parallel()
	own := newPager(t)
	r := start(t, launch.Config{Ingesters: 1, Queriers: 1})
	r.pail("access alertmanager set red " + own.url)
	file := filepath.Join(t.TempDir(), "a")
	require.NoError(t, os.WriteFile(file, []byte(alwaysFiring("A")), 0o600))
	for tenant, untold := range map[string]bool{"red": false, "blue": true} {
		p := r.Nodes(launch.Ingest)[0]
		for _, said := range []string{
			r.pail("rules load --tenant " + tenant + " " + file),
			r.ask(p, tenant, 200, "PUT", "/api/v1/rules/files/a", alwaysFiring("A")),
			r.ask(p, tenant, 200, "GET", "/api/v1/rules", ""),
		} {
			assert.Equal(t, untold, strings.Contains(said, "nobody is told"), "%s: %s", tenant, said)
		}
	}
	r.awaitPage(own, "red A")
	assert.Equal(t, []string{"red A"}, own.distinct())
}
