package activity

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"pail/internal/audit"
	"pail/internal/store/bucket"
	"pail/internal/store/commit"
)

// firstMonth is that in which a synctest begins.
const firstMonth = "2000-01"

func rowsIn(t *testing.T, i Inspector, month string) (rows int64) {
	usage, err := i.Usage(t.Context(), month)
	require.NoError(t, err)
	require.Empty(t, usage.Damaged)
	for _, u := range usage.Tenants {
		rows += u.Rows
	}
	return rows
}

func TestUsageCountsOnceWhetherANodeAnswersOrNotAndByMonth(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFleet(t, 2)
		for node, rows := range []int{1, 10} {
			f[node].Wrote("apple", linesOf("shop", rows), nil)
			f[node].Wrote("birch", linesOf("till", 5000), nil)
			require.NoError(t, f[node].Store(t.Context()))
		}
		f[1].Wrote("apple", linesOf("shop", 100), nil)
		f[1].Wrote("apple", linesOf("shop", 7), context.Canceled)
		usage := usageIn(t, f.inspector("apple"), firstMonth)[0]
		assert.Equal(t, []int64{111, 111, 0}, []int64{usage.Rows, usage.Services[0].Rows, usage.RefusedRows})
		assert.EqualValues(t, 11, rowsIn(t, fleet{f[0], nil}.inspector("apple"), firstMonth), "what a silent node has stored")

		time.Sleep(31 * 24 * time.Hour)
		f[1].Wrote("apple", linesOf("shop", 1000), nil)
		require.NoError(t, f[1].Store(t.Context()))
		restarted, next := f[:1], &Book{Self: commit.Writer{Node: 7}, Client: f[0].Client, Queries: audit.NewBuffer()}
		next.Wrote("apple", linesOf("shop", 10_000), nil)
		require.NoError(t, next.Store(t.Context()))
		for month, want := range map[string]int64{"1999-12": 0, "2000-01": 111, "2000-02": 11_000, "": 0} {
			assert.Equal(t, want, rowsIn(t, restarted.inspector("apple"), month), month)
		}
		assert.EqualValues(t, 10_111, rowsIn(t, restarted.inspector(), "2000-01"))
		_, err := f.inspector().Usage(t.Context(), "January")
		assert.ErrorContains(t, err, "such as 2027-01")
	})
}

func TestALostOrDamagedObjectIsNamedAndItsNodeStoresItAgain(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFleet(t, 2)
		key, without := usageKey(monthOf(time.Now()), 1), f[:1].inspector()
		f[1].Wrote("apple", linesOf("shop", 1), nil)
		require.NoError(t, f[1].Store(t.Context()))
		_, err := f[1].Client.Put(t.Context(), key, []byte("torn"), bucket.Condition{})
		require.NoError(t, err)
		usage, err := without.Usage(t.Context(), firstMonth)
		require.NoError(t, err)
		assert.Equal(t, []string{key}, usage.Damaged)
		for rows := range int64(2) {
			f[1].Wrote("apple", linesOf("shop", 1), nil)
			require.NoError(t, f[1].Store(t.Context()))
			assert.Equal(t, rows+2, rowsIn(t, without, firstMonth))
			require.NoError(t, f[1].Client.Delete(t.Context(), []string{key}))
		}
	})
}

func TestThePeakOfSeriesOutlastsItsKeeper(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFleet(t, 2)
		for _, s := range []Series{{"apple", 5, 10}, {"apple", 15, 20}, {"apple", 3, 30}} {
			f[1].Series = func() []Series { return []Series{s} }
			require.NoError(t, f[1].Store(t.Context()))
		}
		f[0].Series = func() []Series { return []Series{{"apple", 4, 30}} }
		usage := usageIn(t, f[:1].inspector(), firstMonth)[0]
		assert.Equal(t, []int64{15, 20}, []int64{usage.PeakSeries, usage.SeriesLimit})
	})
}

func TestAClusterPutsAboutTwiceASecondAtMostAndAnIdleOneNever(t *testing.T) {
	for _, members := range []int{1, 250} {
		synctest.Test(t, func(t *testing.T) {
			b := newFleet(t, 1)[0]
			b.Log = slog.New(slog.DiscardHandler)
			go b.Run(t.Context(), func() int { return members }, func() time.Time { return time.Time{} })
			const seconds = 1000
			for range seconds {
				b.Wrote("apple", linesOf("shop", 1), nil)
				b.Queried(&audit.Event{Time: time.Now()})
				time.Sleep(time.Second)
			}
			time.Sleep(mostInterval)
			busy := b.Client.Requests()
			assert.InDelta(t, 2*seconds/max(members, 10), busy.Put, 2)
			time.Sleep(24 * time.Hour)
			assert.Equal(t, busy, b.Client.Requests())
			assert.EqualValues(t, seconds, rowsIn(t, Inspector{Client: b.Client, operator: true}, firstMonth))
		})
	}
}

