package bucket_test

import (
	"context"
	"errors"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"pail/internal/store/bucket"
)

// sickly is a bucket whose reads take a second, and whose puts fail or hang until it is cured.
type sickly struct {
	bucket.Bucket
	failure error // nil hangs
	cured   atomic.Bool
}

func (s *sickly) Get(ctx context.Context, key string, opt bucket.GetOptions) (bucket.Object, error) {
	time.Sleep(time.Second)
	return s.Bucket.Get(ctx, key, opt)
}

func (s *sickly) Put(ctx context.Context, key string, data []byte, cond bucket.Condition) (string, error) {
	switch {
	case s.cured.Load():
		return s.Bucket.Put(ctx, key, data, cond)
	case s.failure != nil:
		return "", s.failure
	}
	<-ctx.Done()
	return "", ctx.Err()
}

func TestAWatchTimesEachCallAndNotTheJob(t *testing.T) {
	for _, failure := range []error{nil, errors.New("500")} {
		synctest.Test(t, func(t *testing.T) {
			var watch bucket.Watch
			store := &sickly{Bucket: bucket.NewMemory(), failure: failure}
			client := bucket.NewClient(store, bucket.ClientOptions{Watch: &watch})
			defer time.Sleep(time.Minute) // for the attempts that lost
			defer client.Close()
			ctx, cancel := context.WithCancel(t.Context())
			defer cancel()
			reports := make(chan *bucket.Trouble, 100)
			go watch.Run(ctx, func(t *bucket.Trouble) { reports <- t })
			go func() {
				for ctx.Err() == nil {
					_, _ = client.Get(ctx, "other", whole)
				}
			}()
			time.Sleep(time.Hour)
			require.Empty(t, reports, "a slow store is not in trouble")

			began := time.Now()
			go func() { _, _ = client.Put(ctx, "stuck", nil, always) }()
			first := <-reports
			assert.Less(t, time.Since(began), 4*time.Second)
			assert.Equal(t, "put stuck", first.Call)
			assert.Equal(t, failure, first.Err)
			for report := first; !report.Hopeless; {
				report = <-reports
			}
			assert.InDelta(t, 33, time.Since(began).Seconds(), 3, "though reads are answered all the time")

			store.cured.Store(true)
			assert.Nil(t, <-reports)
			time.Sleep(time.Minute)
			assert.Empty(t, reports)
		})
	}
}

// The caller's goroutine stands still for a minute before its second attempt, as it does in a process that is paused.
func TestAWatchDoesNotBlameTheStoreForAPause(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var watch bucket.Watch
		store := &sickly{Bucket: bucket.NewMemory()}
		client := bucket.NewClient(store, bucket.ClientOptions{Watch: &watch})
		defer time.Sleep(time.Minute) // for the attempts that lost
		defer client.Close()
		_, err := client.Get(t.Context(), "other", whole)
		require.ErrorIs(t, err, bucket.ErrNotFound)
		attempts, woken := 0, make(chan struct{})
		nextKey := func() string {
			if attempts++; attempts == 2 {
				time.Sleep(time.Minute)
				close(woken)
			}
			return "stuck"
		}
		go func() { _, _ = client.PutAny(t.Context(), 1, nextKey, nil) }()
		<-woken
		time.Sleep(20 * time.Second)
		assert.False(t, watch.Trouble().Hopeless)
		time.Sleep(15 * time.Second)
		assert.True(t, watch.Trouble().Hopeless)
	})
}
