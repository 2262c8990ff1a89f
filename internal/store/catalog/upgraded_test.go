package catalog_test

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pail/internal/store/catalog"
)

func TestTheTimeOfTheUpgradeOutlastsCheckpointsAndARebuild(t *testing.T) {
	withRig(t, func(t *testing.T, r *rig) {
		r.checkpoint(func(next *catalog.Checkpoint) { next.Upgraded = 7 })
		r.checkpoint(splitLogs)
		remains, err := catalog.ReadRemains(r.ctx, r.client)
		require.NoError(t, err)
		require.EqualValues(t, 7, remains.Rebuild(catalog.Inventory{Now: time.Now()}, rand.Uint64).Upgraded)
	})
}
