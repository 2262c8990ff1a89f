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

	"pail/internal/base/round"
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
