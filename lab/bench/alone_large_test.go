//go:build large

package bench

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"pail/lab/fleet"
	"pail/lab/known"
	"pail/lab/launch"
	"pail/lab/launch/launchtest"
)

// The run of "Every ingester flushes alone" in lab/bench/README.md, at a scale that two cores can carry. With so few
// writes, most of an ingester's turns are empty. The simulation has the same test with a commit in every turn.
func TestLargeCompactionHoldsWhile200IngestersFlushAlone(t *testing.T) {
	if known.Flaky(t, "TES-1", `Should be zero|Should be empty|is not (less|greater) than`) {
		return
	}
	const ingesters = 200
	c := launchtest.Start(t, launch.Config{
		Ingesters: ingesters, Queriers: 3, Zones: 3, Profile: "stalls", Memory: 256 << 20,
		NodeArgs: []string{"--flush-alone", "--flush-interval", "250ms", "--compact-interval", "5s"},
		NodeEnv:  []string{"GOMAXPROCS=1"},
	})
	var progress strings.Builder
	report, err := Run(t.Context(), Config{
		Fleet:    fleet.Config{Scale: 0.001, Seed: 1, Start: time.Now().Add(2 * time.Second)},
		Duration: 80 * time.Second, Zones: 3, Progress: &progress,
		Cluster: c, Store: c.Store.URL, Ingesters: c.URLs(launch.Ingest), Queriers: c.URLs(launch.Query),
	})
	require.NoError(t, err)
	t.Log(progress.String(), report.Table())
	assert.Empty(t, report.Unfinished())
	assert.Zero(t, report.Violations+report.Errors+report.GivenUp)

	require.NotNil(t, report.Flushers)
	assert.Greater(t, *report.Flushers, ingesters/2, "so many must flush within 10 s")
	assert.GreaterOrEqual(t, *report.OpenLanes, ingesters)
	assert.Less(t, *report.Most.Backlog, 20)
	stats, err := c.Store.Stats(t.Context())
	require.NoError(t, err)
	assert.Less(t, report.Objects, stats.Created*3/4, "the objects of the first half must have been swept")
}
