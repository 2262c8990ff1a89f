package bench

import (
	"net/http"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"pail/lab/fleet"
	"pail/lab/launch"
	"pail/lab/launch/launchtest"
)

// elsewhere returns a run on a cluster's nodes, as if something else had started them.
func elsewhere(c *launch.Cluster, scale float64) Config {
	return Config{
		Fleet:     fleet.Config{Scale: scale, Seed: uint64(time.Now().Unix()), Start: time.Now().Add(time.Second)},
		Ingesters: c.URLs(launch.Ingest), Queriers: c.URLs(launch.Query), Tenant: "fleet",
	}
}

func TestRealNodesUnderstandTheIncidentAndTakeTheBackfill(t *testing.T) {
	t.Parallel()
	cluster := launchtest.Start(t, launch.Config{Ingesters: 1, Queriers: 1})
	c := elsewhere(cluster, 0.00025)
	c.History = new(History)
	report, err := RunScenario(t.Context(), c, Scenario{Event: Incident, Minute: 2})
	require.NoError(t, err)
	assert.Zero(t, report.Violations+report.Errors, report.Table())
	questions := report.Scenario.Questions
	assert.Len(t, questions.Kinds, 16)
	assert.Equal(t, questions.Asked, questions.Answered, report.Table())

	report, err = RunScenario(t.Context(), c, Scenario{Event: Backfill, Minute: 2})
	require.NoError(t, err)
	assert.Zero(t, report.Violations+report.Errors, report.Table())
	assert.Positive(t, report.AgeSeconds, "it carries the first run on")
	assert.Positive(t, report.Scenario.Backfill.Lines)
	assert.Positive(t, report.Scenario.Backfill.Samples)
	assert.Empty(t, report.Scenario.Backfill.Rejections)
}

func TestDeathsFromOutsideAreFoundAndClientsComeBack(t *testing.T) {
	t.Parallel()
	cluster := launchtest.Start(t, launch.Config{Ingesters: 2, Queriers: 2, Zones: 2})
	c := elsewhere(cluster, 0.001)
	c.Zones = 2
	killed := make(chan struct{})
	go func() {
		defer close(killed)
		sleepUntil(t.Context(), c.Fleet.Start.Truncate(time.Second).Add(5*time.Second))
		assert.NoError(t, launch.Renew(t.Context(), cluster.Nodes(launch.Query)))
	}()
	report, err := RunScenario(t.Context(), c, Scenario{Event: Queriers, Minute: 4, Wait: 12 * time.Second})
	<-killed
	require.NoError(t, err)
	assert.Zero(t, report.Violations+report.Errors+report.GivenUp, report.Table())
	require.Len(t, report.Scenario.Deaths, 2, report.Table())
	for _, d := range report.Scenario.Deaths {
		assert.Equal(t, launch.Query, d.Role)
		assert.Greater(t, d.Died, 4.0)
		assert.NotNil(t, d.Replaced)
	}
}

func TestAScenarioWhoseNodesNobodyKillsIsNotMet(t *testing.T) {
	t.Parallel()
	f := new(fake)
	c := f.config(t)
	c.Zones = 2
	c.Ingesters = append(c.Ingesters, serve(t, f))
	c.Queriers = append(c.Queriers, serve(t, f))
	report, err := RunScenario(t.Context(), c, Scenario{Event: Zone, Minute: 1})
	require.NoError(t, err)
	assert.False(t, report.Scenario.Met)
	assert.Contains(t, report.Scenario.Failures, "no node died")
}

func TestAnOverloadIsOfferedBesideTheFleetAndThenAbandoned(t *testing.T) {
	t.Parallel()
	f := new(fake)
	c := f.config(t)
	c.Signals = []fleet.Signal{fleet.Metrics}
	var surplus atomic.Int64
	c.Ingesters = []string{serve(t, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.Method == http.MethodGet {
			return
		}
		body, err := decompress(r)
		assert.NoError(t, err)
		if strings.Contains(string(body), "copy2_") {
			surplus.Add(1)
			<-r.Context().Done()
			return
		}
		f.add(fleet.Metrics, body)
		w.Header().Set(headerToken, "token")
	}))}
	report, err := RunScenario(t.Context(), c, Scenario{Event: Overload, Minute: 3, Capacity: 1.5})
	require.NoError(t, err)
	assert.Zero(t, report.Violations, "no query selects the rows of the first copy: %s", report.Table())
	assert.EqualValues(t, 2*3, surplus.Load(), "two hosts for three seconds")
	assert.EqualValues(t, 2*3, report.Scenario.Overload.Abandoned)
	assert.Zero(t, report.Scenario.GivenUp)
	assert.InDelta(t, 2/1.5, report.Scenario.Overload.WritesKept, 0.4)
}

func TestALaterRunSendsWhatWasGivenUpAndChecksTheEarlierOnes(t *testing.T) {
	t.Parallel()
	path := filepath.Join(t.TempDir(), "history")
	f := new(fake)
	c := f.config(t)
	c.Ingesters = []string{serve(t, answering(http.StatusBadRequest, f))}
	run := func(c Config) *Report {
		var err error
		c.History, err = LoadHistory(path, 0, 1)
		require.NoError(t, err)
		report, err := Run(t.Context(), c)
		require.NoError(t, err)
		require.NoError(t, c.History.Save(path, 0, 1))
		return report
	}
	require.EqualValues(t, 1, run(c).Classes["ack"].GivenUp)
	c.Fleet = fleet.Config{}
	report := run(c)
	assert.Zero(t, report.Violations+report.Errors, report.Table())
	assert.Equal(t, 2*(int(report.AgeSeconds)+2), f.writes[fleet.Logs], "no second of either host is missing")

	forgetful := new(fake).config(t)
	assert.Positive(t, run(forgetful).Violations)
}

func TestAHistoryThatIsOutOfDateDoublesNothing(t *testing.T) {
	t.Parallel()
	cluster := launchtest.Start(t, launch.Config{Ingesters: 1, Queriers: 1})
	c := aged(elsewhere(cluster, 0.00025), 16*time.Second)
	c.Duration = 3 * time.Second
	rushed := new(History)
	c.History = rushed
	require.NoError(t, Rush(t.Context(), c))
	c.Age = Ageing{Exact: true}
	for range 2 {
		c.History = new(*rushed)
		c.Age.Least = time.Since(rushed.Fleet.Start.Truncate(time.Second)).Truncate(time.Second) + 5*time.Second
		report, err := Run(t.Context(), c)
		require.NoError(t, err)
		assert.Zero(t, report.Violations+report.Errors, report.Table())
	}
}

func TestAPartKeepsAHistoryOfItsOwn(t *testing.T) {
	path := filepath.Join(t.TempDir(), "history")
	require.NoError(t, (&History{Seconds: 10}).Save(path, 0, 1))
	require.NoError(t, (&History{Seconds: 20}).Save(path, 1, 2))
	for _, c := range []struct{ part, parts, seconds int }{{0, 1, 10}, {0, 2, 10}, {1, 2, 20}, {1, 3, 10}} {
		h, err := LoadHistory(path, c.part, c.parts)
		require.NoError(t, err)
		assert.Equal(t, c.seconds, h.Seconds, "part %d/%d", c.part, c.parts)
	}
}
