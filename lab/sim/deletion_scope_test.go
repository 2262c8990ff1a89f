package sim

import (
	"math"
	"math/rand/v2"
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pail/internal/base/keys"
	"pail/internal/signal"
	"pail/internal/store/block"
	"pail/internal/store/bucket"
	"pail/internal/store/catalog"
)

func TestADeletionByScopeIsPurgedThoughAnEarlierReleaseHasSparedItsBlock(t *testing.T) {
	play(t, func(s *stage) {
		s.sendRows(s.start(both), "default", rowNow(signal.Metrics))
		time.Sleep(5 * time.Second)
		s.rest()
		s.killAll()

		client := bucket.NewClient(s.Store, bucket.ClientOptions{NoHedging: true})
		defer client.Close()
		cat, err := catalog.Open(s.life, client)
		require.NoError(t, err)
		base := cat.Current()
		next := catalog.Amend(base, base.Leader, rand.New(rand.NewPCG(1, 1)).Uint64)
		next.Deletions.Add(signal.Deletion{
			Tenant: "default", Kind: signal.Metrics, Selectors: []string{"m0", `{otel_scope_name="secret"}`}, Start: math.MinInt64, End: math.MaxInt64, Keys: keys.All,
		})
		for b := range base.Blocks() {
			next.SetPurged(b.ID, next.Deletions.Version)
		}
		_, err = cat.Replace(s.life, base, next)
		require.NoError(t, err)

		h := s.start(both)
		time.Sleep(10 * time.Second)
		require.False(t, s.showsSamples(h, time.Now()))
		s.until("the bytes have left", func() bool { return s.deletionsAreGone(h, "default") })
		require.Zero(t, s.rowsInBucket(h, "default"))
	})
}

func TestABlockIsSearchedOnceForADeletionByScope(t *testing.T) {
	play(t, func(s *stage) {
		h := s.start(both)
		s.sendRows(h, "default", rowNow(signal.Metrics))
		s.must(h, "default", http.MethodPost, deletionsPath, "signal=metrics", `match[]=m0{otel_scope_name="secret"}`)
		time.Sleep(time.Minute)
		s.until("the bytes have left", func() bool { return s.deletionsAreGone(h, "default") })
		refused := s.Obstruct(Refuse, requests(h, "get", block.Folder))
		defer refused.Lift()
		require.True(t, s.deletionsAreGone(h, "default"))
	})
}
