//go:build large

package main

import (
	"fmt"
	"net/http"
	"strings"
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
