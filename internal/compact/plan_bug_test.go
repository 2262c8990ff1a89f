package compact_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pail/internal/base/keys"
	"pail/lab/known"
)

func TestBugTinyBlocksWithFarTimesMerge(t *testing.T) {
	if known.Bug(t, "K45", `is not less than "20"`) {
		return
	}
	d := newDrawing(t)
	for i := range time.Duration(100) {
		ahead := -(i + 1) * 10 * day
		d.flush(d.recent(keys.All, ahead, ahead, 2000))
	}
	for range 10 {
		d.step(time.Hour)
		d.merge()
	}
	require.Less(t, len(slices.Collect(d.cp.Blocks())), 20)
}
