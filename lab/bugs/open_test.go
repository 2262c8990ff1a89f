//go:build bugs

package bugs

import (
	"testing"

	"pail/lab/known"
)

func TestBugAnEditThroughAnOldNodeLosesNoAlert(t *testing.T) {
	t.Parallel()
	if !known.Flaky(t, "pages-6", `BUG: `) {
		script(t, "pages-6-an-edit-through-an-old-node.py")
	}
}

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
