package bucket_test

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"

	"pail/internal/store/bucket"
)

// distant is a store that takes from one to two times least for each request, however many it gets.
func distant(least time.Duration) serving {
	var mu sync.Mutex
	random := rand.New(rand.NewPCG(1, 2))
	return serving{serve: func(ctx context.Context) error {
		mu.Lock()
		wait := least + time.Duration(random.Int64N(int64(least)))
		mu.Unlock()
		return sleep(ctx, wait)
	}}
}

func TestAStoreThatIsSlowAtAnyLoadServesBurstsOfReads(t *testing.T) {
	for _, least := range []time.Duration{500 * time.Millisecond, time.Second, 2 * time.Second} {
		for _, load := range []bucket.Load{bucket.Records, bucket.Blocks} {
			synctest.Test(t, func(t *testing.T) {
				c := newClient(t, distant(least), bucket.ClientOptions{})
				var worst time.Duration
				for range 10 {
					worst = max(worst, timed(func() {
						var reading sync.WaitGroup
						for i := range 64 {
							reading.Go(func() { _, _ = c.Get(t.Context(), fmt.Sprint(i), bucket.GetOptions{Load: load}) })
						}
						reading.Wait()
					}))
				}
				t.Logf("from %s: the slowest burst took %s; %d requests", least, worst, c.Requests().Get)
				assert.LessOrEqual(t, worst, 2*least)
			})
		}
	}
}

func TestAStoreThatIsSlowAtAnyLoadKeepsUpWithCommits(t *testing.T) {
	for _, least := range []time.Duration{500 * time.Millisecond, time.Second, 2 * time.Second} {
		synctest.Test(t, func(t *testing.T) {
			c := newClient(t, distant(least), bucket.ClientOptions{})
			times := steadyPuts(bucket.WithLimit(t.Context(), bucket.JobLimit), c, time.Minute)
			t.Logf("from %s: the slowest put took %s; %d requests", least, slices.Max(times), c.Requests().Put)
			assert.LessOrEqual(t, slices.Max(times), 2*least)
		})
	}
}

// A few puts hang for ever, and many more hang until their callers give up. The others must not wait for them.
func TestKeysThatHangDoNotHoldUpABurstOfOtherCalls(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newClient(t, putFunc{put: func(ctx context.Context, key string, _ []byte, _ bucket.Condition) (string, error) {
			if key == "stuck" {
				return "", sleep(ctx, time.Hour)
			}
			return "etag", sleep(ctx, 50*time.Millisecond)
		}}, bucket.ClientOptions{})
		ctx, stop := context.WithCancel(t.Context())
		var stuck sync.WaitGroup
		defer stuck.Wait()
		defer stop()
		for i := range 16 {
			limited := bucket.WithLimit(ctx, bucket.Limit{Timeout: time.Duration(i%2) * 5 * time.Second})
			stuck.Go(func() {
				for ctx.Err() == nil {
					_, _ = c.Put(limited, "stuck", nil, always)
				}
			})
		}
		var worst time.Duration
		for range 60 {
			time.Sleep(time.Second)
			worst = max(worst, timed(func() {
				var putting sync.WaitGroup
				for range 16 {
					putting.Go(func() { _, _ = c.Put(ctx, "key", nil, always) })
				}
				putting.Wait()
			}))
		}
		t.Logf("the slowest burst took %s", worst)
		assert.Less(t, worst, 1500*time.Millisecond)
	})
}

func TestCommitsCatchUpAfterAnOutageOfASlowStore(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		back := time.Now().Add(time.Minute)
		slow := distant(time.Second)
		c := newClient(t, serving{serve: func(ctx context.Context) error {
			if time.Now().Before(back) {
				return sleep(ctx, time.Hour)
			}
			return slow.serve(ctx)
		}}, bucket.ClientOptions{})
		times := steadyPuts(bucket.WithLimit(t.Context(), bucket.JobLimit), c, 150*time.Second)
		assert.LessOrEqual(t, slices.Max(times[len(times)*4/5:]), 2*time.Second, "a minute after the outage")
	})
}

// steadyPuts makes the puts of an ingester that commits every 250 ms, and returns how long each took.
func steadyPuts(ctx context.Context, c *bucket.Client, lasting time.Duration) []time.Duration {
	const gap = time.Second / 12
	times := make([]time.Duration, lasting/gap)
	var putting sync.WaitGroup
	for i := range times {
		putting.Go(func() {
			times[i] = timed(func() { _, _ = c.Put(ctx, fmt.Sprint(i), nil, always) })
		})
		time.Sleep(gap)
	}
	putting.Wait()
	return times
}
