package sched

import (
	"container/list"
	"net"
	"sync"
)

// ConnLimiter is a listener that bounds the memory and the number of its connections.
//
// It never turns a connection away, since it may be a peer's. It makes room by
// closing those that have been idle longest. Connections with a request under way
// are not closed, so they may take only seven eighths of the room.
type ConnLimiter struct {
	net.Listener
	memory    *Account
	maxConns  int64
	connBytes int64

	mu        sync.Mutex
	all, busy load
	charged   int64
	idle      list.List // of *Conn, the longest idle first
}

type load struct{ bytes, conns int64 }

func (l load) plus(o load) load  { return load{l.bytes + o.bytes, l.conns + o.conns} }
func (l load) minus(o load) load { return load{l.bytes - o.bytes, l.conns - o.conns} }

// NewConnLimiter returns a limiter of at most maxConns connections. Each takes connBytes of memory to begin with.
func NewConnLimiter(l net.Listener, memory *Account, maxConns, connBytes int64) *ConnLimiter {
	return &ConnLimiter{Listener: l, memory: memory, maxConns: maxConns, connBytes: connBytes}
}

// Conn is a connection of a ConnLimiter.
type Conn struct {
	net.Conn
	limiter  *ConnLimiter
	bytes    int64
	requests int
	place    *list.Element // while it is idle
	gone     bool          // it no longer counts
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

// Accept implements net.Listener.
func (l *ConnLimiter) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	c := &Conn{Conn: conn, limiter: l, bytes: l.connBytes}
	l.mu.Lock()
	defer l.unlock()
	c.count()
	return c, nil
}

// maxBytes returns how much the connections may hold in all. It is never less than a task may, so that
// a node whose memory is full of other things still lets its operator in. Anyone can open
// connections, so they never have more than a third of the process's memory.
func (l *ConnLimiter) maxBytes() int64 {
	s := l.memory.s
	return min(max(l.charged+l.memory.Room(), s.TaskBytes()), s.memory.limit/9*4)
}

// unlock also closes the connections that there is no room for.
func (l *ConnLimiter) unlock() {
	var evicted []*Conn
	maxBytes := l.maxBytes()
	maxBytes = max(maxBytes, l.busy.bytes+maxBytes/8) // the room may have shrunk since the requests began
	for l.idle.Len() > 0 && (l.all.bytes > maxBytes || l.all.conns > l.maxConns) {
		c := l.idle.Front().Value.(*Conn)
		c.leave()
		evicted = append(evicted, c)
	}
	l.memory.Add(l.all.bytes - l.charged)
	l.charged = l.all.bytes
	l.mu.Unlock()
	for _, c := range evicted {
		_ = c.Conn.Close() // its reader is told
	}
}

func (c *Conn) load() load { return load{c.bytes, 1} }

func (c *Conn) count() {
	l := c.limiter
	l.all = l.all.plus(c.load())
	if c.requests > 0 {
		l.busy = l.busy.plus(c.load())
	} else {
		c.place = l.idle.PushBack(c)
	}
}

func (c *Conn) uncount() {
	l := c.limiter
	l.all = l.all.minus(c.load())
	if c.requests > 0 {
		l.busy = l.busy.minus(c.load())
	} else {
		l.idle.Remove(c.place)
	}
}

func (c *Conn) leave() {
	if !c.gone {
		c.uncount()
		c.gone = true
	}
}

func (c *Conn) change(requests int, bytes int64) {
	if c.gone {
		return
	}
	c.uncount()
	c.requests += requests
	c.bytes += bytes
	c.count()
}

// Grow charges for more memory, for as long as the connection lasts.
func (c *Conn) Grow(bytes int64) {
	c.limiter.mu.Lock()
	defer c.limiter.unlock()
	c.change(0, bytes)
}

// Begin admits a request that takes some bytes, and shared more together with the
// connection's other requests. If it reports true, End must follow with the same sizes.
func (c *Conn) Begin(bytes, shared int64) bool {
	l := c.limiter
	l.mu.Lock()
	defer l.unlock()
	own := load{bytes: bytes}
	busy := l.busy.plus(own)
	if c.requests > 0 {
		shared = 0
	} else {
		busy = busy.plus(load{c.bytes + shared, 1})
	}
	if c.gone || busy.bytes > l.maxBytes()/8*7 || busy.conns > l.maxConns/8*7 {
		l.memory.s.Refused("connections")
		return false
	}
	c.change(1, shared)
	l.all = l.all.plus(own)
	l.busy = l.busy.plus(own)
	return true
}

// End ends a request. Until then it counts, also if its connection has gone.
func (c *Conn) End(bytes, shared int64) {
	l := c.limiter
	l.mu.Lock()
	defer l.unlock()
	if c.requests > 1 {
		shared = 0
	}
	c.change(-1, -shared)
	l.all.bytes -= bytes
	l.busy.bytes -= bytes
}

// Trust exempts a peer's connection from the limits, so that it is never closed for room.
func (c *Conn) Trust() {
	c.limiter.mu.Lock()
	defer c.limiter.unlock()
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
