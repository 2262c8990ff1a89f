package audit

import (
	"context"
	"crypto/rand"
	"fmt"
	"sync"
	"time"

	"pail/internal/store/bucket"
)

// endTimeout bounds the wait for the outcome of a change to be stored.
const endTimeout = 5 * time.Second

// Change is the stored event of one that is under way.
type Change struct {
	client *bucket.Client
	event  Event
	id     string
}

// Begin records a change that is about to be made. After an error it must not be.
func Begin(ctx context.Context, client *bucket.Client, e Event) (*Change, error) {
	e.Time, e.Outcome = time.Now(), Begun
	c := &Change{client, e, rand.Text()}
	key, object := c.encode()
	// The put is conditional, so that a copy of it which lands late cannot replace the outcome.
	if _, err := client.Create(ctx, 1, key, object); err != nil {
		return nil, fmt.Errorf("nothing was changed, since the bucket has not taken the record of the change: %w", err)
	}
	return c, nil
}

// End adds the outcome, also if ctx has ended. After an error the event may stay Begun.
func (c *Change) End(ctx context.Context, outcome string) error {
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), endTimeout)
	defer cancel()
	c.event.Outcome = outcome
	return c.Store(ctx)
}

// Store tries again what End has failed to do.
func (c *Change) Store(ctx context.Context) error {
	key, object := c.encode()
	_, err := c.client.Put(ctx, key, object, bucket.Condition{})
	return err
}

func (c *Change) encode() (key string, object []byte) {
	b := newBatch(c.event.Time)
	b.add(&c.event)
	return Changes.key(b.contents, c.id), b.object()
}

// maxWaiting is how many batches of queries a node keeps while the bucket is down.
const maxWaiting = 32

// Buffer holds a node's queries until they are stored. It is safe for concurrent use.
type Buffer struct {
	filled  chan struct{}
	storing sync.Mutex

	mu      sync.Mutex
	open    *batch   // or nil
	waiting []*batch // oldest first
	lost    int64
}

// NewBuffer returns an empty one.
func NewBuffer() *Buffer { return &Buffer{filled: make(chan struct{}, 1)} }

// Filled yields when there is a whole object to Store.
func (b *Buffer) Filled() <-chan struct{} { return b.filled }

// Lost counts the queries that have found no room.
func (b *Buffer) Lost() int64 {
	b.mu.Lock()
	defer b.mu.Unlock()
	return b.lost
}

// Add never waits for the bucket, and keeps nothing of e.
func (b *Buffer) Add(e *Event) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.open != nil && !b.open.takes(e.Time) {
		if !b.close() {
			b.lost++
			return
		}
		select {
		case b.filled <- struct{}{}:
		default:
		}
	}
	if b.open == nil {
		b.open = newBatch(e.Time)
	}
	b.open.add(e)
}

// close ends the open batch, if there is room for it to wait.
func (b *Buffer) close() bool {
	if b.open == nil || len(b.waiting) >= maxWaiting {
		return false
	}
	b.waiting = append(b.waiting, b.open)
	b.open = nil
	return true
}

// next returns the oldest batch that waits, or nil. With orOpen, the open one does if no other is left.
func (b *Buffer) next(orOpen bool) (_ *batch, wasOpen bool) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if len(b.waiting) == 0 {
		if wasOpen = orOpen && b.close(); !wasOpen {
			return nil, false
		}
	}
	return b.waiting[0], wasOpen
}

// Store puts in the bucket the batches that are whole, or else all that was added before the call.
// A batch keeps its key, so one that is put again counts once.
func (b *Buffer) Store(ctx context.Context, client *bucket.Client, all bool) error {
	b.storing.Lock()
	defer b.storing.Unlock()
	for {
		oldest, last := b.next(all)
		if oldest == nil {
			return nil
		}
		if _, err := client.Put(ctx, Queries.key(oldest.contents, oldest.id), oldest.object(), bucket.Condition{}); err != nil {
			return fmt.Errorf("store the record of %d queries: %w", oldest.count, err)
		}
		b.mu.Lock()
		b.waiting[0] = nil
		b.waiting = b.waiting[1:]
		b.mu.Unlock()
		if last {
			return nil
		}
	}
}
