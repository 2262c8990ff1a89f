package query

import (
	"context"
	"fmt"
	"sync"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/assert"

	"pail/internal/shard"
	"pail/internal/signal"
	"pail/lab/known"
)

// laggingForAll keeps every tenant's scans waiting.
type laggingForAll struct{ *lagging }

func (l laggingForAll) Scan(ctx context.Context, req shard.Request) ([]byte, error) {
	req.Sched.Payer = "a"
	return l.lagging.Scan(ctx, req)
}

func TestBugTheScansOfManyTenantsFitInANodesMemory(t *testing.T) {
	if known.Bug(t, "K36") {
		return
	}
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
