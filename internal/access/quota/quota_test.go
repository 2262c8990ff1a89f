package quota

import (
	"context"
	"log/slog"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"pail/internal/base/refusal"
	"pail/internal/base/round"
	"pail/internal/store/bucket"
)

// judge is one node's ledger.
type judge struct {
	*Ledger
	t    testing.TB
	kill context.CancelFunc
}

func newJudge(t testing.TB, b bucket.Bucket) judge {
	life, kill := context.WithCancel(t.Context())
	client := bucket.NewClient(b, bucket.ClientOptions{})
	l := NewLedger(life, client, slog.New(slog.DiscardHandler))
	t.Cleanup(l.Wait)
	t.Cleanup(client.Close)
	return judge{l, t, kill}
}

// refuses returns the series that do not fit.
func (j judge) refuses(limit int64, ids ...uint64) []uint64 {
	refused, err := j.Grant(j.t.Context(), Request{Tenant: "a", MaxSeries: limit, Series: ids})
	require.NoError(j.t, err)
	return refused
}

func numbers(from, count uint64) (ids []uint64) {
	for i := range count {
		ids = append(ids, from+i)
	}
	return ids
}

func TestRateHoldsForWritesOfAnySize(t *testing.T) {
	for _, rows := range []int64{30, 1000, 50_000} {
		synctest.Test(t, func(t *testing.T) {
			j := newJudge(t, bucket.NewMemory())
			granted := int64(0)
			for range 60_000 {
				if _, err := j.Grant(t.Context(), Request{Tenant: "a", MaxRate: 1000, Rows: rows}); err == nil {
					granted += rows
				} else if refusal.Of(err) != refusal.OverRate {
					t.Fatal(err)
				}
				time.Sleep(10 * time.Millisecond)
			}
			assert.GreaterOrEqual(t, granted, int64(600_000))
			assert.LessOrEqual(t, granted, 605_000+rows)
			_, err := j.Grant(t.Context(), Request{Tenant: "b", MaxRate: 1, Rows: 1})
			assert.NoError(t, err)
		})
	}
}

func TestRefusedSeriesDoNotUseUpTheRate(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		j := newJudge(t, bucket.NewMemory())
		for range 100 {
			_, err := j.Grant(t.Context(), Request{Tenant: "a", MaxRate: 10, MaxSeries: 10, Rows: 1000, Series: numbers(0, 1000)})
			require.NoError(t, err)
			time.Sleep(time.Second)
		}
	})
}

func TestOnlyNewSeriesThatDoNotFitAreRefused(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		j := newJudge(t, bucket.NewMemory())
		assert.Empty(t, j.refuses(4, 1, 2, 2, 3))
		assert.Equal(t, []uint64{5, 5}, j.refuses(4, 4, 5, 1, 5, 4))
		assert.Empty(t, j.refuses(5, 6), "the refused series took no room")
		assert.Empty(t, j.refuses(2, 1, 2, 3), "a lowered limit refuses only new series")
		time.Sleep(period)
		assert.Equal(t, []uint64{7}, j.refuses(4, 7, 1))
		time.Sleep(period)
		assert.Equal(t, []uint64{10}, j.refuses(4, 7, 8, 9, 10), "series 1 is still active")
		time.Sleep(2 * period)
		assert.Empty(t, j.refuses(4, 11, 12, 13, 14))
	})
}

func TestTheNextKeeperKnowsWhoHasAPlace(t *testing.T) {
	for name, stop := range map[string]func(judge){
		"killed later": func(judge) { time.Sleep(syncEvery + time.Second) },
		"drained":      func(j judge) { j.Save(j.life) },
	} {
		synctest.Test(t, func(t *testing.T) {
			b := bucket.NewMemory()
			first := newJudge(t, b)
			first.refuses(100, numbers(0, 99)...)
			synctest.Wait()
			assert.Empty(t, newJudge(t, b).refuses(1, numbers(0, 99)...), "many new series are saved at once")
			first.refuses(100, 99)
			stop(first)
			first.kill()
			assert.Equal(t, numbers(100, 50), newJudge(t, b).refuses(100, numbers(100, 50)...), name)
		})
	}
}

func TestTwoJudgesEndUpWithEachOthersSeries(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		b := bucket.NewMemory()
		judges := []judge{newJudge(t, b), newJudge(t, b)}
		for _, j := range judges {
			j.refuses(1000, numbers(0, 98)...)
		}
		for range 3 {
			for i, j := range judges {
				assert.Empty(t, j.refuses(100, uint64(100+i)))
			}
			time.Sleep(syncEvery)
		}
		for _, j := range judges {
			assert.Equal(t, []uint64{102}, j.refuses(100, 102, 100, 101))
		}
	})
}

