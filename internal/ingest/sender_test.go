package ingest

import (
	"context"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/prometheus/client_golang/prometheus/testutil"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"pail/internal/base/hedge"
	"pail/internal/health"
	"pail/internal/sched"
	"pail/internal/store/bucket"
)

// asLastOfTwelve runs a zone, and gives its last ingester to a script. Only that one's timers are late.
func asLastOfTwelve(t *testing.T, lateness time.Duration, script func(*testing.T, *member)) {
	synctest.Test(t, func(t *testing.T) {
		life, stop := context.WithCancel(t.Context())
		defer time.Sleep(time.Minute)
		defer stop()
		client := bucket.NewClient(bucket.NewMemory(), bucket.ClientOptions{})
		defer client.Close()
		zone := new(testZone)
		for range 11 {
			zone.add(life, client, DefaultInterval, 1<<20)
		}
		scheduler := sched.New(sched.Config{Memory: 1 << 30, Lateness: func() time.Duration { return lateness }})
		last := zone.add(scheduler.Context(life), client, DefaultInterval, 1<<20)
		for _, m := range zone.members {
			go m.Run(life)
		}
		script(t, last)
	})
}

func (m *member) mustWrite(t *testing.T) (took time.Duration) {
	began := time.Now()
	_, err := m.Write(t.Context(), sliceOf("a"), false)
	require.NoError(t, err)
	return time.Since(began)
}

func TestAStarvedSenderFlushesByItselfOnlyOnceTheFlushersAreDead(t *testing.T) {
	asLastOfTwelve(t, time.Second, func(t *testing.T, m *member) {
		m.mustWrite(t)
		m.paused.Store(true)
		took := m.mustWrite(t)
		require.Greater(t, took, health.DeadAfter)
		require.Less(t, took, Timeout)
	})
}

func TestANewSenderWaitsAWhileForARosterThatListsIt(t *testing.T) {
	asLastOfTwelve(t, 0, func(t *testing.T, m *member) {
		m.unlisted.Store(true)
		time.AfterFunc(time.Second, func() { m.unlisted.Store(false) })
		require.InDelta(t, time.Second, m.mustWrite(t), float64(time.Second/2))
		m.unlisted.Store(true)
		require.Less(t, m.mustWrite(t), time.Second/2, "one that is dropped does not wait")
	})
	asLastOfTwelve(t, 0, func(t *testing.T, m *member) {
		m.unlisted.Store(true)
		require.InDelta(t, joinWithin, m.mustWrite(t), float64(time.Second/2))
	})
}

func TestOnlyAStarvedSenderPaysToSendAWriteAgainPastASilentFlusher(t *testing.T) {
	for lateness, pays := range map[time.Duration]bool{0: false, time.Second: true} {
		asLastOfTwelve(t, lateness, func(t *testing.T, m *member) {
			m.mustWrite(t)
			require.True(t, m.resends.Spend(hedge.Burst))
			m.zone.members[0].paused.Store(true)
			var writes sync.WaitGroup
			for range 20 {
				writes.Go(func() {
					_, err := m.Write(t.Context(), sliceOf("a"), false)
					assert.NoError(t, err)
				})
				time.Sleep(DefaultInterval)
			}
			require.Equal(t, pays, testutil.ToFloat64(m.meter.resentWrites) == 0)
			writes.Wait()
		})
	}
}

func TestASenderGathersWritesOnlyWhileItIsStarved(t *testing.T) {
	for lateness, gathers := range map[time.Duration]bool{20 * time.Millisecond: false, time.Second: true} {
		asLastOfTwelve(t, lateness, func(t *testing.T, m *member) {
			m.commits.Latency.Observe(stuckAfter)
			m.mu.Lock()
			defer m.mu.Unlock()
			m.sender.sent = time.Now()
			require.Equal(t, gathers, m.untilNextHandOver() > 0)
		})
	}
}

func TestAWriteThatJustMissesItsFlushGoesWithTheNextOne(t *testing.T) {
	asLastOfTwelve(t, 0, func(t *testing.T, m *member) {
		const transit, writes = 15 * time.Millisecond, 1500
		m.zone.size.Store(3)
		m.zone.transit = transit
		time.Sleep(2 * time.Second)
		waits := make([]time.Duration, writes)
		var writing sync.WaitGroup
		for i := range waits {
			writing.Go(func() { waits[i] = m.mustWrite(t) })
			time.Sleep(7 * time.Millisecond)
		}
		writing.Wait()
		slices.Sort(waits)
		missed := testutil.ToFloat64(m.meter.missed)
		t.Logf("a p50 of %s and a p99 of %s; %g came back", waits[writes/2], waits[writes*99/100], missed)
		require.Less(t, waits[writes*99/100], 2*DefaultInterval/3)
		require.InDelta(t, 0.07, missed/writes, 0.06)
		require.Zero(t, testutil.ToFloat64(m.meter.declined))
	})
}
