//go:build interop

package interop

import (
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"os/exec"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"pail/lab/alerttest"
	"pail/lab/launch"
	"pail/lab/launch/launchtest"
)

func TestASilenceMutesOnlyItsTenantInAnAlertmanagerThatOthersShare(t *testing.T) {
	const route = "{receiver: pager}"
	shared, own := startAlertmanager(t, route, func(alerttest.Page) {}), startAlertmanager(t, route, func(alerttest.Page) {})
	cluster := launchtest.Start(t, launch.Config{})
	binary, _ := launchtest.Binaries(t)
	pail := func(args ...string) string {
		out, err := exec.CommandContext(t.Context(), "env", slices.Concat(
			[]string{"AWS_ACCESS_KEY_ID=lab", "AWS_SECRET_ACCESS_KEY=lab", binary}, args, []string{"--bucket", cluster.BucketURL()})...).Output()
		require.NoError(t, err)
		return strings.TrimSpace(string(out))
	}
	secrets := map[string]string{
		"viewer": pail("access", "add", "viewer", "--tenant=red", "--rights=read"),
		"team":   pail("access", "add", "team", "--tenant=red", "--rights=read", `--match={job="a"}`),
	}
	tenants := []string{"red", "blue", "green"}
	for _, tenant := range tenants {
		secrets[tenant] = pail("access", "add", tenant, "--tenant", tenant, "--rights=rules")
	}
	pail("access", "alertmanager", "set", "green", own)
	node, err := cluster.Add(t.Context(), launch.Both, "--alertmanager", shared)
	require.NoError(t, err)
	ask := func(who string, status int, method, address, body string, header ...string) []byte {
		request, err := http.NewRequestWithContext(t.Context(), method, address, strings.NewReader(body))
		require.NoError(t, err)
		request.Header.Set("Authorization", "Bearer "+secrets[who])
		for pair := range slices.Chunk(header, 2) {
			request.Header.Set(pair[0], pair[1])
		}
		response, err := http.DefaultClient.Do(request)
		require.NoError(t, err)
		defer func() { _ = response.Body.Close() }()
		reply, err := io.ReadAll(response.Body)
		require.NoError(t, err)
		require.Equal(t, status, response.StatusCode, "%s %s: %s", method, address, reply)
		return reply
	}
	requireStates := func(alertmanager string, want map[string]string) {
		require.EventuallyWithT(t, func(c *assert.CollectT) {
			var alerts []struct {
				Labels map[string]string
				Status struct{ State string }
			}
			require.NoError(c, json.Unmarshal(ask("", 200, "GET", alertmanager+"/api/v2/alerts", ""), &alerts))
			states := map[string]string{}
			for _, a := range alerts {
				states[a.Labels["pail_tenant"]] = a.Status.State
			}
			assert.Equal(c, want, states)
		}, time.Minute, 100*time.Millisecond)
	}
	for _, tenant := range tenants {
		ask(tenant, 200, "PUT", node.URL+"/api/v1/rules/files/f", "groups: [{name: g, interval: 1s, rules: [{alert: Hot, expr: vector(1)}]}]")
	}
	requireStates(shared, map[string]string{"red": "active", "blue": "active"})

	silences := node.URL + "/api/v1/silences"
	silence := func(labels, duration string) string {
		return silences + "?" + url.Values{"labels": {labels}, "duration": {duration}, "comment": {"new door"}}.Encode()
	}
	hot := silence(`{"alertname": "Hot", "pail_tenant": "blue"}`, "1h")
	ask("viewer", 403, "POST", hot, "")
	ask("team", 403, "POST", hot, "")
	ask("team", 403, "GET", silences, "")
	ask("red", 403, "POST", hot, "", "X-Scope-OrgID", "blue")
	ask("red", 403, "POST", hot, "", "X-Prom-Label-Policy", "red:"+url.PathEscape(`{job="a"}`))
	for _, wrong := range []string{silence(`{}`, "1h"), silence(`{"a": ""}`, "1h"), silence(`{a="b"}`, "1h"), silence(`{"a": "b"}`, "1y"), silence(`{"": "b"}`, "1h"), hot + "&regex=1"} {
		ask("red", 400, "POST", wrong, "")
	}
	var made struct{ Data struct{ ID string } }
	require.NoError(t, json.Unmarshal(ask("red", 200, "POST", hot, ""), &made))
	ask("green", 200, "POST", hot, "")
	requireStates(shared, map[string]string{"red": "suppressed", "blue": "active"})
	requireStates(own, map[string]string{"green": "suppressed"})

	var operators struct{ SilenceID string }
	require.NoError(t, json.Unmarshal(ask("", 200, "POST", shared+"/api/v2/silences", fmt.Sprintf(
		`{"matchers": [{"name": "pail_tenant", "value": "blue", "isRegex": false}], "startsAt": %q, "endsAt": %q, "createdBy": "operator", "comment": "noisy"}`,
		time.Now().Format(time.RFC3339), time.Now().Add(time.Hour).Format(time.RFC3339)), "Content-Type", "application/json"), &operators))
	assert.Contains(t, string(ask("viewer", 200, "GET", silences, "")), made.Data.ID)
	assert.JSONEq(t, `{"status": "success", "data": []}`, string(ask("blue", 200, "GET", silences, "")))
	ask("blue", 404, "DELETE", silences+"/"+made.Data.ID, "")
	ask("blue", 404, "DELETE", silences+"/"+operators.SilenceID, "")
	ask("red", 200, "DELETE", silences+"/"+made.Data.ID, "")
	requireStates(shared, map[string]string{"red": "active", "blue": "suppressed"})

	events := pail("audit")
	assert.Regexp(t, `red .*POST /api/v1/silences.*new door.*Hot`, events)
	assert.Contains(t, events, "DELETE /api/v1/silences/"+made.Data.ID)
}