func TestAFloodCostsNoRequestsAndAnIdleTenantNoMemory(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		j := newJudge(t, bucket.NewMemory())
		for i := range uint64(3600) {
			j.refuses(100, append(numbers(0, 100), 100+i)...)
			time.Sleep(time.Second)
		}
		assert.EqualValues(t, 1+time.Hour/period, j.client.Requests().Put, "one gives the places, and one in each period renews them")
		assert.InDelta(t, int(time.Hour/syncEvery), j.client.Requests().Get, 3)
		time.Sleep(3 * syncEvery)
		j.mu.Lock()
		defer j.mu.Unlock()
		assert.Empty(t, j.accounts)
	})
}

// away is a bucket that answers no read.
type away struct{ bucket.Bucket }

func (away) Get(ctx context.Context, _ string, _ bucket.GetOptions) (bucket.Object, error) {
	<-ctx.Done()
	return bucket.Object{}, ctx.Err()
}

func TestALedgerThatCannotBeReadIsNotTakenForEmptyButADamagedOneIs(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		b := bucket.NewMemory()
		j := newJudge(t, away{b})
		_, err := j.Grant(t.Context(), Request{Tenant: "a", MaxSeries: 1, Series: []uint64{1}})
		assert.ErrorContains(t, err, "try again")
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		j.Save(ctx) // it must return

		_, err = b.Put(t.Context(), (&account{tenant: "a"}).key(), []byte("rubbish"), bucket.Condition{})
		require.NoError(t, err)
		assert.Empty(t, newJudge(t, b).refuses(1, 1))
		synctest.Wait()
		assert.Equal(t, []uint64{2}, newJudge(t, b).refuses(1, 2))
	})
}

func BenchmarkKnownSeries(b *testing.B) {
	j := newJudge(b, bucket.NewMemory())
	const writes, perWrite = 500, 2000
	requests := make([]Request, writes)
	for i := range requests {
		requests[i] = Request{Tenant: "a", MaxSeries: writes * perWrite, Series: numbers(uint64(i*perWrite), perWrite)}
		j.refuses(writes*perWrite, requests[i].Series...)
	}
	for i := 0; b.Loop(); i++ {
		_, _ = j.Grant(b.Context(), requests[i%writes])
	}
	b.ReportMetric(float64(b.Elapsed())/float64(b.N*perWrite), "ns/series")
}

func BenchmarkTakingOverAMillionSeries(b *testing.B) {
	store := bucket.NewMemory()
	first := newJudge(b, store)
	first.refuses(1e6, numbers(0, 1e6)...)
	first.Save(b.Context())
	for b.Loop() {
		next := newJudge(b, store)
		require.Len(b, next.refuses(1e6, 1e6), 1)
		next.kill()
		next.Wait()
	}
}

func FuzzRequest(f *testing.F) {
	f.Add(savedSeries{1, []uint64{2}, []uint64{3}, censusNeed{4, 5}}.encode(), int64(1), int64(2), int64(3), uint64(4))
	f.Fuzz(func(t *testing.T, data []byte, maxRate, maxSeries, rows int64, series uint64) {
		_, _ = decodeSeries(data)
		_, _ = newJudge(t, bucket.NewMemory()).Grant(t.Context(), Request{"a", maxRate, maxSeries, rows, []uint64{series}, []uint32{uint32(rows)}, series})
	})
}

// The rate has been lowered from 1,000 to 500. For 5 s one node has read that, and another has not.
func TestToLowerARateDoesNotLiftIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		keeper, taken := newJudge(t, bucket.NewMemory()), 0
		for i := range 500 {
			if _, err := keeper.Grant(t.Context(), Request{Tenant: "a", MaxRate: []int64{1000, 500}[i%2], Rows: 500}); err == nil {
				taken += 500
			}
			time.Sleep(10 * time.Millisecond)
		}
		assert.LessOrEqual(t, taken, 1000*(5+5)+500, "rows in 5 s, against the old rate, 5 s more of it, and one write")
	})
}

func TestAChangeOfRateLeavesNoLongDebt(t *testing.T) {
	for _, c := range []struct{ before, rows, after int64 }{{100, 1_000_000, 1_000_000}, {1_000_000, 5_000_000, 100}} {
		synctest.Test(t, func(t *testing.T) {
			keeper := newJudge(t, bucket.NewMemory())
			_, err := keeper.Grant(t.Context(), Request{Tenant: "a", MaxRate: c.before, Rows: c.rows})
			require.NoError(t, err)
			for range 10 {
				time.Sleep(time.Second)
				_, err := keeper.Grant(t.Context(), Request{Tenant: "a", MaxRate: c.after, Rows: c.after})
				require.NoError(t, err)
			}
		})
	}
}

