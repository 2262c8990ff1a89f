package shard

import (
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
)

// load fetches commits through a window, over a link that carries one at a time. It returns how long
// that took, and the longest time for which something new would have had to queue for the link.
func load(t *testing.T, commits int, bytes, bytesPerSecond int64, roundTrip time.Duration) (took, queued time.Duration) {
	var w window
	w.init(512 << 20)
	began := time.Now()
	var mu sync.Mutex
	free := began
	var fetches sync.WaitGroup
	for range commits {
		fetches.Go(func() {
			held, err := w.enter(t.Context(), false)
			assert.NoError(t, err)
			defer w.leave(held)
			asked := time.Now()
			mu.Lock()
			wait := max(free.Sub(asked), 0)
			queued = max(queued, wait)
			free = asked.Add(wait + time.Duration(bytes)*time.Second/time.Duration(bytesPerSecond))
			sent := free
			mu.Unlock()
			time.Sleep(time.Until(sent) + roundTrip)
			w.arrived(bytes, time.Since(asked))
		})
	}
	fetches.Wait()
	return time.Since(began), queued
}

func TestLoadingFillsALinkButLeavesNoLongQueue(t *testing.T) {
	for name, c := range map[string]struct {
		commits      int
		bytes, speed int64
		roundTrip    time.Duration
		within       time.Duration
	}{
		"a narrow link":            {1000, 200 << 10, 10 << 20, 60 * time.Millisecond, 22 * time.Second},
		"a wide link":              {1000, 200 << 10, 1 << 30, 60 * time.Millisecond, 2 * time.Second},
		"tiny commits, slow store": {20000, 1 << 10, 10 << 20, 400 * time.Millisecond, 75 * time.Second},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				took, queued := load(t, c.commits, c.bytes, c.speed, c.roundTrip)
				assert.Less(t, took, c.within)
				assert.Less(t, queued, 500*time.Millisecond)
			})
		})
	}
}

func TestAGapThatAReadWaitsForGoesBeforeThoseOfLoading(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var w window
		w.init(512 << 20)
		for range 400 {
			go func() {
				held, _ := w.enter(t.Context(), false)
				time.Sleep(time.Second)
				w.leave(held)
			}()
		}
		synctest.Wait()
		began := time.Now()
		held, err := w.enter(t.Context(), true)
		assert.NoError(t, err)
		assert.LessOrEqual(t, time.Since(began), time.Second)
		w.leave(held)
		time.Sleep(time.Hour)
	})
}

// A scan waits for the oldest commit that it lacks first.
func TestGapsThatReadsWaitForGoInOrder(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var w window
		w.init(512 << 20)
		w.recent = w.size // so one at a time
		first, _ := w.enter(t.Context(), false)
		var order []int
		for i := range 6 {
			go func() {
				held, _ := w.enter(t.Context(), i%2 == 1)
				order = append(order, i)
				w.leave(held)
			}()
			synctest.Wait()
		}
		w.leave(first)
		synctest.Wait()
		assert.Equal(t, []int{1, 3, 5, 0, 2, 4}, order)
	})
}

func TestFetchesThatNeedNoBucketDoNotKeepTheWindowShut(t *testing.T) {
	const commits, get = 1500, 130 * time.Millisecond
	for _, quickEvery := range []int64{2, 3, 25, commits} {
		for _, bytes := range []int64{100 << 10, 2 << 20} {
			synctest.Test(t, func(t *testing.T) {
				var w window
				w.init(128 << 20)
				began := time.Now()
				var admitted atomic.Int64
				var fetches sync.WaitGroup
				for range commits {
					fetches.Go(func() {
						held, _ := w.enter(t.Context(), false)
						defer w.leave(held)
						size, took := bytes, get
						if admitted.Add(1)%quickEvery == 1 {
							size, took = 0, time.Millisecond
						}
						time.Sleep(took)
						w.arrived(size, took)
					})
				}
				fetches.Wait()
				assert.Less(t, time.Since(began), 10*time.Second, "%d bytes, and one in %d quick", bytes, quickEvery)
			})
		}
	}
}
