package ingest

import (
	"context"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/prometheus/client_golang/prometheus/testutil"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"pail/internal/health"
	"pail/internal/sched"
	"pail/internal/store/bucket"
	"pail/internal/store/commit"
)

func TestAWriteGoesToTheMemberThatFlushesNextAndToTheSparesLast(t *testing.T) {
	ranking := make([]commit.Writer, 9)
	for i := range ranking {
		ranking[i].Node = commit.NodeID(i)
	}
	for size := 2; size <= len(ranking); size++ {
		crew := Crew{ranking, size}
		beat := DefaultInterval / time.Duration(min(size, maxSpeedUp))
		for ms := range 200 {
			now := time.UnixMilli(1.8e12 + int64(ms))
			order := slices.Collect(crew.inOrder(DefaultInterval, now, nil))
			require.Equal(t, ranking[size:], order[size:])
			for i, to := range order[:size] {
				wait := crew.nextFlush(crew.rank(to.Node), DefaultInterval, now.Add(leeway)).Sub(now.Add(leeway))
				require.EqualValues(t, i, (wait-1)/beat)
			}
		}
	}
}

func TestACrewSharesTheBytesEvenlyAndDeclinesNone(t *testing.T) {
	var zone *testZone
	count := func(m *member) [2]float64 {
		return [2]float64{testutil.ToFloat64(m.meter.flushes), testutil.ToFloat64(m.meter.declined)}
	}
	var before [][2]float64
	o := load(t, 8, 110e6, wideAndEven, func(z *testZone) {
		zone = z
		for _, m := range z.members {
			before = append(before, count(m))
		}
	})
	for rank, m := range zone.members {
		want := 0.0
		if rank < 3 {
			want = 10 * loadSeconds / 2
		}
		require.InDelta(t, want, count(m)[0]-before[rank][0], 1, "the flushes of rank %d", rank)
		require.Equal(t, before[rank][1], count(m)[1])
	}
	require.Less(t, o.p99(), 150*time.Millisecond, "a third of an interval, and two puts")
}

func TestWritesMeetTheirFlushesThoughClocksDifferByMilliseconds(t *testing.T) {
	for _, skew := range []time.Duration{-11 * time.Millisecond, 4 * time.Millisecond, 9 * time.Millisecond} {
		o := load(t, 8, 110e6, network{speed: 1e9, even: true, skew: skew}, calm)
		require.Less(t, o.p99(), 150*time.Millisecond+2*skew.Abs(), "the longest time between two flushes, and two puts")
	}
}

func TestHazard41ClocksThatDifferBySecondsCostAtMostAnInterval(t *testing.T) {
	agreed := load(t, 8, 60e6, wideAndEven, calm)
	skewed := load(t, 8, 60e6, wideAndEven, func(z *testZone) {
		require.EqualValues(t, 2, z.size.Load())
		for i, m := range z.members {
			m.clock.skew.Store(int64(i-4) * int64(1237*time.Millisecond))
		}
	})
	require.InEpsilon(t, agreed.puts, skewed.puts, 0.1)
	require.Less(t, skewed.waits[len(skewed.waits)-1], agreed.p99()+DefaultInterval)
}

func TestByDefaultCommitsFollowTheBytesAndASetIntervalHolds(t *testing.T) {
	const perSecond, seconds, quickPut, slowPut = 20, 10, 10 * time.Millisecond, 50 * time.Millisecond
	for name, c := range map[string]struct {
		small, longest, put time.Duration
		bytes               int
		putsPerSecond       float64
	}{
		"a trickle":                   {DefaultSmallInterval, DefaultSmallInterval, quickPut, 200, 3.2},
		"a stream":                    {DefaultSmallInterval, DefaultInterval, slowPut, 70_000, 40},
		"a stream to a quick store":   {DefaultSmallInterval, DefaultInterval, quickPut, 70_000, 20},
		"a trickle to a slow store":   {DefaultSmallInterval, DefaultSmallInterval, slowPut, 200, 3.2},
		"a trickle at a set interval": {0, DefaultInterval, slowPut, 200, 40},
	} {
		t.Run(name, func(t *testing.T) {
			runAt(t, DefaultInterval, func(t *testing.T, r rig) {
				twoPuts := 2 * c.put
				r.store.before.Store(new(func(context.Context, string) error {
					time.Sleep(c.put - quickPut)
					return nil
				}))
				r.mu.Lock()
				r.SmallInterval, r.BufferBytes = c.small, 1<<30
				r.mu.Unlock()
				write := func() time.Duration {
					began := time.Now()
					_, err := r.Write(t.Context(), rowsOf("t", c.bytes), false)
					assert.NoError(t, err)
					return time.Since(began)
				}
				var puts int64
				var writes sync.WaitGroup
				for i := range 2 * seconds * perSecond {
					if i == seconds*perSecond {
						puts = r.Client.Requests().Put
					}
					writes.Go(func() { assert.LessOrEqual(t, write(), c.longest+twoPuts) })
					time.Sleep(time.Second/perSecond + time.Microsecond)
				}
				require.InEpsilon(t, c.putsPerSecond*seconds, r.Client.Requests().Put-puts, 0.1)
				writes.Wait()
				time.Sleep(c.longest)
				require.Equal(t, twoPuts, write(), "a lone write")
			})
		})
	}
}

