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
		req := Request{Tenant: "a", Kind: kind, Keys: keys.All, Snapshot: g.snapshot(), Timeout: time.Second, Hold: 20 * time.Second, Body: []byte("rows")}
		want, err := g.Scan(t.Context(), req)
		require.NoError(t, err)
		require.NotEmpty(t, want)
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

func TestAScanWithoutABodyRenewsAHoldAndAShorterOneDoesNotEndIt(t *testing.T) {
	bothTails(t, func(t *testing.T, g *rig) {
		g.start()
		g.write()
		req := Request{Tenant: "a", Kind: kind, Keys: keys.All, Snapshot: g.snapshot(), Timeout: time.Second, Hold: 20 * time.Second, Body: []byte("rows")}
		want, err := g.Scan(t.Context(), req)
		require.NoError(t, err)
		g.write()
		g.writer.Compact()
		g.refresh()
		renewal, short := req, req
		renewal.Body = nil
		short.Hold = time.Millisecond
		for range 3 {
			for _, other := range []Request{renewal, short} {
				_, err = g.Scan(t.Context(), other)
				require.NoError(t, err)
			}
			time.Sleep(req.Hold - time.Second)
		}
		got, err := g.Scan(t.Context(), req)
		require.NoError(t, err)
		require.NotEmpty(t, want)
		require.Equal(t, string(want), string(got))
	})
}
