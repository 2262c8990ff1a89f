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
	if known.Bug(t, "CHK-11") {
		return
	}
	synctest.Test(t, func(t *testing.T) {
		j := newJudges(t, 2)
		j.hinder = cutEveryLink
		granted := 0
		for i := range 600 {
			if _, err := j.nodes[i%2].CheckQuota(t.Context(), quota.Request{Tenant: "a", MaxRate: 100, Rows: 50}); err == nil {
				granted += 50
			}
			time.Sleep(100 * time.Millisecond)
		}
		require.LessOrEqual(t, granted, 100*(60+5)+50)
	})
}

// Each write is a minute of the rate. The keeper is out of reach for the second.
func TestBugTheNextKeeperKnowsOfAWriteThatWasLargerThanTheBurst(t *testing.T) {
	if known.Bug(t, "CHK-8") {
		return
	}
	synctest.Test(t, func(t *testing.T) {
		j := newJudges(t, 2)
		sender := j.others()[0]
		req := quota.Request{Tenant: "a", MaxRate: 100, Rows: 6000}
		_, err := sender.CheckQuota(t.Context(), req)
		require.NoError(t, err)
		j.hinder = cutEveryLink
		time.Sleep(time.Second)
		_, err = sender.CheckQuota(t.Context(), req)
		require.ErrorContains(t, err, "over its write rate limit")
	})
}

// Series 1 is 101 to this build. For half an hour it goes only to a new judge, and a flood only to another, which stands for an old keeper.
func TestBugASeriesKeepsItsPlaceWhenItGoesBackToAKeeperOfAnEarlierBuild(t *testing.T) {
	if known.Bug(t, "CHK-10") {
		return
	}
	synctest.Test(t, func(t *testing.T) {
		nodes := newJudges(t, 2).nodes
		viaOld := func(id uint64) []uint64 {
			refused, err := nodes[0].Ledger.GrantFormer(t.Context(), quota.Request{Tenant: "a", MaxSeries: 1, Series: []uint64{id}})
			require.NoError(t, err)
			return refused
		}
		require.Empty(t, viaOld(1))
		for range 180 {
			time.Sleep(10 * time.Second)
			refused, err := nodes[1].Ledger.Grant(t.Context(), quota.Request{Tenant: "a", MaxSeries: 1, Series: []uint64{101}, Former: []uint64{1}})
			require.NoError(t, err)
			require.Empty(t, refused)
			viaOld(2)
		}
		require.Empty(t, viaOld(1), "it has been written all along")
	})
}