func TestSendersStayWithAFlusherThatIsSuspectButStillAnswers(t *testing.T) {
	var zone *testZone
	flushes := map[*member]float64{}
	var suspicions atomic.Int64
	load(t, 8, 1e6, wideAndEven, func(z *testZone) {
		zone = z
		z.lag.Store(int64(time.Second))
		for _, m := range z.members {
			flushes[m] = testutil.ToFloat64(m.meter.flushes)
			m.Health.Check(z.ranking[0])
			time.AfterFunc(time.Second, func() {
				if m.Health.State(z.ranking[0].Node) == health.Suspect {
					suspicions.Add(1)
				}
			})
		}
	})
	require.Positive(t, suspicions.Load())
	for _, m := range zone.members[1:] {
		require.Zero(t, testutil.ToFloat64(m.meter.resentWrites))
		require.Equal(t, flushes[m], testutil.ToFloat64(m.meter.flushes))
	}
}

// Each segment is so small that a copy would hardly delay it, but the copies of all would fill the links.
func TestACrewOnNarrowLinksSendsEvenSmallSegmentsOnce(t *testing.T) {
	onLinks(t, 2, 1e6, func(t *testing.T, _ context.Context, m *member) {
		flusher := m.zone.members[0]
		require.Equal(t, 2, flusher.segmentCopies(2))
		m.zone.size.Store(2)
		require.Equal(t, 1, flusher.segmentCopies(2))
	})
}

// More flushers would add nothing to the one link, and each would cost lanes, connections and commits.
func TestAZoneThatIsShortOfWhatAllShareGetsNoMoreFlushers(t *testing.T) {
	const bytes, borne = 10e6, 0.8
	before := map[*member]float64{}
	o := offer(t, 40, bytes, network{speed: borne * bytes, hosts: 1}, func(z *testZone) {
		for _, m := range z.members {
			before[m] = testutil.ToFloat64(m.meter.flushes)
		}
	})
	maps.DeleteFunc(before, func(m *member, flushes float64) bool { return testutil.ToFloat64(m.meter.flushes) == flushes })
	require.Less(t, o.lanes, 20, "it is 6, unless a write is late with all three")
	require.Less(t, len(before), 10, "it is 3, unless a write is late with all of those")
	require.Greater(t, float64(o.acknowledged), 0.8*borne*loadSeconds*loadWrites)
}

func TestAStarvedFlusherCopiesOnlySegmentsThatAreNotSmall(t *testing.T) {
	starved := sched.New(sched.Config{Memory: 1 << 30, Lateness: func() time.Duration { return time.Second }})
	m := new(testZone).add(starved.Context(t.Context()), bucket.NewClient(bucket.NewMemory(), bucket.ClientOptions{}), DefaultInterval, 1<<20)
	require.Equal(t, 1, m.copies(worthAFlush-1))
	require.Equal(t, 2, m.copies(worthAFlush))
}

func TestARecordGetsMoreCopiesTheSlowerItsSegmentWas(t *testing.T) {
	onLinks(t, 2, 1e9, func(t *testing.T, _ context.Context, m *member) {
		const usualPut = 50 * time.Millisecond
		flusher := m.zone.members[0]
		for took, want := range map[time.Duration]int{usualPut * 4 / 5: 2, usualPut * 4 / 3: 3, 2 * usualPut: 4} {
			require.Equal(t, want, flusher.recordCopies(2, 0, took))
			require.Equal(t, 2, flusher.recordCopies(2, 8e6, took), "its bytes explain the time")
			require.Equal(t, 1, flusher.recordCopies(1, 0, took))
		}
	})
}

func TestACrewKeepsItsCopiesWhereOnlyEachConnectionIsSlow(t *testing.T) {
	const bytes = 60e6
	o := load(t, 8, bytes, network{speed: 1e9, even: true, perPut: 25e6}, calm)
	require.InEpsilon(t, 2*bytes*loadSeconds, o.uploaded, 0.05)
}

func TestAStarvedSenderWaitsLongerOnlyForAFlusherThatAnswers(t *testing.T) {
	for lateness, starved := range map[time.Duration]bool{0: false, time.Second: true} {
		synctest.Test(t, func(t *testing.T) {
			scheduler := sched.New(sched.Config{Memory: 1 << 30, Lateness: func() time.Duration { return lateness }})
			m := new(testZone).add(scheduler.Context(t.Context()), nil, DefaultInterval, 1<<20)
			late := &trip{began: time.Now()}
			time.Sleep(time.Second)
			require.False(t, m.mayLackCPU(late))
			late.receive(0)
			require.Equal(t, starved, m.mayLackCPU(late))
			time.Sleep(time.Second)
			require.False(t, m.mayLackCPU(late))
		})
	}
}
