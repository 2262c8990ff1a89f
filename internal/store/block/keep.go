package block

import (
	"context"
	"hash/maphash"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"pail/internal/base/round"
)

// A Cache may be allowed gigabytes, but takes only what saves requests. Most pages are read once, by a
// search that passes through. So a bulky item is first kept on trial, among a few others, and stays
// only if it is read again or was on trial lately. Whatever nobody has read for some minutes goes.
const (
	trialBytes = 64 << 20
	// Pages are bulky, and so are memos of this size. The rest save a request each for little memory.
	bulkyBytes = 256 << 10

	ageEvery = 15 * time.Second
	// pageIdle outlasts a dashboard's refresh. journal/aged-store-costs.md has what other times cost.
	pageIdle  = 75 * time.Second
	bulkyIdle = 150 * time.Second
	smallIdle = 16 * time.Minute
)

// idleTicks returns how long an item may go unread.
func idleTicks(n name, bulky bool) uint32 {
	switch {
	case n.page >= 0:
		return uint32(pageIdle / ageEvery)
	case bulky:
		return uint32(bulkyIdle / ageEvery)
	}
	return uint32(smallIdle / ageEvery)
}

type item struct {
	value any
	bytes int64
	bulky bool
	// lastRead is a tick of the Cache.
	lastRead  atomic.Uint32
	readAgain atomic.Bool
}

func (c *Cache) get(n name) (any, bool) {
	it, ok := c.items.GetIfPresent(n)
	if !ok {
		return nil, false
	}
	if tick := c.tick.Load(); it.lastRead.Load() != tick || !it.readAgain.Load() {
		it.lastRead.Store(tick)
		it.readAgain.Store(true)
	}
	return it.value, true
}

func (c *Cache) set(n name, value any, bytes int64) {
	it := &item{value: value, bytes: bytes, bulky: n.page >= 0 || n.page == memoPage && bytes >= bulkyBytes}
	it.lastRead.Store(c.tick.Load())
	c.items.Set(n, it)
	if it.bulky {
		c.putOnTrial(n, bytes)
	}
}

// trial is the bulky items that have been read only once.
type trial struct {
	mu    sync.Mutex
	queue []onTrial // oldest first
	bytes int64
	// dropped has a slot for about each page that the Cache could hold. A slot has the mark of the last item
	// with that slot to be dropped. So a scan that is far larger than the Cache erases its own marks.
	dropped []mark
}

type onTrial struct {
	name  name
	bytes int64
}

type mark struct{ hash, tick uint16 }

var markSeed = maphash.MakeSeed()

func (t *trial) slotOf(n name) (slot *mark, hash uint16) {
	sum := maphash.Comparable(markSeed, n)
	return &t.dropped[sum%uint64(len(t.dropped))], uint16(sum>>48) | 1
}

func (c *Cache) putOnTrial(n name, bytes int64) {
	t := &c.trial
	tick := uint16(c.tick.Load())
	t.mu.Lock()
	defer t.mu.Unlock()
	if len(t.dropped) > 0 {
		if slot, hash := t.slotOf(n); slot.hash == hash && uint32(tick-slot.tick) <= idleTicks(n, true) {
			return
		}
	}
	if bytes > trialBytes {
		c.drop(n, tick)
		return
	}
	t.queue = append(t.queue, onTrial{n, bytes})
	t.bytes += bytes
	for t.bytes > trialBytes {
		oldest := t.queue[0]
		t.queue = t.queue[1:]
		t.bytes -= oldest.bytes
		if entry, ok := c.items.GetEntryQuietly(oldest.name); ok && !entry.Value.readAgain.Load() {
			c.drop(oldest.name, tick)
		}
	}
}

func (c *Cache) drop(n name, tick uint16) {
	const mostSlots = 1 << 20
	c.items.Invalidate(n)
	if c.trial.dropped == nil {
		c.trial.dropped = make([]mark, min(1+c.items.GetMaximum()/pageSize, mostSlots))
	}
	slot, hash := c.trial.slotOf(n)
	*slot = mark{hash, tick}
}

// Run loads what is to be held, drops what nobody reads any more, and keeps the Disk, until ctx ends.
func (c *Cache) Run(ctx context.Context) {
	jobs := slices.Repeat([]func(context.Context){c.grantWishes}, wishesAtOnce)
	jobs = append(jobs, func(ctx context.Context) {
		for round.Rest(ctx, ageEvery) {
			c.age()
		}
	})
	if c.disk != nil {
		jobs = append(jobs, (&mirror{Disk: c.disk, cache: c}).run)
		jobs = append(jobs, slices.Repeat([]func(context.Context){c.disk.serveReads}, diskReaders)...)
	}
	group, ctx := round.NewGroup(ctx)
	for _, job := range jobs {
		group.Go(func() error {
			job(ctx)
			return nil
		})
	}
	ended := make(chan error, 1)
	round.Go(group.Wait, func(err error) { ended <- err })
	<-ctx.Done()
	patience := time.NewTimer(stopPatience)
	defer patience.Stop()
	select {
	case err := <-ended:
		if err != nil {
			panic(err) // a job's own
		}
	case <-patience.C:
	}
}

func (c *Cache) age() {
	tick := c.tick.Add(1)
	c.evict(func(r *resident) bool { return tick-r.lastRead.Load() > uint32(smallIdle/ageEvery) })
	for n, it := range c.items.All() {
		if tick-it.lastRead.Load() > idleTicks(n, it.bulky) {
			c.items.Invalidate(n)
		}
	}
}
