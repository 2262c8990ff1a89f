//go:build bugs

package bugs

import (
	"testing"

	"pail/lab/known"
)

func TestBugADeletionBeforeTheUpgradeStopsNoOtherReplay(t *testing.T) {
	t.Parallel()
	if !known.Bug(t, "drills-6", `BUG: `) {
		script(t, "drills-6-a-deletion-before-the-upgrade.py")
	}
}

func TestBugAnEditThatMovesAndRewritesNamesakesPagesOnce(t *testing.T) {
	t.Parallel()
	if !known.Flaky(t, "bounds-2", `BUG: `) {
		script(t, "bounds-2-namesakes-move-and-are-rewritten.py")
	}
}
