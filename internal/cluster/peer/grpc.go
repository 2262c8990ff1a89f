package peer

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"math"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/backoff"
	"google.golang.org/grpc/connectivity"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/keepalive"

	connections "pail/internal/base/outgoing"
	"pail/internal/base/round"
	"pail/internal/base/spare"
	"pail/internal/sched"
	"pail/internal/store/commit"
)

// Version is that of the calls between nodes. It rises with every change that the last release would misread.
// It is part of the name of the service, so nodes of different versions cannot reach each other, as if cut off.
const Version = 5

var service = fmt.Sprintf("pail.v%d.Peer", Version)

const (
	nodeHeader = "pail-node"
	window     = 8 << 20
	// mostIdleLines is for each peer, where each keeps a goroutine. One read may need a line for each of the peer's shards.
	mostIdleLines = 64
	// forgetAfter is how long a connection outlives its last call.
	forgetAfter = time.Minute
	// A dial is soon begun afresh, since the kernel waits ever longer between its own tries. A handshake is
	// not: a peer that is slow to make it would have to make it again, for each of its callers.
	dialTimeout      = 5 * time.Second
	handshakeTimeout = 30 * time.Second
)

// TCP is the Network of real nodes: gRPC over TLS, on the port that clients use.
type TCP struct {
	// Clients yields the connections that are not from peers.
	Clients net.Listener
	peers   net.Listener
	traffic atomic.Pointer[Traffic]
}

// NewTCP takes over the connections of l, until l is closed.
func NewTCP(l net.Listener) *TCP {
	clients, peers := split(l)
	return &TCP{Clients: clients, peers: peers}
}

// Meter has the node's connections counted, with what they have carried so far.
func (t *TCP) Meter(traffic *Traffic) { t.traffic.Store(traffic) }

// Join implements Network.
func (t *TCP) Join(life context.Context, self commit.NodeID, secret []byte, h Handler) (Transport, error) {
	config, err := tlsConfig(secret)
	if err != nil {
		return nil, err
	}
	server := grpc.NewServer(
		grpc.Creds(trusting{gathered{credentials.NewTLS(config)}}), grpc.ForceServerCodecV2(codec{}), grpc.MaxRecvMsgSize(math.MaxInt32),
		grpc.StaticStreamWindowSize(window), grpc.StaticConnWindowSize(2*window), grpc.ReadBufferSize(0), // TLS has a buffer
		grpc.WriteBufferSize(writeBytes),
		grpc.KeepaliveParams(keepalive.ServerParameters{Time: time.Minute, Timeout: 10 * time.Second}),
		grpc.KeepaliveEnforcementPolicy(keepalive.EnforcementPolicy{MinTime: time.Second, PermitWithoutStream: true}),
	)
	desc, in := stream, newInbox(sched.From(life))
	desc.Handler = func(_ any, s grpc.ServerStream) error { return serve(s, self, h, in, sched.From(life)) }
	server.RegisterService(&grpc.ServiceDesc{ServiceName: service, Streams: []grpc.StreamDesc{desc}}, nil)
	c := newCaller(config)
	c.traffic = &t.traffic
	go func() { _ = server.Serve(t.peers) }() // it ends with Stop, or with the listener
	go func() {
		for round.Rest(life, forgetAfter/4) {
			c.closeIdle(forgetAfter)
		}
		server.Stop()
		c.closeIdle(0)
	}()
	return c, nil
}

// trusting exempts a connection from the limits on clients, once it has proved to be a peer's.
type trusting struct {
	credentials.TransportCredentials
}

func (t trusting) ServerHandshake(raw net.Conn) (net.Conn, credentials.AuthInfo, error) {
	served := &servedConn{Conn: raw}
	conn, info, err := t.TransportCredentials.ServerHandshake(served)
	if err != nil {
		return nil, nil, err
	}
	if limited := sched.ConnOf(raw); limited != nil {
		limited.Trust()
	}
	return conn, servedInfo{AuthInfo: info, conn: served}, nil
}

// Dial returns a Transport for a program that has read the store's secret but is no node. It works until life ends.
func Dial(life context.Context, secret []byte) (Transport, error) {
	config, err := tlsConfig(secret)
	if err != nil {
		return nil, err
	}
	c := newCaller(config)
	context.AfterFunc(life, func() { c.closeIdle(0) })
	return c, nil
}

