package loki

import (
	"context"
	"sync"
	"time"

	"pail/internal/base/refusal"
)

// catchingUpAtOnce is how many of a tenant's tails on one node may read what they have missed at a time.
const catchingUpAtOnce = 4

var errNoTurn = refusal.Busy.Errorf("many of the tenant's tails are catching up on this node: try again")

// turns lets few tails catch up at a time. If all did, each might run out of time, and none would ever get on.
type turns struct {
	mu     sync.Mutex
	queues map[string]*queue // by tenant
}

type queue struct {
	taken chan struct{}
	tails int // that have a turn or wait for one
}

// take waits for a turn, at most for tailTimeout.
func (t *turns) take(ctx context.Context, tenant string) (end func(), err error) {
	q := t.join(tenant)
	select {
	case q.taken <- struct{}{}:
		return func() {
			<-q.taken
			t.leave(tenant)
		}, nil
	case <-time.After(tailTimeout):
		err = errNoTurn
	case <-ctx.Done():
		err = context.Cause(ctx)
	}
	t.leave(tenant)
	return nil, err
}

func (t *turns) join(tenant string) *queue {
	t.mu.Lock()
	defer t.mu.Unlock()
	q := t.queues[tenant]
	if q == nil {
		q = &queue{taken: make(chan struct{}, catchingUpAtOnce)}
		t.queues[tenant] = q
	}
	q.tails++
	return q
}

func (t *turns) leave(tenant string) {
	t.mu.Lock()
	defer t.mu.Unlock()
	q := t.queues[tenant]
	q.tails--
	if q.tails == 0 {
		delete(t.queues, tenant)
	}
}
