// Package outgoing makes every connection that Pail opens, and guarantees that each is given up when it goes silent.
//
// A firewall or a balancer may forget a connection and tell neither end. A request's timeout then ends the request, but under
// HTTP/2 it leaves the connection in use, and every later request waits on it for the quarter of an hour that the kernel takes.
// So a connection that has been quiet is asked whether it is alive: by a ping under HTTP/2, and by TCP's keep-alives.
// A server that is only slow answers both. Callers still bound their own requests.
package outgoing

import (
	"cmp"
	"math"
	"net"
	"net/http"
	"time"
)

// Patience is about how long a connection may be silent before it is closed.
type Patience time.Duration

const (
	// Brief suits short requests that something urgent waits for, and that are sent again: alerts and credentials.
	Brief = Patience(6 * time.Second)
	// Long suits transfers that are costly to begin again, and requests that are hedged anyway.
	Long = Patience(time.Minute)
)

const (
	dialTimeout      = 30 * time.Second
	handshakeTimeout = 10 * time.Second
	idleTimeout      = 90 * time.Second
	keepAliveProbes  = 3
)

// half is how long a connection is quiet before it is asked, and also how long it then has to answer.
func (p Patience) half() time.Duration { return time.Duration(p) / 2 }

// Dialer returns a dialer of connections with keep-alives.
func (p Patience) Dialer() *net.Dialer {
	return &net.Dialer{
		Timeout:         dialTimeout,
		KeepAliveConfig: net.KeepAliveConfig{Enable: true, Idle: p.half(), Interval: p.half() / keepAliveProbes, Count: keepAliveProbes},
	}
}

// Transport returns a transport that obeys the variables for proxies, and speaks HTTP/2 where the server does.
func (p Patience) Transport() *http.Transport {
	t := &http.Transport{Proxy: http.ProxyFromEnvironment, ForceAttemptHTTP2: true, IdleConnTimeout: idleTimeout}
	p.Apply(t)
	return t
}

// Apply has a transport that a library has made give up silent connections.
func (p Patience) Apply(t *http.Transport) {
	t.DialContext = p.Dialer().DialContext
	t.TLSHandshakeTimeout = handshakeTimeout
	t.HTTP2 = &http.HTTP2Config{SendPingTimeout: p.half(), PingTimeout: p.half(), WriteByteTimeout: time.Duration(p)}
}

// Client returns a client whose requests each end after a timeout, unless that is zero. The transport is one of this package's, or wraps one.
func Client(transport http.RoundTripper, timeout time.Duration) *http.Client {
	return &http.Client{Transport: transport, Timeout: timeout}
}

// OnlyHTTP1 gives each request under way a connection of its own, which is closed if the request is given up.
// So a hedge or a retry can reach another server behind the same address.
func OnlyHTTP1(t *http.Transport) {
	t.Protocols = new(http.Protocols)
	t.Protocols.SetHTTP1(true)
	if t.TLSClientConfig != nil {
		t.TLSClientConfig.NextProtos = nil
	}
}

// WithoutHTTP2 returns a copy of a client with OnlyHTTP1. Nil stands for the default client, which a program that uses Pail's may have set up.
func WithoutHTTP2(client *http.Client) *http.Client {
	client = new(*cmp.Or(client, http.DefaultClient))
	if usual, ok := cmp.Or(client.Transport, http.DefaultTransport).(*http.Transport); ok {
		transport := usual.Clone()
		OnlyHTTP1(transport)
		transport.MaxIdleConns = 0
		transport.MaxIdleConnsPerHost = math.MaxInt // as many as there were calls at once
		client.Transport = transport
	}
	return client
}
