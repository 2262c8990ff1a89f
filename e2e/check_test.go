package e2e

import (
	"bytes"
	"encoding/json"
	"os/exec"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"pail/lab/check"
	"pail/lab/launch"
	"pail/lab/launch/launchtest"
)

func runCheck(t *testing.T, args ...string) (report check.Report) {
	_, lab := launchtest.Binaries(t)
	cmd := exec.CommandContext(t.Context(), lab, append([]string{"check", "--seed=1", "--rate=20", "--ingesters=1", "--json"}, args...)...)
	var progress bytes.Buffer
	cmd.Stderr = &progress
	out, err := cmd.Output()
	require.NoError(t, json.Unmarshal(out, &report), progress.String())
	require.NoError(t, err, "%s%s", report, &progress)
	return report
}

func TestShortCheck(t *testing.T) {
	t.Parallel()
	report := runCheck(t, "--seconds=45")
	for _, fault := range check.Faults {
		assert.Positive(t, report.Evidence["fault "+string(fault)], fault)
	}
}

func TestShortCheckWithDamagedListings(t *testing.T) {
	t.Parallel()
	report := runCheck(t, "--seconds=20", "--profile=listings", "--faults=listings,kill,cut-peers,partition")
	assert.Positive(t, report.Evidence["fault "+string(check.Listings)])
}

func TestShortCheckOfAlerts(t *testing.T) {
	t.Parallel()
	runCheck(t, "--seconds=20", "--alerts", "--faults=kill,kill-all,pause,isolate")
}

func TestCheckOfNodesThatOthersRun(t *testing.T) {
	t.Parallel()
	r := start(t, launch.Config{Ingesters: 1, Queriers: 1})
	pail, lab := launchtest.Binaries(t)
	config := check.Config{Cluster: launch.Config{Pail: pail, Lab: lab, Profile: "hostile"}, Duration: 15 * time.Second, Seed: 1, Rate: 20, Dir: t.TempDir()}
	config.Remote = &check.Remote{URLs: r.URLs(), Store: r.Store.URL, Say: func(text string) {
		if strings.HasPrefix(text, "Now kill") {
			for _, p := range r.Nodes() {
				p.Kill()
			}
		}
	}}
	report, err := check.Run(t.Context(), config)
	require.NoError(t, err)
	assert.Empty(t, report.Violations, report.String())

	_, err = check.Run(t.Context(), config)
	assert.ErrorContains(t, err, "has rows already")
}
