package peer

import (
	"net"
	"sync/atomic"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"pail/internal/base/socket"
	"pail/internal/store/commit"
)

// unknownZone labels the bytes of a connection that ended before its peer's zone was known.
const unknownZone = "unknown"

// Traffic counts the bytes between nodes as they pass the sockets, with TLS and framing.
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

// meteredConn holds its counts back until its peer's zone is known, which for a new node takes until the next checkpoint.
type meteredConn struct {
	net.Conn
	offerBare      func([]byte) int
	traffic        *atomic.Pointer[Traffic]
	peer           commit.NodeID
	account        atomic.Pointer[account]
	sent, received atomic.Int64 // and not yet in the account
}

func newMeteredConn(raw net.Conn, traffic *atomic.Pointer[Traffic], peer commit.NodeID) *meteredConn {
	c := &meteredConn{Conn: socket.Direct(raw), offerBare: socket.Offer(raw), traffic: traffic, peer: peer}
	c.sent.Add(1) // the preface
	return c
}

func (c *meteredConn) offer(p []byte) int {
	n := c.offerBare(p)
	c.sent.Add(int64(n))
	c.settle()
	return n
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

// billed reports whether the peer is known to be in another zone.
func (c *meteredConn) billed() bool {
	a := c.findAccount()
	return a != nil && a.crossZone != nil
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
