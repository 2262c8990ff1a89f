package cluster

import (
	"context"
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"pail/internal/access/quota"
	"pail/lab/known"
)

func cutEveryLink(context.Context, method) error { return errors.New("there is no route") }

func TestBugARateHoldsWhileNodesCannotReachEachOther(t *testing.T) {
	if known.Bug(t, "CHK-11", `is not less than or equal to "6550"`) {
		return
	}
	synctest.Test(t, func(t *testing.T) {
		j := newJudges(t, 2)
		j.hinder = cutEveryLink
		granted := 0
		for i := range 600 {
			if _, err := j.nodes[i%2].Keeper.Check(t.Context(), quota.Request{Tenant: "a", MaxRate: 100, Rows: 50}); err == nil {
				granted += 50
			}
			time.Sleep(100 * time.Millisecond)
		}
		require.LessOrEqual(t, granted, 100*(60+5)+50)
	})
}
