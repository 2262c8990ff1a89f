package block

import (
	"context"
	"errors"
	"fmt"
	"math"
	"sync"
	"sync/atomic"

	"github.com/maypok86/otter/v2"

	"pail/internal/base/refusal"
	"pail/internal/base/round"
	"pail/internal/signal"
	"pail/internal/store/bucket"
)

// name identifies something cached: a page, an ending or a memo.
type name struct {
	id   ID
	page int64 // or one of the constants below
	memo string
}

const (
	endingPage = -1
	memoPage   = -2
)

func endingOf(id ID) name { return name{id: id, page: endingPage} }

// Cache reads blocks, and keeps in bounded memory what is likely to be read again.
// Blocks never change, so nothing in it goes stale.
type Cache struct {
	client *bucket.Client
	items  *otter.Cache[name, *item]
	// keepsPages is false in the private Cache of an uncached block.
	keepsPages bool
	tick       atomic.Uint32 // how often it has aged
	trial      trial
	residents  residents
	most       int64 // of items and residents together, under the lock of residents
	disk       *Disk // or nil

	mu    sync.Mutex
	loads map[name]*load
}

// NewCache returns a Cache that holds about this many bytes at most.
func NewCache(client *bucket.Client, bytes int64) *Cache {
	const overhead = 200 // of an entry
	c := &Cache{client: client, keepsPages: true, loads: map[name]*load{}, items: otter.Must(&otter.Options[name, *item]{
		MaximumWeight: uint64(max(bytes, 1)),
		Weigher: func(n name, it *item) uint32 {
			return uint32(min(max(it.bytes, 0)+int64(len(n.memo))+overhead, math.MaxUint32))
		},
		Executor: func(task func()) { task() }, // whoever adds evicts, so the bound holds under load
	})}
	c.residents.byBlock = map[ID][]*resident{}
	c.residents.wishes = make(chan wish, maxWishes)
	c.Resize(bytes)
	return c
}

// Open returns a block that is read through c. It does no I/O and holds no memory.
func (c *Cache) Open(m Meta) signal.Block { return &reader{c, m} }

// OpenUncached is the function of that name, with c's client.
func (c *Cache) OpenUncached(m Meta) signal.Block { return OpenUncached(c.client, m) }

// OpenUncached returns a block that is read from the bucket itself and displaces
// nothing, for merges and checks. It keeps its own trailer and memos, up to a bound.
func OpenUncached(client *bucket.Client, m Meta) signal.Block {
	return newPrivateCache(client).Open(m)
}

func newPrivateCache(client *bucket.Client) *Cache {
	const bound = 256 << 20
	private := NewCache(client, bound)
	private.keepsPages = false
	return private
}

// Forget drops all that is held of some blocks, which have been merged or have expired. The
// cache keeps what was read often, so it would otherwise prefer them to the blocks that replace them.
func (c *Cache) Forget(gone map[ID]bool) {
	if len(gone) == 0 {
		return
	}
	c.evict(func(r *resident) bool { return gone[r.id] })
	for n := range c.items.Keys() {
		if gone[n.id] {
			c.items.Invalidate(n)
		}
	}
}

// Bytes returns the memory in use.
func (c *Cache) Bytes() int64 {
	c.residents.mu.RLock()
	defer c.residents.mu.RUnlock()
	return int64(c.items.WeightedSize()) + c.residents.bytes
}

// load is the making of one item, by the first caller to miss it. That caller
// does the work under its own context while later ones wait; if it gives up,
// one of them takes over.
type load struct {
	done  chan struct{}
	value any
	err   error
}

// join returns the load of n, which is the caller's to end if it is new.
func (c *Cache) join(n name) (l *load, mine bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.joinLocked(n)
}

func (c *Cache) joinLocked(n name) (l *load, mine bool) {
	if l = c.loads[n]; l != nil {
		return l, false
	}
	l = &load{done: make(chan struct{}), err: errAbandoned}
	if entry, ok := c.items.GetEntryQuietly(n); ok { // a load ended after the caller's miss
		l.value, l.err = entry.Value.value, nil
		close(l.done)
		return l, false
	}
	c.loads[n] = l
	return l, true
}

// errAbandoned tells those who wait for a load to try it themselves.
var errAbandoned = errors.New("the load was abandoned")

// fail records err for those who wait, unless it may be its caller's alone.
func (l *load) fail(err error) {
	if refusal.Of(err) == refusal.Damaged || errors.Is(err, bucket.ErrNotFound) {
		l.err = err
	}
}

func (c *Cache) end(n name, l *load) {
	c.mu.Lock()
	defer c.mu.Unlock()
	delete(c.loads, n)
	close(l.done)
}

func (l *load) wait(ctx context.Context) (any, error) {
	round.Pause(ctx)
	select {
	case <-l.done:
		return l.value, l.err
	case <-ctx.Done():
		return nil, fmt.Errorf("wait for a block that is being read from the bucket: %w", ctx.Err())
	}
}

// obtain returns the item n, which it makes if nobody has or is about to.
func (c *Cache) obtain(ctx context.Context, n name, build func(context.Context) (any, int64, error)) (any, error) {
	if value, ok := c.get(n); ok {
		return value, nil
	}
	l, mine := c.join(n)
	waiting, cancel := bucket.Limited(ctx, 0)
	defer cancel()
	for ; !mine; l, mine = c.join(n) {
		if value, err := l.wait(waiting); !errors.Is(err, errAbandoned) {
			return value, err
		}
	}
	defer c.end(n, l)
	value, bytes, err := build(ctx)
	if err != nil {
		l.fail(err)
		return nil, err
	}
	c.set(n, value, bytes)
	l.value, l.err = value, nil
	return value, nil
}
