package sched

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/dustin/go-humanize"

	"pail/internal/base/refusal"
)

const (
	heavyAfter = 300 * time.Millisecond
	// A query is heavy once it holds more than one part in heavyPart of the memory.
	heavyPart = 32
	// maxPerTenant bounds the queries of one tenant and class, running or waiting.
	maxPerTenant = 1024
)

// Class says on whose behalf a query runs.
type Class byte

// The classes.
const (
	Client Class = iota
	Rule
	classes
)

// ceilings says, in sixteenths, how full a query may leave the memory.
var ceilings = [classes]struct{ small, large int64 }{Client: {15, 12}, Rule: {16, 14}}

var (
	errNoMemory = refusal.Busy.Errorf("other queries are using this node's memory: try again")
	errTooMany  = refusal.Busy.Errorf("the tenant is at the limit of %d queries at once on this node: try again", maxPerTenant)
)

// Gate shares memory and turns among queries.
type Gate struct {
	// Limit, if set, returns how many bytes one query of a tenant may hold, or 0 for any.
	Limit func(tenant string) int64

	memory int64
	used   atomic.Int64
	queues [classes]queue
}

// queue has the queries and the turns of one class. On a node that is short of CPU a
// thousand goroutines may be waiting for its lock, so the classes share none.
type queue struct {
	mu      sync.Mutex
	turns   int // free
	tenants map[string]*tenant
	waiting []*Pass // oldest first
}

type tenant struct {
	name          string
	passes, heavy int
	used          atomic.Int64
}

// NewGate returns a Gate for queries that may hold memory bytes in all, and of
// which turns in each class may be heavy at once.
func NewGate(memory int64, turns int) *Gate {
	g := &Gate{memory: memory}
	for class := range classes {
		g.queues[class] = queue{turns: turns, tenants: map[string]*tenant{}}
	}
	return g
}

// Pass is one query's share of a Gate. It is safe for concurrent use.
type Pass struct {
	gate    *Gate
	ctx     context.Context
	class   Class
	tenant  *tenant
	entered time.Time
	limit   int64        // of its tenant, or 0
	started atomic.Int64 // how long after it entered, plus the time that it has been Away
	away    atomic.Int32
	used    atomic.Int64
	heavy   atomic.Bool
	turn    chan struct{} // closed once it has a turn

	mu   sync.Mutex
	left time.Time // when it last went Away
}

// Enter admits a query, which must Leave or Finish. It stops waiting when ctx ends.
func (g *Gate) Enter(ctx context.Context, name string, class Class) (*Pass, error) {
	if class >= classes {
		return nil, refusal.Invalid.Errorf("a query is of the unknown class %d: finish the upgrade", class)
	}
	p, q := &Pass{gate: g, ctx: ctx, class: class, turn: make(chan struct{})}, &g.queues[class]
	if g.Limit != nil {
		p.limit = g.Limit(name)
	}
	q.mu.Lock()
	defer q.mu.Unlock()
	t := q.tenants[name]
	if t == nil {
		t = &tenant{name: name}
		q.tenants[name] = t
	}
	if t.passes == maxPerTenant {
		return nil, errTooMany
	}
	t.passes++
	p.tenant, p.entered = t, time.Now()
	return p, nil
}

// Restart gives back the memory and forgets the time that the query has taken.
func (p *Pass) Restart() {
	p.release()
	p.started.Store(int64(time.Since(p.entered)))
}

// Away stops the query's clock until back is called, while it waits for other nodes. They
// have turns of their own. If it took one here, the queries that wait for one slow shard
// would have them all, and those whose shards have answered could not finish.
func (p *Pass) Away() (back func()) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.away.Add(1) == 1 {
		p.left = time.Now()
	}
	return func() {
		p.mu.Lock()
		defer p.mu.Unlock()
		if p.away.Load() == 1 {
			p.started.Add(int64(time.Since(p.left)))
		}
		p.away.Add(-1)
	}
}

func (p *Pass) slow() bool {
	return p.away.Load() == 0 && time.Since(p.entered)-time.Duration(p.started.Load()) > heavyAfter
}

func (p *Pass) release() {
	held := p.used.Swap(0)
	p.tenant.used.Add(-held)
	p.gate.used.Add(-held)
}

