package shard

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"pail/internal/admit"
)

func TestFewClientsScanWhileTheTailsAreFarBehind(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := &Server{strain: strain{turns: make(chan struct{}, strainedScans)}}
		enter := func(req Request) error {
			_, err := s.strain.enter(t.Context(), req)
			return err
		}
		hasty := Request{Patience: strainFor / 4}
		for range 2 * strainedScans {
			require.NoError(t, enter(hasty))
		}
		s.strain.note()
		for range strainedScans {
			require.NoError(t, enter(hasty))
		}
		require.NoError(t, enter(Request{Class: admit.Rule}))
		require.ErrorIs(t, enter(hasty), errStrained)
		require.NoError(t, enter(Request{Patience: time.Minute}), "it runs once the strain is over")
	})
}

func TestAScanThatHasWaitedLongLooksSeldom(t *testing.T) {
	const patience, commitEvery = 6 * time.Second, time.Millisecond
	var s Server
	looks, waited := 0, time.Duration(0)
	for ; waited < patience; waited += commitEvery {
		rest := s.rest(waited, patience)
		require.LessOrEqual(t, rest, waited/4)
		if waited += rest; waited <= longWait {
			require.Zero(t, rest, "a short wait ends as soon as its commit is there")
		} else {
			looks++
		}
	}
	require.Less(t, looks, 15)
	require.LessOrEqual(t, waited, patience+commitEvery)
}
