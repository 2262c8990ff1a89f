package sim

import (
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"pail/internal/base/round"
	"pail/lab/check"
)

// The clients behave as those of the benchmark do.
const (
	giveUpAfter    = 30 * time.Second
	attemptTimeout = 15 * time.Second
	firstBackoff   = 25 * time.Millisecond
	maxBackoff     = time.Second
	readyInterval  = 100 * time.Millisecond
	// hungAfter is how long the health check takes to leave a host that is silent.
	hungAfter = 600 * time.Millisecond
)

// balancer spreads requests over the hosts of one role that have said that they are ready.
type balancer struct {
	mu      sync.Mutex
	random  *rand.Rand
	up      []*backend
	waiting []*backend
}

type backend struct {
	*Host
	inUse context.Context // ends, and the attempts with it, when the health check fails
	cut   context.CancelFunc
}

func (b *balancer) add(h *Host) {
	b.mu.Lock()
	defer b.mu.Unlock()
	inUse, cut := context.WithCancel(h.world.life)
	b.waiting = append(b.waiting, &backend{h, inUse, cut})
}

// watch takes in the hosts that have become ready, until ctx ends.
func (b *balancer) watch(ctx context.Context) {
	for round.Sleep(ctx, readyInterval) {
		b.mu.Lock()
		b.waiting = slices.DeleteFunc(b.waiting, func(be *backend) bool {
			ready := be.Ready()
			if ready {
				b.up = append(b.up, be)
			}
			return ready
		})
		b.mu.Unlock()
	}
}

// dropDead is the health check that finds the dead hosts.
func (b *balancer) dropDead() {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.up = slices.DeleteFunc(b.up, func(be *backend) bool {
		dead := be.life.Err() != nil
		if dead {
			be.cut()
		}
		return dead
	})
}

// pick returns a host, if possible one of a zone and other than avoid. It returns nil if none is up.
func (b *balancer) pick(zone string, avoid *backend) (be *backend) {
	const draws = 20
	b.mu.Lock()
	defer b.mu.Unlock()
	for i := 0; i < draws && len(b.up) > 0; i++ {
		be = b.up[b.random.IntN(len(b.up))]
		if be != avoid && (zone == "" || be.Zone == zone) {
			break
		}
	}
	return be
}

func (b *balancer) jitter(d time.Duration) time.Duration {
	b.mu.Lock()
	defer b.mu.Unlock()
	return d/2 + upTo(b.random, d)
}

// do tries hosts until one succeeds, and reports false if it gave up.
// After a failed connection it tries another at once. After a refusal it backs off.
func (b *balancer) do(ctx context.Context, zone string, attempt func(context.Context, check.Node) check.Exchange) bool {
	ctx, cancel := context.WithTimeout(ctx, giveUpAfter)
	defer cancel()
	var be *backend
	for backoff := firstBackoff; ctx.Err() == nil; {
		if be = b.pick(zone, be); be != nil {
			exchange := be.try(ctx, attempt)
			if exchange.OK() {
				return true
			}
			if exchange.Status == 0 {
				continue
			}
		}
		round.Sleep(ctx, b.jitter(backoff))
		backoff = min(2*backoff, maxBackoff)
	}
	return false
}

func (be *backend) try(ctx context.Context, attempt func(context.Context, check.Node) check.Exchange) check.Exchange {
	ctx, cancel := context.WithTimeout(ctx, attemptTimeout)
	defer cancel()
	defer context.AfterFunc(be.inUse, cancel)()
	return attempt(ctx, be.Door())
}

// heldByTheDead returns for how long an attempt that has just ended was left with a dead host, until the health check found that.
func heldByTheDead(attempt context.Context, e check.Exchange) time.Duration {
	if !errors.Is(attempt.Err(), context.Canceled) {
		return 0
	}
	return min(e.End-e.Start, hungAfter)
}
