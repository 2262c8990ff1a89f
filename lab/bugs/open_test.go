//go:build bugs

package bugs

import (
	"testing"

	"pail/lab/known"
)

func TestBugAnEditThatMovesAndRewritesNamesakesPagesOnce(t *testing.T) {
	t.Parallel()
	if !known.Flaky(t, "bounds-2", `BUG: `) {
		script(t, "bounds-2-namesakes-move-and-are-rewritten.py")
	}
}
