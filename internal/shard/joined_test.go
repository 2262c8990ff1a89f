package shard

import (
	"math"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pail/internal/base/keys"
	"pail/internal/signal"
	"pail/internal/store/catalog"
)

func TestAJoinedScanIsAnsweredOnlyWhileTheWholeServesEveryPart(t *testing.T) {
	bothTails(t, func(t *testing.T, g *rig) {
		var keepsOne atomic.Bool
		g.config.Keeps = func(_ signal.Kind, s catalog.Shard) bool { return keepsOne.Load() && s.Keys.Lo == 0 }
		g.writeAs("a", 1)
		g.writeAs("a", math.MaxUint64)
		g.start()
		g.writer.Checkpoint(func(cp *catalog.Checkpoint) { cp.Split(kind, 1<<63) })
		g.refresh()
		scan := func() ([]byte, error) {
			return g.Scan(t.Context(), Request{Tenant: "a", Kind: kind, Keys: keys.All, Joined: true, Snapshot: g.snapshot(), Timeout: time.Minute})
		}
		reply, err := scan()
		require.NoError(t, err)
		require.JSONEq(t, "[1,2]", string(reply))

		keepsOne.Store(true)
		g.refresh()
		_, err = scan()
		require.ErrorIs(t, err, ErrApart)

		g.unowned.Store(true)
		time.Sleep(2 * drainFor)
		_, err = scan()
		require.ErrorIs(t, err, ErrApart)
		require.Empty(t, g.states(), "it loads nothing")
	})
}
