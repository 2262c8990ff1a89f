package peer

import (
	"context"
	"crypto/tls"
	"net"
	"runtime"
	"sync"
	"sync/atomic"

	"pail/internal/base/round"
)

// smallMessage is the size up to which one joins a queue that is full, so that a ping does not compete with large replies.
const smallMessage = 4 << 10

// link is one end of a connection. Whoever sends a message also writes it, as far as the kernel
// takes it at once, so no other goroutine is woken. One is started for whatever has to wait.
type link struct {
	life  context.Context
	close context.CancelCauseFunc

	below  *recordConn
	secure *tls.Conn
	offer  func([]byte) int // see socket.Offer
	// far means that the other end is in another zone. Bytes are then billed, so they are compressed.
	far atomic.Bool

	mu      sync.Mutex
	queue   *[]byte // the pieces that are not encrypted yet, or nil
	writing bool
	taken   round.Broadcast // the queue has been
}

// use gives the link its connection, which is closed when the link is.
func (l *link) use(conn net.Conn, offer func([]byte) int, secure func(net.Conn, *tls.Config) *tls.Conn, config *tls.Config) {
	l.below = &recordConn{Conn: conn}
	l.secure = secure(l.below, config)
	l.offer = offer
	context.AfterFunc(l.life, func() { _ = conn.Close() }) // nobody could act on a failure
}

// haste is when a message is written.
type haste uint8

const (
	atOnce haste = iota
	// withOthers first lets other goroutines run, which may have been woken together and have messages too.
	withOthers
	// withNext is for a message that another will follow at once.
	withNext
)

// A waiter returns nil once a channel is closed, or why it has given up.
type waiter func(<-chan struct{}) error

// send returns when all of a message has been copied. One of up to smallMessage never waits, and needs no waiter.
func (l *link) send(m message, when haste, wait waiter) error {
	if len(m.body) > mostMessage {
		return errTooLarge
	}
	for rest := m.body; ; {
		piece := rest[:min(len(rest), pieceBytes)]
		err := l.sendPiece(header{kind: m.kind, call: m.call, left: len(rest)}, piece, when, wait)
		if rest = rest[len(piece):]; len(rest) == 0 || err != nil {
			return err
		}
	}
}

func (l *link) sendPiece(h header, piece []byte, when haste, wait waiter) error {
	if len(piece) >= leastPacked && l.far.Load() {
		buffer := newBuffer()
		defer buffers.Put(buffer)
		if block := pack(piece, buffer); block != nil {
			piece, h.packed = block, len(block)
		}
	}
	l.mu.Lock()
	for h.left > smallMessage && l.full() {
		taken := l.taken.Next()
		l.mu.Unlock()
		if err := wait(taken); err != nil {
			return err
		}
		l.mu.Lock()
	}
	if l.queue == nil {
		l.queue = newBuffer()
	}
	*l.queue = append(h.appendTo(*l.queue), piece...)
	writes := !l.writing && (when != withNext || l.full())
	l.writing = l.writing || writes
	l.mu.Unlock()

	if writes && when == withOthers {
		runtime.Gosched()
	}
	if writes {
		l.write()
	}
	return nil
}

// tell sends a message of up to smallMessage.
func (l *link) tell(kind kind, call uint64, body []byte) {
	_ = l.send(message{kind, call, body}, atOnce, nil) // it is neither too large nor has to wait
}

func (l *link) full() bool { return l.queue != nil && len(*l.queue) >= pieceBytes }

var buffers = sync.Pool{New: func() any { return new([]byte) }}

func newBuffer() *[]byte {
	b := buffers.Get().(*[]byte)
	*b = (*b)[:0]
	return b
}

// write is called by the one that has set writing. It does not wait.
func (l *link) write() {
	records := l.seal()
	sent := l.offer(*records)
	l.below.written.Add(int64(sent))
	if sent < len(*records) {
		go l.writeOn(records, sent)
		return
	}
	buffers.Put(records)
	if l.hasMore() {
		go func() { l.writeOn(l.seal(), 0) }()
	}
}

// writeOn writes the rest of some records, and then the queue until it is empty.
func (l *link) writeOn(records *[]byte, sent int) {
	for {
		n, err := l.below.Conn.Write((*records)[sent:])
		l.below.written.Add(int64(n))
		buffers.Put(records)
		if err != nil {
			l.close(err)
		}
		if !l.hasMore() {
			return
		}
		records, sent = l.seal(), 0
	}
}

// hasMore reports whether the one that writes must go on. If not, the next sender writes.
func (l *link) hasMore() bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.writing = l.queue != nil
	return l.writing
}

// seal takes the queue and returns it encrypted. TLS by itself would make a system call for
// every 16 KiB, and each would become a packet that wakes the other end.
func (l *link) seal() (records *[]byte) {
	l.mu.Lock()
	queue := l.queue
	l.queue = nil
	l.mu.Unlock()
	l.taken.Notify()
	defer buffers.Put(queue)

	records = newBuffer()
	l.below.gatherIn(records)
	defer l.below.gatherIn(nil)
	if _, err := l.secure.Write(*queue); err != nil {
		l.close(err)
	}
	return records
}

// recordConn lies below TLS.
type recordConn struct {
	net.Conn
	read, written atomic.Int64

	mu      sync.Mutex
	records *[]byte // or nil
}

func (c *recordConn) Read(p []byte) (int, error) {
	n, err := c.Conn.Read(p)
	c.read.Add(int64(n))
	return n, err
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

// silence counts the looks since a count of bytes last grew.
type silence struct {
	bytes int64
	looks int
}

// broken reports whether the count has grown since the last look.
func (s *silence) broken(bytes int64) bool {
	if bytes == s.bytes {
		return false
	}
	*s = silence{bytes: bytes}
	return true
}