func TestAFewNewSeriesAreSavedWithinSeconds(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		b := bucket.NewMemory()
		first := newJudge(t, b)
		require.Empty(t, first.refuses(1000, numbers(0, 990)...))
		synctest.Wait()
		require.Empty(t, first.refuses(1000, numbers(990, 10)...))
		time.Sleep(2 * time.Second)
		first.kill()
		assert.Len(t, newJudge(t, b).refuses(1000, numbers(5000, 10)...), 10)
	})
}

func TestTheShardsAreAskedAgainUnderAnotherLimit(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		j := newJudge(t, bucket.NewMemory())
		var stored []uint64
		j.Stored = func(context.Context, string, time.Time) ([]uint64, error) { return stored, nil }
		require.Len(t, j.refuses(1, 1, 2), 1)
		time.Sleep(20 * time.Second)
		stored = []uint64{7}
		assert.Equal(t, []uint64{3}, j.refuses(2, 2, 3, 7))
	})
}

func TestSeriesThatBeganJustBeforeACrashKeepTheirPlacesWithoutAQueryNode(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		b := bucket.NewMemory()
		first := newJudge(t, b)
		require.Empty(t, first.refuses(1000, numbers(0, 990)...))
		synctest.Wait()
		require.Empty(t, first.refuses(1000, numbers(990, 10)...))
		first.kill()
		next := newJudge(t, b)
		next.Stored = func(context.Context, string, time.Time) ([]uint64, error) { return nil, assert.AnError }
		next.refuses(1000, numbers(5000, 10)...)
		assert.Empty(t, next.refuses(1000, numbers(990, 10)...))
	})
}

func TestTheLimitIsExactThroughCrashAfterCrash(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		b := bucket.NewMemory()
		for taken := uint64(990); taken <= 1000; taken++ {
			j := newJudge(t, b)
			require.Empty(t, j.refuses(1001, append(numbers(0, 990), taken)...))
			time.Sleep(time.Duration(taken%4/3) * 2 * syncEvery)
			j.kill()
		}
		assert.Equal(t, []uint64{5000}, newJudge(t, b).refuses(1001, append([]uint64{5000}, numbers(0, 1001)...)...))
	})
}

func TestTheNewSeriesOfARunGetPlacesTogether(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		j := newJudge(t, bucket.NewMemory())
		require.Empty(t, j.refuses(4, 1))
		refused, err := j.Grant(t.Context(), Request{Tenant: "a", MaxSeries: 4, Series: []uint64{1, 2, 3, 4, 5, 6, 6, 6, 7, 8, 9}, Runs: []uint32{5, 4}})
		require.NoError(t, err)
		assert.Equal(t, []uint64{2, 3, 4, 5, 9}, refused)
	})
}

func TestAKeeperThatGetsTheCountBackKnowsThePlacesGivenMeanwhile(t *testing.T) {
	for _, given := range []uint64{10, 500} {
		synctest.Test(t, func(t *testing.T) {
			b := bucket.NewMemory()
			first := newJudge(t, b)
			require.Empty(t, first.refuses(1000, numbers(0, 1000-given)...))
			require.Empty(t, newJudge(t, b).refuses(1000, numbers(2000, given)...))
			assert.Equal(t, numbers(5000, given), first.refuses(1000, append(numbers(5000, given), numbers(2000, given)...)...))
		})
	}
}

func TestANewLimitIsNotPassedByAFloodThatComesFirst(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		j := newJudge(t, bucket.NewMemory())
		j.Stored = func(context.Context, string, time.Time) ([]uint64, error) { return numbers(0, 100), nil }
		assert.Len(t, j.refuses(1000, numbers(5000, 1000)...), 100)
		assert.Empty(t, j.refuses(1000, numbers(0, 100)...))
	})
}

func TestPlacesAreKeptOnlyForEstablishedSeriesThatClientsMayStillWrite(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		j := newJudge(t, bucket.NewMemory())
		j.Stored = func(context.Context, string, time.Time) ([]uint64, error) { return numbers(0, 6), nil }
		j.Written = func(context.Context, string, time.Time) ([]uint64, error) { return numbers(0, 4), nil }
		assert.Empty(t, j.refuses(10, 0, 1))
		assert.Equal(t, numbers(106, 4), j.refuses(10, numbers(100, 10)...))
		for range period / time.Second {
			time.Sleep(time.Second + time.Millisecond)
			require.Empty(t, j.refuses(10, append(numbers(100, 6), 0, 1)...))
		}
		assert.Equal(t, numbers(108, 2), j.refuses(10, numbers(100, 10)...))
	})
}

