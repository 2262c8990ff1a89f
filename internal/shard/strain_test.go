package shard

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"pail/internal/sched"
)

func TestFewClientsScanWhileTheTailsAreFarBehind(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := &Server{strain: strain{turns: make(chan struct{}, strainedScans)}}
		enter := func(req Request) error {
			_, err := s.strain.enter(t.Context(), req)
			return err
		}
		hasty := Request{Timeout: strainFor / 4}
		for range 2 * strainedScans {
			require.NoError(t, enter(hasty))
		}
		s.strain.note()
		for range strainedScans {
			require.NoError(t, enter(hasty))
		}
		require.NoError(t, enter(Request{Class: sched.Rule}))
		require.ErrorIs(t, enter(hasty), errStrained)
		require.NoError(t, enter(Request{Timeout: time.Minute}), "it runs once the strain is over")
	})
}
