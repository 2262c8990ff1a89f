package query

import (
	"context"
	"errors"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"pail/internal/base/keys"
	"pail/internal/base/refusal"
	"pail/internal/sched"
	"pail/internal/shard"
	"pail/internal/signal"
	"pail/internal/store/catalog"
)

// scarceShards can answer 50 scans a second, one after another, and say how long each had to wait.
type scarceShards struct {
	scans atomic.Int64
	core  chan struct{}
}

func (s *scarceShards) Scan(_ context.Context, req shard.Request) ([]byte, error) {
	s.scans.Add(1)
	began := time.Now()
	s.core <- struct{}{}
	req.Spent(sched.Usage{Strain: 10 * time.Since(began).Seconds()})
	time.Sleep(20 * time.Millisecond)
	<-s.core
	return nil, nil
}

// flood makes 100 reads a second, for 20 s. The shards see only those that are answered.
func flood(t *testing.T, rulesOf string) (refused int64) {
	synctest.Test(t, func(t *testing.T) {
		shards := &scarceShards{core: make(chan struct{}, 1)}
		var refusals atomic.Int64
		var reads sync.WaitGroup
		r := newReader(t, catalog.Snapshot{}, shards)
		for range 2000 {
			reads.Go(func() {
				if err := scanAll(t.Context(), r, signal.Query{RulesOf: rulesOf, Consistency: signal.Any}); err != nil {
					assert.Equal(t, refusal.Busy, refusal.Of(err))
					refusals.Add(1)
				}
			})
			time.Sleep(10 * time.Millisecond)
		}
		reads.Wait()
		refused = refusals.Load()
		require.Equal(t, 2000-refused, shards.scans.Load())
	})
	return refused
}

func TestReadsThatTheShardsHaveNoCPUForAreRefusedAtTheDoor(t *testing.T) {
	require.InDelta(t, 950, flood(t, ""), 100)
}

func TestRulesAreNotShed(t *testing.T) {
	require.Zero(t, flood(t, "default"))
}

func TestARuleIsLetInWhileItsTenantsOtherReadsAreRefused(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newReader(t, catalog.Snapshot{}, &scarceShards{core: make(chan struct{}, 1)})
		var refusals atomic.Int64
		var reads sync.WaitGroup
		for i := range 2000 {
			reads.Go(func() {
				q := signal.Query{Tenant: "a", Consistency: signal.Any}
				if i%10 == 0 {
					q.RulesOf = "a"
					assert.NoError(t, scanAll(t.Context(), r, q))
				} else if scanAll(t.Context(), r, q) != nil {
					refusals.Add(1)
				}
			})
			time.Sleep(10 * time.Millisecond)
		}
		reads.Wait()
		assert.Positive(t, refusals.Load())
	})
}

func TestAFloodOfGraphsTakesNoPlacesFromQueriesOfAnInstant(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newReader(t, catalog.Snapshot{}, slowGraphs{})
		read := func(overRange bool) error {
			q := signal.Query{Keys: keys.All, Consistency: signal.Any, OverRange: overRange}
			_, err := r.Read(t.Context(), q, func(ctx context.Context, s signal.Scanner) error {
				_, err := s.Scan(ctx, keys.All, []byte(strconv.FormatBool(overRange)))
				return err
			})
			return err
		}
		var refusedGraphs atomic.Int64
		var reads sync.WaitGroup
		for range 2000 {
			reads.Go(func() {
				if read(true) != nil {
					refusedGraphs.Add(1)
				}
			})
			reads.Go(func() {
				began := time.Now()
				assert.NoError(t, read(false))
				assert.Zero(t, time.Since(began))
			})
			time.Sleep(10 * time.Millisecond)
		}
		reads.Wait()
		assert.Positive(t, refusedGraphs.Load())
	})
}

// slowGraphs keeps a scan waiting for a core if it says "true".
type slowGraphs struct{}

func (slowGraphs) Scan(_ context.Context, req shard.Request) ([]byte, error) {
	if string(req.Body) == "true" {
		time.Sleep(2 * time.Second)
		req.Spent(sched.Usage{Strain: 20})
	}
	return nil, nil
}

// lateShards takes as many seconds as the first byte of a scan says.
type lateShards struct{}

func (lateShards) Scan(_ context.Context, req shard.Request) ([]byte, error) {
	time.Sleep(time.Duration(req.Body[0]) * time.Second)
	return req.Body, nil
}

func TestReadsThatWaitForAShardHoldUpNoOthers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newReader(t, catalog.Snapshot{}, lateShards{})
		read := func(scans ...byte) {
			_, err := r.Read(t.Context(), signal.Query{Keys: keys.All}, func(ctx context.Context, s signal.Scanner) (err error) {
				for _, seconds := range scans {
					_, failure := s.Scan(ctx, keys.All, []byte{seconds})
					err = errors.Join(err, failure)
				}
				return err
			})
			assert.NoError(t, err)
		}
		var stuck sync.WaitGroup
		defer stuck.Wait()
		stuck.Go(func() { read(1, 20) })
		start := time.Now()
		read(2)
		require.Equal(t, 2*time.Second, time.Since(start))
	})
}

// computingShards has a scheduler of its own, as another node does. A scan takes as many milliseconds as its first byte says, two at a time.
type computingShards struct{ sched *sched.Scheduler }

func (s computingShards) Scan(_ context.Context, req shard.Request) ([]byte, error) {
	ctx, task, err := req.Sched.Accept(context.Background(), s.sched, sched.Route{})
	if err != nil {
		return nil, err
	}
	defer func() {
		task.End()
		req.Spent(task.Usage())
	}()
	for range req.Body[0] / 2 {
		if err := sched.Yield(ctx); err != nil {
			return nil, err
		}
		time.Sleep(2 * time.Millisecond)
	}
	return nil, nil
}

func TestQuickReadsPassAFloodOfLongOnesWhichWaitBeforeTheyAreRefused(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newReader(t, catalog.Snapshot{}, computingShards{sched.New(sched.Config{Cores: 2, Memory: 1 << 30})})
		read := func(milliseconds byte) (time.Duration, error) {
			began := time.Now()
			_, err := r.Read(t.Context(), signal.Query{Keys: keys.All, Consistency: signal.Any}, func(ctx context.Context, s signal.Scanner) error {
				if _, err := s.Scan(ctx, keys.All, []byte{milliseconds}); err != nil {
					return errors.New("an engine may hide the cause")
				}
				return nil
			})
			return time.Since(began), err
		}
		var answered atomic.Int64
		var reads sync.WaitGroup
		for range 750 {
			reads.Go(func() {
				took, err := read(200)
				if err == nil {
					answered.Add(1)
					return
				}
				assert.Equal(t, refusal.Busy, refusal.Of(err))
				assert.GreaterOrEqual(t, took, 3*time.Second)
			})
			reads.Go(func() {
				took, err := read(2)
				assert.NoError(t, err)
				assert.Less(t, took, 100*time.Millisecond)
			})
			time.Sleep(40 * time.Millisecond)
		}
		reads.Wait()
		assert.Greater(t, answered.Load(), int64(270), "where the cores can do 300 in 30 s")
		assert.Less(t, answered.Load(), int64(500), "of 750")
	})
}
