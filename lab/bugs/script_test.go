//go:build bugs

package bugs

import (
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"pail/lab/launch/launchtest"
)

func TestMain(m *testing.M) { launchtest.Main(m) }

// script requires that a script does not show its bug.
func script(t *testing.T, name string) {
	pail, _ := launchtest.Binaries(t)
	out, err := exec.CommandContext(t.Context(), "python3", "-B", filepath.Join("scripts", name), filepath.Dir(pail)).CombinedOutput()
	require.NoError(t, err, "%s", out)
}
