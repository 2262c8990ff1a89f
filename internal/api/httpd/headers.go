package httpd

import (
	"bytes"
	"net"
	"sync/atomic"
	"time"

	"pail/internal/sched"
)

const (
	// headerCost is the memory that a byte of headers takes while it is parsed, besides fieldBytes for each line.
	headerCost = 4
	// hiddenCost is the same for a byte under TLS, whose lines may be as short as can be.
	hiddenCost = 16
	// freeHeaderBytes is the part of connBytes that is for headers.
	freeHeaderBytes = 16 << 10
	// A stranger's headers are long once they cost more than longHeaders bytes of text.
	longHeaders = 64 << 10
	// turnLease is longer than a frame of headers takes to decode.
	turnLease = 2 * time.Millisecond
)

// headerMeter is a listener whose connections pay for a handshake and for headers as they
// arrive. Anyone can send those: the certificate or the credential is among them.
type headerMeter struct{ net.Listener }

func (m headerMeter) Accept() (net.Conn, error) {
	conn, err := m.Listener.Accept()
	if err != nil {
		return nil, err
	}
	return &meteredConn{Conn: sched.ConnOf(conn)}, nil
}

// meteredConn is charged for what it reads while it has no request.
type meteredConn struct {
	*sched.Conn
	paused  atomic.Bool
	headers atomic.Int64 // what it has read may take this much memory

	begun, encrypted bool // belong to its reader

	// These belong to the server's goroutine.
	request  *sched.Request // of HTTP/1, until the server has let go of it
	hijacked bool
	streams  *http2Conn // once it speaks HTTP/2
}

// meterOf returns the meteredConn that conn wraps.
func meterOf(conn net.Conn) *meteredConn {
	for {
		if c, ok := conn.(*meteredConn); ok {
			return c
		}
		conn = conn.(interface{ NetConn() net.Conn }).NetConn()
	}
}

// NetConn returns the connection that c wraps.
func (c *meteredConn) NetConn() net.Conn { return c.Conn }

func (c *meteredConn) Read(p []byte) (int, error) {
	n, err := c.Conn.Read(p)
	if n > 0 && !c.paused.Load() && c.Counts() {
		c.meter(p[:n])
		if !c.Counts() { // it was closed for room, so this is not worth parsing
			return 0, net.ErrClosed
		}
	}
	return n, err
}

func (c *meteredConn) meter(read []byte) {
	if !c.begun {
		c.begun = true
		c.encrypted = read[0] < ' ' || read[0] > '~' // a method is text
		if c.encrypted {
			c.Grow(tlsBytes)
		}
	}
	cost := int64(hiddenCost * len(read))
	long := int64(hiddenCost * longHeaders)
	if !c.encrypted {
		cost = int64(headerCost*len(read) + fieldBytes*bytes.Count(read, []byte{'\n'}))
		long = headerCost * longHeaders
	}
	total := c.headers.Add(cost)
	if beyond := total - freeHeaderBytes; beyond > 0 {
		c.Grow(min(cost, beyond))
	}
	if total > long {
		c.Pace(cost)
	}
}

// pause gives back what the headers were charged, and charges nothing until resume.
func (c *meteredConn) pause() {
	c.paused.Store(true)
	if beyond := c.headers.Swap(0) - freeHeaderBytes; beyond > 0 {
		c.Grow(-beyond)
	}
}

func (c *meteredConn) resume() { c.paused.Store(false) }

// headerTurns bounds the HTTP/2 connections whose headers are being decoded. Strangers wait only for each other.
type headerTurns struct{ known, strangers chan struct{} }

func newHeaderTurns(atOnce int) headerTurns {
	return headerTurns{make(chan struct{}, atOnce), make(chan struct{}, atOnce)}
}

// take waits for a turn. That ends by itself after turnLease, since the server may never read on.
func (h headerTurns) take(known bool) (end func()) {
	taken := h.strangers
	if known {
		taken = h.known
	}
	taken <- struct{}{}
	lease := time.AfterFunc(turnLease, func() { <-taken })
	return func() {
		if lease.Stop() {
			<-taken
		}
	}
}
