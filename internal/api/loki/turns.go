package loki

import (
	"context"
	"slices"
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
	queues map[string][]*place // by tenant; the first few of each have their turns
}

// place is one tail's in a queue.
type place struct {
	tenant string
	turn   chan struct{} // closed when it has come
}

func (t *turns) join(tenant string) *place {
	t.mu.Lock()
	defer t.mu.Unlock()
	p := &place{tenant: tenant, turn: make(chan struct{})}
	t.queues[tenant] = append(t.queues[tenant], p)
	if len(t.queues[tenant]) <= catchingUpAtOnce {
		close(p.turn)
	}
	return p
}

// wait waits for the turn, at most for tailTimeout. The place is kept if that has not come.
func (p *place) wait(ctx context.Context) error {
	select {
	case <-p.turn:
		return nil
	case <-time.After(tailTimeout):
		return errNoTurn
	case <-ctx.Done():
		return context.Cause(ctx)
	}
}

func (t *turns) leave(p *place) {
	t.mu.Lock()
	defer t.mu.Unlock()
	i := slices.Index(t.queues[p.tenant], p)
	queue := slices.Delete(t.queues[p.tenant], i, i+1)
	if i < catchingUpAtOnce && len(queue) >= catchingUpAtOnce {
		close(queue[catchingUpAtOnce-1].turn)
	}
	t.queues[p.tenant] = queue
	if len(queue) == 0 {
		delete(t.queues, p.tenant)
	}
}
