package sched

import (
	"container/list"
	"math/bits"
	"net"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// Strangers have one part in strangersPart of the connections.
	strangersPart = 8
	// In each acceptRound, new strangers may fill one part in roundsToFill of their pool. So
	// however fast a flood comes, a client or a peer has some rounds in which to show who it is.
	acceptRound  = 100 * time.Millisecond
	roundsToFill = 4
	// A connection that holds largeConn times what a new one does is large.
	largeConn = 8
	// A tenant's requests may hold tenantShare times what they leave free.
	tenantShare = 3
)

// ConnLimiter is a listener that bounds the memory and the number of its connections.
//
// It never turns a connection away, since it may be a peer's. A connection is a stranger's until
// it shows a credential. Strangers have a small pool of their own, and make room in it by having
// each other closed, busy or not. In the rest, idle connections are closed for room, and those
// with a request under way count toward their tenant's share.
type ConnLimiter struct {
	net.Listener
	maxConns  int64 // that are not strangers'
	connBytes int64
	pool      load // the most that strangers may hold
	left      chan struct{}

	turn      chan struct{} // held by the stranger that is being paced
	overslept time.Duration // by those before it
	sleep     func(time.Duration)

	knownMemory, strangersMemory *Account

	mu        sync.Mutex
	strangers closable
	idle      closable
	busy      load
	tenants   map[string]load // busy, by tenant
	round     time.Time       // when this round of accepting began
	newcomers int64           // strangers that came in it
}

type load struct{ bytes, conns int64 }

func (l load) plus(o load) load   { return load{l.bytes + o.bytes, l.conns + o.conns} }
func (l load) minus(o load) load  { return load{l.bytes - o.bytes, l.conns - o.conns} }
func (l load) within(o load) bool { return l.bytes <= o.bytes && l.conns <= o.conns }

// closable is connections that may be closed for room. They are kept apart by
// size, so that a few large ones cannot push out many small ones, nor the reverse.
type closable struct {
	load
	sizes [64]struct {
		bytes int64
		conns list.List // of *Conn, the oldest first
	}
}

func (q *closable) add(c *Conn) {
	size := &q.sizes[sizeOf(c.bytes)]
	size.bytes += c.bytes
	c.place = size.conns.PushBack(c)
	q.load = q.plus(c.load())
}

func (q *closable) remove(c *Conn) {
	size := &q.sizes[sizeOf(c.bytes)]
	size.bytes -= c.bytes
	size.conns.Remove(c.place)
	q.load = q.minus(c.load())
}

// next returns the connection to close first: the oldest of the size that holds most. Ordinary ones, of less than
// largeBytes, are spared while the large hold half of all, and the large while they do not. There must be one.
func (q *closable) next(largeBytes int64) *Conn {
	first := sizeOf(largeBytes)
	var large int64
	for i := first; i < len(q.sizes); i++ {
		large += q.sizes[i].bytes
	}
	sizes := q.sizes[:first]
	if large > q.bytes/2 {
		sizes = q.sizes[first:]
	}
	most := &sizes[0]
	for i := range sizes {
		if sizes[i].bytes > most.bytes {
			most = &sizes[i]
		}
	}
	return most.conns.Front().Value.(*Conn)
}

func sizeOf(bytes int64) int { return bits.Len64(uint64(bytes)) }

// NewConnLimiter returns a limiter of at most maxConns connections. Each takes connBytes of memory to begin with.
func NewConnLimiter(l net.Listener, s *Scheduler, maxConns, connBytes int64) *ConnLimiter {
	pool := load{s.TaskBytes(), max(maxConns/strangersPart, 1)}
	return &ConnLimiter{
		Listener: l, maxConns: maxConns - pool.conns, connBytes: connBytes, pool: pool,
		knownMemory: s.Account("connections"), strangersMemory: s.Account("strangers"),
		left: make(chan struct{}, 1), turn: make(chan struct{}, 1), sleep: time.Sleep, tenants: map[string]load{},
	}
}

// Conn is a connection of a ConnLimiter.
type Conn struct {
	net.Conn
	limiter *ConnLimiter
	gone    atomic.Bool // it no longer counts

	// The rest is guarded by limiter.mu.
	bytes    int64
	known    bool // it has shown a credential
	requests int
	tenant   string        // who pays for it while it has requests
	place    *list.Element // while it has none
	round    time.Time     // in which it came, until it stops being a newcomer
}

