package bundle

import (
	"cmp"
	"context"
	"sync"
	"time"

	"pail/internal/base/round"
)

// A pass that only records waits for the others of its bundle for one part in LingerPart of its interval, and at most MaxLinger.
const (
	LingerPart = 60
	MaxLinger  = time.Second
)

// Batcher makes one put of the swaps that a node's groups ask of a bundle at about the same time. It bears only on cost.
type Batcher struct {
	mu       sync.Mutex
	expected int    // passes that are under way, and may yet ask
	open     *batch // or nil
	storing  bool
	changed  round.Broadcast
}

type batch struct {
	swaps    []swap
	deadline time.Time
	// Once done is closed, each swap has its outcome, unless all have failed with err.
	done     chan struct{}
	outcomes []error
	err      error
}

// Expect has batches wait for a pass, until the function that it returns is first called.
func (b *Batcher) Expect() (arrived func()) {
	add := func(n int) {
		b.mu.Lock()
		defer b.mu.Unlock()
		b.expected += n
		b.changed.Notify()
	}
	add(1)
	return sync.OnceFunc(func() { add(-1) })
}

// join adds a swap to the open batch. The first to join one must store it.
func (b *Batcher) join(s swap, linger time.Duration) (joined *batch, place int) {
	b.mu.Lock()
	defer b.mu.Unlock()
	deadline := time.Now().Add(linger)
	b.open = cmp.Or(b.open, &batch{deadline: deadline, done: make(chan struct{})})
	if deadline.Before(b.open.deadline) {
		b.open.deadline = deadline
	}
	b.open.swaps = append(b.open.swaps, s)
	b.changed.Notify()
	return b.open, len(b.open.swaps) - 1
}

// seal waits until the batch before has been stored, and the open one is complete or overdue.
func (b *Batcher) seal(ctx context.Context) (stored func()) {
	b.mu.Lock()
	defer b.mu.Unlock()
	for ctx.Err() == nil && (b.storing || b.expected > 0 && time.Until(b.open.deadline) > 0) {
		changed, wait := b.changed.Next(), time.Until(b.open.deadline)
		if b.storing {
			wait = MaxLinger
		}
		b.mu.Unlock()
		round.Wait(ctx, changed, wait)
		b.mu.Lock()
	}
	b.open, b.storing = nil, true
	return func() {
		b.mu.Lock()
		defer b.mu.Unlock()
		b.storing = false
		b.changed.Notify()
	}
}

// Ticket is a pass's place at its bundle's batcher. The zero ticket shares no put.
type Ticket struct {
	Batcher *Batcher
	Arrived func()
	Linger  time.Duration
}

// swap replaces a record in a bundle.
func (s Store) swap(ctx context.Context, key string, asked swap) error {
	b := cmp.Or(s.Ticket.Batcher, new(Batcher))
	joined, place := b.join(asked, s.Ticket.Linger)
	if s.Ticket.Arrived != nil {
		s.Ticket.Arrived()
	}
	if place == 0 {
		defer b.seal(ctx)()
		s.storeBatch(ctx, key, joined)
	}
	<-joined.done
	return cmp.Or(joined.err, joined.outcomes[place])
}

func (s Store) storeBatch(ctx context.Context, key string, sealed *batch) {
	defer close(sealed.done)
	defer round.Catch(&sealed.err)
	sealed.outcomes = make([]error, len(sealed.swaps))
	sealed.err = s.changeBundle(ctx, key, func(b bundle) {
		for i, asked := range sealed.swaps {
			sealed.outcomes[i] = b.apply(asked)
		}
	})
}
