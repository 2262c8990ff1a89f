package catalog_test

import (
	"context"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"pail/internal/base/round"
	"pail/internal/store/bucket"
	"pail/internal/store/catalog"
)

// oneServer answers the gets of the checkpoint in turn, and also works on those that were given up.
type oneServer struct {
	bucket.Bucket
	each time.Duration

	mu      sync.Mutex
	freeAt  time.Time
	longest time.Duration // of the waits
}

func (s *oneServer) Get(ctx context.Context, key string, opt bucket.GetOptions) (bucket.Object, error) {
	if key == catalog.CheckpointKey && !round.Sleep(ctx, s.book()) {
		return bucket.Object{}, ctx.Err()
	}
	return s.Bucket.Get(ctx, key, opt)
}

func (s *oneServer) book() time.Duration {
	s.mu.Lock()
	defer s.mu.Unlock()
	wait := max(time.Until(s.freeAt), 0) + s.each
	s.freeAt = time.Now().Add(wait)
	s.longest = max(s.longest, wait)
	return wait
}

// New query nodes whose reads all wait for a newer checkpoint ask for it more often than its server can answer.
func TestNodesThatAllRefreshDoNotBuryTheCheckpointsServer(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const nodes = 48
		server := &oneServer{Bucket: bucket.NewMemory(), each: 3 * time.Millisecond}
		var catalogs []*catalog.Catalog
		for node := range uint64(nodes) {
			client := bucket.NewClient(server, bucket.ClientOptions{Seed: node})
			defer client.Close()
			require.NoError(t, catalog.Create(t.Context(), client, rand.Uint64))
			c, err := catalog.Open(t.Context(), client)
			require.NoError(t, err)
			catalogs = append(catalogs, c)
		}
		var reads sync.WaitGroup
		var failed atomic.Int64
		for end := time.Now().Add(time.Minute); time.Now().Before(end); time.Sleep(40 * time.Millisecond) {
			for _, c := range catalogs {
				reads.Go(func() {
					ctx, cancel := context.WithTimeout(t.Context(), 3*time.Second)
					defer cancel()
					if _, err := c.Refresh(ctx); err != nil {
						failed.Add(1)
					}
				})
			}
		}
		reads.Wait()
		assert.Zero(t, failed.Load())
		server.mu.Lock()
		defer server.mu.Unlock()
		t.Log("the longest wait was", server.longest)
		assert.Less(t, server.longest, 2*time.Second)
	})
}
