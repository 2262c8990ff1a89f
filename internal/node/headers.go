package node

import (
	"crypto/tls"
	"errors"
	"net"
	"net/http"
	"sync"
	"sync/atomic"
)

// freeHeaderBytes is what any connection may send of a request's headers.
const freeHeaderBytes = 16 << 10

var errHeaders = errors.New("too many connections are sending long headers")

// headerMeter is a listener that bounds the memory of unfinished headers, which
// anyone can send: the credential is among them.
type headerMeter struct {
	net.Listener
	limit int64
	used  atomic.Int64
}

func (m *headerMeter) Accept() (net.Conn, error) {
	conn, err := m.Listener.Accept()
	if err != nil {
		return nil, err
	}
	return &meteredConn{Conn: conn, meter: m}, nil
}

// noteState is the server's ConnState.
func noteState(conn net.Conn, state http.ConnState) {
	if secure, ok := conn.(*tls.Conn); ok {
		conn = secure.NetConn()
	}
	if c, ok := conn.(*meteredConn); ok {
		c.mu.Lock()
		defer c.mu.Unlock()
		c.meter.used.Add(-c.charged())
		c.read = 0
		c.exempt = state != http.StateNew && state != http.StateIdle
	}
}

// meteredConn counts what it reads while it has no request.
type meteredConn struct {
	net.Conn
	meter  *headerMeter
	mu     sync.Mutex
	read   int64
	exempt bool
}

// NetConn returns the connection that c wraps.
func (c *meteredConn) NetConn() net.Conn { return c.Conn }

func (c *meteredConn) charged() int64 { return max(c.read-freeHeaderBytes, 0) }

func (c *meteredConn) Read(p []byte) (int, error) {
	n, err := c.Conn.Read(p)
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.exempt {
		return n, err
	}
	before := c.charged()
	c.read += int64(n)
	grown := c.charged() - before
	if grown > 0 && c.meter.used.Add(grown) > c.meter.limit {
		return 0, errHeaders
	}
	return n, err
}

func (c *meteredConn) Close() error {
	noteState(c, http.StateClosed)
	return c.Conn.Close()
}

// CloseWrite lets the server finish its reply to a request that it has not read.
func (c *meteredConn) CloseWrite() error {
	if half, ok := c.Conn.(interface{ CloseWrite() error }); ok {
		return half.CloseWrite()
	}
	return nil
}
