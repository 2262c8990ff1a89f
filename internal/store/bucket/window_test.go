package bucket_test

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"

	"pail/internal/store/bucket"
	"pail/lab/faults"
)

// This is TestReadsDoNotKeepASlowStoreOverloaded, with the same store and the same 640 callers.
// But they put, or they are spread over forty nodes. Their retries must still leave the store time for useful work.
func TestRetriesDoNotKeepASlowStoreOverloaded(t *testing.T) {
	get := func(ctx context.Context, c *bucket.Client) error {
		_, err := c.Get(ctx, "key", bucket.GetOptions{})
		return err
	}
	put := func(ctx context.Context, c *bucket.Client) error {
		_, err := c.Put(ctx, "key", nil, always)
		return err
	}
	for _, c := range []struct {
		name  string
		nodes int
		call  func(context.Context, *bucket.Client) error
	}{{"puts of 5 nodes", 5, put}, {"puts of 40 nodes", 40, put}, {"gets of 40 nodes", 40, get}} {
		t.Run(c.name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				const perSecond, seconds, callers = 400, 120, 640
				var mu sync.Mutex
				free := time.Now()
				store := serving{serve: func(ctx context.Context) error {
					mu.Lock()
					wait := max(time.Until(free), 0) + time.Second/perSecond
					free = time.Now().Add(wait)
					mu.Unlock()
					return sleep(ctx, wait)
				}}
				ctx, stop := context.WithCancel(t.Context())
				var calling sync.WaitGroup
				defer calling.Wait()
				defer stop()
				var done atomic.Int64
				for range c.nodes {
					client := newClient(t, store, bucket.ClientOptions{})
					for range callers / c.nodes {
						calling.Go(func() {
							for ctx.Err() == nil {
								if c.call(ctx, client) == nil {
									done.Add(1)
								}
							}
						})
					}
				}
				time.Sleep(seconds * time.Second)
				mu.Lock()
				defer mu.Unlock()
				t.Logf("%d calls ended, and the store is %.0f s behind", done.Load(), time.Until(free).Seconds())
				assert.Greater(t, done.Load(), int64(perSecond*seconds/2), "half of the store's work must be of use")
			})
		})
	}
}

// Callers come at twice the rate that the store can serve, whatever becomes of them, and give up after 5 s.
// The store also serves those that have given up.
func TestCallersThatGiveUpDoNotKeepASlowStoreOverloaded(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const perSecond, seconds, nodes = 200, 120, 20
		var mu sync.Mutex
		free := time.Now()
		store := serving{serve: func(ctx context.Context) error {
			mu.Lock()
			wait := max(time.Until(free), 0) + time.Second/perSecond
			free = time.Now().Add(wait)
			mu.Unlock()
			return sleep(ctx, wait)
		}}
		var clients []*bucket.Client
		for range nodes {
			clients = append(clients, newClient(t, store, bucket.ClientOptions{}))
		}
		var calling sync.WaitGroup
		var done atomic.Int64
		for i := range 2 * perSecond * seconds {
			calling.Go(func() {
				ctx, cancel := context.WithTimeout(t.Context(), 5*time.Second)
				defer cancel()
				if _, err := clients[i%nodes].Put(ctx, "key", nil, always); err == nil {
					done.Add(1)
				}
			})
			time.Sleep(time.Second / (2 * perSecond))
		}
		calling.Wait()
		t.Logf("%d calls ended, and the store is %.0f s behind", done.Load(), time.Until(free).Seconds())
		assert.Greater(t, done.Load(), int64(perSecond*seconds/2), "half of the store's work must be of use")
		assert.Less(t, time.Until(free), 5*time.Second)
	})
}

// Reads come 64 at once, as those of a scan do, beside deletions that always take long.
func TestAStoreThatStallsNowAndThenKeepsItsHedges(t *testing.T) {
	for _, profile := range []faults.Profile{faults.Stalls, faults.Hostile} {
		synctest.Test(t, func(t *testing.T) {
			c := newClient(t, faults.Wrap(bucket.NewMemory(), faults.NewModel(profile, 1)), bucket.ClientOptions{})
			times := make([]time.Duration, 64*300)
			for burst := range 300 {
				var calling sync.WaitGroup
				calling.Go(func() { _ = c.Delete(t.Context(), []string{fmt.Sprint(burst)}) })
				for i := burst * 64; i < (burst+1)*64; i++ {
					calling.Go(func() {
						times[i] = timed(func() { _, _ = c.Get(t.Context(), fmt.Sprint(i), bucket.GetOptions{Load: bucket.Blocks}) })
					})
				}
				calling.Wait()
			}
			t.Logf("%s: p50 %v, p99 %v, p99.9 %v, %d requests", profile, quantile(times, 0.5), quantile(times, 0.99), quantile(times, 0.999), c.Requests().Get)
			assert.Less(t, quantile(times, 0.5), 30*time.Millisecond)
			assert.Less(t, quantile(times, 0.999), 350*time.Millisecond)
		})
	}
}

func TestCallsThatAreStuckOnTheirKeysDoNotShutOutTheOthers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newClient(t, putFunc{put: func(ctx context.Context, key string, _ []byte, _ bucket.Condition) (string, error) {
			if key == "stuck" {
				return "", sleep(ctx, time.Hour)
			}
			return "etag", sleep(ctx, 50*time.Millisecond)
		}}, bucket.ClientOptions{})
		ctx, stop := context.WithCancel(t.Context())
		var calling sync.WaitGroup
		defer calling.Wait()
		defer stop()
		for i := range 100 {
			limit := bucket.Limit{Timeout: time.Duration(i%2) * 5 * time.Second} // those that give up close the window
			calling.Go(func() { _, _ = c.Put(bucket.WithLimit(ctx, limit), "stuck", nil, always) })
		}
		time.Sleep(10 * time.Second)
		assert.Less(t, timed(func() {
			for range 20 {
				put(t, c, "key", "", always)
			}
		}), 2*time.Second)
	})
}
