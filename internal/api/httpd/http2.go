package httpd

import (
	"context"
	"crypto/tls"
	"encoding/binary"
	"fmt"
	"net"
	"net/http"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/net/http2"

	"pail/internal/api"
	"pail/internal/base/round"
)

const (
	// An HTTP/2 connection may be amid a block of headers at any time, which
	// takes many times its size on the wire. So the block is limited, and paid for.
	http2HeaderBytes = 64 << 10
	http2Bytes       = http2HeaderBytes * 3 / 2
	// http2Window is how much of its bodies a connection may send before they are read. It lets the largest body come in time from 0.9 s away.
	http2Window = 1 << 20
	// A connection that has requests pays for one windowPart of that, and for each further one only while it is filled.
	windowPart = 256 << 10
	// lookForRoom is how often one that could not pay looks whether others have made room, or it has been closed.
	lookForRoom = 100 * time.Millisecond
	http2Frame  = 16 << 10
	// strayBytes is the most that a stream can hold of which no handler knows.
	strayBytes = 6 * http2HeaderBytes
	// handlerTimeout is how long a stream has to reach its handler before it counts as a stray.
	handlerTimeout = time.Second
	// The server queues an answer to each ping, and to other frames, while its socket is full. They are charged by the batch.
	answersInBatch, maxAnswers = 256, 10_000
	answerBatchBytes           = answersInBatch * 128
	frameHeaderSize            = 9
	windowUpdateSize           = frameHeaderSize + 4
	// A connection takes a turn to have headers decoded once it has sent headersInTurn bytes of them since its last.
	headersInTurn = 4 << 10
)

// serveHTTP2 has a server speak HTTP/2 through an http2Conn.
//
//nolint:staticcheck // only this way can HTTP/2 have a connection of ours, and a lower limit on headers than HTTP/1
func serveHTTP2(server *http.Server) error {
	if err := http2.ConfigureServer(server, nil); err != nil {
		return fmt.Errorf("set up HTTP/2: %w", err)
	}
	stopping, stop := context.WithCancel(context.Background())
	server.RegisterOnShutdown(stop)
	turns := newHeaderTurns(max(runtime.GOMAXPROCS(0)/4, 1))
	for name := range server.TLSNextProto {
		server.TLSNextProto[name] = func(_ *http.Server, conn *tls.Conn, h http.Handler) {
			serveHTTP2Conn(stopping, server, conn, h, turns)
		}
	}
	return nil
}

// serveHTTP2Conn gives a connection a server of its own, since only a server's shutdown sends a client elsewhere in good order.
//
//nolint:staticcheck // as for serveHTTP2
func serveHTTP2Conn(stopping context.Context, server *http.Server, conn *tls.Conn, h http.Handler, turns headerTurns) {
	ctx := h.(interface{ BaseContext() context.Context }).BaseContext()
	c := newHTTP2Conn(connIn(ctx), turns)
	ctx = api.WithSharing(ctx, c.tenants.several)
	own := &http.Server{
		MaxHeaderBytes: http2HeaderBytes, ErrorLog: server.ErrorLog,
		ReadTimeout: server.ReadTimeout, WriteTimeout: server.WriteTimeout, IdleTimeout: server.IdleTimeout,
		ConnState: func(_ net.Conn, state http.ConnState) {
			if state == http.StateIdle {
				c.forgetStrays()
			}
		},
	}
	h2 := &http2.Server{
		MaxReadFrameSize: http2Frame, MaxUploadBufferPerConnection: http2Window, MaxUploadBufferPerStream: http2Window,
		WriteByteTimeout: RequestTimeout,
	}
	_ = http2.ConfigureServer(own, h2)          // it fails only for a choice of ciphers
	c.goAway = func() { _ = own.Shutdown(ctx) } // it has no listener to close, and nothing to wait for
	defer context.AfterFunc(stopping, c.goAway)()
	options := &http2.ServeConnOpts{Context: ctx, Handler: h, BaseConfig: own}
	// net/http hands over a connection without TLS in this disguise, and has read its preface.
	if plain, ok := conn.NetConn().(interface{ UnencryptedNetConn() net.Conn }); ok {
		c.Conn = plain.UnencryptedNetConn()
		options.SawClientPreface = true
		h2.ServeConn(c, options)
		return
	}
	c.Conn = conn
	c.payload = len(http2.ClientPreface)
	h2.ServeConn(secureHTTP2Conn{c, conn}, options)
}

