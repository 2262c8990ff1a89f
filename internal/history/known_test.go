package history

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"pail/lab/known"
)

func TestBugARawBlockWithAnotherLabelStandsForNoDownsampledOne(t *testing.T) {
	if known.Bug(t, "lasts-1") {
		return
	}
	dir := t.TempDir()
	for external, resolution := range map[string]int{`"cluster": "eu"`: 300_000, `"cluster": "eu", "source": "ruler"`: 0} {
		path := filepath.Join(writeBlock(t, dir, 0, 9, named("up")), "meta.json")
		meta, err := os.ReadFile(path)
		require.NoError(t, err)
		section := fmt.Appendf(nil, `{"thanos": {"labels": {%s}, "downsample": {"resolution": %d}},`, external, resolution)
		require.NoError(t, os.WriteFile(path, append(section, meta[1:]...), 0o600))
	}
	require.ErrorContains(t, newSink().takeBlocks(t, dir, everything), "no raw block")
}