// caller keeps a connection to each peer that it has called lately.
type caller struct {
	creds   credentials.TransportCredentials
	dial    func(context.Context, string) (net.Conn, error)
	traffic *atomic.Pointer[Traffic]
	mu      sync.Mutex
	conns   map[commit.Writer]*conn
}

func newCaller(config *tls.Config) *caller {
	return &caller{creds: gathered{credentials.NewTLS(config)}, dial: dial, traffic: new(atomic.Pointer[Traffic]), conns: map[commit.Writer]*conn{}}
}

type conn struct {
	*grpc.ClientConn
	addr  string
	calls int
	used  time.Time
	idle  []*line
}

func (c *caller) Call(ctx context.Context, to commit.Writer, request []byte, each func([]byte) error) error {
	if ctx.Err() != nil {
		return context.Cause(ctx)
	}
	conn, l, err := c.take(to)
	if err != nil {
		return unreachable(to.Addr, err)
	}
	l.far, l.loan = c.traffic.Load().bills(to.Node), spare.LoanIn(ctx)
	stop := context.AfterFunc(ctx, l.close)
	var ended bool
	defer func() { c.put(to, conn, l, stop() && ended) }()
	ended, err = l.call(conn, request, each)
	if errors.Is(err, ErrUnreachable) && ctx.Err() != nil {
		return context.Cause(ctx)
	}
	return err
}

func (c *caller) take(to commit.Writer) (*conn, *line, error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.conns[to] == nil {
		cc, err := grpc.NewClient("passthrough:///"+to.Addr,
			grpc.WithTransportCredentials(metered{c.creds, c.traffic, to.Node}), grpc.WithContextDialer(c.dial), grpc.WithDisableRetry(),
			grpc.WithDefaultCallOptions(grpc.ForceCodecV2(codec{}), grpc.MaxCallRecvMsgSize(math.MaxInt32)),
			grpc.WithStaticStreamWindowSize(window), grpc.WithStaticConnWindowSize(2*window), grpc.WithReadBufferSize(0), grpc.WithWriteBufferSize(writeBytes),
			grpc.WithKeepaliveParams(keepalive.ClientParameters{Time: 10 * time.Second, Timeout: 5 * time.Second}),
			grpc.WithConnectParams(grpc.ConnectParams{
				Backoff:           backoff.Config{BaseDelay: 100 * time.Millisecond, Multiplier: 1.6, Jitter: 0.2, MaxDelay: time.Second},
				MinConnectTimeout: handshakeTimeout,
			}))
		if err != nil {
			return nil, nil, err
		}
		c.conns[to] = &conn{ClientConn: cc, addr: to.Addr}
	}
	conn := c.conns[to]
	conn.calls++
	last := len(conn.idle) - 1
	if last < 0 {
		return conn, newLine(to.Node), nil
	}
	l := conn.idle[last]
	conn.idle = conn.idle[:last]
	return conn, l, nil
}

// put drops a connection that has failed, which gRPC would go on dialling though nobody may call again.
func (c *caller) put(to commit.Writer, conn *conn, l *line, reusable bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if reusable && len(conn.idle) < mostIdleLines {
		conn.idle = append(conn.idle, l)
	} else {
		l.close()
	}
	conn.calls--
	conn.used = time.Now()
	if conn.calls == 0 && conn.GetState() == connectivity.TransientFailure && c.conns[to] == conn {
		go func() { _ = conn.Close() }()
		delete(c.conns, to)
	}
}

// closeIdle closes the connections that have been idle for so long, and all idle lines, so that those of a burst do not stay.
func (c *caller) closeIdle(idle time.Duration) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for to, conn := range c.conns {
		for _, l := range conn.idle {
			l.close()
		}
		conn.idle = nil
		if idle == 0 || conn.calls == 0 && time.Since(conn.used) > idle {
			go func() { _ = conn.Close() }()
			delete(c.conns, to)
		}
	}
}

func dial(ctx context.Context, addr string) (net.Conn, error) {
	dialer := connections.Long.Dialer()
	dialer.Timeout = dialTimeout
	conn, err := dialer.DialContext(ctx, "tcp", addr)
	if err != nil {
		return nil, err
	}
	if _, err := conn.Write([]byte{preface}); err != nil {
		return nil, errors.Join(err, conn.Close())
	}
	return conn, nil
}
