package quota

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"pail/internal/base/round"
	"pail/internal/store/bucket"
)

// listing makes the shards list some series, after some time.
func (j judge) listing(ids []uint64, after time.Duration) judge {
	j.Stored = func(ctx context.Context, _ string, _ time.Time) ([]uint64, error) {
		round.Sleep(ctx, after)
		return ids, ctx.Err()
	}
	return j
}

func TestANewLimitIsNotPassedWhileTheShardsAreSlowToList(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		j := newJudge(t, bucket.NewMemory())
		answered := time.Now().Add(3 * time.Second)
		j.Stored = func(context.Context, string, time.Time) ([]uint64, error) {
			time.Sleep(time.Until(answered))
			return numbers(0, 100), nil
		}
		assert.Len(t, j.refuses(1000, numbers(5000, 1000)...), 100)
		time.Sleep(time.Until(answered))
	})
}

func TestANewLimitIsNotPassedIfTheKeeperChangesBeforeEstablishedSeriesAreWritten(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		b := bucket.NewMemory()
		first := newJudge(t, b).listing(numbers(0, 100), 0)
		require.Empty(t, first.refuses(1000, numbers(5000, 10)...))
		time.Sleep(time.Minute)
		first.kill()
		next := newJudge(t, b).listing(append(numbers(0, 100), numbers(5000, 10)...), time.Second)
		began := time.Now()
		require.Empty(t, next.refuses(1000, numbers(5000, 10)...))
		assert.Zero(t, time.Since(began), "series that have places wait for no census")
		assert.Len(t, next.refuses(1000, numbers(5000, 1000)...), 100)
	})
}

func TestAKeeperOfALimitThatIsNotNewTakesNoCensus(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		b := bucket.NewMemory()
		first := newJudge(t, b).listing(nil, 0)
		for range 2 * period / time.Minute {
			require.Empty(t, first.refuses(10, 1))
			time.Sleep(time.Minute)
		}
		began := time.Now()
		require.Empty(t, newJudge(t, b).listing(nil, time.Second).refuses(10, 2))
		assert.Zero(t, time.Since(began))
	})
}

func TestALimitThatIsSetAgainIsNotPassedByAFloodThatComesFirst(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		b := bucket.NewMemory()
		first := newJudge(t, b)
		_, err := first.Grant(t.Context(), Request{Tenant: "a", MaxSeries: 1000, Series: []uint64{0}, LimitedSince: 1})
		require.NoError(t, err)
		for _, j := range []judge{first, newJudge(t, b)} {
			refused, err := j.listing(numbers(0, 100), 0).Grant(t.Context(), Request{Tenant: "a", MaxSeries: 1000, Series: numbers(5000, 1000), LimitedSince: 3})
			require.NoError(t, err)
			assert.Len(t, refused, 100)
		}
	})
}

func TestAWriteWithReplicasLeavesTimeForItsCommitThoughTheShardsNeverAnswer(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		j := newJudge(t, bucket.NewMemory()).listing(nil, time.Hour)
		began := time.Now()
		for _, tenant := range []string{"a", "a" + ReplicasSuffix} {
			_, err := j.Grant(t.Context(), Request{Tenant: tenant, MaxSeries: 10, Series: []uint64{1}})
			require.NoError(t, err)
		}
		assert.LessOrEqual(t, time.Since(began), 10*time.Second)
		j.kill()
	})
}
