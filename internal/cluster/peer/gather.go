package peer

import (
	"context"
	"net"
	"sync"

	"google.golang.org/grpc/credentials"
)

// writeBytes is the most that gRPC writes at once. A sendWatch sees only whole writes.
const writeBytes = 56 << 10

// gathered has all the records of a write leave together. TLS by itself makes a system call
// for every 16 KiB, and each becomes a packet that wakes the other end.
type gathered struct {
	credentials.TransportCredentials
}

func (g gathered) ClientHandshake(ctx context.Context, authority string, raw net.Conn) (net.Conn, credentials.AuthInfo, error) {
	below := &recordConn{Conn: raw}
	return below.under(g.TransportCredentials.ClientHandshake(ctx, authority, below))
}

func (g gathered) ServerHandshake(raw net.Conn) (net.Conn, credentials.AuthInfo, error) {
	below := &recordConn{Conn: raw}
	return below.under(g.TransportCredentials.ServerHandshake(below))
}

var recordBuffers = sync.Pool{New: func() any { return new([]byte) }}

// recordConn lies below TLS.
type recordConn struct {
	net.Conn
	mu      sync.Mutex
	records *[]byte // or nil
}

func (c *recordConn) under(secure net.Conn, info credentials.AuthInfo, err error) (net.Conn, credentials.AuthInfo, error) {
	if err != nil {
		return nil, nil, err
	}
	return gatheringConn{secure, c}, info, nil
}

func (c *recordConn) Write(record []byte) (int, error) {
	if c.hold(record) {
		return len(record), nil
	}
	return c.Conn.Write(record)
}

// hold reports whether records are being gathered. Those of a handshake are not, and an alert may not be.
func (c *recordConn) hold(record []byte) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.records != nil {
		*c.records = append(*c.records, record...)
	}
	return c.records != nil
}

func (c *recordConn) gatherIn(records *[]byte) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.records = records
}

// gatheringConn lies above TLS. gRPC writes to it from one goroutine.
type gatheringConn struct {
	net.Conn
	below *recordConn
}

func (c gatheringConn) Write(p []byte) (int, error) {
	const recordBytes = 16 << 10
	if len(p) <= recordBytes {
		return c.Conn.Write(p)
	}
	records := recordBuffers.Get().(*[]byte)
	defer recordBuffers.Put(records)
	*records = (*records)[:0]
	c.below.gatherIn(records)
	n, err := c.Conn.Write(p)
	c.below.gatherIn(nil)
	if err == nil {
		_, err = c.below.Conn.Write(*records)
	}
	return n, err
}
