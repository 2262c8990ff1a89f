package sched

import (
	"context"
	"time"

	"pail/internal/base/refusal"
)

// A door cannot tell a quick read from a long one. So while long ones keep its places, it lets reads by on trial: they
// take no place, and are stopped if they become long, here or at a shard. Those then wait for a place, and start again.
//
// A trial that fails has wasted longAfter of CPU, so trials must be earned. Each quick read earns gain of them, and
// refusals earn one ever more seldom. There are none while short reads are strained too, since those are then the overload.
type trials struct {
	left     int
	refusals int           // since a read was last quick
	barred   time.Duration // until when
	failing  time.Duration // until a while after one has failed
}

const (
	quick      = longAfter / 2
	mostTrials = gain * gain
)

// ErrNotQuick ends a read on trial that has become long.
var ErrNotQuick = refusal.Busy.Errorf("the tenant has more long queries than the nodes have CPU for: try again, or add nodes")

func (t *trials) open(now time.Duration) bool { return t.left > 0 && now >= t.barred }

// learn takes a read that is ending.
func (t *trials) learn(read *Task, strain float64, now time.Duration) {
	switch {
	case read.isLongRead() && read.OnTrial():
		t.failing = now + holdFor
	case read.isLongRead():
	case strain > 1 && !read.OnTrial():
		t.barred = now + holdFor
	case strain < eased && read.usage.CPU < quick:
		t.left = min(t.left+gain, mostTrials)
		t.refusals = 0
	}
}

func (t *trials) refused() {
	t.refusals++
	if isPowerOfTwo := t.refusals&(t.refusals-1) == 0; isPowerOfTwo {
		t.left++
	}
}

type knownLongKey struct{}

// KnownLong returns the context in which a read starts again after ErrNotQuick.
func KnownLong(ctx context.Context) context.Context {
	return context.WithValue(ctx, knownLongKey{}, true)
}

type cameKey struct{}

// CameAt returns a context for a read that has been at the door before. Its waits there add up to admitTimeout at most.
func CameAt(ctx context.Context, came time.Time) context.Context {
	return context.WithValue(ctx, cameKey{}, came)
}

// patienceAtDoor returns for how long a request may still wait to be admitted.
func patienceAtDoor(ctx context.Context) time.Duration {
	if came, ok := ctx.Value(cameKey{}).(time.Time); ok {
		return max(admitTimeout-time.Since(came), 0)
	}
	return admitTimeout
}

// try returns a context that ends with notQuick if the task becomes long. The scheduler's lock is held.
func (t *Task) try(ctx context.Context, notQuick error) context.Context {
	t.notQuick = notQuick
	ctx, t.failTrial = context.WithCancelCause(ctx)
	return ctx
}

// OnTrial reports whether the task is stopped if it becomes long.
func (t *Task) OnTrial() bool { return t != nil && t.failTrial != nil }

// FailTrial stops a task that is on trial, since one of its scans has become long.
func (t *Task) FailTrial() {
	if !t.OnTrial() {
		return
	}
	t.s.mu.Lock()
	defer t.s.mu.Unlock()
	t.lengthen()
}
