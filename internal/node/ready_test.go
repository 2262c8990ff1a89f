package node_test

import (
	"context"
	"log/slog"
	"math/rand/v2"
	"net/http"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"pail/internal/compact"
	"pail/internal/node"
	"pail/internal/store/bucket"
)

// denyingBucket is a bucket that can come to refuse a node's credentials.
type denyingBucket struct {
	bucket.Bucket
	denies atomic.Bool
}

func (b *denyingBucket) Get(ctx context.Context, key string, opt bucket.GetOptions) (bucket.Object, error) {
	if b.denies.Load() {
		return bucket.Object{}, bucket.ErrDenied
	}
	return b.Bucket.Get(ctx, key, opt)
}

func TestANodeWhoseCredentialsAreRefusedIsNotReady(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store, network := &denyingBucket{Bucket: bucket.NewMemory()}, new(pipes)
		listener, _, addr := network.listen(t)
		running, stop := context.WithCancel(t.Context())
		ended := make(chan error, 1)
		go func() {
			ended <- node.Serve(running, node.Config{
				Bucket: store, Addr: addr, Ingest: true, Query: true, Memory: 1 << 30, Cores: 2, Random: rand.Uint64,
				FlushInterval: 100 * time.Millisecond, CompactInterval: 30 * time.Second, Sweep: compact.DefaultSweepTimes,
				Log: slog.New(slog.DiscardHandler),
			}, listener)
		}()
		defer func() {
			stop()
			require.NoError(t, <-ended)
			time.Sleep(time.Minute) // for the goroutines of its connections
		}()
		client := &http.Client{Transport: &http.Transport{DialContext: network.dial, DisableKeepAlives: true}}
		requireAfter := func(wait time.Duration, status int) {
			t.Helper()
			time.Sleep(wait)
			reply, err := client.Get("http://" + addr + "/ready")
			require.NoError(t, err)
			require.NoError(t, reply.Body.Close())
			require.Equal(t, status, reply.StatusCode)
		}
		requireAfter(10*time.Second, http.StatusOK)
		store.denies.Store(true)
		requireAfter(20*time.Second, http.StatusOK)
		requireAfter(15*time.Second, http.StatusServiceUnavailable)
		for range 60 {
			requireAfter(time.Second, http.StatusServiceUnavailable)
		}
		store.denies.Store(false)
		requireAfter(10*time.Second, http.StatusOK)
	})
}