// serveStream charges a request until its stream is closed, which is when the client has taken the reply.
func (s charged) serveStream(conn *meteredConn, w http.ResponseWriter, r *http.Request) {
	request, known := s.requestOf(r)
	request.Shared = windowPart
	if r.Trailer != nil {
		request.Bytes += strayBytes // a second block of headers
	}
	var end func()
	switch {
	case !known && !conn.Known():
		bytes := request.Bytes
		if r.ContentLength != 0 {
			bytes += windowPart
		}
		conn.Grow(bytes)
		end = func() { conn.Grow(-bytes) }
	case conn.Begin(request): // strangers behind a proxy share its connection with tenants, and count as one more
		end = func() { conn.End(request) }
	default:
		conn.streams.refuse(w)
		return
	}
	defer conn.streams.tenants.join(sharer{request.Tenant, r.Header.Get(api.HeaderTenant)})()
	conn.streams.handled()
	closed := w.(http.CloseNotifier).CloseNotify() //nolint:staticcheck // the context ends with the handler, and the stream later
	defer func() {
		go func() {
			<-closed
			end()
		}()
	}()
	s.Handler.ServeHTTP(w, r)
}

// http2Conn follows the frames that a client sends, to charge for what the HTTP/2 server holds by itself.
//
// It reads nothing after a request's headers until a handler has charged for them. The server answers
// or drops some requests without a handler, and queues others while all its handlers are taken. Those are strays, and count
// until the connection is idle. A proxy's never is, so the first stray has the client told to open another.
type http2Conn struct {
	net.Conn
	meter   *meteredConn
	reached chan struct{} // a stream has reached its handler
	strays  atomic.Int64  // what they are charged
	writing atomic.Bool
	ending  atomic.Bool // the client has been told to go elsewhere, so the server ignores new streams
	goAway  func()
	turns   headerTurns

	tenants sharers

	unreadMu sync.Mutex
	unread   int64           // of its window
	taken    round.Broadcast // handlers have read some of that

	// These belong to the writer.
	windowOpen  bool   // the server has said how large that is
	sentHeader  []byte // of the next frame, so far, with its payload if it is a window's update
	sentPayload int    // how much is left of this frame

	// The rest belongs to the reader.
	header   []byte // of the next frame, so far
	payload  int    // how much is left of this frame
	stream   uint32 // the newest
	opening  bool   // its headers are being read
	opened   bool   // this frame is the last of them
	straying bool   // the last stream did not reach a handler
	headers  bool   // this frame has some
	endTurn  func() // nil unless it has one
	unpaced  int    // how many bytes of them have come since the last turn
	answers  int    // about how many frames may wait for theirs
}

func newHTTP2Conn(meter *meteredConn, turns headerTurns) *http2Conn {
	meter.pause()
	meter.Grow(http2Bytes)
	meter.streams = &http2Conn{meter: meter, turns: turns, reached: make(chan struct{}, 1)}
	return meter.streams
}

// NetConn returns the connection that c wraps.
func (c *http2Conn) NetConn() net.Conn { return c.Conn }

func (c *http2Conn) Write(p []byte) (int, error) {
	c.writing.Store(true)
	defer c.writing.Store(false)
	c.watchSent(p)
	return c.Conn.Write(p)
}

// watchSent follows the frames that the server sends.
func (c *http2Conn) watchSent(sent []byte) {
	for len(sent) > c.sentPayload {
		c.sentHeader = append(c.sentHeader, sent[c.sentPayload])
		sent = sent[c.sentPayload+1:]
		c.sentPayload = 0
		if len(c.sentHeader) < frameHeaderSize {
			continue
		}
		switch kind := http2.FrameType(c.sentHeader[3]); {
		case kind == http2.FrameWindowUpdate && len(c.sentHeader) < windowUpdateSize:
			continue
		case kind == http2.FrameWindowUpdate:
			c.noteWindowUpdate(binary.BigEndian.Uint32(c.sentHeader[5:]), binary.BigEndian.Uint32(c.sentHeader[frameHeaderSize:]))
		case kind == http2.FrameGoAway && !c.ending.Swap(true):
			c.handled() // in case the reader waits for a stream that is ignored
		}
		c.sentPayload = int(binary.BigEndian.Uint32(c.sentHeader)>>8) + frameHeaderSize - len(c.sentHeader)
		c.sentHeader = c.sentHeader[:0]
	}
	c.sentPayload -= len(sent)
}

func (c *http2Conn) noteWindowUpdate(stream, bytes uint32) {
	switch {
	case stream != 0:
	case c.windowOpen:
		c.addUnread(-int64(bytes))
		c.taken.Notify()
	default:
		c.windowOpen = true
	}
}

