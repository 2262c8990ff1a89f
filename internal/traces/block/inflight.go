package block

import (
	"context"

	"golang.org/x/sync/semaphore"

	"pail/internal/sched"
)

// How many blocks one scan reads at once, and how many bytes its reads may take.
const (
	AtOnce       = 64
	MaxScanBytes = 256 << 20
)

// InFlight is the width of a scan's fan-out, in bytes. The scan takes longer over heavy blocks.
type InFlight struct {
	Bytes int64
	free  *semaphore.Weighted
}

func NewInFlight(bytes int64) InFlight { return InFlight{bytes, semaphore.NewWeighted(bytes)} }

// Enter waits until there is room for a read, of which at most atOnce may run however small
// they are. One that is larger than all the room goes alone.
func (f InFlight) Enter(ctx context.Context, bytes, atOnce int64) (leave func(), err error) {
	weight := min(max(bytes, f.Bytes/atOnce), f.Bytes)
	if !f.free.TryAcquire(weight) {
		sched.Pause(ctx)
		if err := f.free.Acquire(ctx, weight); err != nil {
			return nil, err
		}
	}
	return func() { f.free.Release(weight) }, nil
}
