//go:build large

package e2e

import (
	"fmt"
	"os/exec"
	"testing"

	"github.com/stretchr/testify/require"

	"pail/lab/known"
	"pail/lab/launch"
	"pail/lab/launch/launchtest"
)

// Ten nodes, the store and the checker share two cores. Nothing fails, so no ordinary tenant may be refused.
func TestBugLargeACalmCheckPassesOnCrowdedCores(t *testing.T) {
	if known.Flaky(t, "TES-7", `violations map\[((refused|unavailable|incident|too-few):\d+ ?)+\]`) {
		return
	}
	pail, lab := launchtest.Binaries(t)
	cores, err := launch.OwnCores()
	require.NoError(t, err)
	two := fmt.Sprint(cores[0], ",", cores[len(cores)-1])
	out, err := exec.CommandContext(t.Context(), "taskset", "-c", two, lab, "check", "--pail", pail, "--logs", t.TempDir(),
		"--seconds", "100", "--seed", "1036342512", "--faults", "none", "--profile", "stalls",
		"--zones", "3", "--ingesters", "6", "--queriers", "3", "--both", "1", "--memory", "1GiB").CombinedOutput()
	require.NoError(t, err, "%s", out[max(0, len(out)-2000):])
}
