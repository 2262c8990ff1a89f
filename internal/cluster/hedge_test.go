package cluster

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"pail/internal/base/keys"
	"pail/internal/cluster/calls"
	"pail/internal/health"
	"pail/internal/shard"
)

func TestALateScanIsNotHedgedIntoAQueue(t *testing.T) {
	for strain, want := range map[float64]int64{0.5: 2, 3: 1} {
		synctest.Test(t, func(t *testing.T) {
			replicas := &slowReplicas{running: true, answer: calls.Scanned{Strain: strain}}
			front := frontOf(t, replicas)
			for range 10 { // so that both replicas have just answered
				go func() { _, _ = front.Scan(t.Context(), shard.Request{Keys: keys.One(1)}) }()
			}
			time.Sleep(3 * time.Second / 2)
			synctest.Wait()
			replicas.running = false
			time.Sleep(time.Second/2 + time.Millisecond)
			replicas.scans.Store(0)

			ctx, cancel := context.WithTimeout(t.Context(), health.SuspectAfter/2)
			defer cancel()
			_, err := front.Scan(ctx, shard.Request{Keys: keys.All})
			require.ErrorIs(t, err, context.DeadlineExceeded)
			require.Equal(t, want, replicas.scans.Load())
		})
	}
}