func TestTheLastMinutesNeedNoBucketAndNoRoomInTheMonth(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFleet(t, 1)
		for i := range maxAccounts {
			f[0].Wrote(fmt.Sprint(i), linesOf("shop", 1), nil)
		}
		time.Sleep(2 * periodLength)
		f[0].Wrote("apple", linesOf("till", 7), nil)
		usage := usageOf(t, f.inspector())
		require.Len(t, usage, 1)
		assert.Equal(t, []string{"apple", "till"}, []string{usage[0].Tenant, usage[0].Services[0].Service})
		assert.Zero(t, f[0].Client.Requests())
		assert.Len(t, usageIn(t, f.inspector(), firstMonth), maxAccounts+1)
		assert.EqualValues(t, maxAccounts+7, rowsIn(t, f.inspector(), firstMonth))
	})
}

func TestTheLeaderSweepsOldMonthsWholeAndOldEvents(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		client := newFleet(t, 1)[0].Client
		store := func(nodes int) {
			for node := range nodes {
				b := &Book{Self: commit.Writer{Node: commit.NodeID(node)}, Client: client, Queries: audit.NewBuffer()}
				b.Wrote("apple", linesOf("shop", 1), nil)
				b.Queried(&audit.Event{Time: time.Now()})
				require.NoError(t, b.Store(t.Context()))
			}
		}
		leadUntil := func(end time.Time) {
			time.Sleep(time.Until(end) - 2*expireEvery)
			ctx, cancel := context.WithDeadline(t.Context(), end)
			defer cancel()
			(&Book{Client: client, Queries: audit.NewBuffer()}).Run(ctx, func() int { return 1 }, time.Now)
		}
		const many = 2500 // more than a listing's page
		february, stored := time.Now().AddDate(0, 1, 0), Inspector{Client: client, operator: true}
		store(many)
		time.Sleep(time.Until(february))
		store(1)

		leadUntil(february.AddDate(keptYears, 0, -1))
		assert.EqualValues(t, many, rowsIn(t, stored, firstMonth))
		leadUntil(february.AddDate(keptYears, 0, 1))
		left, err := client.ListAll(t.Context(), "", "")
		require.NoError(t, err)
		require.Len(t, left, 1)
		assert.EqualValues(t, 1, rowsIn(t, stored, "2000-02"))
	})
}

// failing takes no put while it is down.
type failing struct {
	bucket.Bucket
	down atomic.Bool
}

func (f *failing) Put(ctx context.Context, key string, data []byte, cond bucket.Condition) (string, error) {
	if f.down.Load() {
		return "", errors.New("the bucket is down")
	}
	return f.Bucket.Put(ctx, key, data, cond)
}

func TestAChangeGetsItsOutcomeOnceTheBucketIsBack(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store := &failing{Bucket: bucket.NewMemory()}
		b := &Book{Client: bucket.NewClient(store, bucket.ClientOptions{}), Queries: audit.NewBuffer(), Log: slog.New(slog.DiscardHandler)}
		defer b.Client.Close()
		go b.Run(t.Context(), func() int { return 1 }, func() time.Time { return time.Time{} })
		end, err := b.Changing(t.Context(), audit.Event{Action: "made"})
		require.NoError(t, err)
		store.down.Store(true)
		end("200")
		_, err = b.Changing(t.Context(), audit.Event{Action: "refused"})
		require.ErrorContains(t, err, "nothing was changed")
		time.Sleep(time.Hour)
		store.down.Store(false)
		time.Sleep(mostInterval)
		found, err := audit.Search{Kind: audit.Changes, Operator: true}.Run(t.Context(), b.Client)
		require.NoError(t, err)
		require.Len(t, found.Events, 1)
		assert.Equal(t, "200", found.Events[0].Outcome)
		puts := b.Client.Requests().Put
		time.Sleep(time.Hour)
		assert.Equal(t, puts, b.Client.Requests().Put)
	})
}
