package query

import (
	"context"
	"fmt"
	"math/rand/v2"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"pail/internal/base/keys"
	"pail/internal/base/round"
	"pail/internal/shard"
	"pail/internal/signal"
	"pail/internal/store/catalog"
)

const manyShards = 64

// lagging shards keep tenant a's scans of whole shards waiting until they have caught up.
type lagging struct {
	caughtUp chan struct{}
	waiting  atomic.Int64
}

func (l *lagging) Scan(ctx context.Context, req shard.Request) ([]byte, error) {
	if req.Snapshot.Epoch < thisSecond(ctx).Epoch {
		return nil, assert.AnError
	}
	if req.Sched.Payer == "a" && req.Keys.Lo < req.Keys.Hi {
		l.waiting.Add(1)
		<-l.caughtUp
	}
	return nil, nil
}

func newLaggingReader(t *testing.T) (*Reader, *lagging) {
	shards := &lagging{caughtUp: make(chan struct{})}
	r := newReader(t, catalog.Snapshot{}, shards)
	r.Recent = thisSecond
	base := r.Catalog.Current()
	next, _ := catalog.Next(base, 1, nil, rand.Uint64)
	for i := uint64(1); i < manyShards; i++ {
		next.Split(signal.Query{}.Kind, i<<58)
	}
	_, err := r.Catalog.Replace(t.Context(), base, next)
	require.NoError(t, err)
	return r, shards
}

func TestReadsOfManyLaggingShardsWaitBeforeTheySendTheirScans(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r, shards := newLaggingReader(t)
		var reads sync.WaitGroup
		defer reads.Wait()
		defer close(shards.caughtUp)
		for range 200 {
			reads.Go(func() { assert.NoError(t, scanAll(t.Context(), r, signal.Query{Tenant: "a"})) })
		}
		time.Sleep(fanOutTimeout - time.Millisecond)
		held := shards.waiting.Load() * scanBytes
		require.InEpsilon(t, r.Sched.TaskBytes()/scansPart, held, 0.1)

		began := time.Now()
		require.NoError(t, scanAll(t.Context(), r, signal.Query{Tenant: "b"}))
		require.NoError(t, scanAll(t.Context(), r, signal.Query{Tenant: "a", RulesOf: "a"}))
		_, err := r.Read(t.Context(), signal.Query{Tenant: "a", Keys: keys.One(1)}, func(ctx context.Context, s signal.Scanner) error {
			_, err := s.Scan(ctx, keys.One(1), nil)
			return err
		})
		require.NoError(t, err)
		require.Zero(t, time.Since(began), "other tenants, rules and reads of one shard do not wait")
	})
}

func TestAReadThatFindsNoRoomForItsScansIsRefusedAndLeavesNothingBehind(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r, shards := newLaggingReader(t)
		var reads sync.WaitGroup
		for range r.Sched.TaskBytes() / scansPart / scanBytes / manyShards {
			reads.Go(func() { assert.NoError(t, scanAll(t.Context(), r, signal.Query{Tenant: "a"})) })
		}
		synctest.Wait()
		began := time.Now()
		assert.ErrorIs(t, scanAll(t.Context(), r, signal.Query{Tenant: "a"}), errManyScans)
		assert.Equal(t, fanOutTimeout, time.Since(began))
		close(shards.caughtUp)
		reads.Wait()
		require.Empty(t, r.fanOut.payers)
	})
}

// scanAcross has each of some selectors ask a hundred tenants about one shard.
func scanAcross(ctx context.Context, r *Reader, selectors int, request []byte) error {
	span := keys.Range{Hi: 1}
	q := signal.Query{Tenant: "a", Keys: span, Across: slices.Repeat([]signal.Scope{{Tenant: "a", Keys: span}}, 100)}
	_, err := r.Read(ctx, q, func(ctx context.Context, s signal.Scanner) error {
		_, err := round.Map(ctx, make([]int, selectors), func(ctx context.Context, _ int) ([][]byte, error) { return s.Scan(ctx, span, request) })
		return err
	})
	return err
}

func TestTheScansOfManySelectorsAndTenantsAreBoundedAndAllMade(t *testing.T) {
	const readers, selectors = 4, 100
	synctest.Test(t, func(t *testing.T) {
		r, shards := newLaggingReader(t)
		before := runtime.NumGoroutine()
		var reads sync.WaitGroup
		for range readers {
			reads.Go(func() { assert.NoError(t, scanAcross(t.Context(), r, selectors, nil)) })
		}
		synctest.Wait()
		assert.Less(t, shards.waiting.Load()*scanBytes, r.Sched.TaskBytes())
		assert.Less(t, runtime.NumGoroutine()-before, 3000)
		close(shards.caughtUp)
		reads.Wait()
		require.EqualValues(t, readers*selectors*100, shards.waiting.Load())
		require.Empty(t, r.fanOut.payers)
	})
}

func TestALargeRequestIsSentToAFewTenantsAtATime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r, shards := newLaggingReader(t)
		const size = 4 << 20
		time.AfterFunc(time.Millisecond, func() {
			assert.Less(t, shards.waiting.Load()*2*size, r.Sched.TaskBytes()/2)
			close(shards.caughtUp)
		})
		require.NoError(t, scanAcross(t.Context(), r, 1, make([]byte, size)))
		require.EqualValues(t, 100, shards.waiting.Load())
	})
}

// laggingForAll keeps every tenant's scans waiting.
type laggingForAll struct{ *lagging }

func (l laggingForAll) Scan(ctx context.Context, req shard.Request) ([]byte, error) {
	req.Sched.Payer = "a"
	return l.lagging.Scan(ctx, req)
}

func TestTheScansOfManyTenantsFitInANodesMemory(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r, shards := newLaggingReader(t)
		r.Shards = laggingForAll{shards}
		var reads sync.WaitGroup
		defer reads.Wait()
		defer close(shards.caughtUp)
		for i := range 400 {
			reads.Go(func() { _ = scanAll(t.Context(), r, signal.Query{Tenant: fmt.Sprint(i % 50)}) })
		}
		synctest.Wait()
		memory := 8 * r.Sched.TaskBytes()
		assert.Less(t, shards.waiting.Load()*scanBytes, memory)
	})
}

func TestTheWaitingScansOfManyTenantsLeaveRoomForTheNext(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r, shards := newLaggingReader(t)
		r.Shards = laggingForAll{shards}
		var reads sync.WaitGroup
		read := func(tenant string) {
			reads.Go(func() { assert.NoError(t, scanAll(t.Context(), r, signal.Query{Tenant: tenant})) })
			synctest.Wait()
		}
		for i := range 200 {
			read(fmt.Sprint(i % 8))
		}
		before := shards.waiting.Load()
		assert.Less(t, before*scanBytes, r.Sched.TaskBytes())
		read("quiet")
		assert.EqualValues(t, manyShards, shards.waiting.Load()-before)
		close(shards.caughtUp)
		reads.Wait()
		assert.Zero(t, r.fanOut.held)
	})
}
