//go:build bugs

package bugs

import "testing"

func TestAnImportedSeriesDoesNotResumeAfterItsTwin(t *testing.T) {
	t.Parallel()
	script(t, "import-12-a-series-that-resumes-counts-its-twins-growth.py")
}

func TestABacklogAfterAnImportCountsOnce(t *testing.T) {
	t.Parallel()
	script(t, "import-13-a-backlog-after-an-import-counts-twice.py")
}
