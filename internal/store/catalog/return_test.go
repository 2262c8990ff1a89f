package catalog_test

import (
	"context"
	"errors"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"pail/internal/store/bucket"
	"pail/internal/store/catalog"
)

// absent never answers a get that began while it was away, or fails it.
type absent struct {
	bucket.Bucket
	away  atomic.Bool
	fails bool
}

func (a *absent) Get(ctx context.Context, key string, opt bucket.GetOptions) (bucket.Object, error) {
	switch {
	case !a.away.Load():
		return a.Bucket.Get(ctx, key, opt)
	case a.fails:
		return bucket.Object{}, errors.New("connection refused")
	}
	<-ctx.Done()
	return bucket.Object{}, ctx.Err()
}

// Only a few refreshes may be under way, and all of those began in the outage.
func TestRefreshesThatHangInAnOutageDoNotHideTheStoresReturn(t *testing.T) {
	r := rand.New(rand.NewPCG(7748, 1))
	var longest time.Duration
	for i := range 40 {
		synctest.Test(t, func(t *testing.T) {
			store := &absent{Bucket: bucket.NewMemory(), fails: i%2 == 1}
			client := bucket.NewClient(store, bucket.ClientOptions{Seed: r.Uint64()})
			defer client.Close()
			require.NoError(t, catalog.Create(t.Context(), client, r.Uint64))
			c, err := catalog.Open(t.Context(), client)
			require.NoError(t, err)

			store.away.Store(true)
			outage := time.Duration(r.Int64N(int64(100 * time.Second)))
			var reads sync.WaitGroup
			for end := time.Now().Add(outage); time.Now().Before(end); time.Sleep(70 * time.Millisecond) {
				reads.Go(func() { _, _ = c.Refresh(t.Context()) })
			}
			store.away.Store(false)
			back := time.Now()
			_, err = c.Refresh(t.Context())
			require.NoError(t, err)
			reads.Wait()
			assert.Less(t, time.Since(back), 2*time.Second, "after an outage of %v", outage)
			longest = max(longest, time.Since(back))
		})
	}
	t.Log("the longest wait was", longest)
}
