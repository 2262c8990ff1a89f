package node

import (
	"context"
	"crypto/tls"
	"fmt"
	"math"
	"net"
	"net/http"
	"syscall"

	"golang.org/x/net/http2"

	"pail/internal/sched"
)

// What connections and requests are charged.
const (
	connBytes    = 32 << 10
	tlsBytes     = 32 << 10
	requestBytes = 32 << 10
	fieldBytes   = 128 // for each value of a header, besides its text

	// An HTTP/2 connection may be amid a block of headers at any time, which
	// takes many times its size on the wire. So the block is limited, and paid for.
	http2HeaderBytes = 64 << 10
	http2Bytes       = http2HeaderBytes * 3 / 2
	// http2Window is how much of its bodies a connection may send before they are read.
	http2Window = 256 << 10
	http2Frame  = 16 << 10
)

type connKey struct{}

func connIn(ctx context.Context) *sched.Conn { return ctx.Value(connKey{}).(*sched.Conn) }

// limitConns leaves an eighth of the process's files for peers and the bucket.
func limitConns(cfg Config, scheduler *sched.Scheduler, listener net.Listener) *sched.ConnLimiter {
	conns := int64(math.MaxInt32)
	each := int64(connBytes)
	var files syscall.Rlimit
	if syscall.Getrlimit(syscall.RLIMIT_NOFILE, &files) == nil {
		conns = int64(min(files.Cur, math.MaxInt32)) / 8 * 7
	}
	if cfg.TLS != nil {
		each += tlsBytes
	}
	return sched.NewConnLimiter(listener, scheduler.Account("connections"), conns, each)
}

// chargeRequests has a server charge its requests to the limiter that its connections come from.
func chargeRequests(server *http.Server) error {
	server.Handler = charged{server.Handler}
	server.ConnContext = func(ctx context.Context, conn net.Conn) context.Context {
		return context.WithValue(ctx, connKey{}, sched.ConnOf(conn))
	}
	//nolint:staticcheck // only this way can HTTP/2 have a lower limit on headers than HTTP/1
	err := http2.ConfigureServer(server, &http2.Server{
		MaxReadFrameSize: http2Frame, MaxUploadBufferPerConnection: http2Window, MaxUploadBufferPerStream: http2Window,
		WriteByteTimeout: requestTimeout,
	})
	if err != nil {
		return fmt.Errorf("set up HTTP/2: %w", err)
	}
	narrow := &http.Server{
		MaxHeaderBytes: http2HeaderBytes,
		ReadTimeout:    server.ReadTimeout, WriteTimeout: server.WriteTimeout, ConnState: server.ConnState, ErrorLog: server.ErrorLog,
	}
	for name, serve := range server.TLSNextProto {
		server.TLSNextProto[name] = func(_ *http.Server, conn *tls.Conn, h http.Handler) {
			if based, ok := h.(interface{ BaseContext() context.Context }); ok {
				connIn(based.BaseContext()).Grow(http2Bytes)
			}
			serve(narrow, conn, h)
		}
	}
	return nil
}

// charged serves the requests that there is room for.
type charged struct{ http.Handler }

func (s charged) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	conn := connIn(r.Context())
	bytes := sizeOf(r)
	var shared int64
	if r.ProtoMajor == 2 {
		shared = http2Window
	}
	if !conn.Begin(bytes, shared) {
		// There is no body, which a client could decline to take.
		w.Header().Set("Connection", "close")
		w.Header().Set("Retry-After", "1")
		w.WriteHeader(http.StatusServiceUnavailable)
		return
	}
	defer conn.End(bytes, shared)
	s.Handler.ServeHTTP(w, r)
	// A stream lasts until its client has taken the reply. gRPC's have been flushed, or must not be.
	if r.ProtoMajor == 2 && w.Header().Get("Grpc-Status") == "" {
		_ = http.NewResponseController(w).Flush() // an error means that the client has gone
	}
}

func sizeOf(r *http.Request) int64 {
	size := requestBytes + 2*len(r.RequestURI)
	for name, values := range r.Header {
		for _, value := range values {
			size += fieldBytes + len(name) + len(value)
		}
	}
	return int64(size)
}
