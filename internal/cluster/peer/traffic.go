package peer

import (
	"context"
	"net"
	"sync/atomic"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"google.golang.org/grpc/credentials"

	"pail/internal/base/socket"
	"pail/internal/store/commit"
)

// unknownZone labels the bytes of a connection that ended before its peer's zone was known.
const unknownZone = "unknown"

// Traffic counts the bytes between nodes as they pass the sockets, with TLS and gRPC's framing.
// The node that made a connection counts it in both directions, and the other end does not,
// so a sum over all nodes has each byte once.
type Traffic struct {
	zone      string
	zoneOf    func(commit.NodeID) (string, bool)
	bytes     *prometheus.CounterVec
	crossZone prometheus.Counter
}

// NewTraffic returns the meter of a node in a zone. zoneOf says which zone a peer is in, once that is known.
func NewTraffic(registry prometheus.Registerer, zone string, zoneOf func(commit.NodeID) (string, bool)) *Traffic {
	return &Traffic{
		zone:   zone,
		zoneOf: zoneOf,
		bytes: promauto.With(registry).NewCounterVec(prometheus.CounterOpts{
			Name: "pail_peer_bytes_total",
			Help: "Bytes on the connections that this node made to other nodes, with TLS and framing. Summed over all nodes, each byte counts once.",
		}, []string{"peer_zone", "direction"}),
		crossZone: promauto.With(registry).NewCounter(prometheus.CounterOpts{
			Name: "pail_cross_zone_bytes_total",
			Help: "The part of pail_peer_bytes_total that crossed between zones, and is billed.",
		}),
	}
}

// bills reports whether a peer is known to be in another zone. t may be nil.
func (t *Traffic) bills(peer commit.NodeID) bool {
	if t == nil {
		return false
	}
	zone, known := t.zoneOf(peer)
	return known && zone != t.zone
}

// account is where the bytes to and from one zone are counted.
type account struct {
	sent, received prometheus.Counter
	crossZone      prometheus.Counter // nil if they are free
}

func (t *Traffic) account(zone string, billed bool) *account {
	a := &account{sent: t.bytes.WithLabelValues(zone, "sent"), received: t.bytes.WithLabelValues(zone, "received")}
	if billed {
		a.crossZone = t.crossZone
	}
	return a
}

// metered counts a connection from below TLS. A wrapper in the dialer would hide the socket, on which gRPC sets its timeout.
type metered struct {
	credentials.TransportCredentials
	traffic *atomic.Pointer[Traffic]
	peer    commit.NodeID
}

func (m metered) ClientHandshake(ctx context.Context, authority string, raw net.Conn) (net.Conn, credentials.AuthInfo, error) {
	conn := &meteredConn{Conn: socket.Direct(raw), traffic: m.traffic, peer: m.peer}
	conn.sent.Add(1) // the preface
	return m.TransportCredentials.ClientHandshake(ctx, authority, conn)
}

// meteredConn holds its counts back until its peer's zone is known, which for a new node takes until the next checkpoint.
type meteredConn struct {
	net.Conn
	traffic        *atomic.Pointer[Traffic]
	peer           commit.NodeID
	account        atomic.Pointer[account]
	sent, received atomic.Int64 // and not yet in the account
}

func (c *meteredConn) Read(p []byte) (int, error) {
	n, err := c.Conn.Read(p)
	c.received.Add(int64(n))
	c.settle()
	return n, err
}

func (c *meteredConn) Write(p []byte) (int, error) {
	n, err := c.Conn.Write(p)
	c.sent.Add(int64(n))
	c.settle()
	return n, err
}

func (c *meteredConn) Close() error {
	if t := c.traffic.Load(); t != nil && c.findAccount() == nil {
		c.account.Store(t.account(unknownZone, false))
	}
	c.settle()
	return c.Conn.Close()
}

// findAccount returns nil while the peer's zone is not known.
func (c *meteredConn) findAccount() *account {
	t := c.traffic.Load()
	if t != nil && c.account.Load() == nil {
		if zone, known := t.zoneOf(c.peer); known {
			c.account.Store(t.account(zone, zone != t.zone))
		}
	}
	return c.account.Load()
}

func (c *meteredConn) settle() {
	a := c.findAccount()
	if a == nil {
		return
	}
	sent := float64(c.sent.Swap(0))
	received := float64(c.received.Swap(0))
	a.sent.Add(sent)
	a.received.Add(received)
	if a.crossZone != nil {
		a.crossZone.Add(sent + received)
	}
}
