package bucket_test

import (
	"cmp"
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"pail/internal/store/bucket"
)

// A thousand nodes that each make a call now and then must not together flood a store that is down or slow.

func TestAQuietNodeSendsLittleToAStoreThatIsDown(t *testing.T) {
	for name, outage := range map[string]func(context.Context) error{
		"hangs for good": func(ctx context.Context) error { return sleep(ctx, time.Hour) },
		"fails":          func(context.Context) error { return errors.New("refused") },
	} {
		synctest.Test(t, func(t *testing.T) {
			const calls = 3
			back := time.Now().Add(time.Minute)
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
			time.Sleep(25 * time.Second)
			synctest.Wait()
			assert.LessOrEqual(t, inFlight.Load(), int64(3*calls), name)
			callers.Wait()
			assert.Less(t, time.Since(back), time.Second, name)
			assert.Less(t, c.Requests().Put, int64(110), name)
		})
	}
}

func TestANewNodeSoonStopsHedgingOnAStoreThatIsSlowForAll(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := scripted(t, func(ctx context.Context, _ int64) error { return sleep(ctx, 600*time.Millisecond) })
		const calls = 10
		for range calls {
			put(t, c, "key", "", always)
		}
		assert.Less(t, c.Requests().Put, int64(calls*3/2))
	})
}

func TestAQuietNodeDoesNotProbeAStoreThatAnswersLate(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := scripted(t, func(ctx context.Context, _ int64) error { return sleep(ctx, 5*time.Second) })
		const calls = 10
		for range 3 {
			put(t, c, "key", "", always)
		}
		before := c.Requests().Put
		for range calls {
			put(t, c, "key", "", always)
		}
		assert.EqualValues(t, calls, c.Requests().Put-before)
	})
}

func TestOneNewPutThatIsAnsweredReleasesThoseThatWaitForAProbe(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		back := time.Now().Add(20 * time.Second)
		c := newClient(t, putFunc{put: func(_ context.Context, key string, _ []byte, _ bucket.Condition) (string, error) {
			if key == "broken" || time.Now().Before(back) {
				return "", errors.New("refused")
			}
			return "etag", nil
		}}, bucket.ClientOptions{})
		for range 32 {
			go func() { _, _ = c.Put(t.Context(), "broken", nil, always) }()
		}
		var callers sync.WaitGroup
		callers.Go(func() { put(t, c, "sound", "", always) })
		time.Sleep(time.Until(back))
		put(t, c, "new", "", always)
		callers.Wait()
		assert.Less(t, time.Since(back), 2*time.Second)
	})
}

func TestASoundPutNoticesTheStoresReturnBesideManyThatFailForGood(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		back := time.Now().Add(20 * time.Second)
		c := newClient(t, putFunc{put: func(_ context.Context, key string, _ []byte, _ bucket.Condition) (string, error) {
			if key == "broken" || time.Now().Before(back) {
				return "", errors.New("refused")
			}
			return "etag", nil
		}}, bucket.ClientOptions{})
		for range 32 {
			go func() { _, _ = c.Put(t.Context(), "broken", nil, always) }()
		}
		put(t, c, "sound", "", always)
		assert.Less(t, time.Since(back), 2*time.Second)
	})
}

// Each answer to a knock lets all puts retry for a while.
func TestAStoreThatAnswersOnlyKnocksGetsOne(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var knocks atomic.Int64
		c := newClient(t, putFunc{put: func(_ context.Context, _ string, _ []byte, cond bucket.Condition) (string, error) {
			if cond.IfMatch == "" {
				return "", errors.New("the disk is full")
			}
			knocks.Add(1)
			return "", bucket.ErrConflict
		}}, bucket.ClientOptions{})
		for range 32 {
			go func() { _, _ = c.Put(t.Context(), "key", nil, always) }()
		}
		time.Sleep(10 * time.Second)
		before := c.Requests().Put
		time.Sleep(time.Minute)
		assert.Less(t, c.Requests().Put-before, int64(80))
		assert.Equal(t, int64(1), knocks.Load())
	})
}

func TestKnocksThatAreAnsweredLateReleaseThePutsOnce(t *testing.T) {
	putsWithKnocksOf := func(delay time.Duration) (puts int64) {
		synctest.Test(t, func(t *testing.T) {
			c := newClient(t, putFunc{put: func(ctx context.Context, _ string, _ []byte, cond bucket.Condition) (string, error) {
				if cond.IfMatch == "" {
					return "", errors.New("the disk is full")
				}
				return "", cmp.Or(sleep(ctx, delay), bucket.ErrConflict)
			}}, bucket.ClientOptions{})
			for range 200 {
				go func() { _, _ = c.Put(t.Context(), "key", nil, always) }()
			}
			time.Sleep(time.Minute)
			puts = c.Requests().Put
		})
		return puts
	}
	assert.Less(t, putsWithKnocksOf(20*time.Second), putsWithKnocksOf(0)*5/4)
}

func TestASoundPutNoticesTheReturnOfAStoreThatAnsweredKnocksAllAlong(t *testing.T) {
	for range 10 { // it may be lucky
		synctest.Test(t, returnBesideDoomedPuts)
	}
}

func returnBesideDoomedPuts(t *testing.T) {
	back := time.Now().Add(20 * time.Second)
	c := newClient(t, putFunc{put: func(_ context.Context, key string, _ []byte, cond bucket.Condition) (string, error) {
		if cond.IfMatch != "" {
			return "", bucket.ErrConflict
		}
		if key == "broken" || time.Now().Before(back) {
			return "", errors.New("refused")
		}
		return "etag", nil
	}}, bucket.ClientOptions{})
	for range 32 {
		go func() { _, _ = c.Put(t.Context(), "broken", nil, always) }()
	}
	put(t, c, "sound", "", always)
	require.Less(t, time.Since(back), 2*time.Second)
}

func TestASoundPutNoticesTheEndOfAnOutageThatBeganLongAfterOthersWereDoomed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		down := time.Now().Add(time.Minute)
		back := down.Add(20 * time.Second)
		c := newClient(t, putFunc{put: func(_ context.Context, key string, _ []byte, cond bucket.Condition) (string, error) {
			switch {
			case key == "broken" || !time.Now().Before(down) && time.Now().Before(back):
				return "", errors.New("refused")
			case cond.IfMatch != "":
				return "", bucket.ErrConflict
			}
			return "etag", nil
		}}, bucket.ClientOptions{})
		for range 32 {
			go func() { _, _ = c.Put(t.Context(), "broken", nil, always) }()
		}
		time.Sleep(time.Until(down))
		put(t, c, "sound", "", always)
		assert.Less(t, time.Since(back), 2*time.Second)
	})
}
