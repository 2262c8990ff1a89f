package peer

import (
	"context"
	"fmt"
	"net"
	"sync/atomic"
	"time"

	"pail/internal/base/round"
	"pail/internal/sched"
	"pail/internal/store/commit"
)

// Version is that of the calls between nodes. It rises with every change that the last release would misread.
// It is part of the name of the protocol, so nodes of different versions cannot reach each other, as if cut off.
const Version = 5

var protocol = fmt.Sprintf("pail.v%d", Version)

const (
	// forgetAfter is how long a connection outlives its last call.
	forgetAfter = time.Minute
	// Silence is counted in looks, so that a node that has itself been stopped does not blame its peers.
	lookEvery = 2500 * time.Millisecond
)

// TCP is the Network of real nodes: calls that share a TLS connection, on the port that clients use. See journal/calls.md.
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
	memory := sched.From(life)
	s := &server{self: self, config: config, handler: h, memory: memory, inbox: newInbox(memory), conns: map[*servedConn]bool{}}
	c := newCaller(config)
	c.traffic = &t.traffic
	go s.accept(life, t.peers)
	go func() {
		for round.Rest(life, lookEvery) {
			c.look()
			s.look()
		}
		_ = t.peers.Close() // which cannot fail
		s.workers.dismiss(true)
		c.closeIdle(0)
	}()
	return c, nil
}

// Dial returns a Transport for a program that has read the store's secret but is no node. It works until life ends.
func Dial(life context.Context, secret []byte) (Transport, error) {
	config, err := tlsConfig(secret)
	if err != nil {
		return nil, err
	}
	c := newCaller(config)
	go func() {
		for round.Rest(life, lookEvery) {
			c.look()
		}
		c.closeIdle(0)
	}()
	return c, nil
}
