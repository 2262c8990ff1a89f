//go:build large

package main

import (
	"fmt"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pail/lab/known"
	"pail/lab/launch"
)

// SEC-14. The rules are ordinary: 10,000 of them, in 7 MB. Their readers are slow.
func TestBugSecurityListingRulesStaysWithinTheMemory(t *testing.T) {
	if known.Bug(t, "SEC-11") {
		return
	}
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
