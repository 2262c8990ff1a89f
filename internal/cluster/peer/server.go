package peer

import (
	"context"
	"crypto/tls"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"pail/internal/base/refusal"
	"pail/internal/base/round"
	"pail/internal/base/socket"
	"pail/internal/sched"
	"pail/internal/store/commit"
)

// abandonedAfter is the looks after which a connection that carries nothing has lost its caller, which would have closed or pinged it.
const abandonedAfter = int(2 * forgetAfter / lookEvery)

// server answers the calls of other nodes.
type server struct {
	self    commit.NodeID
	config  *tls.Config
	handler Handler
	memory  *sched.Scheduler
	inbox   *inbox
	workers workers

	mu    sync.Mutex
	conns map[*servedConn]bool
}

// servedConn is a connection that a caller has made.
type servedConn struct {
	link
	*server
	silence silence // only for look

	callsMu sync.Mutex
	calls   map[uint64]*servedCall
}

// servedCall is a call from its first piece until its handler has returned, or its caller has gone. It is the handler's context.
type servedCall struct {
	context.Context
	cancel context.CancelFunc
	conn   *servedConn
	number uint64
	part   partial
	large  chan []byte // brings the request, if room was asked for

	concluding atomic.Bool
	sending    sync.Mutex
	room       round.Broadcast // the caller has it, for a large reply
}

// Concluding says that a handler will return right after its next reply, so that the two can leave in one packet.
// ctx is the one that the handler was given.
func Concluding(ctx context.Context) {
	if c, ok := ctx.(*servedCall); ok {
		c.concluding.Store(true)
	}
}

func (s *server) accept(life context.Context, peers net.Listener) {
	for {
		raw, err := peers.Accept()
		if err != nil { // it has been closed
			return
		}
		go s.serve(life, raw)
	}
}

func (s *server) serve(life context.Context, raw net.Conn) {
	c := &servedConn{server: s, calls: map[uint64]*servedCall{}}
	c.life, c.close = context.WithCancelCause(life)
	defer c.close(nil)
	limited, bare := sched.ConnOf(raw), raw
	if limited != nil {
		bare = limited.Conn
	}
	c.use(raw, socket.Offer(bare), tls.Server, s.config)
	_ = raw.SetDeadline(time.Now().Add(firstByteTimeout)) // if this fails, so does the handshake
	if c.secure.Handshake() != nil || raw.SetDeadline(time.Time{}) != nil {
		return
	}
	if limited != nil {
		limited.Trust() // it has proved to be a peer's, so the limits on clients do not apply
	}

	s.mu.Lock()
	s.conns[c] = true
	s.mu.Unlock()
	c.read()
	s.mu.Lock()
	delete(s.conns, c)
	s.mu.Unlock()

	c.callsMu.Lock()
	defer c.callsMu.Unlock()
	for _, open := range c.calls {
		open.cancel()
	}
}

// look closes the connections that have been abandoned.
func (s *server) look() {
	s.workers.dismiss(false)
	s.mu.Lock()
	defer s.mu.Unlock()
	for c := range s.conns {
		if c.silence.broken(c.below.read.Load() + c.below.written.Load()) {
			continue
		}
		if c.silence.looks++; c.silence.looks == abandonedAfter {
			c.close(errSilent)
		}
	}
}

// read never waits for a handler, and returns when the connection has ended.
func (c *servedConn) read() {
	mistaken := c.secure.ConnectionState().ServerName != nameOf(c.self)
	if mistaken {
		c.tell(wrongNode, 0, nil)
	}
	// A caller sends no more of a call once it has given up, so any piece of data begins a call or adds to an open one.
	var begun *servedCall
	messages := assembler{from: c.secure, wanted: func(h header) *partial {
		begun = c.begin(h.call)
		return &begun.part
	}}
	for {
		m, err := messages.next()
		switch {
		case err != nil:
			return
		case mistaken:
		case m.kind == data && begun.large != nil:
			begun.large <- m.body
		case m.kind == data:
			c.workers.start(job{begun, m.body})
		case m.kind == asksRoom:
			large := c.begin(m.call)
			large.large = make(chan []byte, 1)
			go large.answerLarge(m.body)
		case m.kind == hasRoom:
			c.allow(m.call)
		case m.kind == gaveUp:
			c.end(m.call)
		case m.kind == far:
			c.far.Store(true)
		case m.kind == ping:
			c.tell(pong, 0, nil)
		}
	}
}

// begin returns a call, which is new unless it is open.
func (c *servedConn) begin(number uint64) *servedCall {
	c.callsMu.Lock()
	defer c.callsMu.Unlock()
	call := c.calls[number]
	if call == nil {
		call = &servedCall{conn: c, number: number}
		call.Context, call.cancel = context.WithCancel(context.Background())
		c.calls[number] = call
	}
	return call
}

func (c *servedConn) allow(number uint64) {
	c.callsMu.Lock()
	defer c.callsMu.Unlock()
	if call := c.calls[number]; call != nil {
		call.room.Notify()
	}
}

// end forgets a call, and ends its context. It reports whether the connection has others.
func (c *servedConn) end(number uint64) (others bool) {
	c.callsMu.Lock()
	call := c.calls[number]
	delete(c.calls, number)
	others = len(c.calls) > 0
	c.callsMu.Unlock()
	if call != nil {
		call.cancel()
	}
	return others
}

func (c *servedCall) answerLarge(size []byte) {
	request, err := c.conn.inbox.receive(c, size)
	if err == nil {
		c.answer(request)
	} else if c.Err() == nil {
		c.conn.close(err)
	}
}

func (c *servedCall) answer(request []byte) {
	err := c.conn.handler(c, request, c.reply)
	when := atOnce
	if others := c.conn.end(c.number); others {
		when = withOthers // one commit ends several hand-overs of an ingester
	}
	c.sending.Lock()
	defer c.sending.Unlock()
	last := message{kind: succeeded, call: c.number}
	if err != nil {
		last = message{failed + kind(refusal.Of(err)), c.number, []byte(err.Error())}
	}
	_ = c.conn.send(last, when, c.conn.wait) // it fails only with the connection
}

// wait is a waiter for as long as the connection lasts.
func (c *servedConn) wait(done <-chan struct{}) error {
	select {
	case <-done:
	case <-c.life.Done():
	}
	return c.life.Err()
}
