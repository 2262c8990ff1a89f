package bucket

import (
	"context"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"
)

// Load says what a Get is for. Each has connections of its own, and writes and
// listings have theirs, so that no flood of reads can keep a commit waiting.
type Load byte

// The loads.
const (
	Records  Load = iota // commits, checkpoints and all else that is small and urgent
	Segments             // for tails
	Blocks               // for queries and merges
	loads
)

const (
	// maxBulkReads bounds the calls for segments, and those for blocks. The others wait
	// their turn inside the node, where they do not hedge and cost nothing to give up.
	maxBulkReads = 256
	// probesPerSecond is how many of the reads that seem to hang are tried again while none is
	// answered promptly. With maxBulkReads and attemptTimeout, it keeps within maxConnections.
	probesPerSecond = 8
)

// readers are the reads of one Load. When all of them are overdue, the store is either gone
// or overloaded. A few new attempts show as well as many when it is back, and many would keep it overloaded.
type readers struct {
	places chan struct{} // nil if unbounded
	probes *rate.Limiter
	born   time.Time
	prompt atomic.Int64 // until how long after born the store counts as prompt
}

func newReaders(load Load) *readers {
	r := &readers{probes: rate.NewLimiter(probesPerSecond, 2*probesPerSecond), born: time.Now()}
	if load != Records {
		r.places = make(chan struct{}, maxBulkReads)
	}
	return r
}

// enter waits for a place, which must be left.
func (r *readers) enter(ctx context.Context) error {
	if r.places == nil {
		return nil
	}
	select {
	case r.places <- struct{}{}:
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}

func (r *readers) leave() {
	if r.places != nil {
		<-r.places
	}
}

// answered learns from an attempt that got a definite reply.
func (r *readers) answered(took time.Duration, size int64) {
	if took < hangTime(size) {
		r.prompt.Store(int64(time.Since(r.born) + hangTime(0)))
	}
}

// mayProbe reports whether a call whose attempts all seem to hang may make another.
// It is true for a call that is not among any readers.
func (r *readers) mayProbe() bool {
	return r == nil || time.Since(r.born) < time.Duration(r.prompt.Load()) || r.probes.Allow()
}
