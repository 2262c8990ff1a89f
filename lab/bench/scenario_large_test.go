//go:build large || speed

package bench

import (
	"bytes"
	"encoding/json"
	"fmt"
	"os/exec"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"pail/lab/fleet"
	"pail/lab/launch/launchtest"
)

// scenarios runs pail-lab bench, which fails after a wrong answer. It is in a process of its own, since it confines itself.
func scenarios(t *testing.T, flags string, more ...string) []*Report {
	_, lab := launchtest.Binaries(t)
	cmd := exec.CommandContext(t.Context(), lab, append(strings.Fields("bench --json --memory 1GB --warmup 1s "+flags), more...)...)
	var progress bytes.Buffer
	cmd.Stderr = &progress
	out, err := cmd.Output()
	require.NoError(t, err, "%s\n%s", &progress, out)
	var reports []*Report
	for decoder := json.NewDecoder(bytes.NewReader(out)); decoder.More(); {
		report := new(Report)
		require.NoError(t, decoder.Decode(report))
		reports = append(reports, report)
	}
	return reports
}

// requireEventDone lets a report fail for its times, which mean little at this size, and for nothing else.
func requireEventDone(t *testing.T, report *Report) {
	for _, failure := range report.Scenario.Failures {
		require.Regexp(t, "p99|recover|went on at|ran late", failure, report.Table())
	}
}

func TestLargeScenariosKillTheirNodesOneAfterAnother(t *testing.T) {
	reports := scenarios(t, "--scale 0.004 --age 0 --minute 6 --scenario zone,third")
	require.Len(t, reports, 2)
	for i, report := range reports {
		requireEventDone(t, report)
		assert.Len(t, report.Scenario.Deaths, 2+i)
		assert.Equal(t, 1, report.Scenario.QueryCores)
	}
}

// This has the load of TestLargeOverloadFindsACapacityAndDoublesIt, and those of its checks that do not go by the clock: pail-lab
// fails after a wrong answer, a crash, or an audit that was not answered.
func TestLargeOverloadOfRealNodesIsOfferedAndNoAnswerIsWrong(t *testing.T) {
	const flags = "--scale 0.012 --age 0 --minute 6 --scenario"
	search := scenarios(t, flags, "capacity")[0]
	capacity := max(1, search.Scenario.Overload.Capacity)
	report := scenarios(t, flags, "overload", "--capacity", fmt.Sprint(capacity))[0]
	assert.Equal(t, capacity, report.Scenario.Overload.Capacity)
	for _, signal := range fleet.Signals {
		assert.Positive(t, report.Sent[signal.String()].Rows, report.Table())
	}
}

func TestLargeRunsStartFromOneSavedStoreAtTheSameAge(t *testing.T) {
	const flags = "--scale 0.002 --age 10s --seconds 12 --largest 0.5 --saved-store"
	dir := t.TempDir()
	first := scenarios(t, flags, dir)[0]
	second := scenarios(t, flags, dir)[0]
	assert.Equal(t, first.Seed, second.Seed)
	assert.Equal(t, 0.5, first.Largest)
	assert.Equal(t, 0.5, second.Largest)
	assert.InDelta(t, first.AgeSeconds, second.AgeSeconds, 10)
}

func TestLargeTheHotScenarioSlowsAnOwnerAndTellsItsQueriesApart(t *testing.T) {
	report := scenarios(t, "--scale 0.002 --minute 6 --scenario", "hot")[0]
	hot := report.Scenario.Hot
	require.NotEmpty(t, hot.SlowNode, report.Table())
	var slowed, held int
	for _, w := range hot.Windows {
		slowed += w.Slowed.Rules
		held += w.Held
	}
	assert.Positive(t, slowed)
	assert.Positive(t, held)
	assert.Greater(t, report.Offered.Series, report.Offered.Queries)
}
