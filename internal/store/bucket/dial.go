package bucket

import (
	"context"
	"net"
	"net/http"
	"time"

	"pail/internal/base/outgoing"
	"pail/internal/base/socket"
)

type dialFunc = func(ctx context.Context, network, address string) (net.Conn, error)

type attemptKey struct{}

// markAttempt lets the dials that an attempt begins know when it has ended. net/http keeps only a context's values for them.
func markAttempt(ctx context.Context) context.Context {
	return context.WithValue(ctx, attemptKey{}, ctx)
}

// dialWhileWanted keeps what a node has open to a slow store within the attempts that it has under way.
// A dial ends with its attempt, and a connection that is closed frees its port at once, and not a minute later.
func dialWhileWanted(dial dialFunc) dialFunc {
	return func(ctx context.Context, network, address string) (net.Conn, error) {
		ctx, cancel := context.WithCancel(ctx)
		defer cancel()
		if attempt, ok := ctx.Value(attemptKey{}).(context.Context); ok {
			defer context.AfterFunc(attempt, cancel)()
		}
		conn, err := dial(ctx, network, address)
		if tcp, ok := conn.(*net.TCPConn); ok {
			_ = tcp.SetLinger(0) // without it the connection works all the same
		}
		return socket.Direct(conn), err
	}
}

// tuneTransport suits t to a store.
func tuneTransport(t *http.Transport) {
	t.MaxIdleConns = maxConnections
	t.MaxIdleConnsPerHost = maxConnections
	t.MaxConnsPerHost = maxConnections
	t.IdleConnTimeout = 15 * time.Second // so that those of a burst do not stay for long
	t.DisableCompression = true
	outgoing.Long.Apply(t)
	t.DialContext = dialWhileWanted(t.DialContext)
	outgoing.OnlyHTTP1(t) // a hedge needs a connection of its own
}
