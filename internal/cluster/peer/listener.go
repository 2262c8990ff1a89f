package peer

import (
	"errors"
	"io"
	"net"
	"sync"
	"time"
)

// preface is the first byte from a peer. No HTTP or TLS client starts with it,
// so peers and clients can share a port.
const preface = 0xFA

const firstByteTimeout = 2 * time.Minute

// branch is a listener that is fed by another.
type branch struct {
	addr   net.Addr
	conns  chan net.Conn
	closed chan struct{}
	once   sync.Once
}

// split sorts the connections of l by their first byte, until l is closed.
func split(l net.Listener) (clients, peers *branch) {
	newBranch := func() *branch {
		return &branch{addr: l.Addr(), conns: make(chan net.Conn), closed: make(chan struct{})}
	}
	clients = newBranch()
	peers = newBranch()
	go func() {
		for {
			conn, err := l.Accept()
			switch {
			case errors.Is(err, net.ErrClosed):
				_ = clients.Close()
				_ = peers.Close()
				return
			case err != nil: // out of file descriptors, say
				time.Sleep(50 * time.Millisecond)
			default:
				go sortConn(conn, clients, peers)
			}
		}
	}()
	return clients, peers
}

func sortConn(conn net.Conn, clients, peers *branch) {
	first := make([]byte, 1)
	_ = conn.SetReadDeadline(time.Now().Add(firstByteTimeout))
	if _, err := io.ReadFull(conn, first); err != nil {
		_ = conn.Close()
		return
	}
	_ = conn.SetReadDeadline(time.Time{})
	to := peers
	if first[0] != preface {
		to = clients
		conn = &unreadConn{conn, first}
	}
	select {
	case to.conns <- conn:
	case <-to.closed:
		_ = conn.Close()
	}
}

func (b *branch) Accept() (net.Conn, error) {
	select {
	case conn := <-b.conns:
		return conn, nil
	case <-b.closed:
		return nil, net.ErrClosed
	}
}

func (b *branch) Close() error {
	b.once.Do(func() { close(b.closed) })
	return nil
}

func (b *branch) Addr() net.Addr { return b.addr }

// unreadConn gives back the bytes that were read to sort it.
type unreadConn struct {
	net.Conn
	unread []byte
}

// NetConn returns the connection that c wraps.
func (c *unreadConn) NetConn() net.Conn { return c.Conn }

func (c *unreadConn) Read(p []byte) (int, error) {
	if len(c.unread) == 0 {
		return c.Conn.Read(p)
	}
	n := copy(p, c.unread)
	c.unread = c.unread[n:]
	return n, nil
}

// CloseWrite lets an HTTP server finish its reply to a request that it has not read.
func (c *unreadConn) CloseWrite() error {
	if half, ok := c.Conn.(interface{ CloseWrite() error }); ok {
		return half.CloseWrite()
	}
	return nil
}
