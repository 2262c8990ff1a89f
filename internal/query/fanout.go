package query

import (
	"context"
	"math"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"pail/internal/base/refusal"
	"pail/internal/base/round"
	"pail/internal/sched"
	"pail/internal/signal"
)

const (
	// scanBytes is about what a scan holds on the node that has sent it, in goroutines and a stream.
	scanBytes = 48 << 10
	// One payer's scans may hold one part in scansPart of a task's memory, and always be leastScans. As much again is spare.
	scansPart  = 4
	leastScans = 512
	// The scans of all payers may hold as much as the room of nodePayers.
	nodePayers = 4
	// leastReads of one payer fit, however many shards they ask.
	leastReads = 8
	// fanOutTimeout is how long a read waits for that room.
	fanOutTimeout = catchUpTimeout / 2
)

var errManyScans = refusal.Busy.Errorf("other reads are waiting for as many shards as this node has memory for: try again")

// fanOut bounds the scans that each payer, and all together, have under way from this node. Reads that wait for a shard to catch up
// need no core, so the door lets in any number. But their scans can take the memory that the shard needs to catch up.
//
// A read takes room for a scan of each of its shards at once, since compaction would overtake one that sent them a few at a time.
// It has more scans if it has several selectors or tenants. Those take what room is spare, and otherwise wait for the read's own.
//
// Of the node's room, one part is kept for payers' first reads. Of the rest, a payer may hold as much as it leaves free.
type fanOut struct {
	mu     sync.Mutex
	payers map[string]*payerScans
	held   int64 // scans, by all of them
	freed  round.Broadcast
}

type payerScans struct {
	room, spare *semaphore.Weighted
	reads       int // that have room, or wait for it
	node        *fanOut
	nodeRoom    int64
	held        int64 // of that
}

// hold takes some of the node's room, if the payer may have it.
func (p *payerScans) hold(scans int64) bool {
	f := p.node
	f.mu.Lock()
	defer f.mu.Unlock()
	free := p.nodeRoom - f.held - scans
	if free < 0 || p.held > 0 && p.held+scans > free-p.nodeRoom/nodePayers {
		return false
	}
	p.held += scans
	f.held += scans
	return true
}

// try takes some of the payer's room or spare, and as much of the node's.
func (p *payerScans) try(own *semaphore.Weighted, scans int64) bool {
	if !own.TryAcquire(scans) {
		return false
	}
	held := p.hold(scans)
	if !held {
		own.Release(scans)
	}
	return held
}

// acquire is try that waits, for the payer's room.
func (p *payerScans) acquire(ctx context.Context, scans int64) error {
	if err := p.room.Acquire(ctx, scans); err != nil {
		return err
	}
	for ctx.Err() == nil {
		freed := p.node.freed.Next()
		if p.hold(scans) {
			return nil
		}
		round.Wait(ctx, freed, fanOutTimeout)
	}
	p.room.Release(scans)
	return ctx.Err()
}

func (p *payerScans) release(own *semaphore.Weighted, scans int64) {
	if scans == 0 {
		return
	}
	p.node.mu.Lock()
	p.held -= scans
	p.node.held -= scans
	p.node.mu.Unlock()
	own.Release(scans)
	p.node.freed.Notify()
}

// readScans is the round.Turns of one read's scans.
type readScans struct {
	free     *semaphore.Weighted
	payer    *payerScans
	borrowed atomic.Int64 // from its spare, until the read ends
}

func newReadScans(own int64, payer *payerScans) *readScans {
	free := semaphore.NewWeighted(math.MaxInt32)
	free.TryAcquire(math.MaxInt32 - own)
	return &readScans{free: free, payer: payer}
}

func (r *readScans) Acquire(ctx context.Context, n int64) error {
	switch {
	case r.free.TryAcquire(n):
	case r.payer.try(r.payer.spare, n):
		r.borrowed.Add(n)
	default:
		return r.free.Acquire(ctx, n)
	}
	return nil
}

func (r *readScans) Release(n int64) { r.free.Release(n) }

// enter waits for room for a read of so many shards, which lasts until leave is called.
func (f *fanOut) enter(ctx context.Context, s *sched.Scheduler, payer string, q signal.Query, shards int) (scans *readScans, leave func(), waited bool, err error) {
	most := max(s.TaskBytes()/scansPart/scanBytes, leastScans)
	taken := min(int64(shards*len(q.Tenants())), most/leastReads)
	if taken == 1 || q.RulesOf != "" { // one scan costs no more than its connection, and rules take turns and are never refused
		taken = 0
	}
	p := f.join(payer, most)
	if waited = taken > 0 && !p.try(p.room, taken); waited {
		if err := p.await(ctx, s, taken); err != nil {
			f.forget(payer, p)
			return nil, nil, true, err
		}
	}
	scans = newReadScans(max(taken, int64(shards), 1), p)
	return scans, func() {
		p.release(p.room, taken)
		p.release(p.spare, scans.borrowed.Load())
		f.forget(payer, p)
	}, waited, nil
}

func (p *payerScans) await(ctx context.Context, s *sched.Scheduler, scans int64) error {
	sched.Pause(ctx)
	began := time.Now()
	waiting, cancel := context.WithTimeout(ctx, fanOutTimeout)
	defer cancel()
	err := p.acquire(waiting, scans)
	s.Waited("memory", time.Since(began))
	switch {
	case err == nil:
		return nil
	case ctx.Err() != nil:
		return context.Cause(ctx)
	}
	s.Refused("memory")
	return errManyScans
}

func (f *fanOut) join(payer string, most int64) *payerScans {
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.payers == nil {
		f.payers = map[string]*payerScans{}
	}
	if f.payers[payer] == nil {
		f.payers[payer] = &payerScans{room: semaphore.NewWeighted(most), spare: semaphore.NewWeighted(most), node: f, nodeRoom: nodePayers * most}
	}
	f.payers[payer].reads++
	return f.payers[payer]
}

func (f *fanOut) forget(payer string, p *payerScans) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if p.reads--; p.reads == 0 {
		delete(f.payers, payer)
	}
}
