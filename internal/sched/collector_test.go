package sched

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"pail/internal/base/round"
)

// slowHeap frees only when it is told to, and takes a while. What is allocated meanwhile stays.
type slowHeap struct {
	live, limit int64
	garbage     atomic.Int64
	collections atomic.Int64
}

func (h *slowHeap) size() (held, limit int64) { return h.live + h.garbage.Load(), h.limit }

func (h *slowHeap) collect() {
	found := h.garbage.Load()
	time.Sleep(300 * time.Millisecond)
	h.garbage.Add(-found)
	h.collections.Add(1)
}

func TestGarbageCannotOutrunTheCollector(t *testing.T) {
	const limit = 400 << 20
	for _, live := range []int64{limit / 2, limit - 1<<20, limit + 20<<20} {
		synctest.Test(t, func(t *testing.T) {
			s := New(Config{Cores: 3, Memory: 512 << 20})
			h := &slowHeap{live: live, limit: limit}
			ctx, stop := context.WithCancel(t.Context())
			defer stop()
			go s.enforce(ctx, h)
			unpaid := func() int64 {
				s.mu.Lock()
				defer s.mu.Unlock()
				return *s.memory.use("unpaid")
			}
			var working sync.WaitGroup
			for _, p := range []Priority{Fresh, ShortRead, KeepUp, LongRead, LongRead, Merge} {
				working.Go(func() {
					ctx, task := s.Start(ctx, p, "")
					defer task.End()
					for range 1000 {
						assert.NoError(t, Yield(ctx))
						time.Sleep(time.Millisecond)
						assert.Less(t, live+h.garbage.Add(400<<10), max(live, limit)+2*leastOverrun)
					}
				})
			}
			working.Wait()
			if live > limit {
				require.GreaterOrEqual(t, unpaid(), live-limit)
			}

			time.Sleep(time.Second)
			collections := h.collections.Load()
			time.Sleep(time.Minute)
			require.Equal(t, collections, h.collections.Load(), "an idle node is left alone")
			require.Zero(t, unpaid())
		})
	}
}

// The heap is larger than the accounts say, by so much that a full cache leaves no room for garbage.
func TestCachesGiveWayToACollectorThatIsShortOfRoom(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const limit = 400 << 20
		s := New(Config{Cores: 2, Memory: 512 << 20})
		ctx, stop := context.WithCancel(t.Context())
		defer stop()
		s.Account("tails").Add(200 << 20)
		h := &cachingHeap{slowHeap: slowHeap{limit: limit}}
		s.Cache(h.cache.Store)
		full := h.cache.Load()
		h.live = limit - full - 1<<20
		go s.Run(ctx)
		go s.enforce(ctx, h)

		work, task := s.Start(ctx, LongRead, "a")
		for range 5000 {
			require.NoError(t, Yield(work))
			time.Sleep(time.Millisecond)
			h.garbage.Add(400 << 10)
		}
		task.End()
		require.Less(t, h.collections.Load(), int64(40), "for 2 GB of garbage")

		time.Sleep(time.Minute)
		require.Equal(t, full, h.cache.Load(), "an idle node has its cache back")
	})
}

// cachingHeap also holds a cache that is always full.
type cachingHeap struct {
	slowHeap
	cache atomic.Int64
}

func (h *cachingHeap) size() (held, limit int64) {
	held, limit = h.slowHeap.size()
	return held + h.cache.Load(), limit
}

func TestOnlyTenantsThatHoldMuchLeaveTheCollectorItsHeadroom(t *testing.T) {
	s := New(Config{Cores: 2, Memory: 512 << 20})
	tails := s.Account("tails")
	tails.Add(290 << 20)
	before := tails.Room()
	new(headroom).set(s, 50<<20)
	require.Equal(t, before, tails.Room())

	_, task := s.Start(t.Context(), LongRead, "a")
	defer task.End()
	require.NoError(t, task.Charge(16<<20))
	require.ErrorIs(t, task.Charge(1<<20), ErrNoMemory)
}

func TestAFloodOntoAnIdleNodeCannotOutrunTheCollector(t *testing.T) {
	const limit = 400 << 20
	synctest.Test(t, func(t *testing.T) {
		tick := new(round.Tick)
		go tick.Run(t.Context())
		s := New(Config{Cores: 3, Memory: 512 << 20, Work: tick.Work})
		h := &slowHeap{live: limit - 1<<20, limit: limit}
		go s.enforce(tick.Context(t.Context()), h)
		for _, p := range []Priority{Fresh, ShortRead, LongRead, Merge} {
			time.Sleep(time.Minute + 250*time.Millisecond)
			var working sync.WaitGroup
			var peak atomic.Int64
			for range 3 {
				working.Go(func() {
					ctx, task := s.Start(t.Context(), p, "")
					defer task.End()
					for range 300 {
						assert.NoError(t, Yield(ctx))
						time.Sleep(time.Millisecond)
						peak.Store(max(peak.Load(), h.live+h.garbage.Add(400<<10)))
					}
				})
			}
			working.Wait()
			h.garbage.Store(0)
			assert.Less(t, peak.Load(), int64(limit+2*leastOverrun), p)
		}
		time.Sleep(time.Second) // for a collection to end
	})
}
