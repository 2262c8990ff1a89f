//go:build bugs

package bugs

import "testing"

func TestANodeThatWakesAfterARollbackBringsBackNoDeletion(t *testing.T) {
	t.Parallel()
	script(t, "operator-5-a-woken-node-brings-back-no-deletion.py")
}

func TestReadsWorkAtOnceAfterASalvageOfManyCommits(t *testing.T) {
	t.Parallel()
	script(t, "operator-12-reads-work-after-a-salvage-of-many-commits.py")
}

func TestARepairStraightAfterARollbackAsksForASalvage(t *testing.T) {
	t.Parallel()
	script(t, "operator-13-a-repair-straight-after-a-rollback.py")
}

func TestASalvageKeepsTheBlocksThatARollbackBroughtBack(t *testing.T) {
	t.Parallel()
	script(t, "operator-17-a-salvage-keeps-restored-blocks.py")
}
