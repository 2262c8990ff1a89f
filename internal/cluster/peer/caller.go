package peer

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"pail/internal/base/outgoing"
	"pail/internal/base/refusal"
	"pail/internal/base/socket"
	"pail/internal/base/spare"
	"pail/internal/store/commit"
)

const (
	// A dial is soon begun afresh, since the kernel waits ever longer between its own tries. A handshake is
	// not: a peer that is slow to make it would have to make it again, for each of its callers.
	dialTimeout      = 5 * time.Second
	handshakeTimeout = 30 * time.Second
	// A peer that has been called is pinged after so many looks of silence, and then given up.
	pingAfter   = 4
	giveUpAfter = 6
)

var (
	errSilent    = errors.New("the connection has gone silent")
	errWrongNode = errors.New("another process has the address now")
	errRelease   = fmt.Errorf("it is of another release, which does not answer version %d of the calls between nodes", Version)
)

// caller keeps a connection to each peer that it has called lately.
type caller struct {
	config  *tls.Config
	dial    func(context.Context, string) (net.Conn, error)
	traffic *atomic.Pointer[Traffic]

	mu    sync.Mutex // also for the fields of each conn
	conns map[commit.Writer]*conn
}

func newCaller(config *tls.Config) *caller {
	return &caller{config: config, dial: dial, traffic: new(atomic.Pointer[Traffic]), conns: map[commit.Writer]*conn{}}
}

// conn is a connection that this node has made, or is making.
type conn struct {
	link
	to        commit.Writer
	metered   *meteredConn
	connected atomic.Bool
	ready     chan struct{} // closed once it is connected

	calls    map[uint64]*call
	last     uint64 // the number of the newest call
	lastSeen uint64 // that at the last look
	used     time.Time
	silence  silence
}

// call is what the caller has been sent, and has yet to take.
type call struct {
	part partial
	rung chan struct{}

	mu       sync.Mutex
	messages []message
	first    [2]message
	broken   bool // no more will come
}

func (c *call) deliver(change func()) {
	c.mu.Lock()
	change()
	c.mu.Unlock()
	select {
	case c.rung <- struct{}{}:
	default:
	}
}

// take returns the next message, or false if the connection or ctx has ended.
func (c *call) take(ctx context.Context) (m message, ok bool) {
	for {
		c.mu.Lock()
		broken := c.broken
		if ok = len(c.messages) > 0; ok {
			m, c.messages[0] = c.messages[0], message{}
			c.messages = c.messages[1:]
		}
		c.mu.Unlock()
		if ok || broken {
			return m, ok
		}
		select {
		case <-c.rung:
		case <-ctx.Done():
			return m, false
		}
	}
}

// outgoingCall is a call as its own goroutine sees it.
type outgoingCall struct {
	*call
	conn   *conn
	number uint64
	// open means that the peer has been told of it, and has not said its last word.
	open bool
}

func (c *caller) Call(ctx context.Context, to commit.Writer, request []byte, each func([]byte) error) error {
	if ctx.Err() != nil {
		return context.Cause(ctx)
	}
	o := c.begin(to, spare.LoanIn(ctx))
	defer c.end(&o)
	return o.run(ctx, request, each)
}

func (c *caller) begin(to commit.Writer, loan *spare.Loan) outgoingCall {
	begun := &call{part: partial{loan: loan}, rung: make(chan struct{}, 1)}
	begun.messages = begun.first[:0]
	c.mu.Lock()
	defer c.mu.Unlock()
	n := c.conns[to]
	if n == nil {
		n = &conn{to: to, ready: make(chan struct{}), calls: map[uint64]*call{}}
		n.life, n.close = context.WithCancelCause(context.Background())
		c.conns[to] = n
		go c.run(n)
	}
	n.last++
	n.calls[n.last] = begun
	return outgoingCall{call: begun, conn: n, number: n.last}
}

func (c *caller) end(o *outgoingCall) {
	c.mu.Lock()
	delete(o.conn.calls, o.number)
	o.conn.used = time.Now()
	c.mu.Unlock()
	if o.open {
		o.conn.tell(gaveUp, o.number, nil)
	}
}

func (o *outgoingCall) run(ctx context.Context, request []byte, each func([]byte) error) error {
	wait := func(done <-chan struct{}) error {
		select {
		case <-done:
			return nil
		case <-ctx.Done():
		case <-o.conn.life.Done():
		}
		return o.failure(ctx)
	}
	if !o.conn.connected.Load() {
		if err := wait(o.conn.ready); err != nil {
			return err
		}
	}
	if !o.conn.far.Load() && o.conn.metered.billed() && !o.conn.far.Swap(true) {
		o.conn.tell(far, 0, nil)
	}
	o.open = true
	if len(request) >= largeRequest {
		o.conn.tell(asksRoom, o.number, sizeOf(request))
		if _, hasRoom := o.take(ctx); !hasRoom {
			return o.failure(ctx)
		}
	}
	if err := o.conn.send(message{data, o.number, request}, atOnce, wait); err != nil {
		return err
	}
	return o.receive(ctx, each)
}

