package sched

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"pail/lab/known"
)

// Two blocks of large spans need that much. Beyond the budget, the merge takes what the collector needs to keep the node within its memory.
func TestBugAMergeOfTwoLargeBlocksBesideFullTailsStaysWithinTheBudget(t *testing.T) {
	if known.Bug(t, "SEC-20", `is not less than or equal to "384"`) {
		return
	}
	synctest.Test(t, func(t *testing.T) {
		s := New(Config{Cores: 2, Memory: 512 * mib, Program: 64 * mib})
		tails := s.Account("tails")
		for tails.Take(mib) {
		}
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		_, flush := s.Start(ctx, KeepUp, "")
		defer flush.End()
		require.NoError(t, flush.Reserve(ctx, s.TaskBytes()))
		_, merge := s.Start(ctx, Merge, "")
		defer merge.End()
		if merge.ReserveAll(ctx, 107*mib) == nil {
			assert.LessOrEqual(t, s.memory.used/mib, s.memory.limit/mib)
		}
	})
}
