package query

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"pail/internal/base/refusal"
	"pail/internal/base/round"
	"pail/internal/sched"
	"pail/internal/shard"
	"pail/internal/signal"
)

// oneFull has a first shard that refuses every new read until some time. A flush overtakes snapshots that are three seconds old.
type oneFull struct {
	until              time.Time
	refused, elsewhere atomic.Int64
}

func (f *oneFull) Scan(ctx context.Context, req shard.Request) ([]byte, error) {
	switch {
	case req.Keys.Lo == 0 && time.Now().Before(f.until) && !req.Sched.Begun:
		f.refused.Add(1)
		time.Sleep(time.Millisecond)
		return nil, sched.ErrFull
	case req.Snapshot.Epoch+3 <= thisSecond(ctx).Epoch:
		return nil, shard.ErrOvertaken
	case req.Keys.Lo > 0:
		f.elsewhere.Add(1)
	}
	return nil, nil
}

func readerOfOneFull(t *testing.T, fullFor time.Duration) (*Reader, *oneFull) {
	r, _ := newLaggingReader(t)
	shards := &oneFull{until: time.Now().Add(fullFor)}
	r.Shards = shards
	return r, shards
}

func TestAPanelKeepsTheOtherRepliesWhileOneShardIsBrieflyFull(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r, shards := readerOfOneFull(t, fullFor/2)
		require.NoError(t, scanAll(t.Context(), r, signal.Query{}))
		require.EqualValues(t, manyShards-1, shards.elsewhere.Load())
	})
}

func TestPanelsThatWaitForOneShardDoNotPayAgainAtTheOthers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r, shards := readerOfOneFull(t, 30*time.Second)
		began := time.Now()
		require.NoError(t, scanAll(t.Context(), r, signal.Query{Consistency: signal.Any}))
		require.Less(t, time.Since(began), 2*fullFor, "the first did not know, has paid, and is finished")
		require.EqualValues(t, manyShards-1, shards.elsewhere.Swap(0))

		for time.Since(began) < 20*time.Second {
			ctx, giveUp := context.WithTimeout(t.Context(), 4*time.Second)
			require.Error(t, scanAll(ctx, r, signal.Query{Consistency: signal.Any}))
			giveUp()
		}
		require.Zero(t, shards.elsewhere.Load())
		for scanAll(t.Context(), r, signal.Query{Consistency: signal.Any}) != nil {
			require.Less(t, time.Since(began), time.Minute)
		}
		require.EqualValues(t, manyShards-1, shards.elsewhere.Load())
	})
}

func TestReadsThatWaitForAFullShardFillItsDoor(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		shards := &oneFull{until: time.Now().Add(20 * time.Second)}
		r := newReader(t, thisSecond(t.Context()), shards)
		r.Recent = thisSecond
		var reads sync.WaitGroup
		var refused atomic.Int64
		for range 1000 {
			reads.Go(func() {
				if err := scanAll(t.Context(), r, signal.Query{Consistency: signal.Any}); err != nil {
					assert.Equal(t, refusal.Busy, refusal.Of(err))
					assert.False(t, errors.Is(err, sched.ErrFull), "a read that was let in is finished")
					refused.Add(1)
				}
			})
			time.Sleep(20 * time.Millisecond)
		}
		reads.Wait()
		require.Greater(t, refused.Load(), int64(700))
		require.Less(t, shards.refused.Load(), int64(3*1000), "some 60 reads wait, and soon ask only once a second")
	})
}

func TestAReadThatHasHadAnAnswerIsNotRefused(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r, shards := readerOfOneFull(t, 0)
		_, err := r.Read(t.Context(), signal.Query{Keys: r.Catalog.Current().Shards[0][0].Keys}, func(ctx context.Context, s signal.Scanner) error {
			first := r.Catalog.Current().Shards[0][0].Keys
			_, err := s.Scan(ctx, first, nil)
			require.NoError(t, err)
			shards.until = time.Now().Add(time.Hour)
			_, err = s.Scan(ctx, first, nil)
			return err
		})
		require.NoError(t, err)
		require.Zero(t, shards.refused.Load())
	})
}

// oneAtATime is full while it works on a scan, which takes five seconds.
type oneAtATime struct{ working, begun atomic.Int64 }

func (o *oneAtATime) Scan(ctx context.Context, req shard.Request) ([]byte, error) {
	defer o.working.Add(-1)
	if o.working.Add(1) > 1 && !req.Sched.Begun {
		return nil, sched.ErrFull
	}
	o.begun.Add(1)
	round.Sleep(ctx, 5*time.Second)
	return nil, ctx.Err()
}

func TestAReadThatFillsANodeByItselfDoesNotStartAgain(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r, _ := newLaggingReader(t)
		shards := new(oneAtATime)
		r.Shards = shards
		require.NoError(t, scanAll(t.Context(), r, signal.Query{}))
		require.EqualValues(t, manyShards, shards.begun.Load())
	})
}