// Charge accounts for memory that the query is about to hold, or with a negative
// number gives some back. It may wait for a turn. The query must stop at an error.
// It takes a lock only once, when the query becomes heavy.
func (p *Pass) Charge(bytes int64) error {
	if bytes < 0 {
		p.gate.used.Add(bytes)
	} else if err := p.claim(bytes); err != nil {
		return err
	}
	p.used.Add(bytes)
	p.tenant.used.Add(bytes)
	return nil
}

// claim takes bytes of the Gate's memory.
func (p *Pass) claim(bytes int64) error {
	g, size := p.gate, p.used.Load()+bytes
	if p.limit > 0 && size > p.limit {
		return refusal.OverLimit.Errorf("the query passes tenant %s's query size limit of %s: narrow it", p.tenant.name, humanize.IBytes(uint64(p.limit)))
	}
	if size > g.memory/2 {
		return refusal.OverLimit.Errorf("the query passes the memory limit of %s on one node: narrow it, or raise --memory", humanize.IBytes(uint64(g.memory/2)))
	}
	ceiling, large := ceilings[p.class].small, size > g.memory/heavyPart
	if large {
		ceiling = ceilings[p.class].large
	}
	if large || p.heavy.Load() || p.slow() {
		p.awaitTurn()
	}
	if p.ctx.Err() != nil {
		return context.Cause(p.ctx)
	}
	for {
		used := g.used.Load()
		if used+bytes > g.memory/16*ceiling || p.tenant.used.Load()+bytes > g.memory/8*7 {
			return errNoMemory
		} else if g.used.CompareAndSwap(used, used+bytes) {
			return nil
		}
	}
}

func (p *Pass) awaitTurn() {
	if q := &p.gate.queues[p.class]; !p.heavy.Load() {
		q.mu.Lock()
		if !p.heavy.Swap(true) {
			q.waiting = append(q.waiting, p)
			q.deal()
		}
		q.mu.Unlock()
	}
	select {
	case <-p.turn:
	case <-p.ctx.Done():
	}
}

// deal gives each free turn to the oldest query of the tenant that has fewest.
// A tenant that has none does not wait for those of the others to end.
func (q *queue) deal() {
	for len(q.waiting) > 0 {
		next := 0
		for i, p := range q.waiting {
			if p.tenant.heavy < q.waiting[next].tenant.heavy {
				next = i
			}
		}
		p := q.waiting[next]
		if q.turns <= 0 && (p.tenant.heavy > 0 || q.turns < -1) {
			return
		}
		q.waiting = slices.Delete(q.waiting, next, next+1)
		q.turns--
		p.tenant.heavy++
		close(p.turn)
	}
}

// Leave gives back all that the query holds.
func (p *Pass) Leave() {
	p.stop()
	p.free()
}

// Unsent holds the memory of queries that have ended, for as long as a client
// takes to read their answers. The zero value is ready. It is for one goroutine.
type Unsent struct{ passes []*Pass }

type unsentKey struct{}

// Context returns a context whose queries leave their memory to u.
func (u *Unsent) Context(ctx context.Context) context.Context {
	return context.WithValue(ctx, unsentKey{}, u)
}

// Free gives the memory back.
func (u *Unsent) Free() {
	for _, p := range u.passes {
		p.free()
	}
	u.passes = nil
}

// Finish is Leave, except that the memory goes to the context's Unsent, if it has one.
func (p *Pass) Finish() {
	if u, ok := p.ctx.Value(unsentKey{}).(*Unsent); ok {
		p.stop()
		u.passes = append(u.passes, p)
	} else {
		p.Leave()
	}
}

func (p *Pass) stop() {
	q := &p.gate.queues[p.class]
	q.mu.Lock()
	defer q.mu.Unlock()
	if i := slices.Index(q.waiting, p); i >= 0 {
		q.waiting = slices.Delete(q.waiting, i, i+1)
	} else if p.heavy.Load() {
		q.turns++
		p.tenant.heavy--
		q.deal()
	}
}

func (p *Pass) free() {
	p.release()
	q := &p.gate.queues[p.class]
	q.mu.Lock()
	defer q.mu.Unlock()
	if p.tenant.passes--; p.tenant.passes == 0 {
		delete(q.tenants, p.tenant.name)
	}
}
