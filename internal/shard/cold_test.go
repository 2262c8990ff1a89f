package shard

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"pail/internal/base/keys"
	"pail/internal/sched"
	"pail/internal/signal"
	"pail/internal/store/catalog"
	"pail/internal/store/commit"
)

func TestFewScansReadBlocksBesideTheWarmingWhileTheCPUIsShort(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		short, hasty := false, Request{Timeout: coldTurn / 4}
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
		done, err := c.enter(t.Context(), Request{Class: sched.Rule})
		require.NoError(t, err)
		done()

		time.Sleep(coldTurn)
		require.Len(t, admitted(), starvedColdScans, "scans that are stuck give up their turns")
	})
}

// uncachedTail always reads blocks, and never ends its turn.
type uncachedTail struct{ signal.Tail }

func (uncachedTail) Scan(_ context.Context, v signal.View, _ []byte) (_ []byte, err error) {
	if v.Cold != nil {
		_, err = v.Cold()
	}
	return nil, err
}

func TestScansTakeTurnsOnlyUntilTheCacheIsWarm(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		h := &replica{keys: keys.All, tail: uncachedTail{}, lanes: map[commit.LaneID]*heldLane{}}
		h.begin(newVersion(catalog.First(1), h.kind, h.keys))
		s := &Server{Config: Config{Gate: sched.NewGate(1<<20, 1)}, cold: newColdTurns(func() bool { return true })}
		s.replicas.Store(&[]*replica{h})
		scan := func() error {
			_, err := s.Scan(t.Context(), Request{Keys: keys.All, Timeout: coldTurn / 4})
			return err
		}
		for range starvedColdScans {
			require.NoError(t, scan())
		}
		require.ErrorIs(t, scan(), errCold)
		h.warm.Store(true)
		require.NoError(t, scan())
	})
}
