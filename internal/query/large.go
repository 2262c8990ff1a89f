package query

import (
	"bytes"
	"context"
	"slices"
	"sync"

	"golang.org/x/sync/semaphore"

	"pail/internal/sched"
)

// smallRequest is the size of a request whose copies scanBytes covers.
const smallRequest = 2 << 10

// largeRequests bounds the copies of a read's large requests, which each tenant and shard would otherwise add at once.
type largeRequests struct {
	task    *sched.Task
	limit   int64
	sending *semaphore.Weighted

	mu       sync.Mutex
	distinct [][]byte
}

func newLargeRequests(s *sched.Scheduler, task *sched.Task) *largeRequests {
	limit := s.TaskBytes() / scansPart
	return &largeRequests{task: task, limit: limit, sending: semaphore.NewWeighted(limit)}
}

// share returns the one copy of a request that the read keeps.
func (l *largeRequests) share(request []byte) ([]byte, error) {
	if len(request) <= smallRequest {
		return request, nil
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	if i := slices.IndexFunc(l.distinct, func(kept []byte) bool { return bytes.Equal(kept, request) }); i >= 0 {
		return l.distinct[i], nil
	}
	if err := l.task.Borrow(int64(len(request))); err != nil {
		return nil, err
	}
	l.distinct = append(l.distinct, request)
	return request, nil
}

// send waits for room for one scan's copies of a request: its message, and what is read from that.
func (l *largeRequests) send(ctx context.Context, request []byte) (sent func(), err error) {
	if len(request) <= smallRequest {
		return func() {}, nil
	}
	copies := min(2*int64(len(request)), l.limit)
	if l.sending.Acquire(ctx, copies) != nil {
		return nil, context.Cause(ctx)
	}
	if err := l.task.Borrow(copies); err != nil {
		l.sending.Release(copies)
		return nil, err
	}
	return func() {
		_ = l.task.Borrow(-copies) // giving back cannot fail
		l.sending.Release(copies)
	}, nil
}
