package shard

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pail/internal/base/keys"
)

func TestAHeldSnapshotOutlastsFlushesForAWhile(t *testing.T) {
	bothTails(t, func(t *testing.T, g *rig) {
		g.start()
		g.write()
		req := Request{Tenant: "a", Kind: kind, Keys: keys.All, Snapshot: g.snapshot(), Timeout: time.Second, Hold: 20 * time.Second}
		want, err := g.Scan(t.Context(), req)
		require.NoError(t, err)
		for range 3 {
			g.write()
			g.writer.Compact()
			g.refresh()
			g.sees(upTo(g.rows)...)
			got, err := g.Scan(t.Context(), req)
			require.NoError(t, err)
			require.Equal(t, string(want), string(got))
		}
		time.Sleep(req.Hold + time.Second)
		_, err = g.Scan(t.Context(), req)
		require.ErrorIs(t, err, ErrOvertaken)
	})
}