// ConnOf returns the Conn that conn wraps, or nil.
func ConnOf(conn net.Conn) *Conn {
	for {
		switch c := conn.(type) {
		case *Conn:
			return c
		case interface{ NetConn() net.Conn }:
			conn = c.NetConn()
		default:
			return nil
		}
	}
}

// Accept implements net.Listener. It is for one goroutine.
func (l *ConnLimiter) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	c := &Conn{Conn: conn, limiter: l, bytes: l.connBytes}
	for wait := l.welcome(c); wait > 0; wait = l.welcome(c) {
		select {
		case <-l.left:
		case <-time.After(wait):
		}
	}
	return c, nil
}

// welcome counts a new connection, or returns how long it is until the next round.
func (l *ConnLimiter) welcome(c *Conn) (wait time.Duration) {
	l.mu.Lock()
	defer l.unlock()
	wait = acceptRound - time.Since(l.round)
	if wait <= 0 {
		l.round = time.Now()
		l.newcomers = 0
	} else if l.newcomers >= min(l.pool.conns, l.pool.bytes/l.connBytes)/roundsToFill {
		return wait
	}
	l.newcomers++
	c.round = l.round
	c.count()
	return 0
}

// settle lets another newcomer take the place of one that has shown who it is.
func (c *Conn) settle() {
	l := c.limiter
	if c.round.Equal(l.round) {
		l.newcomers--
		select {
		case l.left <- struct{}{}:
		default:
		}
	}
	c.round = time.Time{}
}

// room returns how much the known connections may hold in all. It is never less than a task may, so that
// a node whose memory is full of other things still lets its operator in, nor more than a third of the memory.
func (l *ConnLimiter) room(extra int64) load {
	s := l.knownMemory.s
	bytes := max(l.knownMemory.Held()+l.knownMemory.Room(), s.TaskBytes()) + extra
	return load{min(bytes, s.memory.limit/9*4), l.maxConns}
}

// unlock also closes the connections that there is no room for.
func (l *ConnLimiter) unlock() {
	var evicted []*Conn
	evict := func(q *closable, most load) {
		for !q.within(most) {
			c := q.next(largeConn * l.connBytes)
			c.leave()
			evicted = append(evicted, c)
		}
	}
	evict(&l.strangers, l.pool)
	room := l.room(0)
	spare := room.minus(l.busy)
	evict(&l.idle, load{max(spare.bytes, room.bytes/8), max(spare.conns, 0)}) // the room may have shrunk since the requests began
	l.strangersMemory.set(l.strangers.bytes)
	l.knownMemory.set(l.idle.bytes + l.busy.bytes)
	l.mu.Unlock()
	for _, c := range evicted {
		_ = c.Conn.Close() // its reader is told
	}
}

// allows reports whether a tenant's share has room for more.
func (l *ConnLimiter) allows(tenant string, more load) bool {
	// A small node has little besides its program. Idle connections give way for that, and requests do not.
	room := l.room(l.knownMemory.s.program)
	free := room.minus(l.busy).minus(more)
	wanted := l.tenants[tenant].plus(more)
	fits := func() bool { return wanted.within(load{tenantShare * free.bytes, tenantShare * free.conns}) }
	if fits() {
		return true
	}
	// The room may have shrunk since another tenant took its share. What that one holds beyond it shuts nobody out.
	var most int64
	for name, held := range l.tenants {
		if name != tenant {
			most = max(most, held.bytes)
		}
	}
	free.bytes += max(most-room.bytes/(tenantShare+1)*tenantShare, 0)
	return fits()
}

func (l *ConnLimiter) charge(tenant string, more load) {
	l.busy = l.busy.plus(more)
	l.tenants[tenant] = l.tenants[tenant].plus(more)
	if l.tenants[tenant] == (load{}) {
		delete(l.tenants, tenant)
	}
}

func (c *Conn) load() load { return load{c.bytes, 1} }

func (c *Conn) count() {
	switch l := c.limiter; {
	case c.requests > 0:
		l.charge(c.tenant, c.load())
	case c.known:
		l.idle.add(c)
	default:
		l.strangers.add(c)
	}
}

func (c *Conn) uncount() {
	switch l := c.limiter; {
	case c.requests > 0:
		l.charge(c.tenant, load{}.minus(c.load()))
	case c.known:
		l.idle.remove(c)
	default:
		l.strangers.remove(c)
	}
}

func (c *Conn) leave() {
	if !c.gone.Swap(true) {
		c.uncount()
	}
}

