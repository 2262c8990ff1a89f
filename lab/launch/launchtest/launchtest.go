// Package launchtest starts clusters for tests, from binaries that it builds
// once for each test process. A package that uses it has
//
//	func TestMain(m *testing.M) { launchtest.Main(m) }
package launchtest

import (
	"cmp"
	"fmt"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"pail/lab/launch"
)

// prebuilt is a folder in which lab/gate has built the binaries for all tests.
var prebuilt = os.Getenv("TEST_BINARIES")

var builtDir string

// Main runs the tests, then removes the binaries.
func Main(m *testing.M) {
	m.Run()
	_ = os.RemoveAll(builtDir) // a leftover temporary directory fails no test
}

var build = sync.OnceValue(func() error {
	out, err := exec.Command("go", "list", "-m", "-f", "{{.Dir}}").Output()
	if err != nil {
		return fmt.Errorf("find the module: %w", err)
	}
	root := strings.TrimSpace(string(out))
	// Reading the source directories tells `go test` that cached results depend on them.
	for _, dir := range []string{"cmd", "internal"} {
		if err := filepath.WalkDir(filepath.Join(root, dir), func(_ string, _ fs.DirEntry, err error) error { return err }); err != nil {
			return err
		}
	}
	if builtDir, err = os.MkdirTemp("", "pail-bin-"); err != nil {
		return err
	}
	if out, err = exec.Command("go", "build", "-C", root, "-o", builtDir, "./cmd/...").CombinedOutput(); err != nil {
		return fmt.Errorf("build the binaries: %w\n%s", err, out)
	}
	return nil
})

// Binaries returns the paths of pail and pail-lab, built from the working tree. The variable
// TEST_PAIL may name another build of pail, to see whether a test fails without its fix.
func Binaries(t testing.TB) (pail, lab string) {
	t.Helper()
	dir := prebuilt
	if dir == "" {
		require.NoError(t, build())
		dir = builtDir
	}
	return cmp.Or(os.Getenv("TEST_PAIL"), filepath.Join(dir, "pail")), filepath.Join(dir, "pail-lab")
}

// Start starts a cluster that ends with the test. The test fails if a process
// ends by itself, and a failed test shows the end of every log.
func Start(t testing.TB, config launch.Config) *launch.Cluster {
	t.Helper()
	config.Pail, config.Lab = Binaries(t)
	config.Localhost = true
	c, err := launch.Start(t.Context(), config)
	require.NoError(t, err)
	t.Cleanup(func() {
		if assert.Empty(t, c.Crashes()); t.Failed() {
			for _, p := range c.Processes() {
				t.Logf("the log of %s ends:\n%s", p.Name, p.LogTail())
			}
		}
		assert.NoError(t, c.Close())
	})
	return c
}
