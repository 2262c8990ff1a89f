package repair_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"pail/internal/compact/compacttest"
	"pail/internal/store/segment"
	"pail/lab/known"
)

func TestBugARepairLeavesAllOfAWriteOrNone(t *testing.T) {
	if known.Bug(t, "WRI-9", `\{0, 3000\} does not contain`) {
		return
	}
	withNode(t, func(t *testing.T, n *compacttest.Node) {
		var rows []compacttest.Row
		for key := range uint64(3000) {
			rows = append(rows, row(key))
		}
		n.Write(rows...)
		n.Checkpoint()
		flip(n, n.Keys(segment.Folder)[0])
		mend(t, n)
		require.Contains(t, []int{0, len(rows)}, len(n.Rows()))
	})
}
