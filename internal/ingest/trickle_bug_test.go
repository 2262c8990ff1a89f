package ingest

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"pail/internal/store/bucket"
	"pail/lab/faults"
	"pail/lab/known"
)

// shaped is a link that lets small puts through at once, as one does that is limited by a bucket of tokens.
type shaped struct{ uplink }

func (s shaped) Put(ctx context.Context, key string, data []byte, cond bucket.Condition) (string, error) {
	if len(data) < 64<<10 {
		data = data[:min(len(data), 10_000)] // which uplink takes no time for
	}
	return s.uplink.Put(ctx, key, data, cond)
}

// Four ingesters have links of 2 MB a second each, and get 5 MB a second in all. Without the trickle none is refused.
func TestBugAZoneTakesWhatItsLinksCarryAfterATrickleOfSmallWrites(t *testing.T) {
	if known.Flaky(t, "K69", `Should be zero, but was \d+`) {
		return
	}
	synctest.Test(t, func(t *testing.T) {
		life, stop := context.WithCancel(t.Context())
		defer time.Sleep(time.Minute)
		defer stop()
		store, zone := bucket.NewMemory(), new(testZone)
		for range 4 {
			client := bucket.NewClient(shaped{uplink{store, network{speed: 2e6}, new(faults.Uplinks), nil, new(atomic.Int64)}}, bucket.ClientOptions{})
			defer client.Close()
			zone.add(life, client, 100*time.Millisecond, 1<<30)
		}
		for _, m := range zone.members {
			go m.Run(life)
		}
		go zone.lead(life)
		for i := range 120 {
			time.Sleep(time.Second)
			_, err := zone.members[i%4].Write(life, rowsOf("a", 40<<10), false)
			require.NoError(t, err)
		}
		var refused atomic.Int64
		var writes sync.WaitGroup
		rows := rowsOf("a", 50e3)
		for i := range 3000 {
			time.Sleep(10 * time.Millisecond)
			writes.Go(func() {
				if _, err := zone.members[i%4].Write(life, rows, false); err != nil {
					refused.Add(1)
				}
			})
		}
		writes.Wait()
		assert.Zero(t, refused.Load())
	})
}
