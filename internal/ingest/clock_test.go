package ingest

import (
	"context"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"pail/internal/base/round"
	"pail/internal/store/segment"
)

func TestASenderThatAwaitsEachReplyIsNotHeldToTheSmallInterval(t *testing.T) {
	const writes = 300
	for name, c := range map[string]struct {
		rows    int
		trickle bool
	}{
		"an SDK":                  {512, false},
		"an SDK beside a trickle": {512, true},
		"a sender of single rows": {1, false},
	} {
		t.Run(name, func(t *testing.T) {
			runAt(t, DefaultInterval, func(t *testing.T, r rig) {
				r.mu.Lock()
				r.SmallInterval, r.BufferBytes = DefaultSmallInterval, 1<<30
				r.Events = func(rows segment.Slice) int { return map[string]int{"sender": c.rows, "others": 1}[tenantOf(rows)] }
				r.mu.Unlock()
				ctx, stop := context.WithCancel(t.Context())
				var others sync.WaitGroup
				defer others.Wait()
				defer stop()
				others.Go(func() {
					for c.trickle && round.Sleep(ctx, 47*time.Millisecond) {
						others.Go(func() { _, _ = r.Write(t.Context(), rowsOf("others", 200), false) })
					}
				})
				began := time.Now()
				for range writes {
					_, err := r.Write(t.Context(), rowsOf("sender", 20*c.rows), false)
					require.NoError(t, err)
				}
				assert.Less(t, time.Since(began)/writes, DefaultInterval*5/4)
			})
		})
	}
}
