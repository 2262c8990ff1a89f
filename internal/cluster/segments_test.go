package cluster

import (
	"context"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"pail/internal/base/keys"
	"pail/internal/base/refusal"
	"pail/internal/base/round"
	"pail/internal/base/wire"
	"pail/internal/cluster/calls"
	"pail/internal/sched"
	"pail/internal/store/bucket"
	"pail/internal/store/commit"
	"pail/internal/store/segment"
)

// distant is a bucket whose reads take some time.
type distant struct {
	bucket.Bucket
	takes atomic.Int64
}

func (d *distant) Get(ctx context.Context, key string, opt bucket.GetOptions) (bucket.Object, error) {
	if !round.Sleep(ctx, time.Duration(d.takes.Load())) {
		return bucket.Object{}, ctx.Err()
	}
	return d.Bucket.Get(ctx, key, opt)
}

func TestAReaderJoinsRequestsAndRefusesOnlyWhileItsReadsHang(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx := t.Context()
		store := &distant{Bucket: bucket.NewMemory()}
		client := bucket.NewClient(store, bucket.ClientOptions{})
		defer client.Close()
		s := newSegments(ctx, client, 0)
		get := func() error {
			_, err := s.get(ctx, commit.Record{ID: commit.ID{Lane: commit.LaneID(rand.Uint64())}}, segment.Everything)
			return err
		}

		store.takes.Store(int64(10 * time.Millisecond))
		var owners sync.WaitGroup
		for range 20 {
			owners.Go(func() {
				_, err := s.get(ctx, commit.Record{ID: commit.ID{Lane: 1}}, segment.Everything)
				assert.ErrorIs(t, err, bucket.ErrNotFound)
			})
		}
		owners.Wait()
		require.EqualValues(t, 1, client.Requests().Get)

		store.takes.Store(int64(time.Hour))
		go func() { _ = get() }()
		time.Sleep(5 * time.Second)
		require.ErrorIs(t, get(), errReadsHang)

		store.takes.Store(0)
		time.Sleep(time.Second)
		require.ErrorIs(t, get(), bucket.ErrNotFound)
	})
}

// Many query nodes load at once, and are slow to take what they have asked for.
func TestRepliesToFetchesStayWithinTheMemory(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const memory, commitBytes = 64 << 20, 2 << 20
		ctx := sched.New(sched.Config{Memory: memory}).Context(t.Context())
		c := &Cluster{segments: newSegments(ctx, nil, 0)}
		record := commit.Record{ID: commit.ID{Lane: 1}}
		c.segments.keep(record, segment.Slice{{{Keys: keys.All, Data: make([]byte, commitBytes)}}})
		request := appendFrame(nil, &calls.Fetch{Commit: commitMessage(record.ID), Want: rangeMessages(segment.Everything)}, nil)
		var unsent atomic.Int64
		fetch := func() error {
			return c.serveFetch(ctx, wire.NewReader(request), func(reply []byte) error {
				unsent.Add(int64(len(reply)))
				time.Sleep(time.Second)
				return nil
			})
		}
		var owners sync.WaitGroup
		for range 100 {
			owners.Go(func() {
				if err := fetch(); err != nil {
					assert.True(t, refusal.Of(err).Retryable())
				}
			})
		}
		owners.Wait()
		require.Less(t, unsent.Load(), int64(memory/2))

		sched.From(ctx).Account("tails").Add(memory)
		require.NoError(t, fetch(), "a full node still serves a few")
	})
}
