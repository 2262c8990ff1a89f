package bucket_test

import (
	"context"
	"errors"
	"fmt"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
	"weak"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/testutil"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"pail/internal/store/bucket"
	"pail/lab/faults"
)

// putFunc is a store with a Put of its own.
type putFunc struct {
	bucket.Bucket
	put func(ctx context.Context, key string, data []byte, cond bucket.Condition) (string, error)
}

func (p putFunc) Put(ctx context.Context, key string, data []byte, cond bucket.Condition) (string, error) {
	return p.put(ctx, key, data, cond)
}

// scripted returns a Client whose puts only call attempt, with their number from 1.
func scripted(t *testing.T, attempt func(ctx context.Context, n int64) error) *bucket.Client {
	var n atomic.Int64
	return newClient(t, putFunc{put: func(ctx context.Context, _ string, _ []byte, _ bucket.Condition) (string, error) {
		return "etag", attempt(ctx, n.Add(1))
	}}, bucket.ClientOptions{})
}

func newClient(t *testing.T, b bucket.Bucket, opt bucket.ClientOptions) *bucket.Client {
	c := bucket.NewClient(b, opt)
	t.Cleanup(c.Close)
	return c
}

func sleep(ctx context.Context, d time.Duration) error {
	select {
	case <-ctx.Done():
		return ctx.Err()
	case <-time.After(d):
		return nil
	}
}

func timed(f func()) time.Duration {
	start := time.Now()
	f()
	return time.Since(start)
}

func quantile(times []time.Duration, q float64) time.Duration {
	slices.Sort(times)
	return times[int(q*float64(len(times)-1))].Round(time.Millisecond)
}

func TestHedgingHidesStalls(t *testing.T) {
	const puts = 20_000
	for _, noHedging := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			store := faults.Wrap(bucket.NewMemory(), faults.NewModel(faults.Stalls, 1))
			c := newClient(t, store, bucket.ClientOptions{NoHedging: noHedging})
			times := make([]time.Duration, puts)
			for i := range times {
				times[i] = timed(func() { put(t, c, fmt.Sprint(i), "", always) })
			}
			extra := float64(c.Requests().Put)/puts - 1
			t.Logf("no hedging %v: p50 %v, p99 %v, p99.9 %v, %.1f%% more requests",
				noHedging, quantile(times, 0.5), quantile(times, 0.99), quantile(times, 0.999), 100*extra)
			if noHedging {
				assert.Greater(t, quantile(times, 0.999), 2*time.Second)
				assert.Zero(t, extra)
			} else {
				assert.Less(t, quantile(times, 0.999), 350*time.Millisecond)
				assert.Less(t, extra, 0.12)
			}
		})
	}
}

func TestHedgeDelayFollowsTheStore(t *testing.T) {
	for _, usual := range []time.Duration{20 * time.Millisecond, 400 * time.Millisecond} {
		synctest.Test(t, func(t *testing.T) {
			var stall atomic.Bool
			c := scripted(t, func(ctx context.Context, _ int64) error {
				if stall.Swap(false) {
					return sleep(ctx, time.Hour)
				}
				return sleep(ctx, usual)
			})
			for range 100 {
				put(t, c, "key", "", always)
			}
			time.Sleep(time.Second)
			stall.Store(true)
			assert.Equal(t, 2*usual+time.Millisecond, timed(func() { put(t, c, "key", "", always) }))
		})
	}
}

func TestStuckKeyIsLeftBehindAndLoserRunsOut(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		loser := make(chan error, 1)
		c := scripted(t, func(ctx context.Context, n int64) error {
			if n == 1 {
				loser <- sleep(ctx, 3*time.Second)
			}
			return nil
		})
		ctx, cancel := context.WithCancel(t.Context())
		keys := 0
		key, err := c.PutAny(ctx, 1, func() string { keys++; return fmt.Sprint(keys) }, nil)
		cancel()
		require.NoError(t, err)
		assert.Equal(t, "2", key)
		assert.NoError(t, <-loser)
	})
}

func TestOnlyUnclearRepliesAreRetried(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		for first, want := range map[error]error{
			bucket.ErrDenied: bucket.ErrDenied, bucket.ErrConflict: bucket.ErrConflict,
			bucket.ErrSlowDown: nil, errors.New("reset"): nil,
		} {
			_, err := scripted(t, func(_ context.Context, n int64) error {
				if n == 1 {
					return first
				}
				return nil
			}).Put(t.Context(), "key", nil, ifAbsent)
			assert.Equal(t, want, err)
		}
	})
}

