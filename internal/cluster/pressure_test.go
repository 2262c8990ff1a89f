package cluster

import (
	"context"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"pail/internal/sched"
)

func TestWritesAreSlowedForTheTenantsOwnQueriesAndTailsAlone(t *testing.T) {
	for payer, slowed := range map[string][]string{"a": {"a"}, sched.TailsOf("a"): {"a"}, sched.TailsOf("b"): {}} {
		t.Run(payer, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				scheduler := sched.New(sched.Config{Cores: 2, Memory: 1 << 30})
				var jobs sync.WaitGroup
				defer jobs.Wait()
				ctx, cancel := context.WithCancel(t.Context())
				defer cancel()
				for range 100 {
					jobs.Go(func() { keepComputing(ctx, scheduler, sched.Fresh, "") })
					jobs.Go(func() { keepComputing(ctx, scheduler, sched.ShortRead, payer) })
				}
				time.Sleep(2 * time.Second)
				crowdedOut := scheduler.CrowdedOut()
				require.NotEmpty(t, crowdedOut)
				require.Equal(t, slowed, thatPayAs([]string{"a"}, crowdedOut))
			})
		})
	}
}

func keepComputing(ctx context.Context, scheduler *sched.Scheduler, p sched.Priority, payer string) {
	for ctx.Err() == nil {
		ctx, task := scheduler.Start(ctx, p, payer)
		for i := 0; i < 4 && sched.Yield(ctx) == nil; i++ {
			time.Sleep(time.Millisecond)
		}
		task.End()
	}
}
