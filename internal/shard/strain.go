package shard

import (
	"context"
	"sync/atomic"
	"time"

	"pail/internal/base/refusal"
	"pail/internal/sched"
)

const (
	// strainedScans is how many clients' scans run at once while the tails are far behind.
	strainedScans = 2
	strainFor     = time.Second
)

var errStrained = refusal.Unavailable.Errorf("this node is catching up with the writes, and has little time for queries: try again")

// strain puts the tails before the queries. A tail is filled by one goroutine at a time,
// which among hundreds of scans and their retries would never catch up.
type strain struct {
	last  atomic.Int64 // in Unix nanoseconds
	turns chan struct{}
}

// note says that the tails are far behind, so that for a moment few scans run at once.
func (s *strain) note() { s.last.Store(time.Now().UnixNano()) }

func (s *strain) within(d time.Duration) bool {
	since := time.Since(time.Unix(0, s.last.Load()))
	return 0 <= since && since < d
}

// enter waits until a scan may run. Meanwhile it has not started, so it goes to the twin too.
func (s *strain) enter(ctx context.Context, req Request) (leave func(), err error) {
	for start := time.Now(); req.Class != sched.Rule && s.within(strainFor); {
		if time.Since(start) > req.Timeout {
			return nil, errStrained
		}
		select {
		case s.turns <- struct{}{}:
			return func() { <-s.turns }, nil
		case <-time.After(2 * tick):
		case <-ctx.Done():
			return nil, context.Cause(ctx)
		}
	}
	return func() {}, nil
}