// change keeps the counts right while edit changes the connection.
func (c *Conn) change(edit func()) {
	if !c.gone.Load() {
		c.uncount()
		edit()
		c.count()
	}
}

// Counts reports whether the connection is still open and limited.
func (c *Conn) Counts() bool { return !c.gone.Load() }

// Known reports whether the connection has shown a credential.
func (c *Conn) Known() bool {
	c.limiter.mu.Lock()
	defer c.limiter.mu.Unlock()
	return c.known
}

// Grow charges the connection for more memory, or with a negative number gives some back.
// If there is no room, this connection or another is closed.
func (c *Conn) Grow(bytes int64) {
	l := c.limiter
	l.mu.Lock()
	tooMuch := bytes > 0 && c.requests > 0 && !l.allows(c.tenant, load{bytes: bytes})
	if !tooMuch {
		c.change(func() { c.bytes += bytes })
	}
	l.unlock()
	if tooMuch {
		_ = c.Close() // its reader is told
	}
}

// TryGrow is Grow for memory that the connection can do without. It reports false, and closes nothing, unless
// the tenant's share would then have room for as much again as it holds. That is for its next requests.
func (c *Conn) TryGrow(bytes int64) bool {
	l := c.limiter
	l.mu.Lock()
	defer l.unlock()
	if bytes > 0 && c.requests > 0 && c.Counts() && !l.allows(c.tenant, load{bytes: l.tenants[c.tenant].bytes + 2*bytes}) {
		return false
	}
	c.change(func() { c.bytes += bytes })
	return true
}

// Pace waits until a stranger may use bytes that it has grown by. Together those that ask go through their pool no faster than
// newcomers fill it. Otherwise, by having each other closed, they could make garbage faster than it is collected.
func (c *Conn) Pace(bytes int64) {
	if c.Known() {
		return
	}
	l := c.limiter
	l.turn <- struct{}{}
	defer func() { <-l.turn }()
	if !c.Counts() {
		return
	}
	// On a busy machine a short sleep lasts many times as long, so the next ones make up for it.
	wait := roundsToFill*acceptRound*time.Duration(bytes)/time.Duration(l.pool.bytes) - l.overslept
	due := time.Now().Add(wait)
	l.sleep(wait)
	l.overslept = min(time.Since(due), acceptRound)
}

// Request is what a request holds.
type Request struct {
	Tenant string
	Bytes  int64
	// Shared is held once for all the requests that a connection has under way. It is the same for each.
	Shared int64
}

// Begin admits a request that has shown a credential. If it reports true, End must follow.
func (c *Conn) Begin(r Request) bool {
	l := c.limiter
	l.mu.Lock()
	defer l.unlock()
	more := load{bytes: r.Bytes}
	if c.requests == 0 {
		more = more.plus(load{c.bytes + r.Shared, 1})
	}
	if c.gone.Load() || !l.allows(r.Tenant, more) {
		l.knownMemory.s.Refused("connections")
		return false
	}
	c.settle()
	c.change(func() {
		if c.requests == 0 {
			c.tenant = r.Tenant
			c.bytes += r.Shared
		}
		c.known = true
		c.requests++
	})
	l.charge(r.Tenant, load{bytes: r.Bytes})
	return true
}

// End ends a request. Until then it counts, also if its connection has gone.
func (c *Conn) End(r Request) {
	l := c.limiter
	l.mu.Lock()
	defer l.unlock()
	c.change(func() {
		c.requests--
		if c.requests == 0 {
			c.bytes -= r.Shared
		}
	})
	l.charge(r.Tenant, load{bytes: -r.Bytes})
}

// Distrust makes a connection that has no request a stranger's again.
func (c *Conn) Distrust() {
	c.limiter.mu.Lock()
	defer c.limiter.unlock()
	c.change(func() { c.known = false })
}

// Trust exempts a peer's connection from the limits, so that it is never closed for room.
func (c *Conn) Trust() {
	c.limiter.mu.Lock()
	defer c.limiter.unlock()
	if c.Counts() { // one that was closed for room must not speed up the flood
		c.settle()
	}
	c.leave()
}

// Close implements net.Conn.
func (c *Conn) Close() error {
	c.Trust() // it no longer counts either
	return c.Conn.Close()
}

// CloseWrite lets an HTTP server finish its reply to a request that it has not read.
func (c *Conn) CloseWrite() error {
	if half, ok := c.Conn.(interface{ CloseWrite() error }); ok {
		return half.CloseWrite()
	}
	return nil
}