// slow is a bucket whose gets and puts take some time.
type slow struct {
	bucket.Bucket
	delay time.Duration
}

func (s slow) Get(ctx context.Context, key string, opt bucket.GetOptions) (bucket.Object, error) {
	if !round.Sleep(ctx, s.delay) {
		return bucket.Object{}, ctx.Err()
	}
	return s.Bucket.Get(ctx, key, opt)
}

func (s slow) Put(ctx context.Context, key string, data []byte, cond bucket.Condition) (string, error) {
	if !round.Sleep(ctx, s.delay) {
		return "", ctx.Err()
	}
	return s.Bucket.Put(ctx, key, data, cond)
}

func TestPlacesOutlastACrashOnASlowBucket(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		b := bucket.NewMemory()
		first := newJudge(t, slow{b, 3 * time.Second})
		require.Empty(t, first.refuses(100, numbers(0, 90)...))
		require.Empty(t, first.refuses(100, numbers(90, 10)...))
		first.kill()
		assert.Len(t, newJudge(t, b).refuses(100, numbers(5000, 100)...), 100)
	})
}

func TestJudgesThatCannotReachEachOtherGiveEachPlaceOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const limit, writes, size = 20_000, 100, 50
		b := bucket.NewMemory()
		var judges []judge
		for i := range 3 {
			judges = append(judges, newJudge(t, slow{b, time.Duration(20+7*i) * time.Millisecond}))
		}
		var refused atomic.Int64
		var senders sync.WaitGroup
		for sender := range uint64(6) {
			senders.Go(func() {
				for i := range uint64(writes) {
					refused.Add(int64(len(judges[sender%3].refuses(limit, numbers((sender*writes+i)*size, size)...))))
				}
			})
		}
		senders.Wait()
		assert.EqualValues(t, 6*writes*size-limit, refused.Load())
	})
}

// churn has a judge asked for a new series every 40 ms, by writes that wait 3 s. It returns how many were refused, of the last half.
func (j judge) churn(first uint64, span time.Duration) int64 {
	var late atomic.Int64
	var writes sync.WaitGroup
	count := uint64(span / (40 * time.Millisecond))
	for i := range count {
		writes.Go(func() {
			ctx, cancel := context.WithTimeout(j.life, 3*time.Second)
			defer cancel()
			if _, err := j.Grant(ctx, Request{Tenant: "a", MaxSeries: 1e6, Series: []uint64{first + i}}); err != nil && i > count/2 {
				late.Add(1)
			}
		})
		time.Sleep(40 * time.Millisecond)
	}
	writes.Wait()
	return late.Load()
}

// stalling is a bucket whose puts take 100 ms, and stand still for 4 s from some time.
type stalling struct {
	slow
	from time.Time
}

func (s stalling) Put(ctx context.Context, key string, data []byte, cond bucket.Condition) (string, error) {
	wait := 80 * time.Millisecond
	if time.Now().After(s.from) {
		wait += max(4*time.Second-time.Since(s.from), 0)
	}
	if !round.Sleep(ctx, wait) {
		return "", ctx.Err()
	}
	return s.slow.Put(ctx, key, data, cond)
}

func TestNewSeriesGetTheirPlacesInTimeAgainAfterAStall(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		j := newJudge(t, stalling{slow{bucket.NewMemory(), 20 * time.Millisecond}, time.Now().Add(time.Second)})
		assert.Zero(t, j.churn(0, 20*time.Second))
	})
}

func TestOneJudgesSteadyNewSeriesDoNotKeepAnothersOut(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		b := stalling{slow{bucket.NewMemory(), 20 * time.Millisecond}, time.Now().Add(time.Hour)}
		var judges sync.WaitGroup
		for i := range uint64(2) {
			j := newJudge(t, b)
			judges.Go(func() { assert.Zero(t, j.churn(i*1000, 20*time.Second)) })
			time.Sleep(time.Second + 7*time.Millisecond)
		}
		judges.Wait()
	})
}

func TestAPutOfPlacesThatTakesLongerThanAnyWriteWaitsIsFinished(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		j := newJudge(t, slowPuts{bucket.NewMemory()})
		assert.Empty(t, j.refuses(1, 1))
	})
}

type slowPuts struct{ bucket.Bucket }

func (s slowPuts) Put(ctx context.Context, key string, data []byte, cond bucket.Condition) (string, error) {
	return slow{s.Bucket, 16 * time.Second}.Put(ctx, key, data, cond)
}
