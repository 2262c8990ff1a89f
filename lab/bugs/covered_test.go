//go:build bugs

package bugs

import "testing"

func TestALiftShowsNoSampleThatAnUnawareIngesterHeld(t *testing.T) {
	t.Parallel()
	script(t, "operator-7-a-lift-shows-an-earlier-write.py")
}

func TestDearDeletionsKeepAWriteAndAPurgeWithinTheNodesMemory(t *testing.T) {
	t.Parallel()
	script(t, "guards-3-deletions-pass-every-nodes-memory.py")
}

func TestADeletionBeforeTheUpgradeStopsNoOtherReplay(t *testing.T) {
	t.Parallel()
	script(t, "drills-6-a-deletion-before-the-upgrade.py")
}
