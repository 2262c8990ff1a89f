// Package httpd bounds the memory that clients can make an HTTP server hold, before and beside any handler.
//
// A server is given to Configure, and then serves the connections of a Listener. Each takes these steps:
//
//  1. It is accepted and charged to a sched.ConnLimiter, unless its client has already hung up.
//  2. Its TLS handshake and its headers are charged as they arrive (headers.go).
//  3. Each request is charged to the tenant of its credential, or refused with a 503 if that tenant's share is full.
//  4. Under HTTP/2 its frames are followed, to charge for unread bodies and for streams that reach no handler (http2.go).
//
// Connections that have shown no credential share a small pool, and so can crowd out only each other.
// A request is charged until the server has let go of it, which may be long after its handler has returned.
// A refused stream leaves the others of its connection alone, since they may be other tenants'.
package httpd

import (
	"context"
	"math"
	"net"
	"net/http"
	"path"
	"strings"
	"syscall"
	"time"

	"pail/internal/base/socket"
	"pail/internal/sched"
)

// RequestTimeout is how long a client has to send its request.
const RequestTimeout = 30 * time.Second

// What connections and requests are charged.
const (
	connBytes    = 32 << 10
	tlsBytes     = 32 << 10
	requestBytes = 32 << 10
	fieldBytes   = 128 // for each value of a header, besides its text
	// redirectCost is the memory for each byte of a path and its parameters that a redirect repeats and escapes.
	redirectCost = 16
)

type connKey struct{}

func connIn(ctx context.Context) *meteredConn { return ctx.Value(connKey{}).(*meteredConn) }

// Listener charges the connections of a listener to a scheduler. It leaves an eighth of the process's files for peers and the bucket.
func Listener(scheduler *sched.Scheduler, listener net.Listener) net.Listener {
	conns := int64(math.MaxInt32)
	var files syscall.Rlimit
	if syscall.Getrlimit(syscall.RLIMIT_NOFILE, &files) == nil {
		conns = int64(min(files.Cur, math.MaxInt32)) / 8 * 7
	}
	return headerMeter{sched.NewConnLimiter(living{socket.Listener{Listener: listener}}, scheduler, conns, connBytes)}
}

// living is a listener that drops the connections whose clients gave up while they waited to be accepted.
type living struct{ net.Listener }

func (l living) Accept() (net.Conn, error) {
	for {
		conn, err := l.Listener.Accept()
		if err != nil || !hungUp(conn) {
			return conn, err
		}
		_ = conn.Close() // nobody is left to tell
	}
}

// Configure has a server charge its requests to the limiter that its connections come from.
// caller returns the tenant whose credential a request has.
func Configure(server *http.Server, caller func(*http.Request) (tenant string, known bool)) error {
	server.Handler = charged{server.Handler, caller}
	server.DisableGeneralOptionsHandler = true // it would answer past the charging
	server.ConnContext = func(ctx context.Context, conn net.Conn) context.Context {
		c := meterOf(conn)
		return sched.WithClient(context.WithValue(ctx, connKey{}, c), func() bool { return hungUp(c.Conn.Conn) })
	}
	// The server keeps a request after its handler has returned, while it waits for the rest of the body or for the reader.
	server.ConnState = func(conn net.Conn, state http.ConnState) {
		c := meterOf(conn)
		c.hijacked = state == http.StateHijacked
		if state == http.StateIdle || state == http.StateClosed {
			c.endRequest()
		}
	}
	return serveHTTP2(server)
}

// charged serves the requests that there is room for.
type charged struct {
	http.Handler
	caller func(*http.Request) (tenant string, known bool)
}

func (s charged) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	conn := connIn(r.Context())
	if conn.streams != nil {
		s.serveStream(conn, w, r)
		return
	}
	request, known := s.requestOf(r)
	conn.pause()
	if known && conn.Begin(request) {
		conn.request = &request
		defer func() {
			if conn.hijacked { // the server says no more of it
				conn.endRequest()
			}
		}()
		s.Handler.ServeHTTP(w, r)
		return
	}
	// This is the connection's last request, and it counts among the strangers until it is closed.
	w.Header().Set("Connection", "close")
	conn.Distrust()
	conn.Grow(request.Bytes)
	if known {
		refuse(w)
	} else {
		s.Handler.ServeHTTP(w, r)
	}
}

func (s charged) requestOf(r *http.Request) (_ sched.Request, known bool) {
	tenant, known := s.caller(r)
	// A redirect goes to the clean path, or to a directory's. Only operators ask for those.
	redirected := !known || path.Clean(r.URL.Path) != r.URL.Path || strings.HasPrefix(r.URL.Path, "/debug")
	return sched.Request{Tenant: tenant, Bytes: sizeOf(r, redirected)}, known
}

func (c *meteredConn) endRequest() {
	if c.request != nil {
		c.End(*c.request)
		c.request = nil
		c.resume()
	}
}

// refuse answers without a body, which a client could decline to take.
func refuse(w http.ResponseWriter) {
	w.Header().Set("Connection", "close")
	w.Header().Set("Retry-After", "1")
	w.WriteHeader(http.StatusServiceUnavailable)
}

func sizeOf(r *http.Request, redirected bool) int64 {
	size := requestBytes + 2*len(r.RequestURI) + len(r.Method) + len(r.Host)
	if redirected {
		size += redirectCost * len(r.RequestURI)
	}
	for name, values := range r.Header {
		for _, value := range values {
			size += fieldBytes + len(name) + len(value)
		}
	}
	return int64(size + fieldBytes*len(r.Trailer))
}