func TestSlowDownEndsHedging(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := scripted(t, func(ctx context.Context, n int64) error {
			if n == 1 {
				return bucket.ErrSlowDown
			}
			return sleep(ctx, 700*time.Millisecond)
		})
		put(t, c, "key", "", always)
		assert.EqualValues(t, 2, c.Requests().Put)
	})
}

func TestVerySlowStoreStillAnswers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := scripted(t, func(ctx context.Context, _ int64) error { return sleep(ctx, 20*time.Second) })
		assert.Equal(t, 20*time.Second, timed(func() { put(t, c, "key", "", always) }))
	})
}

func TestOutageIsNotFloodedAndItsEndIsNoticed(t *testing.T) {
	for name, outage := range map[string]func(context.Context) error{
		"hangs for good": func(ctx context.Context) error { return sleep(ctx, time.Hour) },
		"fails":          func(context.Context) error { return errors.New("refused") },
	} {
		synctest.Test(t, func(t *testing.T) {
			const calls, seconds = 100, 60
			back := time.Now().Add(seconds * time.Second)
			var inFlight atomic.Int64
			c := scripted(t, func(ctx context.Context, _ int64) error {
				inFlight.Add(1)
				defer inFlight.Add(-1)
				if time.Now().Before(back) {
					return outage(ctx)
				}
				return nil
			})
			var callers sync.WaitGroup
			for range calls {
				callers.Go(func() { put(t, c, "key", "", always) })
			}
			time.Sleep(seconds * time.Second / 2)
			synctest.Wait()
			assert.LessOrEqual(t, inFlight.Load(), int64(4*calls), name)
			callers.Wait()
			assert.Less(t, time.Since(back), time.Second, name)
			assert.Less(t, c.Requests().Put, int64(2*calls*seconds), name)
		})
	}
}

func TestGivingUpSaysWhy(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := scripted(t, func(context.Context, int64) error { return errors.New("connection refused") })
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		_, err := c.Put(ctx, "some/key", nil, always)
		assert.ErrorIs(t, err, context.DeadlineExceeded)
		assert.Regexp(t, "some/key.*connection refused", err)
	})
}

// forgetful is a store that loses the reply to every Complete.
type forgetful struct {
	bucket.Bucket
	bucket.Upload
}

func (f forgetful) StartUpload(ctx context.Context, key string) (_ bucket.Upload, err error) {
	f.Upload, err = f.Bucket.StartUpload(ctx, key)
	return f, err
}

func (f forgetful) Complete(ctx context.Context) error {
	if err := f.Upload.Complete(ctx); err != nil {
		return err
	}
	return errors.New("reset")
}

func TestCompleteSurvivesALostReply(t *testing.T) {
	registry := prometheus.NewRegistry()
	c := newClient(t, forgetful{Bucket: bucket.NewMemory()}, bucket.ClientOptions{Registerer: registry, NoHedging: true})
	for _, aborted := range []bool{true, false} {
		upload, err := c.StartUpload(t.Context(), "key")
		require.NoError(t, err)
		require.NoError(t, upload.PutPart(t.Context(), 1, []byte("data")))
		if aborted {
			require.NoError(t, upload.Abort(t.Context()))
		}
		assert.Equal(t, aborted, upload.Complete(t.Context()) != nil)
	}
	assert.Equal(t, bucket.Counts{Put: 7, Get: 2, Delete: 1}, c.Requests())
	assert.Equal(t, 4, testutil.CollectAndCount(registry, "pail_bucket_requests_total"))
}

// Losers may run on for a while, but most end at once. A node must not hold all that it has uploaded in that while.
func TestABodyIsNotKeptOnceAllItsAttemptsHaveEnded(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := scripted(t, func(ctx context.Context, _ int64) error { return sleep(ctx, time.Second) })
		body := make([]byte, 1000)
		kept := weak.Make(&body[0])
		_, err := c.PutAny(t.Context(), 2, func() string { return "key" }, body)
		require.NoError(t, err)
		time.Sleep(bucket.Linger / 2)
		runtime.GC()
		assert.Nil(t, kept.Value())
	})
}
