//go:build large

package e2e

import (
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pail/lab/launch"
	"pail/lab/launch/launchtest"
)

func TestACacheOnDiskIsNotTrustedAndLosesDeletedRows(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	r := start(t, launch.Config{Combined: 1, NodeArgs: []string{"--compact-interval=2s", "--cache-dir=" + dir}})
	binary, _ := launchtest.Binaries(t)
	pail := func(args ...string) string {
		out, err := exec.CommandContext(t.Context(), binary, append(args, "--tenant", "acme", "--url", r.URLs()[0])...).CombinedOutput()
		require.NoError(t, err, "%s", out)
		return string(out)
	}
	copies := func() []string {
		paths, err := filepath.Glob(filepath.Join(dir, "*-*-*.pail-block"))
		require.NoError(t, err)
		return paths
	}
	onDisk := func(word string) bool {
		var text strings.Builder
		for _, path := range copies() {
			if data, err := os.ReadFile(path); err == nil { // or it has just been removed
				r.writeValues(&text, path, data)
			}
		}
		return strings.Contains(text.String(), word)
	}
	words := slices.Concat(doomedWords, keptWords)
	r.sendWords(r.Nodes()[0], "acme", time.Now(), doomedWords)
	r.sendWords(r.Nodes()[0], "acme", time.Now(), keptWords)
	r.await("all three signals were on the disk", func() bool { return !slices.ContainsFunc(words, func(word string) bool { return !onDisk(word) }) })

	pail("delete", "--logs", `{service_name="shop"} |= "doomed-line"`, "--apply")
	r.await("the line had left the disk", func() bool { return !onDisk("doomed-line") && onDisk("kept-line") })

	for _, path := range copies() {
		if data, err := os.ReadFile(path); err == nil {
			data[len(data)/2]++
			require.NoError(t, os.WriteFile(path, data, 0o600))
		}
	}
	require.NoError(t, r.Renew(t.Context()))
	text := pail("query", "--strong", "words[1h]") + pail("logs", "--strong", `{service_name="shop"}`) + pail("traces", "--strong", "{}")
	for _, word := range words {
		require.Equal(t, word != "doomed-line", strings.Contains(text, word), word)
	}
	metrics, err := launch.Scrape(t.Context(), r.URLs()[0])
	require.NoError(t, err)
	rejects, _ := metrics.Sum("pail_disk_cache_rejects_total", "")
	require.Positive(t, rejects)
}