func (o *outgoingCall) receive(ctx context.Context, each func([]byte) error) error {
	for {
		m, ok := o.take(ctx)
		switch {
		case !ok:
			return o.failure(ctx)
		case m.kind == asksRoom:
			o.conn.tell(hasRoom, o.number, nil)
		case m.kind == succeeded:
			o.open = false
			return nil
		case m.kind >= failed:
			o.open = false
			return refusal.Class(m.kind-failed).Errorf("%s", m.body)
		default:
			if err := each(m.body); err != nil {
				return err
			}
		}
	}
}

// failure returns the error of a call whose context or connection has ended.
func (o *outgoingCall) failure(ctx context.Context) error {
	if ctx.Err() != nil {
		return context.Cause(ctx)
	}
	// The cause is not wrapped, or a dial that timed out would pass for the end of the caller's own time.
	return fmt.Errorf("%w: %s: %s", ErrUnreachable, o.conn.to.Addr, context.Cause(o.conn.life).Error())
}

// run makes a connection and reads it. When that fails, so do its calls, and the next call makes another.
func (c *caller) run(n *conn) {
	err := c.connect(n)
	if err == nil {
		n.connected.Store(true)
		close(n.ready)
		err = c.read(n)
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	c.drop(n, err)
	for _, open := range n.calls {
		open.deliver(func() { open.broken = true })
	}
}

// drop closes a connection. c.mu must be held.
func (c *caller) drop(n *conn, why error) {
	n.close(why)
	if c.conns[n.to] == n {
		delete(c.conns, n.to)
	}
}

func (c *caller) connect(n *conn) error {
	ctx, cancel := context.WithTimeout(n.life, handshakeTimeout)
	defer cancel()
	raw, err := c.dial(ctx, n.to.Addr)
	if err != nil {
		return err
	}
	config := c.config.Clone()
	config.ServerName = nameOf(n.to.Node)
	n.metered = newMeteredConn(raw, c.traffic, n.to.Node)
	n.use(n.metered, n.metered.offer, tls.Client, config)
	err = n.secure.HandshakeContext(ctx)
	if err != nil && strings.HasSuffix(err.Error(), "no application protocol") { // the alert has no type of its own
		return errRelease
	}
	return err
}

func (c *caller) read(n *conn) error {
	find := func(number uint64) *call {
		c.mu.Lock()
		defer c.mu.Unlock()
		return n.calls[number]
	}
	messages := assembler{from: n.secure, wanted: func(h header) *partial {
		if open := find(h.call); open != nil {
			return &open.part
		}
		return nil
	}}
	for {
		m, err := messages.next()
		if err != nil {
			return err
		}
		if m.kind == wrongNode {
			return errWrongNode
		}
		if open := find(m.call); open != nil {
			open.deliver(func() { open.messages = append(open.messages, m) })
		}
	}
}

// look closes the connections that are idle, and those that have been called and do not even answer a ping.
func (c *caller) look() {
	c.closeIdle(forgetAfter)
	var doubted []*conn
	c.mu.Lock()
	for _, n := range c.conns {
		called := len(n.calls) > 0 || n.last != n.lastSeen || n.silence.looks > 0
		n.lastSeen = n.last
		if !n.connected.Load() || n.silence.broken(n.below.read.Load()) || !called {
			continue
		}
		switch n.silence.looks++; n.silence.looks {
		case pingAfter:
			doubted = append(doubted, n)
		case giveUpAfter:
			c.drop(n, errSilent)
		}
	}
	c.mu.Unlock()
	for _, n := range doubted {
		n.tell(ping, 0, nil)
	}
}

// closeIdle closes the connections that have been idle for so long, or all if that is zero.
func (c *caller) closeIdle(idle time.Duration) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, n := range c.conns {
		if idle == 0 || len(n.calls) == 0 && time.Since(n.used) > idle {
			c.drop(n, net.ErrClosed)
		}
	}
}

func dial(ctx context.Context, addr string) (net.Conn, error) {
	dialer := outgoing.Long.Dialer()
	dialer.Timeout = dialTimeout
	dialer.Control = socket.GiveUpUnacknowledged(dialTimeout)
	conn, err := dialer.DialContext(ctx, "tcp", addr)
	if err != nil {
		return nil, err
	}
	if _, err := conn.Write([]byte{preface}); err != nil {
		return nil, errors.Join(err, conn.Close())
	}
	return conn, nil
}
