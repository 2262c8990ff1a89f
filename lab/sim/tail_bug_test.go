package sim

import (
	"testing"

	"github.com/stretchr/testify/require"

	"pail/lab/known"
)

// The others flush and sweep meanwhile, so the commits that the tail has missed are gone.
func TestBugALiveTailWaitsOutAPauseOfItsOwnNode(t *testing.T) {
	if known.Bug(t, "TAI-2") {
		return
	}
	playDamaged(t, func(s *stage) {
		require.NoError(s.t, tailThrough(s, func(c *tailedCluster) {
			defer c.readers[0].Pause().Lift()
			c.writeFor(tailOutage)
		}))
	})
}
