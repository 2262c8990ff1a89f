//go:build large

package check

import (
	"flag"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"pail/lab/launch"
	"pail/lab/launch/launchtest"
)

var (
	outsideFor = flag.Duration("outside-for", 45*time.Second, "how long the faults of the check of outside nodes last")
	// outsideClocks adds wrong clocks: in one run, such nodes answered 16,065 of 45,546 reads. It is off because of the second
	// build. Turn it on after a change that reads the time. See journal/bugs/tes-3-check-on-separate-machines.md.
	outsideClocks = flag.Bool("outside-clocks", false, "also set their clocks, for which Pail and all its libraries are compiled again")
)

// This is the check for separate machines, on one. The checker is given only addresses.
// Another nemesis, of which it knows nothing, kills, pauses and cuts the nodes, and may set their clocks.
func TestLargeOutsideNodesKeepThePromisesUnderFaults(t *testing.T) {
	ctx := t.Context()
	pail, lab := launchtest.Binaries(t)
	node := pail
	if *outsideClocks {
		node = filepath.Join(t.TempDir(), "pail")
		require.NoError(t, launch.BuildWithClock(ctx, "pail/cmd/pail", node))
	}
	cluster, err := launch.Start(ctx, launch.Config{
		Pail: node, Lab: lab, Profile: "none", Logs: t.TempDir(), StoreArgs: []string{"--links"}, NodeArgs: []string{"--compact-interval=5s", "--memory=1GiB"},
	})
	require.NoError(t, err)
	defer func() { assert.NoError(t, cluster.Close()) }()
	operator := &nemesis{client: NewClient(), cluster: cluster, profile: "hostile", longest: min(*outsideFor/8, 30*time.Second)}
	defer func() { assert.NoError(t, operator.closeLinks()) }()
	faults := Config{
		Roles:  []launch.Role{launch.Both, launch.Both, launch.Both, launch.Both},
		Faults: []Fault{Kill, Kill, Pause, CutBucket, CutPeers, Partition}, WrongClocks: *outsideClocks, Duration: *outsideFor, Seed: 1,
	}
	require.NoError(t, operator.startVictims(ctx, cluster, faults))

	var operating sync.WaitGroup
	defer operating.Wait()
	remote := &Remote{URLs: cluster.URLs(), Store: cluster.Store.URL, Say: func(text string) {
		if strings.HasPrefix(text, "Now kill") {
			operating.Wait()
			each(operator.victims, (*victim).Kill)
		} else {
			operating.Go(func() { operator.run(ctx, faults) })
		}
	}}
	dir, err := os.MkdirTemp("", "pail-check-")
	require.NoError(t, err)
	report, err := Run(ctx, Config{
		Cluster: launch.Config{Pail: pail, Lab: lab, Profile: "hostile"}, Remote: remote, Dir: dir,
		Duration: *outsideFor + operator.longest, Seed: 1, Rate: 30, Faults: []Fault{Down}, Longest: 30 * time.Second, WrongClocks: *outsideClocks,
	})
	require.NoError(t, err)
	t.Logf("%d nodes were killed, in %d events\n%s", operator.killed.Load(), len(operator.client.History().Events), report)
	require.Empty(t, report.Violations, "the history is in %s", dir)
	assert.Empty(t, operator.client.History().Incidents)
	assert.Empty(t, cluster.Crashes())
	assert.NoError(t, os.RemoveAll(dir))
}
