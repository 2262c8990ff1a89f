package query

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"pail/internal/base/keys"
	"pail/internal/sched"
	"pail/internal/shard"
	"pail/internal/signal"
)

// strainedFirst has a first shard whose scans stand still for two seconds.
type strainedFirst struct{}

func (strainedFirst) Scan(_ context.Context, req shard.Request) ([]byte, error) {
	if req.Keys.Lo == 0 {
		time.Sleep(2 * time.Second)
		req.Spent(sched.Usage{Strain: 20})
	}
	return nil, nil
}

func TestAHotServiceOfSeveralShardsDoesNotHoldBackAnother(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r, _ := newLaggingReader(t)
		r.Shards = strainedFirst{}
		read := func(of keys.Range) error {
			_, err := r.Read(t.Context(), signal.Query{Keys: of, Consistency: signal.Any}, func(ctx context.Context, s signal.Scanner) error {
				_, err := s.Scan(ctx, of, nil)
				return err
			})
			return err
		}
		var reads sync.WaitGroup
		defer reads.Wait()
		var refused atomic.Int64
		for range 500 {
			reads.Go(func() {
				if read(keys.Range{Hi: 1 << 59}) != nil {
					refused.Add(1)
				}
			})
			time.Sleep(20 * time.Millisecond)
			began := time.Now()
			require.NoError(t, read(keys.Range{Lo: 1 << 62, Hi: 1 << 63}))
			require.Zero(t, time.Since(began))
		}
		require.Positive(t, refused.Load())
	})
}
