//go:build large

package e2e

import (
	"os/exec"
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"

	"pail/lab/known"
	"pail/lab/launch"
	"pail/lab/launch/launchtest"
)

// This is TestLongFortyNodesPassTheCheckOnThreeCores made small enough for the time and memory of a marked test.
func TestLargeTwentyNodesPassAShortCheckOnOneCore(t *testing.T) {
	if known.Flaky(t, "OVE-1", `violations map\[((refused|unavailable|incident|too-few):\d+ ?)+\]|it took too long`) {
		return
	}
	own, err := launch.OwnCores()
	require.NoError(t, err)
	pail, lab := launchtest.Binaries(t)
	check := exec.CommandContext(t.Context(), "taskset", "-c", strconv.Itoa(own[0]), lab, "check", "--pail", pail, "--seconds", "60", "--seed", "1457122988",
		"--ingesters", "17", "--queriers", "2", "--both", "1", "--memory", "512MiB", "--node-arg=--compact-interval=5s")
	out, err := check.CombinedOutput()
	require.NoError(t, err, "%s", out)
}
