package ingest

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"pail/lab/known"
)

// The flood is twice what the link carries.
func TestBugOneTenantsFloodGetsNoOthersWriteRefused(t *testing.T) {
	if known.Bug(t, "K44", `Should be zero, but was \d+`) {
		return
	}
	onLinks(t, 1, 2e6, func(t *testing.T, life context.Context, m *member) {
		var refused atomic.Int64
		var writes sync.WaitGroup
		flood := rowsOf("flood", 400e3)
		for range 600 {
			writes.Go(func() { _, _ = m.Write(life, flood, false) })
			time.Sleep(50 * time.Millisecond)
			writes.Go(func() {
				if _, err := m.Write(life, rowsOf("quiet", 100), false); err != nil {
					refused.Add(1)
				}
			})
			time.Sleep(50 * time.Millisecond)
		}
		writes.Wait()
		assert.Zero(t, refused.Load())
	})
}
