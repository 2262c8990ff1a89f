package shard

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"pail/internal/admit"
)

func TestFewScansReadBlocksBesideTheWarmingWhileTheCPUIsShort(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		short, hasty := false, Request{Patience: coldTurn / 4}
		c := newColdTurns(func() bool { return short })
		admitted := func() (dones []func()) {
			for {
				done, err := c.enter(t.Context(), hasty)
				if err != nil {
					require.ErrorIs(t, err, errCold)
					return dones
				}
				dones = append(dones, done)
			}
		}
		dones := admitted()
		require.Len(t, dones, coldScans)
		for _, done := range dones {
			done()
		}
		short = true
		require.Len(t, admitted(), starvedColdScans)
		done, err := c.enter(t.Context(), Request{Class: admit.Rule})
		require.NoError(t, err)
		done()

		time.Sleep(coldTurn)
		require.Len(t, admitted(), starvedColdScans, "scans that are stuck give up their turns")
	})
}