// addUnread charges for the parts of the window that are filled, but for the first. If there is no room, it does nothing and reports false.
func (c *http2Conn) addUnread(bytes int64) bool {
	c.unreadMu.Lock()
	defer c.unreadMu.Unlock()
	further := func(unread int64) int64 { return min(max(unread-1, 0), http2Window) / windowPart }
	parts := further(c.unread+bytes) - further(c.unread)
	if parts != 0 && !c.meter.TryGrow(parts*windowPart) {
		return false
	}
	c.unread += bytes
	return true
}

// awaitWindow leaves a frame of a body in the socket until it is paid for, or handlers have read what came before.
func (c *http2Conn) awaitWindow(bytes int64) {
	for taken := c.taken.Next(); !c.addUnread(bytes); taken = c.taken.Next() {
		round.Wait(context.Background(), taken, lookForRoom)
	}
}

// Read never passes the end of a frame or of its header.
func (c *http2Conn) Read(p []byte) (int, error) {
	if c.endTurn != nil {
		c.endTurn()
		c.endTurn = nil
	}
	if c.payload > 0 {
		return c.readPayload(p)
	}
	if c.opened {
		c.opened = false
		c.awaitHandler()
	}
	n, err := c.Conn.Read(p[:min(len(p), frameHeaderSize-len(c.header))])
	c.header = append(c.header, p[:n]...)
	if len(c.header) == frameHeaderSize {
		c.beginFrame()
		c.header = c.header[:0]
	}
	return n, err
}

// readPayload lets only a few connections at a time have their headers decoded, which the server does before it reads on.
// Otherwise hundreds would be ready to run, and each step of a peer's or a client's handshake would wait for them all.
func (c *http2Conn) readPayload(p []byte) (int, error) {
	n, err := c.Conn.Read(p[:min(len(p), c.payload)])
	c.payload -= n
	if c.headers {
		c.unpaced += n
	}
	if c.payload == 0 && c.unpaced >= headersInTurn {
		c.unpaced = 0
		c.endTurn = c.turns.take(c.meter.Known())
	}
	return n, err
}

func (c *http2Conn) beginFrame() {
	c.payload = int(binary.BigEndian.Uint32(c.header) >> 8)
	kind := http2.FrameType(c.header[3])
	flags := http2.Flags(c.header[4])
	stream := binary.BigEndian.Uint32(c.header[5:]) &^ (1 << 31)
	c.headers = kind == http2.FrameHeaders || kind == http2.FrameContinuation
	if kind == http2.FrameHeaders && stream > c.stream {
		c.stream = stream
		c.opening = true
	}
	if c.opening && flags.Has(http2.FlagHeadersEndHeaders) { // only continuations may come between, with the same flag
		c.opening = false
		c.opened = true
	}
	if kind == http2.FrameData {
		c.awaitWindow(int64(c.payload))
	}
	c.countAnswer()
}

func (c *http2Conn) countAnswer() {
	before := c.answers / answersInBatch
	if c.writing.Load() {
		c.answers = min(c.answers+1, maxAnswers)
	} else {
		c.answers = max(c.answers-1, 0)
	}
	if batches := c.answers/answersInBatch - before; batches != 0 {
		c.meter.Grow(int64(batches) * answerBatchBytes)
	}
}

// awaitHandler waits only for the first of a run of strays, since the other streams wait too.
func (c *http2Conn) awaitHandler() {
	if c.ending.Load() {
		return
	}
	timeout := handlerTimeout
	if c.straying && len(c.reached) == 0 {
		timeout = time.Millisecond
	}
	select {
	case <-c.reached:
		c.straying = false
	case <-time.After(timeout):
		c.straying = true
		c.addStray(strayBytes)
		c.goAway()
	}
}

// refuse turns a stream away, and all later ones. Those under way go on, since they may be other
// tenants'. The stream becomes a stray only if the client does not take its refusal.
func (c *http2Conn) refuse(w http.ResponseWriter) {
	refuse(w)
	if http.NewResponseController(w).Flush() == nil {
		c.ending.Store(true)
		c.handled()
	}
}

func (c *http2Conn) handled() {
	select {
	case c.reached <- struct{}{}:
	default:
	}
}

func (c *http2Conn) addStray(bytes int64) {
	c.meter.Grow(bytes)
	c.strays.Add(bytes)
}

func (c *http2Conn) forgetStrays() {
	if bytes := c.strays.Swap(0); bytes > 0 {
		c.meter.Grow(-bytes)
	}
}

// secureHTTP2Conn lets the server see that a connection has TLS.
type secureHTTP2Conn struct {
	*http2Conn
	tls *tls.Conn
}

func (c secureHTTP2Conn) ConnectionState() tls.ConnectionState { return c.tls.ConnectionState() }
