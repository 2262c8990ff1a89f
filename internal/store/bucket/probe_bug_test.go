package bucket_test

import (
	"context"
	"sync/atomic"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/assert"

	"pail/internal/store/bucket"
	"pail/lab/known"
)

func TestBugProbeRefusesAStoreThatIgnoresOneConditionInAThousand(t *testing.T) {
	if known.Bug(t, "K5", `An error is expected but got nil\.`) {
		return
	}
	synctest.Test(t, func(t *testing.T) {
		memory := bucket.NewMemory()
		var puts atomic.Int64
		c := newClient(t, putFunc{memory, func(ctx context.Context, key string, data []byte, cond bucket.Condition) (string, error) {
			if puts.Add(1)%1000 == 0 {
				cond = bucket.Condition{}
			}
			return memory.Put(ctx, key, data, cond)
		}}, bucket.ClientOptions{NoHedging: true})
		assert.Error(t, bucket.Probe(t.Context(), c, "probes/"))
	})
}
